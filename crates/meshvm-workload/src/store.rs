//! The expected records, and their comparison with an export.

use std::path::Path;
use std::sync::atomic::{AtomicU32, Ordering};

use anyhow::{Result, ensure};
use compact_str::CompactString;
use rayon::prelude::*;
use rustc_hash::FxHashMap;
use serde::Deserialize;
use serde_json::Value;
use serde_json::value::RawValue;

use crate::Verdict;
use crate::json_lines::filter_map_lines;

#[derive(Debug, PartialEq, Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct Parcel {
    pub(super) tracking: CompactString,
    pub(super) status: CompactString,
    pub(super) service: CompactString,
    pub(super) zone: i64,
    pub(super) scanned_grams: i64,
    pub(super) postcode: CompactString,
    pub(super) adjustment_cents: i64,
    pub(super) revision: i64,
    pub(super) next_manifest: CompactString,
}

/// One partition.
#[derive(Default)]
pub(super) struct Manifest {
    /// In key order.
    pub(super) parcels: Vec<(CompactString, Parcel)>,
    /// The record that every visit updates, with its key.
    pub(super) counter: Option<(&'static str, Value)>,
    /// The other records that programs create, in key order.
    pub(super) inserted_records: Vec<(CompactString, Value)>,
}

pub(super) struct Store {
    pub(super) manifests: FxHashMap<CompactString, Manifest>,
}

#[derive(Deserialize)]
pub(super) struct RecordLine<Content> {
    pub(super) partition: CompactString,
    pub(super) key: CompactString,
    pub(super) value: Content,
}

impl Manifest {
    /// Returns the keys of the parcels, of the inserted records, and of the counter.
    pub(super) fn keys(&self) -> impl Iterator<Item = &str> {
        let keys = self.parcels.iter().map(|(key, _)| key).chain(self.inserted_records.iter().map(|(key, _)| key));
        keys.map(CompactString::as_str).chain(self.counter.iter().map(|(key, _)| *key))
    }

    /// Returns the index of `key` in `keys`, and the expected value if `json` differs from it.
    pub(super) fn compare_record(&self, key: &str, json: &str) -> Option<(usize, Option<String>)> {
        fn compare<T: for<'a> Deserialize<'a> + PartialEq + std::fmt::Debug>(
            expected: &T,
            json: &str,
        ) -> Option<String> {
            (serde_json::from_str(json).ok().as_ref() != Some(expected)).then(|| format!("{expected:?}"))
        }
        if let Ok(index) = self.parcels.binary_search_by(|(candidate, _)| candidate.as_str().cmp(key)) {
            return Some((index, compare(&self.parcels[index].1, json)));
        }
        if let Ok(index) = self.inserted_records.binary_search_by(|(candidate, _)| candidate.as_str().cmp(key)) {
            return Some((self.parcels.len() + index, compare(&self.inserted_records[index].1, json)));
        }
        let (_, value) = self.counter.as_ref().filter(|(counter_key, _)| *counter_key == key)?;
        Some((self.parcels.len() + self.inserted_records.len(), compare(value, json)))
    }
}

impl Store {
    pub(super) fn load(records_paths: &[&Path]) -> Result<Self> {
        let mut manifests = FxHashMap::<_, Manifest>::default();
        for path in records_paths {
            for record in filter_map_lines(path, |record: RecordLine<Parcel>| Ok(Some(record)))? {
                manifests.entry(record.partition).or_default().parcels.push((record.key, record.value));
            }
        }
        manifests.par_iter_mut().try_for_each(|(partition, Manifest { parcels, .. })| {
            parcels.sort_unstable_by(|left, right| left.0.cmp(&right.0));
            ensure!(parcels.is_sorted_by(|left, right| left.0 < right.0), "partition {partition:?} repeats a key");
            Ok(())
        })?;
        Ok(Self { manifests })
    }

    /// Adds a violation for each record of the export that differs, is unexpected, is repeated or is missing.
    pub(super) fn compare_with_export(&self, export_path: &Path, verdict: &mut Verdict) -> Result<()> {
        let occurrences: FxHashMap<_, (_, Vec<_>)> = (self.manifests.iter())
            .map(|(name, manifest)| (name, (manifest, manifest.keys().map(|_| AtomicU32::new(0)).collect())))
            .collect();
        let differences = filter_map_lines(export_path, |record: RecordLine<Box<RawValue>>| {
            let RecordLine { partition, key, value } = record;
            let comparison = occurrences.get(&partition).and_then(|(manifest, counts)| {
                let (index, expected) = manifest.compare_record(&key, value.get())?;
                counts[index].fetch_add(1, Ordering::Relaxed);
                Some(expected)
            });
            let expected = comparison.unwrap_or_else(|| Some("no record".to_owned()));
            Ok(expected.map(|expected| format!("record {partition:?} {key:?}: expected {expected}, actual {value}")))
        })?;
        differences.for_each(|difference| verdict.add_violation(difference));
        for (partition, (manifest, counts)) in &occurrences {
            for (key, count) in manifest.keys().zip(counts) {
                verdict.record_count += 1;
                match count.load(Ordering::Relaxed) {
                    1 => {}
                    count => verdict.add_violation(format_args!("record {partition:?} {key:?} occurs {count} times")),
                }
            }
        }
        Ok(())
    }
}
