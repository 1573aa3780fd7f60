//! Crashes at every file operation, and full disks.

use std::io::ErrorKind;

use meshvm_sorted_files::{Error, FileSet, FileStore, Options, ReadMode, Result};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use crate::model::{Workload, iter_seeds};
use crate::shard::{Shard, Writes, assert_records, create_puts};

fn create_loaded_shard(seed: u64) -> (Workload, Shard) {
    let mut workload = Workload::new(seed);
    let mut shard = workload.create_shard();
    shard.flush(&workload.create_puts(150)).unwrap();
    (workload, shard)
}

/// Restarts after a kill and after several power losses. Each must give the committed records, and allow new writes.
fn check_restarts(shard: &Shard, random: &mut StdRng) {
    for has_lost_power in [false, true, true] {
        let directory = shard.directory.copy();
        if has_lost_power {
            directory.lose_power(random);
        }
        let mut restarted = shard.reopen(directory).unwrap();
        assert_records(&restarted.set, &restarted.model);
        restarted.flush(&create_puts("after", 0..3, 10)).unwrap();
        restarted.finish_merges().unwrap();
        restarted.directory.lose_power(random);
        let restarted = restarted.reopen(restarted.directory.clone()).unwrap();
        restarted.store.remove_unreferenced_files().unwrap();
        assert_records(&restarted.set, &restarted.model);
        restarted.set.iter_files().for_each(|file| file.verify().unwrap());
        assert!(restarted.directory.get_byte_count() <= restarted.set.get_byte_count());
    }
}

/// Runs `run_history` with a crash after 0, 1, 2, ... file operations, until it succeeds. Returns their number.
fn crash_at_every_operation(create_shard: impl Fn() -> Shard, run_history: impl Fn(&mut Shard) -> Result<()>) -> u64 {
    let mut random = StdRng::seed_from_u64(0);
    for operation_count in 0.. {
        let mut shard = create_shard();
        shard.directory.fail_after(Some(operation_count));
        let result = run_history(&mut shard);
        check_restarts(&shard, &mut random);
        match result {
            Ok(()) => return operation_count,
            Err(error) => assert!(matches!(error, Error::Io(_)), "{error}"),
        }
    }
    unreachable!()
}

#[test]
fn crash_at_any_operation_keeps_the_committed_records() {
    let mut crash_count = 0;
    for seed in iter_seeds(12) {
        crash_count += crash_at_every_operation(
            || create_loaded_shard(seed).1,
            |shard| {
                let mut workload = Workload::new(seed);
                (0..8).try_for_each(|_| workload.run_operation(shard))?;
                shard.finish_merges()
            },
        );
    }
    assert!(crash_count > 300, "{crash_count}");
}

#[test]
fn crash_while_a_committed_file_is_written_again_keeps_it() {
    let writes = create_puts("a", 0..1, 10);
    let create_shard = || {
        let mut shard = Shard::new(Options::create_small());
        shard.flush(&create_puts("b", 0..100, 20)).unwrap();
        shard.flush(&writes).unwrap();
        shard
    };
    for _ in 0..3 {
        crash_at_every_operation(create_shard, |shard| {
            shard.flush(&writes)?;
            let files: Vec<_> = shard.set.to_list().iter_files().collect();
            assert_eq!(files[files.len() - 1], files[files.len() - 2]);
            Ok(())
        });
    }
}

pub(crate) fn copy_set(source: &FileSet, store: &FileStore, chunk_bytes: usize) -> Result<FileSet> {
    let mut files = Vec::new();
    for file in source.iter_files() {
        if let Some(file) = store.find_intact_file(file.get_reference())? {
            files.push(file);
            continue;
        }
        let mut copy = store.receive_file(file.get_reference())?;
        while copy.get_offset() < file.get_reference().byte_count {
            copy.append(&file.read_bytes(copy.get_offset(), chunk_bytes, ReadMode::Blocking)?)?;
            store.remove_unreferenced_files()?;
        }
        files.push(copy.finish()?);
    }
    FileSet::open(store, &source.to_list())
}

#[test]
fn copy_of_a_set_survives_a_crash_at_any_operation_and_resumes() {
    let mut source = Shard::new(Options::create_small());
    source.flush(&create_puts("a", 0..60, 30)).unwrap();
    let writes: Writes = source.model.iter().map(|(key, value)| (key.clone(), Some(value.clone()))).collect();
    let install_copy = |shard: &mut Shard| shard.commit(copy_set(&source.set, &shard.store, 333)?, &writes);
    let operation_count = crash_at_every_operation(|| Shard::new(Options::create_small()), install_copy);
    let mut random = StdRng::seed_from_u64(0);
    for operation_count in 0..operation_count {
        let mut shard = Shard::new(Options::create_small());
        shard.directory.fail_after(Some(operation_count));
        install_copy(&mut shard).unwrap_err();
        shard.directory.fail_after(None);
        let mut shard = shard.reopen(shard.directory.clone()).unwrap();
        install_copy(&mut shard).unwrap();
        (0..3).for_each(|_| check_restarts(&shard, &mut random));
    }
}

#[test]
fn full_disk_fails_writes_but_not_reads_and_loses_nothing() {
    let mut failure_count = 0;
    for seed in iter_seeds(40) {
        let (mut workload, mut shard) = create_loaded_shard(seed);
        for _ in 0..30 {
            let free_bytes = workload.random.random_range(0..3000);
            shard.directory.set_capacity(Some(shard.directory.get_byte_count() + free_bytes));
            if let Err(error) = workload.run_operation(&mut shard) {
                assert!(matches!(&error, Error::Io(error) if error.kind() == ErrorKind::StorageFull), "{error}");
                failure_count += 1;
            }
            assert_records(&shard.set, &shard.model);
        }
        check_restarts(&shard, &mut workload.random);
        shard.directory.set_capacity(None);
        shard.finish_merges().unwrap();
        shard.store.remove_unreferenced_files().unwrap();
        assert_records(&shard.set, &shard.model);
        assert!(shard.directory.get_byte_count() <= shard.set.get_byte_count());
    }
    assert!(failure_count > 100, "{failure_count}");
}
