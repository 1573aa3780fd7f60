"""Planted bugs in the launches that the nodes carry out."""

from . import Bug, Edit, plant

FOLDS = "leader/execution/arrived_results.rs"
LOCAL_PROGRAMS = "leader/execution/local_programs.rs"

BUGS = {
    "late-listing-replaces-the-partitions": Bug(
        (
            Edit(
                "leader/jobs/catalog/submissions.rs",
                "if submission.ids.is_none() { let program_count",
                "if true { let program_count",
            ),
        ),
        test_name="repeats::late_listing_does_not_replace_the_partitions_of_a_job",
        test_targets=("--package", "meshvm", "--test", "jobs"),
    ),
    "list-lacks-its-last-block": Bug(
        (Edit("jobs/submission/id_lists.rs", "if !self.ids.is_empty() {", "if false {", crate="meshvm-client"),)
    ),
    "purge-keeps-the-lists": plant("leader/jobs/purge.rs", "keys::encode_shard_id_block_prefix(job),", ""),
    "local-program-drops-its-writes": Bug(
        (Edit(LOCAL_PROGRAMS, "&& writes.is_empty()", ""),),
        test_name="sweeps::only_a_reader_of_its_home_takes_one_command_and_its_outcome_is_unchanged",
    ),
    "local-program-reads-another-shard": Bug(
        (Edit(LOCAL_PROGRAMS, "context.map.locate_partition(partition) != shard.id", "false"),),
        test_name="sweeps::only_a_reader_of_its_home_takes_one_command_and_its_outcome_is_unchanged",
    ),
    "local-program-ignores-locks": Bug(
        (Edit(LOCAL_PROGRAMS, "|| self.participant.locks.index_partition(queue)?", ""),),
        test_name="sweeps::reader_of_its_home_sees_a_commit_whose_decision_is_delayed",
    ),
    "sweep-waits-for-all-earlier-gas": Bug(
        (Edit("flow/sweep_pacing.rs", "now + WAIT_DURATION_MAX", "now + 1000 * WAIT_DURATION_MAX"),),
        test_name="sweeps::gas_of_a_finished_colocated_job_does_not_delay_a_later_sweep",
    ),
    "local-result-keeps-its-launch": Bug(
        (Edit("state/apply.rs", "if !self.dequeue_launch(program) {", "if false {"),),
        test_name="sweeps::readers_of_their_home_are_folded_once_across_a_failover",
    ),
    "local-fold-overlaps-a-worker": Bug(
        (Edit(FOLDS, "self.executor.long_stops.has_running_fold(program.job)", "false"),),
        test_name="sweeps::reader_of_its_home_is_not_folded_while_a_worker_folds",
    ),
}
