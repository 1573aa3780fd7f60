# B287: a repeated restore erases writes that follow a recovery

**Found by** the independent test of jobs.

**Symptom.** A recovery set one data shard back into a completed restore. Calls with other homes wrote to it, and `restore`
without `--overwrite` erased the writes of 5 of 40.

**Cause.** Since the fixes of B208 and B239, the command continued a restore that any shard had. Only the metadata shard keeps
programs out.

**Fix.** If the metadata shard has had jobs and does not have the incomplete restore, the command asks for `--overwrite` or
`--abandon`: only the operator can choose between the backup and the later writes. After a completed restore, `--overwrite` begins
a new one.

**Test.** `repeat_needs_overwrite_if_programs_may_have_written_to_a_loading_shard` in
`crates/meshvm/tests/export/restore_repeats.rs`.

**Cost.** None. Until then, programs see that shard as the recovery has left it.
