//! Reserves the last part of the memtables for small jobs and imports.
//!
//! A node lags while its memtables are due for a checkpoint and the previous one is still being written. If they grow by
//! another half, all its writes wait. So meanwhile each job and each import has a small quota, on that node and on
//! the peers whose entries it replicates (journal/decisions/large-jobs.md).
//!
//! When a lag ends, all that has waited would be proposed at once, and fill the memtables before the next lag is announced. So for
//! a while each job has a quota per sync of the log.

use std::collections::BTreeMap;
use std::time::Duration;

use meshvm_protocol::{JobNumber, NodeId};
use rustc_hash::FxHashMap;

use crate::io::{LogPosition, Timestamp};

/// A node announces one lag for at most this long, so that a stalled disk does not stop its peers.
const ANNOUNCEMENT_DURATION_MAX: Duration = Duration::from_secs(5);
/// The announcement of a silent peer expires after this.
const PEER_TIMEOUT: Duration = Duration::from_millis(300);
/// A launch or a stop adds a few hundred bytes to three nodes, so about 16 jobs can use their whole quota.
const MEMTABLE_BYTES_PER_QUOTA_UNIT: usize = 64 << 10;
/// The memtable bytes of an import that count as much as one launch or stop.
const IMPORT_BYTES_PER_QUOTA_UNIT: usize = 256;
const PACING_DURATION: Duration = Duration::from_secs(5);
const PACED_QUOTA_FACTOR: usize = 2;

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Writer {
    Job(JobNumber),
    Import(u128),
}

struct Pacing {
    deadline: Timestamp,
    /// `write_counts` starts again once the log is synced up to here.
    position: LogPosition,
    write_counts: FxHashMap<JobNumber, usize>,
}

#[derive(Default)]
pub(crate) struct CheckpointLag {
    quota: usize,
    /// When this node began to lag.
    start_time: Option<Timestamp>,
    /// Each with the time of its last announcement.
    lagging_peers: BTreeMap<NodeId, Timestamp>,
    /// The units of quota used since the lag began. `None` while no node lags.
    write_counts: Option<FxHashMap<Writer, usize>>,
    pacing: Option<Pacing>,
}

impl CheckpointLag {
    pub(super) fn new(memtable_limit: usize) -> Self {
        Self { quota: memtable_limit.div_ceil(MEMTABLE_BYTES_PER_QUOTA_UNIT), ..Self::default() }
    }

    pub(crate) fn record_peer(&mut self, peer: NodeId, is_lagging: bool, now: Timestamp) {
        if is_lagging {
            self.lagging_peers.insert(peer, now);
        } else {
            self.lagging_peers.remove(&peer);
        }
    }

    /// Records whether this node lags, and returns whether the quotas have just ended.
    pub(crate) fn update_state(&mut self, is_lagging: bool, now: Timestamp) -> bool {
        self.start_time = is_lagging.then(|| self.start_time.unwrap_or(now));
        self.lagging_peers.retain(|_, time| now - *time < PEER_TIMEOUT);
        if is_lagging || !self.lagging_peers.is_empty() {
            self.write_counts.get_or_insert_default();
            return false;
        }
        let has_ended = self.write_counts.take().is_some();
        if has_ended {
            self.pacing =
                Some(Pacing { deadline: now + PACING_DURATION, position: 0, write_counts: FxHashMap::default() });
        }
        has_ended
    }

    /// Returns whether a job that had used its quota of this sync may write again.
    pub(crate) fn update_pacing(&mut self, synced_position: LogPosition, log_end: LogPosition, now: Timestamp) -> bool {
        let Some(pacing) = self.pacing.as_mut().filter(|pacing| pacing.position <= synced_position) else {
            return false;
        };
        let was_exhausted = pacing.write_counts.drain().any(|(_, count)| count >= PACED_QUOTA_FACTOR * self.quota);
        pacing.position = log_end;
        self.pacing.take_if(|pacing| pacing.deadline <= now);
        was_exhausted
    }

    pub(crate) fn is_announced(&self, now: Timestamp) -> bool {
        self.start_time.is_some_and(|start_time| now - start_time < ANNOUNCEMENT_DURATION_MAX)
    }

    /// Whether this node or one of its peers lags.
    pub(crate) fn is_active(&self) -> bool {
        self.write_counts.is_some()
    }

    pub(crate) fn record_writes(&mut self, job: JobNumber, count: usize) {
        if let Some(write_counts) = &mut self.write_counts {
            *write_counts.entry(Writer::Job(job)).or_default() += count;
        } else if let Some(pacing) = &mut self.pacing {
            *pacing.write_counts.entry(job).or_default() += count;
        }
    }

    pub(crate) fn has_quota(&self, job: JobNumber) -> bool {
        match (&self.write_counts, &self.pacing) {
            (Some(counts), _) => counts.get(&Writer::Job(job)).is_none_or(|&count| count < self.quota),
            (None, Some(pacing)) => {
                pacing.write_counts.get(&job).is_none_or(|&count| count < PACED_QUOTA_FACTOR * self.quota)
            }
            (None, None) => true,
        }
    }

    /// Counts a batch of `byte_count` bytes against the quota of its import, or returns `false` if it does not fit.
    pub(crate) fn try_record_import(&mut self, import_id: u128, byte_count: usize) -> bool {
        let Some(write_counts) = &mut self.write_counts else { return true };
        let count = write_counts.entry(Writer::Import(import_id)).or_default();
        let new_count = *count + byte_count.div_ceil(IMPORT_BYTES_PER_QUOTA_UNIT);
        if new_count <= self.quota {
            *count = new_count;
        }
        new_count <= self.quota
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn quota_applies_per_writer_and_outlasts_neither_a_silent_peer_nor_a_stalled_disk() {
        let (mut lag, start) = (CheckpointLag::new(2 * MEMTABLE_BYTES_PER_QUOTA_UNIT), Timestamp::default());
        lag.record_peer(NodeId(2), true, start);
        assert!(!lag.update_state(false, start) && !lag.is_announced(start));
        lag.record_writes(JobNumber(1), 2);
        lag.record_writes(JobNumber(2), 1);
        assert_eq!([1, 2, 3].map(|job| lag.has_quota(JobNumber(job))), [false, true, true]);
        let batches = [(1, 513), (1, 512), (1, 1), (2, 1)];
        assert_eq!(batches.map(|(id, byte_count)| lag.try_record_import(id, byte_count)), [false, true, false, true]);
        let now = start + PEER_TIMEOUT;
        assert!(lag.update_state(false, now) && lag.has_quota(JobNumber(1)) && lag.try_record_import(1, 513));
        lag.update_state(true, now);
        assert!(lag.is_announced(now) && !lag.is_announced(now + ANNOUNCEMENT_DURATION_MAX));
    }
}
