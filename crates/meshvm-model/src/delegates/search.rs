//! Breadth-first search over 64-bit fingerprints of the states.

use std::collections::VecDeque;
use std::hash::BuildHasher;

use super::protocol::Action;
use super::state::{Cluster, list_transfers, read_records, run_stop};
use super::{Model, Violation};

/// Checks the entries that the leader has appended since `previous`. Each of them can be committed.
fn check_log(previous: &Cluster, cluster: &Cluster) -> Result<(), Violation> {
    let [old_log, log] = [previous, cluster].map(|state| &state.leaders[state.epoch as usize].log);
    (old_log.len()..log.len()).try_for_each(|index| match log[index].run {
        Some(run) if list_transfers(&log[..index]) >> run.transfer & 1 == 1 => Err(Violation::ConsumedTwice),
        Some(run) if run != run_stop(read_records(&log[..index]), run.transfer) => Err(Violation::NotSerial),
        _ => Ok(()),
    })
}

/// The delegates are symmetric.
fn compute_fingerprint(mut cluster: Cluster) -> u64 {
    cluster.delegates.sort_unstable();
    rustc_hash::FxSeededState::with_seed(1).hash_one(cluster)
}

/// Returns the state count and, if a property fails, a shortest schedule that violates it.
pub fn search_states(model: &Model) -> (usize, Option<(Violation, Vec<Action>)>) {
    let mut indices = rustc_hash::FxHashMap::from_iter([(compute_fingerprint(Cluster::default()), 0)]);
    let (mut queue, mut parents) = (VecDeque::from([Cluster::default()]), vec![(0, 0)]);
    let (mut edges, mut edge_offsets, mut can_finish) = (Vec::<u32>::new(), vec![0], Vec::new());
    while let Some(cluster) = queue.pop_front() {
        let index = can_finish.len() as u32;
        can_finish.push(model.is_finished(&cluster));
        for (action, action_index) in model.list_actions(&cluster).into_iter().zip(0..) {
            let mut successor = cluster;
            if let Err(violation) =
                model.apply_action(&mut successor, action).and_then(|()| check_log(&cluster, &successor))
            {
                return (
                    parents.len(),
                    Some((violation, [replay_path(model, &parents, index).1, vec![action]].concat())),
                );
            }
            let successor_index = *indices.entry(compute_fingerprint(successor)).or_insert_with(|| {
                queue.push_back(successor);
                parents.push((index, action_index));
                parents.len() as u32 - 1
            });
            edges.extend(action.is_guaranteed().then_some(successor_index));
        }
        edge_offsets.push(edges.len());
    }
    let mut has_changed = true;
    while std::mem::take(&mut has_changed) {
        for (index, range) in edge_offsets.windows(2).enumerate().rev() {
            if !can_finish[index] && edges[range[0]..range[1]].iter().any(|&next| can_finish[next as usize]) {
                (can_finish[index], has_changed) = (true, true);
            }
        }
    }
    let stuck_index = can_finish.iter().position(|can_finish| !can_finish);
    (parents.len(), stuck_index.map(|index| (Violation::Stuck, replay_path(model, &parents, index as u32).1)))
}

/// Returns state `index` and its schedule. `parents` has each state's predecessor and the index of the action.
fn replay_path(model: &Model, parents: &[(u32, u8)], index: u32) -> (Cluster, Vec<Action>) {
    if index == 0 {
        return Default::default();
    }
    let (parent, action_index) = parents[index as usize];
    let (mut cluster, mut schedule) = replay_path(model, parents, parent);
    let action = model.list_actions(&cluster)[action_index as usize];
    model.apply_action(&mut cluster, action).expect("the search has applied this action without a violation");
    schedule.push(action);
    (cluster, schedule)
}
