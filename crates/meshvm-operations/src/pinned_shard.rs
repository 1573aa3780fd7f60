//! Reads a cut from the record files of this node's replica, with the before-images on top.
//!
//! The files have every write of the cut, and some later ones. The image that undoes a later write was committed before it,
//! so any page of images that is read after the pin has it.

use std::collections::VecDeque;
use std::time::Duration;

use bytes::Bytes;
use meshvm_client::Client;
use meshvm_core::{PinStatus, list_record_prefixes};
use meshvm_protocol::{
    CutId, ImagePage, OperationRequest, OperationResponse, Response, ShardId, ShardRequest, decode_record_key,
};
use meshvm_sorted_files::{Cursor, FileSet, ReadMode};
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep};

use crate::blocking::run_blocking;
use crate::context::OperationContext;
use crate::error::{Error, Result};
use crate::task::TaskContext;

const PIN_POLL_INTERVAL: Duration = Duration::from_millis(10);
/// After this, the task of a replica that is behind goes to the leader.
const CATCH_UP_TIMEOUT: Duration = Duration::from_secs(2);
/// After this, the task of a replica that has written no checkpoint goes to the leader, because its disk may hang.
const CHECKPOINT_TIMEOUT: Duration = Duration::from_secs(10);
const READ_AHEAD_BYTES: usize = 256 << 10;
/// The keys and documents that one blocking call reads.
const SLICE_BYTES: usize = 1 << 20;

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct ShardCut {
    pub cut: CutId,
    pub shard: ShardId,
    /// See `ImagePage::applied_index`.
    pub applied_index: u64,
}

pub(crate) struct PinnedShard {
    pub files: FileSet,
    cut: ShardCut,
    client: Client,
    /// `None` after the last page.
    next_image_key: Option<Bytes>,
}

pub(crate) async fn read_image_page(
    client: &Client,
    cut: CutId,
    shard: ShardId,
    first_key: Bytes,
) -> Result<ImagePage> {
    match client.send_request(shard, ShardRequest::Operations(OperationRequest::ReadImages(cut, first_key))).await? {
        Response::Operations(OperationResponse::ImagePage(page)) => Ok(page),
        _ => Err(Error::unexpected_response("a page of images")),
    }
}

impl OperationContext {
    pub(crate) async fn pin_shard(&self, cut: ShardCut) -> Result<PinnedShard> {
        let (ShardCut { shard, applied_index, .. }, start_time) = (cut, Instant::now());
        loop {
            match self.node.call(move |node| node.pin_record_files(shard, applied_index)).await? {
                PinStatus::Pinned(files) => {
                    return Ok(PinnedShard {
                        files,
                        cut,
                        client: self.client.clone(),
                        next_image_key: Some(Bytes::new()),
                    });
                }
                PinStatus::Behind if start_time.elapsed() >= CATCH_UP_TIMEOUT => {
                    // A shard that has lost entries has also lost the cut, or must give it up.
                    let page = read_image_page(&self.client, cut.cut, shard, get_end_key()).await?;
                    let kind = match page.applied_index < applied_index {
                        true => meshvm_protocol::ErrorKind::CutClosed,
                        false => meshvm_protocol::ErrorKind::Unavailable,
                    };
                    return Err(Error::new(
                        kind,
                        format!("node {} lacks entry {applied_index} of shard {shard}", self.node.id),
                    ));
                }
                PinStatus::AwaitsCheckpoint if start_time.elapsed() >= CHECKPOINT_TIMEOUT => {
                    let node = self.node.id;
                    return Err(Error::unavailable(format!(
                        "node {node} has no checkpoint after {CHECKPOINT_TIMEOUT:?}"
                    )));
                }
                PinStatus::Behind | PinStatus::AwaitsCheckpoint => sleep(PIN_POLL_INTERVAL).await,
            }
        }
    }
}

/// Returns a key after those of all records.
pub(crate) fn get_end_key() -> Bytes {
    Bytes::from_static(&[0xff])
}

/// Takes the records of a cut in key order, on a blocking thread.
pub(crate) trait RecordSink: Send + 'static {
    fn add_record(&mut self, partition: &str, key: &str, document: &[u8]) -> Result<()>;
}

impl PinnedShard {
    /// Returns the next page of `ImagePage::images`, or `None` after the last.
    pub(crate) async fn read_images(&mut self) -> Result<Option<Vec<(Bytes, Bytes)>>> {
        let Some(first_key) = self.next_image_key.clone() else { return Ok(None) };
        let page = read_image_page(&self.client, self.cut.cut, self.cut.shard, first_key).await?;
        let last_image = page.images.last().filter(|_| page.has_more);
        self.next_image_key = last_image.map(|(key, _)| [key, &[0][..]].concat().into());
        Ok(Some(page.images))
    }

    /// Passes the records whose partition starts with `partition_prefix` to `sink`, and calls `drain_sink` after about
    /// every `SLICE_BYTES`.
    pub(crate) async fn read_records<S: RecordSink>(
        mut self,
        context: &TaskContext,
        partition_prefix: &str,
        mut sink: S,
        mut drain_sink: impl AsyncFnMut(&mut S) -> Result<()>,
    ) -> Result<S> {
        let scan =
            |prefix: Vec<u8>| self.files.scan(&prefix, &prefix, ReadMode::Blocking).with_read_ahead(READ_AHEAD_BYTES);
        let mut merge = ImageMerge {
            partition_prefix: partition_prefix.to_owned(),
            cursors: list_record_prefixes(partition_prefix).into_iter().map(scan).collect(),
            ..ImageMerge::default()
        };
        loop {
            if merge.images.is_empty() && !merge.has_last_images {
                merge.images = self.read_images().await?.unwrap_or_default().into();
                merge.has_last_images = self.next_image_key.is_none();
            }
            let outcome;
            (outcome, merge, sink) = run_blocking(move || Ok((merge.pass_slice(&mut sink), merge, sink))).await?;
            if let Some(cause) = merge.damage.take() {
                return Err(context.node.report_damage(cause).await);
            }
            let is_complete = outcome?;
            context.add_progress(std::mem::take(&mut merge.record_count), 0);
            drain_sink(&mut sink).await?;
            if is_complete {
                return Ok(sink);
            }
        }
    }
}

#[derive(Default)]
struct ImageMerge {
    partition_prefix: String,
    cursors: VecDeque<Cursor>,
    /// The next record of the files, unless the key is empty.
    key: Vec<u8>,
    document: Vec<u8>,
    images: VecDeque<(Bytes, Bytes)>,
    has_last_images: bool,
    /// The records that have been passed on, and not yet reported.
    record_count: u64,
    /// Describes a damaged file, which has failed the last slice.
    damage: Option<String>,
}

impl ImageMerge {
    /// Stops after `SLICE_BYTES`, or when it needs more images. Returns whether the cut has no further record.
    fn pass_slice(&mut self, sink: &mut impl RecordSink) -> Result<bool> {
        let mut byte_count = 0;
        while byte_count < SLICE_BYTES && (self.has_last_images || !self.images.is_empty()) {
            self.load_record()?;
            let image = self.images.pop_front_if(|(key, _)| self.key.is_empty() || key[..] <= self.key[..]);
            let (key, document) =
                image.as_ref().map_or((&self.key[..], &self.document[..]), |(key, image)| (key, image));
            if key.is_empty() {
                return Ok(true);
            }
            let (partition, record_key) = decode_record_key(key)
                .ok_or_else(|| Error::permanent(format!("{key:?} is not the key of a record")))?;
            if !document.is_empty() && partition.starts_with(&self.partition_prefix) {
                sink.add_record(partition, record_key, document)?;
                self.record_count += 1;
            }
            byte_count += key.len() + document.len();
            if image.is_none_or(|(key, _)| key == self.key) {
                self.key.clear();
            }
        }
        Ok(false)
    }

    fn load_record(&mut self) -> Result<()> {
        while self.key.is_empty()
            && let Some(cursor) = self.cursors.front_mut()
        {
            let record_damage = |error: &meshvm_sorted_files::Error| {
                self.damage = matches!(error, meshvm_sorted_files::Error::Damaged { .. }).then(|| error.to_string())
            };
            match cursor.read_next().inspect_err(record_damage)? {
                Some(record) => {
                    record.get_key().clone_into(&mut self.key);
                    record.get_value().clone_into(&mut self.document);
                }
                None => drop(self.cursors.pop_front()),
            }
        }
        Ok(())
    }
}
