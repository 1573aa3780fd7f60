# Resharding is built, but not released

`git cherry-pick 7b164a71..29d9f6f2` adds `cluster reshard`, automatic resharding, their simulator and chaos workloads, and their manual. Its `journal/decisions/resharding.md` has the design.
It copies the records to a new set of shards and switches with one version of the map, instead of moving ranges. That needs twice the disk, and the old shards stay as homes.

It is not applied, because no second person has tried to break it, and because these are open:

- No reshard of more than a few hundred MB has run, and neither has the growth from 4 to 32 nodes. Jobs kept 0.89 of their throughput in one run, and 0.45 on a loaded machine, against a target of 0.7.
- The Python tests, the simulator's `tests/seeds.rs`, and the tests of the HTTP, node and operations crates have not run.
- Seeds with very little memory no longer reshard, because one was still copying after 180 simulated seconds.
- B1035 has no test, and its planted bug was missed. An audit beside a stalled new shard has no test either.
- The deletion of the old records may block exports of very large shards past their timeout.
- One node with `--no-auto-reshard` can cancel an automatic reshard when it leads the metadata shard.

`git cherry-pick 7b164a71..b58fbf3d` changes two oracles of the simulator, and needs a second reader. It gives each operation its own stall timeout, and lets an old release stop once it has applied an activation (B1085, seed 20589).
