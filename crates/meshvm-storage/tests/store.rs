//! The store against a model, and with damaged files.

use std::collections::BTreeMap;
use std::fs;

use meshvm_storage::{Store, StoreSnapshot, is_corruption};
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
fn damaged_files_are_reported_as_corrupt() {
    let damages: [fn(&mut Vec<u8>); 4] = [
        |content| {
            let offset = content.windows(9).position(|window| window == b"value 500").unwrap();
            content[offset] ^= 1;
        },
        |content| content.truncate(content.len() / 2),
        |content| content[..8192].fill(0x55),
        |content| content[40_000..60_000].fill(0x55),
    ];
    for damage in damages {
        let directory = TempDir::new().unwrap();
        let store = Store::open(directory.path()).unwrap();
        let mut transaction = store.begin_transaction().unwrap();
        for index in 0..5000u32 {
            transaction.put(&index.to_be_bytes(), format!("value {index}").as_bytes()).unwrap();
        }
        transaction.commit().unwrap();
        drop(store);
        let path = directory.path().join("data.mdb");
        let mut content = fs::read(&path).unwrap();
        damage(&mut content);
        fs::write(&path, content).unwrap();
        let error = Store::open(directory.path()).err().unwrap();
        assert!(is_corruption(&error), "{error}");
    }
}
