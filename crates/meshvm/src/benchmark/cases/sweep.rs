//! A sweep over all partitions with `--combine`, against the same sweep with one result per partition.

use anyhow::{Result, ensure};
use meshvm_workload::{DatasetOptions, LargeInvoice, SWEEP_SOURCE, verify_sweep};
use serde_json::json;

use crate::benchmark::session::Session;
use crate::benchmark::{Report, Settings};

/// Reports the combined sweep.
pub(super) fn compare_with_results(settings: &Settings, seed: u64, manifest_count: usize) -> Result<Report> {
    ensure!(settings.data_directory.is_none(), "--data-directory does not apply to sweep");
    // The manifests of `large-invoice` replace this smallest dataset of the reconciliation workload.
    let mut session = Session::start(settings, &DatasetOptions::new(seed, 1), None)?;
    session.dataset = LargeInvoice::new(seed, manifest_count).generate_dataset(session.scope.directory())?;
    fs_err::write(&session.program_path, SWEEP_SOURCE)?;
    session.import_records()?;
    let mut measure_sweep = |input_arguments| -> Result<_> {
        session.input_arguments = Some(input_arguments);
        let (figures, ..) = session.measure_job(|_, _| Ok(()))?;
        Ok((figures, fs_err::metadata(session.get_results_path())?.len()))
    };
    let (uncombined, uncombined_bytes) = measure_sweep(&["--partitions", "manifest/"])?;
    let (combined, output_bytes) = measure_sweep(&["--partitions", "manifest/", "--combine"])?;
    let details = json!({
        "ratio_to_uncombined": combined.wall_seconds / uncombined.wall_seconds,
        "output_bytes": output_bytes,
        "uncombined_output_bytes": uncombined_bytes,
        "uncombined": uncombined,
    });
    let verify = |export_path: &_| verify_sweep(&session.get_results_path(), export_path);
    Ok(session.build_report(combined, verify)?.with_details(details))
}
