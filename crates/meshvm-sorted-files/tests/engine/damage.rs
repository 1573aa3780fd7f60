//! Flipped, zeroed, misplaced and outdated bytes and files. A read returns the right records or reports damage.

use meshvm_sorted_files::{Directory, Error, Options, ReadMode, Result};
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

use crate::crashes::copy_set;
use crate::model::{Workload, iter_seeds};
use crate::shard::{Shard, assert_records, create_puts};

fn read_files(shard: &Shard) -> Vec<(String, Vec<u8>)> {
    let names = shard.set.iter_files().map(|file| file.get_reference().get_name());
    names.map(|name| (name.clone(), shard.directory.modify_file(&name, |bytes| bytes.clone()).unwrap())).collect()
}

/// `other` is another file, or an earlier one of the same keys.
fn damage_bytes(bytes: &mut Vec<u8>, other: &[u8], random: &mut StdRng) {
    let start = random.random_range(0..bytes.len());
    let end = bytes.len().min(start + random.random_range(1..300));
    match random.random_range(0..6) {
        0 => bytes[start] ^= 1 << random.random_range(0..8),
        1 => bytes[start..end].fill(0),
        2 => {
            let target = random.random_range(0..=bytes.len() - (end - start));
            bytes.copy_within(start..end, target);
        }
        3 => bytes.iter_mut().zip(other).take(end).skip(start).for_each(|(byte, other)| *byte = *other),
        4 => bytes.truncate(start),
        _ => other.clone_into(bytes),
    }
}

#[track_caller]
fn is_damaged<T>(result: Result<T>) -> bool {
    assert!(matches!(result, Ok(_) | Err(Error::Damaged { .. })), "{:?}", result.err());
    result.is_err()
}

#[test]
fn damage_never_gives_a_wrong_or_missing_record() {
    let (mut trial_count, mut failed_scan_count) = (0, 0);
    for seed in iter_seeds(30) {
        let mut workload = Workload::new(seed);
        let mut original = workload.create_shard();
        original.flush(&workload.create_puts(300)).unwrap();
        let mut other_files = read_files(&original);
        (0..15).for_each(|_| workload.run_operation(&mut original).unwrap());
        let files = read_files(&original);
        other_files.extend(files.clone());
        for _ in 0..40 {
            let Some((name, intact_bytes)) = files.choose(&mut workload.random) else { break };
            let (mut bytes, other) = (intact_bytes.clone(), &other_files.choose(&mut workload.random).unwrap().1);
            damage_bytes(&mut bytes, other, &mut workload.random);
            if bytes.starts_with(intact_bytes) {
                continue;
            }
            let mut shard = original.reopen(original.directory.copy()).unwrap();
            shard.directory.modify_file(name, |content| *content = bytes).unwrap();
            if workload.random.random() {
                match shard.reopen(shard.directory.clone()) {
                    Ok(restarted) => shard = restarted,
                    error => assert!(is_damaged(error)),
                }
            }
            trial_count += 1;
            assert!(is_damaged(shard.set.iter_files().try_for_each(|file| file.verify())));
            assert!(is_damaged(copy_set(&shard.set, &Shard::new(Options::create_small()).store, 100)));
            failed_scan_count += u32::from(is_damaged(shard.check_scan(&[], &[], usize::MAX, ReadMode::NonBlocking)));
            is_damaged(workload.check_reads(&shard));
            // Flushes and merges must not give damaged records a new, valid hash.
            is_damaged(shard.flush(&workload.create_writes(&shard)));
            shard.merger.request_full_merge();
            is_damaged(shard.finish_merges());
            is_damaged(shard.check_scan(&[], &[], usize::MAX, ReadMode::Blocking));
            is_damaged(workload.check_reads(&shard));
        }
    }
    assert!(trial_count > 800 && failed_scan_count > 300, "{trial_count} trials, {failed_scan_count} failed scans");
}

/// Returns shards whose files have the same keys and layout, but other values.
fn create_similar_shards() -> [Shard; 2] {
    [0, 1].map(|seed| {
        let mut random = StdRng::seed_from_u64(seed);
        let mut writes = create_puts("a", 0..4, 200);
        writes.values_mut().flatten().for_each(|value| random.fill(&mut value[..]));
        let mut shard = Shard::new(Options::create_small());
        shard.flush(&writes).unwrap();
        shard
    })
}

#[test]
fn outdated_file_or_prefix_of_the_same_layout_is_detected() {
    let [old, new] = create_similar_shards();
    let ((_, old_bytes), (name, new_bytes)) = (read_files(&old).remove(0), read_files(&new).remove(0));
    assert_eq!(old_bytes.len(), new_bytes.len());
    for length in 100..=old_bytes.len() {
        let directory = new.directory.copy();
        directory.modify_file(&name, |bytes| bytes[..length].copy_from_slice(&old_bytes[..length])).unwrap();
        assert!(is_damaged(new.reopen(directory).and_then(|shard| shard.check_scan(&[], &[], 9, ReadMode::Blocking))));
    }
}

#[test]
fn missing_file_is_damage() {
    let [shard, _] = create_similar_shards();
    shard.directory.remove_file(&read_files(&shard)[0].0).unwrap();
    assert!(is_damaged(shard.reopen(shard.directory.clone())));
}

#[test]
fn copy_with_any_flipped_or_missing_byte_is_refused() {
    let [source, target] = create_similar_shards();
    let (reference, bytes) = (source.set.to_list().iter_files().next().unwrap(), read_files(&source).remove(0).1);
    for index in 0..bytes.len() {
        let mut flipped = bytes.clone();
        flipped[index] ^= 4;
        for damaged in [&flipped[..], &bytes[..index], &[&bytes, &bytes[..=index]].concat()] {
            let mut copy = target.store.receive_file(reference).unwrap();
            assert!(is_damaged(copy.append(damaged).and_then(|()| copy.finish())));
        }
        assert!(target.store.find_intact_file(reference).unwrap().is_none());
    }
}

#[test]
fn copy_replaces_a_damaged_file_of_the_same_name() {
    let [source, _] = create_similar_shards();
    let target = source.reopen(source.directory.copy()).unwrap();
    target.directory.modify_file(&read_files(&source)[0].0, |bytes| bytes[20] ^= 1).unwrap();
    assert_records(&copy_set(&source.set, &target.store, 1 << 20).unwrap(), &source.model);
}

#[test]
fn cursor_fails_again_after_an_error_instead_of_ending() {
    let [shard, _] = create_similar_shards();
    shard.directory.modify_file(&read_files(&shard)[0].0, |bytes| bytes[600] ^= 1).unwrap();
    let mut cursor = shard.set.scan(&[], &[], ReadMode::Blocking);
    (0..2).for_each(|_| assert!(cursor.read_next().unwrap().is_some()));
    assert!(is_damaged(cursor.read_next()));
    assert!(matches!(cursor.read_next(), Err(Error::InvalidInput(_))));
}
