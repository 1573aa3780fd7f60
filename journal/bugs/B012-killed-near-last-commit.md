# B12: a run that was killed near its last commit ran again (fixed for Python), and B140

Found by the project itself. A caller that got SIGKILL before `launch` had returned applied 20,000 writes twice
when it was repeated.

**Cause.** The release preceded the return.

**Fix.** A thread makes the release. The last statement of the returning function wakes it, and it needs the
GIL, which CPython gives up only at a call or a loop, so not before the user's code runs. The interpreter and a child of
`multiprocessing` wait for it at exit, the next run of the process waits for it, and that of another process waits up to 1.5
s. A call in an interpreter that is already exiting releases before it returns.

The command runs nothing after its exit, so for SIGKILL or a power cut the [argument](../decisions/client-failover.md#recognizing-an-interrupted-job)
stands: a command that is killed after its release leaves the same state as one that exits. B140 is its counterpart. A client
that got no answer to its release reports success, and one that died just before sending it does not; the cluster sees
`Delivered` in both cases. Resuming would give two successes for one execution, and a new job would run a failed command
twice, so the repeat is refused. This assumes that a command must end in bounded time when its release is unanswered. Both
remain: for SIGKILL, some window must give a duplicate or a refusal, because no protocol makes the release atomic with the
caller's receipt of the exit status.

**Second reading.** An independent reader agreed for SIGKILL and power cuts, but not that nothing could be fixed. Catchable
signals triggered both bugs too ([B197](B197-signal-at-final-commits.md), fixed). Also, a child process could release the job
after the command's exit, which would shorten B12's window from one commit to one system call. That was rejected without
being built: a container or a systemd unit kills the child with the command, so every later run would be refused.

**Test.** `test_call_that_ends_by_a_signal_is_not_executed_again`,
`test_process_that_exits_after_its_call_starts_a_new_job_each_time`. The contract has
`successful_run_whose_release_is_lost_is_not_resumed`, `repeat_of_a_run_that_dies_after_its_release_starts_a_new_job` and
`repeat_with_a_job_id_succeeds_and_writes_nothing_whichever_commit_was_the_last`.

**Contract.** Both are now a contract of `docs/cli.md`. Of 44 runs without a job id that were killed within 4 ms of their summary, 14 ran
again and 30 were refused; all 13 with a job id wrote once. A job id derived from the code and the inputs would end the class and the release
protocol. But every deliberate repeat would then need `--new-job`, which loses resumption for the whole job instead of one commit.

**Cost.** A Python process that is killed, or calls `os._exit`, between the return and the release makes the next identical
call fail with a refusal.
