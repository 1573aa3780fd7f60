//! `import URL`. Tasks parse splits of the input and stage the rows on their nodes. Once all are valid, one task per shard
//! sorts its rows and installs them. See `docs/architecture/imports.md`.

mod install;
mod objects;
mod parse;
mod shard_rows;
mod splits;
mod stager;

use std::collections::BTreeMap;
use std::sync::Arc;

use futures_util::{StreamExt, TryStreamExt, stream};
use meshvm_client::{ImportPlan, UrlImportSummary};
use meshvm_formats::PieceContext;
use meshvm_protocol::{RequestError, ShardId};
use meshvm_workload::DatasetPart;

pub(super) use self::install::InstallShard;
pub(super) use self::parse::ParseSplit;
use self::parse::ParsedSplit;
use self::shard_rows::SplitCopy;
pub(super) use self::shard_rows::{MissingSplits, ShardRows};
use self::splits::{Boundary, divide_dataset, divide_objects};
use super::datasets::parse_dataset;
use crate::coordinator::Coordinator;
use crate::error::{Error, Result};
use crate::store::{ObjectInfo, Store};
use crate::task::Task;

const QUERY_CONCURRENCY: usize = 256;

/// Step names must be unique.
fn format_step_name(name: &str, round: u32) -> String {
    if round == 0 { name.to_owned() } else { format!("{name}, round {}", round + 1) }
}

pub(super) async fn coordinate(coordinator: &Coordinator) -> Result<UrlImportSummary> {
    let plan: ImportPlan = coordinator.parse_plan()?;
    let dataset = plan.dataset.as_ref().map(|dataset| parse_dataset(Some(dataset))).transpose()?;
    let mut rows = StagedRows::stage_input(coordinator, dataset, true).await?;
    coordinator.commit().await?;

    let replaced_row_count = install_shards(coordinator, &mut rows, plan.options.is_merge).await.map_err(|error| {
        let kind = error.get_kind();
        Error::new(kind, format!("{error}\nSome rows of the import may be stored."))
    })?;
    let record_count = rows.count_rows();
    coordinator.client.checkpoint_large_import(record_count).await;
    Ok(UrlImportSummary { record_count, replaced_row_count, warnings: rows.merge_findings().list_warnings() })
}

/// The valid rows of an operation's input, on the nodes that have parsed them.
pub(super) struct StagedRows {
    tasks: Vec<ParseSplit>,
    splits: Vec<ParsedSplit>,
    copies: Vec<Vec<SplitCopy>>,
    listing_warnings: Vec<String>,
}

impl StagedRows {
    /// Parses `dataset`, or else the files at the operation's URL. See `Split::ObjectsWithSharedTypes` for `may_share_types`.
    pub(super) async fn stage_input(
        coordinator: &Coordinator,
        dataset: Option<DatasetPart>,
        may_share_types: bool,
    ) -> Result<Self> {
        let divide_input = async {
            match &dataset {
                Some(dataset) => Ok((divide_dataset(coordinator, dataset).await?, Vec::new())),
                None => divide_objects(coordinator, may_share_types).await,
            }
        };
        let (splits, listing_warnings) = coordinator.run_step("list", divide_input).await?;
        let create_task =
            |(split_index, split)| ParseSplit { split_index, split, start: Boundary::default(), preferred_node: None };
        let mut tasks = Vec::from_iter((0..).zip(splits).map(create_task));
        // It records the ids for the later checks. A task or one of those reports an error, if the file is still needed.
        if let Some(store) = get_local_store(coordinator) {
            _ = store.check_local_files(&list_objects(&tasks)).await;
        }
        let splits = parse_splits(coordinator, &mut tasks).await?;
        if !coordinator.operation.is_committed {
            check_parsed_files(coordinator, "parse", &tasks).await?;
        }
        Ok(Self { tasks, copies: splits.iter().map(|split| vec![split.copy]).collect(), splits, listing_warnings })
    }

    pub(super) fn count_rows(&self) -> u64 {
        self.splits.iter().map(|split| split.row_count).sum()
    }

    pub(super) fn merge_findings(&self) -> PieceContext {
        let mut findings = Boundary::default().context;
        findings.add_warnings(&self.listing_warnings);
        self.splits.iter().for_each(|split| findings.merge_findings(&split.end.context));
        findings
    }

    /// Runs one task for the rows of each data shard, and parses the splits again that a task misses.
    pub(super) async fn run_shard_tasks<T: Task<Output = Result<O, MissingSplits>>, O>(
        &mut self,
        coordinator: &Coordinator,
        step: &str,
        create_task: impl Fn(ShardRows) -> T,
    ) -> Result<Vec<(ShardId, O)>> {
        let (mut shards, mut shard_outputs) = (Vec::from_iter(coordinator.client.map().data_shards()), Vec::new());
        for round in 0.. {
            let splits = Arc::new(self.copies.clone());
            let tasks = shards.iter().map(|&shard| create_task(ShardRows { shard, splits: splits.clone() }));
            let outcomes = coordinator.run_tasks(&format_step_name(step, round), tasks.collect()).await?;
            // Each is parsed again on a node that has missed it, so that a cut between two nodes cannot stop the operation.
            let mut missing_splits = BTreeMap::new();
            for (shard, outcome) in std::mem::take(&mut shards).into_iter().zip(outcomes) {
                match outcome {
                    Ok(output) => shard_outputs.push((shard, output)),
                    Err(MissingSplits(node, indexes)) => {
                        shards.push(shard);
                        indexes
                            .into_iter()
                            .for_each(|index| missing_splits.entry(index).or_insert_with(Vec::new).push(node));
                    }
                }
            }
            if shards.is_empty() {
                break;
            }
            let repeated_tasks = missing_splits.iter().map(|(&index, nodes)| ParseSplit {
                preferred_node: Some(nodes[index as usize % nodes.len()]),
                ..self.tasks[index as usize].clone()
            });
            let name = format_step_name(&format!("parse lost splits for {step}"), round);
            let repeated_tasks = Vec::from_iter(repeated_tasks);
            let outputs = coordinator.run_tasks(&name, repeated_tasks.clone()).await?;
            check_parsed_files(coordinator, &name, &repeated_tasks).await?;
            for (index, output) in missing_splits.into_keys().zip(outputs) {
                let (copies, copy) = (&mut self.copies[index as usize], output.map_err(Error::permanent)?.copy);
                copies.retain(|(node, _)| *node != copy.0);
                copies.insert(0, copy);
            }
        }
        Ok(shard_outputs)
    }
}

fn get_local_store(coordinator: &Coordinator) -> Option<&Store> {
    coordinator.get_store().ok().filter(|store| !store.has_unique_versions())
}

fn list_objects(tasks: &[ParseSplit]) -> Vec<&ObjectInfo> {
    let mut objects =
        Vec::from_iter(tasks.iter().flat_map(|task| task.split.get_ranges()).map(|(file, _)| &file.object));
    objects.dedup();
    objects
}

/// Follows the `step` that has run `tasks`. A node notices only the replacement of a `file://` input between its own reads.
/// If the nodes share a file system, the coordinator notices one between the reads of different nodes.
async fn check_parsed_files(coordinator: &Coordinator, step: &str, tasks: &[ParseSplit]) -> Result<()> {
    let Some(store) = get_local_store(coordinator) else { return Ok(()) };
    coordinator.run_step(&format!("check files after {step}"), store.check_local_files(&list_objects(tasks))).await
}

/// The nodes drop what they have staged by themselves. But a part that is in transit must not overwrite a later correction.
pub(super) async fn clean_up(coordinator: &Coordinator) -> Result<()> {
    if coordinator.operation.is_committed {
        coordinator.client.close_installations(coordinator.operation.nonce).await?;
    }
    Ok(())
}

/// Parses all splits at once with guessed starts, and again those whose guess has mattered and was wrong. Leaves the
/// verified starts in `tasks`, or fails with the first invalid row.
async fn parse_splits(coordinator: &Coordinator, tasks: &mut [ParseSplit]) -> Result<Vec<ParsedSplit>> {
    let mut outputs = coordinator.run_tasks("parse", tasks.to_vec()).await?;
    let mut first_start = Boundary::default();
    for round in 1.. {
        let mut indexes = correct_starts(tasks, &outputs, &first_start)?;
        if indexes.is_empty() && tasks.iter().any(|task| task.split.shares_column_types()) {
            indexes = share_column_types(tasks, &outputs, &mut first_start);
        }
        if indexes.is_empty() {
            break;
        }
        let repeated_tasks = indexes.iter().map(|&index| tasks[index].clone()).collect();
        let new_outputs = coordinator.run_tasks(&format_step_name("parse", round), repeated_tasks).await?;
        indexes.into_iter().zip(new_outputs).for_each(|(index, output)| outputs[index] = output);
    }
    outputs.into_iter().map(|output| output.map_err(Error::permanent)).collect()
}

/// A CSV column that is empty in one file has the type of the first file with a cell, which may be in any split. Gives the
/// types of all `outputs` to `first_start` and to the tasks that need them, and returns the indexes of those.
fn share_column_types(
    tasks: &mut [ParseSplit],
    outputs: &[Result<ParsedSplit, String>],
    first_start: &mut Boundary,
) -> Vec<usize> {
    let (mut whole, mut indexes) = (Boundary::default().context, Vec::new());
    outputs.iter().flatten().for_each(|split| whole.merge_findings(&split.end.context));
    first_start.context.adopt_types(&whole);
    for (index, (task, output)) in tasks.iter_mut().zip(outputs).enumerate() {
        if output.as_ref().is_ok_and(|split| split.end.context.needs_types(&task.start.context, &whole)) {
            task.start.context.adopt_types(&whole);
            indexes.push(index);
        }
    }
    indexes
}

/// Returns the indexes of the tasks whose start it has changed. The first of them then has its true start.
fn correct_starts(
    tasks: &mut [ParseSplit],
    outputs: &[Result<ParsedSplit, String>],
    first_start: &Boundary,
) -> Result<Vec<usize>> {
    // The end of the previous split, if that is known.
    let (mut boundary, mut indexes) = (Some(first_start.clone()), Vec::new());
    for (index, (task, output)) in tasks.iter_mut().zip(outputs).enumerate() {
        let start = boundary.unwrap_or_else(|| task.start.clone());
        let is_valid = match output {
            Ok(split) => {
                start.carried_bytes == task.start.carried_bytes && !start.context.contradicts(&split.end.context)
            }
            // A message can depend on all of the start.
            Err(message) if start == task.start && indexes.is_empty() => return Err(Error::permanent(message)),
            Err(_) => start == task.start,
        };
        boundary = output.as_ref().ok().filter(|_| is_valid).map(|ParsedSplit { end, .. }| {
            let mut context = start.context.clone();
            context.merge_findings(&end.context);
            context.line_count = match task.split.continues_line_numbers() {
                true => start.context.line_count + end.context.line_count - task.start.context.line_count,
                false => end.context.line_count,
            };
            Boundary { carried_bytes: end.carried_bytes, context }
        });
        if !is_valid {
            task.start = start;
            indexes.push(index);
        }
    }
    Ok(indexes)
}

/// Returns the number of replaced rows.
async fn install_shards(coordinator: &Coordinator, rows: &mut StagedRows, is_merge: bool) -> Result<u64> {
    let shards = rows.run_shard_tasks(coordinator, "install", |rows| InstallShard { rows, is_merge }).await?;
    let record_counts = shards.iter().map(|(shard, installed)| (*shard, installed.record_count));
    verify_installations(coordinator, record_counts.filter(|(_, count)| *count > 0).collect()).await?;
    Ok(shards.iter().map(|(_, installed)| installed.replaced_row_count).sum())
}

/// A recovery may have restarted a shard since its task ended. This is no step, so each later coordinator repeats it.
async fn verify_installations(coordinator: &Coordinator, record_counts: Vec<(ShardId, u64)>) -> Result<()> {
    let verify_shard = async |(shard, record_count): (ShardId, u64)| {
        let installation = coordinator.client.open_installation(shard, coordinator.operation.nonce).await?;
        if installation.get_status().next_index != record_count {
            return Err(Error::permanent(RequestError::ImportLost(shard)));
        }
        Ok(())
    };
    stream::iter(record_counts).map(verify_shard).buffered(QUERY_CONCURRENCY).try_collect().await
}
