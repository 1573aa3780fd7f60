//! What nodes that share a shard tell each other about their speed (see `raft::health`).

use std::time::Duration;

use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct HealthReport {
    /// The mean duration of a sync of the log.
    pub sync_duration: Duration,
    /// The mean time for which an input waits because the machine does not run the core's thread.
    pub loop_delay: Duration,
    /// The longest such interruption that has recurred in the last seconds.
    pub jitter: Duration,
    /// The share of the machine's work time that its host has taken away.
    pub steal_percent: u32,
    /// How long replication takes in the sender's slowest shard, without the shards that the recipient leads.
    pub lag: Duration,
    /// The most bytes per second that the sender has committed as a leader, which its links can therefore carry.
    pub commit_rate_max: u64,
    /// The sender avoids leaderships.
    pub is_slow: bool,
}

impl HealthReport {
    /// What the node adds to each commit, whatever its load.
    pub(crate) fn get_delay(&self) -> Duration {
        self.sync_duration + self.loop_delay
    }
}
