//! Counters and histograms of what a node has done since it started.

mod partition_counts;

use std::collections::BTreeMap;
use std::time::Duration;

use meshvm_protocol::{Histogram, Status, read_trace};

use self::partition_counts::PartitionCounts;

#[derive(Default)]
pub(crate) struct Distributions {
    pub partitions: PartitionCounts,
    pub commit_duration: Histogram,
    pub program_duration: Histogram,
}

/// What the metrics record of a final result once it is committed.
#[derive(Clone, Copy)]
pub(crate) struct ProgramEnd {
    status: Status,
    duration: Option<Duration>,
}

impl ProgramEnd {
    pub(crate) fn new(status: Status, trace: &[u8], unix_time: Duration) -> Self {
        let start_time = read_trace(trace).next().map(|(microseconds, _)| Duration::from_micros(microseconds));
        Self { status, duration: start_time.map(|start_time| unix_time.saturating_sub(start_time)) }
    }

    pub(crate) fn record_commit(self, counters: &mut Counters, distributions: &mut Distributions) {
        counters.results_committed += 1;
        *match self.status {
            Status::Completed => &mut counters.programs_completed,
            Status::GasExhausted => &mut counters.programs_gas_exhausted,
            Status::HopsExhausted => &mut counters.programs_hops_exhausted,
            Status::Failed | Status::Unknown => &mut counters.programs_failed,
            Status::Cancelled => &mut counters.programs_cancelled,
            Status::Conflict => &mut counters.programs_conflicted,
            Status::Expired => &mut counters.programs_expired,
        } += 1;
        if let Some(duration) = self.duration {
            distributions.program_duration.record_duration(duration);
        }
    }
}

macro_rules! define_counters {
    ($($(#[doc = $documentation:literal])+ $name:ident,)*) => {
        /// The name and the documentation of each counter.
        pub const COUNTER_DESCRIPTIONS: &[(&str, &str)] = &[$((stringify!($name), concat!($($documentation),+)),)*];

        #[derive(Default)]
        pub(crate) struct Counters {
            $($(#[doc = $documentation])+ pub $name: u64,)*
        }

        impl Counters {
            pub(crate) fn to_map(&self) -> BTreeMap<String, u64> {
                [$((stringify!($name).to_owned(), self.$name),)*].into()
            }
        }
    };
}

define_counters! {
    /// Programs whose launch this node has committed as their home.
    programs_launched,
    /// Programs that this node has continued from the state that a restore has loaded.
    programs_resumed,
    /// Children of `map_parallel` that this node has proposed as their home.
    children_proposed,
    /// Parents that this node has handed on with the results of their children.
    joins_proposed,
    /// Stops on a partition that this node proposed and saw committed.
    stops_committed,
    /// Final results that this node has committed as their home.
    results_committed,
    /// Final results with the status `completed`.
    programs_completed,
    /// Final results with the status `gas_exhausted`.
    programs_gas_exhausted,
    /// Final results with the status `hops_exhausted`.
    programs_hops_exhausted,
    /// Final results with the status `failed`.
    programs_failed,
    /// Final results with the status `cancelled`.
    programs_cancelled,
    /// Final results with the status `conflict`.
    programs_conflicted,
    /// Final results with the status `expired`.
    programs_expired,
    /// New calls that this node has refused, because the calls of their job were waiting too long.
    calls_refused,
    /// The work of stops on the core's thread.
    inline_gas,
    /// Runs of long stops on a worker.
    tasks_started,
    /// Runs on a worker that were discarded for another job.
    tasks_preempted,
    /// Runs that were discarded, because a record that they had accessed was written meanwhile.
    tasks_outdated,
    /// Stops and imports that waited for the repeated run of an outdated long stop.
    writers_deferred,
    /// Parts of partitions that workers requested after their first.
    pages_requested,
    /// How often a stop, a request or a message was set aside until its pages were read from the disk.
    disk_waits,
    /// Programs that ended with `InternalError`.
    vm_panics,
    /// Raft entries that this node has proposed.
    entries_proposed,
    /// The size of the proposed Raft entries.
    entry_bytes_proposed,
    /// The size of the links in the proposed stops.
    link_bytes_proposed,
    /// Messages of other nodes that this node has passed on.
    messages_relayed,
    /// Requests that this node has passed on as a client's gateway.
    requests_forwarded,
    /// Forwarded requests that their node did not answer in time.
    forwarded_requests_expired,
    /// Program states sent to other nodes.
    states_sent,
    /// The size of the program states sent to other nodes.
    state_bytes_sent,
    /// States that arrived when the inbox had no room; their tokens were kept.
    states_deferred,
    /// States that this node requested after it had only their token.
    states_requested,
    /// States rebuilt from their custody chain.
    states_rebuilt,
    /// Ghosts dropped for lack of memory.
    ghosts_evicted,
    /// Parts of inputs that stops requested from the home shard.
    input_parts_requested,
    /// Parts that were requested for a preview of a stop.
    input_parts_prefetched,
    /// Trial runs at a program's home, ahead of its real stops.
    stops_run_ahead,
    /// Such runs that this node has taken over from a slower home.
    runs_adopted,
    /// Stops for which such a run had sent the parts of the input.
    stops_predicted,
    /// Inputs that were left at the home shard and then requested whole.
    inputs_requested,
    /// Stops whose state this node has kept as a delegate.
    fetches_started,
    /// Fetches that became moves.
    fetches_abandoned,
    /// The part of `stops_committed` that a delegate executed.
    fetched_stops_committed,
    /// Stops of batches that this leader has not proposed.
    delegated_stops_rejected,
    /// Stops that this leader has run on a cache of another shard's partition.
    cached_stops_proposed,
    /// Hops to such a cache that this leader has passed on to the shard of the partition.
    cached_hops_forwarded,
    /// Requests of caches, merged or not, that this leader has answered.
    cache_refreshes_answered,
    /// Runs of a stop on an outdated copy, which find the records and the input that it needs.
    trial_runs,
    /// Runs under a grant that lacked records or a part of their input.
    granted_stops_missed,
    /// Batches of stops that this delegate has sent again.
    batches_repeated,
    /// Partitions that became hot enough for delegates.
    hot_partitions_detected,
    /// Grants that this leader has given to delegates.
    grants_issued,
    /// Grants whose batch did not arrive in time.
    grants_expired,
    /// The size of the copies of partitions sent to delegates.
    copy_bytes_sent,
    /// Tokens of unacknowledged transfers that were offered again.
    tokens_probed,
    /// Outbox entries that this node took over as a new leader.
    transfers_revived,
    /// Offers of a transfer that was already admitted or consumed.
    duplicate_offers,
    /// Offers and results from an epoch that is known to be over.
    fenced_offers,
    /// Log entries from a deposed leader.
    fenced_entries,
    /// Stops that this node executed and discarded because it lost leadership before it saw them committed.
    fenced_stops,
    /// Commands ignored when applied, because their epoch or inbound transfer was invalid.
    fenced_commands,
    /// States whose hash differed from their token's.
    fenced_states,
    /// Stops that met a lock, and were discarded to run again later.
    lock_waits,
    /// Import batches that waited for a lock.
    imports_blocked,
    /// Record files of imports and restores that this node has proposed as a leader.
    files_installed,
    /// Attempts of atomic programs that were aborted for an older one.
    attempts_wounded,
    /// Attempts of atomic programs that were rolled back and started again.
    attempts_repeated,
    /// Consistent cuts opened for exports and backups.
    cuts_opened,
    /// Earlier values of records that were kept for an open cut.
    before_images_logged,
    /// Before-images that received the adds of a program which was decided before their cut.
    before_images_patched,
    /// The size of the changes that this node has returned to the consumers of feeds.
    feed_bytes_read,
    /// Links of custody chains that were deleted.
    links_collected,
    /// Elections in which this node was the candidate.
    elections_started,
    /// Elections that this node has won.
    leaderships_gained,
    /// Leaderships that this node has handed to a follower.
    leaderships_transferred,
    /// How often this node has found that it is several times slower than its peers.
    slow_periods,
    /// Checkpoints written to the store.
    checkpoints_written,
    /// Shards that this node has copied from their leader.
    snapshots_installed,
    /// Proofs from other shards that a shard of this node has lost committed entries.
    regressions_detected,
    /// Marked shards that this node led when the other shards confirmed them.
    shards_confirmed,
    /// Marked shards that this node led when the operator accepted their disks.
    shards_accepted,
    /// Replicas of this node that have rejoined through one peer, because the third was dead.
    pinned_rejoins,
    /// Changes of a shard's replicas that this node has proposed.
    configurations_proposed,
    /// Versions of the cluster map that this node has proposed.
    maps_proposed,
    /// Those of them that have changed the weight of a large or hot shard.
    weight_changes,
    /// Replicas that were deleted after a move.
    replicas_deleted,
    /// Client requests that were refused with a retry hint.
    requests_refused_busy,
    /// Client requests that were refused because the disk of a replica is full.
    requests_refused_disk_full,
}
