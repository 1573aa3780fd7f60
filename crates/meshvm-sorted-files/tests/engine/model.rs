//! Random histories of flushes, merges, reads and crashes.

use meshvm_sorted_files::{MergeStep, Options, ReadMode, Result};
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

use crate::shard::{Shard, Writes, assert_records, collect_records, create_random_bytes, encode_key};

pub(crate) struct Workload {
    pub random: StdRng,
    partition_count: u32,
    key_count: u32,
}

impl Workload {
    pub(crate) fn new(seed: u64) -> Self {
        let mut random = StdRng::seed_from_u64(seed);
        let (partition_count, key_count) =
            *[(1, 1500), (4, 300), (60, 20), (900, 1), (2, 12)].choose(&mut random).unwrap();
        Self { random, partition_count, key_count }
    }

    pub(crate) fn create_shard(&mut self) -> Shard {
        Shard::new(Options {
            block_bytes: *[1, 64, 192, 1024].choose(&mut self.random).unwrap(),
            file_bytes: *[512, 2048, 1 << 20].choose(&mut self.random).unwrap(),
            delta_count_max: self.random.random_range(1..=4),
            tombstone_batch_length: self.random.random_range(1..=9),
            ..Options::create_small()
        })
    }

    /// Some keys are prefixes or successors of others, and some have no partition.
    pub(crate) fn create_key(&mut self) -> Vec<u8> {
        let partition = format!("p{}", self.random.random_range(0..self.partition_count));
        let mut key = encode_key(&partition, &self.random.random_range(0..self.key_count).to_string());
        match self.random.random_range(0..40) {
            0 => key.push(0),
            1 => key.push(0xff),
            2 => key.truncate(self.random.random_range(0..key.len())),
            _ => {}
        }
        key
    }

    fn create_value(&mut self) -> Vec<u8> {
        match self.random.random_range(0..100) {
            0 => create_random_bytes(&mut self.random, 600),
            1..5 => Vec::new(),
            5..20 => create_random_bytes(&mut self.random, 30),
            _ => format!("status=delivered weight={}", self.random.random::<u16>()).into_bytes(),
        }
    }

    pub(crate) fn create_puts(&mut self, count: usize) -> Writes {
        (0..count).map(|_| (self.create_key(), Some(self.create_value()))).collect()
    }

    pub(crate) fn create_writes(&mut self, shard: &Shard) -> Writes {
        let put_count = *[0, 1, 5, 5, 20, 20, 400].choose(&mut self.random).unwrap();
        let mut writes = Writes::new();
        for _ in 0..self.random.random_range(0..3) {
            let length = *[1, 3, 10, 10, 40, 300].choose(&mut self.random).unwrap();
            let probability = *[0.5, 0.9, 1.0, 1.0].choose(&mut self.random).unwrap();
            let keys = shard.model.range(self.create_key()..).take(length).map(|(key, _)| (key.clone(), None));
            writes.extend(keys.filter(|_| self.random.random_bool(probability)));
        }
        writes.extend((0..self.random.random_range(0..8)).map(|_| (self.create_key(), None)));
        writes.extend(self.create_puts(put_count));
        writes
    }

    pub(crate) fn check_reads(&mut self, shard: &Shard) -> Result<()> {
        let mode = *[ReadMode::Blocking, ReadMode::NonBlocking, ReadMode::Background].choose(&mut self.random).unwrap();
        for _ in 0..20 {
            shard.check_get(&self.create_key(), mode)?;
        }
        for _ in 0..6 {
            let key = self.create_key();
            let prefix = &key[..self.random.random_range(key.len().saturating_sub(5)..=key.len())];
            let first_key = if self.random.random() { self.create_key() } else { Vec::new() };
            shard.check_scan(prefix, &first_key, *[1, 30, usize::MAX].choose(&mut self.random).unwrap(), mode)?;
        }
        let (first_key, end_key) = (self.create_key(), self.create_key());
        let actual = collect_records(shard.set.scan_range(&first_key, Some(&end_key), ReadMode::Blocking), usize::MAX)?;
        let expected = shard.model.range(first_key..).take_while(|(key, _)| **key < end_key);
        assert!(actual.iter().map(|(key, value)| (key, value)).eq(expected));
        let mut counter = meshvm_sorted_files::RecordCounter::new(&shard.set);
        let record_count = std::iter::repeat_with(|| counter.run_step(7)).find_map(Result::transpose);
        assert_eq!(record_count.transpose()?, Some(shard.model.len() as u64));
        Ok(())
    }

    pub(crate) fn run_operation(&mut self, shard: &mut Shard) -> Result<()> {
        let work_bytes = *[1, 300, 3000, 1 << 20].choose(&mut self.random).unwrap();
        let writes = self.create_writes(shard);
        match self.random.random_range(0..20) {
            0 => shard.install_run(&writes, self.random.random()),
            1..6 => shard.flush(&writes),
            // A merge is committed between the writing of a delta and its commit.
            6 => {
                let edit = shard.write_delta(&writes)?;
                shard.finish_merges()?;
                shard.commit(shard.set.apply_edit(&edit)?, &writes)
            }
            // The reverse.
            7..10 => {
                let step = shard.merger.run_step(&shard.set, work_bytes)?;
                shard.flush(&writes)?;
                let MergeStep::Edit(edit) = step else { return Ok(()) };
                shard.commit(shard.set.apply_edit(&edit)?, &Writes::new())
            }
            // The driver drops an edit.
            10 => shard.merger.run_step(&shard.set, work_bytes).map(drop),
            _ => (0..self.random.random_range(1..4)).try_for_each(|_| shard.run_merge_step(work_bytes).map(drop)),
        }
    }
}

/// `MESHVM_SEED_FACTOR` multiplies the number of seeds, for longer runs.
pub(crate) fn iter_seeds(count: u64) -> impl Iterator<Item = u64> {
    let factor = std::env::var("MESHVM_SEED_FACTOR").map_or(1, |factor| factor.parse().unwrap());
    (0..count * factor).inspect(|seed| println!("seed {seed}"))
}

#[test]
fn reads_and_pinned_sets_match_the_model() {
    for seed in iter_seeds(60) {
        let mut workload = Workload::new(seed);
        let mut shard = workload.create_shard();
        shard.flush(&workload.create_puts(seed as usize % 3 * 1000)).unwrap();
        let mut pinned = (shard.set.clone(), shard.model.clone());
        for _ in 0..80 {
            workload.run_operation(&mut shard).unwrap();
            assert_records(&shard.set, &shard.model);
            workload.check_reads(&shard).unwrap();
            match workload.random.random_range(0..20) {
                0 => shard.directory.evict_pages(),
                1 => {
                    let reopened = meshvm_sorted_files::FileSet::open(&shard.store, &pinned.0.to_list()).unwrap();
                    assert_records(&reopened, &pinned.1);
                    pinned = (shard.set.clone(), shard.model.clone());
                }
                2 => {
                    shard.directory.lose_power(&mut workload.random);
                    shard = shard.reopen(shard.directory.clone()).unwrap();
                    pinned = (shard.set.clone(), shard.model.clone());
                }
                _ => {}
            }
        }
        drop(pinned);
        shard.finish_merges().unwrap();
        shard.merger.request_full_merge();
        shard.finish_merges().unwrap();
        assert_eq!((shard.set.get_delta_count(), shard.set.count_puts()), (0, shard.model.len() as u64));
        shard.store.remove_unreferenced_files().unwrap();
        assert_eq!(shard.directory.get_byte_count(), shard.set.get_byte_count());
        assert_records(&shard.set, &shard.model);
    }
}
