# B266: each page of the history of a large stop unpacks all of it

**Found by** the independent tests.

**Symptom.** After one stop with 433,034 writes, an undo of 4 records took 29 s.

**Cause.** The history of one command was one block, and each page unpacked and decoded the whole block, so the time was
quadratic.

**Fix.** The history of a program's command is split into blocks of about 256 KiB. Blocks that 0.2.0 has written keep their size.
The other half of the suspicion, old values that are read on the core's thread, needed no change here: `WritePrefetch` loads those of
long stops and large commits first.

**Test.** `history_of_a_large_stop_has_bounded_blocks` in `crates/meshvm/tests/export/history.rs`.

**Cost.** The old values of a command are copied once more. After a stop with 250,000 small writes, an undo of 4 records took
0.17 s in a debug build with the fix, and 0.22 s in a release build without it (one run each). The 29 s were not reproduced.
