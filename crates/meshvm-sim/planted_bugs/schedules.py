"""Planted bugs in the schedules of jobs."""

from . import Bug, Edit, plant
from .calls import plant_for_test

PRIORITY_TEST = "high_priority_job_is_hardly_slower_beside_four_others_which_continue"
RESOURCE_TEST = "paused_jobs_hold_no_lock_claim_worker_or_room_for_launches"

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
        "flow/priorities.rs", "(class.credit_gas > 0)", "(class.credit_gas > CREDIT_GAS_MAX)", PRIORITY_TEST
    ),
}
