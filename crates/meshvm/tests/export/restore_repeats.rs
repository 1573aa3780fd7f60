//! What an interrupted restore refuses, and how it ends after a recovery or without its backup.

use std::collections::BTreeSet;

use futures_util::{Stream, stream};
use meshvm_admin::{ClusterOptions, wait_until};
use meshvm_client::{BackupBlock, Client, ClientError, RestoreSource, Source, StoredBackup};
use meshvm_protocol::{
    BackupId, CUT_TIMEOUT_MAX, ClusterRequest, CutId, CutOpener, CutRequest, CutScope, IdBlock, IdBlockAddress,
    Incarnation, JobEntry, JobNumber, JobRequest, JobResponse, LaunchedProgram, OperationRequest, OperationResponse,
    ProgramState, Response, RestorePhase, RestoreRequest, RestoreRun, RestoreScope, ShardId, ShardRequest,
};
use serde_json::{Value, json};

use crate::Bank;
use crate::credits::FIRST_SHARD;
use crate::restore::assert_refused;
use crate::support::TIMEOUT;

impl Bank {
    /// Nodes 1 to 3 have shards 0 and 6, and the others shard 3.
    pub(crate) fn start_six_nodes() -> Self {
        Self::start_empty(ClusterOptions { shard_count: Some(6), ..ClusterOptions::new(6) })
    }

    fn import_partitions(&self, value: &str) {
        self.import_records((0..100).map(|index| json!({"partition": index.to_string(), "key": "k", "value": value})));
    }

    /// Sends the requests with which the first restore of the cluster enters `phase`.
    pub(crate) fn advance_restore(
        &self,
        backup: &str,
        scope: RestoreScope,
        phase: RestorePhase,
    ) -> meshvm_client::Result<()> {
        let request = RestoreRequest::Advance(RestoreRun { number: 1, scope }, phase);
        let request = ShardRequest::Operations(OperationRequest::Restore(read_backup_id(backup), request));
        self.client.map().all_shards().try_for_each(|shard| self.send_request(shard, request.clone()).map(drop))
    }

    /// Completes the restore of `backup` on `completed_shards`. The others are empty and loading, as after a recovery.
    fn start_with_outdated_shards(source: &Bank, backup: &str, completed_shards: &[ShardId]) -> Self {
        let bank = Self::start_with_shards(2);
        bank.advance_restore(backup, RestoreScope::RecordsAndJobs, RestorePhase::Loading).unwrap();
        bank.load_catalog(source, backup);
        let run = RestoreRun { number: 1, scope: RestoreScope::RecordsAndJobs };
        let request = ShardRequest::Operations(OperationRequest::Restore(
            read_backup_id(backup),
            RestoreRequest::Advance(run, RestorePhase::Complete),
        ));
        for &shard in completed_shards {
            bank.send_request(shard, request.clone()).unwrap();
        }
        bank
    }

    fn load_catalog(&self, source: &Bank, backup: &str) {
        let opener = CutOpener::new(CutId(1), CutScope::RecordsAndJobs, CUT_TIMEOUT_MAX);
        let cut = source.run_rounds_on(source.client.map().all_shards().collect(), opener);
        let request =
            ShardRequest::Operations(OperationRequest::Cut(cut, CutRequest::ReadVersion5Jobs(Default::default())));
        let Ok(Response::Operations(OperationResponse::JobPage(page))) =
            source.send_request(ShardId::METADATA, request)
        else {
            panic!()
        };
        let entries = page.entries.into_iter().filter_map(|entry| match entry {
            JobEntry::Catalog(entry) => Some(entry),
            _ => None,
        });
        let request = ShardRequest::Operations(OperationRequest::Restore(
            read_backup_id(backup),
            RestoreRequest::LoadCatalog(entries.collect()),
        ));
        self.send_request(ShardId::METADATA, request).unwrap();
    }

    fn count_records(&self) -> usize {
        self.run_command("export").assert_success().parse_json_lines().len()
    }
}

#[test]
fn repeat_after_a_recovery_loads_only_the_shards_that_have_lost_the_backup() {
    let bank = Bank::start_six_nodes();
    bank.import_partitions("restored");
    let backup = bank.create_backup("backup");
    for phase in [RestorePhase::Loading, RestorePhase::Launching] {
        bank.advance_restore(&backup, RestoreScope::Records, phase).unwrap();
    }
    bank.import_partitions("later");
    bank.lose_nodes(3);
    bank.run_command("restore backup").assert_success();
    assert_eq!(bank.count_records(), 100);
    let get_value = |shard| bank.run_command(&format!("get {} k", bank.find_partition(ShardId(shard)))).parse_json();
    assert_eq!([3, 6].map(get_value), ["restored", "later"]);
}

#[test]
fn command_that_outlives_a_recovery_does_not_complete_its_restore() {
    let bank = Bank::start_six_nodes();
    bank.import_partitions("restored");
    let backup = bank.create_backup("backup");
    bank.advance_restore(&backup, RestoreScope::Records, RestorePhase::Loading).unwrap();
    bank.lose_nodes(3);
    assert_refused(bank.advance_restore(&backup, RestoreScope::Records, RestorePhase::Launching), "repeat");
    bank.run_command("restore backup").assert_success();
    assert_eq!(bank.count_records(), 100);
}

#[test]
fn interrupted_restore_completes_after_the_loss_of_the_metadata_shard() {
    let source = Bank::start_with_shards(1);
    source.import_partitions("restored");
    source.run_credit("credits", "0").assert_success();
    let backup = source.create_backup("backup");
    source.test.cluster.kill().unwrap();
    for scope in [RestoreScope::Records, RestoreScope::RecordsAndJobs] {
        let bank = Bank::start_six_nodes();
        bank.advance_restore(&backup, scope, RestorePhase::Loading).unwrap();
        bank.lose_nodes(0);
        bank.test.run_client(&["restore", &backup]).assert_success();
        assert_eq!(bank.count_records(), 101);
        let result_count = bank.run_command("job results credits").parse_json_lines().len();
        assert_eq!(result_count, usize::from(scope == RestoreScope::RecordsAndJobs));
        bank.write_program("credit.py", "def main(_):\n pass");
        bank.run_credit("other", "0").assert_success();
    }
}

#[test]
fn incomplete_restore_fails_exports_undos_and_the_status_until_it_is_abandoned() {
    let bank = Bank::start_with_shards(1);
    bank.run_credit("credits", "0").assert_success();
    let backup = bank.create_backup("backup");
    bank.advance_restore(&backup, RestoreScope::Records, RestorePhase::Loading).unwrap();
    let is_healthy = || bank.run_command("cluster status --json").parse_json()["is_healthy"] == true;
    let is_refused = ["export", "job undo credits --dry-run"]
        .map(|command| bank.run_command(command).stderr.contains("incomplete restore"));
    assert_eq!((is_refused, is_healthy()), ([true; 2], false));
    assert_eq!(bank.run_command("export --allow-inconsistent").assert_success().parse_json_lines().len(), 1);

    bank.run_command("restore --abandon").assert_success();
    assert_refused(bank.advance_restore(&backup, RestoreScope::Records, RestorePhase::Loading), "has begun meanwhile");
    bank.run_credit("credits", "1").assert_success();
    assert_eq!((bank.get_cents(), bank.count_records()), (Some(2), 1));
    bank.test.wait_for_health("the cluster is healthy", |health| health.is_healthy);
    bank.run_command("restore --abandon").assert_error("no incomplete restore");
    bank.run_command("restore backup --overwrite").assert_success();
    assert_eq!(bank.get_cents(), Some(1));
}

#[test]
fn abandoned_restore_of_jobs_runs_none_of_their_programs_again() {
    let (source, target) = (Bank::start_with_shards(1), Bank::start_with_shards(1));
    source.run_credit("credits", "0").assert_success();
    let backup = source.create_backup("backup");
    target.interrupt_restore(&backup, FIRST_SHARD, || true);
    // The catalog is loaded, and the launch is not.
    target.load_catalog(&source, &backup);
    std::fs::remove_dir_all(backup).unwrap();

    target.run_command("restore --abandon").assert_success();
    target.test.cluster.kill().unwrap();
    target.test.cluster.start(TIMEOUT).unwrap();
    target.run_credit("credits", "0").assert_error("abandoned");
    target.run_command("job undo credits").assert_error("restore was abandoned");
    target.run_credit("other", "0").assert_success();
    assert_eq!(target.get_cents(), Some(1));
}

#[test]
fn restore_that_a_shard_has_returned_to_can_be_abandoned() {
    let bank = Bank::start_with_shards(1);
    for (shard, number, phase) in [
        (1, 1, RestorePhase::Loading),
        (0, 1, RestorePhase::Loading),
        (0, 2, RestorePhase::Loading),
        (0, 2, RestorePhase::Complete),
    ] {
        let request = RestoreRequest::Advance(RestoreRun { number, scope: RestoreScope::Records }, phase);
        bank.send_request(
            ShardId(shard),
            ShardRequest::Operations(OperationRequest::Restore(BackupId(2 - number), request)),
        )
        .unwrap();
    }
    bank.run_command("restore --abandon").assert_success();
    bank.run_credit("credits", "0").assert_success();
}

fn restart_between_two_incarnations() -> (Bank, Bank, String) {
    let (source, target) = (Bank::start_six_nodes(), Bank::start_with_shards(2));
    source.lose_nodes(3);
    source.import_partitions("restored");
    let backup = source.create_backup("backup");
    let advance = RestoreRequest::Advance(RestoreRun { number: 1, ..Default::default() }, RestorePhase::Loading);
    let recover =
        ShardRequest::Cluster(ClusterRequest::Recover { incarnation: Incarnation(1), step: Default::default() });
    for request in [ShardRequest::Operations(OperationRequest::Restore(read_backup_id(&backup), advance)), recover] {
        target.send_request(ShardId::METADATA, request).unwrap();
    }
    let cluster = &target.test.cluster;
    cluster.kill().unwrap();
    cluster.nodes().iter().for_each(|node| assert!(cluster.start_node(node.id).unwrap()));
    target.test.wait_for_health("shard 0 serves", |health| health.shards[0].leader.is_some());
    (source, target, backup)
}

#[test]
fn restore_that_is_interrupted_between_two_incarnations_is_abandoned_after_a_restart() {
    let (_source, target, _) = restart_between_two_incarnations();
    target.test.run_client(&["restore", "--abandon", "--request-timeout=5"]).assert_success();
    target.run_credit("credits", "0").assert_success();
}

#[test]
fn interrupted_abandon_completes_after_a_restart() {
    let bank = Bank::start_six_nodes();
    bank.advance_restore(&bank.create_backup("backup"), RestoreScope::RecordsAndJobs, RestorePhase::Loading).unwrap();
    let cluster = &bank.test.cluster;
    // The command stalls once it has sent an incarnation to the data shards that still have a quorum.
    cluster.nodes()[3..].iter().for_each(|node| node.kill().unwrap());
    let has_incarnation = || {
        let response =
            bank.send_request(ShardId(6), ShardRequest::Jobs(JobRequest::GetJobProgress { job: JobNumber(1) }));
        Ok(matches!(response, Ok(Response::Jobs(JobResponse::JobProgress(progress))) if progress.is_abandoned))
    };
    let abandon = bank.runtime.spawn({
        let client = bank.client.clone();
        async move { client.abandon_restore(true).await }
    });
    wait_until("shard 6 has the next incarnation", TIMEOUT, has_incarnation).unwrap();
    abandon.abort();
    cluster.kill().unwrap();
    cluster.nodes().iter().for_each(|node| assert!(cluster.start_node(node.id).unwrap()));
    // A command fails at once if no node listens. It still starts before the shards serve.
    let is_listening = || Ok(std::net::TcpStream::connect(&cluster.nodes()[0].address).is_ok());
    wait_until("node 1 listens", TIMEOUT, is_listening).unwrap();
    bank.run_command("restore --abandon").assert_success();
    bank.import_partitions("later");
}

#[test]
fn restore_that_is_interrupted_between_two_incarnations_completes_after_a_restart() {
    let (_source, target, backup) = restart_between_two_incarnations();
    target.test.run_client(&["restore", &backup]).assert_success();
    assert_eq!(target.count_records(), 100);
}

#[test]
fn completed_restore_is_written_again_after_a_recovery() {
    let (source, target) = (Bank::start_with_shards(1), Bank::start_six_nodes());
    source.import_partitions("restored");
    source.write_program("endless.py", "@atomic\ndef main(_):\n while True: pass");
    source.run_command("run endless.py --input=0 --detach --job-id=endless --gas=1000000000000000").assert_success();
    let backup = source.create_backup("backup");
    source.test.cluster.kill().unwrap();
    target.test.run_client(&["restore", &backup]).assert_success();
    target.lose_nodes(3);
    target.test.run_client(&["restore", &backup, "--overwrite"]).assert_success();
    assert_eq!(target.count_records(), 100);
}

#[test]
fn repeat_needs_overwrite_if_programs_may_have_written_to_a_loading_shard() {
    let bank = Bank::start_with_shards(2);
    let (partition, home) = (bank.find_partition(FIRST_SHARD), ShardId(2));
    bank.import_records([json!({"partition": partition, "key": "balance", "value": {"cents": 0}})].into_iter());
    let id = read_backup_id(&bank.create_backup("backup"));
    // As after a recovery that has set the first shard back.
    let steps = bank.client.map().all_shards().map(|shard| (shard, RestorePhase::Loading));
    for (shard, phase) in steps.chain([ShardId::METADATA, home].map(|shard| (shard, RestorePhase::Complete))) {
        let request = RestoreRequest::Advance(RestoreRun { number: 1, scope: RestoreScope::Records }, phase);
        bank.send_request(shard, ShardRequest::Operations(OperationRequest::Restore(id, request))).unwrap();
    }
    let is_at_home = |id: &u32| bank.client.map().locate_program(JobNumber(1), &id.to_string()) == home;
    let program_id = (0..100).find(is_at_home).unwrap();
    bank.run_command(&format!("run credit.py --job-id credits --id {program_id} --input \"{partition}\""))
        .assert_success();
    let get_cents = || bank.run_command(&format!("get {partition} balance")).parse_json()["cents"].clone();
    let repeat = bank.run_command("restore backup");
    assert_eq!(get_cents(), 1);
    repeat.assert_error("--overwrite");
    bank.run_command("restore backup --overwrite").assert_success();
    assert_eq!((get_cents(), bank.count_records()), (json!(0), 1));
}

#[test]
fn abandoning_a_restore_that_had_completed_keeps_later_jobs() {
    let source = Bank::start_with_shards(1);
    let bank =
        Bank::start_with_outdated_shards(&source, &source.create_backup("backup"), &[ShardId(2), ShardId::METADATA]);
    let id = (0..100).map(|id| id.to_string()).find(|id| bank.client.map().locate_program(JobNumber(1), id).0 == 2);
    bank.write_program("empty.py", "def main(_):\n pass");
    let run_program = |id: &str| bank.run_command(&format!("call later empty.py --input=0 --id={id}"));
    run_program(&id.unwrap()).assert_success();
    bank.run_command("restore --abandon").assert_success();
    run_program("next").assert_success();
    bank.run_command("job undo later").assert_success();
}

#[test]
fn repeat_of_a_restore_that_had_completed_loads_the_lost_results_and_history() {
    let source = Bank::start_with_shards(1);
    (0..8).for_each(|id| _ = source.run_credit("credits", &id.to_string()).assert_success());
    let backup = source.create_backup("backup");
    let bank = Bank::start_with_outdated_shards(&source, &backup, &[ShardId::METADATA]);
    bank.test.run_client(&["restore", &backup, "--overwrite"]).assert_success();
    assert_eq!(bank.run_command("job results credits").assert_success().parse_json_lines().len(), 8);
    bank.run_command("job undo credits").assert_success();
    assert_eq!(bank.count_records(), 0);
}

#[test]
fn backup_keeps_the_refusal_to_undo_a_job_of_an_abandoned_restore() {
    let (source, target) = (Bank::start_with_shards(1), Bank::start_with_shards(1));
    source.run_credit("credits", "0").assert_success();
    let backup = source.create_backup("backup");
    target.advance_restore(&backup, RestoreScope::RecordsAndJobs, RestorePhase::Loading).unwrap();
    target.load_catalog(&source, &backup);
    target.run_command("restore --abandon").assert_success();
    target.assert_copy_refuses_undo("credits");
}

#[test]
fn repeat_after_a_later_job_loads_the_lost_results_and_history() {
    let source = Bank::start_with_shards(1);
    (0..8).for_each(|id| _ = source.run_credit("credits", &id.to_string()).assert_success());
    let backup = source.create_backup("backup");
    let bank = Bank::start_with_outdated_shards(&source, &backup, &[ShardId::METADATA]);
    bank.abandon_jobs();
    let request = ShardRequest::Jobs(JobRequest::GetJobDefinition { job: JobNumber(1) });
    let Ok(Response::Jobs(JobResponse::JobDefinition(Some(definition)))) =
        bank.send_request(ShardId::METADATA, request)
    else {
        panic!()
    };
    bank.runtime.block_on(bank.client.create_job("later", definition)).unwrap();
    bank.test.run_client(&["restore", &backup, "--overwrite"]).assert_success();
    for command in ["job results credits", "job changes credits"] {
        assert_eq!(bank.run_command(command).parse_json_lines().len(), 8, "{command}");
    }
    assert_eq!(bank.get_cents(), Some(8));
}

#[test]
fn repeat_skips_the_queued_programs_of_a_deleted_job() {
    let source = Bank::start_with_shards(1);
    source.run_credit("credits", "0").assert_success();
    let path = source.create_backup("backup");
    let mut backup = MemoryBackup::read(&source, read_backup_id(&path));
    let job = source.get_job_number("credits");
    let request = ShardRequest::Jobs(JobRequest::GetJobDefinition { job });
    let Ok(Response::Jobs(JobResponse::JobDefinition(Some(definition)))) =
        source.send_request(ShardId::METADATA, request)
    else {
        panic!()
    };
    backup.entries.push(JobEntry::Definition(job, definition));
    let launch = LaunchedProgram { job, program_id: "queued".to_owned(), input_hash: Default::default() };
    backup.entries.push(JobEntry::Program(launch, ProgramState::Queued { packed_input: vec![0].into() }));
    let bank = Bank::start_with_outdated_shards(&source, &path, &[ShardId::METADATA]);
    bank.abandon_jobs();
    bank.run_command("job delete credits").assert_success();
    backup.restore_into(&bank).unwrap();
    assert_eq!(bank.get_cents(), Some(1));
}

#[test]
fn repeat_leaves_no_results_or_history_of_a_deleted_job() {
    let source = Bank::start_with_shards(1);
    for job_id in ["kept", "deleted"] {
        source.run_credit(job_id, "0").assert_success();
    }
    let backup = source.create_backup("backup");
    let bank = Bank::start_with_outdated_shards(&source, &backup, &[ShardId::METADATA]);
    bank.abandon_jobs();
    bank.run_command("job delete deleted").assert_success();
    bank.test.run_client(&["restore", &backup, "--overwrite"]).assert_success();
    let get_job = |entry| match entry {
        JobEntry::Program(LaunchedProgram { job, .. }, _) | JobEntry::ProgramIds(job, _) => Some(job),
        JobEntry::History(block) => block.job,
        _ => None,
    };
    let jobs = Vec::from_iter(MemoryBackup::read(&bank, BackupId(1)).entries.into_iter().filter_map(get_job));
    assert_eq!(jobs, [source.get_job_number("kept"); 3]);
    // The undo still sees the write of the deleted job.
    bank.run_command("job undo kept").assert_success();
    assert_eq!(bank.get_cents(), Some(1));
}

/// The entries of a cluster's jobs and the lines of its records. Reading fails after the entries if it `is_truncated`.
pub(crate) struct MemoryBackup {
    id: BackupId,
    pub(crate) incarnation: Incarnation,
    pub(crate) entries: Vec<JobEntry>,
    pub(crate) records: Vec<u8>,
    is_truncated: bool,
}

impl MemoryBackup {
    pub(crate) fn read(source: &Bank, id: BackupId) -> Self {
        let mut backup =
            Self { id, incarnation: Incarnation(0), entries: Vec::new(), records: Vec::new(), is_truncated: false };
        source.runtime.block_on(async {
            let mut blocks = source.client.read_backup();
            while let Some(block) = blocks.next().await.unwrap() {
                match block {
                    BackupBlock::Jobs(_, entries) => backup.entries.extend(entries),
                    BackupBlock::Records(lines) => backup.records.extend(lines),
                }
            }
        });
        backup
    }

    pub(crate) fn restore_into(&self, target: &Bank) -> meshvm_client::Result<()> {
        let run = RestoreRun { number: 1, scope: RestoreScope::RecordsAndJobs };
        target.runtime.block_on(target.client.restore_backup(self, run))
    }
}

impl StoredBackup for MemoryBackup {
    fn get_id(&self) -> BackupId {
        self.id
    }

    fn get_incarnation(&self) -> Incarnation {
        self.incarnation
    }

    fn read_job_blocks(&self) -> impl Stream<Item = meshvm_client::Result<Vec<JobEntry>>> {
        let error = self.is_truncated.then(|| Err(ClientError::InvalidArgument("truncated".to_owned())));
        stream::iter(self.entries.iter().map(|entry| Ok(vec![entry.clone()])).chain(error))
    }
}

impl RestoreSource for MemoryBackup {
    async fn load_records(&self, client: &Client, loaded_shards: &BTreeSet<ShardId>) -> meshvm_client::Result<()> {
        let records = Source::from_reader("the records", std::io::Cursor::new(self.records.clone()));
        client.load_records(self.id, records, loaded_shards).await
    }
}

#[test]
fn undo_of_a_later_job_conflicts_with_the_records_that_a_repeated_restore_has_loaded() {
    let source = Bank::start_with_shards(1);
    let run_credit = |bank: &Bank, job_id: &str, id: u32, partition: &str| {
        bank.run_command(&format!("run credit.py --job-id {job_id} --id {id} --input \"{partition}\"")).assert_success()
    };
    let backup = source.create_backup("backup");
    let bank = Bank::start_with_outdated_shards(&source, &backup, &[ShardId(2), ShardId::METADATA]);
    let partition = bank.find_partition(FIRST_SHARD);
    source.import_records([json!({"partition": partition, "key": "balance", "value": {"cents": 7}})].into_iter());
    let id = (0..100).find(|id| bank.client.map().locate_program(JobNumber(1), &id.to_string()).0 == 2).unwrap();
    run_credit(&bank, "later", id, &partition);
    MemoryBackup::read(&source, read_backup_id(&backup)).restore_into(&bank).unwrap();
    assert_eq!(bank.run_command("job undo later").code, Some(1));
    assert_eq!(bank.run_command(&format!("get {partition} balance")).parse_json()["cents"], 7);
}

/// A backup has the blocks of a sweep that has started after its cut.
#[test]
fn restore_loads_only_the_id_blocks_of_the_jobs_in_its_catalog() {
    let (source, target) = (Bank::start_with_shards(1), Bank::start_with_shards(1));
    source.run_credit("credits", "0").assert_success();
    let job = source.get_job_number("credits");
    let jobs = [job, JobNumber(job.0 + 1)];
    let (address, block) =
        (IdBlockAddress { origin: Some(FIRST_SHARD), run_id: 1, block_index: 0 }, IdBlock::pack(&["0"]));
    let mut backup = MemoryBackup::read(&source, BackupId(1));
    backup.entries.extend(jobs.map(|job| JobEntry::IdBlock(job, address, block.clone())));
    backup.restore_into(&target).unwrap();
    let has_block = |job| {
        let response = target.send_request(FIRST_SHARD, ShardRequest::Jobs(JobRequest::ReadIdBlock(job, address)));
        matches!(response.unwrap(), Response::Jobs(JobResponse::IdBlock(Some(_))))
    };
    assert_eq!(jobs.map(has_block), [true, false]);
}

#[test]
fn abandoned_restore_keeps_all_of_the_catalog_or_none() {
    let source = Bank::start_with_shards(1);
    source.write_program("fail.py", "def main(_):\n assert False");
    for command in ["run fail.py --job-id=failed --input=0", "job retry failed"] {
        assert_eq!(source.run_command(command).code, Some(1));
    }
    let MemoryBackup { id, entries, .. } = MemoryBackup::read(&source, BackupId(1));
    let program_index = entries.iter().position(|entry| matches!(entry, JobEntry::Program(..))).unwrap();
    // The keys of the submissions follow the records and the job counter.
    let is_submission = |entry: &JobEntry| matches!(entry, JobEntry::Catalog(entry) if entry.key[0] == 32);
    let record_index = entries.iter().position(is_submission).unwrap();
    // The second case is a repeat that gets less far than the first command.
    for (last_indexes, job_count) in [(&[record_index][..], 0), (&[program_index, record_index], 1)] {
        let target = &Bank::start_with_shards(1);
        for &index in last_indexes {
            let backup = MemoryBackup {
                id,
                incarnation: Incarnation(0),
                entries: entries[..=index].to_vec(),
                records: vec![],
                is_truncated: true,
            };
            assert_refused(backup.restore_into(target), "truncated");
        }
        target.run_command("restore --abandon").assert_success();
        let jobs = target.run_command("job list --json").assert_success().parse_json();
        assert_eq!(jobs["jobs"].as_array().unwrap().len(), job_count);
        target.run_credit("credits", "0").assert_success();
    }
}

pub(crate) fn read_backup_id(backup: &str) -> BackupId {
    let manifest: Value = serde_json::from_slice(&std::fs::read(format!("{backup}/backup.json")).unwrap()).unwrap();
    BackupId(manifest["id"].as_u64().unwrap())
}

#[test]
fn failed_restore_does_not_advise_an_import() {
    let bank = Bank::start_with_shards(1);
    let id = read_backup_id(&bank.create_backup("backup"));
    let records = Source::from_reader("the records", &b"{\"partition\": \"p\", \"key\": \"k\", \"value\": 1}\n{"[..]);
    let restore = bank.client.restore_records(id, RestoreRun { number: 1, scope: RestoreScope::Records }, records);
    let message = bank.runtime.block_on(restore).unwrap_err().to_string();
    assert!(message.contains("line 2") && !message.contains("again"), "{message}");
}
