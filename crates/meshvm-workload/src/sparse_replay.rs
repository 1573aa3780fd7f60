//! The check of consecutive jobs on a dataset that does not fit into memory.
//!
//! It holds the stops of one job, and between jobs only the changes of the touched partitions. Everything else is
//! generated again when it is needed.

use std::io::Read;
use std::ops::Range;
use std::path::Path;
use std::sync::Mutex;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use anyhow::{Context, Result, ensure};
use rayon::prelude::*;
use rustc_hash::FxHashMap;
use serde_json::value::RawValue;

use crate::generator::{Adjustment, format_program_id};
use crate::json_lines::split_into_chunks;
use crate::model::{TICKET_KEY, set_last_ticket};
use crate::routes::{Stop, count_unordered_stops, trace_route};
use crate::store::{Manifest, RecordLine};
use crate::{Generator, RecordDigest, Verdict};

/// Checks jobs of `reconcile.py` that ran one after the other on the records of a generator.
pub struct SparseReplay<'a> {
    generator: &'a Generator,
    verdict: Verdict,
    /// By the index of the manifest.
    touched_partitions: FxHashMap<usize, TouchedPartition>,
}

/// The difference between a manifest and its generated records.
#[derive(Default)]
struct TouchedPartition {
    last_ticket: u64,
    /// Each with the index of its parcel.
    adjustments: Vec<(usize, Adjustment)>,
    /// Bit N is set once the export has had the key at index N of `Manifest::keys`.
    exported_key_mask: AtomicU64,
}

impl TouchedPartition {
    /// Returns the violation if `stop` is not the next one of this partition.
    fn apply_stop(&mut self, stop: &Stop) -> Result<(), String> {
        let (ticket, last_ticket) = (stop.ticket, std::mem::replace(&mut self.last_ticket, stop.ticket));
        if ticket <= last_ticket {
            return Err(format!("ticket {ticket} was issued twice"));
        } else if ticket > last_ticket + 1 {
            return Err(format!("ticket {ticket} would wait for a ticket that no result reports"));
        }
        let Some((parcel_index, reported)) = stop.correction else { return Ok(()) };
        let index = self.adjustments.iter().position(|(index, _)| *index == parcel_index).unwrap_or_else(|| {
            self.adjustments.reserve_exact(1);
            self.adjustments.push((parcel_index, Adjustment::default()));
            self.adjustments.len() - 1
        });
        let (_, adjustment) = &mut self.adjustments[index];
        *adjustment = Adjustment { cents: adjustment.cents + reported.cents, revision: adjustment.revision + 1 };
        if reported.revision != adjustment.revision {
            let (expected, actual) = (adjustment.revision, reported.revision);
            return Err(format!("ticket {ticket} has the revision {actual}, expected {expected}"));
        }
        Ok(())
    }

    fn apply_changes(&self, manifest: &mut Manifest) {
        set_last_ticket(manifest, self.last_ticket);
        for &(parcel_index, adjustment) in &self.adjustments {
            let (_, parcel) = &mut manifest.parcels[parcel_index];
            (parcel.adjustment_cents, parcel.revision) = (adjustment.cents, adjustment.revision);
        }
    }
}

impl<'a> SparseReplay<'a> {
    pub fn new(generator: &'a Generator) -> Result<Self> {
        let options = generator.options();
        ensure!(
            options.parcels_per_manifest < u64::BITS as usize && options.shared_partitions.is_none(),
            "a sparse replay needs parcels_per_manifest below 64 and no shared_partitions, but has {options:?}"
        );
        Ok(Self { generator, verdict: Verdict::default(), touched_partitions: FxHashMap::default() })
    }

    pub fn count_touched_partitions(&self) -> usize {
        self.touched_partitions.len()
    }

    /// Checks the results of the next job, which has the generator's inputs at `program_indices`. All its tickets must
    /// follow those of the earlier jobs.
    pub fn add_job(&mut self, program_indices: Range<usize>, results_path: &Path) -> Result<()> {
        let indices: FxHashMap<_, _> = program_indices.map(|index| (format_program_id(index), index)).collect();
        let routes = self.verdict.read_completions(results_path, &indices)?.into_par_iter().map(|(id, reported)| {
            let route = trace_route(self.generator, &self.generator.generate_request(indices[&id])?, &reported);
            Ok(route.map_err(|problem| format!("{id}: {problem}")))
        });
        let mut stops = Vec::new();
        for route in routes.collect::<Result<Vec<_>>>()? {
            route.map(|route| stops.extend(route)).unwrap_or_else(|violation| self.verdict.add_violation(violation));
        }
        let mut serial_order = Vec::from_iter(0..stops.len());
        serial_order.par_sort_unstable_by_key(|&index| (stops[index].manifest_index, stops[index].ticket));
        for stop in serial_order.iter().map(|&index| &stops[index]) {
            if let Err(problem) = self.touched_partitions.entry(stop.manifest_index).or_default().apply_stop(stop) {
                let name = self.generator.get_manifest_name(stop.manifest_index);
                self.verdict.add_violation(format_args!("partition {name:?}: {problem}"));
            }
        }
        match count_unordered_stops(&stops, &serial_order) {
            0 => {}
            count => self.verdict.add_violation(format_args!("the tickets of {count} stops fit no serial order")),
        }
        self.verdict.stop_count += stops.len() as u64;
        Ok(())
    }

    /// Compares each record of the touched partitions in `export`, which has JSON lines in any order. Returns the
    /// digest of its other records. Call it once for each part of an export.
    pub fn check_export(&mut self, export: impl Read + Send) -> Result<RecordDigest> {
        let verdict = Mutex::new(std::mem::take(&mut self.verdict));
        let add_violation = |text: String| verdict.lock().expect("no thread panics with the lock").add_violation(text);
        let digest = split_into_chunks(export).map(|chunk| self.check_lines(&chunk?, &add_violation)).sum();
        self.verdict = verdict.into_inner()?;
        digest
    }

    /// Returns the expected digest of the untouched partitions among `manifest_indices`.
    pub fn compute_untouched_digest(&self, manifest_indices: Range<usize>) -> RecordDigest {
        let indices = manifest_indices.into_par_iter().filter(|index| !self.touched_partitions.contains_key(index));
        indices.map(|index| self.generator.format_manifest(index).lines().map(RecordDigest::from_line).sum()).sum()
    }

    /// Returns what the jobs must have added to the digest of the generated records.
    pub fn compute_digest_change(&self) -> RecordDigest {
        let digest_change = |line: &mut Vec<u8>, (&index, partition): (&usize, &TouchedPartition)| {
            let (name, parcels) = (self.generator.get_manifest_name(index), self.generator.generate_manifest(index));
            let mut digest_parcel = |parcel_index: usize, adjustment| {
                line.clear();
                let outcome =
                    self.generator.append_parcel(&name, parcel_index, &parcels[parcel_index], adjustment, line);
                outcome.expect("a write to memory succeeds");
                RecordDigest::from_line(&line)
            };
            let changes = partition.adjustments.iter().map(|&(parcel_index, adjustment)| {
                digest_parcel(parcel_index, adjustment) - digest_parcel(parcel_index, Adjustment::default())
            });
            let (quoted_name, ticket) = (serde_json::json!(name), partition.last_ticket);
            let ticket_line = format!(r#"{{"partition":{quoted_name},"key":"{TICKET_KEY}","value":{ticket}}}"#);
            changes.sum::<RecordDigest>() + RecordDigest::from_line(ticket_line)
        };
        self.touched_partitions.par_iter().map_init(Vec::new, digest_change).sum()
    }

    /// For a cluster whose `digest` is that of the generated records plus `compute_digest_change`.
    pub fn finish_with_digest(self, digest: RecordDigest) -> Verdict {
        Verdict { record_count: digest.record_count, ..self.verdict }
    }

    /// `untouched_digest` is the digest of the cluster's records outside the touched partitions. The cluster must have
    /// the manifests with an index below `manifest_count`.
    pub fn finish(mut self, untouched_digest: RecordDigest, manifest_count: usize) -> Verdict {
        let (mut verdict, options) = (std::mem::take(&mut self.verdict), self.generator.options());
        let key_count = options.parcels_per_manifest + 1;
        for (&index, partition) in &self.touched_partitions {
            let key_mask = partition.exported_key_mask.load(Relaxed);
            if key_mask.count_ones() as usize != key_count {
                let (name, manifest) = (self.generator.get_manifest_name(index), self.build_manifest(index));
                for (_, key) in manifest.keys().enumerate().filter(|(key_index, _)| key_mask >> key_index & 1 == 0) {
                    verdict.add_violation(format_args!("record {name:?} {key:?} is missing"));
                }
            }
        }
        let expected = self.compute_untouched_digest(0..manifest_count);
        if untouched_digest != expected {
            verdict.add_violation(format_args!("untouched partitions: expected {expected}, actual {untouched_digest}"));
        }
        verdict.record_count = (self.touched_partitions.len() * key_count) as u64 + expected.record_count;
        verdict
    }

    /// Returns the expected records of a manifest after the jobs that were added.
    fn build_manifest(&self, index: usize) -> Manifest {
        let parse_parcel = |line| {
            let RecordLine { key, value, .. } = serde_json::from_str(line).expect("a generated line is a parcel");
            (key, value)
        };
        let lines = self.generator.format_manifest(index);
        let mut manifest = Manifest { parcels: lines.lines().map(parse_parcel).collect(), ..Default::default() };
        if let Some(partition) = self.touched_partitions.get(&index) {
            partition.apply_changes(&mut manifest);
        }
        manifest
    }

    fn check_lines(&self, lines: &str, add_violation: &impl Fn(String)) -> Result<RecordDigest> {
        let mut untouched_digest = RecordDigest::default();
        // The records of a partition are mostly consecutive, so one manifest is cached.
        let mut cache = None;
        for line in lines.lines() {
            let RecordLine::<&RawValue> { partition, key, value } =
                serde_json::from_str(line).with_context(|| format!("the export has the invalid line {line:.200}"))?;
            let index = self.generator.find_manifest_index(&partition);
            let Some((&index, touched)) = index.and_then(|index| self.touched_partitions.get_key_value(&index)) else {
                untouched_digest = untouched_digest + RecordDigest::from_line(line);
                continue;
            };
            cache.take_if(|(cached_index, _)| *cached_index != index);
            let (_, manifest) = cache.get_or_insert_with(|| (index, self.build_manifest(index)));
            let Some((key_index, difference)) = manifest.compare_record(&key, value.get()) else {
                add_violation(format!("record {partition:?} {key:?}: expected no record, actual {value}"));
                continue;
            };
            if let Some(expected) = difference {
                add_violation(format!("record {partition:?} {key:?}: expected {expected}, actual {value}"));
            }
            if touched.exported_key_mask.fetch_or(1 << key_index, Relaxed) >> key_index & 1 == 1 {
                add_violation(format!("record {partition:?} {key:?} is repeated"));
            }
        }
        Ok(untouched_digest)
    }
}
