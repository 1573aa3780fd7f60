//! Immutable sets of origins, indexed by the hash of their location. A copy shares the set of its source, and adding an
//! origin takes logarithmic time.
//!
//! A trie is zero if it is empty, one origin, or a tuple of the tries for each value of the next bits of the hash.

use crate::fault::{Result, new_corruption_error};
use crate::heap::Heap;
use crate::value::{Kind, Value};

const LEVEL_BITS: u32 = 2;
const CHILD_COUNT: usize = 1 << LEVEL_BITS;
const NODE_GAS: usize = 8;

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

    /// The origins of `preferred`, and those of `other` with other locations.
    pub(super) fn merge_tries(&mut self, preferred: Value, other: Value) -> Result<Value> {
        self.merge_nodes(preferred, other, 0)
    }

    fn merge_nodes(&mut self, preferred: Value, other: Value, depth: u32) -> Result<Value> {
        if preferred == Value::ZERO {
            return Ok(other);
        }
        let are_leaves = !preferred.has_tag(Kind::Tuple) && !other.has_tag(Kind::Tuple);
        if other == Value::ZERO
            || other == preferred
            || (are_leaves && self.read_location_hash(preferred)? == self.read_location_hash(other)?)
        {
            return Ok(preferred);
        }
        let mut children = self.list_children(preferred, depth)?;
        for (child, other_child) in children.iter_mut().zip(self.list_children(other, depth)?) {
            *child = self.merge_nodes(*child, other_child, depth + 1)?;
        }
        self.new_tuple(&children)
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
