//! Finds the partitions with the most recent stops, in constant memory and time per stop.
//!
//! The hash of a partition selects a bucket, which is a Misra-Gries summary. So a partition keeps its slot while it has
//! a fifth of its bucket's stops, which under an otherwise even load is 0.4% of all.

use std::ops::Sub;
use std::time::Duration;

use crate::io::Timestamp;

const BUCKET_COUNT: usize = 64;
const SLOTS_PER_BUCKET: usize = 4;
const SLOT_COUNT: usize = BUCKET_COUNT * SLOTS_PER_BUCKET;
/// Counts cover the current interval and the previous one.
const INTERVAL: Duration = Duration::from_secs(7);
/// The name of a partition with fewer stops is neither copied nor reported.
const NAMED_STOP_COUNT_MIN: u32 = 4;

#[derive(Clone, Copy, Default)]
struct Slot {
    hash: u32,
    /// `stop_count` minus the stops that found the bucket full. A slot with 0 is free.
    weight: u32,
    /// Since the partition has had the slot.
    stop_count: u32,
    /// The part of `stop_count` that is from the previous interval.
    previous_count: u32,
}

pub(crate) struct PartitionCounts {
    slots: Box<[Slot; SLOT_COUNT]>,
    names: Vec<String>,
    total_stop_count: u64,
    previous_total_count: u64,
    interval_start: Timestamp,
}

impl Default for PartitionCounts {
    fn default() -> Self {
        Self {
            slots: Box::new([Slot::default(); SLOT_COUNT]),
            names: vec![String::new(); SLOT_COUNT],
            total_stop_count: 0,
            previous_total_count: 0,
            interval_start: Timestamp::default(),
        }
    }
}

impl PartitionCounts {
    #[inline]
    pub(crate) fn record_stop(&mut self, hash: u32, now: Timestamp, read_name: impl FnOnce() -> Option<String>) {
        if now - self.interval_start >= INTERVAL {
            self.expire_counts(now);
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
            *slot = Slot { hash, weight: 1, stop_count: 1, previous_count: 0 };
        } else {
            bucket.iter_mut().for_each(|slot| slot.weight -= 1);
        }
    }

    fn count_ended_intervals(&self, now: Timestamp) -> u32 {
        ((now - self.interval_start).as_secs() / INTERVAL.as_secs()) as u32
    }

    #[cold]
    fn expire_counts(&mut self, now: Timestamp) {
        let interval_count = self.count_ended_intervals(now);
        self.interval_start = self.interval_start + INTERVAL * interval_count;
        self.total_stop_count = count_recent_stops(self.total_stop_count, self.previous_total_count, interval_count);
        self.previous_total_count = self.total_stop_count;
        for slot in self.slots.iter_mut() {
            slot.stop_count = count_recent_stops(slot.stop_count, slot.previous_count, interval_count);
            (slot.previous_count, slot.weight) = (slot.stop_count, slot.weight.min(slot.stop_count));
        }
    }

    /// Returns the stops per second of the node, and those of each frequent partition.
    pub(crate) fn compute_rates(&self, now: Timestamp) -> (f64, impl Iterator<Item = (&str, f64)>) {
        let interval_count = self.count_ended_intervals(now);
        let seconds = (INTERVAL + (now - self.interval_start) - INTERVAL * interval_count).as_secs_f64();
        let rates = self.slots.iter().zip(&self.names).filter_map(move |(slot, name)| {
            let stop_count = count_recent_stops(slot.stop_count, slot.previous_count, interval_count);
            (stop_count >= NAMED_STOP_COUNT_MIN).then(|| (name.as_str(), f64::from(stop_count) / seconds))
        });
        (count_recent_stops(self.total_stop_count, self.previous_total_count, interval_count) as f64 / seconds, rates)
    }
}

/// Returns what remains of `count` after `interval_count` intervals have ended.
fn count_recent_stops<T: Default + Sub<Output = T>>(count: T, previous_count: T, interval_count: u32) -> T {
    match interval_count {
        0 => count,
        1 => count - previous_count,
        _ => T::default(),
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

#[test]
fn burst_of_15_s_ago_has_no_rate_and_no_share() {
    let mut counts = PartitionCounts::default();
    let get_time = |seconds| Timestamp::default() + Duration::from_secs(seconds);
    (0..100_000).for_each(|_| counts.record_stop(1, get_time(0), || Some("burst".to_owned())));
    assert_eq!([6, 15].map(|seconds| counts.compute_rates(get_time(seconds)).1.count()), [1, 0]);
    (1..=15).for_each(|seconds| counts.record_stop(2, get_time(seconds), || Some("steady".to_owned())));
    let (total_rate, rates) = counts.compute_rates(get_time(15));
    assert_eq!(Vec::from_iter(rates), [("steady", total_rate)]);
}
