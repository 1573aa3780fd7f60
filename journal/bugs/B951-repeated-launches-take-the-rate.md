# B951: after a node's restart, a sweep with a rate stalls for as long as it has run

**Symptom.** With `--rate`, the shards of a restarted node launched nothing new until they had spent the rate on all their earlier launches. So a sweep of
a day never ends on a cluster whose nodes restart daily. The same held for the repeat of an interrupted sweep.

**Cause.** A repeated task starts at the beginning of its list, and the throttle counted the launches that their homes ignore.

**Fix.** A task with a rate asks the homes which launches of a chunk they have, until a chunk has none, and sends those at once. It still sends them, because only
a launch shows that an input has changed, and returns the count of new programs. A stored cursor was rejected, because it would skip what a recovered shard has lost.

**Test.** `test_repeated_launches_take_none_of_the_rate`, for both sources.
