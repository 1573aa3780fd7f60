# B28: One flipped bit in `node.json` stalls the metadata shard

Found by the independent test of storage. The map's version in one node's `node.json` changed from 0 to 1. The node passed that map on, the
metadata shard took it for proof of lost entries, and only `cluster recover` ended the stall.

**Cause.** The file had no checksum.

**Fix.** From format version 3 on it has a CRC-32, which also covers the format version. A mismatch is damage: the node moves its files aside and
rebuilds, or asks for its members if it was started with only `--data-dir`. A file that an earlier release wrote cannot be checked at its first
start. The stored settings still have no checksum; none of them affects safety or reaches another node.

**Test.** `every_flipped_bit_of_the_metadata_is_reported_as_damage`.

**Cost.** An edit by hand counts as damage.
