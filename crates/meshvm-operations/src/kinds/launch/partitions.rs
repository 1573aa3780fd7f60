//! The stored partitions as programs.

use meshvm_client::{LAUNCH_STEP, ListLauncher, NewCounts, ShardListWriter};
use meshvm_protocol::{IdList, JobNumber, ShardId, ShardIdList};
use serde::{Deserialize, Serialize};

use super::parts::{LAUNCH_MEMORY_BYTES, OpenSubmission, TASK_COUNT_PER_NODE};
use crate::coordinator::Coordinator;
use crate::error::{Error, Result};
use crate::task::{Task, TaskContext};

pub(super) async fn launch_partitions(coordinator: &Coordinator, open: &mut OpenSubmission) -> Result<Vec<NewCounts>> {
    let map = coordinator.client.map();
    let prefix = open.submission.partition_prefix.clone();
    let prefix = prefix.ok_or_else(|| Error::permanent("the submission has no partition prefix"))?;
    if open.submission.ids.is_none() {
        let tasks = map.get_layout().iter_shards().map(|shard| ListPartitions {
            job: open.plan.settings.job,
            shard,
            prefix: prefix.clone(),
        });
        open.record_lists(coordinator, coordinator.run_tasks("list", tasks.collect()).await?).await?;
    }
    let job = open.plan.settings.job;
    let create_task = |(origin, list): (Option<ShardId>, IdList)| LaunchPartitions {
        shard: origin.map(|origin| map.locate_id_list(job, origin)),
        list,
        launcher: open.create_launcher(origin, list.program_count),
    };
    coordinator.run_tasks(LAUNCH_STEP, open.submission.iter_lists().map(create_task).collect()).await
}

#[derive(Serialize, Deserialize)]
pub(crate) struct ListPartitions {
    job: JobNumber,
    shard: ShardId,
    prefix: String,
}

impl Task for ListPartitions {
    const NAME: &str = "launch: list partitions";
    const MEMORY_BYTES: usize = 512 << 10;
    const COUNT_PER_NODE: usize = TASK_COUNT_PER_NODE;
    type Output = ShardIdList;

    fn get_shard(&self) -> Option<ShardId> {
        Some(self.shard)
    }

    async fn run(self, context: &TaskContext) -> Result<ShardIdList> {
        let mut writer = ShardListWriter::new(&context.client, self.job, self.shard);
        writer.add_partitions(&self.prefix, |count| context.add_progress(count, 0)).await?;
        Ok(writer.finish().await?)
    }
}

#[derive(Serialize, Deserialize)]
pub(crate) struct LaunchPartitions {
    /// The data shard that stores `list`.
    shard: Option<ShardId>,
    list: IdList,
    launcher: ListLauncher,
}

impl Task for LaunchPartitions {
    const NAME: &str = "launch: launch partitions";
    const MEMORY_BYTES: usize = 0;
    const COUNT_PER_NODE: usize = TASK_COUNT_PER_NODE;
    type Output = NewCounts;

    fn get_shard(&self) -> Option<ShardId> {
        self.shard
    }

    async fn run(self, context: &TaskContext) -> Result<NewCounts> {
        let _permit = context.memory.launches.reserve_bytes(LAUNCH_MEMORY_BYTES).await;
        Ok(self.launcher.launch_partitions(&context.client, self.list, |count| context.add_progress(count, 0)).await?)
    }
}
