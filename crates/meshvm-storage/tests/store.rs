//! The store against a model.

use std::collections::BTreeMap;

use meshvm_storage::{Store, StoreSnapshot};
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
