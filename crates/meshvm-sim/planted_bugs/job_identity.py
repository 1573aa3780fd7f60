"""Planted bugs in the identity of jobs across rollbacks, recoveries and restores."""

from . import Bug, Edit

BUGS = {
    "job-number-is-reused-after-a-rollback": Bug(
        (Edit("leader/jobs/catalog/job_numbers.rs", "if is_new_history {", "if is_new_history && false {"),),
        test_name="no_job_gets_the_number_of_one_that_a_rollback_has_lost",
    ),
    "call-launches-a-lost-job": Bug(
        (Edit("leader/requests/jobs.rs", "|| may_be_lost {", "|| (may_be_lost && false) {"),),
        test_name="call_launches_again_after_a_rollback_only_once_its_client_has_confirmed_the_job",
    ),
}
