//! Measures the record files on generated parcels, and checks every answer.
//!
//! `cargo bench -p meshvm-sorted-files -- [SHARD_COUNT [PARTITIONS_PER_SHARD [random]]]`. The default shard has the
//! 1.9 million parcels of a shard of the main job. Times are the thread's CPU time, which includes the kernel's.

use std::collections::BTreeMap;
use std::hint::black_box;
use std::io::{BufRead, BufReader};
use std::path::Path;
use std::sync::Arc;

use meshvm_sorted_files::{
    DeltaWriter, Error, FileSet, FileStore, MergeStep, Merger, Options, OsDirectory, ReadMode, RunWriter,
};
use meshvm_workload::{DatasetOptions, Generator};
use rand::distr::{Alphanumeric, SampleString};
use rand::prelude::*;
use rustix::time::{ClockId, clock_gettime};
use serde_json::value::RawValue;

const PARCELS_PER_PARTITION: usize = 16;
const READ_COUNT: usize = 100_000;
const COLD_READ_COUNT: usize = 2000;
const MERGE_STEP_BYTES: usize = 256 << 10;

/// The records of one partition, by the part of their keys that follows `prefix`.
#[derive(Clone)]
struct Partition {
    prefix: Vec<u8>,
    records: BTreeMap<Vec<u8>, Vec<u8>>,
}

fn encode_document(json: &str) -> Vec<u8> {
    let mut document = Vec::new();
    meshvm_document::encode_json(json.as_bytes(), &mut document).unwrap();
    document
}

fn merge_fields(document: &[u8], fields_json: &str) -> Vec<u8> {
    let mut merged = Vec::new();
    meshvm_document::merge_maps(document, &encode_document(fields_json), &mut merged).unwrap();
    merged
}

/// With `is_random`, each parcel also has a signature of 150 random characters.
fn generate_partitions(directory: &Path, partition_count: usize, is_random: bool) -> Vec<Partition> {
    #[derive(serde::Deserialize)]
    struct Line<'a> {
        partition: &'a str,
        key: &'a str,
        value: &'a RawValue,
    }
    let path = directory.join("records.jsonl");
    let options = DatasetOptions { manifest_count: partition_count, ..DatasetOptions::new(1, 1) };
    Generator::new(&options).unwrap().write_records(&path).unwrap();
    let (mut partitions, mut random) = (BTreeMap::<_, BTreeMap<_, _>>::new(), StdRng::seed_from_u64(1));
    for line in BufReader::new(fs_err::File::open(&path).unwrap()).lines().map(Result::unwrap) {
        let Line { partition, key, value } = serde_json::from_str(&line).unwrap();
        let mut value = encode_document(value.get());
        if is_random {
            let signature = Alphanumeric.sample_string(&mut random, 150);
            value = merge_fields(&value, &format!(r#"{{"signature":"{signature}"}}"#));
        }
        let prefix = [&[1][..], &(partition.len() as u16).to_be_bytes(), partition.as_bytes()].concat();
        partitions.entry(prefix).or_default().insert(key.into(), value);
    }
    fs_err::remove_file(path).unwrap();
    partitions.into_iter().map(|(prefix, records)| Partition { prefix, records }).collect()
}

fn read_cpu_microseconds() -> f64 {
    let time = clock_gettime(ClockId::ThreadCPUTime);
    time.tv_sec as f64 * 1e6 + time.tv_nsec as f64 / 1e3
}

fn read_io_counter(label: &str) -> f64 {
    meshvm_procfs::read_counter("thread-self/io", label).unwrap_or(0) as f64
}

/// Returns the CPU time of `run` in microseconds.
fn measure_time(run: impl FnOnce()) -> f64 {
    let start = read_cpu_microseconds();
    run();
    read_cpu_microseconds() - start
}

/// Reads as a node does first. The kernel may have evicted some pages.
fn read_with_fallback<T>(read: impl Fn(ReadMode) -> Result<T, Error>) -> T {
    read(ReadMode::NonBlocking).or_else(|_| read(ReadMode::Blocking)).unwrap()
}

/// Keys and values in one buffer, so that a writer's time includes no cache misses of the model.
#[derive(Default)]
struct Batch {
    bytes: Vec<u8>,
    lengths: Vec<(usize, usize)>,
}

impl Batch {
    fn push(&mut self, prefix: &[u8], key: &[u8], value: &[u8]) {
        [prefix, key, value].into_iter().for_each(|part| self.bytes.extend_from_slice(part));
        self.lengths.push((prefix.len() + key.len(), value.len()));
    }

    fn visit_records(&mut self, shard_index: usize, mut visit: impl FnMut(&[u8], &[u8])) {
        let mut rest = &mut self.bytes[..];
        for &(key_length, value_length) in &self.lengths {
            let (key, value) = rest.split_off_mut(..key_length + value_length).unwrap().split_at_mut(key_length);
            key[0] = shard_index as u8;
            visit(key, value);
        }
    }
}

/// The shards have the same records, and differ in the first byte of their keys, so that they share no file.
struct Node {
    directory: tempfile::TempDir,
    store: FileStore,
    shards: Vec<(FileSet, Merger)>,
    partitions: Vec<Partition>,
    random: StdRng,
}

impl Node {
    fn count_records(&self) -> f64 {
        (self.shards.len() * self.partitions.iter().map(|partition| partition.records.len()).sum::<usize>()) as f64
    }

    fn get_byte_count(&self) -> f64 {
        self.shards.iter().map(|(set, _)| set.get_byte_count()).sum::<u64>() as f64
    }

    fn collect_records(&self) -> Batch {
        let mut batch = Batch::default();
        for Partition { prefix, records } in &self.partitions {
            records.iter().for_each(|(key, value)| batch.push(prefix, key, value));
        }
        batch
    }

    fn load_shards(&mut self, shard_count: usize) {
        let mut batch = self.collect_records();
        let time = measure_time(|| {
            for shard_index in 0..shard_count {
                let mut writer = RunWriter::new(&self.store, false);
                batch.visit_records(shard_index, |key, value| writer.push(key, Some(value)).unwrap());
                self.shards.push((FileSet::default().add_run(writer.finish().unwrap()), Merger::new(&self.store)));
            }
        });
        println!("load: {:.2} µs per record", time / self.count_records());
    }

    /// Returns the index of a shard and of a partition, and the partition's prefix in that shard.
    fn choose_partitions(&mut self, count: usize) -> Vec<(usize, usize, Vec<u8>)> {
        let mut choose_partition = |_| {
            let shard_index = self.random.random_range(0..self.shards.len());
            let index = self.random.random_range(0..self.partitions.len());
            (shard_index, index, [&[shard_index as u8], &self.partitions[index].prefix[1..]].concat())
        };
        (0..count).map(&mut choose_partition).collect()
    }

    fn read_partition(&self, shard_index: usize, prefix: &[u8], mode: ReadMode) -> Result<usize, Error> {
        let (mut cursor, mut record_count) = (self.shards[shard_index].0.scan(prefix, &[], mode), 0);
        while let Some(record) = cursor.read_next()? {
            black_box((record.get_key(), record.get_value()));
            record_count += 1;
        }
        Ok(record_count)
    }

    fn measure_reads(&mut self) {
        let (record_count, mut batch) = (self.count_records(), self.collect_records());

        let lists: Vec<_> = self.shards.iter().map(|(set, _)| set.to_list()).collect();
        let open_time = measure_time(|| lists.iter().for_each(|list| drop(FileSet::open(&self.store, list).unwrap())));
        println!(
            "  {:.1} bytes and {:.2} heap bytes per record, with the cache; {} deltas; open: {:.1} ms",
            self.get_byte_count() / record_count,
            self.store.get_heap_bytes() as f64 / record_count,
            self.shards[0].0.get_delta_count(),
            open_time / 1e3,
        );
        #[cfg(target_os = "linux")]
        self.measure_cold_reads();

        let scan_time = measure_time(|| {
            for (shard_index, (set, _)) in self.shards.iter().enumerate() {
                let mut cursor = set.scan(&[], &[], ReadMode::Background);
                batch.visit_records(shard_index, |key, value| {
                    let record = cursor.read_next().unwrap().unwrap();
                    assert!(record.get_key() == key && record.get_value() == value);
                });
                assert!(cursor.read_next().unwrap().is_none());
            }
        });
        println!("  checked scan: {:.3} µs per record", scan_time / record_count);

        let (mut partition_times, mut get_times) = (Vec::new(), Vec::new());
        for _ in 0..3 {
            let reads = self.choose_partitions(READ_COUNT).into_iter();
            let reads: Vec<_> = reads.map(|read| (read.0, self.partitions[read.1].records.len(), read.2)).collect();
            partition_times.push(measure_time(|| {
                for (shard_index, record_count, prefix) in &reads {
                    assert_eq!(
                        read_with_fallback(|mode| self.read_partition(*shard_index, prefix, mode)),
                        *record_count
                    );
                }
            }));
            let reads = self.choose_partitions(READ_COUNT).into_iter().map(|(shard_index, index, prefix)| {
                let (key, value) = self.partitions[index].records.iter().nth(index % PARCELS_PER_PARTITION).unwrap();
                (shard_index, [&prefix[..], key].concat(), value.clone())
            });
            let reads: Vec<_> = reads.collect();
            get_times.push(measure_time(|| {
                for (shard_index, key, value) in &reads {
                    let record = read_with_fallback(|mode| self.shards[*shard_index].0.get(key, mode)).unwrap();
                    assert!(record.get_value() == value);
                }
            }));
        }
        for (name, times) in [("partition", partition_times), ("get", get_times)] {
            println!("  warm {name}: {:.2?} µs", times.iter().map(|time| time / READ_COUNT as f64).collect::<Vec<_>>());
        }
    }

    /// Counts the loads that a read requests from an empty page cache.
    #[cfg(target_os = "linux")]
    fn measure_cold_reads(&mut self) {
        let (mut load_count, mut page_count) = (0, 0);
        for (shard_index, _, prefix) in self.choose_partitions(COLD_READ_COUNT) {
            let set = &self.shards[shard_index].0;
            for file in set.iter_files() {
                let file = std::fs::File::open(self.directory.path().join(file.get_reference().get_name())).unwrap();
                rustix::fs::fadvise(file, 0, None, rustix::fs::Advice::DontNeed).unwrap();
            }
            for load in set.find_missing_ranges(&prefix, &[], usize::MAX).unwrap() {
                load_count += 1;
                page_count += load.range.end.div_ceil(4096) - load.range.start / 4096;
            }
        }
        let [loads, pages] = [load_count, page_count].map(|count| count as f64 / COLD_READ_COUNT as f64);
        println!("  cold partition: {loads:.2} reads of {pages:.2} pages");
    }

    /// Writes what `reconcile.py` writes in a stop, for `percentage` of the partitions.
    fn generate_updates(&mut self, percentage: f64) -> Batch {
        let mut batch = Batch::default();
        for Partition { prefix, records } in &mut self.partitions {
            if self.random.random_bool(percentage / 100.0) {
                let (key, value) = records.iter_mut().nth(self.random.random_range(0..PARCELS_PER_PARTITION)).unwrap();
                let (cents, revision) = (self.random.random_range(-4000..4000), self.random.random_range(1..4));
                *value = merge_fields(value, &format!(r#"{{"adjustment_cents":{cents},"revision":{revision}}}"#));
                batch.push(prefix, key, value);
                let ticket = records.entry(b"ticket".into()).or_insert(vec![0]);
                ticket[0] = (ticket[0] + 1) % 128;
                batch.push(prefix, b"ticket", ticket);
            }
        }
        batch
    }

    fn measure_updates(&mut self, percentage: f64, checkpoint_count: usize) {
        let (mut stop_count, mut flush_time, mut merge_time, mut step_time_max) = (0.0, 0.0, 0.0, 0.0f64);
        let (mut flush_bytes, mut byte_count_max, mut heap_bytes_max) = (0.0, 0.0f64, 0);
        let initial_written_bytes = read_io_counter("wchar:");
        for _ in 0..checkpoint_count {
            let mut batch = self.generate_updates(percentage);
            for (shard_index, (set, merger)) in self.shards.iter_mut().enumerate() {
                stop_count += batch.lengths.len() as f64 / 2.0;
                flush_bytes -= set.get_byte_count() as f64;
                flush_time += measure_time(|| {
                    let mut writer = DeltaWriter::new(&self.store, set);
                    batch.visit_records(shard_index, |key, value| writer.push(key, Some(value)).unwrap());
                    *set = set.apply_edit(&writer.finish().unwrap()).unwrap();
                });
                flush_bytes += set.get_byte_count() as f64;
                while merger.has_work(set) {
                    let time = measure_time(|| {
                        if let MergeStep::Edit(edit) = merger.run_step(set, MERGE_STEP_BYTES).unwrap() {
                            *set = set.apply_edit(&edit).unwrap();
                        }
                    });
                    (merge_time, step_time_max) = (merge_time + time, step_time_max.max(time));
                }
            }
            self.store.remove_unreferenced_files().unwrap();
            byte_count_max = byte_count_max.max(self.get_byte_count());
            heap_bytes_max = heap_bytes_max.max(self.store.get_heap_bytes());
        }
        let written_bytes = read_io_counter("wchar:") - initial_written_bytes;
        println!("{checkpoint_count} checkpoints with stops at {percentage}% of the partitions:");
        println!(
            "  per stop: {:.0} bytes written, {:.1} times the flushed ones; flush: {:.2} µs; merges: {:.2} µs",
            written_bytes / stop_count,
            written_bytes / flush_bytes,
            flush_time / stop_count,
            merge_time / stop_count,
        );
        println!(
            "  at most: {:.1} bytes and {:.2} heap bytes per record; {:.1} ms per merge step",
            byte_count_max / self.count_records(),
            heap_bytes_max as f64 / self.count_records(),
            step_time_max / 1e3,
        );
    }
}

fn main() {
    let arguments: Vec<_> = std::env::args().skip(1).filter(|argument| argument != "--bench").collect();
    let parse_argument = |index: usize, default| arguments.get(index).map_or(default, |text| text.parse().unwrap());
    let directory = tempfile::tempdir().unwrap();
    let is_random = arguments.get(2).is_some_and(|argument| argument == "random");
    let partitions = generate_partitions(directory.path(), parse_argument(1, 117_000), is_random);
    let store = FileStore::new(Arc::new(OsDirectory::open(directory.path()).unwrap()), Options::default());
    let mut node = Node { directory, store, shards: Vec::new(), partitions, random: StdRng::seed_from_u64(2) };
    node.load_shards(parse_argument(0, 2));
    node.measure_reads();
    // The second phase ends shortly before a merge into the base, when reads are slowest.
    for (percentage, checkpoint_count) in [(0.6, 40), (10.0, 10), (10.0, 34)] {
        node.measure_updates(percentage, checkpoint_count);
        node.measure_reads();
    }
}
