# Resharding is built, but not released

Commit `fa642e22` has `cluster reshard`, automatic resharding, their simulator and chaos workloads, and their manual. It also has faster sweeps. The merge `e376a251` keeps it in the history without its changes.
Its `journal/decisions/resharding.md` has the design.
It copies the records to a new set of shards and switches with one version of the map, instead of moving ranges. That needs twice the disk, and the old shards stay as homes.

It is not applied, because it is a feature that no second person has tried to break, and because these are open:

- The largest reshard had 16 million records on one overloaded machine, and jobs took 4 to 13 times as long beside it. Beside a growth from 4 to 24 nodes they kept 0.89 of their throughput in one run, and 0.45 in another, against a target of 0.7.
- Retired shards stay for ever, and their loss needs `cluster recover` like any other.
- It predates cluster version 5 and the policy of key spaces, so its formats need another version.

Its bug fixes that do not depend on resharding are applied, with their tests. So are its two changes of the simulator's oracles: a stall timeout for each operation, and B1085.
On that commit, `promises_hold_under_every_kind_of_fault` fails intermittently because of B1543.
