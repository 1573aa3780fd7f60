//! Finds the partitions with the most recent stops, in constant memory and time per stop.
//!
//! The hash of a partition selects a bucket, which is a Misra-Gries summary. So a partition keeps its slot while it has
//! a fifth of its bucket's stops, which under an otherwise even load is 0.4% of all.

use std::time::Duration;

use crate::io::Timestamp;

const BUCKET_COUNT: usize = 64;
const SLOTS_PER_BUCKET: usize = 4;
const SLOT_COUNT: usize = BUCKET_COUNT * SLOTS_PER_BUCKET;
/// All counts are halved at this interval.
const HALF_LIFE: Duration = Duration::from_secs(5);
/// The name of a partition with fewer stops is neither copied nor reported.
const NAMED_STOP_COUNT_MIN: u32 = 4;

#[derive(Clone, Copy, Default)]
struct Slot {
    hash: u32,
    /// `stop_count` minus the stops that found the bucket full. A slot with 0 is free.
    weight: u32,
    /// Since the partition has had the slot.
    stop_count: u32,
}

pub(crate) struct PartitionCounts {
    slots: Box<[Slot; SLOT_COUNT]>,
    names: Vec<String>,
    total_stop_count: u64,
    last_halving: Timestamp,
}

impl Default for PartitionCounts {
    fn default() -> Self {
        Self {
            slots: Box::new([Slot::default(); SLOT_COUNT]),
            names: vec![String::new(); SLOT_COUNT],
            total_stop_count: 0,
            last_halving: Timestamp::default(),
        }
    }
}

impl PartitionCounts {
    #[inline]
    pub(crate) fn record_stop(&mut self, hash: u32, now: Timestamp, read_name: impl FnOnce() -> Option<String>) {
        if now - self.last_halving >= HALF_LIFE {
            self.halve_counts(now);
        }
        self.total_stop_count += 1;
        let start = hash as usize % BUCKET_COUNT * SLOTS_PER_BUCKET;
        let bucket = &mut self.slots[start..start + SLOTS_PER_BUCKET];
        if let Some(index) = bucket.iter().position(|slot| slot.hash == hash) {
            bucket[index].weight += 1;
            bucket[index].stop_count += 1;
            if bucket[index].stop_count == NAMED_STOP_COUNT_MIN {
                self.names[start + index] = read_name().unwrap_or_default();
            }
        } else if let Some(slot) = bucket.iter_mut().find(|slot| slot.weight == 0) {
            *slot = Slot { hash, weight: 1, stop_count: 1 };
        } else {
            bucket.iter_mut().for_each(|slot| slot.weight -= 1);
        }
    }

    fn count_due_halvings(&self, now: Timestamp) -> u32 {
        ((now - self.last_halving).as_secs() / HALF_LIFE.as_secs()) as u32
    }

    #[cold]
    fn halve_counts(&mut self, now: Timestamp) {
        let halving_count = self.count_due_halvings(now);
        self.last_halving = self.last_halving + HALF_LIFE * halving_count;
        self.total_stop_count = self.total_stop_count.unbounded_shr(halving_count);
        for slot in self.slots.iter_mut() {
            slot.weight = slot.weight.unbounded_shr(halving_count);
            slot.stop_count = slot.stop_count.unbounded_shr(halving_count);
        }
    }

    /// Returns the stops per second of the node, and those of each frequent partition.
    pub(crate) fn compute_rates(&self, now: Timestamp) -> (f64, impl Iterator<Item = (&str, f64)>) {
        let halving_count = self.count_due_halvings(now);
        // At a steady rate, the halved counts of all earlier intervals add up to those of one interval.
        let seconds = (HALF_LIFE + (now - self.last_halving) - HALF_LIFE * halving_count).as_secs_f64();
        let rates = self.slots.iter().zip(&self.names).filter_map(move |(slot, name)| {
            let stop_count = slot.stop_count.unbounded_shr(halving_count);
            (stop_count >= NAMED_STOP_COUNT_MIN).then(|| (name.as_str(), f64::from(stop_count) / seconds))
        });
        (self.total_stop_count.unbounded_shr(halving_count) as f64 / seconds, rates)
    }
}

#[test]
fn frequent_partitions_are_found_among_many_and_then_evicted() {
    let (mut counts, mut now, mut name_count) = (PartitionCounts::default(), Timestamp::default(), 0);
    for index in 0..600_000 {
        let name = match index % 100 {
            0..20 => "hot".to_owned(),
            20 => "warm".to_owned(),
            _ => format!("cold/{}", index % 50_000),
        };
        now = now + Duration::from_micros(100);
        counts.record_stop(twox_hash::XxHash3_64::oneshot(name.as_bytes()) as u32, now, || {
            name_count += 1;
            Some(name)
        });
    }
    let (total_rate, rates) = counts.compute_rates(now);
    let mut shares: Vec<_> = rates.map(|(name, rate)| (name, (1000.0 * rate / total_rate).round() as u32)).collect();
    shares.sort_unstable();
    assert_eq!((shares, name_count, (total_rate / 100.0).round()), (vec![("hot", 200), ("warm", 10)], 2, 100.0));
    let (total_rate, rates) = counts.compute_rates(now + Duration::from_secs(600));
    assert_eq!((total_rate, rates.count()), (0.0, 0));
}
