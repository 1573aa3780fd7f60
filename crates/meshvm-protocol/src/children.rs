//! The names of the children of `map_parallel`, and what a home tells about them.

use std::fmt;

use meshvm_vm::limits::CHILD_DEPTH_MAX;
use meshvm_vm::{Status, Usage};
use serde::{Deserialize, Serialize};

/// Names a child among those of its parent.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ChildPosition {
    /// Counts the parent's calls of `map_parallel`, from 0.
    pub call_index: u32,
    pub item_index: u32,
}

/// Names a program of a tree within its job. Its text is like `INV-7/0.12`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ProgramPath {
    /// The id of the program that a client has launched. All programs of its tree have its home.
    pub root_id: String,
    /// Empty for that program.
    pub positions: Vec<ChildPosition>,
}

impl ProgramPath {
    pub fn from_root(root_id: &str) -> Self {
        Self { root_id: root_id.to_owned(), positions: Vec::new() }
    }

    pub fn join(&self, position: ChildPosition) -> Self {
        Self { root_id: self.root_id.clone(), positions: [&self.positions[..], &[position]].concat() }
    }

    pub fn get_parent(&self) -> Option<Self> {
        Some(Self { root_id: self.root_id.clone(), positions: self.positions.split_last()?.1.to_vec() })
    }

    /// Yields the children that have the text `id`, the one with the longest `root_id` first.
    pub fn iter_readings(id: &str) -> impl Iterator<Item = Self> {
        let split_root = |path: &Self| {
            let (root_id, text) = path.root_id.rsplit_once('/')?;
            let (call_index, item_index) = text.split_once('.')?;
            let position = ChildPosition { call_index: call_index.parse().ok()?, item_index: item_index.parse().ok()? };
            Some(Self { root_id: root_id.to_owned(), positions: [&[position], &path.positions[..]].concat() })
        };
        std::iter::successors(Some(Self::from_root(id)), split_root).skip(1).take(CHILD_DEPTH_MAX)
    }
}

impl fmt::Display for ProgramPath {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&self.root_id)?;
        self.positions
            .iter()
            .try_for_each(|position| write!(formatter, "/{}.{}", position.call_index, position.item_index))
    }
}

/// The children of one call of `map_parallel`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ChildRange {
    pub parent: ProgramPath,
    pub call_index: u32,
    pub child_count: u32,
}

impl ChildRange {
    pub fn get_position(&self, item_index: u64) -> ChildPosition {
        ChildPosition { call_index: self.call_index, item_index: item_index as u32 }
    }

    pub fn get_child(&self, item_index: u64) -> ProgramPath {
        self.parent.join(self.get_position(item_index))
    }
}

/// A row of `TraceResponse::Children`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ChildSummary {
    pub position: ChildPosition,
    /// `None` until the home has the child's result.
    pub ending: Option<(Status, Usage)>,
    pub error_type: Option<String>,
    pub has_children: bool,
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_reading_of_an_id_has_that_text() {
        let list_roots = |id| {
            let readings = ProgramPath::iter_readings(id).inspect(|path| assert_eq!(path.to_string(), id));
            readings.map(|path| path.root_id).collect::<Vec<_>>()
        };
        assert_eq!(list_roots("a/b/1.2/0.30"), ["a/b/1.2", "a/b"]);
        assert_eq!(list_roots("/0.0/0.0/0.0/0.0/0.0").len(), CHILD_DEPTH_MAX);
        assert!(list_roots("a/1").is_empty() && list_roots("1.2").is_empty());
    }
}
