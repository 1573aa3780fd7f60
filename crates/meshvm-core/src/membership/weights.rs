//! Finds the shards that are far larger or busier than the others, and gives them the weights by which `placement` balances.
//!
//! A shard's size does not depend on where it is, and a hot shard keeps the leader that measures it, so a move never changes the
//! input that has caused it. A weight changes only by a factor of two or more, and only after many consecutive samples
//! (journal/decisions/balancing.md).

use std::collections::{BTreeMap, VecDeque};

use meshvm_protocol::{ClusterMap, ShardId};

use super::Replicas;
use super::capacity::{Capacity, measure_file_bytes};
use crate::context::Context;
use crate::io::Timestamp;
use crate::wire::{Body, MembershipMessage};

const WEIGHT_MAX: u64 = 1000;
/// A large shard has at least this many times the mean bytes of the others.
const SIZE_RULE: WeightRule = WeightRule { ratio_min: 6, increase_sample_count: 2, decrease_sample_count: 12 };
/// A hot shard has at least this many times the median stops of the other shards on its node.
const LOAD_RULE: WeightRule = WeightRule { ratio_min: 8, increase_sample_count: 12, decrease_sample_count: 120 };
/// No replica weight rises while all shards together grow by more than this per interval, because a bulk import fills them in turn.
const GROWTH_SHARE_MAX: f64 = 0.005;

struct WeightRule {
    ratio_min: u64,
    increase_sample_count: usize,
    decrease_sample_count: usize,
}

impl WeightRule {
    /// A `value` below `value_min` has a ratio below `ratio_min`, whatever `typical_value` is.
    fn compute_ratio(&self, value: u64, typical_value: u64, value_min: u64) -> u16 {
        (value / typical_value.max(value_min.div_ceil(self.ratio_min)).max(1)).clamp(1, WEIGHT_MAX) as u16
    }

    fn record_ratio(&self, ratios: &mut VecDeque<u16>, ratio: u16) {
        ratios.truncate(self.decrease_sample_count - 1);
        ratios.push_front(ratio);
    }

    /// `ratios` begins with the latest sample.
    fn choose_weight(&self, current_weight: u16, ratios: &VecDeque<u16>) -> u16 {
        let get_samples = |count| (ratios.len() >= count).then(|| ratios.iter().take(count).copied());
        let lowest = get_samples(self.increase_sample_count).and_then(Iterator::min);
        let highest = get_samples(self.decrease_sample_count).and_then(Iterator::max);
        let is_outlier = |ratio: &u16| u64::from(*ratio) >= self.ratio_min;
        match (lowest.filter(is_outlier), highest) {
            (Some(ratio), _) if ratio >= 2 * current_weight => ratio,
            (_, Some(ratio)) if 2 * ratio <= current_weight => Some(ratio).filter(is_outlier).unwrap_or(1),
            _ => current_weight,
        }
    }
}

/// Samples a node's own replicas. It sends nothing unless one of them is an outlier.
#[derive(Default)]
pub(super) struct ShardSampler {
    next_sample_time: Timestamp,
    /// The last stop count of each data shard, and its load ratios.
    loads: BTreeMap<ShardId, (u64, VecDeque<u16>)>,
}

impl ShardSampler {
    pub(super) fn tick(&mut self, replicas: &Replicas, context: &mut Context) {
        if context.now < self.next_sample_time {
            return;
        }
        let settings = context.config.balancing;
        self.next_sample_time = context.now + settings.sample_interval;
        self.loads.retain(|shard, _| replicas.contains_key(shard));
        if context.map.resharding.plan.is_some() {
            return self.loads.clear();
        }
        let first_shard = context.map.get_layout().first_shard;
        let data_replicas = || replicas.range(first_shard..);
        let mut stop_counts = Vec::new();
        for (&shard, replica) in data_replicas() {
            let (last_count, _) = self.loads.entry(shard).or_insert((replica.shard.stop_count, VecDeque::new()));
            stop_counts.push(replica.shard.stop_count.saturating_sub(*last_count));
            *last_count = replica.shard.stop_count;
        }
        let sizes =
            Vec::from_iter(data_replicas().map(|(_, replica)| measure_file_bytes(&replica.shard.table, context)));
        let (mut leader_weights, mut has_large_shard) = (Vec::new(), false);
        for (index, (&shard, replica)) in data_replicas().enumerate() {
            let ratios = &mut self.loads.get_mut(&shard).expect("each data replica has an entry").1;
            let median = get_median_of_others(&stop_counts, index).unwrap_or(u64::MAX);
            LOAD_RULE
                .record_ratio(ratios, LOAD_RULE.compute_ratio(stop_counts[index], median, settings.hot_stop_count_min));
            if replica.leader.is_some() {
                let current_weight = context.map.get_weight(shard).leader;
                let weight = LOAD_RULE.choose_weight(current_weight, ratios);
                leader_weights.extend((weight != current_weight).then_some((shard, weight)));
                let median = get_median_of_others(&sizes, index).unwrap_or(0);
                let ratio = SIZE_RULE.compute_ratio(sizes[index], median, settings.large_shard_bytes_min);
                has_large_shard |= u64::from(ratio) >= SIZE_RULE.ratio_min;
            }
        }
        if has_large_shard || !leader_weights.is_empty() {
            let message = MembershipMessage::Outliers { leader_weights, has_large_shard };
            context.route(ShardId::METADATA, Body::Membership(message));
        }
    }
}

/// Returns the lower median of `values` without the one at `index`, if there is another.
fn get_median_of_others(values: &[u64], index: usize) -> Option<u64> {
    let mut others = [&values[..index], &values[index + 1..]].concat();
    others.sort_unstable();
    others.get(others.len().saturating_sub(1) / 2).copied()
}

/// The weights that the metadata shard's leader has yet to propose, and the samples of the sizes.
#[derive(Default)]
pub(super) struct WeightChanges {
    leader_weights: BTreeMap<ShardId, u16>,
    replica_weights: BTreeMap<ShardId, u16>,
    has_large_shard: bool,
    next_sample_time: Timestamp,
    total_bytes: u64,
    size_ratios: BTreeMap<ShardId, VecDeque<u16>>,
}

impl WeightChanges {
    pub(super) fn record_outliers(&mut self, leader_weights: Vec<(ShardId, u16)>, has_large_shard: bool) {
        self.leader_weights.extend(leader_weights);
        self.has_large_shard |= has_large_shard;
    }

    pub(super) fn is_size_sample_due(&self, context: &Context) -> bool {
        context.now >= self.next_sample_time
            && context.map.resharding.plan.is_none()
            && (self.has_large_shard || context.map.weights.values().any(|weight| weight.replica > 1))
    }

    pub(super) fn sample_sizes(&mut self, capacity: &Capacity, context: &Context) {
        let settings = context.config.balancing;
        (self.next_sample_time, self.has_large_shard) = (context.now + settings.sample_interval, false);
        let sizes = context.map.get_layout().iter_shards().map(|shard| Some((shard, capacity.get_file_bytes(shard)?)));
        if let Some(sizes) = sizes.collect::<Option<Vec<_>>>() {
            self.record_sizes(&sizes, &context.map, settings.large_shard_bytes_min);
        }
    }

    fn record_sizes(&mut self, sizes: &[(ShardId, u64)], map: &ClusterMap, large_shard_bytes_min: u64) {
        let total_bytes: u64 = sizes.iter().map(|(_, size)| size).sum();
        let previous_bytes = std::mem::replace(&mut self.total_bytes, total_bytes);
        let is_growing = total_bytes as f64 > previous_bytes as f64 * (1.0 + GROWTH_SHARE_MAX);
        for &(shard, size) in sizes {
            let mean = (total_bytes - size) / (sizes.len() as u64 - 1).max(1);
            let (ratios, current_weight) = (self.size_ratios.entry(shard).or_default(), map.get_weight(shard).replica);
            let ratio = SIZE_RULE.compute_ratio(size, mean, large_shard_bytes_min);
            SIZE_RULE.record_ratio(ratios, if is_growing { ratio.min(current_weight) } else { ratio });
            let weight = SIZE_RULE.choose_weight(current_weight, ratios);
            self.replica_weights.extend((weight != current_weight).then_some((shard, weight)));
        }
    }

    pub(super) fn is_empty(&self) -> bool {
        self.leader_weights.is_empty() && self.replica_weights.is_empty()
    }

    pub(super) fn apply_changes(&self, map: &mut ClusterMap) {
        for (&shard, &weight) in &self.leader_weights {
            map.weights.entry(shard).or_default().leader = weight;
        }
        for (&shard, &weight) in &self.replica_weights {
            map.weights.entry(shard).or_default().replica = weight;
        }
        let layout = map.get_layout();
        map.weights.retain(|&shard, weight| layout.has_shard(shard) && *weight != Default::default());
    }

    pub(super) fn clear_changes(&mut self) {
        self.leader_weights.clear();
        self.replica_weights.clear();
    }
}

#[cfg(test)]
mod tests {
    use meshvm_protocol::{ClusterId, Member};

    use super::*;

    fn count_weight_changes(ratios: impl Iterator<Item = u16>) -> usize {
        let (mut samples, mut weight, mut change_count) = (VecDeque::new(), 1, 0);
        for ratio in ratios {
            LOAD_RULE.record_ratio(&mut samples, ratio);
            let new_weight = LOAD_RULE.choose_weight(weight, &samples);
            change_count += usize::from(std::mem::replace(&mut weight, new_weight) != new_weight);
        }
        change_count
    }

    #[test]
    fn periodic_load_changes_a_weight_at_most_once_unless_it_pauses_for_ten_minutes() {
        for phase_length in 1..200 {
            let ratios = (0..20 * phase_length).map(|index| if index / phase_length % 2 == 0 { 20 } else { 1 });
            let expected =
                [(12, 0), (120, 1), (200, 20)].into_iter().find(|(limit, _)| phase_length < *limit).unwrap().1;
            assert_eq!(count_weight_changes(ratios), expected, "phases of {phase_length} samples");
        }
    }

    #[test]
    fn load_that_varies_around_the_threshold_changes_a_weight_once() {
        assert_eq!(count_weight_changes((0..5000).map(|index| [9, 7, 15, 5][index / 200 % 4])), 1);
    }

    fn build_map() -> ClusterMap {
        let members = (1..=12).map(|id| Member { address: id.to_string(), failure_domain: id.to_string() });
        ClusterMap::new(ClusterId(1), members.collect(), None).unwrap()
    }

    #[test]
    fn weight_falls_during_an_import_that_makes_the_other_shards_as_large() {
        let (mut map, mut changes) = (build_map(), WeightChanges::default());
        map.weights.entry(ShardId(1)).or_default().replica = 40;
        for sample_count in 1..=SIZE_RULE.decrease_sample_count as u64 {
            let sizes = Vec::from_iter(map.data_shards().map(|shard| (shard, sample_count << 30)));
            changes.record_sizes(&sizes, &map, 16 << 20);
        }
        changes.apply_changes(&mut map);
        assert_eq!(map.get_weight(ShardId(1)).replica, 1);
    }

    #[test]
    fn import_that_fills_the_shards_in_turn_changes_no_weight() {
        let (mut map, mut changes) = (build_map(), WeightChanges::default());
        let mut sizes = Vec::from_iter(map.data_shards().map(|shard| (shard, 0)));
        for index in 0..10 * sizes.len() {
            sizes[index / 10].1 += 100 << 20;
            changes.record_sizes(&sizes, &map, 16 << 20);
        }
        assert!(changes.is_empty());
        sizes[0].1 *= 10;
        (0..3).for_each(|_| changes.record_sizes(&sizes, &map, 16 << 20));
        changes.apply_changes(&mut map);
        assert_eq!((map.weights.len(), map.get_weight(ShardId(1)).replica), (1, 10));
    }
}
