//! The help texts of the metrics in a `NodeStatus`.

use meshvm_core::COUNTER_DESCRIPTIONS;

/// All but the core's counters.
const DESCRIPTIONS: &[(&str, &str)] = &[
    ("anonymous_bytes", "The anonymous memory of the process, to which the memory budget applies."),
    ("blocked_stops", "Stops that wait for a lock."),
    ("busy_workers", "Workers that are running a long stop."),
    ("checkpoint_bytes_written", "The keys and values that checkpoints have put into the store."),
    ("cluster_dead_nodes", "Members that were silent for the rebuild timeout."),
    ("cluster_nodes", "Members of the cluster."),
    ("cluster_shards", "Shards of the cluster, including the metadata shard."),
    ("commit_duration", "The time from the proposal of a Raft entry until its leader applies it."),
    ("cpu_microseconds", "The CPU time of the process."),
    ("delegation_bytes", "The memory of diverted states and of the versions of copied partitions."),
    ("ghost_bytes", "Copies of states that are kept until their receiver has committed them."),
    ("host_cpu_microseconds", "The time that the host's cores have spent on any process or interrupt."),
    ("host_tcp_segments", "TCP segments that the host has sent and received."),
    ("inbox_bytes", "States that wait for their stop, or are requested."),
    ("leaderless_shards", "Replicas of this node that know no leader."),
    ("led_shards", "Shards that this node leads."),
    ("lock_bytes", "The memory of locks and of the states that wait for them."),
    ("log_bytes_written", "The size of the records appended to the log."),
    ("log_direct_bytes_written", "The part of the log's writes that has bypassed the page cache."),
    ("log_sync_duration", "The time to write and sync one group of log records."),
    ("log_syncs", "Syncs of the log."),
    ("log_zero_bytes_written", "Zeros written ahead of the log's records."),
    ("is_removed", "1 if this node was removed from the cluster."),
    ("map_version", "The version of this node's cluster map."),
    ("memory_budget_bytes", "The value of --memory-budget."),
    ("memtable_bytes", "Writes that wait for a checkpoint."),
    ("messages_dropped", "Messages that met a full queue or an unreachable peer."),
    ("messages_sent", "Messages sent to peers."),
    ("network_bytes_sent", "Frames to peers and to clients, without TLS and TCP overhead."),
    ("outbox_length", "Transfers that their destination has not acknowledged."),
    ("peak_rss_bytes", "The highest resident memory of the process."),
    ("peer_connections_opened", "Connections that this node has opened to peers."),
    ("program_duration", "The time from a program's first stop until its home receives the result."),
    ("request_duration", "The time from a client's request to a shard until its response, except for long polls."),
    ("resident_input_bytes", "Launch inputs that are kept in memory."),
    ("resident_jobs", "Jobs whose counts are in memory, summed over the replicas."),
    ("rss_bytes", "The resident memory of the process, including mapped pages of the store."),
    ("store_compactions", "Rewrites of the store without its free pages."),
    ("store_file_bytes", "The size of the store's file."),
    ("store_used_bytes", "The part of the store's file that is not free pages."),
    ("restoring_shards", "Led shards that have an incomplete restore."),
    ("stored_cuts", "Consistent cuts whose before-images are stored."),
    ("stored_footprints", "Stops of atomic programs whose locks and provisional writes are stored."),
    ("resident_jobs", "Jobs with unfinished programs, summed over the replicas."),
    ("stored_links", "Links of the custody chains of unfinished programs."),
    ("suspended_stop_bytes", "The memory of long stops."),
    ("uncommitted_bytes", "Stops and requests that wait for their commit."),
    ("under_replicated_shards", "Shards that this node leads and of which a replica is unreachable."),
    ("unreachable_peers", "Silent nodes among those with which this one shares a shard."),
    ("unsynced_log_bytes", "Log records that are not durable yet."),
    ("waiting_tokens", "Transfers whose state is not requested yet, for lack of memory."),
];

pub fn describe_metric(name: &str) -> String {
    match DESCRIPTIONS.iter().chain(COUNTER_DESCRIPTIONS).find(|(described_name, _)| *described_name == name) {
        Some((_, description)) => description.trim().to_owned(),
        None => match name.strip_suffix("_messages_sent") {
            Some(kind) => format!("Messages of the kind `{kind}` sent to peers."),
            None => format!("The {} of this node.", name.replace('_', " ")),
        },
    }
}
