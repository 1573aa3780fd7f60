//! A model of the end of the log, with one sync per group commit.
//!
//! Node 0 leads, and replicates one entry. That entry is in group commit 1 of each disk. Group commit 2 is any later one, and on
//! the leader it has the commit record. The power then fails on all nodes. Of a sync in progress, the segment header and the
//! records persist independently. Any disks may also have a damaged group commit, or be empty.

use stateright::{Model, Property};

pub const INTACT_DISK_HAS_SYNCED_ENTRY: &str = "a disk that counts as intact has every entry that it has synced";
pub const SERVING_SHARD_HAS_RELEASED_ENTRY: &str = "a shard that serves without the operator has every released entry";
pub const REMAINING_DISKS_HAVE_RELEASED_ENTRY: &str =
    "two disks that `--without-node` accepts have every released entry";
pub const POWER_CUT_NEEDS_NO_OPERATOR: &str = "a power cut without damage needs no operator";
pub const INTACT_LEADER_SALVAGES_RELEASED_ENTRY: &str =
    "a recovery from the leader's intact disk applies a released entry";
const THREE_UNCERTAIN_DISKS_SERVE: &str = "three uncertain disks serve a released entry";
const NODE_COUNT: usize = 3;
const ENTRY_GROUP: u8 = 1;
const COMMIT_RECORD_GROUP: u8 = 2;

#[derive(Clone, Copy, Debug)]
pub struct LogTailModel {
    pub defect: Option<LogTailDefect>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum LogTailDefect {
    NoIntendedEnd,
    /// The start that cuts the log does not record the verdict, so the next start finds an intact disk.
    VolatileVerdict,
    UncertainCountsAsBlank,
    UncertainServesBesideBlank,
    UncertainServesWithoutNode,
    ReleaseWithoutCommitRecord,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Verdict {
    Intact,
    Uncertain,
    /// Empty, or quarantined because of damage.
    Blank,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Log {
    synced_group_count: u8,
    is_syncing: bool,
    /// The header on the disk does not say yet that the last group commit was synced.
    is_header_open: bool,
}

/// What a start finds.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct OpenedDisk {
    verdict: Verdict,
    group_count: u8,
    has_fault: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct LogTailCluster {
    logs: [Log; NODE_COUNT],
    is_released: bool,
    /// Present after the power cut.
    disks: Option<[OpenedDisk; NODE_COUNT]>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum LogTailAction {
    BeginSync(usize),
    FinishSync(usize),
    /// The idle sync, or the kernel's writeback.
    CloseHeader(usize),
    Release,
    CutPower([OpenedDisk; NODE_COUNT]),
    /// The node starts again before it has caught up.
    Restart(usize),
}

fn has_entry(disk: &OpenedDisk) -> bool {
    disk.group_count >= ENTRY_GROUP
}

impl LogTailModel {
    fn has_defect(&self, defect: LogTailDefect) -> bool {
        self.defect == Some(defect)
    }

    fn list_opened_disks(&self, log: Log) -> Vec<OpenedDisk> {
        let (synced_count, written_count) = (log.synced_group_count, log.synced_group_count + u8::from(log.is_syncing));
        let mut disks = vec![OpenedDisk { verdict: Verdict::Blank, group_count: 0, has_fault: true }];
        let previous_header = (synced_count - u8::from(log.is_header_open), synced_count);
        let new_header = log.is_syncing.then_some((synced_count, written_count));
        for (synced_end, intended_end) in new_header.into_iter().chain([previous_header]) {
            // Damage before `synced_end` makes the disk blank.
            for group_count in synced_end..=written_count {
                let is_uncertain = group_count < intended_end && !self.has_defect(LogTailDefect::NoIntendedEnd);
                let verdict = if is_uncertain { Verdict::Uncertain } else { Verdict::Intact };
                disks.push(OpenedDisk { verdict, group_count, has_fault: group_count < synced_count });
            }
        }
        disks
    }

    fn may_serve(&self, disks: &[OpenedDisk]) -> bool {
        let count_disks = |verdict| disks.iter().filter(|disk| disk.verdict == verdict).count();
        match (count_disks(Verdict::Blank), count_disks(Verdict::Uncertain)) {
            (blank_count, uncertain_count) if self.has_defect(LogTailDefect::UncertainCountsAsBlank) => {
                blank_count + uncertain_count < 2
            }
            (0, _) | (1, 0) => true,
            (1, _) => self.has_defect(LogTailDefect::UncertainServesBesideBlank),
            _ => false,
        }
    }

    fn is_accepted_without_node(&self, disk: &OpenedDisk) -> bool {
        disk.verdict == Verdict::Intact
            || (disk.verdict == Verdict::Uncertain && self.has_defect(LogTailDefect::UncertainServesWithoutNode))
    }
}

impl Model for LogTailModel {
    type State = LogTailCluster;
    type Action = LogTailAction;

    fn init_states(&self) -> Vec<LogTailCluster> {
        vec![LogTailCluster::default()]
    }

    fn actions(&self, cluster: &LogTailCluster, actions: &mut Vec<LogTailAction>) {
        use LogTailAction::*;
        if cluster.disks.is_some() {
            return actions.extend((0..NODE_COUNT).map(Restart));
        }
        for (node, log) in cluster.logs.iter().enumerate() {
            actions.push(if log.is_syncing { FinishSync(node) } else { CloseHeader(node) });
            actions
                .extend((!log.is_syncing && log.synced_group_count < COMMIT_RECORD_GROUP).then_some(BeginSync(node)));
        }
        let [leader_count, follower_counts @ ..] = cluster.logs.map(|log| log.synced_group_count);
        let awaited_group =
            if self.has_defect(LogTailDefect::ReleaseWithoutCommitRecord) { ENTRY_GROUP } else { COMMIT_RECORD_GROUP };
        if leader_count >= awaited_group && follower_counts.iter().any(|&count| count >= ENTRY_GROUP) {
            actions.push(Release);
        }
        let [first_disks, second_disks, third_disks] = cluster.logs.map(|log| self.list_opened_disks(log));
        for &first in &first_disks {
            for &second in &second_disks {
                actions.extend(third_disks.iter().map(|&third| CutPower([first, second, third])));
            }
        }
    }

    fn next_state(&self, cluster: &LogTailCluster, action: LogTailAction) -> Option<LogTailCluster> {
        let mut next = cluster.clone();
        match action {
            LogTailAction::BeginSync(node) => next.logs[node].is_syncing = true,
            LogTailAction::FinishSync(node) => {
                let synced_group_count = cluster.logs[node].synced_group_count + 1;
                next.logs[node] = Log { synced_group_count, is_syncing: false, is_header_open: true };
            }
            LogTailAction::CloseHeader(node) => next.logs[node].is_header_open = false,
            LogTailAction::Release => next.is_released = true,
            LogTailAction::CutPower(disks) => next.disks = Some(disks),
            LogTailAction::Restart(node) => {
                let disk = &mut next.disks.as_mut()?[node];
                if disk.verdict == Verdict::Uncertain && self.has_defect(LogTailDefect::VolatileVerdict) {
                    disk.verdict = Verdict::Intact;
                }
            }
        }
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(INTACT_DISK_HAS_SYNCED_ENTRY, |_, cluster: &LogTailCluster| {
                cluster
                    .disks
                    .iter()
                    .flatten()
                    .zip(cluster.logs)
                    .all(|(disk, log)| disk.verdict != Verdict::Intact || disk.group_count >= log.synced_group_count)
            }),
            Property::always(SERVING_SHARD_HAS_RELEASED_ENTRY, |model: &Self, cluster: &LogTailCluster| {
                let disks = cluster.disks.filter(|disks| cluster.is_released && model.may_serve(disks));
                disks.is_none_or(|disks| disks.iter().any(has_entry))
            }),
            Property::always(REMAINING_DISKS_HAVE_RELEASED_ENTRY, |model: &Self, cluster: &LogTailCluster| {
                cluster.disks.filter(|_| cluster.is_released).is_none_or(|[first, second, third]| {
                    [[first, second], [first, third], [second, third]].iter().all(|disks| {
                        disks.iter().any(has_entry) || !disks.iter().all(|disk| model.is_accepted_without_node(disk))
                    })
                })
            }),
            Property::always(POWER_CUT_NEEDS_NO_OPERATOR, |model: &Self, cluster: &LogTailCluster| {
                cluster.disks.is_none_or(|disks| model.may_serve(&disks) || disks.iter().any(|disk| disk.has_fault))
            }),
            Property::always(INTACT_LEADER_SALVAGES_RELEASED_ENTRY, |_, cluster: &LogTailCluster| {
                let disks =
                    cluster.disks.filter(|[leader, ..]| cluster.is_released && leader.verdict == Verdict::Intact);
                disks.is_none_or(|[leader, ..]| leader.group_count >= COMMIT_RECORD_GROUP)
            }),
            Property::sometimes(THREE_UNCERTAIN_DISKS_SERVE, |model: &Self, cluster: &LogTailCluster| {
                let disks = cluster.disks.filter(|disks| cluster.is_released && model.may_serve(disks));
                disks.is_some_and(|disks| disks.iter().all(|disk| disk.has_fault))
            }),
        ]
    }
}
