//! The latest links of a table, whose values are in the log.
//!
//! Most links are deleted within seconds and never read. So they are appended to a sorted list, and get a key in the memtable
//! only when a checkpoint stores them or a snapshot sends them (journal/decisions/leader-path.md).

use super::{LinkId, Value};

#[derive(Clone, Default)]
pub(super) struct RecentLinks {
    /// The first `sorted_count` are in order, and the others are of the entry that is being applied. `None` is a deleted link.
    links: Vec<(LinkId, Option<Value>)>,
    sorted_count: usize,
    deleted_count: usize,
    /// Follows the last deletion, which is often just before the next one.
    next_position: usize,
}

/// How far a deletion looks beyond the previous one before it searches the whole list.
const NEARBY_COUNT: usize = 16;

impl RecentLinks {
    /// `id` must be of a later entry than all sorted links.
    pub(super) fn push_link(&mut self, id: LinkId, value: Value) {
        self.links.push((id, Some(value)));
    }

    /// Makes the pushed links visible, and frees the deleted ones if they are the majority.
    pub(super) fn finish_entry(&mut self) {
        self.links[self.sorted_count..].sort_unstable_by_key(|(id, _)| *id);
        if 2 * self.deleted_count > self.links.len() {
            self.links.retain(|(_, value)| value.is_some());
            self.links.shrink_to(2 * self.links.len());
            (self.deleted_count, self.next_position) = (0, 0);
        }
        self.sorted_count = self.links.len();
    }

    /// Returns the position of the first link that is not less than `first_id`.
    fn find_position(&self, first_id: LinkId) -> usize {
        self.links[..self.sorted_count].partition_point(|(id, _)| *id < first_id)
    }

    /// Returns `false` if the list has no such link.
    pub(super) fn delete_link(&mut self, id: LinkId) -> bool {
        let mut nearby = self.links[self.next_position..self.sorted_count].iter().take(NEARBY_COUNT);
        let offset = nearby.position(|(other, _)| *other == id);
        let position = offset.map_or_else(|| self.find_position(id), |offset| self.next_position + offset);
        let link = self.links[..self.sorted_count].get_mut(position).filter(|(other, _)| *other == id);
        let is_deleted = link.and_then(|(_, value)| value.take()).is_some();
        if is_deleted {
            (self.deleted_count, self.next_position) = (self.deleted_count + 1, position + 1);
        }
        is_deleted
    }

    pub(super) fn get_link(&self, id: LinkId) -> Option<&Value> {
        let (other, value) = self.links[..self.sorted_count].get(self.find_position(id))?;
        value.as_ref().filter(|_| *other == id)
    }

    /// Iterates in order over the links that are not less than `first_id`.
    pub(super) fn iter_from(&self, first_id: LinkId) -> impl Iterator<Item = (LinkId, &Value)> {
        let links = &self.links[self.find_position(first_id)..self.sorted_count];
        links.iter().filter_map(|(id, value)| Some((*id, value.as_ref()?)))
    }

    /// Removes and returns the first links, so that at most `count_max` remain, and `may_remain` holds for each of those.
    pub(super) fn take_first_links(
        &mut self,
        count_max: usize,
        may_remain: impl Fn(&Value) -> bool,
    ) -> impl Iterator<Item = (LinkId, Value)> {
        let mut links = std::mem::take(self).links;
        links.retain(|(_, value)| value.is_some());
        let last_values = links.iter().rev().filter_map(|(_, value)| value.as_ref()).take(count_max);
        self.sorted_count = last_values.take_while(|value| may_remain(value)).count();
        self.links = links.split_off(links.len() - self.sorted_count);
        links.into_iter().filter_map(|(id, value)| Some((id, value?)))
    }

    /// The list may have twice the capacity that it needs. A link takes about as much once it is in the memtable.
    pub(super) fn memory_bytes(&self) -> usize {
        2 * size_of_val(&self.links[..])
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use meshvm_protocol::ShardId;
    use proptest::collection::{hash_set, vec};
    use proptest::prelude::*;
    use proptest::test_runner::RngSeed;

    use super::*;

    fn create_id(index: u64, serial: u64) -> LinkId {
        LinkId { index, home: ShardId(serial as u32 % 3), serial }
    }

    proptest! {
        #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), ..ProptestConfig::default() })]

        /// Each entry adds the links of some serials, and deletes some links of earlier entries.
        #[test]
        fn behaves_like_a_sorted_set(entries in vec((hash_set(0..12u64, 0..12), vec((1..4u64, 0..12u64), 0..40)), 0..20)) {
            let (mut links, mut expected) = (RecentLinks::default(), BTreeSet::new());
            for (index, (serials, deletions)) in (4..).zip(entries) {
                for id in serials.into_iter().map(|serial| create_id(index, serial)) {
                    links.push_link(id, [][..].into());
                    expected.insert(id);
                }
                for id in deletions.into_iter().map(|(age, serial)| create_id(index - age, serial)) {
                    prop_assert_eq!(links.get_link(id).is_some(), expected.contains(&id));
                    prop_assert_eq!(links.delete_link(id), expected.remove(&id));
                }
                links.finish_entry();
                let first_id = create_id(index - 1, 4);
                prop_assert!(links.iter_from(first_id).map(|(id, _)| id).eq(expected.range(first_id..).copied()));
                prop_assert!(links.links.len() <= 2 * expected.len());
            }
            let first_ids = Vec::from_iter(links.take_first_links(5, |_| true).map(|(id, _)| id));
            prop_assert_eq!(first_ids.len(), expected.len().saturating_sub(5));
            let other_ids = links.take_first_links(5, |_| false).map(|(id, _)| id);
            prop_assert!(first_ids.into_iter().chain(other_ids).eq(expected));
        }
    }
}
