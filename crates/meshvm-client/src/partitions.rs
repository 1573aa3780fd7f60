//! The stored partitions as the inputs of a job.

use std::collections::BTreeSet;

use futures_util::future::try_join_all;
use meshvm_protocol::{JobRecord, RecordCursor, RecordQuery, ShardId};
use serde_json::json;

use crate::{Client, Inputs, Result};

impl Client {
    /// Returns the names of the partitions that have a record and start with `prefix`, in order.
    pub async fn list_partitions(&self, prefix: &str) -> Result<Vec<String>> {
        let shards = self.map().data_shards().map(|shard| self.list_shard_partitions(shard, prefix));
        let mut partitions = try_join_all(shards).await?.concat();
        partitions.sort_unstable();
        Ok(partitions)
    }

    async fn list_shard_partitions(&self, shard: ShardId, prefix: &str) -> Result<Vec<String>> {
        let mut partitions: Vec<String> = Vec::new();
        loop {
            let start_after =
                partitions.last().map(|last| RecordCursor { partition: last.clone(), key: String::new() });
            let query = RecordQuery { partition_prefix: Some(prefix.to_owned()), start_after, ..Default::default() };
            let (records, has_more) = self.read_records(shard, query).await?;
            partitions.extend(records.into_iter().map(|record| record.partition));
            if !has_more {
                return Ok(partitions);
            }
        }
    }

    /// Returns one input `{"partition": NAME}`, whose id is NAME, for each partition that starts with `prefix`.
    pub async fn list_partition_inputs(&self, prefix: &str) -> Result<Inputs> {
        create_inputs(self.list_partitions(prefix).await?, prefix)
    }

    /// Corrects a new `listing` of partitions for what earlier programs of `job` have done. It waits for their results.
    ///
    /// Partitions that they have emptied are added, so that no result is omitted. With `is_fixed`, the job has all its
    /// programs, so the partitions that they have created are removed.
    pub(crate) async fn restore_partition_inputs(
        &self,
        job: &JobRecord,
        listing: Inputs,
        is_fixed: bool,
    ) -> Result<Inputs> {
        let Some(prefix) = listing.partition_prefix() else { return Ok(listing) };
        let mut names: BTreeSet<_> = listing.iter_ids().filter(|_| !is_fixed).cloned().collect();
        let mut results = self.open_launched_results(job).await?;
        while let Some(batch) = results.next_batch().await? {
            names.extend(
                batch.programs.into_iter().map(|program| program.program_id).filter(|id| id.starts_with(prefix)),
            );
        }
        create_inputs(names, prefix)
    }
}

fn create_inputs(partitions: impl IntoIterator<Item = String>, prefix: &str) -> Result<Inputs> {
    let rows = partitions.into_iter().map(|name| (name.clone(), json!({"partition": name}).to_string()));
    Ok(Inputs::from_json(rows)?.with_partition_prefix(prefix))
}
