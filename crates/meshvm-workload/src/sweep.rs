//! A sweep over all manifests for their totals and their heaviest parcels (`sweep.py`).

use std::collections::BTreeSet;
use std::path::Path;

use anyhow::Result;
use serde::Deserialize;
use serde_json::{Value, json};

use crate::Verdict;
use crate::json_lines::filter_map_lines;

pub const SWEEP_SOURCE: &str = include_str!("sweep.py");
pub(super) const TOP_COUNT: usize = 100;

#[derive(Deserialize)]
struct ParcelRecord {
    partition: String,
    key: String,
    value: Parcel,
}

#[derive(Deserialize)]
struct Parcel {
    grams: u64,
}

/// Compares the output of a sweep with `--combine` with what the exported records imply.
pub fn verify_sweep(results_path: &Path, export_path: &Path) -> Result<Verdict> {
    let records = Vec::from_iter(filter_map_lines(export_path, |record: ParcelRecord| Ok(Some(record)))?);
    let program_count = BTreeSet::from_iter(records.iter().map(|record| &record.partition)).len() as u64;
    let parcels = BTreeSet::from_iter(records.iter().map(|record| (record.value.grams, &record.key)));
    let grams: u64 = parcels.iter().map(|(grams, _)| grams).sum();
    let top = Vec::from_iter(parcels.iter().rev().take(TOP_COUNT));
    let combined = json!({"parcel_count": records.len(), "grams": grams, "top": top});
    let expected = [json!({"combined": combined, "program_count": program_count})];
    let mut verdict =
        Verdict { program_count, stop_count: program_count, record_count: records.len() as u64, ..Default::default() };
    let lines = Vec::from_iter(filter_map_lines(results_path, |line: Value| Ok(Some(line)))?);
    if lines != expected {
        verdict.add_violation(format_args!("the sweep has written {}, expected {}", json!(lines), json!(expected)));
    }
    Ok(verdict)
}
