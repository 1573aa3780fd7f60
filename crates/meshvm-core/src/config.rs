//! A node's identity and settings.

use std::num::NonZeroU64;
use std::time::Duration;

use meshvm_protocol::{ClusterMap, NodeId};

pub struct Identity {
    pub node: NodeId,
    /// Random for each start of the process. It also seeds the election jitter.
    pub boot_id: u64,
    /// Any committed version. The node uses the one on its disk if that is later.
    pub map: ClusterMap,
}

/// No setting affects safety.
#[derive(Clone, Debug)]
pub struct Config {
    /// Divided among the node's queues and caches (see `memory.rs`).
    pub memory_budget_bytes: usize,
    /// The log growth that triggers a checkpoint.
    pub checkpoint_log_bytes: u64,
    /// How much log is kept behind a checkpoint, so that a lagging follower needs no snapshot. For one that is
    /// alive, up to `checkpoint_log_bytes` are kept.
    pub retained_log_bytes: u64,
    pub heartbeat_interval: Duration,
    /// How long a follower waits for its leader on a machine without scheduling delays.
    pub election_timeout: Duration,
    /// The gas after which a stop is moved to a worker.
    pub slice_gas: u64,
    /// The real time after which it is moved whatever its gas. The driver sets it; a simulator has none.
    pub slice_timeout: Option<Duration>,
    /// The number of long stops that run at once. With one, a small job can wait for another job's long stop.
    pub worker_count: usize,
    /// The limit on the records that a worker gets at once.
    pub page_bytes_max: usize,
    /// Off by default; fault tests set it to make the VM panic after each stop on that partition
    /// (journal/decisions/workers.md).
    #[doc(hidden)]
    pub vm_panic_partition: Option<String>,
    /// The number of queued launches per shard beyond which launches are refused.
    pub backlog_max: u64,
    /// A leader refuses a larger entry. The limits on stops and requests keep entries far below the default.
    pub entry_bytes_max: usize,
    pub snapshot_chunk_bytes: usize,
    /// The CPU time of an unbatched request for a part of an input, in bytes that could be carried instead.
    pub input_request_cost_bytes: usize,
    /// The limit on all snapshots that the node receives.
    pub snapshot_bytes_per_second: NonZeroU64,
    /// The Unix time of the zero `Timestamp`. It dates the entries of traces, and the first start on a disk.
    pub clock_origin: Duration,
    /// The silence after which a node's replicas are rebuilt on other nodes.
    pub rebuild_timeout: Duration,
    /// The silence of a voter after which the other two pin themselves to each other (see `raft::pins`).
    pub pin_delay: Duration,
    /// What the node asks the cluster map to list for it. With `None`, the map keeps its value.
    pub failure_domain: Option<String>,
    /// The share of a core that a hot partition should take on each of its delegates (journal/decisions/delegates.md).
    pub delegate_core_share: f64,
    /// Whether every hot partition gets grants within one host too. By default only a small one on a bottleneck does, with
    /// `has_own_core`, because grants made a large one 1.6 times slower, and a host with too few cores up to 2.4 times. Turn it
    /// on if cores are idle beside a hot leader without delegates (journal/decisions/delegates.md).
    pub delegates_writes_within_host: bool,
    /// Whether the host has at least one core for each of its nodes. The driver sets it.
    pub has_own_core: bool,
    /// In a cluster of more nodes than this, hops always go through relays (journal/decisions/routing.md).
    pub relay_threshold: usize,
    /// Whether some peers are on other hosts. A packet then costs far more than a message, so a busy node uses relays
    /// in a smaller cluster too, and works in longer rounds.
    pub spans_hosts: bool,
    /// Compresses states and other large messages that cross hosts.
    pub compresses_transfers: bool,
    /// The newest cluster version that the node supports. The simulator raises it to mix two releases.
    pub installed_version: u32,
    pub balancing: BalancingConfig,
}

/// When a shard counts as large or hot (see `membership::weights`).
#[derive(Clone, Copy, Debug)]
pub struct BalancingConfig {
    pub sample_interval: Duration,
    /// The stops per `sample_interval` below which no shard is hot.
    pub hot_stop_count_min: u64,
    pub large_shard_bytes_min: u64,
}

impl Default for Config {
    fn default() -> Self {
        Self {
            memory_budget_bytes: 512 << 20,
            checkpoint_log_bytes: 1 << 30,
            retained_log_bytes: 256 << 20,
            heartbeat_interval: Duration::from_millis(100),
            election_timeout: Duration::from_millis(250),
            slice_gas: 1_000_000,
            slice_timeout: None,
            worker_count: 2,
            page_bytes_max: 256 << 10,
            vm_panic_partition: None,
            backlog_max: 1_000_000,
            // Half of what a log record and a frame can hold.
            entry_bytes_max: 512 << 20,
            snapshot_chunk_bytes: 1 << 20,
            input_request_cost_bytes: 64 << 10,
            snapshot_bytes_per_second: const { NonZeroU64::new(64 << 20).unwrap() },
            clock_origin: Duration::ZERO,
            rebuild_timeout: Duration::from_secs(60),
            pin_delay: Duration::from_secs(2),
            failure_domain: None,
            delegate_core_share: 0.3,
            delegates_writes_within_host: false,
            has_own_core: false,
            relay_threshold: 128,
            spans_hosts: false,
            compresses_transfers: true,
            installed_version: meshvm_protocol::INSTALLED_CLUSTER_VERSION,
            balancing: BalancingConfig {
                sample_interval: Duration::from_secs(5),
                hot_stop_count_min: 10_000,
                large_shard_bytes_min: 16 << 20,
            },
        }
    }
}
