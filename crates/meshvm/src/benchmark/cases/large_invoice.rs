//! One invoice as a tree of `map_parallel`, against the same invoice split by the client.

use anyhow::{Result, ensure};
use meshvm_workload::{DatasetOptions, LargeInvoice};
use serde_json::json;

use crate::benchmark::report::Figures;
use crate::benchmark::session::Session;
use crate::benchmark::{Report, Settings};

const ROUND_COUNT: usize = 5;

/// Runs both versions alternately, and reports the tree of the median round.
pub(super) fn compare_with_split(settings: &Settings, seed: u64, manifest_count: usize) -> Result<Report> {
    ensure!(settings.data_directory.is_none(), "--data-directory does not apply to large-invoice");
    // The invoice replaces this smallest dataset of the reconciliation workload, and its program.
    let mut session = Session::start(settings, &DatasetOptions::new(seed, 1), None)?;
    let mut invoice = LargeInvoice::new(seed, manifest_count);
    session.dataset = invoice.generate_dataset(session.scope.directory())?;
    fs_err::write(&session.program_path, LargeInvoice::SOURCE)?;
    session.import_records()?;
    let mut measure_job = |is_split| -> Result<Figures> {
        invoice.write_inputs(is_split, &session.dataset.inputs_path)?;
        let (figures, ..) = session.measure_job(|_, _| Ok(()))?;
        invoice.add_job(&session.get_results_path()).map(|()| figures)
    };
    let rounds = (0..ROUND_COUNT).map(|_| Ok((measure_job(true)?, measure_job(false)?)));
    let mut rounds = rounds.collect::<Result<Vec<_>>>()?;
    let get_ratio = |(split, tree): &(Figures, Figures)| tree.wall_seconds / split.wall_seconds;
    let rows = Vec::from_iter(
        rounds
            .iter()
            .map(|(split, tree)| json!({"split_seconds": split.wall_seconds, "tree_seconds": tree.wall_seconds})),
    );
    rounds.sort_by(|first, second| get_ratio(first).total_cmp(&get_ratio(second)));
    let median = rounds.swap_remove(ROUND_COUNT / 2);
    let details = json!({"ratio_to_split": get_ratio(&median), "rounds": rows});
    Ok(session.build_report(median.1, |export_path| invoice.finish(export_path))?.with_details(details))
}
