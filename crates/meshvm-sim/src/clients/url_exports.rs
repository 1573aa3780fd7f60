//! Exports that the nodes write to the object store.

use bytes::Bytes;
use futures::future::{join, join_all};
use meshvm_client::{Client, ExportPlan, ExportSummary, OperationPhase, PartFormat};
use meshvm_formats::{FileOptions, JsonLines, RowShape, Source};
use meshvm_protocol::{
    CutRequest, KEY_BYTES_MAX, OperationRequest, PARTITION_BYTES_MAX, RECORD_BYTES_MAX, Record, Request, ShardRequest,
};
use serde_json::{Value, json};
use twox_hash::XxHash3_64;

use super::Context;
use crate::Violation;
use crate::violation::{require, violation};

const CANCELLATION_PROBABILITY: f64 = 0.25;
const CUT_LOSS_PROBABILITY: f64 = 0.3;
const MANIFEST_NAME: &str = "_manifest.json";
const RECORD_SHAPE: RowShape<2> = RowShape {
    names: [("partition", PARTITION_BYTES_MAX), ("key", KEY_BYTES_MAX)],
    payload: ("value", RECORD_BYTES_MAX),
    payload_repeats_names: false,
    requires_object: false,
    needs_payload: true,
};

/// Reads a file as an import does.
async fn parse_file(name: &str, content: Bytes) -> meshvm_formats::Result<Vec<Record>> {
    let create_record =
        |[partition, key]: [String; 2], value: &[u8]| Record { partition, key, value: Bytes::copy_from_slice(value) };
    let parse_rows = move |lines: JsonLines| lines.parse_rows(RECORD_SHAPE, 1, create_record, |rows| rows);
    let source = Source::from_reader(name, std::io::Cursor::new(content));
    let (mut chunks, mut records) =
        (source.start_conversion(&FileOptions::default(), RECORD_SHAPE, parse_rows).await?, Vec::new());
    while let Some(chunk) = chunks.next().await? {
        records.extend(chunk.output.into_iter().map(|(_, record)| record));
    }
    Ok(records)
}

impl Context {
    /// Returns the records, or `None` if the export was cancelled or has failed.
    pub(super) async fn export_to_url(&self, partition_prefix: &str) -> Result<Option<Vec<Record>>, Violation> {
        let (id, url) = self.prepare_operation("export").await?;
        let format = if self.draw_bool(0.3) { PartFormat::Parquet } else { PartFormat::Jsonl };
        let plan = ExportPlan { format, partition_prefix: partition_prefix.to_owned(), schema: None };
        let start = async |client: &Client| client.start_url_export(url.clone(), &plan, Some(id.clone())).await;
        let status = join(self.run_operation(&id, CANCELLATION_PROBABILITY, start), self.lose_cut(&id)).await.0?;
        let mut files = self.object_store.read_directory(&url);
        self.history.borrow_mut().final_directories.push((url.clone(), files.clone()));
        if status.state != OperationPhase::Succeeded {
            let has_failed_cleanup = status.error.is_some_and(|error| error.contains("Its files may remain"));
            let names = Vec::from_iter(files.iter().map(|file| &file.0));
            require!(
                files.is_empty() || has_failed_cleanup,
                NothingLeaks,
                "{id} is {}, but has left {names:?}",
                status.state
            );
            return Ok(None);
        }
        let manifest = files.extract_if(.., |file| file.0 == MANIFEST_NAME).next();
        let manifest: Option<Value> = manifest.and_then(|(_, content)| serde_json::from_slice(&content).ok());
        let (mut records, mut entries) = (Vec::new(), Vec::new());
        for (name, content) in files {
            let (byte_count, xxh3) = (content.len(), format!("{:016x}", XxHash3_64::oneshot(&content)));
            let part = futures::executor::block_on(parse_file(&name, content));
            let part = part.map_err(|error| violation!(ResponsesAreValid, "{id} has an invalid file: {error}"))?;
            entries.push(json!({"name": name, "record_count": part.len(), "byte_count": byte_count, "xxh3": xxh3}));
            records.extend(part);
        }
        let summary: Option<ExportSummary> = status.parse_summary().ok();
        let is_described = manifest.as_ref().is_some_and(|manifest| manifest["files"] == json!(entries))
            && summary.is_some_and(|summary| summary.record_count == records.len() as u64);
        require!(
            is_described,
            CommandsKeepPromises,
            "{status:?} has written {entries:?}, with the manifest {manifest:?}"
        );
        self.count_event(&format!("exports to a URL as {format:?}"));
        Ok(Some(records))
    }

    /// May close the cut that a worker has read last while the export `id` writes, as a timeout would.
    async fn lose_cut(&self, id: &str) {
        if !self.draw_bool(CUT_LOSS_PROBABILITY) {
            return;
        }
        self.wait_for_first_file(id).await;
        let find_cut = |encoded: &Vec<u8>| {
            let Request::Shard(_, request) = postcard::from_bytes(encoded).ok()? else { return None };
            let &ShardRequest::Operations(OperationRequest::ReadImages(cut, _)) = request.strip_fence() else {
                return None;
            };
            Some(cut)
        };
        let Some(cut) = self.history.borrow().client_requests.iter().rev().find_map(find_cut) else { return };
        let request = ShardRequest::Operations(OperationRequest::Cut(cut, CutRequest::Close));
        join_all(self.copy_latest_map().data_shards().map(|shard| self.call_shard(shard, request.clone()))).await;
    }

    /// No late task has changed the directory of an operation that had ended.
    pub(crate) fn check_final_directories(&self) -> Result<(), Violation> {
        for (url, expected) in &self.history.borrow().final_directories {
            let is_unchanged = self.object_store.read_directory(url) == *expected;
            require!(is_unchanged, NothingLeaks, "the files in {url} have changed after the end of their operation");
        }
        Ok(())
    }
}
