//! The second phase of an import: a task reads the runs of one shard from all nodes, sorts them, and installs the result.

use bytes::Bytes;
use meshvm_client::{IMPORT_BATCH_LENGTH_MAX, SortedEntries, is_delta};
use meshvm_protocol::{BATCH_BYTES, Record, decode_record_key};
use meshvm_sorted_files::MemoryRunWriter;
use serde::{Deserialize, Serialize};

use super::shard_rows::{MissingSplits, ShardRows};
use crate::blocking::run_blocking;
use crate::error::{Error, Result};
use crate::task::{Task, TaskContext};

#[derive(Serialize, Deserialize)]
pub(crate) struct InstallShard {
    pub(super) rows: ShardRows,
    pub(super) is_merge: bool,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct InstalledShard {
    /// The length of the installation's sequence.
    pub(super) record_count: u64,
    pub(super) replaced_row_count: u64,
}

impl Task for InstallShard {
    const NAME: &str = "install-shard";
    const MEMORY_BYTES: usize = ShardRows::MEMORY_BYTES;
    type Output = Result<InstalledShard, MissingSplits>;

    async fn run(self, context: &TaskContext) -> Result<Self::Output> {
        let sorter = match self.rows.collect_runs(context).await? {
            Ok(sorter) => sorter,
            Err(missing) => return Ok(Err(missing)),
        };
        let (row_count, sizes) = (sorter.entry_count, context.import_sizes);
        if row_count == 0 {
            return Ok(Ok(InstalledShard { record_count: 0, replaced_row_count: 0 }));
        }
        let mut installation = context.client.open_installation(self.rows.shard, context.operation.nonce).await?;
        let is_delta = is_delta(row_count, installation.get_status().stored_record_count);
        let has_files = !self.is_merge && sorter.byte_count >= sizes.installed_bytes_min;
        let mut parts = PartBuilder {
            entries: run_blocking(move || Ok(sorter.finish()?)).await?,
            writer: has_files.then(|| MemoryRunWriter::new(sizes.get_file_options(), is_delta)),
            keeps_duplicates: self.is_merge,
            row_count: 0,
            record_count: 0,
        };
        loop {
            let (part, earlier_row_count);
            earlier_row_count = parts.row_count;
            (part, parts) = run_blocking(move || Ok((parts.build_part()?, parts))).await?;
            match part {
                Some(Part::File(bytes)) => installation.install_file(bytes).await?,
                Some(Part::Records(records)) => installation.install_records(records, self.is_merge).await?,
                None => {
                    let record_count = parts.record_count;
                    return Ok(Ok(InstalledShard { record_count, replaced_row_count: row_count - record_count }));
                }
            }
            context.add_progress(parts.row_count - earlier_row_count, 0);
        }
    }
}

enum Part {
    File(Bytes),
    Records(Vec<Record>),
}

/// Divides the sorted rows into the parts of an installation.
struct PartBuilder {
    entries: SortedEntries,
    /// Without it, the parts have records.
    writer: Option<MemoryRunWriter>,
    keeps_duplicates: bool,
    /// Those that have left `entries`, without and with the replaced ones.
    record_count: u64,
    row_count: u64,
}

impl PartBuilder {
    /// Takes the next record, and returns whether there is one.
    fn read_record(&mut self, key: &mut Vec<u8>, value: &mut Vec<u8>) -> Result<bool> {
        let Some(entry) = self.entries.peek_entry() else { return Ok(false) };
        entry.key.clone_into(key);
        while let Some(entry) = self.entries.peek_entry().filter(|entry| entry.key == &key[..]) {
            entry.value.clone_into(value);
            self.entries.skip_entry()?;
            self.row_count += 1;
            if self.keeps_duplicates {
                break;
            }
        }
        self.record_count += 1;
        Ok(true)
    }

    fn build_part(&mut self) -> Result<Option<Part>> {
        let (mut key, mut value, mut records, mut byte_count) = (Vec::new(), Vec::new(), Vec::new(), 0);
        while byte_count < BATCH_BYTES
            && records.len() < IMPORT_BATCH_LENGTH_MAX
            && self.read_record(&mut key, &mut value)?
        {
            if let Some(writer) = &mut self.writer {
                let Some(file) = writer.push(&key, &value)? else { continue };
                return Ok(Some(Part::File(file.into())));
            }
            byte_count += key.len() + value.len();
            let (partition, key) =
                decode_record_key(&key).ok_or_else(|| Error::permanent("a staged key is invalid"))?;
            records.push(Record {
                partition: partition.into(),
                key: key.into(),
                value: Bytes::copy_from_slice(&value),
            });
        }
        Ok(match self.writer.take() {
            Some(writer) => writer.finish()?.map(|file| Part::File(file.into())),
            None => (!records.is_empty()).then_some(Part::Records(records)),
        })
    }
}
