//! A model of one shard's founding by `cluster init`, and of the rejoin rule after restarts and disk losses.
//!
//! Three replicas run a reduced Raft, in which an append arrives together with its answer. The answers to a rejoin
//! query are given at different times, and a vote may be delayed.
//! Membership changes are left to `meshvm-sim`, and so is the replicated
//! index, which only stops more shards. A mark is confirmed only if the shard has lost nothing, so the search shows
//! that every loss is marked.

use stateright::{Model, Property, Representative};

pub const COMMITS_ARE_PERMANENT: &str = "no unmarked leader lacks a committed entry, or contradicts an earlier commit";
const REPLICA_COUNT: usize = 3;

/// A change to the protocol that the search must refute.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RejoinDefect {
    /// A replica needs the answer of only one peer.
    OneAnswer,
    /// A replica votes for a log that is behind what its peers have reported.
    NoFloor,
    /// A replica forgets its floor when it restarts.
    NoStoredFloor,
    /// A replica keeps the epoch on its disk.
    NoEpochAdoption,
    /// A replica goes on although two disks are blank.
    NoLossCount,
    /// Blank disks start a shard without `cluster init`, or on a delayed request to an earlier process.
    NoPermission,
    /// `cluster init` starts a shard although a replica has an entry.
    NoEntryCheck,
    /// `cluster init` is not refused by a cluster that has data.
    NoDataCheck,
    /// A candidate counts a vote that an earlier start of its replica has requested.
    NoVoteNonce,
    /// A vote does not carry the mark to the candidate.
    NoMarkInVote,
    /// An unconfirmed replica takes a confirmation from any peer, and not only from its leader.
    AnyPeerConfirms,
    /// A confirmed candidate stays so although it counts an unconfirmed vote.
    NoRevocationByVote,
    /// A starting replica takes a confirmation from one answer although another is unconfirmed.
    NoRevocationByAnswer,
    /// A new shard serves before every disk has an entry.
    EarlyFirstCommit,
}

/// The disk losses that the search injects.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum DiskLosses {
    /// A disk is wiped or rolled back only when the other replicas have caught up.
    WithinPromise,
    /// Any disks are wiped at any time. A rollback coincides with no other loss.
    BeyondPromise,
    /// Any disks are also rolled back at any time.
    Unrestricted,
}

#[derive(Clone, Copy, Debug)]
pub struct RejoinModel {
    pub epoch_max: u8,
    pub entry_count_max: u8,
    /// The total number of restarts, with or without a loss.
    pub fault_count_max: u8,
    pub disk_losses: DiskLosses,
    /// Whether a vote can arrive late.
    pub has_delayed_votes: bool,
    /// Whether overlapping restarts mark the shard. The audit cannot detect every loss, so only
    /// `DiskLosses::Unrestricted` may depend on that.
    pub has_marks: bool,
    /// Whether two disks may lose the first commit while `cluster init` runs. Commits then count only once every disk has
    /// had an entry, as in the core. Otherwise all count, which reaches the other cases within smaller bounds.
    pub has_founding_losses: bool,
    /// Whether a log can lose its end while a checkpoint keeps the later vote, floor and mark.
    pub has_checkpoints: bool,
    pub defect: Option<RejoinDefect>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Entry {
    epoch: u8,
    /// Unique among all entries.
    serial: u8,
}

/// The epoch and index of an entry.
type Position = (u8, u8);

#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Disk {
    is_founded: bool,
    epoch: u8,
    has_voted: bool,
    log: Vec<Entry>,
    floor: Position,
    /// What remains of `floor` after a restart. It omits the replica's own last entry.
    stored_floor: Position,
    mark: Mark,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Mark {
    generation: u8,
    confirmed_generation: u8,
}

impl Mark {
    fn is_unconfirmed(self) -> bool {
        self.generation > self.confirmed_generation
    }

    fn merge(&mut self, other: Self) {
        self.generation = self.generation.max(other.generation);
        self.confirmed_generation = self.confirmed_generation.max(other.confirmed_generation);
    }

    fn retain_unconfirmed(&mut self, input: Self) {
        if input.is_unconfirmed() && !self.is_unconfirmed() {
            self.confirmed_generation = input.confirmed_generation;
        }
    }
}

impl Disk {
    fn get_last_entry(&self) -> Position {
        self.log.last().map_or((0, 0), |entry| (entry.epoch, self.log.len() as u8))
    }

    fn get_position(&self) -> Position {
        self.get_last_entry().max(self.floor)
    }
}

/// What a starting replica has learned from the answers so far.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Answers {
    has_answered: [bool; REPLICA_COUNT],
    epoch: u8,
    position: Position,
    blank_count: u8,
    has_restarted_peer: bool,
    has_founding_peer: bool,
    mark: Mark,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Role {
    Rejoining(Answers),
    Follower,
    Candidate,
    Leader,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Loss {
    Wipe,
    Rollback,
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Replica {
    disk: Disk,
    role: Role,
    /// The epoch and the mark of a vote that is on its way to this replica.
    delayed_vote: Option<(u8, Mark)>,
    /// `cluster init` has told this process that the cluster is new.
    may_initialize: bool,
    /// For the fault rules only: what the disk has lost since the last completed rejoin.
    loss: Option<Loss>,
}

impl Replica {
    fn is_rejoining(&self) -> bool {
        matches!(self.role, Role::Rejoining(_))
    }

    fn is_founder(&self) -> bool {
        self.may_initialize && !self.disk.is_founded
    }

    fn has_caught_up(&self) -> bool {
        !self.is_rejoining() && self.disk.floor == (0, 0)
    }

    /// Returns `None` if the replica refuses.
    fn grant_vote(&mut self, candidate: &Disk) -> Option<()> {
        let is_complete = candidate.get_last_entry() >= self.disk.get_position();
        (is_complete && self.observe_epoch(candidate.epoch) && !self.disk.has_voted).then(|| self.disk.has_voted = true)
    }

    fn may_campaign(&self) -> bool {
        !self.is_rejoining() && self.disk.get_last_entry() >= self.disk.floor
    }

    /// Returns whether the replica takes messages of `epoch`.
    fn observe_epoch(&mut self, epoch: u8) -> bool {
        if self.is_rejoining() {
            return false;
        }
        if epoch > self.disk.epoch {
            (self.disk.epoch, self.disk.has_voted, self.role) = (epoch, false, Role::Follower);
        }
        epoch == self.disk.epoch
    }
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct RejoinCluster {
    replicas: [Replica; REPLICA_COUNT],
    /// `cluster init` has found no data, and has not exited.
    is_initializing: bool,
    entry_count: u8,
    fault_count: u8,
    /// For the properties only.
    committed: Vec<Entry>,
    has_contradiction: bool,
}

impl RejoinCluster {
    /// Whether all replicas have rejoined, and one of them can win an election.
    pub fn can_elect_leader(&self) -> bool {
        let can_win = |candidate: &Replica| {
            let voters =
                self.replicas.iter().filter(|voter| candidate.disk.get_last_entry() >= voter.disk.get_position());
            candidate.may_campaign() && voters.count() >= 2
        };
        !self.replicas.iter().any(Replica::is_rejoining) && self.replicas.iter().any(can_win)
    }
}

impl Representative for RejoinCluster {
    /// The replicas are interchangeable, so the search sorts them.
    fn representative(&self) -> Self {
        let mut order: [usize; REPLICA_COUNT] = std::array::from_fn(|index| index);
        order.sort_by_key(|&index| &self.replicas[index]);
        let mut replicas = order.map(|index| self.replicas[index].clone());
        for replica in &mut replicas {
            if let Role::Rejoining(answers) = &mut replica.role {
                answers.has_answered = order.map(|index| answers.has_answered[index]);
            }
        }
        Self { replicas, committed: self.committed.clone(), ..*self }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RejoinAction {
    BeginInitialization,

    Answer {
        replica: usize,
        peer: usize,
    },
    EvaluateAnswers(usize),
    Campaign(usize),
    Vote {
        candidate: usize,
        peer: usize,
    },
    DelayVote {
        candidate: usize,
        peer: usize,
    },
    CountDelayedVote(usize),
    Propose(usize),
    /// The audit, or the operator, confirms the mark of a leader that has every commit.
    Confirm(usize),
    Replicate {
        leader: usize,
        peer: usize,
    },
    /// The command finishes, or is interrupted.
    EndInitialization,
    Restart(usize),
    Wipe(usize),
    /// Restarts with `entry_count` entries, and without any later vote or floor.
    RollBack {
        replica: usize,
        entry_count: usize,
    },
    /// Restarts with `entry_count` entries, and keeps the rest of the disk.
    LoseLogEnd {
        replica: usize,
        entry_count: usize,
    },
}

impl RejoinAction {
    pub fn is_protocol_step(&self) -> bool {
        use RejoinAction::*;
        !matches!(self, EndInitialization | Restart(_) | Wipe(_) | RollBack { .. } | LoseLogEnd { .. })
    }
}

impl RejoinModel {
    fn has_defect(&self, defect: RejoinDefect) -> bool {
        self.defect == Some(defect)
    }

    fn merge_peer_mark(&self, mark: &mut Mark, peer_mark: Mark) {
        let previous_mark = *mark;
        mark.merge(peer_mark);
        if !self.has_defect(RejoinDefect::AnyPeerConfirms) {
            mark.retain_unconfirmed(previous_mark);
        }
    }

    fn merge_answer_mark(&self, mark: &mut Mark, answer_mark: Mark) {
        if self.has_defect(RejoinDefect::NoRevocationByAnswer) {
            return mark.merge(answer_mark);
        }
        self.merge_peer_mark(mark, answer_mark);
        mark.retain_unconfirmed(answer_mark);
    }

    fn merge_vote_mark(&self, mark: &mut Mark, vote_mark: Mark) {
        if self.has_defect(RejoinDefect::NoMarkInVote) {
            return;
        }
        self.merge_peer_mark(mark, vote_mark);
        if !self.has_defect(RejoinDefect::NoRevocationByVote) {
            mark.retain_unconfirmed(vote_mark);
        }
    }

    /// The request carries the candidate's mark. Returns the mark of the vote, or `None` if `voter` refuses.
    fn request_vote(&self, candidate: &Disk, voter: &mut Replica) -> Option<Mark> {
        voter.grant_vote(candidate)?;
        self.merge_peer_mark(&mut voter.disk.mark, candidate.mark);
        Some(voter.disk.mark)
    }

    fn evaluate_answers(&self, replica: &mut Replica) -> Option<()> {
        let Role::Rejoining(answers) = replica.role else { return None };
        let answer_count = answers.has_answered.iter().filter(|&&has_answered| has_answered).count();
        (answer_count >= if self.has_defect(RejoinDefect::OneAnswer) { 1 } else { 2 }).then_some(())?;
        let is_founder = replica.is_founder();
        let disk = &mut replica.disk;
        let position = answers.position.max(disk.get_position());
        let has_quorum = answers.blank_count + u8::from(!disk.is_founded) < 2
            || (position.1 > 0 && self.has_defect(RejoinDefect::NoLossCount));
        let is_new = (replica.may_initialize || self.has_defect(RejoinDefect::NoPermission))
            && (position.1 == 0 || self.has_defect(RejoinDefect::NoEntryCheck));
        if !has_quorum && !is_new {
            replica.role = Role::Rejoining(Answers::default());
            return Some(());
        }
        if !self.has_defect(RejoinDefect::NoFloor) {
            disk.floor = position;
            if !self.has_defect(RejoinDefect::NoStoredFloor) {
                // Without checkpoints, the own last entry is lost only together with the floor, so storing it just merges states.
                disk.stored_floor =
                    if self.has_checkpoints { answers.position.max(disk.stored_floor) } else { position };
            }
        }
        if !self.has_defect(RejoinDefect::NoEpochAdoption) {
            (disk.epoch, disk.has_voted) = (disk.epoch.max(answers.epoch), true);
        }
        self.merge_answer_mark(&mut disk.mark, answers.mark);
        let has_overlap = match position.1 {
            0 => answers.has_restarted_peer && !is_founder,
            _ => answers.has_restarted_peer || answers.has_founding_peer,
        };
        disk.mark.generation += u8::from(has_overlap);
        (disk.is_founded, replica.role, replica.loss) = (true, Role::Follower, None);
        replica.may_initialize = false;
        Some(())
    }

    fn restart_replica(&self, cluster: &mut RejoinCluster, index: usize, loss: Option<Loss>) -> Option<()> {
        let mut others = (0..REPLICA_COUNT).filter(|&other| other != index).map(|other| &cluster.replicas[other]);
        let is_allowed = match (loss, self.disk_losses) {
            (None, _) | (_, DiskLosses::Unrestricted) => true,
            (_, DiskLosses::WithinPromise) => others.all(Replica::has_caught_up),
            (Some(Loss::Wipe), DiskLosses::BeyondPromise) => others.all(|other| other.loss != Some(Loss::Rollback)),
            (Some(Loss::Rollback), DiskLosses::BeyondPromise) => others.all(|other| other.loss.is_none()),
        };
        let replica = &mut cluster.replicas[index];
        (replica.role, replica.loss) = (Role::Rejoining(Answers::default()), loss.or(replica.loss));
        (replica.may_initialize, replica.disk.floor) = (false, replica.disk.stored_floor);
        replica.delayed_vote.take_if(|_| !self.has_defect(RejoinDefect::NoVoteNonce));
        cluster.fault_count += 1;
        // Until `cluster init` has ended, a shard that has lost even its first commit looks new to it.
        let first_commit = cluster.committed.first().map_or((0, 0), |entry| (entry.epoch, 1));
        let has_lost_everything = cluster.replicas.iter().all(|replica| replica.disk.get_position() < first_commit);
        let is_founding = cluster.is_initializing
            || cluster.replicas.iter().any(|replica| replica.may_initialize && replica.loss.is_some());
        let is_covered = self.has_founding_losses && usize::from(cluster.fault_count) < REPLICA_COUNT;
        (is_allowed && (is_covered || !(has_lost_everything && is_founding))).then_some(())
    }
}

fn count_vote(cluster: &mut RejoinCluster, index: usize) {
    let candidate = &mut cluster.replicas[index];
    (candidate.role, candidate.delayed_vote) = (Role::Leader, None);
    // A late winner may lack the commits of later epochs.
    let is_late = cluster.committed.last().is_some_and(|entry| entry.epoch > candidate.disk.epoch);
    cluster.has_contradiction |=
        !is_late && !candidate.disk.mark.is_unconfirmed() && !candidate.disk.log.starts_with(&cluster.committed);
}

/// The peer takes the leader's whole log, which commits it.
fn replicate_log(model: &RejoinModel, cluster: &mut RejoinCluster, leader: usize, peer: usize) -> Option<()> {
    let has_entry = |index: usize| index == peer || !cluster.replicas[index].disk.log.is_empty();
    let is_serving = !model.has_founding_losses
        || model.has_defect(RejoinDefect::EarlyFirstCommit)
        || !cluster.committed.is_empty()
        || (0..REPLICA_COUNT).all(has_entry);
    let [leader, peer] = cluster.replicas.get_disjoint_mut([leader, peer]).ok()?;
    let (epoch, last_entry) = (leader.disk.epoch, leader.disk.get_last_entry());
    (leader.role == Role::Leader && last_entry.0 == epoch && peer.observe_epoch(epoch)).then_some(())?;
    (peer.role, peer.disk.log) = (Role::Follower, leader.disk.log.clone());
    peer.disk.mark.merge(leader.disk.mark);
    peer.disk.mark.retain_unconfirmed(leader.disk.mark);
    model.merge_peer_mark(&mut leader.disk.mark, peer.disk.mark);
    let log = &leader.disk.log;
    cluster.has_contradiction |= !leader.disk.mark.is_unconfirmed()
        && !log.starts_with(&cluster.committed)
        && !cluster.committed.starts_with(log);
    if is_serving && log.starts_with(&cluster.committed) {
        cluster.committed = log.clone();
    }
    for disk in [&mut leader.disk, &mut peer.disk].into_iter().filter(|disk| last_entry >= disk.floor) {
        (disk.floor, disk.stored_floor) = Default::default();
    }
    Some(())
}

impl Model for RejoinModel {
    type State = RejoinCluster;
    type Action = RejoinAction;

    fn init_states(&self) -> Vec<RejoinCluster> {
        let role = Role::Rejoining(Answers::default());
        vec![RejoinCluster {
            replicas: std::array::from_fn(|_| Replica {
                disk: Disk::default(),
                role,
                delayed_vote: None,
                may_initialize: true,
                loss: None,
            }),
            is_initializing: true,
            entry_count: 0,
            fault_count: 0,
            committed: Vec::new(),
            has_contradiction: false,
        }]
    }

    fn actions(&self, cluster: &RejoinCluster, actions: &mut Vec<RejoinAction>) {
        use RejoinAction::*;
        // Until the first commit, the command can be repeated. From then on, other shards are taken to have data too.
        if cluster.is_initializing && !cluster.committed.is_empty() {
            actions.push(EndInitialization);
        } else if self.has_defect(RejoinDefect::NoDataCheck) {
            actions.push(BeginInitialization);
        }
        for (index, replica) in cluster.replicas.iter().enumerate() {
            let peers = (0..REPLICA_COUNT).filter(|&peer| peer != index);
            match replica.role {
                Role::Rejoining(answers) => {
                    let silent_peers = peers.filter(|&peer| !answers.has_answered[peer]);
                    actions.extend(silent_peers.map(|peer| Answer { replica: index, peer }));
                    actions.push(EvaluateAnswers(index));
                }
                Role::Follower => {}
                Role::Candidate => {
                    actions.extend(peers.clone().map(|peer| Vote { candidate: index, peer }));
                    actions.extend(
                        peers.filter(|_| self.has_delayed_votes).map(|peer| DelayVote { candidate: index, peer }),
                    );
                    actions.extend(
                        replica
                            .delayed_vote
                            .is_some_and(|(epoch, _)| epoch == replica.disk.epoch)
                            .then_some(CountDelayedVote(index)),
                    );
                }
                Role::Leader => {
                    actions.extend(peers.map(|peer| Replicate { leader: index, peer }));
                    actions.extend((cluster.entry_count < self.entry_count_max).then_some(Propose(index)));
                    actions.extend(replica.disk.mark.is_unconfirmed().then_some(Confirm(index)));
                }
            }
            if replica.may_campaign() && replica.role != Role::Leader && replica.disk.epoch < self.epoch_max {
                actions.push(Campaign(index));
            }
            if cluster.fault_count < self.fault_count_max {
                actions.extend([Restart(index), Wipe(index)]);
                let entry_counts = (0..=replica.disk.log.len()).filter(|_| replica.disk.is_founded);
                actions.extend(entry_counts.map(|entry_count| RollBack { replica: index, entry_count }));
                let entry_counts = (0..replica.disk.log.len()).filter(|_| self.has_checkpoints);
                actions.extend(entry_counts.map(|entry_count| LoseLogEnd { replica: index, entry_count }));
            }
        }
    }

    fn next_state(&self, previous: &RejoinCluster, action: RejoinAction) -> Option<RejoinCluster> {
        let mut cluster = previous.clone();
        let replicas = &mut cluster.replicas;
        match action {
            RejoinAction::BeginInitialization => cluster.is_initializing = true,
            RejoinAction::EndInitialization => cluster.is_initializing = false,

            RejoinAction::Answer { replica, peer } => {
                let Role::Rejoining(answers) = &mut replicas[replica].role else { return None };
                let disk = &previous.replicas[peer].disk;
                answers.has_answered[peer] = true;
                answers.epoch = answers.epoch.max(disk.epoch);
                answers.position = answers.position.max(disk.get_position());
                answers.blank_count += u8::from(!disk.is_founded);
                if self.has_marks {
                    let sender = &previous.replicas[peer];
                    answers.has_restarted_peer |= sender.is_rejoining() && !sender.is_founder();
                    answers.has_founding_peer |= sender.is_founder();
                    self.merge_answer_mark(&mut answers.mark, disk.mark);
                }
            }
            RejoinAction::EvaluateAnswers(index) => self.evaluate_answers(&mut replicas[index])?,
            RejoinAction::Campaign(index) => {
                let Replica { disk, role, .. } = &mut replicas[index];
                (disk.epoch, disk.has_voted, *role) = (disk.epoch + 1, true, Role::Candidate);
            }
            RejoinAction::Vote { candidate, peer } => {
                let mark = self.request_vote(&previous.replicas[candidate].disk, &mut replicas[peer])?;
                self.merge_vote_mark(&mut replicas[candidate].disk.mark, mark);
                count_vote(&mut cluster, candidate);
            }
            RejoinAction::DelayVote { candidate, peer } => {
                let mark = self.request_vote(&previous.replicas[candidate].disk, &mut replicas[peer])?;
                replicas[candidate].delayed_vote = Some((replicas[candidate].disk.epoch, mark));
            }
            RejoinAction::CountDelayedVote(index) => {
                let (_, mark) = replicas[index].delayed_vote?;
                self.merge_vote_mark(&mut replicas[index].disk.mark, mark);
                count_vote(&mut cluster, index);
            }
            RejoinAction::Confirm(index) => {
                let disk = &mut replicas[index].disk;
                (disk.log == cluster.committed && disk.get_last_entry().0 == disk.epoch).then_some(())?;
                disk.mark.confirmed_generation = disk.mark.generation;
            }
            RejoinAction::Propose(index) => {
                let disk = &mut replicas[index].disk;
                disk.log.push(Entry { epoch: disk.epoch, serial: cluster.entry_count });
                cluster.entry_count += 1;
            }
            RejoinAction::Replicate { leader, peer } => replicate_log(self, &mut cluster, leader, peer)?,
            RejoinAction::Restart(index) => self.restart_replica(&mut cluster, index, None)?,
            RejoinAction::Wipe(index) => {
                replicas[index].disk = Disk::default();
                self.restart_replica(&mut cluster, index, Some(Loss::Wipe))?;
            }
            RejoinAction::RollBack { replica, entry_count } => {
                let disk = &mut replicas[replica].disk;
                disk.log.truncate(entry_count);
                disk.mark = Mark::default();
                (disk.epoch, disk.has_voted, disk.stored_floor) = (disk.get_last_entry().0, false, (0, 0));
                self.restart_replica(&mut cluster, replica, Some(Loss::Rollback))?;
            }
            RejoinAction::LoseLogEnd { replica, entry_count } => {
                replicas[replica].disk.log.truncate(entry_count);
                self.restart_replica(&mut cluster, replica, Some(Loss::Rollback))?;
            }
        }
        // The command tells each process at once, which permits all that a later request would.
        for replica in cluster.replicas.iter_mut().filter(|replica| replica.is_rejoining()) {
            replica.may_initialize |= cluster.is_initializing;
        }
        Some(cluster)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(COMMITS_ARE_PERMANENT, |_, cluster: &RejoinCluster| !cluster.has_contradiction),
            Property::sometimes("a replica without the commit has only its floor", |_, cluster: &RejoinCluster| {
                let lacks_commit = |replica: &Replica| replica.disk.log.is_empty() && replica.disk.floor.1 > 0;
                cluster.fault_count > 0 && !cluster.committed.is_empty() && cluster.replicas.iter().any(lacks_commit)
            }),
            Property::sometimes("a commit precedes the third founder", |model: &Self, cluster: &RejoinCluster| {
                model.has_founding_losses
                    || (!cluster.committed.is_empty() && cluster.replicas.iter().any(|replica| replica.may_initialize))
            }),
        ]
    }
}
