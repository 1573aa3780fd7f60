//! The stored partitions as the inputs of a job.

use futures_util::future::try_join_all;
use meshvm_protocol::{RecordCursor, RecordQuery, RequestError, ShardId};

use crate::{Client, ClientError, Result};

/// The names in the pages of all shards together.
const NAME_COUNT_MAX: u64 = 1 << 17;

/// Lists the partitions that have a record and start with a prefix. After the switch of a reshard it starts again at the new
/// shards, and so repeats names.
pub(crate) struct PartitionLister {
    client: Client,
    prefix: String,
    /// The shards that may have more, and the last partition of each.
    cursors: Vec<(ShardId, Option<String>)>,
    has_all_shards: bool,
}

fn create_cursors(client: &Client) -> Vec<(ShardId, Option<String>)> {
    client.map().get_layout().iter_shards().map(|shard| (shard, None)).collect()
}

impl PartitionLister {
    pub(crate) fn new(client: &Client, prefix: &str) -> Self {
        let cursors = create_cursors(client);
        Self { client: client.prepare_broadcast(), prefix: prefix.to_owned(), cursors, has_all_shards: true }
    }

    /// Returns a lister of the partitions of `shard` alone.
    pub(crate) fn for_shard(client: &Client, prefix: &str, shard: ShardId) -> Self {
        Self { client: client.clone(), prefix: prefix.to_owned(), cursors: vec![(shard, None)], has_all_shards: false }
    }

    /// Reads at most one name from each shard.
    pub(crate) async fn has_names(mut self) -> Result<bool> {
        Ok(!self.read_pages(1).await?.is_empty())
    }

    /// Returns the next page of every shard, merged so that consecutive programs visit different shards. It is empty
    /// only at the end.
    pub(crate) async fn read_names(&mut self) -> Result<Vec<String>> {
        self.read_pages(NAME_COUNT_MAX.div_ceil(self.cursors.len().max(1) as u64)).await
    }

    async fn read_pages(&mut self, page_length: u64) -> Result<Vec<String>> {
        loop {
            match self.read_pages_at_cursors(page_length).await {
                Err(ClientError::Refused(RequestError::ShardRetired { .. })) if self.has_all_shards => {
                    self.cursors = create_cursors(&self.client)
                }
                outcome => return outcome,
            }
        }
    }

    async fn read_pages_at_cursors(&mut self, page_length: u64) -> Result<Vec<String>> {
        let (client, prefix, limit) = (&self.client, &self.prefix, Some(page_length));
        let requests = self.cursors.drain(..).map(|(shard, last)| {
            let start_after = last.map(|partition| RecordCursor { partition, key: String::new() });
            let query =
                RecordQuery { partition_prefix: Some(prefix.clone()), start_after, limit, ..Default::default() };
            async move { client.read_records(shard, query).await.map(|page| (shard, page)) }
        });
        let mut names = Vec::new();
        for (shard, (records, has_more)) in try_join_all(requests.collect::<Vec<_>>()).await? {
            names.extend(records.into_iter().map(|record| record.partition));
            if has_more {
                self.cursors.push((shard, names.last().cloned()));
            }
        }
        names.sort_unstable();
        Ok(names)
    }
}
