//! One hot partition with two keys (a counter and a marker). Sets of keys and of transfers are bit masks.

use tinyvec::ArrayVec;

pub(super) const ABSENT: u8 = 0;
/// By transfer, the keys that its stop reads.
pub(super) const READ_KEYS: [u8; 3] = [0b11, 0b01, 0b10];

/// By key, a value, or `None` if the key is not in the set.
pub(super) type Values = [Option<u8>; 2];

pub(super) fn select_keys(values: Values, keys: u8) -> Values {
    [0, 1].map(|key| values[key].filter(|_| keys >> key & 1 == 1))
}

pub(super) fn get_keys(values: Values) -> u8 {
    u8::from(values[0].is_some()) | u8::from(values[1].is_some()) << 1
}

pub(super) fn apply_writes(values: Values, writes: Values) -> Values {
    [0, 1].map(|key| writes[key].or(values[key]))
}

pub(super) fn read_records(log: &[Entry]) -> Values {
    log.iter().fold([Some(1), Some(ABSENT)], |records, entry| apply_writes(records, entry.writes))
}

pub(super) fn list_transfers(log: &[Entry]) -> u8 {
    log.iter().flat_map(|entry| entry.run).fold(0, |transfers, run| transfers | 1 << run.transfer)
}

pub(super) fn run_stop(records: Values, transfer: u8) -> Run {
    Run { transfer, reads: select_keys(records, READ_KEYS[transfer as usize]) }
}

/// A stop increments the counter if it has read it, and inserts the marker if it has found it absent.
pub(super) fn compute_writes(run: Run) -> Values {
    [run.reads[0].map(|counter| counter + 1), (run.reads[1] == Some(ABSENT)).then_some(run.transfer + 1)]
}

pub(super) fn advance_version(version: Version, writes: Values, batch_id: u8) -> Version {
    if writes == [None; 2] { version } else { Version { sequence: version.sequence + 1, batch_id, ..version } }
}

/// Names the contents of the partition. `batch_id` is that of the last write, and is 0 without pipelining.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Version {
    pub epoch: u8,
    pub sequence: u8,
    pub batch_id: u8,
}

/// One run of a stop. It also stands for the outbound state of that run, and for the hash of that state.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Run {
    pub transfer: u8,
    pub reads: Values,
}

/// A stop, or an import if `run` is `None`.
#[derive(Clone, Copy, Default, Hash)]
pub struct Entry {
    pub run: Option<Run>,
    pub writes: Values,
    pub previous_version: Version,
}

#[derive(Clone, Copy, Default, Hash)]
pub struct Leader {
    pub log: ArrayVec<[Entry; 7]>,
    pub version: Version,
}

#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Delegate {
    pub tokens: u8,
    pub last_runs: [Option<Run>; 3],
    pub cache: Values,
    pub version: Version,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Batch {
    pub base: Version,
    pub id: u8,
    pub runs: [Option<Run>; 3],
}

#[derive(Clone, Copy, Default, Hash)]
pub struct Cluster {
    /// By epoch. A leader below `epoch` is a zombie: it grants and appends batches, but cannot commit.
    pub leaders: [Leader; 2],
    pub epoch: u8,
    pub commit_count: u8,
    /// A stop that has read the partition at the leader, and is not proposed yet.
    pub local_run: Option<Run>,
    pub has_open_grant: bool,
    /// The leader answers probes for these without requesting the state.
    pub renewed_tokens: u8,
    pub offered_transfers: u8,
    /// Tracked only under `NoRebuild`.
    pub forwarded_transfers: u8,
    pub delegates: [Delegate; 2],
    pub batches: ArrayVec<[Batch; 3]>,
    pub batch_count: u8,
    pub fault_count: u8,
}
