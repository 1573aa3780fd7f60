//! The stored partitions as the inputs of a job.

use futures_util::future::try_join_all;
use meshvm_protocol::{RecordCursor, RecordQuery, ShardId};
use serde_json::json;
use twox_hash::XxHash3_128;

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
        let partitions = self.list_partitions(prefix).await?.into_iter();
        let inputs = Inputs::from_json(partitions.map(|name| (name.clone(), json!({"partition": name}).to_string())))?;
        // An interrupted job must be recognized although its programs have created or emptied partitions.
        Ok(inputs.with_hash(XxHash3_128::oneshot(format!("partitions {prefix}").as_bytes())))
    }
}
