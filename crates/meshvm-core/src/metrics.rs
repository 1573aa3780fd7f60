//! Counters of what a node has done since it started.

use std::collections::BTreeMap;

macro_rules! define_counters {
    ($($(#[$documentation:meta])* $name:ident,)*) => {
        #[derive(Default)]
        pub(crate) struct Counters {
            $($(#[$documentation])* pub $name: u64,)*
        }

        impl Counters {
            pub(crate) fn to_map(&self) -> BTreeMap<String, u64> {
                [$((stringify!($name).to_owned(), self.$name),)*].into()
            }
        }
    };
}

define_counters! {
    programs_launched,
    /// Stops on a partition that this node proposed and saw committed.
    stops_committed,
    results_committed,
    /// The work of stops on the core's thread.
    inline_gas,
    /// Runs of long stops on a worker.
    tasks_started,
    tasks_preempted,
    /// Runs that were discarded, because a record that they had accessed was written meanwhile.
    tasks_outdated,
    /// Stops and imports that waited for the repeated run of such a stop.
    writers_deferred,
    /// Parts of partitions that workers requested after their first.
    pages_requested,
    /// Programs that ended with `InternalError`.
    vm_panics,
    entries_proposed,
    entry_bytes_proposed,
    link_bytes_proposed,
    /// Messages of other nodes that this node has passed on.
    messages_relayed,
    /// Requests that this node has passed on as a client's gateway.
    requests_forwarded,
    forwarded_requests_expired,
    states_sent,
    state_bytes_sent,
    /// States that arrived when the inbox had no room; their tokens were kept.
    states_deferred,
    states_requested,
    states_rebuilt,
    ghosts_evicted,
    /// Parts of inputs that stops requested from the home shard.
    input_parts_requested,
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
    /// Stops without writes that this delegate has proposed without a grant.
    parallel_stops_proposed,
    trial_runs,
    /// Runs under a grant that lacked records or a part of their input.
    granted_stops_missed,
    batches_repeated,
    hot_partitions_detected,
    grants_issued,
    grants_expired,
    copy_bytes_sent,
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
    imports_blocked,
    attempts_wounded,
    attempts_repeated,
    cuts_opened,
    before_images_logged,
    /// Before-images that received the adds of a program which was decided before their cut.
    before_images_patched,
    links_collected,
    elections_started,
    leaderships_gained,
    leaderships_transferred,
    checkpoints_written,
    snapshots_installed,
    /// Proofs from other shards that a shard of this node has lost committed entries.
    regressions_detected,
    /// Marked shards that this node led when the other shards confirmed them.
    shards_confirmed,
    /// Marked shards that this node led when the operator accepted their disks.
    shards_accepted,
    configurations_proposed,
    maps_proposed,
    replicas_deleted,
    requests_refused_busy,
}
