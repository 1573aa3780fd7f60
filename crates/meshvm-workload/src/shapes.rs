//! The programs in `workload/shapes/`, and a native model of each.
//!
//! They run on the data of `reconcile.py` with at least 16 parcels per manifest. Each reads only parcels, which none
//! changes, and writes only by adding 1 to a partition's visit count, so its answers do not depend on the order of
//! stops. `shared_partitions.rs` has the two exceptions.

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;

use anyhow::{Context, Result};
use compact_str::CompactString;
use rayon::prelude::*;
use rustc_hash::FxHashMap;
use serde_json::{Value, json};

use crate::model::Request;
use crate::shared_partitions::{verify_claims, verify_table_reads};
use crate::store::{Parcel, Store};
use crate::verdict::Completion;
use crate::{Dataset, Requests, Verdict};

const VISITS_KEY: &str = "visits";
const FOLLOWED_PARCEL_COUNT: usize = 16;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Shape {
    SmallObjects,
    GrowingState,
    RewrittenState,
    ReadMostly,
    PingPong,
    TinyState,
    GroupedRows,
    RangeScans,
    GraphWalk,
    TextReport,
    RateTable,
    SharedPartition,
    ReferenceTable,
}

pub(super) struct Stop<'a> {
    pub(super) partition: &'a CompactString,
    parcels: &'a [(CompactString, Parcel)],
    followed_index: usize,
    pub(super) followed_parcel: &'a Parcel,
}

impl Shape {
    pub fn source(self) -> &'static str {
        match self {
            Self::SmallObjects => include_str!("../workload/shapes/small_objects.py"),
            Self::GrowingState => include_str!("../workload/shapes/growing_state.py"),
            Self::RewrittenState => include_str!("../workload/shapes/rewritten_state.py"),
            Self::ReadMostly => include_str!("../workload/shapes/read_mostly.py"),
            Self::PingPong => include_str!("../workload/shapes/ping_pong.py"),
            Self::TinyState => include_str!("../workload/shapes/tiny_state.py"),
            Self::GroupedRows => include_str!("../workload/shapes/grouped_rows.py"),
            Self::RangeScans => include_str!("../workload/shapes/range_scans.py"),
            Self::GraphWalk => include_str!("../workload/shapes/graph_walk.py"),
            Self::TextReport => include_str!("../workload/shapes/text_report.py"),
            Self::RateTable => include_str!("../workload/shapes/rate_table.py"),
            Self::SharedPartition => include_str!("../workload/shapes/shared_partition.py"),
            Self::ReferenceTable => include_str!("../workload/shapes/reference_table.py"),
        }
    }

    /// Checks one job over `dataset`, given the outputs of `meshvm run` and of a later `meshvm export`.
    pub fn verify_run(self, dataset: &Dataset, results_path: &Path, export_path: &Path) -> Result<Verdict> {
        match self {
            Self::SharedPartition => return verify_claims(dataset, results_path, export_path),
            Self::ReferenceTable => return verify_table_reads(dataset, results_path, export_path),
            _ => {}
        }
        let mut store = Store::load(&[&dataset.records_path])?;
        let requests = Requests::load(&dataset.inputs_path)?.0;
        let mut verdict = Verdict::default();
        let comparisons = verdict.read_completions(results_path, &requests)?.into_par_iter().map(|(id, reported)| {
            let request = &requests[&id];
            let stops = self.list_stops(request, &store).with_context(|| format!("{id} leaves the dataset"))?;
            let written_stops = if self == Self::ReadMostly { &stops[stops.len().saturating_sub(1)..] } else { &stops };
            let expected = Completion {
                value: self.compute_value(request, &stops),
                hop_count: stops.len() as u64,
                write_count: written_stops.len() as u64 * if self == Self::RangeScans { 3 } else { 1 },
            };
            let violation = (expected != reported).then(|| format!("{id}: expected {expected:?}, actual {reported:?}"));
            let written_partitions: Vec<_> = written_stops.iter().map(|stop| stop.partition.clone()).collect();
            Ok((violation, expected.hop_count, written_partitions))
        });
        let mut visit_counts = FxHashMap::<_, u64>::default();
        for (violation, stop_count, written_partitions) in comparisons.collect::<Result<Vec<_>>>()? {
            violation.into_iter().for_each(|violation| verdict.add_violation(violation));
            verdict.stop_count += stop_count;
            written_partitions.into_iter().for_each(|partition| *visit_counts.entry(partition).or_default() += 1);
        }
        for (partition, manifest) in &mut store.manifests {
            manifest.counter = visit_counts.get(partition).map(|count| (VISITS_KEY, json!({ "count": count })));
        }
        store.compare_with_export(export_path, &mut verdict)?;
        Ok(verdict)
    }

    pub(super) fn list_stops<'a>(self, request: &'a Request, store: &'a Store) -> Option<Vec<Stop<'a>>> {
        let mut stops: Vec<Stop> = Vec::new();
        for stop_index in 0..request.stop_count {
            let partition = match stops.as_slice() {
                [] => &request.first_manifest,
                [.., second_last, _] if self == Self::PingPong => second_last.partition,
                [.., last] => &last.followed_parcel.next_manifest,
            };
            let parcels = &store.manifests.get(partition)?.parcels;
            let mut followed_index = stop_index % FOLLOWED_PARCEL_COUNT;
            if self == Self::RangeScans {
                let followed_key = format!("parcel/{followed_index:02}");
                followed_index = parcels.partition_point(|(key, _)| **key < *followed_key);
            }
            let (_, followed_parcel) = parcels.get(followed_index)?;
            stops.push(Stop { partition, parcels, followed_index, followed_parcel });
        }
        Some(stops)
    }

    fn compute_value(self, request: &Request, stops: &[Stop]) -> Value {
        let followed_parcels = stops.iter().map(|stop| stop.followed_parcel);
        let followed_grams = followed_parcels.clone().map(|parcel| parcel.scanned_grams);
        let scanned_parcels = stops.iter().flat_map(|stop| stop.parcels).map(|(_, parcel)| parcel);
        match self {
            Self::TinyState => followed_grams.sum::<i64>().into(),
            Self::PingPong => {
                followed_grams.map(|grams| i64::from(request.get_line(grams as usize).parcel_index)).sum::<i64>().into()
            }
            Self::RewrittenState => {
                let rewrite = |weight, grams| (weight * 48271 + grams) % 2_147_483_647;
                (0..1024).map(|index| index * followed_grams.clone().fold(index, rewrite)).sum::<i64>().into()
            }
            Self::GrowingState => {
                let parse = |digits: &str| digits.trim_start_matches("FM").parse::<i64>().unwrap_or_default();
                let checksum = scanned_parcels.clone().fold(0, |checksum, parcel| {
                    (checksum * 31 + parse(&parcel.tracking) + parse(&parcel.postcode) + parcel.scanned_grams)
                        % 1_000_000_007
                });
                json!([scanned_parcels.count(), checksum])
            }
            Self::ReadMostly => {
                let delivered_parcels = scanned_parcels.filter(|parcel| parcel.status == "delivered");
                let parcels_in_zone = |zone| delivered_parcels.clone().filter(move |parcel| parcel.zone == zone);
                (1..=8).map(|zone| parcels_in_zone(zone).map(|parcel| parcel.scanned_grams).sum::<i64>()).collect()
            }
            Self::GroupedRows => {
                let mut refunds = BTreeMap::<_, i64>::new();
                for line in &request.invoice_lines {
                    let parcel = stops[usize::from(line.parcel_index) % stops.len()].followed_parcel;
                    let excess_cents = i64::from(line.billed_cents) - 450 - parcel.scanned_grams / 100 * parcel.zone;
                    if excess_cents > 0 {
                        *refunds.entry(line.get_carrier()).or_default() += excess_cents;
                    }
                }
                json!(refunds)
            }
            Self::RangeScans => {
                let mut totals = BTreeMap::<_, i64>::new();
                for stop in stops {
                    let limit = 100 + stop.followed_parcel.scanned_grams as usize % 100;
                    let range = stop.parcels[stop.followed_index + 1..].iter().take(limit);
                    for (_, parcel) in range.filter(|(_, parcel)| parcel.status != "returned") {
                        *totals.entry(parcel.service.as_str()).or_default() += parcel.scanned_grams * parcel.zone;
                    }
                }
                json!(totals)
            }
            Self::GraphWalk => {
                let grams =
                    stops.iter().map(|stop| stop.parcels.iter().map(|(_, parcel)| parcel.scanned_grams).sum::<i64>());
                let total: i64 = grams.rev().zip(1..).map(|(grams, traversal_count)| grams * traversal_count).sum();
                let lanes: BTreeSet<_> = scanned_parcels.map(|parcel| (&parcel.postcode[..2], parcel.zone)).collect();
                json!([total, lanes.len()])
            }
            Self::SharedPartition | Self::ReferenceTable => unreachable!("{self:?} has a check of its own"),
            Self::TextReport => compute_text_report(request, stops),
            Self::RateTable => {
                let get_rate = |postcode: i64| 450 + if postcode < 20_000 { postcode * 7919 % 1000 } else { 0 };
                let compute_cents =
                    |parcel: &Parcel| get_rate(parcel.postcode.parse().unwrap_or_default()) * parcel.zone;
                followed_parcels.map(compute_cents).sum::<i64>().into()
            }
            Self::SmallObjects => {
                let mut accounts = BTreeMap::<_, Vec<_>>::new();
                followed_parcels
                    .for_each(|parcel| accounts.entry(parcel.scanned_grams % 400).or_default().push(parcel));
                let describe_account = |(index, parcels): (i64, Vec<&Parcel>)| {
                    let grams: i64 = parcels.iter().map(|parcel| parcel.scanned_grams).sum();
                    let last = parcels[parcels.len() - 1];
                    json!([format!("account-{index}"), parcels.len(), grams, last.zone, last.tracking])
                };
                accounts.into_iter().map(describe_account).collect()
            }
        }
    }
}

fn compute_text_report(request: &Request, stops: &[Stop]) -> Value {
    let (mut total_cents, mut report_length, mut first_lines) = (0, 0, Vec::new());
    let mut lines = request.invoice_lines.iter();
    for stop in stops {
        let mut report = Vec::new();
        for line in lines.by_ref().take(request.invoice_lines.len() / stops.len()) {
            let cents = i64::from(line.billed_cents) + i64::from(line.parcel_index) * stop.followed_parcel.zone;
            let (recipient, city) = (line.get_recipient(), line.get_city().to_uppercase());
            report.push(format!("{recipient:<20}|{city:>12}|{:7}.{:02} €", cents / 100, cents % 100));
            total_cents += cents;
        }
        report_length += report.join("\n").chars().count();
        first_lines.extend(report.into_iter().next());
    }
    json!([total_cents, report_length, first_lines])
}
