//! The rows of the files at a URL as programs. They are staged like the records of an import, with the id as the partition.
//! So one task sees all rows with the same id, and its shard is their home in a colocated job.

use futures_util::stream;
use meshvm_client::{
    ClientError, ComparedJob, InputCheckPlan, InputCheckReport, InputCheckSummary, InputHash, JobComparison,
    LAUNCH_CHUNK_LENGTH, LAUNCH_STEP, LaunchInputs, ListLauncher, NewCounts, ShardListWriter, SortedEntries,
    hash_program_id,
};
use meshvm_protocol::{BATCH_BYTES, JobNumber, Launch, ShardId, ShardIdList, decode_record_key};
use serde::{Deserialize, Serialize};

use super::parts::{LAUNCH_MEMORY_BYTES, OpenSubmission, TASK_COUNT_PER_NODE};
use crate::blocking::run_blocking;
use crate::coordinator::Coordinator;
use crate::error::{Error, Result};
use crate::kinds::import::{MissingSplits, ShardRows, StagedRows};
use crate::task::{Task, TaskContext};

pub(crate) async fn check_inputs(coordinator: &Coordinator) -> Result<InputCheckReport> {
    let InputCheckPlan { hashes_inputs, compared_job, shares_column_types, .. } = coordinator.parse_plan()?;
    let mut rows = StagedRows::stage_input(coordinator, None, shares_column_types).await?;
    let is_compared = compared_job.is_some();
    let CheckedFiles { id_hash, inputs, .. } =
        check_rows(coordinator, &mut rows, None, hashes_inputs, compared_job).await?;
    let (program_count, findings) = (rows.count_rows(), rows.merge_findings());
    Ok(InputCheckReport {
        summary: InputCheckSummary { program_count, id_hash: id_hash.to_string(), warnings: findings.list_warnings() },
        is_table: findings.has_table(),
        has_decimal_ids: findings.has_decimal_names(),
        input_hash: inputs.as_ref().map(|inputs| inputs.input_hash),
        comparison: inputs.filter(|_| is_compared).map(|inputs| inputs.comparison),
    })
}

pub(super) async fn launch_files(coordinator: &Coordinator, open: &mut OpenSubmission) -> Result<Vec<NewCounts>> {
    let LaunchInputs { input_hash, shares_column_types } = coordinator.parse_plan()?;
    let mut rows = StagedRows::stage_input(coordinator, None, shares_column_types).await?;
    let job = open.submission.ids.is_none().then_some(open.plan.settings.job);
    let CheckedFiles { shards, id_hash, inputs } =
        check_rows(coordinator, &mut rows, job, input_hash.is_some(), None).await?;
    if (id_hash, inputs.map(|inputs| inputs.input_hash)) != (open.plan.key.0, input_hash) {
        let url = coordinator.get_store()?.describe_object("");
        return Err(Error::permanent(format!("the program ids or inputs in {url} have changed since the run began")));
    }
    // Without `job`, the submission has ids and keeps them.
    open.record_lists(coordinator, shards.iter().filter_map(|(_, shard)| shard.list).collect()).await?;
    let row_counts =
        std::collections::BTreeMap::from_iter(shards.iter().map(|(shard, output)| (*shard, output.row_count)));
    let create_task = |rows: ShardRows| {
        let launcher = open.create_launcher(Some(rows.shard), row_counts[&rows.shard]);
        LaunchRows { rows, launcher }
    };
    Ok(rows
        .run_shard_tasks(coordinator, LAUNCH_STEP, create_task)
        .await?
        .into_iter()
        .map(|(_, counts)| counts)
        .collect())
}

struct CheckedFiles {
    shards: Vec<(ShardId, CheckedRows)>,
    /// The sum over `shards`.
    id_hash: u128,
    inputs: Option<HashedRows>,
}

/// Fails if an id is not unique. See `CheckRows` for `job`, and `InputCheckPlan` for the other parameters.
async fn check_rows(
    coordinator: &Coordinator,
    rows: &mut StagedRows,
    job: Option<JobNumber>,
    hashes_inputs: bool,
    compared_job: Option<ComparedJob>,
) -> Result<CheckedFiles> {
    let (shards, inputs) = if hashes_inputs {
        let create_task = |rows| HashRows { check: CheckRows { rows, job }, compared_job: compared_job.clone() };
        let outputs = rows.run_shard_tasks(coordinator, "check", create_task).await?;
        let (shards, hashed): (Vec<_>, Vec<_>) =
            outputs.into_iter().map(|(shard, (checked, hashed))| ((shard, checked), hashed)).unzip();
        let input_hash = hashed.iter().map(|rows| rows.input_hash).sum();
        let mut comparison = JobComparison::default();
        hashed.into_iter().for_each(|rows| comparison.merge(rows.comparison));
        (shards, Some(HashedRows { input_hash, comparison }))
    } else {
        (rows.run_shard_tasks(coordinator, "check", |rows| CheckRows { rows, job }).await?, None)
    };
    let id_hash = shards.iter().map(|(_, shard)| shard.id_hash).fold(0, u128::wrapping_add);
    Ok(CheckedFiles { shards, id_hash, inputs })
}

/// Passes each id and input of the next chunk to `convert`. The chunk is empty only at the end.
async fn read_chunk<T: Send + 'static>(
    mut entries: SortedEntries,
    convert: fn(String, &[u8]) -> T,
) -> Result<(Vec<T>, SortedEntries)> {
    run_blocking(move || {
        let (mut chunk, mut byte_count) = (Vec::new(), 0);
        while let Some(entry) =
            entries.peek_entry().filter(|_| chunk.len() < LAUNCH_CHUNK_LENGTH && byte_count < BATCH_BYTES)
        {
            let (id, _) = decode_record_key(entry.key).ok_or_else(|| Error::permanent("a staged key is invalid"))?;
            let (id, key) = (id.to_owned(), entry.key.to_vec());
            byte_count += entry.bytes.len();
            chunk.push(convert(id.clone(), entry.value));
            entries.skip_entry()?;
            if entries.peek_entry().is_some_and(|next| next.key == key) {
                return Err(Error::permanent(format!("the id {id:?} is used more than once")));
            }
        }
        Ok((chunk, entries))
    })
    .await
}

/// `HashRows` replaces it from cluster version 5 on.
#[derive(Serialize, Deserialize)]
pub(crate) struct CheckRows {
    rows: ShardRows,
    /// With it, the task stores the ids.
    job: Option<JobNumber>,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct CheckedRows {
    row_count: u64,
    id_hash: u128,
    list: Option<ShardIdList>,
}

impl Task for CheckRows {
    const NAME: &str = "launch: check rows";
    const MEMORY_BYTES: usize = ShardRows::MEMORY_BYTES;
    type Output = Result<CheckedRows, MissingSplits>;

    async fn run(self, context: &TaskContext) -> Result<Self::Output> {
        Ok(HashRows { check: self, compared_job: None }.run(context).await?.map(|(checked, _)| checked))
    }
}

#[derive(Serialize, Deserialize)]
pub(crate) struct HashRows {
    check: CheckRows,
    compared_job: Option<ComparedJob>,
}

/// See `InputCheckReport`.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct HashedRows {
    input_hash: InputHash,
    comparison: JobComparison,
}

impl Task for HashRows {
    const NAME: &str = "launch: hash rows";
    const MEMORY_BYTES: usize = ShardRows::MEMORY_BYTES;
    type Output = Result<(CheckedRows, HashedRows), MissingSplits>;

    async fn run(self, context: &TaskContext) -> Result<Self::Output> {
        let (CheckRows { rows, job }, mut hashed) = (self.check, HashedRows::default());
        let sorter = match rows.collect_runs(context).await? {
            Ok(sorter) => sorter,
            Err(missing) => return Ok(Err(missing)),
        };
        let compared_ids = match &self.compared_job {
            Some(job) => context.client.read_compared_ids(job, rows.shard).await?,
            None => None,
        };
        let mut writer = job.map(|job| ShardListWriter::new(&context.client, job, rows.shard));
        let mut checked = CheckedRows { row_count: sorter.entry_count, id_hash: 0, list: None };
        let mut entries = run_blocking(move || Ok(sorter.finish()?)).await?;
        while entries.peek_entry().is_some() {
            let inputs;
            (inputs, entries) = read_chunk(entries, |id, input| (id, Launch::hash_input(input))).await?;
            let hashes = inputs.iter().map(|(id, input_hash)| InputHash::from_launch(id, *input_hash));
            hashed.input_hash = hashes.chain([hashed.input_hash]).sum();
            if let Some(job) = &self.compared_job {
                hashed.comparison.merge(context.client.compare_launches(job.number, inputs.clone()).await?);
                let is_compared_id = |id| compared_ids.as_ref().is_none_or(|ids| ids.contains(id));
                hashed.comparison.has_shared_ids |= inputs.iter().any(|(id, _)| is_compared_id(id));
            }
            let ids = Vec::from_iter(inputs.into_iter().map(|(id, _)| id));
            checked.id_hash = ids.iter().map(|id| hash_program_id(id)).fold(checked.id_hash, u128::wrapping_add);
            context.add_progress(ids.len() as u64, 0);
            if let Some(writer) = &mut writer {
                writer.add_ids(ids).await?;
            }
        }
        if let Some(writer) = writer {
            checked.list = Some(writer.finish().await?);
        }
        Ok(Ok((checked, hashed)))
    }
}

#[derive(Serialize, Deserialize)]
pub(crate) struct LaunchRows {
    rows: ShardRows,
    launcher: ListLauncher,
}

impl Task for LaunchRows {
    const NAME: &str = "launch: launch rows";
    const MEMORY_BYTES: usize = 0;
    const COUNT_PER_NODE: usize = TASK_COUNT_PER_NODE;
    type Output = Result<NewCounts, MissingSplits>;

    fn get_shard(&self) -> Option<ShardId> {
        Some(self.rows.shard)
    }

    async fn run(self, context: &TaskContext) -> Result<Self::Output> {
        let sort_permit = context.memory.work.reserve_bytes(ShardRows::MEMORY_BYTES).await;
        let entries = match self.rows.collect_runs(context).await? {
            Ok(sorter) => run_blocking(move || Ok(sorter.finish_as_single_run()?)).await?,
            Err(missing) => return Ok(Err(missing)),
        };
        drop(sort_permit);
        let _permit = context.memory.launches.reserve_bytes(LAUNCH_MEMORY_BYTES).await;
        // A failure of the scratch files keeps its kind, so that the task is repeated.
        let read_error = std::cell::Cell::new(None);
        let chunks = stream::try_unfold(entries, async |entries| {
            let (chunk, entries) = read_chunk(entries, Launch::new).await.map_err(|error| {
                let message = error.to_string();
                read_error.set(Some(error));
                ClientError::InvalidArgument(message)
            })?;
            Ok((!chunk.is_empty()).then_some((chunk, entries)))
        });
        let counts = self.launcher.launch_chunks(&context.client, chunks, |count| context.add_progress(count, 0)).await;
        counts.map(Ok).map_err(|error| read_error.take().unwrap_or_else(|| error.into()))
    }
}
