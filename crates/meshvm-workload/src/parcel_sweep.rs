//! The expected value of a sweep over generated manifests (`parcel_sweep.py`).

use std::ops::Range;

use compact_str::CompactString;
use serde::{Deserialize, Serialize};

use crate::Generator;
use crate::sweep::TOP_COUNT;

/// Imports `SWEEP_SOURCE` as `sweep.py`.
pub const PARCEL_SWEEP_SOURCE: &str = include_str!("parcel_sweep.py");

/// Its JSON form is the combined value of the sweep.
#[derive(Default, Serialize, Deserialize)]
pub struct ParcelTotals {
    parcel_count: u64,
    grams: u64,
    /// The grams and tracking numbers of the heaviest parcels, in descending order.
    top: Vec<(i32, CompactString)>,
}

impl ParcelTotals {
    pub fn compute(generator: &Generator, manifest_indices: Range<usize>) -> Self {
        let parcels = Vec::from_iter(manifest_indices.flat_map(|index| generator.generate_manifest(index)));
        let mut weights = Vec::from_iter(parcels.iter().map(|parcel| parcel.scanned_grams));
        let grams = weights.iter().map(|&grams| grams as u64).sum();
        let grams_min = weights.len().checked_sub(TOP_COUNT).map_or(0, |index| *weights.select_nth_unstable(index).1);
        let heavy_parcels = parcels.iter().filter(|parcel| parcel.scanned_grams >= grams_min);
        let top = heavy_parcels.map(|parcel| (parcel.scanned_grams, parcel.format_tracking())).collect();
        let mut totals = Self::default();
        totals.merge(Self { parcel_count: parcels.len() as u64, grams, top });
        totals
    }

    pub fn merge(&mut self, other: Self) {
        self.parcel_count += other.parcel_count;
        self.grams += other.grams;
        self.top.extend(other.top);
        self.top.sort_by(|left, right| right.cmp(left));
        self.top.truncate(TOP_COUNT);
    }
}
