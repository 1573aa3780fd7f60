//! Chains of retries that a recovery has removed from the catalog, and lost retries of jobs of earlier releases.

use std::process::Command;

use meshvm_protocol::{BackupId, JobEntry, JobRecord, JobRequest, ShardId, ShardRequest};
use serde_json::json;

use crate::Bank;
use crate::restore_repeats::MemoryBackup;
use crate::restored_jobs::{LOST_CATALOG_ERROR, assert_payment_statuses};

const RUN_AGAIN: &str = "run pay.py --job-id again --parameters false";

#[test]
fn lost_retry_of_a_separate_retry_without_writes_does_not_run_again() {
    for last_retry in ["job retry again --parameters true", "run pay.py --retry-failed again --parameters true"] {
        let bank = Bank::start_with_payments(false);
        bank.lose_catalog_entries(|| {
            assert_eq!(bank.run_command(&format!("{RUN_AGAIN} --retry-failed pay")).code, Some(1));
            bank.run_command(last_retry).assert_success();
        });
        bank.run_command("cluster recover --accept-data-loss --forget-jobs").assert_success();
        bank.run_command("job retry pay --parameters true").assert_error(LOST_CATALOG_ERROR);
        bank.run_command("job undo pay").assert_error("may have been a retry");
    }
}

#[test]
fn job_and_its_unlinked_separate_retry_do_not_both_run_a_program() {
    let bank = Bank::start_with_payments(false);
    assert_eq!(bank.run_command(&format!("{RUN_AGAIN} --id other --input 99")).code, Some(1));
    bank.lose_catalog_entries(|| {
        assert_eq!(bank.run_command(&format!("{RUN_AGAIN} --retry-failed pay")).code, Some(1));
    });
    bank.run_command("cluster recover --accept-data-loss --forget-jobs").assert_success();
    bank.run_command("job retry pay --parameters true --repeat-writes");
    bank.run_command("job retry again --parameters true").assert_error(LOST_CATALOG_ERROR);

    // Only the origin shows that the deleted job has run the same programs.
    bank.run_command("job delete pay").assert_success();
    let copy = Bank::start_with_shards(2);
    copy.test.run_client(&["restore", &bank.create_backup("backup")]).assert_success();
    for cluster in [&bank, &copy] {
        cluster.run_command("job retry again --parameters true").assert_error(LOST_CATALOG_ERROR);
    }
}

/// Returns the jobs of `source`, as if a release of format version 3 had created the job `pay`.
fn read_version_3_payments(source: &Bank) -> MemoryBackup {
    let (mut backup, markers) = (MemoryBackup::read(source, BackupId(1)), [0; JobRecord::FORMAT_VERSION as usize - 1]);
    for entry in &mut backup.entries {
        if let JobEntry::Catalog(entry) = entry
            && entry.key.ends_with(b"pay")
            && let Some(record) = entry.value.strip_prefix(&markers)
        {
            let job = JobRecord { created_format_version: 3, ..postcard::from_bytes(record).unwrap() };
            entry.value = postcard::to_stdvec(&(markers, job)).unwrap().into();
        }
    }
    backup
}

#[test]
fn failures_of_a_job_of_an_earlier_format_are_unknown_after_the_loss_of_any_later_job() {
    let source = Bank::start_with_payments(false);
    let backup = read_version_3_payments(&source);
    // Without an origin, the second command looks like a retry by an earlier release.
    let run_other = format!("run pay.py --input {} --parameters true", source.find_partition(ShardId(3)));
    for command in ["job retry pay --parameters true", &run_other] {
        let bank = Bank::start_six_nodes();
        backup.restore_into(&bank).unwrap();
        bank.test.sandbox.write_file("pay.py", std::fs::read(source.test.sandbox.get_path("pay.py")).unwrap());
        bank.run_and_forget_command(command);
        assert_payment_statuses(&bank, json!({"unknown": 60}), "unknown");
        bank.run_command("job retry pay --parameters true").assert_error(LOST_CATALOG_ERROR);
        bank.run_command("job undo pay").assert_error("may have been a retry");
        bank.run_command("job retry pay --parameters true --repeat-writes").assert_success();
        assert_payment_statuses(&bank, json!({"completed": 60}), "completed");
    }
}

#[test]
fn list_after_a_loss_of_catalog_entries_does_not_wait_for_a_stalled_shard() {
    let bank = Bank::start_with_payments(false);
    assert_eq!(bank.run_command(&format!("{RUN_AGAIN} --input 0")).code, Some(1));
    bank.run_and_forget_command("job retry pay --parameters true");
    let list_jobs = |field: &str| {
        let list = bank.run_command("job list --json --request-timeout=3600").parse_json();
        json!(Vec::from_iter(list["jobs"].as_array().unwrap().iter().map(|job| &job[field])))
    };
    // The jobs share the responses of the shards. This list also caches their counts.
    assert_eq!(list_jobs("unknown_count"), json!([60, 0]));
    bank.test.cluster.nodes()[3..5].iter().for_each(|node| node.kill().unwrap());
    assert_eq!(list_jobs("outcome"), json!(["unavailable", "unavailable"]));
}

#[test]
fn failures_that_a_restore_brings_back_after_a_later_retry_are_unknown() {
    let bank = Bank::start_with_payments(false);
    bank.create_backup("backup");
    bank.run_and_forget_command("job retry pay --parameters true");
    bank.run_command("cluster wait --timeout=180").assert_success();
    bank.lose_nodes(3);
    let retried_count = bank.run_command("job retry pay --parameters false --repeat-writes").parse_json_lines().len();
    bank.run_command("restore backup --overwrite").assert_success();
    assert_payment_statuses(&bank, json!({"failed": retried_count, "unknown": 60 - retried_count}), "failed");
}

impl Bank {
    /// Returns a retry of `pay` that writes only on shard 3, which `lose_nodes(3)` restarts empty.
    fn prepare_retry_on_one_shard(&self) -> &'static str {
        let partition = self.find_partition(ShardId(3));
        self.write_program("one.py", &format!("def main(n):\n hop({partition:?})\n add('k', 'n', 1)"));
        "job retry pay one.py"
    }

    /// Shard 3 then has the writes of its backup `name`, but not their history.
    fn lose_and_restore_writes(&self, name: &str) {
        self.run_command("cluster wait --timeout=180").assert_success();
        self.create_backup(name);
        self.lose_nodes(3);
        self.run_command(&format!("restore {name} --overwrite")).assert_success();
        assert_eq!(self.run_command("export").assert_success().parse_json()["value"]["n"], 60);
    }

    /// The second backup has neither the retry nor its history.
    fn check_lost_retry_after_restores(&self) {
        self.run_and_forget_command(self.prepare_retry_on_one_shard());
        for name in ["first", "second"] {
            self.lose_and_restore_writes(name);
            assert_eq!(self.run_command("job status pay --json").parse_json()["unknown_count"], 60, "after {name}");
            self.run_command("job retry pay --parameters true").assert_error(LOST_CATALOG_ERROR);
        }
    }
}

#[test]
fn lost_retry_is_recognized_by_the_writes_that_a_restore_brings_back() {
    Bank::start_with_payments(false).check_lost_retry_after_restores();
}

#[test]
fn lost_retry_of_a_job_of_an_earlier_format_is_recognized_by_the_writes_that_a_restore_brings_back() {
    let bank = Bank::start_six_nodes();
    read_version_3_payments(&Bank::start_with_payments(false)).restore_into(&bank).unwrap();
    bank.check_lost_retry_after_restores();
}

/// The catalog has the retry during the backup, and then goes back to before the recovery of its only written shard.
#[test]
fn retry_whose_origin_was_lost_with_its_writes_does_not_run_again_after_their_restore() {
    let bank = Bank::start_with_payments(false);
    let (node, copy) = (&bank.test.cluster.nodes()[0], bank.test.sandbox.get_path("copy"));
    bank.lose_catalog_entries(|| {
        assert!(Command::new("cp").arg("-a").args([&node.data_directory, &copy]).status().unwrap().success());
        assert!(bank.test.cluster.start_node(node.id).unwrap());
        bank.run_command(bank.prepare_retry_on_one_shard()).assert_success();
        bank.lose_and_restore_writes("backup");
        node.kill().unwrap();
        std::fs::remove_dir_all(&node.data_directory).unwrap();
        std::fs::rename(&copy, &node.data_directory).unwrap();
    });
    bank.run_command("cluster recover --accept-data-loss --forget-jobs").assert_success();
    bank.run_command("job retry pay --parameters true").assert_error(LOST_CATALOG_ERROR);
    assert_eq!(bank.run_command("job status pay --json").parse_json()["status_counts"], json!({}));
}

/// The deletion has purged only the shard on which the retry has written, so no shard lists the origin.
#[test]
fn lost_retry_whose_origin_an_interrupted_deletion_has_purged_does_not_run_again() {
    let bank = Bank::start_with_payments(false);
    let job = bank.get_job_number("pay");
    bank.lose_catalog_entries(|| {
        bank.run_command(bank.prepare_retry_on_one_shard()).assert_success();
        for request in [JobRequest::CloseJob { job }, JobRequest::PurgeJob { job }] {
            bank.runtime.block_on(bank.client.send_request(ShardId(3), ShardRequest::Jobs(request))).unwrap();
        }
    });
    bank.run_command("cluster recover --accept-data-loss --forget-jobs").assert_success();
    let copy = Bank::start_with_shards(2);
    copy.test.run_client(&["restore", &bank.create_backup("backup")]).assert_success();
    for cluster in [&bank, &copy] {
        cluster.run_command("job retry pay --parameters true").assert_error(LOST_CATALOG_ERROR);
        let results = cluster.run_command("job results pay").parse_json_lines();
        assert!(!results.is_empty() && results.iter().all(|result| result["status"] == "unknown"), "{results:?}");
        assert_eq!(cluster.run_command("job status pay --json").parse_json()["status_counts"], json!({}));
        assert_eq!(cluster.run_command("job list --json").parse_json()["jobs"][0]["unknown_count"], 60);
    }
    // A retry after the recovery is not lost, so its failures count.
    let retried_count = bank.run_command("job retry pay --parameters false --repeat-writes").parse_json_lines().len();
    let status = bank.run_command("job status pay --json").parse_json();
    assert_eq!(status["status_counts"], json!({"failed": retried_count}));
    bank.run_command("job delete pay").assert_success();
}

#[test]
fn lost_retry_whose_origin_every_shard_has_purged_does_not_run_again() {
    let bank = Bank::start_with_payments(false);
    let job = bank.get_job_number("pay");
    bank.lose_catalog_entries(|| {
        bank.run_command(bank.prepare_retry_on_one_shard()).assert_success();
        for shard in bank.client.map().data_shards() {
            for request in [JobRequest::CloseJob { job }, JobRequest::PurgeJob { job }] {
                bank.runtime.block_on(bank.client.send_request(shard, ShardRequest::Jobs(request))).unwrap();
            }
        }
    });
    bank.run_command("cluster recover --accept-data-loss --forget-jobs").assert_success();
    bank.run_command("job retry pay --parameters true").assert_error(LOST_CATALOG_ERROR);
}

#[test]
fn lost_retry_whose_writes_an_import_brings_back_does_not_run_again() {
    let bank = Bank::start_with_payments(false);
    bank.run_and_forget_command(bank.prepare_retry_on_one_shard());
    bank.run_command("cluster wait --timeout=180").assert_success();
    bank.test.sandbox.write_file("export.jsonl", bank.run_command("export").assert_success().stdout);
    bank.lose_nodes(3);
    bank.run_command("import export.jsonl").assert_success();
    assert_eq!(bank.run_command("job status pay --json").parse_json()["status_counts"], json!({}));
    bank.run_command("job retry pay --parameters true").assert_error(LOST_CATALOG_ERROR);
}

#[test]
fn retry_is_refused_if_every_shard_may_have_lost_an_earlier_one() {
    let bank = Bank::start_with_shards(1);
    bank.write_program("fail.py", "def main(n): 1 / 0");
    assert_eq!(bank.run_command("run fail.py --input 0 --job-id pay").code, Some(1));
    // The second job logs the commit of the first on the only data shard.
    assert_eq!(bank.run_command("run fail.py --input 0 --job-id later").code, Some(1));
    bank.lose_catalog_entries(|| {});
    bank.run_command("cluster recover --accept-data-loss --forget-jobs").assert_success();
    bank.run_command("job retry pay").assert_error(LOST_CATALOG_ERROR);
}
