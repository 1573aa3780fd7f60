//! `export --output URL`: each shard's part of one cut becomes files, and a manifest follows them.
//!
//! The name and the content of a file depend only on the operation, its cut and the shard. So a repeated or late task
//! replaces a file with the same bytes.
//!
//! Exports of two clusters can both find their directory empty. Each lists it again after its last file, and fails if that
//! shows a file of another export. So at most one writes a manifest.

use std::collections::BTreeMap;
use std::sync::Arc;

use meshvm_client::{ExportPlan, ExportSummary};
use meshvm_formats::{
    MANIFEST_NAME, ManifestEntry, Part, PartEncoder, PartFormat, PartSizes, RecordSchema, SchemaInference,
    is_export_part,
};
use meshvm_protocol::{CutScope, ShardId};
use serde::{Deserialize, Serialize};
use serde_json::json;

use crate::blocking::run_blocking;
use crate::context::OperationContext;
use crate::coordinator::{Coordinator, StoredCut};
use crate::error::{Error, Result};
use crate::pinned_shard::{RecordSink, ShardCut};
use crate::task::{Task, TaskContext};
use crate::upload_notes::UploadNote;

const PREPARATION_STEP: &str = "prepare";
const PART_BYTES_MAX: usize = 16 << 20;
/// A part, its growing buffer, and the pages and batches that precede it.
const MEMORY_BYTES_PER_PART_BYTE: usize = 4;
const BATCHES_PER_PART: usize = 32;

/// What the files of all shards have in common.
#[derive(Serialize, Deserialize)]
struct Layout {
    name_prefix: String,
    format: PartFormat,
    schema: Option<Arc<RecordSchema>>,
    sizes: PartSizes,
}

/// Only this operation's files start with it.
fn get_name_prefix(context: &OperationContext) -> String {
    format!("part-{:016x}-", context.operation.nonce)
}

pub(super) async fn coordinate(coordinator: &Coordinator) -> Result<ExportSummary> {
    let (plan, store): (ExportPlan, _) = (coordinator.parse_plan()?, coordinator.get_store()?);
    let sizes = coordinator.run_step(PREPARATION_STEP, prepare_export(coordinator)).await?;
    let write_cut = async |coordinator: &Coordinator, cut: &StoredCut| write_cut(coordinator, cut, &plan, sizes).await;
    let (layout, mut files) = coordinator.run_with_cut(CutScope::Records, write_cut).await?;
    if files.is_empty() {
        // Without a file, readers would find no table.
        let part = PartEncoder::new(layout.format, layout.schema.clone(), sizes)?.finish_part()?;
        files.push(write_part(coordinator, &layout, ShardId::METADATA, 0, part).await?);
    }
    coordinator.stop_tasks(false).await?;
    remove_other_files(coordinator, &files).await?;
    coordinator.commit().await?;

    let sum = |get_count: fn(&ManifestEntry) -> u64| files.iter().map(get_count).sum();
    let (record_count, byte_count) = (sum(|file| file.record_count), sum(|file| file.byte_count));
    let manifest = json!({
        "operation_id": coordinator.operation.id,
        "format": plan.format,
        "partitions": plan.partition_prefix,
        "schema": layout.schema.as_deref().map(RecordSchema::describe),
        "record_count": record_count,
        "byte_count": byte_count,
        "files": files,
    });
    store.write(MANIFEST_NAME, format!("{manifest:#}\n").into()).await?;
    Ok(ExportSummary { record_count, byte_count, file_count: files.len() as u64 })
}

pub(super) async fn clean_up(coordinator: &Coordinator) -> Result<()> {
    if coordinator.read_step::<PartSizes>(PREPARATION_STEP).await?.is_none() {
        return Ok(());
    }
    // After an earlier attempt of this cleanup, another export may have used the directory.
    if coordinator.operation.is_committed && read_own_manifest(coordinator).await?.is_some() {
        coordinator.get_store()?.delete(&[MANIFEST_NAME.to_owned()]).await?;
    }
    remove_other_files(coordinator, &[]).await
}

/// Returns the text of the manifest, if it lists files of this operation.
pub(super) async fn read_own_manifest(context: &OperationContext) -> Result<Option<String>> {
    let store = context.get_store()?;
    if store.find(MANIFEST_NAME).await?.is_none() {
        return Ok(None);
    }
    let text = String::from_utf8_lossy(&store.read(MANIFEST_NAME).await?).into_owned();
    Ok(text.contains(&get_name_prefix(context)).then_some(text))
}

async fn prepare_export(coordinator: &Coordinator) -> Result<PartSizes> {
    let store = coordinator.get_store()?;
    let mut objects = store.list_some("", 1).await?;
    if objects.iter().any(|object| object.byte_count == 0) {
        objects = store.list("").await?;
    }
    for object in objects.into_iter().chain(store.find("").await?) {
        if !store.is_directory_marker(&object).await? {
            return Err(Error::permanent(format!(
                "{} exists, but an export needs an empty directory, because readers take all its files for one table",
                store.describe_object(&object.name)
            )));
        }
    }
    let part_bytes = PART_BYTES_MAX.min(coordinator.memory_bytes / MEMORY_BYTES_PER_PART_BYTE);
    Ok(PartSizes { part_bytes, batch_bytes: part_bytes / BATCHES_PER_PART })
}

async fn write_cut(
    coordinator: &Coordinator,
    cut: &StoredCut,
    plan: &ExportPlan,
    sizes: PartSizes,
) -> Result<(Arc<Layout>, Vec<ManifestEntry>)> {
    let schema = match &plan.schema {
        Some(description) => Some(RecordSchema::declare(description).map_err(Error::permanent)?),
        None if plan.format == PartFormat::Parquet => {
            let tasks = cut.shards.iter().map(|&cut| InferSchema { cut, batch_bytes: sizes.batch_bytes }).collect();
            let mut schema = RecordSchema::default();
            coordinator
                .run_tasks("inferring the schema", tasks)
                .await?
                .into_iter()
                .for_each(|other| schema.merge(other));
            Some(schema)
        }
        None => None,
    };
    let name_prefix = format!("{}{}-", get_name_prefix(coordinator), cut.attempt);
    let layout = Arc::new(Layout { name_prefix, format: plan.format, schema: schema.map(Arc::new), sizes });
    let tasks = cut.shards.iter().map(|&cut| WriteParts { cut, layout: layout.clone() }).collect();
    let files = coordinator.run_tasks("writing files", tasks).await?;
    Ok((layout, files.into_iter().flatten().collect()))
}

/// Deletes the operation's files other than `kept_files`, and fails unless this node sees all of those, and none of another
/// export beside them.
async fn remove_other_files(coordinator: &Coordinator, kept_files: &[ManifestEntry]) -> Result<()> {
    let (store, name_prefix) = (coordinator.get_store()?, get_name_prefix(coordinator));
    let (own_prefix, is_committed) = (name_prefix.clone(), coordinator.operation.is_committed);
    store
        .remove_partial_files(move |name| name.starts_with(&own_prefix) || is_committed && name == MANIFEST_NAME)
        .await?;
    let mut sizes =
        BTreeMap::from_iter(store.list("").await?.into_iter().map(|object| (object.name, object.byte_count)));
    if let Some(file) = kept_files.iter().find(|file| sizes.remove(&file.name) != Some(file.byte_count)) {
        return Err(Error::permanent(format!(
            "{} was written, but node {} finds it missing or changed; all nodes must see the same files at this URL",
            store.describe_object(&file.name),
            coordinator.node.id
        )));
    }
    let (own_names, other_names): (Vec<_>, Vec<_>) = sizes.into_keys().partition(|name| name.starts_with(&name_prefix));
    let is_foreign = |name: &&String| *name == MANIFEST_NAME || name.rsplit('/').next().is_some_and(is_export_part);
    // After the commit, the other export finds the files of this one.
    if let Some(name) = other_names.iter().find(is_foreign).filter(|_| !kept_files.is_empty() && !is_committed) {
        return Err(Error::permanent(format!(
            "another export has written {} meanwhile; each export needs a directory of its own",
            store.describe_object(name)
        )));
    }
    store.delete(&own_names).await
}

async fn write_part(
    context: &OperationContext,
    layout: &Layout,
    shard: ShardId,
    index: usize,
    part: Part,
) -> Result<ManifestEntry> {
    let name = format!("{}{:05}-{index:05}.{}", layout.name_prefix, shard.0, layout.format.get_extension());
    let (file, part) = run_blocking(move || Ok((ManifestEntry::new(name, &part), part))).await?;
    let (store, name) = (context.get_store()?.clone(), file.name.clone());
    let note =
        UploadNote { operation_id: context.operation.id.clone(), nonce: context.operation.nonce, name: name.clone() };
    // An export must also work on a full disk.
    let note_path = context.upload_note_directory.as_ref().and_then(|directory| note.write(directory).ok());
    // Like the upload, this goes on if the task is dropped.
    let upload = tokio::task::spawn_local(async move {
        let outcome = store.write_staged(&name, part.content.into()).await;
        _ = note_path.map(std::fs::remove_file);
        outcome
    });
    upload.await.map_err(Error::unavailable)?.map(|()| file)
}

#[derive(Serialize, Deserialize)]
pub(super) struct InferSchema {
    cut: ShardCut,
    batch_bytes: usize,
}

impl RecordSink for SchemaInference {
    fn add_record(&mut self, partition: &str, key: &str, document: &[u8]) -> Result<()> {
        SchemaInference::add_record(self, partition, key, document).map_err(Error::permanent)
    }
}

impl Task for InferSchema {
    const NAME: &str = "export: infer schema";
    const MEMORY_BYTES: usize = 8 << 20;
    type Output = RecordSchema;

    fn get_shard(&self) -> Option<ShardId> {
        Some(self.cut.shard)
    }

    async fn run(self, context: &TaskContext) -> Result<RecordSchema> {
        let (plan, shard): (ExportPlan, _) = (context.parse_plan()?, context.pin_shard(self.cut).await?);
        let inference = SchemaInference::new(self.batch_bytes);
        Ok(shard.read_records(context, &plan.partition_prefix, inference, async |_| Ok(())).await?.finish())
    }
}

#[derive(Serialize, Deserialize)]
pub(super) struct WriteParts {
    cut: ShardCut,
    layout: Arc<Layout>,
}

impl RecordSink for PartEncoder {
    fn add_record(&mut self, partition: &str, key: &str, document: &[u8]) -> Result<()> {
        Ok(PartEncoder::add_record(self, partition, key, document)?)
    }
}

impl Task for WriteParts {
    const NAME: &str = "export: write parts";
    const MEMORY_BYTES: usize = PART_BYTES_MAX * MEMORY_BYTES_PER_PART_BYTE;
    type Output = Vec<ManifestEntry>;

    fn get_shard(&self) -> Option<ShardId> {
        Some(self.cut.shard)
    }

    async fn run(self, context: &TaskContext) -> Result<Vec<ManifestEntry>> {
        let (plan, shard): (ExportPlan, _) = (context.parse_plan()?, context.pin_shard(self.cut).await?);
        let (layout, mut files) = (&self.layout, Vec::new());
        let mut write_parts = async |parts: Vec<Part>| {
            for part in parts.into_iter().filter(|part| part.record_count > 0) {
                context.add_progress(0, part.content.len() as u64);
                files.push(write_part(context, layout, self.cut.shard, files.len(), part).await?);
            }
            Ok(())
        };
        let encoder = PartEncoder::new(layout.format, layout.schema.clone(), layout.sizes)?;
        let drain_encoder = async |encoder: &mut PartEncoder| write_parts(encoder.take_parts()).await;
        let mut encoder = shard.read_records(context, &plan.partition_prefix, encoder, drain_encoder).await?;
        write_parts(vec![run_blocking(move || Ok(encoder.finish_part()?)).await?]).await?;
        Ok(files)
    }
}
