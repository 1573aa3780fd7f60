# B7: objects that a program could not read counted toward its state

Found by the independent test of the language, as a `MemoryError` at a hop of a valid program.

| Cause | Fix |
|---|---|
| A suspended generator kept all its registers | It keeps only the live ones |
| Every changed word of a module-level object was a root, also after the object had become unreachable | A census first clears the unreachable ones |
| Reading one row of a request decoded 32 bytes for each row | At the limit, runs of unshared, undecoded rows become one reference to the input again |

Tests: `unreadable_state.rs` of the VM.

Cost: each `yield` looks up the liveness of its references. A stop that uses a collapsed container pays gas for decoding it again.

A list or dict of over a million scalars could not be collapsed either, because decoding lost the position of its encoding. Its
storage now keeps that position in a spare word, and the scalars that still equal their encodings are collapsed. Tests:
`large_request_of_numbers_stays_in_the_input`, `changed_scalars_of_a_large_request_survive_its_hops`. A container that has grown,
and a small row that was itself decoded, count as the manual says.
