//! A model of one node's disk, which may go back to any earlier state, and of the watermarks that a peer keeps of it.
//!
//! Each write belongs to one of two shards. A shard regains its lost writes, or gives them up, when it is confirmed.
//! Processes are ordered by their start, which admission establishes ([`crate::ReplacementModel`]). A peer that loses an
//! unlogged watermark equals one that has missed the heartbeat. Peers are independent, so one suffices.

use std::collections::BTreeMap;

use stateright::{Model, Property};

pub const WITNESSED_LOSS_IS_DETECTED: &str = "a disk without a write that a peer's watermark covers counts as old";
pub const CURRENT_DISK_IS_ACCEPTED: &str = "a disk that has lost nothing since it caught up does not count as old";

const SHARD_COUNT: usize = 2;
const OPEN_END: u8 = u8::MAX;

#[derive(Clone, Copy, Debug)]
pub struct WatermarkModel {
    pub process_count_max: u8,
    pub write_count_max: u8,
    pub defect: Option<WatermarkDefect>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum WatermarkDefect {
    /// A peer keeps only the watermark of the latest process.
    LatestProcessOnly,
    /// A disk that has caught up is still compared with the watermarks of earlier processes.
    NoSupersession,
    /// A process sends a watermark before its own record is durable.
    WatermarkBeforeSync,
    /// A watermark has the end of the log, not its synced position.
    UnsyncedPosition,
    /// A start does not record where the previous process has ended, so positions are reused unnoticed.
    NoEndPosition,
    SupersessionAfterOneShard,
    /// A replica counts as caught up while its shard is unconfirmed.
    SupersessionBeforeConfirmation,
    /// Peers drop earlier watermarks before the record that supersedes them is durable.
    SupersessionBeforeSync,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct DiskState {
    position: u8,
    /// By process.
    end_positions: BTreeMap<u8, u8>,
    caught_up_process: u8,
    /// Not visible to the protocol: the set of writes that the disk has, and whether it has gone back since it caught up.
    writes: u8,
    is_old: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
enum ShardPhase {
    #[default]
    Rejoining,
    Unconfirmed,
    Confirmed,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct PeerState {
    watermarks: BTreeMap<u8, u8>,
    /// Not visible to the protocol: the writes that were durable when a heartbeat for this peer was sent.
    witnessed_writes: u8,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct WatermarkState {
    process: u8,
    phases: [ShardPhase; SHARD_COUNT],
    /// With the unsynced records.
    disk: DiskState,
    synced_disk: DiskState,
    snapshot: DiskState,
    /// The set of durable writes of each shard.
    shard_writes: [u8; SHARD_COUNT],
    write_count: u8,
    peer: PeerState,
}

impl WatermarkState {
    fn is_judged_old(&self, defect: Option<WatermarkDefect>) -> bool {
        self.peer.watermarks.iter().any(|(process, position)| match self.disk.end_positions.get(process) {
            Some(end_position) => position > end_position.min(&self.disk.position),
            None => *process > self.disk.caught_up_process || defect == Some(WatermarkDefect::NoSupersession),
        })
    }
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum WatermarkAction {
    Rejoin(usize),
    Confirm(usize),
    Write(usize),
    Sync,
    SendHeartbeat,
    TakeSnapshot,
    LosePower,
    /// Also the loss of the disk, while the snapshot is that of the empty one.
    RollBack,
}

impl WatermarkModel {
    fn has_defect(&self, defect: WatermarkDefect) -> bool {
        self.defect == Some(defect)
    }

    fn start_process(&self, state: &mut WatermarkState) {
        (state.process, state.phases, state.disk) = (state.process + 1, Default::default(), state.synced_disk.clone());
        let disk = &mut state.disk;
        if let Some(end_position) = disk.end_positions.values_mut().find(|position| **position == OPEN_END)
            && !self.has_defect(WatermarkDefect::NoEndPosition)
        {
            *end_position = disk.position;
            disk.position += 1;
        }
    }

    fn log_history(&self, state: &mut WatermarkState) {
        let has_caught_up = |phase: &ShardPhase| match self.defect {
            Some(WatermarkDefect::SupersessionBeforeConfirmation) => *phase != ShardPhase::Rejoining,
            _ => *phase == ShardPhase::Confirmed,
        };
        let has_caught_up = match self.defect {
            Some(WatermarkDefect::SupersessionAfterOneShard) => state.phases.iter().any(has_caught_up),
            _ => state.phases.iter().all(has_caught_up),
        };
        let disk = &mut state.disk;
        disk.position += 1;
        disk.is_old &= state.phases != [ShardPhase::Confirmed; SHARD_COUNT];
        if has_caught_up {
            disk.caught_up_process = state.process;
            disk.end_positions.clear();
        }
        disk.end_positions.insert(state.process, OPEN_END);
    }

    fn send_heartbeat(&self, state: &mut WatermarkState) -> Option<()> {
        let select_disk = |defect| if self.has_defect(defect) { &state.disk } else { &state.synced_disk };
        select_disk(WatermarkDefect::WatermarkBeforeSync).end_positions.get(&state.process)?;
        let position = select_disk(WatermarkDefect::UnsyncedPosition).position;
        let has_caught_up = select_disk(WatermarkDefect::SupersessionBeforeSync).caught_up_process == state.process;
        let peer = &mut state.peer;
        if has_caught_up || self.has_defect(WatermarkDefect::LatestProcessOnly) {
            peer.watermarks.clear();
        }
        peer.watermarks.insert(state.process, position);
        peer.witnessed_writes |= state.synced_disk.writes;
        Some(())
    }
}

impl Model for WatermarkModel {
    type State = WatermarkState;
    type Action = WatermarkAction;

    fn init_states(&self) -> Vec<WatermarkState> {
        vec![WatermarkState { process: 1, ..WatermarkState::default() }]
    }

    fn actions(&self, state: &WatermarkState, actions: &mut Vec<WatermarkAction>) {
        use WatermarkAction::*;
        actions.extend([Sync, TakeSnapshot, SendHeartbeat]);
        actions.extend(state.phases.iter().enumerate().filter_map(|(shard, phase)| match phase {
            ShardPhase::Rejoining => Some(Rejoin(shard)),
            ShardPhase::Unconfirmed => Some(Confirm(shard)),
            ShardPhase::Confirmed => (state.write_count < self.write_count_max).then_some(Write(shard)),
        }));
        if state.process < self.process_count_max {
            actions.extend([LosePower, RollBack]);
        }
    }

    fn next_state(&self, state: &WatermarkState, action: WatermarkAction) -> Option<WatermarkState> {
        let mut next = state.clone();
        match action {
            WatermarkAction::Rejoin(shard) => {
                next.phases[shard] = ShardPhase::Unconfirmed;
                self.log_history(&mut next);
            }
            WatermarkAction::Confirm(shard) => {
                next.phases[shard] = ShardPhase::Confirmed;
                next.disk.writes |= state.shard_writes[shard];
                self.log_history(&mut next);
            }
            WatermarkAction::Write(shard) => {
                next.shard_writes[shard] |= 1 << state.write_count;
                next.disk.writes |= 1 << state.write_count;
                (next.write_count, next.disk.position) = (state.write_count + 1, state.disk.position + 1);
            }
            WatermarkAction::Sync => next.synced_disk = state.disk.clone(),
            WatermarkAction::SendHeartbeat => self.send_heartbeat(&mut next)?,
            WatermarkAction::TakeSnapshot => next.snapshot = state.synced_disk.clone(),
            WatermarkAction::LosePower => self.start_process(&mut next),
            WatermarkAction::RollBack => {
                next.synced_disk = DiskState { is_old: true, ..state.snapshot.clone() };
                self.start_process(&mut next);
            }
        }
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(WITNESSED_LOSS_IS_DETECTED, |model: &Self, state: &WatermarkState| {
                state.peer.witnessed_writes & !state.disk.writes == 0 || state.is_judged_old(model.defect)
            }),
            Property::always(CURRENT_DISK_IS_ACCEPTED, |model: &Self, state: &WatermarkState| {
                state.disk.is_old || !state.is_judged_old(model.defect)
            }),
            Property::sometimes("a peer has a superseded watermark", |_, state: &WatermarkState| {
                state.peer.watermarks.keys().any(|&process| process < state.synced_disk.caught_up_process)
            }),
        ]
    }
}
