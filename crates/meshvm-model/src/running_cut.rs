//! A model of how a backup finds the state of a running program at the cut with clock 1.
//!
//! One program hops between two shards, and then sends its result home. Each shard has opened the cut, and reaches it by
//! the client's `Start` or by a transfer. A shard is an atomic log, so a new leader is the same as the old one.

use stateright::{Model, Property};

pub const BACKUP_HAS_THE_STATE_OF_ITS_CUT: &str =
    "the backup has exactly the transfer that follows the stops in its cut";
pub const SAVED_STATE_IS_REBUILDABLE: &str = "the links of the saved transfer exist when it is rebuilt";
const SHARD_COUNT: usize = 2;
/// The source and the destination of each transfer. The last one has the result.
const ROUTES: [(usize, usize); 4] = [(0, 1), (1, 1), (1, 0), (0, 0)];

#[derive(Clone, Copy, Debug)]
pub struct RunningCutModel {
    pub defect: Option<RunningCutDefect>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RunningCutDefect {
    /// A destination does not log what it consumes after the cut.
    NoLogAtDestination,
    /// The client does not ask the destination whether it has consumed an unacknowledged transfer.
    NoSelection,
    /// The client lists the logged transfers before it selects the unconsumed ones.
    EarlyListing,
    /// A source also lists the transfers that follow the cut.
    NoClockCheck,
    /// A shard collects links while the cut is open.
    NoPinnedLinks,
    /// A shard pins links only once it has reached the cut.
    LatePin,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Transfer {
    /// `None` until the stop that creates it.
    clock: Option<u8>,
    is_in_outbox: bool,
    has_link: bool,
    /// The clock of the destination when it consumed the transfer.
    consumption_clock: Option<u8>,
    is_logged: bool,
    is_listed: bool,
    is_saved: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Request {
    Start,
    ListUnacknowledged,
    SelectUnconsumed,
    ListConsumedLater,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct RunningCutState {
    clocks: [u8; SHARD_COUNT],
    transfers: [Transfer; ROUTES.len()],
    /// By shard, the number of the client's requests that it has answered.
    answer_counts: [usize; SHARD_COUNT],
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum RunningCutAction {
    Launch,
    /// These have the index of a transfer.
    Consume(usize),
    Acknowledge(usize),
    CollectLink(usize),
    /// The shard with this index answers the client's next request.
    Answer(usize),
}

impl RunningCutModel {
    fn list_requests(&self) -> [Request; 4] {
        use Request::*;
        match self.defect {
            Some(RunningCutDefect::EarlyListing) => [Start, ListUnacknowledged, ListConsumedLater, SelectUnconsumed],
            _ => [Start, ListUnacknowledged, SelectUnconsumed, ListConsumedLater],
        }
    }

    fn is_complete(&self, state: &RunningCutState) -> bool {
        state.answer_counts.iter().all(|&count| count == self.list_requests().len())
    }

    fn answer_request(&self, state: &mut RunningCutState, shard: usize) -> Option<()> {
        let index = state.answer_counts[shard];
        let request = *self.list_requests().get(index)?;
        // All shards have answered the first two rounds before any gets a request of the next.
        state.answer_counts.iter().all(|&count| count >= index.min(2)).then_some(())?;
        state.answer_counts[shard] += 1;
        state.clocks[shard] = 1;
        for (transfer, (source, destination)) in state.transfers.iter_mut().zip(ROUTES) {
            match request {
                Request::ListUnacknowledged if source == shard => {
                    let is_below_cut = transfer.clock == Some(0) || self.defect == Some(RunningCutDefect::NoClockCheck);
                    transfer.is_listed = transfer.is_in_outbox && is_below_cut;
                }
                Request::SelectUnconsumed if destination == shard && transfer.is_listed => {
                    transfer.is_saved |=
                        transfer.consumption_clock.is_none() || self.defect == Some(RunningCutDefect::NoSelection);
                }
                Request::ListConsumedLater if destination == shard => transfer.is_saved |= transfer.is_logged,
                _ => {}
            }
        }
        Some(())
    }
}

fn create_transfer(clock: u8) -> Transfer {
    Transfer { clock: Some(clock), is_in_outbox: true, has_link: true, ..Transfer::default() }
}

impl Model for RunningCutModel {
    type State = RunningCutState;
    type Action = RunningCutAction;

    fn init_states(&self) -> Vec<RunningCutState> {
        vec![RunningCutState::default()]
    }

    fn actions(&self, state: &RunningCutState, actions: &mut Vec<RunningCutAction>) {
        use RunningCutAction::*;
        // The rebuild may take any time, so the search goes on after the last answer.
        actions.extend(state.transfers[0].clock.is_none().then_some(Launch));
        actions.extend((0..ROUTES.len()).flat_map(|index| [Consume(index), Acknowledge(index), CollectLink(index)]));
        actions.extend((0..SHARD_COUNT).map(Answer));
    }

    fn next_state(&self, state: &RunningCutState, action: RunningCutAction) -> Option<RunningCutState> {
        use RunningCutDefect::*;
        let mut next = state.clone();
        match action {
            RunningCutAction::Launch => next.transfers[0] = create_transfer(state.clocks[ROUTES[0].0]),
            RunningCutAction::Consume(index) => {
                let transfer =
                    Some(&mut next.transfers[index]).filter(|transfer| transfer.consumption_clock.is_none())?;
                let clock = &mut next.clocks[ROUTES[index].1];
                *clock = transfer.clock?.max(*clock);
                transfer.consumption_clock = Some(*clock);
                transfer.is_logged = transfer.clock < Some(*clock) && self.defect != Some(NoLogAtDestination);
                if let Some(successor) = next.transfers.get_mut(index + 1) {
                    *successor = create_transfer(*clock);
                }
            }
            RunningCutAction::Acknowledge(index) => {
                state.transfers[index].consumption_clock?;
                next.transfers[index].is_in_outbox = false;
            }
            RunningCutAction::CollectLink(index) => {
                state.transfers[ROUTES.len() - 1].consumption_clock?;
                let is_pinned = match self.defect {
                    Some(NoPinnedLinks) => false,
                    Some(LatePin) if state.clocks[ROUTES[index].0] == 0 => false,
                    _ => state.transfers[index].clock == Some(0),
                };
                next.transfers[index].has_link &= is_pinned;
            }
            RunningCutAction::Answer(shard) => self.answer_request(&mut next, shard)?,
        }
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(BACKUP_HAS_THE_STATE_OF_ITS_CUT, |model: &Self, state: &RunningCutState| {
                let is_running =
                    |transfer: &Transfer| transfer.clock == Some(0) && transfer.consumption_clock != Some(0);
                !model.is_complete(state)
                    || state.transfers.iter().filter(|transfer| transfer.is_saved).count() <= 1
                        && state.transfers.iter().all(|transfer| transfer.is_saved == is_running(transfer))
            }),
            Property::always(SAVED_STATE_IS_REBUILDABLE, |_, state: &RunningCutState| {
                let chain_length =
                    state.transfers.iter().rposition(|transfer| transfer.is_saved).map_or(0, |index| index + 1);
                state.transfers[..chain_length].iter().all(|transfer| transfer.has_link)
            }),
            Property::sometimes("a result in transit is saved", |_, state: &RunningCutState| {
                state.transfers[ROUTES.len() - 1].is_saved
            }),
        ]
    }
}
