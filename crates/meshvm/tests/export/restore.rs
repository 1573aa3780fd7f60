//! Restores beside other clients, and into clusters that have jobs.

use std::fmt::Debug;

use meshvm_admin::{ClusterOptions, wait_until};
use meshvm_client::CallOptions;
use meshvm_protocol::{
    CatalogRequest, JobRequest, JobResponse, Record, RecordRequest, Response, ShardId, ShardRequest,
};

use crate::Bank;
use crate::credits::FIRST_SHARD;
use crate::support::{TIMEOUT, send_request};

pub(crate) const VERSION_1_BACKUP: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/export/backup-version-1");

impl Bank {
    /// Like `run_credit`, with the client that is as old as the cluster.
    pub(crate) fn call_credit(&self, job_id: &str, program_id: &str) -> Result<(), String> {
        let options = CallOptions { job_id: job_id.to_owned(), ..Default::default() };
        let call = self.client.call_program(&options, program_id.to_owned(), br#""ada""#);
        self.runtime.block_on(call).map(drop).map_err(|error| error.to_string())
    }

    /// Returns the absolute path.
    pub(crate) fn create_backup(&self, name: &str) -> String {
        self.test.run_client(&["backup", name]).assert_success();
        self.test.sandbox.get_path(name).to_str().unwrap().to_owned()
    }

    /// Founds an empty cluster with the same id and addresses.
    pub(crate) fn replace_cluster(&self) {
        self.test.cluster.kill().unwrap();
        for node in self.test.cluster.nodes() {
            node.wipe().unwrap();
            self.test.cluster.start_node(node.id).unwrap();
        }
        self.run_command("cluster init --timeout=180").assert_success();
    }

    /// Kills a restore that has begun, and that cannot load `shard`.
    pub(crate) fn interrupt_restore(&self, backup: &str, shard: ShardId, is_due: impl Fn() -> bool) {
        self.defer_accesses(shard, || {
            let mut restore = self.test.spawn_client(&["restore", backup, "--overwrite", "--forget-jobs"]);
            let has_begun = || {
                self.send_request(ShardId::METADATA, ShardRequest::Catalog(CatalogRequest::GetRetention))
                    .is_err_and(|error| error.to_string().contains("incomplete restore"))
                    && is_due()
            };
            wait_until("the restore has begun", TIMEOUT, || Ok(has_begun() || restore.try_wait()?.is_some())).unwrap();
            restore.kill().unwrap();
            restore.wait().unwrap();
        });
    }
}

#[track_caller]
pub(crate) fn assert_refused(outcome: Result<impl Debug, impl ToString>, expected_text: &str) {
    let message = outcome.unwrap_err().to_string();
    assert!(message.contains(expected_text), "{message}");
}

#[test]
fn client_of_a_replaced_cluster_does_not_reach_the_job_that_has_its_job_number() {
    let bank = Bank::start_with_shards(1);
    let backup = bank.create_backup("backup");
    bank.run_credit("lost", "0").assert_success();
    bank.call_credit("lost", "1").unwrap();
    let job = bank.get_job_number("lost");
    bank.replace_cluster();
    bank.test.run_client(&["restore", &backup]).assert_success();
    bank.run_credit("other", "0").assert_success();

    bank.call_credit("lost", "2").unwrap_err();
    for request in [
        ShardRequest::Jobs(JobRequest::CloseJob { job }),
        ShardRequest::Jobs(JobRequest::ReadResults { job, first_index: 0 }),
    ] {
        assert_refused(bank.send_request(FIRST_SHARD, request), "was replaced");
    }
    bank.run_credit("other", "1").assert_success();
    assert_eq!(bank.get_cents(), Some(2));
}

#[test]
fn client_of_a_replaced_cluster_launches_nothing_before_or_during_the_restore() {
    let bank = Bank::start_with_shards(1);
    bank.run_credit("credits", "0").assert_success();
    bank.call_credit("credits", "1").unwrap();
    let backup = bank.create_backup("backup");
    let job = bank.get_job_number("credits");
    let response = bank.send_request(FIRST_SHARD, ShardRequest::Jobs(JobRequest::GetJobDefinition { job }));
    let Ok(Response::Jobs(JobResponse::JobDefinition(definition))) = response else { panic!("{response:?}") };
    let launch = ShardRequest::Jobs(JobRequest::Launch {
        job,
        definition,
        launches: Vec::new(),
        run_id: None,
        planned_count: 0,
        confirmed_continuity_id: None,
    });
    let assert_excluded = |program_id| {
        bank.call_credit("credits", program_id).unwrap_err();
        assert_refused(bank.send_request(FIRST_SHARD, launch.clone()), "was replaced");
    };
    bank.replace_cluster();
    assert_excluded("2");
    bank.interrupt_restore(&backup, FIRST_SHARD, || true);
    assert_excluded("3");

    bank.test.run_client(&["restore", &backup]).assert_success();
    ["1", "2", "3"].into_iter().for_each(|program_id| drop(bank.run_credit("credits", program_id).assert_success()));
    assert_eq!(bank.get_cents(), Some(4));
}

#[test]
fn undone_and_deleted_jobs_stay_closed_to_a_client_of_the_replaced_cluster() {
    let bank = Bank::start_with_shards(2);
    for job_id in ["undo", "delete"] {
        bank.run_credit(job_id, "0").assert_success();
        bank.call_credit(job_id, "1").unwrap();
        bank.run_command(&format!("job {job_id} {job_id}")).assert_success();
    }
    let backup = bank.create_backup("backup");
    bank.replace_cluster();
    bank.test.run_client(&["restore", &backup]).assert_success();
    let is_refused = ["undo", "delete"].map(|job_id| bank.call_credit(job_id, "1").is_err());
    assert_eq!((is_refused, bank.get_cents()), ([true; 2], Some(2)));
}

#[test]
fn records_are_not_restored_where_the_cluster_is_behind_the_backup() {
    let (primary, standby) = (Bank::start_with_shards(2), Bank::start_with_shards(3));
    for job_id in ["credits", "other"] {
        primary.run_credit(job_id, "0").assert_success();
    }
    primary.call_credit("credits", "1").unwrap();
    primary.write_program("endless.py", "def main(_):\n while True: hop('p')");
    let run_endless = "run endless.py --input=0 --detach --job-id=endless --max-hops=4000000000 --gas=1000000000000000";
    primary.run_command(run_endless).assert_success();
    let is_running = || Ok(primary.run_command("job status endless --json").parse_json()["running_count"] == 1);
    wait_until("the program runs", TIMEOUT, is_running).unwrap();

    let mut backup = primary.create_backup("first");
    let commands = [
        "job cancel endless",
        "call credits --id 2 --input \"ada\"",
        "run credit.py --job-id credits --id 3 --input \"ada\"",
        "job cancel other",
        "job undo other",
        "job delete other",
    ];
    for (index, command) in commands.into_iter().enumerate() {
        standby.test.run_client(&["restore", &backup]).assert_success();
        let expected = standby.get_cents();
        primary.run_command(command).assert_success();
        primary.run_command("job results endless");
        backup = primary.create_backup(&index.to_string());
        standby.test.run_client(&["restore", &backup, "--overwrite"]).assert_error("cannot take the jobs");
        assert_eq!(standby.get_cents(), expected, "{command}");
        standby.run_command("job list").assert_success();
        standby.replace_cluster();
    }
    primary.run_command("restore first --overwrite").assert_success();
    assert_eq!(primary.get_cents(), Some(3));
}

#[test]
fn records_are_not_restored_under_a_running_job() {
    let bank = Bank::start_with_shards(2);
    bank.create_backup("backup");
    bank.write_program("endless.py", "def main(_):\n while True: hop('p')");
    let run_endless = "run endless.py --input=0 --detach --job-id=endless --max-hops=4000000000 --gas=1000000000000000";
    bank.run_command(run_endless).assert_success();
    bank.run_command("restore backup --overwrite").assert_error("job \"endless\" has unfinished programs");
    bank.run_command("job delete endless").assert_success();
    bank.run_command("restore backup --overwrite").assert_success();
}

#[test]
fn restore_of_records_closes_the_imports_of_its_predecessors() {
    let bank = Bank::start_with_shards(1);
    bank.run_credit("credits", "0").assert_success();
    bank.create_backup("backup");
    let import_id = bank.open_import(FIRST_SHARD);
    bank.run_command("restore backup --overwrite").assert_success();
    bank.run_credit("credits", "1").assert_success();
    let records = vec![Record { partition: "ada".into(), key: "balance".into(), value: meshvm_document::NIL.into() }];
    let outcome = bank.send_request(
        FIRST_SHARD,
        ShardRequest::Records(RecordRequest::Import { import_id, batch_index: 0, known_index: 0, records }),
    );
    assert!(outcome.is_err(), "{outcome:?}");
    assert_eq!(bank.get_cents(), Some(2));
}

#[test]
fn interrupted_restore_of_records_excludes_jobs_calls_imports_and_backups() {
    let bank = Bank::start_with_shards(2);
    bank.run_credit("credits", "0").assert_success();
    let backup = bank.create_backup("backup");
    bank.call_credit("credits", "1").unwrap();
    let job = bank.get_job_number("credits");
    let mut program_ids = (2..100).map(|index| index.to_string());
    let program_id = &program_ids.find(|id| bank.client.map().locate_program(job, id) == FIRST_SHARD).unwrap();
    let refuses_imports =
        || bank.send_request(FIRST_SHARD, ShardRequest::Records(RecordRequest::OpenImport { nonce: 0 })).is_err();
    bank.interrupt_restore(&backup, ShardId(2), refuses_imports);
    bank.test.cluster.kill().unwrap();
    bank.test.cluster.start(TIMEOUT).unwrap();

    assert_refused(bank.call_credit("credits", program_id), "incomplete restore");
    assert!(refuses_imports());
    bank.run_credit("other", "0").assert_error("incomplete restore");
    bank.run_command("backup partial").assert_error("incomplete restore");
    bank.test
        .run_client(&["restore", VERSION_1_BACKUP, "--forget-jobs", "--overwrite"])
        .assert_error("incomplete restore");
    bank.run_command("restore backup").assert_success();
    bank.call_credit("credits", program_id).unwrap();
    assert_eq!(bank.get_cents(), Some(2));
    assert_eq!(bank.run_command("job undo credits --dry-run").code, Some(1), "the restore is a later write");
    bank.run_command("restore backup --overwrite").assert_success();
    assert_eq!(bank.get_cents(), Some(1));
}

#[test]
fn interrupted_restore_of_format_version_1_excludes_jobs_and_backups() {
    let bank = Bank::start_with_shards(3);
    bank.interrupt_restore(VERSION_1_BACKUP, FIRST_SHARD, || true);
    bank.run_credit("credits", "0").assert_error("incomplete restore");
    bank.run_command("backup partial").assert_error("incomplete restore");
    let report =
        bank.test.run_client(&["restore", VERSION_1_BACKUP, "--forget-jobs", "--json"]).assert_success().parse_json();
    assert_eq!(report["record_count"], 4);
    bank.run_credit("credits", "0").assert_success();
}

#[test]
fn backup_of_format_version_1_needs_forget_jobs() {
    let bank = Bank::start_with_shards(1);
    bank.run_credit("credits", "0").assert_success();
    let records = bank.run_command("export").assert_success().stdout;
    let checksum = format!("{:016x}", twox_hash::XxHash3_64::oneshot(records.as_bytes()));
    let manifest = serde_json::json!({"format_version": 1, "record_count": 1, "checksum": checksum});
    bank.test.sandbox.write_file("backup.json", manifest.to_string());
    bank.test.sandbox.write_file("records.jsonl", records);
    bank.replace_cluster();
    for command in ["restore .", "restore . --overwrite"] {
        bank.run_command(command).assert_error("--forget-jobs");
    }
    assert_eq!(bank.get_cents(), None);
    bank.run_command("restore . --forget-jobs").assert_success();
    assert_eq!(bank.get_cents(), Some(1));
}

#[test]
fn restore_refuses_a_damaged_manifest() {
    let bank = Bank::start_with_shards(1);
    let manifest = std::fs::read_to_string(bank.create_backup("backup") + "/backup.json").unwrap();
    bank.test.sandbox.write_file("backup/backup.json", manifest.replace("\"incarnation\": 0", "\"incarnation\": 1"));
    bank.run_command("restore backup").assert_error("backup.json is damaged");
}

#[test]
fn surviving_clients_reach_a_job_that_was_forgotten_and_created_again() {
    let bank = Bank::start_empty(ClusterOptions { shard_count: Some(6), ..ClusterOptions::new(6) });
    bank.write_program("credit.py", "def main(_):\n pass");
    bank.run_credit("credits", "0").assert_success();
    bank.call_credit("credits", "1").unwrap();
    let get_http_status = || send_request(&bank.test, 5, "GET /v1/jobs/credits", "").0;
    assert_eq!(get_http_status(), 200);
    bank.lose_nodes(0);
    bank.run_credit("credits", "0").assert_success();
    // The interval at which calls confirm their job.
    std::thread::sleep(std::time::Duration::from_secs(1));
    bank.call_credit("credits", "2").unwrap();
    // The first request is the one that learns of the loss.
    assert!(matches!([get_http_status(), get_http_status()], [200 | 503, 200]));
}

#[test]
fn records_are_not_restored_where_the_cluster_lacks_a_recovery_of_the_backup() {
    let primary = Bank::start_empty(ClusterOptions { shard_count: Some(6), ..ClusterOptions::new(6) });
    let standby = Bank::start_with_shards(1);
    primary.write_program("credit.py", "def main(_):\n pass");
    primary.run_credit("credits", "0").assert_success();
    standby.test.run_client(&["restore", &primary.create_backup("first")]).assert_success();
    primary.lose_nodes(3);
    let backup = primary.create_backup("second");
    standby.test.run_client(&["restore", &backup, "--overwrite"]).assert_error("follows a `cluster recover`");
    standby.run_credit("other", "0").assert_success();
    primary.run_credit("other", "0").assert_success();
    primary.run_command("restore second --overwrite").assert_success();
}
