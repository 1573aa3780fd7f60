//! The sender's side of an installation, which writes one sequence of records to one shard, exactly once.

use bytes::Bytes;
use meshvm_protocol::{
    BATCH_BYTES, InstallationPart, InstallationStatus, PartContent, Record, RecordRequest, RecordResponse,
    RequestError, Response, ShardId, ShardRequest, decode_record_key,
};
use meshvm_sorted_files::{Cursor, FileSet, ReadMode, SortedFile};

use crate::connection::batching::IMPORT_BATCH_LENGTH_MAX;
use crate::{Client, ClientError, Result};

type RequestBuilder = Box<dyn Fn(InstallationPart) -> ShardRequest + Send + Sync>;

/// One attempt of an installation. It takes the whole sequence from its start, and skips what the shard has.
pub struct Installation {
    client: Client,
    shard: ShardId,
    installation_id: u64,
    build_request: RequestBuilder,
    /// The number of records that this attempt has taken.
    position: u64,
    status: InstallationStatus,
}

/// Whether files with `row_count` records get filters, because they stay a delta beside a shard's `stored_record_count`.
pub fn is_delta(row_count: u64, stored_record_count: u64) -> bool {
    row_count < stored_record_count / 4
}

pub(super) fn convert_file_error(error: meshvm_sorted_files::Error) -> ClientError {
    ClientError::InvalidArgument(error.to_string())
}

/// Returns the next batch of `cursor`, which is empty at its end.
fn read_batch(cursor: &mut Cursor) -> Result<Vec<Record>> {
    let (mut records, mut byte_count) = (Vec::new(), 0);
    while byte_count < BATCH_BYTES
        && records.len() < IMPORT_BATCH_LENGTH_MAX
        && let Some(record) = cursor.read_next().map_err(convert_file_error)?
    {
        let (partition, key) = decode_record_key(record.get_key())
            .ok_or_else(|| ClientError::InvalidArgument("the record file has keys that are no records".into()))?;
        byte_count += record.get_key().len() + record.get_value().len();
        let value = Bytes::copy_from_slice(record.get_value());
        records.push(Record { partition: partition.to_owned(), key: key.to_owned(), value });
    }
    Ok(records)
}

impl Client {
    /// Begins an attempt of the installation `installation_id` on `shard`. It needs the admin role.
    pub async fn open_installation(&self, shard: ShardId, installation_id: u64) -> Result<Installation> {
        self.open_installation_with(shard, installation_id, |part| ShardRequest::Records(RecordRequest::Install(part)))
            .await
    }

    /// Makes all shards ignore the later parts of an installation that has failed.
    pub async fn close_installations(&self, installation_id: u64) -> Result<()> {
        let part = InstallationPart { installation_id, first_index: 0, content: PartContent::Close };
        let request = ShardRequest::Records(RecordRequest::Install(part));
        self.broadcast_to_data_shards(request).await.map(drop)
    }

    /// Like [`Self::open_installation`], with the request that `build_request` makes of each part.
    pub async fn open_installation_with(
        &self,
        shard: ShardId,
        installation_id: u64,
        build_request: impl Fn(InstallationPart) -> ShardRequest + Send + Sync + 'static,
    ) -> Result<Installation> {
        let mut installation = Installation {
            client: self.pin_founding(),
            shard,
            installation_id,
            build_request: Box::new(build_request),
            position: 0,
            status: InstallationStatus { next_index: 0, stored_record_count: 0 },
        };
        installation.send_part(PartContent::Records(Vec::new())).await?;
        Ok(installation)
    }
}

impl Installation {
    /// Returns the number of records that this attempt has taken.
    pub fn get_position(&self) -> u64 {
        self.position
    }

    pub fn get_status(&self) -> InstallationStatus {
        self.status
    }

    /// Sends `content` as the records from the shard's last known position on.
    async fn send_part(&mut self, content: PartContent) -> Result<()> {
        let first_index = self.status.next_index;
        let part = InstallationPart { installation_id: self.installation_id, first_index, content };
        match self.client.send_request(self.shard, (self.build_request)(part)).await? {
            Response::Records(RecordResponse::Installed(status)) if status.next_index < first_index => {
                Err(RequestError::ImportLost(self.shard).into())
            }
            Response::Records(RecordResponse::Installed(status)) => {
                self.status = status;
                Ok(())
            }
            _ => Err(ClientError::unexpected_response("the status of an installation")),
        }
    }

    /// Takes the next records of the sequence, as a record file without tombstones. If the shard has some of them, or needs the
    /// values that they replace, it gets them as records.
    pub async fn install_file(&mut self, bytes: Bytes) -> Result<()> {
        let file = SortedFile::from_bytes(bytes.clone()).map_err(convert_file_error)?;
        let end = self.position + file.get_put_count();
        if self.status.next_index == self.position {
            self.send_part(PartContent::File(bytes)).await?;
        }
        let mut cursor = FileSet::default().add_file(file).scan_range(&[], None, ReadMode::Background);
        while self.status.next_index < end {
            let records = read_batch(&mut cursor)?;
            if records.is_empty() {
                return Err(ClientError::InvalidArgument("the record file has fewer records than it states".into()));
            }
            self.install_records(records, false).await?;
        }
        self.position = end;
        Ok(())
    }

    /// Takes the next records of the sequence, which fit into one request. With `is_merge`, each has the fields to set.
    pub async fn install_records(&mut self, records: Vec<Record>, is_merge: bool) -> Result<()> {
        let end = self.position + records.len() as u64;
        while self.status.next_index < end {
            let missing = records[(self.status.next_index - self.position) as usize..].to_vec();
            self.send_part(if is_merge { PartContent::Merges(missing) } else { PartContent::Records(missing) }).await?;
        }
        self.position = end;
        Ok(())
    }
}
