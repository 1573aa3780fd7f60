//! Immutable sets of origins, indexed by the hash of their location. A copy shares the set of its source, and adding an
//! origin takes logarithmic time.
//!
//! A trie is zero if it is empty, one origin, or a tuple of the tries for each value of the next bits of the hash,
//! followed by the number of origins in them.

use crate::fault::{Result, new_corruption_error};
use crate::heap::Heap;
use crate::value::{Kind, Value};

const LEVEL_BITS: u32 = 2;
const CHILD_COUNT: usize = 1 << LEVEL_BITS;
const NODE_GAS: usize = 8;

/// Which of two origins with the same location remains.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Precedence {
    Source,
    /// The target's, unless only the source's is from an earlier stop.
    EarlierStop,
    /// The target's, unless only the source's is from this stop.
    CurrentStop,
}

fn get_child_index(location_hash: u64, depth: u32) -> Result<usize> {
    let bits = location_hash.checked_shr(depth * LEVEL_BITS).ok_or_else(new_corruption_error)?;
    Ok(bits as usize % CHILD_COUNT)
}

impl Heap {
    /// The origin in `trie` that has `location_hash`.
    pub(super) fn search_trie(&self, mut trie: Value, location_hash: u64) -> Result<Option<Value>> {
        let mut depth = 0;
        while trie.has_tag(Kind::Tuple) {
            self.charge(NODE_GAS)?;
            trie = self.read_fields::<CHILD_COUNT>(trie)?[get_child_index(location_hash, depth)?];
            depth += 1;
        }
        Ok((trie != Value::ZERO && self.read_location_hash(trie)? == location_hash).then_some(trie))
    }

    pub(super) fn count_origins(&self, trie: Value) -> Result<usize> {
        if !trie.has_tag(Kind::Tuple) {
            return Ok(usize::from(trie != Value::ZERO));
        }
        let [.., count] = self.read_fields::<{ CHILD_COUNT + 1 }>(trie)?;
        u32::try_from(count.to_usize()).map(|count| count as usize).map_err(|_| new_corruption_error())
    }

    /// The origins of `target` and `source`. `precedence` selects between two with the same location.
    pub(super) fn merge_tries(&mut self, target: Value, source: Value, precedence: Precedence) -> Result<Value> {
        self.merge_nodes(target, source, precedence, 0)
    }

    fn merge_nodes(&mut self, target: Value, source: Value, precedence: Precedence, depth: u32) -> Result<Value> {
        if target == Value::ZERO {
            return Ok(source);
        }
        if source == Value::ZERO || source == target {
            return Ok(target);
        }
        let are_leaves = !target.has_tag(Kind::Tuple) && !source.has_tag(Kind::Tuple);
        if are_leaves && self.read_location_hash(target)? == self.read_location_hash(source)? {
            let prefers_source = match precedence {
                Precedence::Source => true,
                Precedence::EarlierStop => self.is_from_earlier_stop(source) && !self.is_from_earlier_stop(target),
                Precedence::CurrentStop => self.is_from_earlier_stop(target) && !self.is_from_earlier_stop(source),
            };
            return Ok(if prefers_source { source } else { target });
        }
        let child_pairs = self.list_children(target, depth)?.into_iter().zip(self.list_children(source, depth)?);
        let (mut fields, mut origin_count) = ([Value::ZERO; CHILD_COUNT + 1], 0);
        for (child, (target_child, source_child)) in fields.iter_mut().zip(child_pairs) {
            *child = self.merge_nodes(target_child, source_child, precedence, depth + 1)?;
            origin_count += self.count_origins(*child)?;
        }
        fields[CHILD_COUNT] = Value::from_usize(origin_count);
        self.new_tuple(&fields)
    }

    /// A single origin counts as a node with one child.
    fn list_children(&self, node: Value, depth: u32) -> Result<[Value; CHILD_COUNT]> {
        self.charge(NODE_GAS)?;
        if node.has_tag(Kind::Tuple) {
            return if depth * LEVEL_BITS < u64::BITS { self.read_fields(node) } else { Err(new_corruption_error()) };
        }
        let mut children = [Value::ZERO; CHILD_COUNT];
        children[get_child_index(self.read_location_hash(node)?, depth)?] = node;
        Ok(children)
    }
}
