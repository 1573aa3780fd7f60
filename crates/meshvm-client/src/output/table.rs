//! Turns JSON lines of records or results into Arrow record batches. The schema depends on every row, so the rows wait
//! in a temporary file.

use std::fs::File;
use std::io::{self, Read, Seek, Write};
use std::path::Path;
use std::sync::Arc;

use arrow_array::{RecordBatch, RecordBatchIterator};
use arrow_schema::{ArrowError, Schema};
use meshvm_document::{DocumentError, Reader, encode_json_fields, read_map};

use super::value_type::{ValueType, build_columns, create_fields};
use crate::RecordBatches;

const BATCH_BYTES: usize = 1 << 20;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum TableKind {
    Records,
    Results,
}

impl TableKind {
    /// Returns the columns that even a table without rows has.
    fn list_columns(self) -> Vec<(&'static str, ValueType)> {
        use ValueType::{Bool, Int, Null, Str};
        match self {
            Self::Records => vec![("partition", Str), ("key", Str), ("value", Null)],
            Self::Results => vec![
                ("id", Str),
                ("status", Str),
                ("aborted", Bool),
                ("value", Null),
                ("error", Null),
                ("gas_used", Int),
                ("hop_count", Int),
                ("write_count", Int),
            ],
        }
    }
}

pub struct TableBuilder {
    columns: Vec<(String, ValueType)>,
    /// The documents of the rows that are not yet in `spool`.
    documents: Vec<u8>,
    spool: File,
    batch_byte_counts: Vec<usize>,
}

impl TableBuilder {
    pub fn new(kind: TableKind) -> io::Result<Self> {
        Self::new_in(kind, &std::env::temp_dir())
    }

    pub(super) fn new_in(kind: TableKind, spool_directory: &Path) -> io::Result<Self> {
        Ok(Self {
            columns: kind.list_columns().into_iter().map(|(name, value_type)| (name.to_owned(), value_type)).collect(),
            documents: Vec::new(),
            spool: tempfile::tempfile_in(spool_directory)?,
            batch_byte_counts: Vec::new(),
        })
    }

    /// Adds a row for each of the whole `json_lines`.
    pub fn write_lines(&mut self, json_lines: &[u8]) -> io::Result<()> {
        let mut start = 0;
        for end in memchr::memchr_iter(b'\n', json_lines) {
            self.add_row(&json_lines[std::mem::replace(&mut start, end + 1)..end]).map_err(io::Error::other)?;
            if self.documents.len() >= BATCH_BYTES {
                self.spool_batch()?;
            }
        }
        Ok(())
    }

    fn add_row(&mut self, line: &[u8]) -> Result<(), DocumentError> {
        let start = self.documents.len();
        encode_json_fields(line, &mut self.documents)?;
        for entry in read_map(&self.documents[start..])? {
            let (key, value) = entry?;
            let index = self.columns.iter().position(|(name, _)| name == key).unwrap_or_else(|| {
                self.columns.push((key.to_owned(), ValueType::Null));
                self.columns.len() - 1
            });
            self.columns[index].1.include_value(value, 0)?;
        }
        Ok(())
    }

    fn spool_batch(&mut self) -> io::Result<()> {
        self.spool.write_all(&self.documents)?;
        self.batch_byte_counts.push(self.documents.len());
        self.documents.clear();
        Ok(())
    }

    pub fn finish(mut self) -> io::Result<RecordBatches> {
        self.spool_batch()?;
        let Self { columns, mut documents, mut spool, batch_byte_counts } = self;
        spool.rewind()?;
        let schema = Arc::new(Schema::new(create_fields(&columns)));
        let batch_schema = schema.clone();
        let batches = batch_byte_counts.into_iter().map(move |byte_count| -> Result<_, ArrowError> {
            documents.resize(byte_count, 0);
            spool.read_exact(&mut documents)?;
            let (mut reader, mut rows) = (Reader::new(&documents), Vec::new());
            while reader.offset() < byte_count {
                rows.push(reader.read_value().map_err(io::Error::other)?);
            }
            RecordBatch::try_new(batch_schema.clone(), build_columns(&columns, &rows).map_err(io::Error::other)?)
        });
        Ok(Box::new(RecordBatchIterator::new(batches, schema)))
    }
}
