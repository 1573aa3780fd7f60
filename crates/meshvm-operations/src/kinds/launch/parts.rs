//! What the launches of partitions and of files share.

use meshvm_client::{LaunchPlan, ListLauncher};
use meshvm_protocol::{JobDefinition, ShardId, ShardIdList, Submission};

use crate::coordinator::Coordinator;
use crate::error::Result;

/// The tasks mostly wait for their shards, and each has a share of the rate, so a node runs all of its own at once.
pub(super) const TASK_COUNT_PER_NODE: usize = 256;
/// What a task reserves of `TaskMemory::launches`, for one block of ids or rows and one chunk of launches.
pub(super) const LAUNCH_MEMORY_BYTES: usize = 512 << 10;

pub(super) struct OpenSubmission {
    pub plan: LaunchPlan,
    pub definition: JobDefinition,
    pub submission: Submission,
}

impl OpenSubmission {
    /// Another operation or a client may have recorded its ids first. Those count then.
    pub(super) async fn record_lists(&mut self, coordinator: &Coordinator, lists: Vec<ShardIdList>) -> Result<()> {
        self.submission =
            coordinator.client.record_shard_lists(&self.plan.settings.job_id, self.plan.key, lists).await?;
        Ok(())
    }

    pub(super) fn count_programs(&self) -> u64 {
        self.submission.ids.map_or(0, |ids| ids.program_count)
    }

    pub(super) fn create_launcher(&self, origin: Option<ShardId>, program_count: u64) -> ListLauncher {
        let (settings, definition) = (self.plan.settings.clone(), self.definition.clone());
        ListLauncher { settings, definition, origin, program_count, total_count: self.count_programs() }
    }
}
