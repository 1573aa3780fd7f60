//! Times the commands that the nodes carry out on all records, and checks their outcomes.

use std::fmt;
use std::path::Path;
use std::process::ExitCode;

use anyhow::{Context, Result, ensure};
use clap::ValueEnum;
use meshvm_client::{BackupSummary, ExportSummary, RestoreSummary, UrlImportSummary};
use meshvm_protocol::StorageUrl;
use meshvm_workload::{
    DatasetOptions, DatasetPart, PARCEL_SWEEP_SOURCE, ParcelTotals, RecordDigest, SWEEP_SOURCE, Verdict,
};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use serde_json::{Map, Value, json};

use super::phases::{compute_digests, measure_operation};
use crate::benchmark::report::{FailedOperation, select_exit_code, write_details};
use crate::benchmark::session::Session;
use crate::benchmark::target::Target;
use crate::commands::block_on;

#[derive(Clone, Copy, PartialEq, Eq, ValueEnum)]
pub(crate) enum BulkOperation {
    /// A backup, one more job, and the next backup
    Backup,
    /// An export to Parquet files
    Export,
    /// A combined sweep of all partitions
    Sweep,
    /// An import of the export into an empty cluster
    Import,
    /// A restore of the last backup into an empty cluster
    Restore,
}

/// What an export or a backup has written.
#[derive(Serialize, Deserialize)]
struct StoredFiles {
    url: StorageUrl,
    /// Its `partition_prefix` selects the records that `digest` covers.
    dataset: DatasetOptions,
    digest: RecordDigest,
}

/// The figures, the violations and the errors of the operations so far.
#[derive(Default, Serialize)]
pub(crate) struct BulkReport {
    pub(super) details: Map<String, Value>,
    pub(super) verdict: Verdict,
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub(super) failed_operations: Vec<FailedOperation>,
}

impl fmt::Display for BulkReport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write_details(formatter, &self.details)?;
        self.failed_operations.iter().try_for_each(|failure| writeln!(formatter, "{failure}"))?;
        writeln!(formatter, "check: {}", self.verdict)
    }
}

impl BulkReport {
    pub(crate) fn get_exit_code(&self) -> ExitCode {
        select_exit_code(self.verdict.is_correct(), &self.failed_operations)
    }

    /// Runs `operation`. If it fails, records its error under `name` and returns `None`, so that the report is not lost.
    pub(super) fn try_operation<T>(
        &mut self,
        name: &'static str,
        operation: impl FnOnce(&mut Self) -> Result<T>,
    ) -> Option<T> {
        let record_error = |report: &mut Self, error: anyhow::Error| {
            let failure = FailedOperation { name, error: format!("{error:#}") };
            eprintln!("error: {failure}");
            report.failed_operations.push(failure);
        };
        operation(self).map_err(|error| record_error(self, error)).ok()
    }

    pub(super) fn check_equality<T: PartialEq + fmt::Display>(&mut self, subject: &str, actual: T, expected: T) {
        if actual != expected {
            self.verdict.add_violation(format_args!("{subject}: expected {expected}, actual {actual}"));
        }
    }

    /// Times `meshvm ARGUMENTS URL`, and keeps its figures and its summary under `name`.
    fn run_command<Summary: DeserializeOwned>(
        &mut self,
        session: &Session<impl Target>,
        name: &str,
        arguments: &[&str],
        url: &StorageUrl,
    ) -> Result<Summary> {
        let (operation_id, mut command) =
            (format!("bench-{:016x}", rand::random::<u64>()), session.cluster.build_client_command()?);
        command.args(arguments).arg(format!("{url}/")).args(["--operation-id", &operation_id]);
        let ((), figures) = measure_operation(&session.cluster, name, || Ok(((), session.run_command(&mut command)?)))?;
        let status = block_on(async { Ok(session.connect().await?.get_operation_status(&operation_id).await?) })?;
        let mut details = json!(figures);
        details["summary"] = json!(status.summary);
        self.details.insert(name.to_owned(), details);
        Ok(status.parse_summary()?)
    }

    /// Returns the number of records in the backup, or `None` if it has failed.
    pub(super) fn run_backup(
        &mut self,
        session: &Session<impl Target>,
        name: &'static str,
        directory: &StorageUrl,
    ) -> Option<u64> {
        let url = join_url(directory, "backup");
        let summary: BackupSummary =
            self.try_operation(name, |bulk| bulk.run_command(session, name, &["backup"], &url))?;
        Some(summary.point.counts.record_count)
    }

    /// Notes that the last backup has the records of `dataset` with `digest`.
    pub(super) fn describe_backup(&mut self, directory: &StorageUrl, dataset: &DatasetOptions, digest: RecordDigest) {
        let files = StoredFiles { url: join_url(directory, "backup"), dataset: dataset.clone(), digest };
        self.details.insert("backup_files".to_owned(), json!(files));
    }

    /// `digest` is that of all records of `dataset`.
    pub(super) fn run_export(
        &mut self,
        session: &Session<impl Target>,
        directory: &StorageUrl,
        dataset: &DatasetOptions,
        digest: RecordDigest,
    ) -> Result<()> {
        let mut files = StoredFiles { url: join_url(directory, "export"), dataset: dataset.clone(), digest };
        if let Some(digits) = &session.settings.full_size.export_digits {
            files.dataset.partition_prefix += digits;
            files.digest = read_digest(session, &files.dataset)?;
        }
        let arguments = ["export", "--format", "parquet", "--partitions", &files.dataset.partition_prefix, "--output"];
        let summary: ExportSummary = self.run_command(session, "export", &arguments, &files.url)?;
        self.check_equality("the exported records", summary.record_count, files.digest.record_count);
        self.details.insert("export_files".to_owned(), json!(files));
        Ok(())
    }

    pub(super) fn run_sweep(
        &mut self,
        session: &Session<impl Target>,
        part: &DatasetPart,
        totals: &ParcelTotals,
    ) -> Result<()> {
        let [program_path, module_path, output_path] =
            ["parcel_sweep.py", "sweep.py", "sweep.jsonl"].map(|name| session.scope.directory().join(name));
        fs_err::write(&program_path, PARCEL_SWEEP_SOURCE)?;
        fs_err::write(module_path, SWEEP_SOURCE)?;
        let mut command = session.cluster.build_client_command()?;
        command.arg("run").arg(program_path).arg("--output").arg(&output_path);
        command.args(["--new-job", "--combine", "--partitions", &part.options.partition_prefix]);
        let ((), figures) =
            measure_operation(&session.cluster, "sweep", || Ok(((), session.run_command(&mut command)?)))?;
        self.details.insert("sweep".to_owned(), json!(figures));
        let output = fs_err::read_to_string(output_path)?;
        let actual = serde_json::from_str(&output).unwrap_or_else(|_| json!(output));
        self.check_equality("the sweep", actual, json!({"combined": totals, "program_count": part.manifests.len()}));
        Ok(())
    }

    /// Runs the import or the restore of the files in `source`, which are the details of an earlier run.
    pub(super) fn load_files(
        &mut self,
        session: &Session<impl Target>,
        operation: BulkOperation,
        source: &Map<String, Value>,
    ) -> Result<()> {
        let key = if operation == BulkOperation::Import { "export_files" } else { "backup_files" };
        let files = StoredFiles::deserialize(source.get(key).with_context(|| format!("the report has no {key}"))?)?;
        let initial_digest = read_digest(session, &files.dataset)?;
        ensure!(initial_digest.record_count == 0, "the cluster must be empty, but has {initial_digest}");
        add_location(session, &files.url)?;
        if operation == BulkOperation::Import {
            let summary: UrlImportSummary = self.run_command(session, "parquet_import", &["import"], &files.url)?;
            self.check_equality("the imported rows", summary.record_count, files.digest.record_count);
        } else {
            self.run_command::<RestoreSummary>(session, "restore", &["restore"], &files.url)?;
        }
        let digest = read_digest(session, &files.dataset)?;
        self.check_equality(&format!("the records from {}", files.url), digest, files.digest);
        self.verdict.record_count += digest.record_count;
        Ok(())
    }
}

/// Returns the details of the report at `path`.
pub(super) fn read_source_report(path: &Path) -> Result<Map<String, Value>> {
    #[derive(Deserialize)]
    struct SourceReport {
        details: Map<String, Value>,
    }
    let report: SourceReport = serde_json::from_slice(&fs_err::read(path)?)
        .with_context(|| format!("{} is not the output of `bench full-size --json`", path.display()))?;
    Ok(report.details)
}

/// Allows the nodes to use `url`, unless they may already.
pub(super) fn add_location(session: &Session<impl Target>, url: &StorageUrl) -> Result<()> {
    block_on(async {
        let client = session.connect().await?;
        if !client.list_locations().await?.locations.iter().any(|location| location.url.contains(url)) {
            client.add_location(format!("bench-{:08x}", rand::random::<u32>()), url.clone()).await?;
        }
        Ok(())
    })
}

pub(super) fn join_url(url: &StorageUrl, name: &str) -> StorageUrl {
    url.join(name).expect("the names of the benchmark are valid")
}

fn read_digest(session: &Session<impl Target>, dataset: &DatasetOptions) -> Result<RecordDigest> {
    Ok(compute_digests(session, &DatasetPart { options: dataset.clone(), manifests: 0..0 })?.0.stored)
}
