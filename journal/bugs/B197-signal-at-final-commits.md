# B197: catchable signals killed a run during its final commits

Found by the independent test of the fixes to jobs. After SIGQUIT during the release, the repeat ran the program again. After
SIGTERM during the first commit, it was refused.

**Cause.** Only SIGTERM, SIGINT and SIGHUP were handled, and only after the first commit.

**Fix.** Before the first commit, the command handles the signals that would end it, except those that report a fault such as
SIGSEGV. A signal leaves both commits 5 s. If the first is then unanswered, the command fails as in any outage, and a
revocation would not be answered either.

**Test.** `catchable_signals_during_the_final_commits_do_not_kill_the_run`.

**Cost.** If shard 0 is unavailable, Ctrl-C after the summary line takes 5 s.
