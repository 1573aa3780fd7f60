//! What the clients sent and received. The checkers use nothing else.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use meshvm_client::{BackupCounts, BackupHeader, FinishedProgram};
use meshvm_protocol::{JobEntry, NamedToken, Outcome, Record, StorageUrl};
use tempfile::TempDir;

use crate::JobPlan;
use crate::clients::{CombinedRound, JobRound, TreeRound};
use crate::operation_monitor::OperationMonitor;

pub(crate) type PartitionRecords = BTreeMap<String, Bytes>;

#[derive(Default)]
pub(crate) struct History {
    /// By program id: the programs for which a launch was sent.
    pub(crate) programs: BTreeMap<String, ProgramHistory>,
    /// The jobs for which a cancellation or a deletion was sent.
    pub(crate) cancelled_jobs: BTreeSet<String>,
    /// The jobs whose deletion was sent before their client had all results.
    pub(crate) deleted_jobs: BTreeSet<String>,
    /// Reads of whole partitions while programs ran.
    pub(crate) reads: Vec<PartitionRead>,
    /// Reads of the transaction workload while programs ran.
    pub(crate) log_reads: Vec<meshvm_serializability::LogRead>,
    /// By batch index, from the request to the acknowledgement: the imports of the transaction workload while programs ran.
    pub(crate) import_periods: Vec<Range<Duration>>,
    /// Exports from consistent cuts while programs ran.
    pub(crate) exports: Vec<ExportHistory>,
    /// The names and contents of the files at the URL of each operation, when it had ended.
    pub(crate) final_directories: Vec<(StorageUrl, Vec<(String, Bytes)>)>,
    pub(crate) operations: OperationMonitor,
    /// The rounds of the undo workload that have passed their checks.
    pub(crate) undo_count: u64,
    /// The index of the last round of `clients/settings.rs` whose changes are confirmed, and its token.
    pub(crate) last_settings_round: Option<(u32, NamedToken)>,
    /// The job of each run that has failed before its request arrived.
    pub(crate) unclaimed_jobs: Vec<String>,
    /// The ids of the results that were malformed, or whose program was never launched.
    pub(crate) invalid_results: Vec<String>,
    pub(crate) backup: Option<BackupHistory>,
    /// The cluster has the whole backup of another one, and has lost nothing since.
    pub(crate) is_restore_complete: bool,
    /// By job: what its run has reported after a restore.
    pub(crate) repeated_results: BTreeMap<String, Vec<FinishedProgram>>,
    /// The job rounds that have begun.
    pub(crate) job_rounds: Vec<JobRound>,
    pub(crate) tree_rounds: Vec<TreeRound>,
    pub(crate) combined_rounds: Vec<CombinedRound>,
    pub(crate) call_jobs: Vec<meshvm_serializability::calls::CallJob>,
    /// By partition and key: what the import rounds have confirmed last.
    pub(crate) imported_records: BTreeMap<(String, String), Bytes>,
    /// The last one that a consumer has saved.
    pub(crate) feed_cursor: Option<(meshvm_protocol::FeedPart, String)>,
    /// See `Report::client_requests`.
    pub(crate) client_requests: Vec<Vec<u8>>,
    /// What has happened to the clients, for the report.
    pub(crate) counters: BTreeMap<String, u64>,
    /// The requests that were delivered again after the workload.
    pub(crate) replayed_count: u64,
    /// The operator has begun `cluster recover`.
    pub(crate) has_recovery: bool,
    pub restarted_shards: Vec<meshvm_protocol::ShardId>,
    /// The operator has passed `--forget-jobs`, and so repeats no earlier job.
    pub(crate) has_forgotten_jobs: bool,
    pub(crate) job_after_recovery: Option<JobPlan>,
    /// By partition: the records after all jobs were deleted.
    pub(crate) final_records: BTreeMap<String, PartitionRecords>,
}

#[derive(Clone, Default)]
pub(crate) struct ProgramHistory {
    pub(crate) first_sent_time: Duration,
    pub(crate) is_acknowledged: bool,
    /// Every delivery of a result, in the order of arrival.
    pub(crate) results: Vec<ReceivedResult>,
}

#[derive(Clone)]
pub(crate) struct ReceivedResult {
    pub(crate) time: Duration,
    /// The index in the home shard's result list.
    pub(crate) index: u64,
    pub(crate) outcome: Outcome,
}

pub(crate) struct PartitionRead {
    pub(crate) partition: String,
    pub(crate) sent_time: Duration,
    pub(crate) received_time: Duration,
    pub(crate) records: PartitionRecords,
}

pub(crate) struct ExportHistory {
    pub(crate) sent_time: Duration,
    /// All shards had passed the cut by then.
    pub(crate) opened_time: Duration,
    pub(crate) received_time: Duration,
    pub(crate) records: Vec<Record>,
    /// Present for a backup.
    pub(crate) job_entries: Option<Vec<JobEntry>>,
}

pub(crate) struct BackupHistory {
    pub(crate) sent_time: Duration,
    pub(crate) storage: BackupStorage,
    pub(crate) counts: BackupCounts,
}

impl BackupHistory {
    pub(crate) fn read_header(&self) -> BackupHeader {
        let manifest = match &self.storage {
            BackupStorage::Directory(directory) => {
                std::fs::read(directory.path().join("backup.json")).expect("the backup has a manifest")
            }
            BackupStorage::Url(backup) => backup.get_manifest().to_vec(),
        };
        serde_json::from_slice(&manifest).expect("the manifest has a header")
    }
}

pub(crate) enum BackupStorage {
    Directory(TempDir),
    Url(UrlBackup),
}

pub(crate) struct UrlBackup {
    pub(crate) url: StorageUrl,
    pub(crate) restore_point: String,
    /// The names and contents of all objects below `url`.
    pub(crate) objects: Vec<(String, Bytes)>,
}

impl UrlBackup {
    pub(crate) fn get_manifest(&self) -> &Bytes {
        let name = format!("points/{}.json", self.restore_point);
        &self.objects.iter().find(|object| object.0 == name).expect("the restore point has a manifest").1
    }
}
