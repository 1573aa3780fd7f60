//! Estimates the hop counts by which the programs of a large file are launched, the longest first
//! (journal/decisions/launch-order.md).
//!
//! A job ends with its last program. In file order, some of the longest programs start last, and their hops add to the
//! time of the launch. The order has no effect on what is launched.

use std::cell::RefCell;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use meshvm_formats::{JsonLinesFile, RowShape};
use meshvm_protocol::Launch;
use meshvm_vm::{Machine, Module};

/// 32 MiB to 4 GiB. A smaller file is launched within the time of a few hops. A larger one would be read at random from
/// the disk, and its last programs are a small part of the job's time.
const CHUNK_COUNTS: Range<usize> = 64..8192;
/// Bounds the memory of the estimates, as far as the sample is typical.
const PROGRAM_COUNT_MAX: usize = 1 << 18;
const SAMPLE_CHUNK_COUNT: usize = 16;
const SAMPLE_THREAD_COUNT: usize = 4;

thread_local! {
    static MACHINE: RefCell<Machine> = RefCell::default();
}

pub(crate) struct Estimate {
    pub hop_count: u64,
    /// Exposes a later change of the file.
    pub input_hash: [u8; 16],
}

#[derive(Clone)]
pub(crate) struct HopEstimator(Arc<Module>);

impl HopEstimator {
    /// Returns `None` unless sorting `file` is worthwhile, for which the estimates of its first programs must differ.
    /// The validation reports any error.
    pub(crate) async fn create_for_file(module: &[u8], file: &JsonLinesFile, shape: RowShape<1>) -> Option<Self> {
        let chunk_count = Some(file.count_chunks()).filter(|count| CHUNK_COUNTS.contains(count))?;
        let estimator = Self(Arc::new(Module::load(module).ok()?));
        let sampler = estimator.clone();
        let count_hops = move |_, input: &[u8]| sampler.estimate_program(input).hop_count;
        let (mut chunks, mut hop_counts) =
            (file.to_lines().parse_rows(shape, SAMPLE_THREAD_COUNT, count_hops, |rows| rows), Vec::new());
        for _ in 0..SAMPLE_CHUNK_COUNT {
            hop_counts.extend(chunks.next().await.ok()??.output.into_iter().map(|(_, hop_count)| hop_count));
        }
        let has_difference = hop_counts.iter().min() != hop_counts.iter().max();
        (has_difference && hop_counts.len() * chunk_count / SAMPLE_CHUNK_COUNT <= PROGRAM_COUNT_MAX)
            .then_some(estimator)
    }

    pub(crate) fn estimate_program(&self, input: &[u8]) -> Estimate {
        let hop_count =
            MACHINE.with_borrow_mut(|machine| machine.estimate_hop_count(&self.0, Bytes::copy_from_slice(input)));
        Estimate { hop_count, input_hash: Launch::hash_input(input) }
    }
}
