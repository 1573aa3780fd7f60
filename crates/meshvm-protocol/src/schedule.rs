//! What a user can change about a running job.

use serde::{Deserialize, Serialize};

/// A job's share of a busy cluster.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Priority {
    Low,
    #[default]
    Normal,
    High,
}

/// The catalog orders the changes, and a client then sends the latest to every data shard.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct JobSchedule {
    /// Counts the changes.
    pub version: u64,
    pub priority: Priority,
    /// No plain stop runs, and no program or attempt starts.
    pub is_paused: bool,
}

impl JobSchedule {
    /// A late or repeated request has no effect.
    pub fn advance_to(&mut self, schedule: Self) {
        if schedule.version > self.version {
            *self = schedule;
        }
    }
}
