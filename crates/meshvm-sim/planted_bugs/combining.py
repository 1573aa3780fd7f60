"""Planted bugs in the folds of `run --combine`."""

from . import Bug, Edit, plant

FOLDS = "leader/execution/arrived_results.rs"


def plant_in_client(path: str, old: str, new: str) -> Bug:
    return Bug((Edit(path, old, new, crate="meshvm-client"),))


def plant_for_export_test(test_name: str, path: str, old: str, new: str) -> Bug:
    edits = plant_in_client(path, old, new).edits
    return Bug(edits, test_name=f"combining::{test_name}", test_targets=("--package", "meshvm", "--test", "export"))


BUGS = {
    "fold-ignores-the-tail": plant(FOLDS, "let reader = self.tail.read(shard);", "let reader = shard.table.read();"),
    "entry-lacks-its-combined-value": plant("leader/tail/proposals.rs", "batch.add_deferred_writes();", ""),
    "folded-result-keeps-its-value": plant(FOLDS, "(outcome.value, outcome.output) = Default::default();", ""),
    "failed-fold-drops-the-value": plant(
        FOLDS,
        "combined.failure = Some(CombineFailure { program_id, error: *error }),",
        "(combined.failure, outcome.value) = (Some(CombineFailure { program_id, error: *error }), None),",
    ),
    "inline-fold-overlaps-a-worker": plant(FOLDS, "|| self.executor.long_stops.has_running_fold(number)", ""),
    "folds-overlap-on-workers": plant(
        "leader/execution/long_stops.rs", "|| (stop.arrival.is_result() && self.has_running_fold(job))", ""
    ),
    "aborted-attempt-is-folded": plant("leader/atomic/coordinator.rs", "fold.filter(|_| commits)", "fold"),
    "backup-has-later-folds": Bug(
        (Edit("leader/tail/job_images.rs", "keys::is_combined_value", "|_: &[u8]| false"),),
        test_name="combining::backup_beside_a_running_job_has_each_value_once",
        test_targets=("--package", "meshvm", "--test", "export"),
    ),
    "restored-values-share-a-key": plant(
        "leader/export/restore.rs", "combined_value(job, program_id)", 'combined_value(job, "")'
    ),
    "restore-omits-lost-values": plant_for_export_test(
        "restore_loads_the_values_that_a_recovery_has_lost",
        "admin/restore/lost_results.rs",
        "covered_count < folded_count &&",
        "covered_count > folded_count &&",
    ),
    "restore-loads-outdated-values": plant_for_export_test(
        "lost_value_is_an_error_until_a_backup_has_all_folded_programs",
        "admin/restore/lost_results.rs",
        "saved_count == folded_count",
        "saved_count > 0",
    ),
    "final-fold-ignores-lost-values": plant_for_export_test(
        "lost_value_is_an_error_until_a_backup_has_all_folded_programs",
        "jobs/combined_results.rs",
        "(program_count != expected_count)",
        "(program_count > expected_count)",
    ),
    "comparison-includes-folded-values": plant_for_export_test(
        "cluster_has_a_result_that_it_has_folded_after_the_cut_of_the_backup",
        "admin/restore/comparison.rs",
        "if !combines {",
        "if true {",
    ),
    "retry-changes-the-combiner": plant_in_client(
        "jobs/retry.rs",
        "(definition.module, source) = (compiled.0.module, Some(compiled.1));",
        "let edited = compile_entry(&compiled.1, None, Entry::Combine).ok().map(Into::into);"
        "definition.combiner = definition.combiner.and(edited);"
        "(definition.module, source) = (compiled.0.module, Some(compiled.1));",
    ),
    "final-fold-omits-kept-values": plant_in_client(
        "jobs/combined_results.rs", "home_values.chain(kept_values)", "home_values.chain(kept_values.take(0))"
    ),
    "unsuccessful-job-has-a-value": plant_in_client(
        "jobs/combined_results.rs", "is_complete && unsuccessful_count == 0", "is_complete"
    ),
}
