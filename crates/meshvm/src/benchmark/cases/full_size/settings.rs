//! The options that only `full-size` has.

use std::num::NonZeroUsize;
use std::path::PathBuf;

use anyhow::{Result, ensure};
use clap::Args;
use meshvm_protocol::StorageUrl;

use super::bulk::BulkOperation::{self, Backup, Export, Import, Restore, Sweep};

#[derive(Args, Clone, Default, PartialEq)]
#[command(next_help_heading = "Options of full-size")]
pub(crate) struct FullSizeSettings {
    /// The size of the dataset, without replicas [default: 7500000]
    #[arg(long, value_name = "N", conflicts_with = "manifest_count")]
    pub(super) records_per_node: Option<NonZeroUsize>,
    /// The number of consecutive jobs [default: 20]
    #[arg(long = "jobs", value_name = "N")]
    pub(super) job_count: Option<NonZeroUsize>,
    /// Run the jobs while new rows are imported
    #[arg(long = "with-import")]
    pub(super) has_import: bool,
    /// The rows per second of --with-import [default: 50 per node]
    #[arg(long, value_name = "N", requires = "has_import")]
    pub(super) import_rate: Option<NonZeroUsize>,
    /// Run the jobs while every replica merges all its record files
    #[arg(long = "with-merges")]
    pub(super) has_merges: bool,
    /// Write the backup and the export to a new directory below this URL, where they stay
    #[arg(long, value_name = "URL")]
    pub(super) location: Option<StorageUrl>,
    /// The bulk operations to time [default: with --location all, but with --remote neither import nor restore]
    #[arg(long, value_name = "NAME,...", value_delimiter = ',')]
    operations: Vec<BulkOperation>,
    /// Export only the manifests whose number starts with DIGITS; each digit leaves a tenth
    #[arg(long, value_name = "DIGITS", value_parser = parse_digits)]
    pub(super) export_digits: Option<String>,
    /// Only time the import or the restore of the files that an earlier run has written; FILE is its output with --json
    #[arg(long, value_name = "FILE", requires = "operations")]
    #[arg(conflicts_with_all = ["records_per_node", "job_count", "has_import", "has_merges", "location", "export_digits"])]
    pub(crate) source_report: Option<PathBuf>,
}

fn parse_digits(text: &str) -> Result<String, &'static str> {
    let is_valid = text.len() < 9 && text.bytes().all(|byte| byte.is_ascii_digit());
    is_valid.then(|| text.to_owned()).ok_or("expected up to 8 digits")
}

impl FullSizeSettings {
    pub(super) fn is_selected(&self, operation: BulkOperation, is_remote: bool) -> bool {
        let is_default = self.location.is_some() && !(is_remote && matches!(operation, Import | Restore));
        self.operations.contains(&operation) || (self.operations.is_empty() && is_default)
    }

    /// Returns the selected operations that need an empty cluster.
    pub(super) fn list_loads(&self, is_remote: bool) -> Vec<BulkOperation> {
        [Import, Restore].into_iter().filter(|&operation| self.is_selected(operation, is_remote)).collect()
    }

    pub(crate) fn validate_operations(&self, is_remote: bool) -> Result<()> {
        let (has, load_count) = (|operation| self.is_selected(operation, is_remote), self.list_loads(is_remote).len());
        if self.source_report.is_some() {
            ensure!(!has(Backup) && !has(Export) && !has(Sweep), "--source-report applies only to import and restore");
            ensure!(!is_remote || load_count == 1, "import and restore each need an empty cluster, so select one");
            return Ok(());
        }
        ensure!(
            !is_remote || load_count == 0,
            "import and restore need an empty cluster; save the output of this run with --json, and pass it as \
             --source-report to a run on such a cluster"
        );
        ensure!(self.location.is_some() || !(has(Backup) || has(Export)), "backup and export need --location");
        ensure!(
            has(Export) || !(has(Import) || self.export_digits.is_some()),
            "import and --export-digits need export"
        );
        ensure!(has(Backup) || !has(Restore), "restore needs backup");
        Ok(())
    }
}
