"""Planted bugs in the identity of jobs across rollbacks, recoveries and restores."""

from . import Bug, Edit

ORIGIN_TEST = "origin_of_a_retry_is_listed_from_its_first_write_until_the_purge_of_its_job"
RELOAD_TEST = "restore_of_records_adds_a_result_once_and_only_to_an_abandoned_job"


def plant_in_client(path: str, old: str, new: str, test_name: str) -> Bug:
    edit = Edit(path, old, new, crate="meshvm-client")
    return Bug((edit,), test_name=test_name, test_targets=("--package", "meshvm", "--test", "export"))


BUGS = {
    "job-number-is-reused-after-a-rollback": Bug(
        (Edit("leader/jobs/catalog/job_numbers.rs", "if is_skipping {", "if is_skipping && false {"),),
        test_name="no_job_gets_the_number_of_one_that_a_rollback_has_lost",
    ),
    "first-colocated-job-skips-nothing": Bug(
        (Edit("leader/jobs/catalog/job_numbers.rs", "if is_colocated && process.history.is_some() {", "if false {"),),
        test_name="first_colocated_job_does_not_get_the_number_of_a_lost_one",
    ),
    "call-launches-a-lost-job": Bug(
        (Edit("leader/requests/jobs.rs", "|| may_be_lost)", "|| (may_be_lost && false))"),),
        test_name="call_launches_again_after_a_rollback_only_once_its_client_has_confirmed_the_job",
    ),
    "purged-retry-loses-its-origin": Bug(
        (Edit("leader/jobs/retry_origins.rs", "|| jobs_without_history", "|| false && jobs_without_history"),),
        test_name=ORIGIN_TEST,
    ),
    "retry-launches-without-its-origin": plant_in_client(
        "jobs/run/mod.rs",
        "record_retry_origins(job.list_retry_origins())",
        "record_retry_origins(Vec::new())",
        "failures_that_a_forgotten_retry_has_replaced_are_unknown",
    ),
    "purged-origin-counts-as-no-retry": plant_in_client(
        "jobs/lost_retries.rs",
        "numbers.contains(&job.number.0))",
        "numbers.contains(&job.number.0) && false)",
        "lost_retry_whose_origin_every_shard_has_purged_does_not_run_again",
    ),
    "origin-without-a-write-never-counts": plant_in_client(
        "jobs/lost_retries.rs",
        "writing_origins.union(&all.origins)",
        "writing_origins.iter()",
        "lost_retry_whose_writes_an_import_brings_back_does_not_run_again",
    ),
    "restarted-shards-show-that-no-retry-is-lost": plant_in_client(
        "jobs/lost_retries.rs",
        "lost.may_hide_writes = !all",
        "lost.may_hide_writes = false && !all",
        "retry_is_refused_if_every_shard_may_have_lost_an_earlier_one",
    ),
    "separate-retry-without-writes-loses-its-origin": Bug(
        (Edit("leader/jobs/retry_origins.rs", "if origin.is_separate ||", "if"),),
        test_name=ORIGIN_TEST,
    ),
    "run-launches-a-lost-job": Bug(
        (Edit("jobs/run/launcher.rs", "needs_definition.then_some(None)", "None", crate="meshvm-client"),),
        test_name="run_whose_job_a_rollback_has_lost_launches_nothing",
        test_targets=("--package", "meshvm", "--test", "recovery"),
    ),
    "backup-omits-retry-origins": Bug(
        (Edit("leader/export/job_pages.rs", "if page.shard.ledger.is_abandoned(origin.retry) {", "if false {"),),
        test_name="failures_that_a_forgotten_retry_has_replaced_are_unknown",
        test_targets=("--package", "meshvm", "--test", "export"),
    ),
    "restore-omits-lost-results": plant_in_client(
        "admin/restore/lost_results.rs",
        "if job_ids.is_empty() {",
        "if true {",
        "restore_into_the_original_cluster_loads_the_results_that_a_recovery_has_lost",
    ),
    "restore-omits-the-marks-of-lost-retries": plant_in_client(
        "admin/restore/comparison.rs",
        "marked_jobs.into_iter().flat_map",
        "marked_jobs.into_iter().filter(|numbers| job_numbers.contains(&numbers.start)).flat_map",
        "lost_retry_is_recognized_by_the_writes_that_a_restore_brings_back",
    ),
    "backup-omits-the-origins-of-its-retries": Bug(
        (Edit("leader/export/job_pages.rs", "origin.is_separate || phase !=", "origin.is_separate && phase !="),),
        test_name="retry_whose_origin_was_lost_with_its_writes_does_not_run_again_after_their_restore",
        test_targets=("--package", "meshvm", "--test", "export"),
    ),
    "restore-loads-a-result-twice": Bug(
        (
            Edit(
                "leader/export/restore.rs",
                "if tail.read(shard).overlay([&writes]).get(&key)?",
                "if are_new && tail.read(shard).overlay([&writes]).get(&key)?",
            ),
        ),
        test_name=RELOAD_TEST,
    ),
    "restore-adds-programs-to-a-live-job": Bug(
        (Edit("leader/export/restore.rs", "shard.ledger.is_abandoned(job) &&", "(shard.id.0 > 0) &&"),),
        test_name=RELOAD_TEST,
    ),
    "import-outlives-a-recovery": Bug(
        (Edit("leader/requests/records.rs", "refuse_recovered_import(import_id, shard)?;", "let _ = import_id;"),),
        test_name="only_a_shard_that_a_recovery_has_restarted_refuses_to_close_an_earlier_import",
    ),
}
