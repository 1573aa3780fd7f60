//! A model of the moves of one hash range with one record, each from its owner to a new shard.
//!
//! The metadata shard commits versions of the map, and each leader learns them late. A shard is an atomic replicated log. A
//! failover, which may follow any step, loses the leader's memory, and the next leader may have any earlier map. Hops,
//! parts of the copy and reports arrive late and repeatedly.

use std::collections::BTreeSet;

use stateright::{Model, Property};

pub const RANGE_HAS_ONE_OWNER: &str = "at most one shard serves the range";
pub const OWNER_HAS_ALL_WRITES: &str = "the shard that serves the range has its last value";
pub const OWNER_HAS_HISTORY: &str = "the shard that serves the range has the writes of all programs, in commit order";
pub const HOP_RUNS_ONCE: &str = "the stop of a hop commits at most once";
pub const FENCED_WRITER_STORES_NOTHING: &str = "an import with a superseded epoch is refused";
const SHARD_COUNT: usize = 3;
const IMPORT: u8 = u8::MAX;

#[derive(Clone, Copy, Debug)]
pub struct RangeMoveModel {
    /// For each program, whether it is atomic.
    pub programs: &'static [bool],
    /// The total number of failovers, timeouts of a freeze and cancellations.
    pub fault_count_max: u8,
    pub has_importer: bool,
    pub defect: Option<RangeMoveDefect>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RangeMoveDefect {
    /// The source serves until it learns of the switch.
    NoFreeze,
    /// The source reports its freeze without committing the map's version, so its next leader may have an earlier map.
    NoFenceBeforeReport,
    /// The same before the copy, so its next leader may omit an import from the history.
    NoFenceBeforeCopy,
    /// The source sends its writer epochs before that commit, so a late acknowledgement of them counts for a later leader.
    NoFenceBeforeEpochs,
    /// The source reports while an atomic program holds a lock.
    NoWaitForLocks,
    /// The source reports before the target has the end of its history.
    NoWaitForRemainder,
    /// The target applies a part whatever its position.
    NoPositionCheck,
    /// The report of an earlier freeze counts.
    NoReportVersion,
    /// The target serves before the switch.
    EarlyAdoption,
    /// The sender offers an unacknowledged transfer to the new owner.
    ReaddressedHop,
    /// A former owner leaves late hops in its inbox.
    NoForwarding,
    HistoryNotCopied,
    WriterEpochNotCopied,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Map {
    owner: usize,
    target: Option<usize>,
    is_frozen: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Shard {
    /// The number of writes that the record reflects.
    value: u8,
    history: Vec<u8>,
    /// The atomic program whose write is provisional.
    lock: Option<u8>,
    /// The least map version with which a leader may start.
    fence: usize,
    is_writer_fenced: bool,
    /// As a target: 0, or 1 plus the length of the source's history that it has.
    position: usize,
    /// In the leader's memory.
    map_version: usize,
    /// In the leader's memory: the position that the target has acknowledged.
    acknowledged_position: usize,
    /// In the leader's memory: the freeze whose writer epochs the target has acknowledged.
    acknowledged_freeze: Option<usize>,
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Part {
    source: usize,
    target: usize,
    value: u8,
    history: Vec<u8>,
    /// From a frozen source: its map version, and whether the writer is fenced.
    freeze: Option<(usize, bool)>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct RangeMoveState {
    maps: Vec<Map>,
    next_shard: usize,
    shards: [Shard; SHARD_COUNT],
    /// The shards that have not consumed the transfer of a program, as (program, shard).
    offers: BTreeSet<(u8, usize)>,
    launched_count: u8,
    /// The last two that were sent.
    parts: Vec<Part>,
    /// The map version of the last report of a completed freeze.
    report: Option<usize>,
    fault_count: u8,
    /// All committed writes.
    writes: Vec<u8>,
    is_writer_fenced: bool,
    has_fenced_import: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RangeMoveAction {
    /// The sender of the hop has this map version.
    Launch(usize),
    Readdress(u8, usize),
    Consume(u8, usize),
    Release(usize),
    Import(usize),
    FenceWriter(usize),
    BeginMove,
    Freeze,
    Switch,
    Unfreeze,
    Cancel,
    LearnMap(usize),
    CommitFence(usize),
    SendPart(usize),
    DeliverPart(usize),
    Report(usize),
    /// A shard, and the map version of its next leader.
    Failover(usize, usize),
}

impl RangeMoveAction {
    pub fn is_protocol_step(&self) -> bool {
        !matches!(self, Self::Cancel | Self::Failover(..) | Self::Unfreeze)
    }
}

impl RangeMoveState {
    fn get_map(&self) -> Map {
        *self.maps.last().expect("the first map exists")
    }

    fn get_leader_map(&self, shard: usize) -> Map {
        self.maps[self.shards[shard].map_version]
    }

    fn commit_write(&mut self, shard: usize, writer: u8) {
        let has_history = writer != IMPORT || self.get_leader_map(shard).target.is_some();
        self.shards[shard].value += 1;
        self.shards[shard].history.extend(has_history.then_some(writer));
        self.writes.push(writer);
    }

    pub fn is_finished(&self) -> bool {
        self.offers.is_empty()
            && self.get_map().target.is_none()
            && self.shards.iter().all(|shard| shard.lock.is_none())
    }
}

impl RangeMoveModel {
    fn has_defect(&self, defect: RangeMoveDefect) -> bool {
        self.defect == Some(defect)
    }

    fn is_serving(&self, state: &RangeMoveState, shard: usize) -> bool {
        let map = state.get_leader_map(shard);
        (map.owner == shard && (!map.is_frozen || self.has_defect(RangeMoveDefect::NoFreeze)))
            || (map.target == Some(shard) && map.is_frozen && self.has_defect(RangeMoveDefect::EarlyAdoption))
    }

    fn iter_serving_shards<'a>(&'a self, state: &'a RangeMoveState) -> impl Iterator<Item = &'a Shard> {
        (0..SHARD_COUNT).filter(|&shard| self.is_serving(state, shard)).map(|shard| &state.shards[shard])
    }

    fn consume_hop(&self, state: &mut RangeMoveState, program: u8, shard: usize) -> Option<()> {
        let owner = state.get_leader_map(shard).owner;
        if self.is_serving(state, shard) && state.shards[shard].lock.is_none() {
            match self.programs[usize::from(program)] {
                true => state.shards[shard].lock = Some(program),
                false => state.commit_write(shard, program),
            }
        } else if owner > shard && !self.has_defect(RangeMoveDefect::NoForwarding) {
            state.offers.insert((program, owner));
        } else {
            return None;
        }
        state.offers.remove(&(program, shard));
        Some(())
    }

    fn send_part(&self, state: &mut RangeMoveState, source: usize) -> Option<()> {
        let (map, shard) = (state.get_leader_map(source), &state.shards[source]);
        let target = map.target.filter(|_| map.owner == source)?;
        if state.maps[shard.fence].target != map.target && !self.has_defect(RangeMoveDefect::NoFenceBeforeCopy) {
            return None;
        }
        let is_fenced = shard.fence == shard.map_version
            || self.has_defect(RangeMoveDefect::NoFenceBeforeEpochs)
            || self.has_defect(RangeMoveDefect::NoFenceBeforeReport);
        let freeze = (map.is_frozen && is_fenced).then_some((shard.map_version, shard.is_writer_fenced));
        let part = Part { source, target, value: shard.value, history: shard.history.clone(), freeze };
        if state.parts.contains(&part) {
            return None;
        }
        state.parts = state.parts.pop().into_iter().chain([part]).collect();
        Some(())
    }

    /// The acknowledgement only raises a lower bound, so its delay is not modelled.
    fn deliver_part(&self, state: &mut RangeMoveState, part: &Part) {
        use RangeMoveDefect::*;
        let (target, position) = (&mut state.shards[part.target], 1 + part.history.len());
        if position > target.position || self.has_defect(NoPositionCheck) {
            (target.position, target.value) = (position, part.value);
            if !self.has_defect(HistoryNotCopied) {
                target.history = part.history.clone();
            }
        }
        target.is_writer_fenced |=
            part.freeze.is_some_and(|(_, is_fenced)| is_fenced) && !self.has_defect(WriterEpochNotCopied);
        let position = target.position;
        if state.get_leader_map(part.source).target == Some(part.target) {
            let source = &mut state.shards[part.source];
            source.acknowledged_position = source.acknowledged_position.max(position);
            source.acknowledged_freeze = source.acknowledged_freeze.max(part.freeze.map(|(version, _)| version));
        }
    }

    fn can_report(&self, state: &RangeMoveState, source: usize) -> bool {
        use RangeMoveDefect::*;
        let (map, shard) = (state.get_leader_map(source), &state.shards[source]);
        map.owner == source
            && shard.acknowledged_freeze == Some(shard.map_version)
            && (shard.fence == shard.map_version || self.has_defect(NoFenceBeforeReport))
            && (shard.lock.is_none() || self.has_defect(NoWaitForLocks))
            && (shard.acknowledged_position > shard.history.len() || self.has_defect(NoWaitForRemainder))
    }
}

impl Model for RangeMoveModel {
    type State = RangeMoveState;
    type Action = RangeMoveAction;

    fn init_states(&self) -> Vec<RangeMoveState> {
        vec![RangeMoveState { maps: vec![Map::default()], next_shard: 1, ..Default::default() }]
    }

    fn actions(&self, state: &RangeMoveState, actions: &mut Vec<RangeMoveAction>) {
        use RangeMoveAction::*;
        let (map, has_faults_left) = (state.get_map(), state.fault_count < self.fault_count_max);
        if usize::from(state.launched_count) < self.programs.len() {
            actions.extend((0..state.maps.len()).map(Launch));
        }
        for &(program, shard) in &state.offers {
            actions.push(Consume(program, shard));
            actions.extend(self.has_defect(RangeMoveDefect::ReaddressedHop).then_some(Readdress(program, map.owner)));
        }
        match map.target {
            None => actions.extend((state.next_shard < SHARD_COUNT).then_some(BeginMove)),
            Some(_) if map.is_frozen => actions.push(Switch),
            Some(_) => actions.push(Freeze),
        }
        actions.extend((has_faults_left && map.is_frozen).then_some(Unfreeze));
        actions.extend((has_faults_left && map.target.is_some()).then_some(Cancel));
        actions.extend((0..state.parts.len()).map(DeliverPart));
        for (index, shard) in state.shards.iter().enumerate().take(state.next_shard) {
            actions.extend([Release(index), LearnMap(index), CommitFence(index), SendPart(index), Report(index)]);
            if self.has_importer && self.is_serving(state, index) {
                actions.extend([Import(index), FenceWriter(index)]);
            }
            if has_faults_left {
                actions.extend((shard.fence..state.maps.len()).map(|version| Failover(index, version)));
            }
        }
    }

    fn next_state(&self, state: &RangeMoveState, action: RangeMoveAction) -> Option<RangeMoveState> {
        use RangeMoveAction::*;
        let (mut next, map, version) = (state.clone(), state.get_map(), state.maps.len() - 1);
        next.fault_count += u8::from(!action.is_protocol_step());
        match action {
            Launch(version) => {
                next.offers.insert((state.launched_count, state.maps[version].owner));
                next.launched_count += 1;
            }
            Readdress(program, shard) => _ = next.offers.insert((program, shard)),
            Consume(program, shard) => self.consume_hop(&mut next, program, shard)?,
            Release(shard) => {
                let program = next.shards[shard].lock.take()?;
                next.commit_write(shard, program);
            }
            Import(shard) => {
                let Shard { lock, is_writer_fenced, .. } = state.shards[shard];
                if lock.is_some() || is_writer_fenced || state.writes.contains(&IMPORT) {
                    return None;
                }
                next.has_fenced_import = state.is_writer_fenced;
                next.commit_write(shard, IMPORT);
            }
            FenceWriter(shard) => (next.is_writer_fenced, next.shards[shard].is_writer_fenced) = (true, true),
            BeginMove => {
                next.maps.push(Map { target: Some(state.next_shard), ..map });
                next.shards[state.next_shard].map_version = version + 1;
                next.shards[state.next_shard].fence = version + 1;
                next.next_shard += 1;
            }
            Freeze | Unfreeze => next.maps.push(Map { is_frozen: action == Freeze, ..map }),
            Switch => {
                let report = next.report.take()?;
                if report != version && !self.has_defect(RangeMoveDefect::NoReportVersion) {
                    return None;
                }
                next.maps.push(Map { owner: map.target?, target: None, is_frozen: false });
            }
            Cancel => next.maps.push(Map { owner: map.owner, target: None, is_frozen: false }),
            LearnMap(index) => {
                let shard = &mut next.shards[index];
                shard.map_version = version.min(shard.map_version + 1);
                if state.maps[shard.map_version].target != state.get_leader_map(index).target {
                    (shard.acknowledged_position, shard.acknowledged_freeze) = (0, None);
                }
            }
            CommitFence(index) => {
                let map = state.get_leader_map(index);
                map.target.filter(|_| map.owner == index)?;
                next.shards[index].fence = state.shards[index].map_version;
            }
            SendPart(source) => self.send_part(&mut next, source)?,
            DeliverPart(index) => self.deliver_part(&mut next, &state.parts[index]),
            Report(source) if self.can_report(state, source) => next.report = Some(state.shards[source].map_version),
            Report(_) => return None,
            Failover(index, version) => {
                let shard = &mut next.shards[index];
                (shard.map_version, shard.acknowledged_position, shard.acknowledged_freeze) = (version, 0, None);
            }
        }
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        fn list_programs(writes: &[u8]) -> Vec<u8> {
            writes.iter().copied().filter(|&writer| writer != IMPORT).collect()
        }
        vec![
            Property::<Self>::always(RANGE_HAS_ONE_OWNER, |model, state| model.iter_serving_shards(state).count() <= 1),
            Property::<Self>::always(OWNER_HAS_ALL_WRITES, |model, state| {
                model.iter_serving_shards(state).all(|shard| usize::from(shard.value) == state.writes.len())
            }),
            Property::<Self>::always(OWNER_HAS_HISTORY, |model, state| {
                model
                    .iter_serving_shards(state)
                    .all(|shard| list_programs(&shard.history) == list_programs(&state.writes))
            }),
            Property::<Self>::always(HOP_RUNS_ONCE, |_, state| {
                BTreeSet::from_iter(&state.writes).len() == state.writes.len()
            }),
            Property::<Self>::always(FENCED_WRITER_STORES_NOTHING, |_, state| !state.has_fenced_import),
            Property::<Self>::sometimes("a hop runs after a second move", |_, state| {
                state.get_map().owner == SHARD_COUNT - 1
                    && state.shards[1].position > 0
                    && state.shards[2].value > state.shards[1].value
                    && state.maps.iter().any(|map| map.owner == 1)
            }),
        ]
    }
}
