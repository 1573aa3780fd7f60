# B873: a cancellation drops what children have printed

A cancelled program is ended from its image, without a stop. The output of its children was in the payload of the join, which only a stop decoded. `read_output` now appends it.

Test: `test_cancellation_ends_all_children_and_a_retry_knows_their_writes`.
