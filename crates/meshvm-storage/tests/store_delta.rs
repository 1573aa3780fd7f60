//! The store's delta against a model, and the pages that it saves.

use std::collections::BTreeMap;

use meshvm_storage::{CompactionProgress, DeltaBatch, MergedSnapshot, Store, StoreWriter, merge_delta};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use tempfile::TempDir;

type Model = BTreeMap<Vec<u8>, Vec<u8>>;

const KEY_COUNT: u32 = 40_000;

fn build_key(index: u32) -> Vec<u8> {
    format!("key/{index:05}").into_bytes()
}

fn get_delta_bytes(writer: &StoreWriter) -> usize {
    MergedSnapshot::take(writer.store()).unwrap().get_delta_bytes()
}

/// Returns the size of the pages that the batch has written.
fn put_keys(writer: &StoreWriter, may_grow_delta: bool, indexes: impl Iterator<Item = u32>, model: &mut Model) -> u64 {
    let mut batch = DeltaBatch::begin(writer, may_grow_delta).unwrap();
    for key in indexes.map(build_key) {
        let value = vec![model.get(&key).map_or(0, |value| value[0] + 1); 200];
        batch.put(&key, &value).unwrap();
        model.insert(key, value);
    }
    batch.commit().unwrap();
    writer.store().measure_size().written_bytes
}

fn assert_matches(store: &Store, model: &Model, random: &mut StdRng) {
    let (snapshot, raw_snapshot) = (MergedSnapshot::take(store).unwrap(), store.take_snapshot().unwrap());
    let delta_entries = raw_snapshot.scan(&[0xfe, 0]).unwrap().map(Result::unwrap);
    assert_eq!(
        snapshot.get_delta_bytes(),
        delta_entries.map(|(key, value)| key.len() - 1 + value.len()).sum::<usize>()
    );
    assert_snapshot_matches(snapshot, model, random);
}

fn assert_snapshot_matches(snapshot: MergedSnapshot, model: &Model, random: &mut StdRng) {
    let first_keys = (0..200).map(|_| (build_key(random.random_range(0..KEY_COUNT + 100)), 20));
    for (first_key, count) in first_keys.chain([(Vec::new(), usize::MAX), (build_key(KEY_COUNT - 9), usize::MAX)]) {
        let expected = model.range(first_key.clone()..).take(count).map(|(key, value)| (&key[..], &value[..]));
        assert!(snapshot.scan(&first_key).unwrap().take(count).map(Result::unwrap).eq(expected), "{first_key:?}");
        assert_eq!(snapshot.get(&first_key).unwrap(), model.get(&first_key).map(Vec::as_slice));
    }
}

#[test]
fn only_scattered_writes_enter_the_delta_and_they_change_far_fewer_pages() {
    let directory = TempDir::new().unwrap();
    let (writer, mut model) = (StoreWriter::new(Store::open(directory.path()).unwrap()), Model::new());
    put_keys(&writer, true, 0..KEY_COUNT, &mut model);
    assert_eq!(get_delta_bytes(&writer), 0);
    let direct_bytes = put_keys(&writer, false, (0..KEY_COUNT).step_by(40), &mut model);
    assert_eq!(get_delta_bytes(&writer), 0);
    let diverted_bytes = put_keys(&writer, true, (0..KEY_COUNT).step_by(40), &mut model);
    assert_eq!(get_delta_bytes(&writer), 1000 * (build_key(0).len() + 200));
    assert!(10 * diverted_bytes < direct_bytes, "{diverted_bytes} against {direct_bytes} bytes");
    assert_matches(writer.store(), &model, &mut StdRng::seed_from_u64(1));
}

#[test]
fn merged_view_matches_a_model_through_writes_merges_compactions_and_crashes() {
    (0..3).for_each(check_random_operations);
}

fn check_random_operations(seed: u64) {
    let directory = TempDir::new().unwrap();
    let (mut writer, mut model) = (StoreWriter::new(Store::open(directory.path()).unwrap()), Model::new());
    let (mut random, mut next_key, mut compaction_count) = (StdRng::seed_from_u64(seed), Vec::new(), 0);
    put_keys(&writer, true, (0..KEY_COUNT).step_by(2), &mut model);
    for round in 0..16 {
        let (old_snapshot, old_model) = (MergedSnapshot::take(writer.store()).unwrap(), model.clone());
        let mut batch = DeltaBatch::begin(&writer, round % 5 != 4).unwrap();
        let mut index = 0;
        for _ in 0..2000 {
            // Some writes are neighbours, and some repeat a key of the batch.
            index = if random.random() { random.random_range(0..KEY_COUNT) } else { index + random.random_range(0..2) };
            let key = build_key(index);
            match random.random_range(0..100) {
                0 => {
                    let prefix = &key[..key.len() - if random.random_ratio(1, 20) { 3 } else { 1 }];
                    batch.delete_prefix(prefix).unwrap();
                    model.retain(|stored, _| !stored.starts_with(prefix));
                }
                1..20 => {
                    batch.delete(&key).unwrap();
                    model.remove(&key);
                }
                choice => {
                    let value = vec![random.random(); random.random_range(0..if choice > 95 { 9000 } else { 600 })];
                    batch.put(&key, &value).unwrap();
                    model.insert(key, value);
                }
            }
        }
        if round % 7 == 6 {
            // A crash loses the open batch and the copy of a compaction.
            drop((batch, old_snapshot));
            drop(writer);
            (writer, model) = (StoreWriter::new(Store::open(directory.path()).unwrap()), old_model);
            assert_matches(writer.store(), &model, &mut random);
            continue;
        }
        batch.commit().unwrap();
        assert_matches(writer.store(), &model, &mut random);
        merge_delta(&writer, &mut next_key, 100_000).unwrap();
        assert_snapshot_matches(old_snapshot, &old_model, &mut random);
        if let CompactionProgress::Finished = writer.advance_compaction(2 << 20).unwrap() {
            compaction_count += 1;
            drop(writer);
            writer = StoreWriter::new(Store::open(directory.path()).unwrap());
        }
        assert_matches(writer.store(), &model, &mut random);
    }
    assert!(compaction_count > 1 && get_delta_bytes(&writer) > 0);
    (0..2).for_each(|_| merge_delta(&writer, &mut next_key, usize::MAX).unwrap());
    assert_eq!(get_delta_bytes(&writer), 0);
    let snapshot = writer.store().take_snapshot().unwrap();
    assert!(
        snapshot.scan(&[]).unwrap().map(Result::unwrap).eq(model.iter().map(|(key, value)| (&key[..], &value[..])))
    );
}
