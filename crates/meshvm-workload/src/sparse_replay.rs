//! The check of consecutive jobs on a dataset that does not fit into memory.
//!
//! It holds the records of the partitions that one job has touched, and between jobs only their changes. Everything
//! else is generated again when it is needed.

use std::io::Read;
use std::ops::Range;
use std::path::Path;
use std::sync::Mutex;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use anyhow::{Context, Result, ensure};
use rayon::prelude::*;
use rustc_hash::FxHashMap;
use serde_json::value::RawValue;

use crate::json_lines::split_into_chunks;
use crate::model::{TICKET_KEY, get_last_ticket, set_last_ticket};
use crate::store::{Manifest, RecordLine};
use crate::{Generator, RecordDigest, Replay, Requests, Verdict};

/// Checks jobs of `reconcile.py` that ran one after the other on the records of a generator.
pub struct SparseReplay<'a> {
    generator: &'a Generator,
    /// Its store is empty between jobs.
    replay: Replay,
    /// By the index of the manifest.
    touched_partitions: FxHashMap<usize, TouchedPartition>,
}

/// The difference between a manifest and its generated records.
struct TouchedPartition {
    last_ticket: u64,
    corrections: Box<[Correction]>,
    /// Bit N is set once the export has had the key at index N of `Manifest::keys`.
    exported_key_mask: AtomicU64,
}

struct Correction {
    parcel_index: usize,
    adjustment_cents: i64,
    revision: i64,
}

impl TouchedPartition {
    fn new(manifest: &Manifest) -> Self {
        let parcels = manifest.parcels.iter().map(|(_, parcel)| parcel).enumerate();
        let corrections = parcels.filter(|(_, parcel)| parcel.revision > 0).map(|(parcel_index, parcel)| Correction {
            parcel_index,
            adjustment_cents: parcel.adjustment_cents,
            revision: parcel.revision,
        });
        Self { last_ticket: get_last_ticket(manifest), corrections: corrections.collect(), exported_key_mask: 0.into() }
    }

    fn apply_changes(&self, manifest: &mut Manifest) {
        set_last_ticket(manifest, self.last_ticket);
        for correction in &self.corrections {
            let (_, parcel) = &mut manifest.parcels[correction.parcel_index];
            (parcel.adjustment_cents, parcel.revision) = (correction.adjustment_cents, correction.revision);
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
        Ok(Self { generator, replay: Replay::new(&[])?, touched_partitions: FxHashMap::default() })
    }

    pub fn count_touched_partitions(&self) -> usize {
        self.touched_partitions.len()
    }

    /// Checks the results of the next job. All its tickets must follow those of the earlier jobs.
    pub fn add_job(&mut self, requests: &Requests, results_path: &Path) -> Result<()> {
        let programs = self.replay.read_programs(requests, results_path)?;
        let partitions = programs.iter().flat_map(|program| program.list_reported_partitions());
        let indices: FxHashMap<_, _> =
            partitions.filter_map(|name| Some((name.clone(), self.generator.find_manifest_index(name)?))).collect();
        self.replay.store.manifests =
            indices.par_iter().map(|(name, &index)| (name.clone(), self.build_manifest(index))).collect();
        self.replay.run_programs(programs);
        self.replay.reject_waiting_programs();
        let manifests = self.replay.store.manifests.drain().filter(|(_, manifest)| manifest.counter.is_some());
        self.touched_partitions
            .extend(manifests.map(|(name, manifest)| (indices[&name], TouchedPartition::new(&manifest))));
        Ok(())
    }

    /// Compares each record of the touched partitions in `export`, which has JSON lines in any order. Returns the
    /// digest of its other records. Call it once for each part of an export.
    pub fn check_export(&mut self, export: impl Read + Send) -> Result<RecordDigest> {
        let verdict = Mutex::new(std::mem::take(&mut self.replay.verdict));
        let add_violation = |text: String| verdict.lock().expect("no thread panics with the lock").add_violation(text);
        let digest = split_into_chunks(export).map(|chunk| self.check_lines(&chunk?, &add_violation)).sum();
        self.replay.verdict = verdict.into_inner()?;
        digest
    }

    /// Returns the expected digest of the untouched partitions among `manifest_indices`.
    pub fn compute_untouched_digest(&self, manifest_indices: Range<usize>) -> RecordDigest {
        let indices = manifest_indices.into_par_iter().filter(|index| !self.touched_partitions.contains_key(index));
        indices.map(|index| self.generator.format_manifest(index).lines().map(RecordDigest::from_line).sum()).sum()
    }

    /// Returns the digests of the touched partitions as they were generated, and as an export must have them now.
    fn compute_touched_digests(&self) -> [RecordDigest; 2] {
        let digest_partition = |(&index, partition): (&usize, &TouchedPartition)| {
            let generated = self.generator.format_manifest(index);
            let (name, ticket) = (serde_json::json!(self.generator.get_manifest_name(index)), partition.last_ticket);
            let ticket_line = format!(r#"{{"partition":{name},"key":"{TICKET_KEY}","value":{ticket}}}"#);
            let digest_line = |(parcel_index, line): (usize, &str)| match partition
                .corrections
                .iter()
                .find(|correction| correction.parcel_index == parcel_index)
            {
                Some(Correction { adjustment_cents, revision, .. }) => RecordDigest::from_line(&line.replacen(
                    r#""adjustment_cents":0,"revision":0,"#,
                    &format!(r#""adjustment_cents":{adjustment_cents},"revision":{revision},"#),
                    1,
                )),
                None => RecordDigest::from_line(line),
            };
            let current = generated.lines().enumerate().map(digest_line).sum::<RecordDigest>();
            [generated.lines().map(RecordDigest::from_line).sum(), current + RecordDigest::from_line(&ticket_line)]
        };
        let digests = self.touched_partitions.par_iter().map(digest_partition);
        digests.reduce(Default::default, |left, right| [left[0] + right[0], left[1] + right[1]])
    }

    /// Checks all records without an export. `stored` is the digest of the cluster's records, and `generated` that of the
    /// generator's. If they agree with the jobs, returns the verdict and the digest of the untouched partitions.
    pub fn check_digests(&mut self, stored: RecordDigest, generated: RecordDigest) -> Option<(Verdict, RecordDigest)> {
        let [generated_touched, current_touched] = self.compute_touched_digests();
        let untouched = generated - generated_touched;
        let is_correct = generated.record_count == self.generator.options().record_count() as u64
            && stored == untouched + current_touched;
        let mut verdict = is_correct.then(|| std::mem::take(&mut self.replay.verdict))?;
        verdict.record_count = stored.record_count;
        Some((verdict, untouched))
    }

    /// `untouched_digest` is the digest of the cluster's records outside the touched partitions.
    pub fn finish(mut self, untouched_digest: RecordDigest) -> Verdict {
        let (mut verdict, options) = (std::mem::take(&mut self.replay.verdict), self.generator.options());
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
        let expected = self.compute_untouched_digest(0..options.manifest_count);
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
