//! The members of a cluster as a grid (journal/decisions/routing.md).
//!
//! The members of a failure domain are consecutive, so they fill whole planes. A message changes its plane only once,
//! so its relays are in the domain of its source or of its destination, except in the planes that two domains share.
//!
//! A node's neighbours differ from it in one coordinate. Each leg of a message corrects one coordinate. Every node
//! decides only the next leg, so nodes with different versions of the cluster map need not agree on the grid.

use meshvm_protocol::NodeId;
use rustc_hash::FxHashMap;

/// With 1, 2 or 4 consecutive ids per host, the nodes of a host have their neighbours on the same hosts.
const WIDTH_MULTIPLE: usize = 4;

#[derive(Default)]
pub(super) struct Grid {
    members: Vec<NodeId>,
    indexes: FxHashMap<NodeId, usize>,
    /// The stride and the length of each dimension.
    dimensions: Vec<(usize, usize)>,
}

impl Grid {
    pub(super) fn new(members: Vec<NodeId>, dimension_count: u32) -> Self {
        let (mut dimensions, mut stride) = (Vec::new(), 1);
        for remaining_count in (1..=dimension_count).rev() {
            let lengths = (1usize..).filter(|length| stride > 1 || length.is_multiple_of(WIDTH_MULTIPLE));
            let mut lengths = lengths.skip_while(|length| stride * length.pow(remaining_count) < members.len());
            let length = lengths.next().expect("the range is unbounded");
            dimensions.push((stride, length));
            stride *= length;
        }
        Self { indexes: members.iter().copied().zip(0..).collect(), members, dimensions }
    }

    pub(super) fn len(&self) -> usize {
        self.members.len()
    }

    pub(super) fn count_dimensions(&self) -> usize {
        self.dimensions.len()
    }

    /// For each dimension in which the two nodes differ: its stride, its length, the index at which the line through
    /// `node` starts, and the coordinate of `destination`. Empty unless both are members.
    fn iter_differences(&self, node: NodeId, destination: NodeId) -> impl Iterator<Item = [usize; 4]> {
        let indexes = self.indexes.get(&node).zip(self.indexes.get(&destination));
        self.dimensions.iter().filter_map(move |&(stride, length)| {
            let (own_index, index) = indexes?;
            let (own_coordinate, coordinate) = (own_index / stride % length, index / stride % length);
            (own_coordinate != coordinate).then(|| [stride, length, own_index - own_coordinate * stride, coordinate])
        })
    }

    /// Returns the dimension in which `node` and `peer` are neighbours, if they are.
    pub(super) fn find_dimension(&self, node: NodeId, peer: NodeId) -> Option<usize> {
        let mut differences = self.iter_differences(node, peer);
        let ([stride, ..], None) = (differences.next()?, differences.next()) else { return None };
        self.dimensions.iter().position(|dimension| dimension.0 == stride)
    }

    /// The neighbours of `node` that are one leg closer to `destination`, the preferred one first.
    pub(super) fn iter_next_nodes(&self, node: NodeId, destination: NodeId) -> impl Iterator<Item = NodeId> {
        let differences = self.iter_differences(node, destination);
        differences.filter_map(|[stride, _, start, coordinate]| self.members.get(start + coordinate * stride).copied())
    }

    /// Whether `node` is on a shortest path from `source` to `destination`, or is one of the two.
    pub(super) fn is_on_path(&self, node: NodeId, source: NodeId, destination: NodeId) -> bool {
        let [Some(&index), Some(&first), Some(&last)] = [node, source, destination].map(|id| self.indexes.get(&id))
        else {
            return node == destination;
        };
        self.dimensions.iter().all(|&(stride, length)| {
            [first, last].iter().any(|end_index| end_index / stride % length == index / stride % length)
        })
    }

    /// The nodes that a broadcast reaches from `node` over the first `dimension_count` dimensions. Any of them can spread it.
    pub(super) fn get_block(&self, node: NodeId, dimension_count: u8) -> &[NodeId] {
        let (index, (size, _)) = (self.indexes[&node], self.dimensions[usize::from(dimension_count)]);
        self.members.chunks(size).nth(index / size).expect("the index is that of a member")
    }

    /// For each dimension, the other nodes of the line through `node`.
    pub(super) fn list_lines(&self, node: NodeId) -> Vec<Vec<NodeId>> {
        let Some(&index) = self.indexes.get(&node) else { return Vec::new() };
        let list_line = |&(stride, length): &(usize, usize)| {
            let line = self.members[index - index / stride % length * stride..].iter().step_by(stride).take(length);
            line.copied().filter(|&other| other != node).collect()
        };
        self.dimensions.iter().map(list_line).collect()
    }

    /// The nodes to which `node` passes a broadcast that it must spread over its first `dimension_count` dimensions,
    /// each with the number of dimensions that are left to it.
    pub(super) fn list_broadcast_targets(&self, node: NodeId, dimension_count: u8) -> Vec<(NodeId, u8)> {
        let Some(&own_index) = self.indexes.get(&node) else { return Vec::new() };
        let mut targets = Vec::new();
        for (dimension, &(stride, length)) in (0..dimension_count).zip(&self.dimensions) {
            let start = own_index - own_index / stride % length * stride;
            for index in (0..length).map(|coordinate| start + coordinate * stride).filter(|&index| index != own_index) {
                // The last row may be incomplete.
                let target = self.members.get(index).or(self.members.get(index - index % stride));
                targets.extend(target.map(|&target| (target, dimension)));
            }
        }
        targets
    }

    /// The other nodes of the lines that lead from `node` toward `destination`, from a position that `turn` selects.
    /// Then all other members, since a line may have no third node.
    pub(super) fn iter_detours(&self, node: NodeId, destination: NodeId, turn: usize) -> impl Iterator<Item = NodeId> {
        let indexes = self.iter_differences(node, destination).flat_map(move |[stride, length, start, _]| {
            (0..length).map(move |offset| start + (turn + offset) % length * stride)
        });
        let all_indexes = (0..self.len()).map(move |offset| (turn + offset) % self.len());
        let nodes = indexes.chain(all_indexes).filter_map(|index| self.members.get(index).copied());
        nodes.filter(move |&other| other != node && other != destination)
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    impl Grid {
        /// Returns the first two nodes of each line.
        pub(crate) fn list_first_legs(&self) -> Vec<[NodeId; 2]> {
            let list_legs = |&(stride, length): &(usize, usize)| {
                let starts = (0..self.len()).step_by(stride * length).flat_map(move |base| base..base + stride);
                starts.filter_map(move |start| {
                    self.members.get(start + stride).map(|&second| [self.members[start], second])
                })
            };
            self.dimensions.iter().flat_map(list_legs).collect()
        }
    }

    #[test]
    fn every_pair_is_connected_in_one_leg_per_dimension_through_few_neighbours() {
        let is_kept = |id: &u32| !id.is_multiple_of(7) && !(100..300).contains(id);
        let consecutive = [3, 17, 64, 401].map(|node_count| (1..=node_count).collect::<Vec<_>>());
        for ids in consecutive.into_iter().chain([(1..=500).filter(is_kept).chain(9000..9010).collect()]) {
            let members: Vec<_> = ids.into_iter().map(NodeId).collect();
            for dimension_count in 1..=3 {
                let grid = Grid::new(members.clone(), dimension_count);
                let advance = |node, destination| grid.iter_next_nodes(node, destination).next().unwrap_or(node);
                let side = (members.len() as f64).powf(1.0 / f64::from(dimension_count)) as usize;
                for &source in &members {
                    for &destination in &members {
                        assert_eq!(
                            (0..dimension_count).fold(source, |node, _| advance(node, destination)),
                            destination
                        );
                    }
                    let (mut pending, mut reached) = (vec![(source, u8::MAX)], Vec::new());
                    while let Some((node, remaining_count)) = pending.pop() {
                        reached.push(node);
                        pending.extend(grid.list_broadcast_targets(node, remaining_count));
                    }
                    reached.sort_unstable();
                    assert_eq!(reached, members, "the broadcast of {source}");
                    let neighbours: BTreeSet<_> =
                        members.iter().flat_map(|&destination| grid.iter_next_nodes(source, destination)).collect();
                    assert!(neighbours.len() <= dimension_count as usize * side + WIDTH_MULTIPLE);
                }
            }
        }
    }

    #[test]
    fn a_detour_stays_in_the_line_and_a_removed_node_has_no_path() {
        let grid = Grid::new((1..=16).map(NodeId).collect(), 2);
        assert_eq!(Vec::from_iter(grid.iter_detours(NodeId(2), NodeId(10), 0).take(2)), [NodeId(6), NodeId(14)]);
        assert_eq!(Vec::from_iter(grid.iter_detours(NodeId(2), NodeId(3), 1).take(2)), [NodeId(4), NodeId(1)]);
        let later_detours = grid.iter_detours(NodeId(2), NodeId(10), 0).skip(2).map(|node| node.0);
        assert!(later_detours.eq((1..=16).filter(|id| ![2, 10].contains(id))));
        assert_eq!(grid.iter_next_nodes(NodeId(1), NodeId(17)).count(), 0);
    }
}
