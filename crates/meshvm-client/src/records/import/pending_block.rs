//! Moves a parsed block from the quota into the window. A block that finds no room there waits in a file, so an import
//! that waits for a lock or a shard leaves the quota to the others.

use std::collections::VecDeque;
use std::fs::File;
use std::io::{self, Read, Seek, Write};
use std::path::Path;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use meshvm_formats::{BlockPermit, map_spool_file};
use meshvm_protocol::{BATCH_BYTES, Record, ShardId};
use tokio::time::{Instant, timeout_at};

use super::ImportQuota;
use crate::connection::batching::{BatchReceiver, Group, ShardQueues};
use crate::task_stream::run_blocking;
use crate::{ClientError, Result};

/// How long a block keeps its bytes of the quota while it waits for the window.
const SPOOL_DELAY: Duration = Duration::from_millis(100);

pub(super) struct PendingBlock {
    groups: VecDeque<Group<Record>>,
    permit: BlockPermit,
    quota: Arc<ImportQuota>,
    spool_deadline: Instant,
    /// The file to which the items of `groups` have moved, and the encoded length of each group.
    spool: Option<(Arc<File>, VecDeque<usize>)>,
}

impl PendingBlock {
    pub(super) fn new(groups: Vec<Group<Record>>, permit: BlockPermit, quota: Arc<ImportQuota>) -> Self {
        Self { groups: groups.into(), permit, quota, spool_deadline: Instant::now() + SPOOL_DELAY, spool: None }
    }

    pub(super) async fn push_groups<F, Task>(mut self, queues: &mut ShardQueues<Record, F>) -> Result<()>
    where
        F: FnMut(ShardId, BatchReceiver<Record>) -> Task,
        Task: Future<Output = Result<()>> + Send + 'static,
    {
        let quota = self.quota.clone();
        while let Some(byte_count) = self.groups.front().map(|group| group.byte_count) {
            let window_permit = self.wait_for_room(queues.acquire_bytes(byte_count)).await?;
            let group = if byte_count > BATCH_BYTES {
                let _permit = quota.admit_long_row(byte_count).await;
                let (group, quota) = (self.take_group().await?, quota.clone());
                access_spool(move || map_values(group, &quota.reads.spool_directory)).await?
            } else {
                self.take_group().await?
            };
            queues.push_admitted_group(group, window_permit);
        }
        Ok(())
    }

    /// Awaits `admission`, and spools a charged block at `spool_deadline`.
    async fn wait_for_room<T>(&mut self, admission: impl Future<Output = Result<T>>) -> Result<T> {
        let mut admission = pin!(admission);
        if self.permit.is_charged() {
            if let Ok(outcome) = timeout_at(self.spool_deadline, &mut admission).await {
                return outcome;
            }
            if !self.groups.is_empty() {
                self.spool_groups().await?;
            }
            self.permit.release_bytes();
        }
        admission.await
    }

    async fn spool_groups(&mut self) -> Result<()> {
        let groups = Vec::from_iter(self.groups.iter_mut().map(|group| std::mem::take(&mut group.items)));
        let quota = self.quota.clone();
        let write_groups = move || {
            let (mut file, mut lengths) = (tempfile::tempfile_in(&quota.reads.spool_directory)?, VecDeque::new());
            for records in groups {
                let encoded = postcard::to_allocvec(&records).map_err(io::Error::other)?;
                file.write_all(&encoded)?;
                lengths.push_back(encoded.len());
            }
            file.rewind()?;
            Ok((Arc::new(file), lengths))
        };
        self.spool = Some(access_spool(write_groups).await?);
        Ok(())
    }

    async fn take_group(&mut self) -> Result<Group<Record>> {
        let mut group = self.groups.pop_front().expect("`groups` is not empty");
        if let Some((file, lengths)) = &mut self.spool {
            let (mut file, length) = (file.clone(), lengths.pop_front().expect("each group has a length"));
            let read_records = move || {
                let mut encoded = vec![0; length];
                file.read_exact(&mut encoded)?;
                postcard::from_bytes(&encoded).map_err(io::Error::other)
            };
            group.items = access_spool(read_records).await?;
        }
        Ok(group)
    }
}

/// Moves the value of a long row to a file, because the row may exceed the window and then wait for a lock.
fn map_values(mut group: Group<Record>, spool_directory: &Path) -> io::Result<Group<Record>> {
    for record in &mut group.items {
        let mut mapping = map_spool_file(spool_directory, record.value.len())?;
        mapping.copy_from_slice(&record.value);
        record.value = Bytes::from_owner(mapping);
    }
    Ok(group)
}

async fn access_spool<T: Send + 'static>(operation: impl FnOnce() -> io::Result<T> + Send + 'static) -> Result<T> {
    let convert_error = |cause| ClientError::Read { file_name: "the temporary file of the import".to_owned(), cause };
    run_blocking(move || operation().map_err(convert_error)).await
}
