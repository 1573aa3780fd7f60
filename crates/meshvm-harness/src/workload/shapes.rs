//! The programs in `workload/shapes/`, and a native model of each.
//!
//! They run on the data of `reconcile.py` with at least 16 parcels per manifest. Each reads only parcels, which none
//! changes, and writes only by adding 1 to a partition's visit count, so its answers do not depend on the order of
//! stops.

use std::collections::BTreeMap;
use std::path::Path;

use anyhow::{Context, Result};
use compact_str::CompactString;
use rayon::prelude::*;
use rustc_hash::FxHashMap;
use serde_json::{Value, json};

use super::model::Request;
use super::store::{Parcel, Store};
use super::verdict::Completion;
use super::{Dataset, Requests, Verdict};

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
}

struct Stop<'a> {
    partition: &'a CompactString,
    parcels: &'a [(CompactString, Parcel)],
    followed_parcel: &'a Parcel,
}

impl Shape {
    pub fn source(self) -> &'static str {
        match self {
            Self::SmallObjects => include_str!("../../workload/shapes/small_objects.py"),
            Self::GrowingState => include_str!("../../workload/shapes/growing_state.py"),
            Self::RewrittenState => include_str!("../../workload/shapes/rewritten_state.py"),
            Self::ReadMostly => include_str!("../../workload/shapes/read_mostly.py"),
            Self::PingPong => include_str!("../../workload/shapes/ping_pong.py"),
            Self::TinyState => include_str!("../../workload/shapes/tiny_state.py"),
        }
    }

    /// Checks one job over `dataset`, given the outputs of `meshvm run` and of a later `meshvm export`.
    pub fn verify_run(self, dataset: &Dataset, results_path: &Path, export_path: &Path) -> Result<Verdict> {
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
                write_count: written_stops.len() as u64,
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

    fn list_stops<'a>(self, request: &'a Request, store: &'a Store) -> Option<Vec<Stop<'a>>> {
        let mut stops: Vec<Stop> = Vec::new();
        for stop_index in 0..request.stop_count {
            let partition = match stops.as_slice() {
                [] => &request.first_manifest,
                [.., second_last, _] if self == Self::PingPong => second_last.partition,
                [.., last] => &last.followed_parcel.next_manifest,
            };
            let parcels = &store.manifests.get(partition)?.parcels;
            let (_, followed_parcel) = parcels.get(stop_index % FOLLOWED_PARCEL_COUNT)?;
            stops.push(Stop { partition, parcels, followed_parcel });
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
