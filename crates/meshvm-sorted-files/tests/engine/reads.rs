//! The number of reads, non-blocking reads, the cache, and the operating system's directory.

use std::sync::Arc;

use meshvm_sorted_files::{Error, FileSet, FileStore, Options, OsDirectory, ReadMode};

use crate::crashes::copy_set;
use crate::shard::{
    Shard, Writes, assert_records, collect_records, create_puts, encode_key, load_range, read_with_loads,
};

const PARTITION_COUNT: usize = 2000;

fn create_partitions(indices: impl Iterator<Item = usize>, record_count: usize) -> Writes {
    indices.flat_map(|index| create_puts(&format!("manifest/{:06}", index * 7), 0..record_count, 150)).collect()
}

fn create_shard(cache_bytes: usize) -> Shard {
    let mut shard = Shard::new(Options { cache_bytes, file_bytes: 1 << 20, ..Options::default() });
    shard.flush(&create_partitions(0..PARTITION_COUNT, 16)).unwrap();
    shard
}

fn get_prefix(index: usize) -> Vec<u8> {
    encode_key(&format!("manifest/{:06}", index * 7), "")
}

#[test]
fn partition_takes_one_read_and_one_block_of_each_run_that_has_it() {
    let mut shard = create_shard(0);
    (0..4).for_each(|offset| shard.flush(&create_partitions((offset..PARTITION_COUNT).step_by(20), 2)).unwrap());
    let initial_count = shard.directory.get_read_count();
    let mut block_count = 0;
    for index in 0..PARTITION_COUNT {
        let mut cursor = shard.set.scan(&get_prefix(index), &[], ReadMode::Blocking);
        assert_eq!(std::iter::from_fn(|| cursor.read_next().unwrap().map(drop)).count(), 16);
        block_count += cursor.get_block_count();
    }
    let read_count = (shard.directory.get_read_count() - initial_count) as usize;
    // A fifth of the partitions are in a delta, and each of the four filters has up to 2% of false positives.
    assert!((PARTITION_COUNT * 120 / 100..PARTITION_COUNT * 128 / 100).contains(&read_count), "{read_count}");
    assert_eq!(block_count, read_count);
}

#[test]
fn large_partition_takes_one_read_with_unlimited_read_ahead() {
    let mut shard = Shard::new(Options::default());
    shard.flush(&create_puts("a", 0..20_000, 100)).unwrap();
    let initial_count = shard.directory.get_read_count();
    let cursor = shard.set.scan(&encode_key("a", ""), &[], ReadMode::Blocking).with_read_ahead(usize::MAX);
    assert_eq!(collect_records(cursor, usize::MAX).unwrap().len(), 20_000);
    assert_eq!(shard.directory.get_read_count() - initial_count, 1);
}

#[test]
fn non_blocking_read_reports_the_ranges_of_all_runs_at_once() {
    let mut shard = create_shard(0);
    shard.flush(&create_partitions(5..6, 2)).unwrap();
    shard.directory.evict_pages();
    let initial_count = shard.directory.get_read_count();
    let read_partition = || collect_records(shard.set.scan(&get_prefix(5), &[], ReadMode::NonBlocking), usize::MAX);
    let Err(Error::NotResident(loads)) = read_partition() else { panic!("the read has not been refused") };
    assert!(matches!(
        shard.set.get(shard.model.keys().next().unwrap(), ReadMode::NonBlocking),
        Err(Error::NotResident(_))
    ));
    assert_eq!((loads.len(), shard.directory.get_read_count()), (2, initial_count));
    loads.into_iter().for_each(|load| _ = load_range(load).unwrap());
    assert_eq!(read_partition().unwrap().len(), 16);
}

#[test]
fn scan_needs_no_load_after_its_missing_ranges_are_loaded() {
    let mut shard = create_shard(0);
    shard.flush(&create_partitions((0..PARTITION_COUNT).step_by(3), 2)).unwrap();
    for (prefix, record_count) in [(get_prefix(3), 16), (Vec::new(), 1), (Vec::new(), 9000), (Vec::new(), 30_000)] {
        shard.directory.evict_pages();
        let find_ranges = || shard.set.find_missing_ranges(&prefix, &get_prefix(3), record_count * 176).unwrap();
        let loaded_bytes: usize = find_ranges().into_iter().map(|load| load_range(load).unwrap()).sum();
        assert!(loaded_bytes < record_count * 100 + (80 << 10), "{loaded_bytes}");
        assert!(find_ranges().is_empty());
        let records = collect_records(shard.set.scan(&prefix, &get_prefix(3), ReadMode::NonBlocking), record_count);
        assert_eq!(records.unwrap().len(), record_count);
    }
}

#[test]
fn residency_check_requests_the_blocks_of_a_get_and_does_not_decode_the_base() {
    let mut shard = create_shard(1 << 20);
    let base_key = shard.model.keys().next().unwrap().clone();
    let writes = create_partitions(5..6, 2);
    shard.flush(&writes).unwrap();
    for (key, is_decoded) in [(&base_key, false), (writes.keys().next().unwrap(), true)] {
        shard.directory.evict_pages();
        let (heap_bytes, read_count) = (shard.store.get_heap_bytes(), shard.directory.get_read_count());
        let Err(Error::NotResident(loads)) = shard.set.check_residency(key) else { panic!("the key is resident") };
        assert_eq!((loads.len(), shard.directory.get_read_count()), (1, read_count));
        loads.into_iter().for_each(|load| _ = load_range(load).unwrap());
        shard.set.check_residency(key).unwrap();
        assert_eq!(shard.store.get_heap_bytes() > heap_bytes, is_decoded);
        assert!(shard.set.get(key, ReadMode::NonBlocking).unwrap().is_some());
    }
}

#[test]
fn read_error_is_reported_with_the_name_of_the_file() {
    let shard = create_shard(0);
    shard.directory.fail_reads_after(Some(1));
    let error = shard.check_scan(&[], &[], usize::MAX, ReadMode::Blocking).unwrap_err();
    assert!(matches!(error, Error::Io(_)) && error.to_string().contains(".records"), "{error}");
}

#[test]
fn cache_keeps_repeatedly_read_blocks_within_its_limit() {
    let shard = create_shard(1 << 20);
    let index_bytes = shard.store.get_heap_bytes();
    let count_reads = |indices: std::ops::Range<usize>| {
        let initial_count = shard.directory.get_read_count();
        indices.for_each(|index| shard.check_scan(&get_prefix(index), &[], usize::MAX, ReadMode::Blocking).unwrap());
        shard.directory.get_read_count() - initial_count
    };
    assert_eq!([count_reads(0..1), count_reads(0..1)], [1, 0]);
    assert_eq!([count_reads(1..21), count_reads(21..41), count_reads(1..21)], [20; 3]);
    // Blocks that are read once do not evict those that were read twice, unless their fingerprints have collided.
    assert_eq!(count_reads(100..1000), 900);
    assert!(count_reads(1..21) <= 2);
    (1000..PARTITION_COUNT).step_by(50).for_each(|start| (0..2).for_each(|_| _ = count_reads(start..start + 50)));
    assert!((900 << 10..=1 << 20).contains(&(shard.store.get_heap_bytes() - index_bytes)));
}

#[test]
fn files_of_the_operating_system_are_written_read_and_removed() {
    [0, usize::MAX].into_iter().for_each(check_os_directory);
}

fn check_os_directory(descriptor_count_max: usize) {
    let (source, parent) = (create_shard(0), tempfile::tempdir().unwrap());
    let path = parent.path().join("records");
    let open_directory = || OsDirectory::open(&path).unwrap().with_descriptor_limit(descriptor_count_max);
    let open_store = || FileStore::new(Arc::new(open_directory()), Options::default());
    drop(open_store().receive_file(source.set.to_list().iter_files().next().unwrap()).unwrap());
    let list = copy_set(&source.set, &open_store(), 100_000).unwrap().to_list();
    let store = open_store();
    let set = FileSet::open(&store, &list).unwrap();
    assert_records(&set, &source.model);
    let read_all = || read_with_loads(|| collect_records(set.scan(&[], &[], ReadMode::NonBlocking), usize::MAX));
    assert_eq!(read_all().unwrap().len(), source.model.len());

    let reference = list.iter_files().next().unwrap();
    let file = std::fs::File::options().write(true).open(path.join(reference.get_name())).unwrap();
    file.set_len(reference.byte_count / 2).unwrap();
    assert!(matches!(read_all(), Err(Error::Damaged { .. })));
    std::fs::remove_file(path.join(reference.get_name())).unwrap();
    assert!(matches!(read_all(), Err(Error::Damaged { .. })));
    drop(set);
    assert_eq!(store.remove_unreferenced_files().unwrap(), list.iter_files().count() - 1);
    assert_eq!(std::fs::read_dir(&path).unwrap().count(), 0);
}
