//! Checks that completion stays reachable. Stateright's `eventually` cannot, because retries make the graph cyclic.

use std::collections::HashMap;
use std::hash::Hash;
use std::rc::Rc;

use stateright::Model;

use crate::{Action, Cluster, CustodyModel};

/// Returns a reachable state from which no sequence of protocol steps finishes the program and collects all that it
/// stored.
pub fn find_stuck_state(model: &CustodyModel) -> Option<Cluster> {
    search_stuck_state(model, Action::is_protocol_step, Cluster::is_finished)
}

/// Returns a reachable state from which no sequence of protocol steps leads to a finished state.
pub fn search_stuck_state<M: Model<State: Clone + Eq + Hash>>(
    model: &M,
    is_protocol_step: fn(&M::Action) -> bool,
    is_finished: fn(&M::State) -> bool,
) -> Option<M::State> {
    let mut states: Vec<_> = model.init_states().into_iter().map(Rc::new).collect();
    let mut indices: HashMap<_, _> = states.iter().cloned().zip(0..).collect();
    let mut predecessors = vec![Vec::new(); states.len()];
    let mut index = 0;
    while let Some(state) = states.get(index).cloned() {
        for (action, successor) in model.next_steps(&state) {
            let successor_index = *indices.entry(Rc::new(successor)).or_insert_with_key(|successor| {
                states.push(successor.clone());
                predecessors.push(Vec::new());
                states.len() - 1
            });
            if is_protocol_step(&action) {
                predecessors[successor_index].push(index);
            }
        }
        index += 1;
    }

    let mut can_finish = vec![false; states.len()];
    let mut frontier: Vec<_> = (0..states.len()).filter(|&index| is_finished(&states[index])).collect();
    while let Some(index) = frontier.pop() {
        if !std::mem::replace(&mut can_finish[index], true) {
            frontier.append(&mut predecessors[index]);
        }
    }
    can_finish.iter().position(|can_finish| !can_finish).map(|index| M::State::clone(&states[index]))
}
