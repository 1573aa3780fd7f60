//! The datasets of `meshvm bench full-size`, which exist only in the cluster: the nodes generate them for an import, and
//! compute the digests that check them.

use std::ops::Range;

use meshvm_client::{DatasetDigests, write_record_line};
use meshvm_protocol::{PARTITION_BYTES_MAX, RecordCursor, RecordQuery, ShardId};
use meshvm_workload::{DatasetOptions, Generator, RecordDigest};
use serde::{Deserialize, Serialize};
use serde_json::Value;

use crate::blocking::run_blocking;
use crate::coordinator::Coordinator;
use crate::error::{Error, Result};
use crate::task::{Task, TaskContext};

/// The number of records in a block of generated lines, and the limit for a partition.
const BLOCK_RECORD_COUNT: usize = 2048;

pub(super) fn parse_dataset(dataset: Option<&Value>) -> Result<DatasetOptions> {
    DatasetOptions::deserialize(dataset.unwrap_or(&Value::Null))
        .map_err(|error| Error::permanent(format!("the dataset is invalid: {error}")))
}

fn create_generator(dataset: &DatasetOptions) -> Result<Generator> {
    let DatasetOptions { parcels_per_manifest, shared_partitions, partition_prefix, .. } = dataset;
    if !(1..=BLOCK_RECORD_COUNT).contains(parcels_per_manifest)
        || shared_partitions.is_some()
        || partition_prefix.len() > PARTITION_BYTES_MAX
    {
        return Err(Error::permanent(format!(
            "the nodes generate 1 to {BLOCK_RECORD_COUNT} parcels_per_manifest, with a partition_prefix of at most \
             {PARTITION_BYTES_MAX} bytes and without shared_partitions"
        )));
    }
    Generator::new(dataset).map_err(Error::permanent)
}

pub(super) fn count_partitions(dataset: &DatasetOptions) -> Result<usize> {
    create_generator(dataset).map(|_| dataset.manifest_count)
}

/// Yields `part_count` consecutive ranges that cover `0..length`.
pub(super) fn divide_range(length: usize, part_count: usize) -> impl Iterator<Item = Range<usize>> {
    (0..part_count).map(move |index| index * length / part_count..(index + 1) * length / part_count)
}

/// Yields the records of the partitions in `range`, as blocks of JSON lines.
pub(super) fn generate_blocks(
    dataset: &DatasetOptions,
    range: Range<usize>,
) -> Result<impl Iterator<Item = Vec<u8>> + Send + use<>> {
    let (generator, block_length) = (create_generator(dataset)?, BLOCK_RECORD_COUNT / dataset.parcels_per_manifest);
    let starts = range.clone().step_by(block_length);
    Ok(starts.map(move |start| generator.format_manifests(start..range.end.min(start + block_length)).into_bytes()))
}

fn digest_lines(lines: &[u8]) -> RecordDigest {
    String::from_utf8_lossy(lines).lines().map(RecordDigest::from_line).sum()
}

pub(super) async fn coordinate(coordinator: &Coordinator) -> Result<DatasetDigests<RecordDigest>> {
    let (dataset, map) = (coordinator.parse_plan()?, coordinator.client.map());
    let ranges = divide_range(count_partitions(&dataset)?, map.data_shard_count() as usize);
    let tasks = map.data_shards().zip(ranges).map(|(shard, partitions)| DigestShard { shard, partitions });
    let digests = coordinator.run_tasks("digest", tasks.collect()).await?;
    Ok(DatasetDigests {
        stored: digests.iter().map(|digests| digests.stored).sum(),
        generated: digests.iter().map(|digests| digests.generated).sum(),
    })
}

/// Computes the digest of the dataset's current records on `shard`, and that of some generated partitions.
#[derive(Serialize, Deserialize)]
pub(crate) struct DigestShard {
    shard: ShardId,
    partitions: Range<usize>,
}

impl Task for DigestShard {
    const NAME: &str = "digest-shard";
    const MEMORY_BYTES: usize = 8 << 20;
    type Output = DatasetDigests<RecordDigest>;

    fn get_shard(&self) -> Option<ShardId> {
        Some(self.shard)
    }

    async fn run(self, context: &TaskContext) -> Result<Self::Output> {
        let (dataset, mut digests): (DatasetOptions, Self::Output) = (context.parse_plan()?, Default::default());
        let mut query =
            Some(RecordQuery { partition_filter: dataset.partition_prefix.clone(), ..RecordQuery::default() });
        while let Some(current) = query.take() {
            let (records, has_more) = context.client.read_records(self.shard, current.clone()).await?;
            let last =
                records.last().map(|last| RecordCursor { partition: last.partition.clone(), key: last.key.clone() });
            query = has_more.then_some(RecordQuery { start_after: last, ..current });
            context.add_progress(records.len() as u64, 0);
            let digest_records = move || {
                let mut lines = Vec::new();
                records.iter().try_for_each(|record| write_record_line(record, &mut lines))?;
                Ok(digest_lines(&lines))
            };
            digests.stored = digests.stored + run_blocking(digest_records).await?;
        }
        let mut blocks = generate_blocks(&dataset, self.partitions)?;
        loop {
            let digest;
            (digest, blocks) =
                run_blocking(move || Ok((blocks.next().map(|lines| digest_lines(&lines)), blocks))).await?;
            let Some(digest) = digest else { return Ok(digests) };
            digests.generated = digests.generated + digest;
        }
    }
}
