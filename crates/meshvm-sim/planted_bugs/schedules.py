"""Planted bugs in the schedules of jobs."""

from . import Bug, Edit, plant
from .calls import plant_for_test

PRIORITY_TEST = "high_priority_job_is_hardly_slower_beside_four_others_which_continue"
RESOURCE_TEST = "paused_jobs_hold_no_lock_claim_worker_or_room_for_launches"
COPY_TEST = "paused_job_commits_no_stop_on_a_copy_and_then_sees_the_writes_of_the_pause"

BUGS = {
    "paused-job-runs": plant(
        "leader/execution/runner.rs", "if arrival.is_suspended(self.tail.get_job_flags(), context) {", "if false {"
    ),
    "suspended-launch-is-lost": plant_for_test(
        "leader/custody/inbox.rs", "self.suspended_launches.push(program)", "drop(program)", RESOURCE_TEST
    ),
    "pause-suspends-an-attempt": plant_for_test("state/mod.rs", "&& transfer.is_plain()", "", RESOURCE_TEST),
    "paused-stop-keeps-its-claims": plant_for_test(
        "leader/atomic/waiters.rs", "tail.get_job_flags().suspends(&waiter.token.transfer)", "false", RESOURCE_TEST
    ),
    "pause-outlasts-a-cancellation": plant_for_test(
        "state/mod.rs", "schedule.is_paused) && !self.is_cancelled(job)", "schedule.is_paused)", RESOURCE_TEST
    ),
    "late-schedule-applies": Bug(
        (Edit("schedule.rs", "schedule.version > self.version", "true", crate="meshvm-protocol"),),
        test_name=PRIORITY_TEST,
    ),
    "throttled-job-starves": plant_for_test(
        "flow/priorities.rs", "(class.credit_gas > 0)", "false", "busy_priority_leaves_a_share_to_each_lower_one"
    ),
    "throttle-without-a-backlog": plant_for_test(
        "flow/priorities.rs",
        "if unfinished_count >=",
        "if true || unfinished_count >=",
        "few_programs_of_a_higher_priority_hardly_slow_a_job",
    ),
    "paused-job-commits-at-a-delegate": plant_for_test(
        "leader/delegation/batches.rs", "&& !self.tail.get_job_flags().is_paused(transfer.program.job)", "", COPY_TEST
    ),
    "resumed-stop-reads-an-old-cache": plant_for_test(
        "leader/execution/runner.rs", "self.executor.cached_stops.remove_program(program);", "", COPY_TEST
    ),
}
