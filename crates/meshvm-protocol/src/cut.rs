//! Consistent cuts: the records of all shards at one point of the serial order, readable while programs run.
//!
//! Each shard has a logical clock. A transfer carries the clock of its source, and advances that of its destination
//! before it is consumed. The cut at clock `n` contains the stops, imports and decisions that were logged below `n`.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::{ClusterMap, HistoryPosition, Incarnation, JobCursor, RecordCursor, ShardId};

/// The limit on `CutSettings::timeout`.
pub const CUT_TIMEOUT_MAX: Duration = Duration::from_secs(60);
/// The limit on `CutSettings::start_timeout`.
pub const CUT_START_TIMEOUT_MAX: Duration = Duration::from_secs(16);
/// The before-images of one command take at most this, which keeps its log entry below the size limit of a message.
pub const CUT_COPY_BYTES_MAX: usize = 32 << 20;
const INITIAL_START_TIMEOUT: Duration = Duration::from_millis(500);

/// Random for the first attempt to open a cut, and one more for each further attempt. Those form a series.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CutId(pub u128);

impl CutId {
    pub fn get_series(self) -> u64 {
        (self.0 >> 64) as u64
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CutSettings {
    pub clock: u32,
    /// Until its clock reaches the cut, a shard defers launches, imports and reads, so that the cut agrees with real
    /// time. After this long it advances its clock by itself.
    pub start_timeout: Duration,
    /// A shard closes the cut after this long without a request for it.
    pub timeout: Duration,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum CutScope {
    /// Opened on the data shards.
    #[default]
    Records,
    /// Opened on all shards. No transfer reaches the metadata shard, so only the order in real time relates it to
    /// the others.
    RecordsAndJobs,
}

impl CutScope {
    pub fn iter_shards(self, map: &ClusterMap) -> impl Iterator<Item = ShardId> {
        map.all_shards().filter(move |&shard| shard != ShardId::METADATA || self == Self::RecordsAndJobs)
    }
}

/// `Read` returns `CutPage`, `ReadJobs` and `ReadVersion5Jobs` return `JobPage`, and the others return `CutStatus`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum CutRequest {
    /// Only restarts the timeout. The answer is not confirmed by a quorum.
    Renew,
    /// Opens the cut, unless the shard's clock has reached it or the shard is full. A recovery may lose writes of a cut, so it
    /// closes all, and a shard that has passed this incarnation does not open the cut either.
    Open(CutSettings, CutScope, Incarnation),
    /// Advances the shard's clock to the cut, if that is open.
    Start,
    /// Valid once every shard has answered `Start` with `has_delivered_decisions`.
    Read {
        /// Selects the partitions that start with this.
        partition_prefix: String,
        start_after: Option<RecordCursor>,
        limit: Option<u64>,
    },
    /// Valid like `Read`, until `ReleaseJobs`. For a backup of format version 4, so it is `Invalid` from cluster version 5 on.
    ReadJobs(JobCursor),
    /// Reduces the scope to the records.
    ReleaseJobs,
    Close,
    /// Like `Renew`, from a client whose consumer has stopped reading. At the limit of open cuts, a new one replaces it.
    RenewStalled,
    /// Like `Renew`, but returns `Busy` while the shard is full. A client that waits must have its cut open on no shard.
    AwaitCapacity,
    /// Closes every cut of the id's series, for a caller that does not know how many attempts its predecessor has made.
    CloseSeries,
    /// Like `ReadJobs`, for a backup of format version 5.
    ReadVersion5Jobs(JobCursor),
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CutStatus {
    pub clock: u32,
    pub incarnation: Incarnation,
    pub is_open: bool,
    /// Answers `Start`: every decision that this shard logged before the cut is committed at its participants.
    pub has_delivered_decisions: bool,
    /// The shard opens no further cut until one is closed or stalled.
    pub is_full: bool,
    /// All writes so far precede this, and all later ones do not.
    pub history_end: HistoryPosition,
}

/// The client's side of opening a cut, as rounds in which one request goes to every shard of its scope.
pub struct CutOpener {
    pub id: CutId,
    /// The request of the next round.
    pub request: CutRequest,
    scope: CutScope,
    start_timeout: Duration,
    timeout: Duration,
    /// Whether the last round has opened the cut on all shards.
    has_opened: bool,
}

impl CutOpener {
    pub fn new(id: CutId, scope: CutScope, timeout: Duration) -> Self {
        Self { id, request: CutRequest::Renew, scope, start_timeout: INITIAL_START_TIMEOUT, timeout, has_opened: false }
    }

    /// Begins another attempt. The last one must not be open on any shard.
    pub fn restart_attempt(&mut self) {
        (self.id.0, self.request, self.has_opened) = (self.id.0.wrapping_add(1), CutRequest::Renew, false);
    }

    /// Whether the next round is the first that opens the cut.
    pub fn is_opening(&self) -> bool {
        matches!(self.request, CutRequest::Open(..)) && !self.has_opened
    }

    /// Takes the answers of all shards, and returns whether the cut can be read.
    pub fn finish_round(&mut self, statuses: &[CutStatus]) -> bool {
        let had_opened = std::mem::take(&mut self.has_opened);
        self.request = match self.request {
            CutRequest::Renew | CutRequest::Close => {
                if self.request == CutRequest::Close {
                    // Requests of the failed attempt may still be in flight.
                    self.id.0 = self.id.0.wrapping_add(1);
                    self.start_timeout = CUT_START_TIMEOUT_MAX.min(2 * self.start_timeout);
                }
                let clock = statuses.iter().map(|status| status.clock.saturating_add(1)).max().unwrap_or(1);
                CutRequest::Open(
                    CutSettings { clock, start_timeout: self.start_timeout, timeout: self.timeout },
                    self.scope,
                    statuses.iter().map(|status| status.incarnation).max().unwrap_or_default(),
                )
            }
            _ if statuses.iter().any(|status| !status.is_open) => CutRequest::Close,
            // A shard may have passed the cut while another had not opened it, and so was not deferring requests.
            CutRequest::Open(settings, ..) if statuses.iter().any(|status| status.clock >= settings.clock) => {
                CutRequest::Close
            }
            // The repetition shows that none had when the last one opened it.
            CutRequest::Open(..) if !had_opened => {
                self.has_opened = true;
                self.request.clone()
            }
            CutRequest::Start if statuses.iter().all(|status| status.has_delivered_decisions) => return true,
            _ => CutRequest::Start,
        };
        false
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn cut_starts_only_if_no_shard_has_passed_it_after_all_have_opened_it() {
        let create_status = |clock| CutStatus { clock, is_open: true, ..CutStatus::default() };
        for (last_clock, expected) in [(4, CutRequest::Start), (5, CutRequest::Close)] {
            let mut opener = CutOpener::new(CutId(0), CutScope::Records, CUT_TIMEOUT_MAX);
            for clocks in [[4, 2], [4, 2], [last_clock, 2]] {
                assert!(!opener.finish_round(&clocks.map(create_status)));
            }
            assert_eq!(opener.request, expected);
        }
    }
}
