//! Moves the records of format versions 1 to 3, which are in the store, into record files.
//!
//! Each table's list is committed by itself, and the driver removes the old keys of all tables at once, before the node
//! serves. So a table that has both is converted, and a crash repeats only the table in progress.

use std::ops::Range;

use meshvm_sorted_files::{FileSet, RunWriter};

use super::record_files::TableFiles;
use super::{RecordWriter, TableId, keys};
use crate::error::Result;
use crate::io::{StoreSink, StoreView};

const PROGRESS_RECORD_COUNT: u64 = 1_000_000;

/// The tables whose records are in the store.
pub struct LegacyRecords(Vec<TableId>);

fn build_record_prefix(table: TableId) -> Vec<u8> {
    table.build_store_key(&keys::get_record_prefix()).to_vec()
}

impl LegacyRecords {
    /// Returns `None` if `view` has no records.
    pub fn find(view: &dyn StoreView) -> Result<Option<Self>> {
        let (mut tables, mut next_table) = (Vec::new(), Some(TableId(0)));
        while let Some(first_table) = next_table {
            // Records have the least keys of a table.
            let entry = view.scan(&first_table.build_store_key(&[]))?.next().transpose()?;
            let Some((table, key)) = entry.and_then(|(key, _)| TableId::split_store_key(key)) else { break };
            tables.extend(keys::is_record(key).then_some(table));
            next_table = table.0.checked_add(1).map(TableId);
        }
        Ok((!tables.is_empty()).then_some(Self(tables)))
    }

    /// The keys that the driver must remove from the store after [`Self::convert`].
    pub fn list_key_ranges(&self) -> Vec<Range<Vec<u8>>> {
        let build_end = |table: TableId| table.build_store_key(&keys::get_record_end()).to_vec();
        self.0.iter().map(|&table| build_record_prefix(table)..build_end(table)).collect()
    }

    pub fn convert(&self, view: &dyn StoreView, writer: &mut RecordWriter, sink: &mut StoreSink<'_>) -> Result<()> {
        // A crash may have left the files of a table that was in progress.
        writer.remove_unused_files()?;
        for (index, &table) in self.0.iter().enumerate() {
            if writer.tables.contains_key(&table) {
                continue;
            }
            let report_progress = |record_count| {
                tracing::info!(
                    "converting the store: {record_count} records of shard {} of {}",
                    index + 1,
                    self.0.len()
                )
            };
            let (prefix, mut output, mut record_count) =
                (build_record_prefix(table), RunWriter::new(&writer.store, false), 0);
            for entry in view.scan(&prefix)? {
                let (key, value) = entry?;
                if !key.starts_with(&prefix) {
                    break;
                }
                output.push(&key[TableId::PREFIX_BYTES..], Some(value))?;
                record_count += 1;
                if record_count % PROGRESS_RECORD_COUNT == 0 {
                    report_progress(record_count);
                }
            }
            let set = FileSet::default().add_run(output.finish()?);
            writer.tables.insert(table, TableFiles { set, received: Vec::new() });
            writer.commit_lists(sink)?;
            report_progress(record_count);
        }
        Ok(())
    }
}
