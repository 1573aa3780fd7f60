//! Native models of the shapes whose programs meet in shared partitions. Their answers depend on the order of the stops
//! there, so each program reports its positions in that order, and the checks require one consistent order.

use std::collections::BTreeMap;
use std::path::Path;

use anyhow::{Context, Result};
use compact_str::{CompactString, format_compact};
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

use crate::model::Request;
use crate::store::{Manifest, Parcel, Store};
use crate::verdict::Completion;
use crate::{Dataset, Requests, Shape, Verdict};

const AMENDMENT_INTERVAL: i64 = 2000;

/// Partitions beside the manifests, with records of the same form.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct SharedPartitions {
    pub partition_count: usize,
    /// Per partition.
    pub record_count: usize,
}

/// The `shared` field of an input.
#[derive(Serialize, Deserialize)]
pub(super) struct SharedInput {
    pub(super) prefix: CompactString,
    #[serde(flatten)]
    pub(super) partitions: SharedPartitions,
}

impl SharedInput {
    pub(super) fn get_partition(&self, index: usize) -> CompactString {
        format_compact!("{}{:04}", self.prefix, index % self.partitions.partition_count)
    }

    fn get_parcel<'a>(&self, store: &'a mut Store, partition: &str, index: i64) -> Result<&'a mut Parcel> {
        let key = format_compact!("parcel/{:02}", index as usize % self.partitions.record_count);
        let parcels = &mut get_manifest(store, partition)?.parcels;
        let position = parcels.binary_search_by(|(other, _)| other.cmp(&key)).ok();
        Ok(&mut parcels[position.with_context(|| format!("partition {partition:?} has no key {key:?}"))?].1)
    }
}

/// A stop at a manifest.
struct Visit {
    partition: CompactString,
    zone: i64,
    /// The sum over this visit and the earlier ones.
    total_grams: i64,
}

fn get_manifest<'a>(store: &'a mut Store, partition: &str) -> Result<&'a mut Manifest> {
    store.manifests.get_mut(partition).with_context(|| format!("the dataset has no partition {partition:?}"))
}

fn get_visits_record<'a>(store: &'a mut Store, partition: &str) -> Result<&'a mut Value> {
    Ok(&mut get_manifest(store, partition)?.counter.get_or_insert_with(|| ("visits", json!({ "count": 0 }))).1)
}

/// Counts and returns the visits of a program of which one stop in `shared_interval` is at a shared partition.
fn record_visits(request: &Request, shared_interval: usize, store: &mut Store) -> Result<Vec<Visit>> {
    let stops = Shape::TinyState.list_stops(request, store).context("a program leaves the dataset")?;
    let (mut visits, mut total_grams) = (Vec::new(), 0);
    for stop in &stops[..request.stop_count - request.stop_count / shared_interval] {
        total_grams += stop.followed_parcel.scanned_grams;
        visits.push(Visit { partition: stop.partition.clone(), zone: stop.followed_parcel.zone, total_grams });
    }
    for visit in &visits {
        let count = &mut get_visits_record(store, &visit.partition)?["count"];
        *count = json!(count.as_u64().unwrap_or_default() + 1);
    }
    Ok(visits)
}

/// `expected` is the first element of the value, the hop count and the write count.
fn compare_totals<T>(id: &str, expected: (i64, usize, usize), reported: &Completion<(i64, T)>, verdict: &mut Verdict) {
    let actual = (reported.value.0, reported.hop_count as usize, reported.write_count as usize);
    verdict.stop_count += expected.1 as u64;
    if actual != expected {
        verdict
            .add_violation(format_args!("{id}: expected the total, hops and writes {expected:?}, actual {actual:?}"));
    }
}

/// Requires that `numbers` are 1 to their count, in any order.
fn check_permutation(partition: &str, mut numbers: Vec<i64>, verdict: &mut Verdict) {
    numbers.sort_unstable();
    if let Some((actual, expected)) = numbers.into_iter().zip(1..).find(|(actual, expected)| actual != expected) {
        verdict.add_violation(format_args!("{partition:?}: update {expected} has reported the number {actual}"));
    }
}

pub(super) fn verify_claims(dataset: &Dataset, results_path: &Path, export_path: &Path) -> Result<Verdict> {
    let (mut store, mut verdict) = (Store::load(&[&dataset.records_path])?, Verdict::default());
    let requests = Requests::load(&dataset.inputs_path)?.0;
    let mut claims = BTreeMap::<_, Vec<_>>::new();
    for (id, reported) in verdict.read_completions::<(i64, Vec<i64>), _>(results_path, &requests)? {
        let (request, tickets) = (&requests[&id], &reported.value.1);
        let shared = request.shared.as_ref().context("an input has no `shared` field")?;
        let visits = record_visits(request, 4, &mut store)?;
        let rated_cents = request.invoice_lines.iter().enumerate().filter_map(|(index, line)| {
            Some(i64::from(line.billed_cents) + visits.get(index % request.stop_count)?.zone)
        });
        let claim_count = request.stop_count / 4;
        let expected = (rated_cents.sum(), request.stop_count, visits.len() + 2 * claim_count);
        compare_totals(&id, expected, &reported, &mut verdict);
        if tickets.len() != claim_count {
            verdict.add_violation(format_args!("{id}: expected {claim_count} tickets, actual {tickets:?}"));
        }
        let mut last_tickets = BTreeMap::new();
        for (&Visit { total_grams: grams, .. }, &ticket) in visits.iter().skip(2).step_by(3).zip(tickets) {
            let (partition, mut zone_sum) = (shared.get_partition(grams as usize), 0);
            for factor in [7, 7919, 104_729] {
                zone_sum += shared.get_parcel(&mut store, &partition, grams * factor)?.zone;
            }
            if last_tickets.insert(partition.clone(), ticket) >= Some(ticket) {
                verdict.add_violation(format_args!("{id}: stale read of the ticket {ticket} in {partition:?}"));
            }
            claims.entry(partition).or_default().push((ticket, json!({ "grams": grams, "zone_sum": zone_sum })));
        }
    }
    for (partition, mut claims) in claims {
        check_permutation(&partition, claims.iter().map(|(ticket, _)| *ticket).collect(), &mut verdict);
        claims.sort_unstable_by_key(|(ticket, _)| *ticket);
        let manifest = get_manifest(&mut store, &partition)?;
        manifest.counter = Some(("ticket", claims.len().into()));
        manifest.inserted_records =
            claims.into_iter().map(|(ticket, claim)| (format_compact!("claim/{ticket:09}"), claim)).collect();
    }
    store.compare_with_export(export_path, &mut verdict)?;
    Ok(verdict)
}

pub(super) fn verify_table_reads(dataset: &Dataset, results_path: &Path, export_path: &Path) -> Result<Verdict> {
    let (mut store, mut verdict) = (Store::load(&[&dataset.records_path])?, Verdict::default());
    let requests = Requests::load(&dataset.inputs_path)?.0;
    // By table: the revisions that amendments have written, and the highest one that was read.
    let mut histories = BTreeMap::<_, (Vec<i64>, i64)>::new();
    for (id, reported) in verdict.read_completions::<(i64, Vec<[i64; 2]>), _>(results_path, &requests)? {
        let (request, reads) = (&requests[&id], &reported.value.1);
        let shared = request.shared.as_ref().context("an input has no `shared` field")?;
        let visits = record_visits(request, 2, &mut store)?;
        if reads.len() != request.stop_count / 2 {
            verdict.add_violation(format_args!("{id}: expected {} reads, actual {reads:?}", request.stop_count / 2));
        }
        let (mut total_cents, mut write_count, mut last_revisions) = (0, visits.len(), BTreeMap::new());
        for (index, (visit, &[revision, revision_min])) in visits.iter().zip(reads).enumerate() {
            let partition = shared.get_partition(visit.total_grams as usize);
            let is_amendment = visit.total_grams / 7 % AMENDMENT_INTERVAL == 0;
            let last_revision = last_revisions.insert(partition.clone(), revision).unwrap_or_default();
            let revision_min = revision_min.max(last_revision) + i64::from(is_amendment);
            if revision < revision_min {
                verdict.add_violation(format_args!(
                    "{id}: stale read of the revision {revision} of {partition:?}, expected at least {revision_min}"
                ));
            }
            let rate_index = request.get_line(visit.total_grams as usize).parcel_index.into();
            total_cents += shared.get_parcel(&mut store, &partition, rate_index)?.zone * (450 + revision);
            write_count += usize::from(is_amendment);
            if let Some(next_visit) = visits.get(index + 1).filter(|_| revision > 0) {
                let table = &partition[shared.prefix.len()..];
                let recorded = &mut get_visits_record(&mut store, &next_visit.partition)?[table];
                *recorded = json!(revision.max(recorded.as_i64().unwrap_or_default()));
            }
            let (amendments, revision_max) = histories.entry(partition).or_default();
            amendments.extend(is_amendment.then_some(revision));
            *revision_max = revision.max(*revision_max);
        }
        compare_totals(&id, (total_cents, request.stop_count, write_count), &reported, &mut verdict);
    }
    for (partition, (amendments, revision_max)) in histories {
        if revision_max > amendments.len() as i64 {
            verdict.add_violation(format_args!("{partition:?}: no amendment has written the revision {revision_max}"));
        }
        get_manifest(&mut store, &partition)?.parcels[0].1.revision = amendments.len() as i64;
        check_permutation(&partition, amendments, &mut verdict);
    }
    store.compare_with_export(export_path, &mut verdict)?;
    Ok(verdict)
}
