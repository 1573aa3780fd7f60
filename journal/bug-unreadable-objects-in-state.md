# B7: objects that a program could not read counted toward its state

Found by the independent test of the language, as a `MemoryError` at a hop of a valid program.

| Cause | Fix |
|---|---|
| A suspended generator kept all its registers | It keeps only the live ones |
| Every changed word of a module-level object was a root, also after the object had become unreachable | A census first clears the unreachable ones |
| Reading one row of a request decoded 32 bytes for each row | At the limit, runs of unshared, undecoded rows become one reference to the input again |

Tests: `unreadable_state.rs` of the VM.

Cost: each `yield` looks up the liveness of its references. A stop that uses a collapsed container pays gas for decoding it again.

Still open: decoding a container loses the position of its encoding. So rows that were themselves decoded, and lists of over a
million scalars, cannot be collapsed. `large_request_of_numbers_stays_in_the_input` shows that.
