# B491: A starting node ignores SIGTERM as PID 1, and systemd restarts a superseded node for ever

**Cause.** The node installed its handlers after the join and the log replay, and PID 1 receives only signals that have a handler. The same
gap existed for every process during the restart after damage: the first handlers were still installed, but nothing listened to them.
A superseded node exited with status 2, like any other error.

**Fix.** `node start` installs the handlers first (`meshvm-node/src/stop_signals.rs`). Until the node serves, and during a restart after damage, either signal ends the
process with status 0. A node whose directory is marked as superseded exits with status 3, which the unit lists in `RestartPreventExitStatus`.
A process that no peer has admitted keeps status 2, because its next start succeeds once the other process has ended.

**Tests.** `node_handles_a_stop_signal_while_it_waits_for_its_seeds`, `replaced_process_that_returns_stops_and_says_why`.
