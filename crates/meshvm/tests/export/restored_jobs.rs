//! What commands report about jobs after a restore or a recovery.

use std::collections::{BTreeMap, HashSet};

use futures_util::FutureExt;
use futures_util::{Stream, stream};
use meshvm_admin::{ClusterOptions, wait_until};
use meshvm_client::{JobRetry, Result, StoredBackup};
use meshvm_protocol::{
    BackupId, CatalogRequest, ClusterRequest, HistoryRequest, HistoryResponse, Incarnation, JobEntry, JobEvent,
    JobNumber, JobPhase, JobRequest, JobResponse, LaunchedProgram, ProgramState, RecoveryStep, Response, ShardId,
    ShardRequest, SubmissionKey, SubmissionOpening, SubmissionRequest,
};
use serde_json::{Value, json};

use crate::Bank;
use crate::restore::assert_refused;
use crate::restore_repeats::MemoryBackup;
use crate::support::TIMEOUT;

#[test]
fn repeated_undo_reports_a_conflict_where_a_restore_has_replaced_its_revert() {
    let bank = Bank::start_with_shards(1);
    bank.run_credit("credits", "0").assert_success();
    bank.create_backup("backup");
    bank.run_command("job undo credits").assert_success();
    bank.run_credit("other", "0").assert_success();
    bank.run_command("job undo credits").assert_success();
    bank.run_command("restore backup --overwrite").assert_success();
    let undo = bank.run_command("job undo credits");
    assert_eq!((undo.code, undo.parse_json_lines().len(), bank.get_cents()), (Some(1), 1, Some(1)));
}

#[test]
fn restore_keeps_the_retention_that_the_cluster_has() {
    let (source, target) = (Bank::start_with_shards(1), Bank::start_with_shards(1));
    let get_retention = |bank: &Bank| bank.run_command("job retention").assert_success().stdout;
    source.run_command("job retention 30d").assert_success();
    let backup = source.create_backup("backup");
    target.run_command("job retention off").assert_success();
    for expected in [get_retention(&target), get_retention(&source)] {
        target.test.run_client(&["restore", &backup]).assert_success();
        assert_eq!(get_retention(&target), expected);
        target.replace_cluster();
    }
}

#[test]
fn restore_keeps_the_count_of_repeated_attempts() {
    let (source, target) = (Bank::start_with_shards(2), Bank::start_with_shards(3));
    source
        .write_program("swap.py", "@atomic\ndef main(n):\n for i in range(4):\n  hop(str((n + i) % 4))\n  put('k', n)");
    source.write_lines("inputs.jsonl", (0..200).map(|index| json!({"id": index, "input": index})));
    source.run_command("run swap.py --job-id swaps --inputs inputs.jsonl").assert_success();
    target.test.run_client(&["restore", &source.create_backup("backup")]).assert_success();
    let [expected, actual] =
        [source, target].map(|bank| bank.run_command("job status swaps --json").parse_json()["retry_count"].as_u64());
    assert!(expected > Some(0));
    assert_eq!(actual, expected);
}

#[test]
fn repeated_detached_run_fails_if_programs_are_abandoned() {
    let bank = Bank::start_empty(ClusterOptions { shard_count: Some(6), ..ClusterOptions::new(6) });
    bank.write_program("endless.py", "def main(n):\n while n: hop('p')");
    let run_detached = |arguments: &str| {
        bank.run_command(&format!("run endless.py --detach --max-hops=4000000000 --gas=1000000000000000 {arguments}"))
    };
    // The homes of these programs survive.
    let mut ids = (0..1000).filter(|id| bank.client.map().locate_program(JobNumber(1), &id.to_string()).0 == 6);
    let [finite, endless] = [0, 1].map(|input| format!("--job-id=job --id={} --input={input}", ids.next().unwrap()));
    run_detached(&finite).assert_success();
    assert_eq!(bank.get_job_number("job"), JobNumber(1));
    bank.run_command("job results job").assert_success();
    run_detached(&endless).assert_success();
    bank.lose_nodes(3);
    run_detached(&finite).assert_success();
    run_detached(&endless).assert_error("abandoned");
}

/// A backup with one launch of the job `credits`, which is deleted when the backup is read.
struct DeletingBackup(Bank, JobNumber);

impl StoredBackup for DeletingBackup {
    fn get_id(&self) -> BackupId {
        BackupId(1)
    }

    fn get_incarnation(&self) -> Incarnation {
        Incarnation(0)
    }

    fn read_job_blocks(&self) -> impl Stream<Item = Result<Vec<JobEntry>>> {
        self.0.run_command("job delete credits").assert_success();
        let launch = LaunchedProgram { job: self.1, program_id: "0".to_owned(), input_hash: Default::default() };
        stream::iter([Ok(vec![JobEntry::Program(launch, ProgramState::Running)])])
    }
}

#[test]
fn job_that_is_deleted_during_the_comparison_is_not_behind_the_backup() {
    let bank = Bank::start_with_shards(1);
    bank.run_credit("credits", "0").assert_success();
    let job = bank.get_job_number("credits");
    let backup = DeletingBackup(bank, job);
    assert_eq!(backup.0.runtime.block_on(backup.0.client.find_later_job(&backup)).unwrap(), None);
}

impl Bank {
    /// Starts six nodes, and runs the job `pay` on 60 partitions. Its programs fail unless `parameters` is true.
    pub(crate) fn start_with_payments(parameters: bool) -> Self {
        let bank = Self::start_empty(ClusterOptions { shard_count: Some(6), ..ClusterOptions::new(6) });
        let source = "from meshvm import get_parameters\ndef main(n):\n assert get_parameters()\n hop(str(n))\n add('k', 'n', 1)";
        bank.write_program("pay.py", source);
        bank.write_lines("inputs.jsonl", (0..60).map(|index| json!({"id": index, "input": index})));
        let run = bank.run_command(&format!("run pay.py --job-id pay --inputs inputs.jsonl --parameters {parameters}"));
        assert_eq!(run.parse_json_lines().len(), 60);
        bank
    }

    /// Checks that the undo of `job_id` is refused, also in a copy of this cluster and in a copy of that.
    pub(crate) fn assert_copy_refuses_undo(&self, job_id: &str) {
        let command = format!("job undo {job_id}");
        assert_eq!(self.run_command(&command).code, Some(2));
        let (mut backup, copy) = (self.create_backup("copy"), Self::start_with_shards(1));
        for name in ["second", "third"] {
            copy.test.run_client(&["restore", &backup]).assert_success();
            assert_eq!(copy.run_command(&command).code, Some(2), "the copy accepts the undo");
            copy.run_command(&format!("job changes {job_id}")).assert_error("history of the job is incomplete");
            backup = copy.create_backup(name);
            copy.run_credit(name, name).assert_success();
            copy.run_command(&format!("job undo {name}")).assert_success();
            copy.replace_cluster();
        }
    }

    /// Runs `command`, and recovers the metadata shard from a replica that has missed it.
    pub(crate) fn run_and_forget_command(&self, command: &str) {
        self.run_and_forget_commands(&[command]);
    }

    fn run_and_forget_commands(&self, commands: &[&str]) {
        self.lose_catalog_entries(|| {
            commands.iter().for_each(|command| _ = self.run_command(command).assert_success())
        });
        self.run_command("cluster recover --accept-data-loss --forget-jobs").assert_success();
    }

    /// Leaves the metadata shard with one replica, which has missed `action`.
    pub(crate) fn lose_catalog_entries(&self, action: impl FnOnce()) {
        let cluster = &self.test.cluster;
        self.run_command("cluster wait --timeout=180").assert_success();
        // The replica logs the commit of the earlier entries with this one.
        self.run_command("job retention off").assert_success();
        self.run_command("cluster wait --timeout=180").assert_success();
        cluster.nodes()[0].kill().unwrap();
        action();
        cluster.nodes()[1..3].iter().for_each(|node| node.wipe().unwrap());
        cluster.nodes()[..3].iter().for_each(|node| assert!(cluster.start_node(node.id).unwrap()));
        let is_lost = || Ok(self.run_command("cluster recover").stderr.contains("shard 0 restarts"));
        wait_until("the shards need a recovery", TIMEOUT, is_lost).unwrap();
    }
}

#[test]
fn job_whose_deletion_the_catalog_has_lost_has_no_partial_undo_or_changes() {
    let bank = Bank::start_with_payments(true);
    bank.run_and_forget_command("job delete pay");
    for command in ["job undo pay", "job changes pay"] {
        bank.run_command(command).assert_error("was deleted");
    }
    bank.run_command("job delete pay").assert_success();
}

#[test]
fn backup_keeps_the_refusal_to_undo_a_purged_job() {
    let bank = Bank::start_with_payments(true);
    bank.run_and_forget_command("job delete pay");
    bank.assert_copy_refuses_undo("pay");
}

#[test]
fn retry_that_the_catalog_has_lost_does_not_run_again() {
    let (bank, command) = (Bank::start_with_payments(false), "job retry pay --parameters true --retry-number 1");
    bank.run_and_forget_command(command);
    bank.run_command(command).assert_error("--repeat-writes");
    bank.run_command("job undo pay").assert_error("may have been a retry");
    let records = bank.run_command("export").assert_success().parse_json_lines();
    assert!(records.iter().all(|record| record["value"]["n"] == 1), "the forgotten retry has written again");
}

#[test]
fn changes_of_a_job_with_a_lost_retry_are_complete_or_refused() {
    let bank = Bank::start_with_payments(false);
    bank.run_and_forget_command("job retry pay --parameters true --retry-number 1");
    let record_count = bank.run_command("export").assert_success().parse_json_lines().len();
    let changes = bank.run_command("job changes pay");
    let is_complete = changes.parse_json_lines().len() >= record_count;
    assert!(is_complete || changes.code != Some(0), "the changes of the forgotten retry are missing");
    assert!(changes.stderr.contains("may have been a retry"), "{}", changes.stderr);
}

impl Bank {
    /// Has the effect of a first recovery that loses nothing.
    pub(crate) fn abandon_jobs(&self) {
        let recover = ShardRequest::Cluster(ClusterRequest::Recover {
            incarnation: Incarnation(1),
            step: RecoveryStep::DropLocks,
        });
        self.client.map().all_shards().for_each(|shard| _ = self.send_request(shard, recover.clone()).unwrap());
    }

    fn count_jobs_with_history(&self) -> usize {
        let request = ShardRequest::Jobs(JobRequest::History(HistoryRequest::ListOtherJobs { job: JobNumber(0) }));
        let list_jobs = |shard| match self.send_request(shard, request.clone()) {
            Ok(Response::Jobs(JobResponse::History(HistoryResponse::Jobs { jobs, .. }))) => jobs,
            response => panic!("{response:?}"),
        };
        self.client.map().data_shards().flat_map(list_jobs).collect::<HashSet<_>>().len()
    }
}

#[test]
fn history_of_a_forgotten_job_is_purged_with_the_last_earlier_job() {
    let bank = Bank::start_with_payments(false);
    bank.run_and_forget_command("job retry pay --parameters true --retry-number 1");
    for job_id in ["first", "second"] {
        bank.run_command(&format!("run pay.py --job-id {job_id} --input 0 --parameters true")).assert_success();
    }
    bank.run_command("job delete first").assert_success();
    assert_eq!(bank.count_jobs_with_history(), 2);
    bank.run_command("job delete pay").assert_success();
    assert_eq!(bank.count_jobs_with_history(), 1);
    bank.run_command("job undo second").assert_success();
}

#[test]
fn deleted_job_whose_purge_a_shard_has_lost_is_no_forgotten_retry() {
    let bank = Bank::start_with_shards(1);
    bank.write_program("fail.py", "def main(_):\n assert False");
    assert_eq!(bank.run_command("run fail.py --job-id failed --id 0 --input 0").code, Some(1));
    bank.run_credit("other", "0").assert_success();
    // As after a recovery that has lost the purge.
    bank.runtime.block_on(bank.client.update_job("other", JobEvent::Advance(JobPhase::Deleted))).unwrap();
    bank.abandon_jobs();
    for command in ["job changes failed", "job undo failed", "job delete failed"] {
        bank.run_command(command).assert_success();
    }
    assert_eq!(bank.count_jobs_with_history(), 0);
}

#[test]
fn retry_whose_ids_the_catalog_has_lost_does_not_run_again() {
    let source = Bank::start_with_payments(false);
    source.run_command("job retry pay --parameters true").assert_success();
    let retry = source.get_job_number(&source.runtime.block_on(source.client.get_job("pay")).unwrap().retries[0].name);
    let mut backup = MemoryBackup::read(&source, BackupId(1));
    // Removes the submission of the retry, which has its ids.
    let prefix = [&[32][..], &retry.0.to_be_bytes()].concat();
    let entry_count = backup.entries.len();
    backup.entries.retain(|entry| !matches!(entry, JobEntry::Catalog(entry) if entry.key.starts_with(&prefix)));
    assert_eq!(backup.entries.len(), entry_count - 1);
    // The home of this program has lost it too.
    backup.entries.retain(
        |entry| !matches!(entry, JobEntry::Program(launch, _) if launch.job == retry && launch.program_id == "7"),
    );
    let bank = Bank::start_with_shards(2);
    backup.restore_into(&bank).unwrap();
    bank.abandon_jobs();
    bank.run_command("call pay --id 7 --input 7").assert_error("abandoned");
    let status = bank.run_command("job status pay --json").parse_json();
    assert_eq!((&status["status_counts"], &status["unknown_count"]), (&json!({"completed": 59}), &json!(1)));
    for command in ["job results pay", "job retry pay", "job retry pay --repeat-writes"] {
        let finished = bank.run_command(command);
        assert!(finished.code == Some(1) && finished.stderr.contains("abandoned 1 "), "{finished:?}");
        assert!(finished.parse_json_lines().iter().all(|result| result["status"] == "completed"), "{finished:?}");
    }
    let records = bank.run_command("export").assert_success().parse_json_lines();
    assert_eq!(records.iter().filter(|record| record["value"]["n"] == 1).count(), 60);
}

#[test]
fn retry_that_recorded_no_ids_hides_no_result_while_the_catalog_is_intact() {
    let source = Bank::start_with_payments(false);
    source.run_command("job retry pay --parameters false");
    let retry = source.get_job_number(&source.runtime.block_on(source.client.get_job("pay")).unwrap().retries[0].name);
    let mut backup = MemoryBackup::read(&source, BackupId(1));
    let prefix = [&[32][..], &retry.0.to_be_bytes()].concat();
    backup.entries.retain(|entry| match entry {
        JobEntry::Catalog(entry) => !entry.key.starts_with(&prefix),
        JobEntry::Program(launch, _) => launch.job != retry,
        _ => true,
    });
    let bank = Bank::start_with_shards(2);
    backup.restore_into(&bank).unwrap();
    bank.abandon_jobs();
    assert_eq!(bank.run_command("job results pay").parse_json_lines().len(), 60);
    assert_eq!(bank.run_command("call pay --id 7 --input 7").parse_json()["status"], "failed");
    bank.run_command("job retry pay --parameters true");
    let records = bank.run_command("export").assert_success().parse_json_lines();
    assert_eq!(records.iter().filter(|record| record["value"]["n"] == 1).count(), 60);
}

#[test]
fn repeat_of_an_abandoned_separate_retry_returns_its_results() {
    let source = Bank::start_with_payments(false);
    source.run_command(SEPARATE_RETRY).assert_success();
    let mut backup = MemoryBackup::read(&source, BackupId(1));
    backup.incarnation = Incarnation(1);
    let bank = Bank::start_with_shards(2);
    backup.restore_into(&bank).unwrap();
    bank.test.sandbox.write_file("pay.py", std::fs::read(source.test.sandbox.get_path("pay.py")).unwrap());
    bank.run_command("job retry pay --parameters true").assert_error(LOST_CATALOG_ERROR);
    bank.run_command("job retry pay --parameters true --repeat-writes")
        .assert_error("another retry would run them twice");
    assert_eq!(bank.run_command(SEPARATE_RETRY).assert_success().parse_json_lines().len(), 60);
}

#[test]
fn marks_of_a_backup_apply_only_to_its_jobs() {
    let bank = Bank::start_with_shards(1);
    bank.run_credit("credits", "0").assert_success();
    let mut backup = MemoryBackup::read(&Bank::start_with_shards(1), BackupId(1));
    backup.entries.push(JobEntry::IncompleteHistory(0..Incarnation(1).get_first_number()));
    bank.runtime.block_on(bank.client.mark_lost_histories(&backup)).unwrap();
    assert_eq!(bank.run_command("job changes credits").assert_success().parse_json_lines().len(), 1);
}

#[test]
fn jobs_are_not_restored_onto_shards_that_have_forgotten_jobs() {
    let (source, target) = (Bank::start_with_shards(1), Bank::start_with_payments(true));
    source.run_credit("credits", "0").assert_success();
    source.abandon_jobs();
    target.lose_nodes(0);
    target.test.run_client(&["restore", &source.create_backup("backup"), "--overwrite"]).assert_error("lacks job");
}

#[test]
fn job_whose_writes_a_restore_has_loaded_without_their_history_is_not_undone() {
    let bank = Bank::start_with_payments(true);
    for shard in [3, 6] {
        let partition = bank.find_partition(ShardId(shard));
        bank.run_command(&format!("run pay.py --job-id {shard} --input {partition} --parameters true"))
            .assert_success();
    }
    bank.create_backup("backup");
    bank.lose_nodes(3);
    bank.run_command("restore backup --overwrite").assert_success();
    bank.run_command("job undo 3").assert_error("history of the job is incomplete");
    bank.assert_copy_refuses_undo("pay");
    assert_eq!(bank.run_command("job changes 6").assert_success().parse_json_lines().len(), 1);
}

#[test]
fn separate_retry_whose_link_the_catalog_has_lost_does_not_run_again() {
    let bank = Bank::start_with_payments(false);
    let command = "run pay.py --job-id again --parameters true";
    bank.run_command(&format!("{command} --id other --input 99")).assert_success();
    bank.run_and_forget_command(&format!("{command} --retry-failed pay"));
    bank.run_command("job retry pay --parameters true").assert_error("--repeat-writes");
}

#[test]
fn separate_retry_whose_link_and_launches_are_lost_does_not_run_again() {
    let (source, bank) = (Bank::start_with_payments(false), Bank::start_with_shards(1));
    let command = "run pay.py --job-id again --parameters true";
    source.run_command(&format!("{command} --id other --input 99")).assert_success();
    let earlier_entries = MemoryBackup::read(&source, BackupId(1)).entries;
    source.run_command(&format!("{command} --retry-failed pay")).assert_success();
    source.abandon_jobs();
    let mut backup = MemoryBackup::read(&source, BackupId(1));
    backup.entries.retain(|entry| matches!(entry, JobEntry::History(_) | JobEntry::RetryOrigin(_)));
    backup.entries.splice(..0, earlier_entries.into_iter().filter(|entry| !matches!(entry, JobEntry::History(_))));
    // The backup follows the recovery that has lost the other entries.
    backup.incarnation = Incarnation(1);
    backup.restore_into(&bank).unwrap();
    bank.run_command("job retry pay --parameters true").assert_error(LOST_CATALOG_ERROR);
}

pub(crate) const LOST_CATALOG_ERROR: &str = "may have lost the record of an earlier retry";
const SEPARATE_RETRY: &str = "run pay.py --job-id again --parameters true --retry-failed pay";

#[test]
fn forgotten_retry_that_was_deleted_does_not_run_again() {
    let bank = Bank::start_with_payments(false);
    bank.run_and_forget_commands(&[SEPARATE_RETRY, "job delete again"]);
    for command in ["job retry pay --parameters true", SEPARATE_RETRY] {
        bank.run_command(command).assert_error(LOST_CATALOG_ERROR);
    }
    bank.run_command("job retry pay --parameters true --repeat-writes").assert_success();
    assert_eq!(bank.run_command("run pay.py --job-id later --input 0 --parameters false").code, Some(1));
    bank.run_command("job retry later --parameters true").assert_success();
}

#[test]
fn forgotten_retry_with_other_programs_does_not_run_again() {
    let bank = Bank::start_with_payments(false);
    bank.run_and_forget_commands(&["run pay.py --job-id again --parameters true --id a --input 99", SEPARATE_RETRY]);
    bank.run_command("job retry pay --parameters true").assert_error(LOST_CATALOG_ERROR);
    // The results of this job do not show the writes of the forgotten one either.
    assert_eq!(bank.run_command("run pay.py --retry-failed pay --parameters false --repeat-writes").code, Some(1));
    bank.run_command("job retry pay-retry --parameters true").assert_error("--repeat-writes");
}

#[test]
fn unlinked_retry_whose_job_has_lost_other_launches_does_not_run_again() {
    let bank = Bank::start_with_payments(false);
    bank.write_lines("others.jsonl", (100..700).map(|index| json!({"id": index, "input": index})));
    bank.run_command("run pay.py --job-id again --parameters true --inputs others.jsonl").assert_success();
    bank.run_and_forget_command(SEPARATE_RETRY);
    bank.run_command("cluster wait --timeout=180").assert_success();
    bank.lose_nodes(3);
    bank.run_command("job retry pay --parameters true").assert_error(LOST_CATALOG_ERROR);
}

#[test]
fn retry_needs_no_option_after_a_recovery_that_left_the_catalog_intact() {
    let bank = Bank::start_with_payments(false);
    let partition = bank.find_partition(ShardId(6));
    bank.run_command(&format!("call service pay.py --id a --input {partition} --parameters true")).assert_success();
    bank.lose_nodes(3);
    let results = bank.run_command("job retry pay --parameters true").parse_json_lines();
    assert!(!results.is_empty() && results.iter().all(|result| result["status"] == "completed"), "{results:?}");
}

#[test]
fn second_restore_of_only_records_keeps_the_mark_of_an_incomplete_history() {
    let bank = Bank::start_with_payments(true);
    for name in ["first", "second"] {
        bank.create_backup(name);
        bank.lose_nodes(3);
        bank.run_command(&format!("restore {name} --overwrite")).assert_success();
        bank.run_command("job changes pay").assert_error("history of the job is incomplete");
        bank.run_command("cluster wait --timeout=180").assert_success();
    }
}

#[test]
fn job_whose_failed_result_and_retry_are_lost_has_no_partial_undo_or_changes() {
    let bank = Bank::start_with_payments(true);
    // The home of this program restarts empty.
    let id = (0..1000).find(|id| bank.client.map().locate_program(JobNumber(2), &id.to_string()).0 == 3).unwrap();
    let command = format!("run pay.py --job-id lost --id {id} --input {}", bank.find_partition(ShardId(1)));
    assert_eq!(bank.run_command(&format!("{command} --parameters false")).code, Some(1));
    assert_eq!(bank.get_job_number("lost"), JobNumber(2));
    bank.run_and_forget_command("job retry lost --parameters true");
    bank.run_command("cluster wait --timeout=180").assert_success();
    bank.lose_nodes(3);
    assert!(bank.run_command("export").parse_json_lines().iter().any(|record| record["value"]["n"] == 2));
    for command in ["job changes lost", "job undo lost"] {
        bank.run_command(command).assert_error("may have been a retry");
    }
}

#[test]
fn unlinked_retry_that_is_deleted_after_the_recovery_does_not_run_again() {
    let bank = Bank::start_with_payments(false);
    bank.run_command("run pay.py --job-id again --parameters true --id a --input 99").assert_success();
    bank.run_and_forget_command(SEPARATE_RETRY);
    bank.run_command("job delete again").assert_success();
    bank.run_command("job retry pay --parameters true").assert_error(LOST_CATALOG_ERROR);
}

#[test]
fn job_whose_interrupted_deletion_and_retry_are_lost_has_no_partial_undo_or_changes() {
    let bank = Bank::start_with_payments(false);
    bank.run_command("job delete pay").assert_success();
    bank.write_program("half.py", "from meshvm import get_parameters\ndef main(n):\n assert n % 2 or get_parameters()\n hop(str(n))\n put('k', 1)");
    assert_eq!(bank.run_command("run half.py --job-id half --inputs inputs.jsonl").code, Some(1));
    bank.lose_catalog_entries(|| {
        bank.run_command("job retry half --parameters true").assert_success();
        bank.runtime.block_on(async {
            let retry = bank.client.get_job("half").await.unwrap().retries.remove(0);
            let mut deletion = Box::pin(bank.client.delete_job("half"));
            while bank.client.get_job(&retry.name).await.unwrap().phase < JobPhase::Deleted {
                deletion.as_mut().now_or_never().transpose().unwrap();
            }
        });
    });
    bank.run_command("cluster recover --accept-data-loss --forget-jobs").assert_success();
    for command in ["job undo half", "job changes half"] {
        bank.run_command(command).assert_error("was deleted");
    }
    bank.run_command("job delete half").assert_success();
}

#[test]
fn recovery_that_loses_only_restored_ids_of_deleted_jobs_needs_forget_jobs() {
    let source = Bank::start_with_shards(1);
    source.run_credit("credits", "0").assert_success();
    source.run_command("job delete credits").assert_success();
    let backup = source.create_backup("backup");
    let bank = Bank::start_empty(ClusterOptions { shard_count: Some(6), ..ClusterOptions::new(6) });
    bank.lose_catalog_entries(|| _ = bank.test.run_client(&["restore", &backup]).assert_success());
    bank.run_command("cluster recover --accept-data-loss").assert_error("--forget-jobs");
}

/// Checks that every command reports `expected_counts`, by status, for the job `pay`, and `status` for its program 7.
pub(crate) fn assert_payment_statuses(bank: &Bank, expected_counts: Value, status: &str) {
    let count_statuses = |command: &str| {
        let mut counts = BTreeMap::<String, u64>::new();
        for result in bank.run_command(command).parse_json_lines() {
            *counts.entry(result["status"].as_str().unwrap().to_owned()).or_default() += 1;
        }
        json!(counts)
    };
    assert_eq!(count_statuses("job results pay"), expected_counts);
    let jobs = bank.run_command("job list --json").parse_json();
    let listing = jobs["jobs"].as_array().unwrap().iter().find(|job| job["id"] == "pay").unwrap().clone();
    for mut summary in [bank.run_command("job status pay --json").parse_json(), listing] {
        if summary["unknown_count"] != 0 {
            summary["status_counts"]["unknown"] = summary["unknown_count"].clone();
        }
        assert_eq!(summary["status_counts"], expected_counts, "{summary}");
    }
    for command in [
        "call pay --id 7 --input 7",
        "run pay.py --job-id pay --id 7 --input 7 --parameters false",
        "program trace pay 7 --json",
    ] {
        assert_eq!(bank.run_command(command).parse_json()["status"], status, "{command}");
    }
}

#[test]
fn failures_that_a_forgotten_retry_has_replaced_are_unknown() {
    let bank = Bank::start_with_payments(false);
    bank.run_and_forget_command("job retry pay --parameters true");
    assert_payment_statuses(&bank, json!({"unknown": 60}), "unknown");
    let copy = Bank::start_with_payments(false);
    copy.replace_cluster();
    copy.test.run_client(&["restore", &bank.create_backup("backup")]).assert_success();
    assert_payment_statuses(&copy, json!({"unknown": 60}), "unknown");
    // No retry can have followed this one.
    bank.run_command("job retry pay --parameters false --repeat-writes");
    assert_payment_statuses(&bank, json!({"failed": 60}), "failed");
}

#[test]
fn forgotten_job_or_retry_of_another_job_changes_nothing() {
    let bank = Bank::start_with_payments(false);
    let run_other = "run pay.py --job-id other --inputs inputs.jsonl --parameters";
    assert_eq!(bank.run_command(&format!("{run_other} false")).code, Some(1));
    bank.run_and_forget_commands(&[
        "job retry other --parameters true",
        "run pay.py --job-id third --inputs inputs.jsonl --parameters true",
    ]);
    assert_payment_statuses(&bank, json!({"failed": 60}), "failed");
    for command in ["job changes pay", "job retry pay --parameters true", "job undo pay"] {
        bank.run_command(command).assert_success();
    }
    bank.run_command("job retry other --parameters true").assert_error(LOST_CATALOG_ERROR);
}

/// The recovery also restarts shard 1, which may have had the only writes of the retry.
#[test]
fn forgotten_retry_without_known_writes_prevents_a_retry_but_no_undo() {
    let bank = Bank::start_with_payments(false);
    bank.lose_catalog_entries(|| assert_eq!(bank.run_command("job retry pay").code, Some(1)));
    bank.run_command("cluster recover --accept-data-loss --forget-jobs").assert_success();
    assert_payment_statuses(&bank, json!({"unknown": 60}), "unknown");
    bank.run_command("job retry pay --parameters true").assert_error(LOST_CATALOG_ERROR);
    bank.run_command("job retry pay --parameters true --repeat-writes").assert_success();
    bank.run_command("job undo pay").assert_success();
}

#[test]
fn backup_omits_a_deleted_job_whose_purge_a_shard_has_lost() {
    let bank = Bank::start_with_shards(1);
    for job_id in ["kept", "deleted"] {
        bank.run_credit(job_id, "0").assert_success();
    }
    let deleted_job = bank.get_job_number("deleted");
    // As after a recovery that has lost the purge.
    bank.runtime.block_on(bank.client.update_job("deleted", JobEvent::Advance(JobPhase::Deleted))).unwrap();
    bank.abandon_jobs();
    let backup = MemoryBackup::read(&bank, BackupId(1));
    let has_deleted_job = |entry: &&JobEntry| match entry {
        JobEntry::Program(LaunchedProgram { job, .. }, _) | JobEntry::ProgramIds(job, _) => *job == deleted_job,
        JobEntry::History(block) => block.job == Some(deleted_job),
        _ => false,
    };
    assert_eq!(backup.entries.iter().find(has_deleted_job), None);
    let has_later_write = |entry: &JobEntry| matches!(entry, JobEntry::History(block) if block.job.is_none());
    assert!(backup.entries.iter().any(has_later_write), "an undo of the earlier job needs the keys of the deleted one");
}

#[test]
fn retry_that_was_planned_before_the_loss_of_another_launches_nothing() {
    let bank = Bank::start_with_payments(false);
    let request = JobRetry { job_id: "pay".to_owned(), ..Default::default() };
    let plan = bank.runtime.block_on(bank.client.plan_retry(&request)).unwrap().unwrap();
    bank.run_and_forget_command("job retry pay --parameters true");
    let run = bank.runtime.block_on(async {
        bank.client.start_run(plan.definition, plan.inputs, plan.options).await?.finish().await.map(drop)
    });
    assert_refused(run, "may have lost another retry");
    assert_eq!(bank.run_command("job status pay --json").parse_json()["retries"], json!([]));
}

#[test]
fn undo_that_began_before_the_loss_of_a_retry_is_refused() {
    let bank = Bank::start_with_payments(false);
    let is_closed = async || bank.client.get_job("pay").await.unwrap().is_closed_by_undo();
    let mut undos = Vec::new();
    bank.lose_catalog_entries(|| {
        bank.run_command("job retry pay --parameters true").assert_success();
        // Each undo gets one poll less than the previous one, so they are suspended at different requests.
        bank.runtime.block_on(async {
            loop {
                undos.push(Box::pin(bank.client.start_undo("pay", false)));
                for undo in &mut undos {
                    assert!(undo.as_mut().now_or_never().is_none());
                    if is_closed().await {
                        return;
                    }
                }
            }
        });
    });
    bank.run_command("cluster recover --accept-data-loss --forget-jobs").assert_success();
    bank.runtime.block_on(async {
        for undo in undos {
            assert!(undo.await.is_err(), "an undo omits the forgotten retry");
        }
    });
    bank.run_command("job undo pay").assert_error("may have been a retry");
}

#[test]
fn forgotten_retry_leaves_the_results_of_an_earlier_one() {
    let (bank, retry) = (Bank::start_with_payments(false), "job retry pay --parameters true");
    bank.run_command(retry).assert_success();
    bank.write_lines("others.jsonl", (60..120).map(|index| json!({"id": index, "input": index})));
    assert_eq!(bank.run_command("run pay.py --job-id pay --inputs others.jsonl --parameters false").code, Some(1));
    bank.run_and_forget_command(retry);
    assert_payment_statuses(&bank, json!({"completed": 60, "unknown": 60}), "completed");
}

/// The first retry of the job `pay` has recorded no ids, and a recovery that left the catalog intact has abandoned it.
fn start_with_retry_without_ids() -> Bank {
    let bank = Bank::start_with_payments(false);
    let request = JobRetry { job_id: "pay".to_owned(), ..Default::default() };
    let plan = bank.runtime.block_on(bank.client.plan_retry(&request)).unwrap().unwrap();
    let opening = SubmissionOpening {
        definition: plan.definition,
        program: bank.runtime.block_on(bank.client.get_job("pay")).unwrap().program.unwrap(),
        created_at_ms: 0,
        key: SubmissionKey(1),
        partition_prefix: None,
        single_input_hash: None,
        is_job_empty: false,
        are_ids_launched: false,
        first_upload: None,
        claim: None,
        lacks_partitions: false,
        is_colocated: false,
        source: plan.options.source,
        submitter: None,
        input_job: None,
        retry_claim: plan.options.retry_claim,
    };
    let (job_name, request) = (plan.options.job_id.unwrap(), SubmissionRequest::Open(opening.into()));
    bank.send_request(ShardId::METADATA, ShardRequest::Catalog(CatalogRequest::Submission { job_name, request }))
        .unwrap();
    bank.abandon_jobs();
    bank
}

#[test]
fn repeat_of_an_abandoned_retry_without_ids_hides_no_result() {
    let bank = start_with_retry_without_ids();
    bank.run_command("job retry pay --retry-number 1").assert_error("abandoned");
    assert_eq!(bank.run_command("job results pay").parse_json_lines().len(), 60);
}

#[test]
fn abandoned_retry_without_ids_does_not_keep_its_job_interrupted() {
    let bank = start_with_retry_without_ids();
    let assert_outcome = |expected: &str| {
        let job = &bank.run_command("job list --json").parse_json()["jobs"][0];
        assert_eq!((&job["outcome"], &job["status_counts"]), (&json!(expected), &json!({expected: 60})));
    };
    assert_outcome("failed");
    for command in ["job retry pay --parameters true", "job results pay"] {
        assert_eq!(bank.run_command(command).assert_success().parse_json_lines().len(), 60);
    }
    assert_outcome("completed");
}

fn start_with_abandoned_credit() -> Bank {
    let bank = Bank::start_with_shards(1);
    bank.run_credit("credits", "0").assert_success();
    bank.abandon_jobs();
    bank.run_command("job results credits").assert_success();
    bank
}

#[test]
fn call_leaves_an_abandoned_job_completed() {
    let bank = start_with_abandoned_credit();
    bank.run_command("call credits --id 1 --input 0").assert_error("abandoned");
    bank.run_command("job results credits").assert_success();
}

#[test]
fn refused_run_leaves_an_abandoned_job_completed() {
    let bank = start_with_abandoned_credit();
    bank.run_credit("credits", "1").assert_error("abandoned");
    bank.run_command("run credit.py --job-id credits --partitions=").assert_error("abandoned");
    assert_eq!(bank.run_command("job results credits").code, Some(0), "the refused run has made the job incomplete");
}

#[test]
fn run_with_some_ids_of_an_abandoned_job_returns_their_results() {
    let bank = Bank::start_with_payments(true);
    bank.abandon_jobs();
    let run = bank.run_command("run pay.py --job-id pay --id 7 --input 7 --parameters true");
    assert_eq!(run.assert_success().parse_json()["status"], "completed");
}
