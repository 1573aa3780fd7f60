# B981: a dead node delayed each step of an operation by 10 to 20 s

**Cause.** The map marks a node as dead only after 60 s, so each step gave it tasks, and further ones after each timeout. The node then also counted as one that may run a task, so stopping the tasks waited 10 s for its lease.

**Fix.** A step first pings the nodes, for at most 0.5 s. The coordinator remembers those that have missed a ping or a task's request, and gives them no shared or preferred task until they answer (`coordinator/scheduler.rs`).
A node that dies while it has a task still costs one timeout and one wait for its lease.

**Test.** `failed_nodes_get_no_task_and_delay_no_step_by_a_request_timeout`.
