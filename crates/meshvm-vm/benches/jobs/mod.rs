//! Times jobs as a node runs them: programs take turns, each stop is at a random partition, and the records are random.

use std::collections::VecDeque;
use std::hash::Hasher;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use meshvm_vm::{Budget, Host, Machine, Module, RecordBuffer, Step, read_summary};
use rand::distr::{Alphanumeric, SampleString};
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use twox_hash::XxHash3_64;

use crate::support::{format_result, load_module, new_reconcile_request, parse_json};

const STOP_COUNT: usize = 23;
const CONCURRENT_PROGRAM_COUNT: usize = 64;

#[derive(Clone, Copy)]
pub(super) enum RecordShape {
    Flat,
    /// Starts with a dict of a list.
    Nested,
    /// Starts with 1,000 random characters.
    Long,
}

pub(super) struct Job {
    pub name: &'static str,
    source: &'static str,
    record_shape: RecordShape,
    record_count: usize,
    partition_count: usize,
    program_count: usize,
}

macro_rules! define_jobs {
    ($($name:literal: $path:literal, $shape:ident, $records:literal, $partitions:literal, $programs:literal;)*) => {
        pub(super) const JOBS: &[Job] = &[$(Job {
            name: $name,
            source: include_str!(concat!("../../../../workload/", $path)),
            record_shape: RecordShape::$shape,
            record_count: $records,
            partition_count: $partitions,
            program_count: $programs,
        }),*];
    };
}

define_jobs! {
    "main": "reconcile.py", Flat, 16, 8000, 512;
    "scan-256": "reconcile.py", Flat, 256, 1000, 128;
    "scan-1": "reconcile.py", Flat, 1, 8000, 512;
    "scan-50000": "reconcile.py", Flat, 50_000, 2, 1;
    "scan-nested": "reconcile.py", Nested, 256, 200, 64;
    "scan-long": "reconcile.py", Long, 256, 100, 16;
    "read-mostly": "shapes/read_mostly.py", Flat, 256, 500, 128;
    "range-scans": "shapes/range_scans.py", Flat, 256, 64, 128;
    "tiny-state": "shapes/tiny_state.py", Flat, 16, 2000, 512;
    "growing": "shapes/growing_state.py", Flat, 16, 2000, 256;
    "rewritten": "shapes/rewritten_state.py", Flat, 16, 2000, 64;
    "small-objects": "shapes/small_objects.py", Flat, 16, 2000, 64;
}

impl Job {
    /// Prints the time per stop, and a checksum of all results and gas, which an optimization must not change.
    pub(super) fn measure_stops(&self, run_count: usize) {
        let (module, mut random) = (load_module(self.source), StdRng::seed_from_u64(1));
        let mut partitions: Vec<_> = (0..self.partition_count).map(|_| self.generate_partition(&mut random)).collect();
        let request = new_reconcile_request(STOP_COUNT);
        let generate_input = |_| {
            parse_json(&request.replace(r#": "manifest""#, &format!(r#": "{}""#, self.choose_partition(&mut random))))
        };
        let inputs: Vec<_> = (0..self.program_count).map(generate_input).collect();
        let mut totals = Totals::default();
        let mut durations: Vec<_> =
            (0..run_count).map(|_| run_programs(&module, &inputs, &mut partitions, &mut totals)).collect();
        durations.sort();
        let stop_count = totals.stop_count / run_count;
        println!(
            "{:14} per stop: {:.2?} (median {:.2?}), {} gas, image of {} bytes; {stop_count} stops, checksum {:016x}",
            self.name,
            durations[0] / stop_count as u32,
            durations[run_count / 2] / stop_count as u32,
            totals.gas_used / totals.stop_count as u64,
            totals.image_bytes / totals.stop_count,
            totals.checksum.finish(),
        );
    }

    fn choose_partition(&self, random: &mut StdRng) -> String {
        format!("manifest/{:06}", random.random_range(0..self.partition_count))
    }

    /// The records of `workload/generate.py`.
    fn generate_partition(&self, random: &mut StdRng) -> RecordBuffer {
        let mut partition = RecordBuffer::default();
        for index in 0..self.record_count {
            let first_field = match self.record_shape {
                RecordShape::Flat => String::new(),
                RecordShape::Nested => format!(r#""box": {{"sides": {:?}}}, "#, random.random::<[u16; 3]>()),
                RecordShape::Long => format!(r#""label": "{}", "#, Alphanumeric.sample_string(random, 1000)),
            };
            let statuses = [("delivered", 7), ("in_transit", 2), ("returned", 1)];
            let json = format!(
                r#"{{{first_field}"tracking": "FM{:012}", "status": "{}", "service": "{}", "zone": {}, "scanned_grams": {},
                "postcode": "{:05}", "adjustment_cents": 0, "revision": 0, "next_manifest": "{}"}}"#,
                random.random_range(0..10_u64.pow(12)),
                statuses.choose_weighted(random, |(_, weight)| *weight).unwrap().0,
                ["ground", "ground", "express"].choose(random).unwrap(),
                random.random_range(1..=8),
                random.random_range(50..=20_000),
                random.random_range(0..100_000),
                self.choose_partition(random),
            );
            partition.put(&format!("parcel/{index:02}"), &parse_json(&json));
        }
        partition
    }
}

#[derive(Default)]
struct Totals {
    stop_count: usize,
    gas_used: u64,
    image_bytes: usize,
    checksum: XxHash3_64,
}

/// Not inlined, so that a profiler can exclude the setup.
#[inline(never)]
fn run_programs(
    module: &Arc<Module>,
    inputs: &[Bytes],
    partitions: &mut [RecordBuffer],
    totals: &mut Totals,
) -> Duration {
    let (mut machine, mut states, mut inputs) = (Machine::new(), VecDeque::new(), inputs.iter());
    let start = Instant::now();
    loop {
        let mut partition_index = 0;
        if states.len() < CONCURRENT_PROGRAM_COUNT
            && let Some(input) = inputs.next()
        {
            machine.start(module, Budget::default(), input.clone()).unwrap();
        } else if let Some(state) = states.pop_front() {
            machine.resume(module, Budget::default(), &state).unwrap();
            partition_index = read_summary(&state.image).unwrap().partition["manifest/".len()..].parse().unwrap();
            totals.stop_count += 1;
            totals.image_bytes += state.image.len();
        } else {
            return start.elapsed();
        }
        match machine.run(&mut partitions[partition_index], u64::MAX) {
            Step::Hopped(state) => states.push_back(state),
            Step::Finished(outcome) => {
                totals.checksum.write(outcome.value.as_ref().unwrap_or_else(|| panic!("{}", format_result(&outcome))));
                totals.checksum.write_u64(outcome.usage.gas_used);
                totals.gas_used += outcome.usage.gas_used;
            }
            Step::Yielded => unreachable!("the slice has no limit"),
        }
    }
}
