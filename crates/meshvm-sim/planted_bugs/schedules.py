"""Planted bugs in the schedules of jobs."""

from . import Bug, Edit
from .calls import plant_for_test

PRIORITY_TEST = "high_priority_job_is_hardly_slower_beside_four_others_which_continue"

BUGS = {
    "late-schedule-applies": Bug(
        (Edit("schedule.rs", "schedule.version > self.version", "true", crate="meshvm-protocol"),),
        test_name=PRIORITY_TEST,
    ),
    "throttled-job-starves": plant_for_test(
        "flow/priorities.rs", "(class.credit_gas > 0)", "(class.credit_gas > CREDIT_GAS_MAX)", PRIORITY_TEST
    ),
}
