//! The datasets of `meshvm bench full-size`, which exist only in the cluster: the nodes generate them for an import, and
//! compute the digests that check them.

use std::ops::Range;
use std::sync::Arc;

use meshvm_formats::write_json_record;
use meshvm_protocol::{CutScope, PARTITION_BYTES_MAX, ShardId};
use meshvm_workload::{
    DatasetDigests, DatasetOptions, DatasetPart, Generator, MANIFEST_COUNT_MAX, ParcelTotals, RecordDigest,
};
use serde::{Deserialize, Serialize};
use serde_json::Value;

use crate::blocking::run_blocking;
use crate::coordinator::{Coordinator, StoredCut};
use crate::error::{Error, Result};
use crate::pinned_shard::{RecordSink, ShardCut};
use crate::task::{Task, TaskContext};

/// The number of records in a block of generated lines, and the limit for a partition.
const BLOCK_RECORD_COUNT: usize = 2048;

pub(super) fn parse_dataset(dataset: Option<&Value>) -> Result<DatasetPart> {
    DatasetPart::deserialize(dataset.unwrap_or(&Value::Null))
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

/// Yields `part_count` consecutive ranges that cover the manifests of `dataset`.
pub(super) fn divide_manifests(
    dataset: &DatasetPart,
    part_count: usize,
) -> Result<impl Iterator<Item = Range<usize>> + use<>> {
    create_generator(&dataset.options)?;
    let (start, length) = (dataset.manifests.start, dataset.manifests.len());
    if dataset.manifests.end > MANIFEST_COUNT_MAX {
        return Err(Error::permanent(format!("the indexes of the manifests must be below {MANIFEST_COUNT_MAX}")));
    }
    Ok((0..part_count).map(move |index| start + index * length / part_count..start + (index + 1) * length / part_count))
}

/// Yields the records of the partitions in `range`, as blocks of JSON lines.
pub(super) fn generate_blocks(
    dataset: &DatasetOptions,
    range: Range<usize>,
) -> Result<impl Iterator<Item = Vec<u8>> + Send + use<>> {
    let generator = create_generator(dataset)?;
    Ok(list_blocks(dataset, range).map(move |block| generator.format_manifests(block).into_bytes()))
}

fn list_blocks(dataset: &DatasetOptions, range: Range<usize>) -> impl Iterator<Item = Range<usize>> + Send + use<> {
    let block_length = BLOCK_RECORD_COUNT / dataset.parcels_per_manifest;
    range.clone().step_by(block_length).map(move |start| start..range.end.min(start + block_length))
}

pub(super) async fn coordinate(coordinator: &Coordinator) -> Result<DatasetDigests> {
    let dataset = coordinator.parse_plan()?;
    let digest_cut = async |coordinator: &Coordinator, cut: &StoredCut| {
        let ranges = divide_manifests(&dataset, cut.shards.len())?;
        let tasks = cut.shards.iter().zip(ranges).map(|(&cut, partitions)| DigestShard { cut, partitions });
        coordinator.run_tasks("digest", tasks.collect()).await
    };
    let mut sum = DatasetDigests::default();
    for DatasetDigests { stored, generated, totals } in coordinator.run_with_cut(CutScope::Records, digest_cut).await? {
        (sum.stored, sum.generated) = (sum.stored + stored, sum.generated + generated);
        sum.totals.merge(totals);
    }
    Ok(sum)
}

#[derive(Default)]
struct DigestSink {
    line: Vec<u8>,
    digest: RecordDigest,
}

impl RecordSink for DigestSink {
    fn add_record(&mut self, partition: &str, key: &str, document: &[u8]) -> Result<()> {
        self.line.clear();
        write_json_record(partition, key, document, &mut self.line).map_err(Error::permanent)?;
        self.digest = self.digest + RecordDigest::from_line(self.line.trim_ascii_end());
        Ok(())
    }
}

/// Computes the digest of the dataset's records in `cut`, and that of some generated partitions.
#[derive(Serialize, Deserialize)]
pub(crate) struct DigestShard {
    cut: ShardCut,
    partitions: Range<usize>,
}

impl Task for DigestShard {
    const NAME: &str = "digest-shard";
    const MEMORY_BYTES: usize = 8 << 20;
    type Output = DatasetDigests;

    fn get_shard(&self) -> Option<ShardId> {
        Some(self.cut.shard)
    }

    async fn run(self, context: &TaskContext) -> Result<Self::Output> {
        let (dataset, mut digests) = (context.parse_plan::<DatasetPart>()?.options, DatasetDigests::default());
        let (shard, prefix) = (context.pin_shard(self.cut).await?, &dataset.partition_prefix);
        digests.stored = shard.read_records(context, prefix, DigestSink::default(), async |_| Ok(())).await?.digest;
        let generator = Arc::new(create_generator(&dataset)?);
        for block in list_blocks(&dataset, self.partitions) {
            let generator = generator.clone();
            let digest_block = move || {
                let digest = generator.format_manifests(block.clone()).lines().map(RecordDigest::from_line).sum();
                Ok((digest, ParcelTotals::compute(&generator, block)))
            };
            let (digest, totals) = run_blocking(digest_block).await?;
            digests.generated = digests.generated + digest;
            digests.totals.merge(totals);
        }
        Ok(digests)
    }
}
