//! Tells a cluster from an earlier one that had the same members, and therefore the same `ClusterId`.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::NodeId;

/// A Unix time in milliseconds, followed by random bits. A clock may be wrong, so the order of two ids proves nothing.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct FoundingId(#[serde(with = "postcard::fixint::le")] pub u64);

impl FoundingId {
    /// Of every cluster that was founded with disk format version 1 or 2.
    pub const UPGRADED: Self = Self(0);
    const RANDOM_BIT_COUNT: u32 = 22;

    pub fn from_process(start_time: Duration, boot_id: u64) -> Self {
        Self((start_time.as_millis() as u64) << Self::RANDOM_BIT_COUNT | (boot_id % (1 << Self::RANDOM_BIT_COUNT)))
    }

    fn format_time(self) -> String {
        let time = jiff::Timestamp::from_millisecond((self.0 >> Self::RANDOM_BIT_COUNT) as i64).ok();
        time.filter(|_| self != Self::UPGRADED).map_or("an unknown time".to_owned(), |time| format!("{time:.0}"))
    }
}

/// What a node reports to `cluster init` and `cluster recover`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum FoundingState {
    /// The node has a vote or a map of this founding, so it never takes another.
    Bound(FoundingId),
    /// The node is empty, and `cluster init` has given it this id.
    Initializing(FoundingId),
    /// The node is empty, and suggests this id for a new founding.
    Empty(FoundingId),
}

#[derive(Debug, thiserror::Error)]
#[error(
    "the data directories of node {} and node {} are from different runs of `cluster init`, whose clocks showed {} and {}; \
     decide which cluster to give up, and start its nodes on empty directories",
    .0[0].0, .0[1].0, .0[0].1.format_time(), .0[1].1.format_time()
)]
pub struct FoundingConflict(pub [(NodeId, FoundingId); 2]);

/// Returns the founding that the nodes have begun, or else the suggestion of the first one. So repeated and concurrent
/// commands select the same id.
pub fn select_founding(
    states: impl IntoIterator<Item = (NodeId, FoundingState)>,
) -> Result<Option<FoundingId>, FoundingConflict> {
    let (mut bound_nodes, mut initializing_id, mut suggested_id) = (Vec::new(), None, None);
    for (node, state) in states {
        match state {
            FoundingState::Bound(id) => bound_nodes.push((id, node)),
            FoundingState::Initializing(id) => initializing_id = initializing_id.or(Some(id)),
            FoundingState::Empty(id) => suggested_id = suggested_id.or(Some(id)),
        }
    }
    match (bound_nodes.iter().min(), bound_nodes.iter().max()) {
        (Some(&(first_id, first_node)), Some(&(last_id, last_node))) if first_id != last_id => {
            Err(FoundingConflict([(first_node, first_id), (last_node, last_id)]))
        }
        (bound_node, _) => Ok(bound_node.map(|&(id, _)| id).or(initializing_id).or(suggested_id)),
    }
}

#[test]
fn founding_that_has_begun_is_continued_unless_there_are_two() {
    use FoundingState::*;
    let [first, second, third] = [1, 2, 3].map(FoundingId);
    let select_id = |states: [FoundingState; 3]| select_founding((1..).map(NodeId).zip(states));
    assert_eq!(select_id([Empty(second), Empty(first), Empty(third)]).unwrap(), Some(second));
    assert_eq!(select_id([Empty(second), Initializing(first), Empty(third)]).unwrap(), Some(first));
    assert_eq!(select_id([Empty(second), Initializing(first), Bound(third)]).unwrap(), Some(third));
    let conflict = select_id([Bound(second), Bound(first), Empty(third)]).unwrap_err();
    assert_eq!(conflict.0, [(NodeId(2), first), (NodeId(1), second)]);
}
