# Where named tokens live

A metrics scraper needed the one token, which can overwrite every record. Only the last option was built, so the others have no numbers.

| Option | Verdict |
|---|---|
| Catalog records that a node looks up and caches | Puts the metadata shard on the path of every new connection. During its outage a restarted node could not be scraped, just when its metrics matter. |
| Signed tokens | A revocation still needs a list on every node. |
| A table in the cluster map | Chosen. The map already has one author, is on every node's disk, and spreads without that author. A change costs a new map for every node. |

- Heartbeats carry a map only to neighbours, and the random poll runs every 2 s. Sending it from the author to 4,000 nodes would
  be gigabytes. So the author announces only the version, and nodes ask a random member at each heartbeat until they have it.
- Any map version above 0 used to start the move planner. The table counts its changes, so a token moves no replica.
- A gateway may have an old map after a restart. A forwarded request names that version, and a leader with later tokens refuses it.
- The HTTP API shares one client among all callers, because a client per token would multiply connections. So it checks roles by route.
- A stored map has no format version. The table is its last field, so a map of version 1 is one that ends early.
- The author first answered from its own map. A leader that had been paused then confirmed the revocation of a token that it had never
  seen, and the token stayed valid. Its answers now wait for a commit, like other reads.
