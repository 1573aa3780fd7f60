//! `restore --abandon` with a catalog that is loaded in part.

use meshvm_admin::ClusterOptions;
use meshvm_protocol::{
    BackupId, JobEntry, JobNumber, LaunchedProgram, OperationRequest, RestorePhase, RestoreRequest, RestoreRun,
    RestoreScope, RestoredResult, ShardId, ShardRequest, Status,
};

use crate::Bank;
use crate::restore_repeats::MemoryBackup;

fn send_restore_request(bank: &Bank, shard: ShardId, request: RestoreRequest) {
    bank.send_request(shard, ShardRequest::Operations(OperationRequest::Restore(BackupId(1), request))).unwrap();
}

fn start_with_partial_catalog() -> Bank {
    let (bank, run) = (Bank::start_with_shards(1), RestoreRun { number: 1, scope: RestoreScope::RecordsAndJobs });
    for shard in bank.client.map().all_shards() {
        send_restore_request(&bank, shard, RestoreRequest::Advance(run, RestorePhase::Loading));
    }
    send_restore_request(&bank, ShardId::METADATA, RestoreRequest::BeginCatalog);
    bank
}

/// As after a recovery that has returned the metadata shard to its load.
#[test]
fn catalog_whose_jobs_have_results_is_dropped_only_with_forget_jobs() {
    let bank = start_with_partial_catalog();
    let program = LaunchedProgram { job: JobNumber(1), program_id: "0".to_owned(), input_hash: [0; 16] };
    let (packed_outcome, trace, retained_input) = Default::default();
    let result = RestoredResult { status: Status::Completed, retry_count: 0, packed_outcome, trace, retained_input };
    let load_program = || {
        send_restore_request(
            &bank,
            ShardId(1),
            RestoreRequest::LoadPrograms(vec![(program.clone(), Some(result.clone()))]),
        )
    };
    load_program();
    bank.run_command("restore --abandon").assert_error("--forget-jobs");
    // The refusal has left the restore as it was.
    load_program();
    bank.run_command("restore --abandon --forget-jobs").assert_success();
    bank.run_credit("credits", "0").assert_success();
}

#[test]
fn dropped_catalog_leaves_the_jobs_of_a_later_restore_undoable() {
    let source = Bank::start_empty(ClusterOptions { shard_count: Some(6), ..ClusterOptions::new(6) });
    source.write_program("credit.py", "def main(name):\n hop(name)\n add('balance', 'cents', 1)");
    source.run_credit("credits", "0").assert_success();
    source.lose_nodes(3);
    let backup = source.create_backup("backup");
    let expected = source.run_command("job changes credits").assert_success().stdout;

    let bank = start_with_partial_catalog();
    bank.run_command("restore --abandon").assert_success();
    bank.test.run_client(&["restore", &backup]).assert_success();
    assert_eq!(bank.run_command("job changes credits").assert_success().stdout, expected);
}

#[test]
fn catalog_of_only_deleted_jobs_is_dropped_only_with_forget_jobs() {
    let (source, bank) = (Bank::start_with_shards(1), Bank::start_with_shards(1));
    source.run_credit("credits", "0").assert_success();
    source.run_command("job delete credits").assert_success();
    let mut backup = MemoryBackup::read(&source, BackupId(1));
    // The restore ends among the records, and the catalog is as after a recovery that has returned it to its load.
    backup.records.extend(b"{");
    backup.entries.retain(|entry| !matches!(entry, JobEntry::Catalog(_)));
    backup.restore_into(&bank).unwrap_err();
    send_restore_request(&bank, ShardId::METADATA, RestoreRequest::BeginCatalog);
    bank.run_command("restore --abandon").assert_error("--forget-jobs");
}
