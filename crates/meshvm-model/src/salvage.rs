//! A model of the entries that `cluster recover` applies from the one disk that a shard has left.
//!
//! Three voters replicate a log. A leader sends entries before it syncs them, and may lose them in a restart. A disk may be
//! the survivor at any time, and later events may then happen on the other two, so the properties hold for each disk in every state.

use stateright::{Model, Property};

pub const SALVAGE_CONTRADICTS_NO_COMMIT: &str = "a recovery applies no entry in place of a committed one";
pub const SALVAGE_KEEPS_REPORTED_ENTRIES: &str = "a recovery from either disk of a reported commit applies it";
const LATER_EPOCH_REPORTS: &str = "a second leader reports an entry";
const NODE_COUNT: usize = 3;

#[derive(Clone, Copy, Debug)]
pub struct SalvageModel {
    pub epoch_count: u8,
    pub log_length_max: usize,
    pub defect: Option<SalvageDefect>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SalvageDefect {
    WholeLogCounts,
    /// A follower applies only up to the commit index that it has logged.
    ReceivedEntriesIgnored,
    /// An entry counts although the follower has received it from a later leader.
    EarlierEpochCounts,
    ReportBeforeCommitRecord,
    /// A restarted leader votes without asking its peers for the entries that it has lost.
    NoRejoin,
}

/// The epoch of each entry.
type Log = Vec<u8>;

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Replica {
    epoch: u8,
    is_leader: bool,
    log: Log,
    synced_length: usize,
    committed_length: usize,
    /// What a recovery applies.
    salvageable_length: usize,
    floor: (u8, usize),
    /// The follower of the leader's last commit.
    quorum_peer: usize,
}

impl Replica {
    fn get_position(&self) -> (u8, usize) {
        (self.log.last().copied().unwrap_or(0), self.log.len())
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct SalvageCluster {
    replicas: [Replica; NODE_COUNT],
    committed: Log,
    /// By node, the end of the last reported commit that it was part of.
    reported_lengths: [usize; NODE_COUNT],
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SalvageAction {
    Propose,
    Sync,
    LogCommit,
    Report,
    Restart,
    ElectWith(usize),
    ReplicateTo(usize),
    CommitWith(usize),
}

impl Model for SalvageModel {
    type State = SalvageCluster;
    type Action = (usize, SalvageAction);

    fn init_states(&self) -> Vec<SalvageCluster> {
        vec![SalvageCluster::default()]
    }

    fn actions(&self, cluster: &SalvageCluster, actions: &mut Vec<Self::Action>) {
        use SalvageAction::*;
        for (node, replica) in cluster.replicas.iter().enumerate() {
            let peers = (0..NODE_COUNT).filter(|&peer| peer != node);
            actions.extend(peers.clone().map(|peer| (node, ElectWith(peer))));
            if replica.is_leader {
                let exchanges = peers.flat_map(|peer| [ReplicateTo(peer), CommitWith(peer)]);
                actions
                    .extend(exchanges.chain([Propose, Sync, LogCommit, Report, Restart]).map(|action| (node, action)));
            }
        }
    }

    fn next_state(&self, cluster: &SalvageCluster, (node, action): Self::Action) -> Option<SalvageCluster> {
        use SalvageAction::*;
        use SalvageDefect::*;
        let has_defect = |defect| self.defect == Some(defect);
        let (mut next, mut own) = (cluster.clone(), cluster.replicas[node].clone());
        let ends_in_own_epoch = own.log.last() == Some(&own.epoch);
        match action {
            Propose if own.log.len() == self.log_length_max => return None,
            Propose => own.log.push(own.epoch),
            Sync => own.synced_length = own.log.len(),
            LogCommit => own.salvageable_length = own.salvageable_length.max(own.committed_length),
            Report if own.salvageable_length < own.committed_length && !has_defect(ReportBeforeCommitRecord) => {
                return None;
            }
            Report => {
                for member in [node, own.quorum_peer] {
                    next.reported_lengths[member] = next.reported_lengths[member].max(own.committed_length);
                }
            }
            Restart => {
                own.log.truncate(own.synced_length);
                own.is_leader = false;
                for peer in (0..NODE_COUNT).filter(|&peer| peer != node && !has_defect(NoRejoin)) {
                    own.floor = own.floor.max(cluster.replicas[peer].get_position());
                }
            }
            ElectWith(peer) => {
                let voter = &mut next.replicas[peer];
                own.epoch = own.epoch.max(voter.epoch) + 1;
                if own.epoch > self.epoch_count
                    || own.get_position() < voter.get_position().max(voter.floor).max(own.floor)
                {
                    return None;
                }
                (voter.epoch, voter.is_leader, voter.synced_length) = (own.epoch, false, voter.log.len());
                (own.is_leader, own.synced_length, own.committed_length) = (true, own.log.len(), 0);
            }
            ReplicateTo(peer) => {
                let follower = &mut next.replicas[peer];
                if follower.epoch > own.epoch || follower.log.starts_with(&own.log) {
                    return None;
                }
                (follower.epoch, follower.is_leader) = (own.epoch, false);
                (follower.log, follower.synced_length) = (own.log.clone(), own.log.len());
                let has_quorum =
                    (ends_in_own_epoch || has_defect(EarlierEpochCounts)) && !has_defect(ReceivedEntriesIgnored);
                let length = if has_quorum { own.log.len() } else { own.committed_length };
                follower.salvageable_length = follower.salvageable_length.max(length);
            }
            CommitWith(peer) => {
                let follower = &cluster.replicas[peer];
                let length = own.synced_length.min(follower.log.len());
                let has_own_entry = |replica: &Replica| replica.log[..length].last() == Some(&own.epoch);
                if follower.epoch != own.epoch || !has_own_entry(follower) || !has_own_entry(&own) {
                    return None;
                }
                (own.committed_length, own.quorum_peer) = (length, peer);
                next.committed.extend(own.log[..length].iter().skip(cluster.committed.len()));
            }
        }
        next.replicas[node] = own;
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(SALVAGE_CONTRADICTS_NO_COMMIT, |model: &Self, cluster: &SalvageCluster| {
                cluster.replicas.iter().all(|replica| {
                    let is_whole = model.defect == Some(SalvageDefect::WholeLogCounts);
                    let length = if is_whole { replica.synced_length } else { replica.salvageable_length };
                    replica.log.iter().take(length).zip(&cluster.committed).all(|(own, committed)| own == committed)
                })
            }),
            Property::always(SALVAGE_KEEPS_REPORTED_ENTRIES, |_, cluster: &SalvageCluster| {
                cluster
                    .replicas
                    .iter()
                    .zip(cluster.reported_lengths)
                    .all(|(replica, length)| replica.salvageable_length >= length)
            }),
            Property::sometimes(LATER_EPOCH_REPORTS, |_, cluster: &SalvageCluster| {
                cluster.committed.starts_with(&[1, 2]) && cluster.reported_lengths.contains(&2)
            }),
        ]
    }
}
