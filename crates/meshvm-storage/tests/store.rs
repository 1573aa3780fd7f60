//! The store against a model.

use std::collections::BTreeMap;

use meshvm_storage::{CompactionProgress, Store, StoreSnapshot, StoreWriter};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use tempfile::TempDir;

type Model = BTreeMap<Vec<u8>, Vec<u8>>;

fn assert_matches(snapshot: &StoreSnapshot, model: &Model) {
    let expected = model.iter().map(|(key, value)| (&key[..], &value[..]));
    assert!(snapshot.scan(&[]).unwrap().map(Result::unwrap).eq(expected));
}

#[test]
fn snapshots_match_a_model_and_ignore_later_or_dropped_transactions() {
    let directory = TempDir::new().unwrap();
    let store = Store::open(directory.path()).unwrap();
    let mut random = StdRng::seed_from_u64(1);
    let mut model = Model::new();
    for round in 0..12 {
        let (old_snapshot, old_model) = (store.take_snapshot().unwrap(), model.clone());
        let mut transaction = store.begin_transaction().unwrap();
        // Each transaction exceeds the limit on dirty pages several times.
        for _ in 0..10_000 {
            let mut key: Vec<u8> =
                (0..random.random_range(2..9)).map(|_| [0, 1, 254, 255][random.random_range(0..4)]).collect();
            match random.random_range(0..100) {
                0 => {
                    transaction.delete_prefix(&key).unwrap();
                    model.retain(|stored, _| !stored.starts_with(&key));
                }
                1..20 => {
                    transaction.delete(&key).unwrap();
                    model.remove(&key);
                }
                choice => {
                    key.resize(if choice == 20 { 1600 } else { key.len() }, 7);
                    let value = vec![random.random(); random.random_range(0..if choice > 95 { 200_000 } else { 3000 })];
                    transaction.put(&key, &value).unwrap();
                    model.insert(key, value);
                }
            }
        }
        if round % 4 == 3 {
            drop(transaction);
            model = old_model.clone();
        } else {
            transaction.commit().unwrap();
        }
        assert_matches(&old_snapshot, &old_model);
        let snapshot = store.take_snapshot().unwrap();
        assert_matches(&snapshot, &model);
        let (key, value) = model.range(vec![1, 2]..).next().unwrap();
        assert_eq!(snapshot.scan(&[1, 2]).unwrap().next().unwrap().unwrap().0, key);
        assert_eq!((snapshot.get(key).unwrap(), snapshot.get(&[1, 2]).unwrap()), (Some(&value[..]), None));
    }
    drop(store);
    assert_matches(&Store::open(directory.path()).unwrap().take_snapshot().unwrap(), &model);
}

#[test]
fn keys_outside_the_permitted_range_are_absent_and_cannot_be_put() {
    let directory = TempDir::new().unwrap();
    let store = Store::open(directory.path()).unwrap();
    let invalid_keys = [vec![], vec![1; 1901], vec![0xff; 16], vec![0xff; 5000]];
    let model = Model::from([(vec![0], vec![1]), (vec![1; 1900], vec![]), (vec![0xff; 15], vec![2])]);
    assert_matches(&store.take_snapshot().unwrap(), &Model::new());
    let mut transaction = store.begin_transaction().unwrap();
    model.iter().for_each(|(key, value)| transaction.put(key, value).unwrap());
    for key in &invalid_keys {
        assert_eq!(transaction.put(key, b"value").unwrap_err().kind(), std::io::ErrorKind::InvalidInput);
        transaction.delete(key).unwrap();
    }
    transaction.commit().unwrap();
    let snapshot = store.take_snapshot().unwrap();
    assert_matches(&snapshot, &model);
    for key in &invalid_keys {
        assert_eq!(snapshot.get(key).unwrap(), None);
        assert_eq!(snapshot.scan(key).unwrap().count(), model.range(key.clone()..).count());
    }
}

/// The checks of the tree's structure must accept every shape that LMDB produces.
#[test]
fn a_deep_tree_grows_and_shrinks_in_large_transactions() {
    let directory = TempDir::new().unwrap();
    let (mut random, mut model) = (StdRng::seed_from_u64(1), Model::new());
    for put_percent in [100, 50, 1, 100, 0, 10, 0] {
        let store = Store::open(directory.path()).unwrap();
        let mut transaction = store.begin_transaction().unwrap();
        for index in 0..10_000u32 {
            let key = index.to_be_bytes().repeat(1 + index.pow(2) as usize % 467);
            if random.random_ratio(put_percent, 100) {
                transaction.put(&key, b"value").unwrap();
                model.insert(key, b"value".to_vec());
            } else {
                transaction.delete(&key).unwrap();
                model.remove(&key);
            }
        }
        transaction.commit().unwrap();
        assert_matches(&store.take_snapshot().unwrap(), &model);
    }
}

/// A write through a map raises `SIGBUS` on a full disk.
#[test]
#[cfg(target_os = "linux")]
fn no_file_is_mapped_for_writing() {
    let directory = TempDir::new().unwrap();
    let _store = Store::open(directory.path()).unwrap();
    let maps = std::fs::read_to_string("/proc/self/maps").unwrap();
    let own_maps = maps.lines().filter(|line| line.contains(directory.path().to_str().unwrap()));
    assert_eq!(Vec::from_iter(own_maps.filter_map(|line| line.split(' ').nth(1))), ["r--s"]);
}

const VALUE_BYTES: usize = 200;

fn build_key(index: u32) -> Vec<u8> {
    format!("{index:08}").into_bytes()
}

fn put_range(store: &Store, indexes: std::ops::Range<u32>, model: &mut Model) {
    let mut transaction = store.begin_transaction().unwrap();
    for index in indexes {
        let value = vec![index as u8; if index % 5000 == 100 { 20_000 } else { VALUE_BYTES }];
        transaction.put(&build_key(index), &value).unwrap();
        model.insert(build_key(index), value);
    }
    transaction.commit().unwrap();
}

#[test]
fn ascending_keys_fill_their_leaves_wherever_they_are_inserted() {
    let directory = TempDir::new().unwrap();
    let (store, mut model) = (Store::open(directory.path()).unwrap(), Model::new());
    for indexes in [20_100..30_000, 0..10_000, 10_000..20_100, 30_000..40_000] {
        put_range(&store, indexes, &mut model);
        let entry_bytes: usize = model.iter().map(|(key, value)| key.len() + value.len()).sum();
        assert!(store.measure_size().used_bytes as usize <= entry_bytes * 5 / 4, "{:?}", store.measure_size());
        assert_matches(&store.take_snapshot().unwrap(), &model);
    }
}

#[test]
fn removal_of_key_ranges_keeps_the_other_keys_and_shrinks_the_file() {
    let directory = TempDir::new().unwrap();
    let (mut writer, mut model) = (StoreWriter::new(Store::open(directory.path()).unwrap()), Model::new());
    put_range(writer.store(), 0..40_000, &mut model);
    let old_bytes = writer.store().measure_size().file_bytes;
    let ranges = [0..10_000, 10_001..39_000].map(|range| build_key(range.start)..build_key(range.end));
    writer.remove_key_ranges(ranges.to_vec()).unwrap();
    model.retain(|key, _| ranges.iter().all(|range| !range.contains(key)));
    assert_eq!(model.len(), 1001);
    assert!(writer.store().measure_size().file_bytes < old_bytes / 10);
    drop(writer);
    assert_matches(&Store::open(directory.path()).unwrap().take_snapshot().unwrap(), &model);
}

#[test]
fn a_compaction_shrinks_the_file_and_includes_concurrent_writes() {
    let directory = TempDir::new().unwrap();
    let open_writer = || StoreWriter::new(Store::open_with_limit(directory.path(), 0).unwrap());
    let get_file_bytes = || directory.path().join("data.mdb").metadata().unwrap().len();
    let (mut writer, mut model, mut random) = (open_writer(), Model::new(), StdRng::seed_from_u64(1));
    for round in 0..3 {
        put_range(writer.store(), 0..40_000, &mut model);
        let mut batch = writer.begin_batch().unwrap();
        model.retain(|key, _| random.random_ratio(1, 8) || batch.delete(key).map(|()| false).unwrap());
        batch.commit().unwrap();
        if round == 1 {
            assert!(matches!(writer.advance_compaction(1000).unwrap(), CompactionProgress::Running));
            drop(writer);
            std::fs::create_dir(directory.path().join("compaction-0")).unwrap();
            writer = open_writer();
        }
        let (old_snapshot, old_model, old_bytes) =
            (writer.store().take_snapshot().unwrap(), model.clone(), get_file_bytes());
        let mut step_count = 0;
        while let CompactionProgress::Running = writer.advance_compaction(50_000).unwrap() {
            step_count += 1;
            let mut batch = writer.begin_batch().unwrap();
            for _ in 0..10 {
                let [key, deleted_key] = [(); 2].map(|()| build_key(random.random_range(0..40_000)));
                batch.put(&key, &[step_count]).unwrap();
                model.insert(key, vec![step_count]);
                batch.delete_prefix(&deleted_key[..7]).unwrap();
                model.retain(|key, _| !key.starts_with(&deleted_key[..7]));
            }
            batch.commit().unwrap();
        }
        assert!(step_count > 10 && get_file_bytes() < old_bytes / 3, "{step_count} steps, {} bytes", get_file_bytes());
        assert_matches(&writer.store().take_snapshot().unwrap(), &model);
        assert!(writer.close_replaced_files());
        assert_matches(&old_snapshot, &old_model);
        drop(old_snapshot);
        assert!(!writer.close_replaced_files());
        assert_eq!(std::fs::read_dir(directory.path()).unwrap().count(), 2);
    }
    drop(writer);
    assert_matches(&open_writer().store().take_snapshot().unwrap(), &model);
}

#[test]
#[cfg(target_os = "linux")]
fn a_start_reads_the_tree_only_if_the_saved_hashes_are_unusable() {
    let (directory, mut model) = (TempDir::new().unwrap(), Model::new());
    let path = directory.path().join("page-hashes");
    let store = Store::open_with_limit(directory.path(), 0).unwrap();
    put_range(&store, 0..60_000, &mut model);
    let outdated = std::fs::read(&path).unwrap();
    put_range(&store, 30_000..30_010, &mut model);
    drop(store);
    let current = std::fs::read(&path).unwrap();
    let mut damaged = current.clone();
    damaged[5000] ^= 1;
    for (content, is_usable) in [(&current[..], true), (&outdated, false), (&damaged, false), (&current[..5000], false)]
    {
        std::fs::write(&path, content).unwrap();
        // The first start repairs the file.
        for is_usable in [is_usable, true] {
            let initial_bytes = meshvm_procfs::read_counter("thread-self/io", "rchar:").unwrap();
            let store = Store::open_with_limit(directory.path(), 0).unwrap();
            let read_bytes = meshvm_procfs::read_counter("thread-self/io", "rchar:").unwrap() - initial_bytes;
            assert_eq!(read_bytes < store.measure_size().file_bytes / 100, is_usable, "read {read_bytes} bytes");
            assert_matches(&store.take_snapshot().unwrap(), &model);
        }
    }
}

#[test]
#[cfg(target_os = "linux")]
fn neither_a_prefetch_nor_the_read_after_it_waits_for_the_disk() {
    let count_major_faults = || meshvm_procfs::ProcessStatistics::read("thread-self").unwrap().major_fault_count;
    // The system's temporary directory may be in memory.
    let (directory, mut model) = (TempDir::new_in(env!("CARGO_TARGET_TMPDIR")).unwrap(), Model::new());
    put_range(&Store::open_with_limit(directory.path(), 0).unwrap(), 0..100_000, &mut model);
    let file = std::fs::File::open(directory.path().join("data.mdb")).unwrap();
    rustix::fs::fadvise(&file, 0, None, rustix::fs::Advice::DontNeed).unwrap();
    let snapshot = Store::open_with_limit(directory.path(), 0).unwrap().take_snapshot().unwrap();
    let (sender, finished_loads) = std::sync::mpsc::channel();
    let loader = meshvm_storage::PageLoader::start(move |load| sender.send(load).unwrap()).unwrap();
    let count_entries = |prefix: &[u8]| {
        snapshot.scan(prefix).unwrap().take_while(|entry| entry.as_ref().unwrap().0.starts_with(prefix)).count()
    };
    let initial_fault_count = count_major_faults();
    assert_eq!(count_entries(b"00002"), 1000);
    let (fault_count, mut load_count) = (count_major_faults(), 0);
    for index in (5100..100_000).step_by(2500) {
        let (length, expected_count) = [(8, 1), (7, 10), (5, 1000)][index as usize % 3];
        let prefix = &build_key(index)[..length];
        while let Some(load) = snapshot.prefetch(prefix, prefix, 1 << 20, &loader) {
            assert_eq!(finished_loads.recv(), Ok(load));
            load_count += 1;
            assert!(load_count < 200);
        }
        assert_eq!(count_entries(prefix), expected_count);
    }
    assert_eq!(count_major_faults(), fault_count);
    assert_eq!(load_count > 30, fault_count > initial_fault_count, "{load_count} loads");
}

const LARGE_VALUE_BYTES: usize = 1 << 20;

fn put_entries(store: &Store, entries: impl IntoIterator<Item = (Vec<u8>, Vec<u8>)>) {
    let mut transaction = store.begin_transaction().unwrap();
    entries.into_iter().for_each(|(key, value)| transaction.put(&key, &value).unwrap());
    transaction.commit().unwrap();
}

#[test]
fn lookup_of_an_absent_key_does_not_read_the_next_value() {
    let directory = TempDir::new().unwrap();
    let (store, path) = (Store::open(directory.path()).unwrap(), directory.path().join("data.mdb"));
    put_entries(&store, [(b"large".to_vec(), vec![7; LARGE_VALUE_BYTES])]);
    let file = std::fs::File::options().write(true).open(path).unwrap();
    std::os::unix::fs::FileExt::write_all_at(&file, &[8], LARGE_VALUE_BYTES as u64 / 2).unwrap();
    let snapshot = store.take_snapshot().unwrap();
    assert_eq!(snapshot.get(b"absent").unwrap(), None);
    assert!(snapshot.get(b"large").is_err());
}

#[test]
fn inserts_and_deletions_do_not_rewrite_the_next_value() {
    let directory = TempDir::new().unwrap();
    let store = Store::open(directory.path()).unwrap();
    let build_key = |index, suffix| [vec![index; 1899], vec![suffix]].concat();
    let mut model: Model = (0..8).map(|index| (build_key(index, 9), vec![index; LARGE_VALUE_BYTES])).collect();
    put_entries(&store, model.clone());
    let small_entries = (0..8).map(|index| (build_key(index, 1), vec![index]));
    put_entries(&store, small_entries.clone());
    model.extend(small_entries);
    assert!(store.measure_size().written_bytes < LARGE_VALUE_BYTES as u64);

    let mut transaction = store.begin_transaction().unwrap();
    for key in [build_key(0, 1), build_key(1, 9), build_key(2, 1)] {
        transaction.delete(&key).unwrap();
        model.remove(&key);
    }
    transaction.commit().unwrap();
    assert!(store.measure_size().written_bytes < LARGE_VALUE_BYTES as u64);
    drop(store);
    assert_matches(&Store::open(directory.path()).unwrap().take_snapshot().unwrap(), &model);
}

fn measure_allocated_bytes(directory: &std::path::Path) -> u64 {
    512 * std::os::unix::fs::MetadataExt::blocks(&directory.join("data.mdb").metadata().unwrap())
}

#[test]
fn free_pages_are_released_once_no_snapshot_reads_them() {
    let directory = tempfile::tempdir().unwrap();
    let mut writer = StoreWriter::new(Store::open(directory.path()).unwrap());
    let write_values = |writer: &StoreWriter, prefix: u8| {
        let mut batch = writer.begin_batch().unwrap();
        (0..100).for_each(|index| batch.put(&[prefix, index], &[index; 50_000]).unwrap());
        batch.commit().unwrap();
    };
    let count_entries = |snapshot: &StoreSnapshot| snapshot.scan(&[]).unwrap().map(Result::unwrap).count();
    [1, 2].into_iter().for_each(|prefix| write_values(&writer, prefix));
    let (old_snapshot, old_bytes) =
        (writer.store().take_snapshot().unwrap(), measure_allocated_bytes(directory.path()));
    let mut batch = writer.begin_batch().unwrap();
    batch.delete_prefix(&[1]).unwrap();
    batch.commit().unwrap();
    assert!(!writer.release_free_pages().unwrap());
    assert_eq!(count_entries(&old_snapshot), 200);
    drop(old_snapshot);
    assert!(writer.release_free_pages().unwrap());
    assert!(measure_allocated_bytes(directory.path()) < old_bytes * 6 / 10);

    (3..6).for_each(|prefix| write_values(&writer, prefix));
    drop(writer);
    assert_eq!(count_entries(&Store::open(directory.path()).unwrap().take_snapshot().unwrap()), 400);
}

#[test]
fn start_frees_the_pages_of_a_failed_transaction() {
    let directory = tempfile::tempdir().unwrap();
    let store = Store::open(directory.path()).unwrap();
    let mut transaction = store.begin_transaction().unwrap();
    transaction.put(b"key", b"value").unwrap();
    transaction.commit().unwrap();
    let mut transaction = store.begin_transaction().unwrap();
    (0..30).for_each(|index| transaction.put(&[1, index], &vec![index; 1 << 20]).unwrap());
    drop(transaction);
    drop(store);
    assert!(measure_allocated_bytes(directory.path()) > 8 << 20);
    let store = Store::open(directory.path()).unwrap();
    assert!(measure_allocated_bytes(directory.path()) < 1 << 20);
    assert_eq!(store.take_snapshot().unwrap().get(b"key").unwrap(), Some(&b"value"[..]));
}

/// The damage shows which operations read the values.
#[test]
fn deletions_and_scans_of_keys_do_not_read_large_values() {
    const VALUE_BYTES: usize = 50_000;
    let directory = tempfile::tempdir().unwrap();
    let store = Store::open(directory.path()).unwrap();
    let mut transaction = store.begin_transaction().unwrap();
    (1..=6).for_each(|index| transaction.put(&[index / 4 + 1, index], &[0xab; VALUE_BYTES]).unwrap());
    transaction.commit().unwrap();
    let path = directory.path().join("data.mdb");
    let (content, file) = (std::fs::read(&path).unwrap(), std::fs::File::options().write(true).open(&path).unwrap());
    for (index, _) in content.chunks(4096).enumerate().filter(|(_, page)| page.iter().all(|&byte| byte == 0xab)) {
        std::os::unix::fs::FileExt::write_all_at(&file, &[0], index as u64 * 4096).unwrap();
    }
    let snapshot = store.take_snapshot().unwrap();
    let lengths = snapshot.scan_keys(&[]).unwrap().map(|entry| entry.unwrap().1.len());
    assert_eq!(Vec::from_iter(lengths), [VALUE_BYTES; 6]);
    assert!(snapshot.get(&[1, 1]).is_err());
    let mut transaction = store.begin_transaction().unwrap();
    transaction.delete_prefix(&[1]).unwrap();
    transaction.delete(&[2, 5]).unwrap();
    transaction.commit().unwrap();
    assert_eq!(store.take_snapshot().unwrap().scan_keys(&[]).unwrap().count(), 2);
}
