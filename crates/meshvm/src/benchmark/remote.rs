//! A cluster that is already running, usually on other machines.

use std::io::{BufWriter, Write};
use std::path::Path;
use std::process::Command;

use anyhow::Result;
use futures_util::{StreamExt, TryStreamExt, stream};
use meshvm_admin::{Monitor, TemporaryScope};
use meshvm_client::{Client, write_record_line};
use meshvm_protocol::{ClusterMap, RecordCursor, RecordQuery, ShardId};

use super::target::Target;
use crate::commands::block_on;
use crate::options::GlobalOptions;

/// The last page of a shard also has records of other datasets, so pages are small.
const PAGE_RECORD_COUNT: u64 = 256;
const EXPORT_CONCURRENCY: usize = 128;
/// Sorts directly before the digits that follow the prefix in a generated partition's name, and has their length.
const FIRST_NAME_SUFFIX: &str = "/////////";

pub(super) struct RemoteCluster {
    options: GlobalOptions,
    monitor: Monitor,
    map: ClusterMap,
    /// Random, so that the run touches neither the cluster's own records nor those of another run.
    pub(super) partition_prefix: String,
}

impl RemoteCluster {
    pub(super) fn connect(options: &GlobalOptions) -> Result<Self> {
        let monitor = options.create_monitor()?;
        let partition_prefix = format!("bench-{:08x}/", rand::random::<u32>());
        Ok(Self { map: monitor.get_cluster_map()?, options: options.clone(), monitor, partition_prefix })
    }

    /// A shard orders its partitions by length and then by name, so those of one dataset are consecutive.
    async fn export_shard(&self, client: &Client, shard: ShardId) -> Result<Vec<u8>> {
        let mut cursor =
            RecordCursor { partition: self.partition_prefix.clone() + FIRST_NAME_SUFFIX, key: String::new() };
        let mut lines = Vec::new();
        loop {
            let query =
                RecordQuery { start_after: Some(cursor.clone()), limit: Some(PAGE_RECORD_COUNT), ..Default::default() };
            let (records, has_more) = client.read_records(shard, query).await?;
            for record in records {
                if !record.partition.starts_with(&self.partition_prefix) {
                    return Ok(lines);
                }
                write_record_line(&record, &mut lines)?;
                cursor = RecordCursor { partition: record.partition, key: record.key };
            }
            if !has_more {
                return Ok(lines);
            }
        }
    }
}

impl Target for RemoteCluster {
    fn monitor(&self) -> &Monitor {
        &self.monitor
    }

    fn map(&self) -> &ClusterMap {
        &self.map
    }

    fn get_client_options(&self) -> GlobalOptions {
        self.options.clone()
    }

    fn build_client_command(&self) -> Result<Command> {
        let mut command = Command::new(std::env::current_exe()?);
        command.env("MESHVM_ADDRESS", self.options.address.join(","));
        command.envs(self.options.credentials.iter().map(|directory| ("MESHVM_CREDENTIALS", directory)));
        command.envs(self.options.request_timeout.map(|seconds| ("MESHVM_REQUEST_TIMEOUT", seconds.to_string())));
        command.envs(self.options.gateways.map(|count| ("MESHVM_GATEWAYS", count.to_string())));
        Ok(command)
    }

    fn check_processes(&self) -> Result<()> {
        Ok(())
    }

    fn export_dataset(&self, path: &Path, _: &TemporaryScope) -> Result<()> {
        let mut output = BufWriter::new(fs_err::File::create(path)?);
        block_on(async {
            let client = self.options.connect().await?;
            let exports =
                stream::iter(self.map.get_layout().iter_shards()).map(|shard| self.export_shard(&client, shard));
            let mut blocks = exports.buffer_unordered(EXPORT_CONCURRENCY);
            while let Some(block) = blocks.try_next().await? {
                output.write_all(&block)?;
            }
            Ok(output.flush()?)
        })
    }
}
