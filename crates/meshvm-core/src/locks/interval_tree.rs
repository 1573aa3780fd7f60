//! The owners of key ranges that may overlap: a treap in which each node knows the greatest end in its subtree.

use std::cmp::Ordering;
use std::ops::Range;

use twox_hash::XxHash3_64;

use super::Owner;
use super::access::OwnerSets;
use super::owner_set::OwnerSet;
use crate::store::Key;

type Subtree = Option<Box<Node>>;

struct Node {
    range: Range<Key>,
    owners: OwnerSet,
    /// Pseudorandom, and not less than that of a child.
    weight: u64,
    end_max: Key,
    children: [Subtree; 2],
}

impl Node {
    fn update_end_max(&mut self) {
        let ends = self.children.iter().flatten().map(|child| &child.end_max);
        self.end_max.clone_from(ends.fold(&self.range.end, Ord::max));
    }

    /// Returns the index of the child that would have `range`, or `None` if this node has it.
    fn choose_child(&self, range: &Range<Key>) -> Option<usize> {
        let order = (&range.start, &range.end).cmp(&(&self.range.start, &self.range.end));
        (order != Ordering::Equal).then_some(usize::from(order == Ordering::Greater))
    }
}

fn insert_owner(subtree: Subtree, range: Range<Key>, owner: Owner, weight: u64) -> Box<Node> {
    let Some(mut node) = subtree else {
        let (owners, end_max) = (OwnerSet::Inline(Some(owner)), range.end.clone());
        return Box::new(Node { range, owners, weight, end_max, children: [None, None] });
    };
    let Some(index) = node.choose_child(&range) else {
        node.owners.insert(owner);
        return node;
    };
    let mut child = insert_owner(node.children[index].take(), range, owner, weight);
    if child.weight > node.weight {
        node.children[index] = child.children[1 - index].take();
        node.update_end_max();
        child.children[1 - index] = Some(node);
        node = child;
    } else {
        node.children[index] = Some(child);
    }
    node.update_end_max();
    node
}

fn remove_owner(subtree: Subtree, range: &Range<Key>, owner: Owner) -> Subtree {
    let mut node = subtree.expect("the range is in the tree");
    if let Some(index) = node.choose_child(range) {
        node.children[index] = remove_owner(node.children[index].take(), range, owner);
        node.update_end_max();
    } else if node.owners.remove(owner) && node.owners.is_empty() {
        return join_subtrees(node.children);
    }
    Some(node)
}

fn join_subtrees(subtrees: [Subtree; 2]) -> Subtree {
    let mut root = match subtrees {
        [Some(mut left), Some(right)] if left.weight > right.weight => {
            left.children[1] = join_subtrees([left.children[1].take(), Some(right)]);
            left
        }
        [Some(left), Some(mut right)] => {
            right.children[0] = join_subtrees([Some(left), right.children[0].take()]);
            right
        }
        [left, right] => return left.or(right),
    };
    root.update_end_max();
    Some(root)
}

fn collect_owners<'a>(subtree: &'a Subtree, key: &Key, sets: &mut OwnerSets<'a>) {
    let Some(node) = subtree.as_ref().filter(|node| *key < node.end_max) else { return };
    collect_owners(&node.children[0], key, sets);
    if node.range.start <= *key {
        sets.extend((*key < node.range.end).then_some(&node.owners));
        collect_owners(&node.children[1], key, sets);
    }
}

#[derive(Default)]
pub(super) struct IntervalTree {
    root: Subtree,
    insertion_count: u64,
}

impl IntervalTree {
    pub(super) fn insert(&mut self, range: Range<Key>, owner: Owner) {
        self.insertion_count += 1;
        let weight = XxHash3_64::oneshot(&self.insertion_count.to_le_bytes());
        self.root = Some(insert_owner(self.root.take(), range, owner, weight));
    }

    pub(super) fn remove(&mut self, range: &Range<Key>, owner: Owner) {
        self.root = remove_owner(self.root.take(), range, owner);
    }

    /// Returns the owners of each range that contains `key`.
    pub(super) fn find_owners(&self, key: &Key) -> OwnerSets<'_> {
        let mut sets = OwnerSets::new();
        collect_owners(&self.root, key, &mut sets);
        sets
    }
}
