//! Turns JSON lines of records or results into Arrow record batches. The schema depends on every row, so the rows wait
//! in a temporary file.

use std::fs::File;
use std::io::{self, Read, Seek, Write};
use std::path::Path;
use std::sync::Arc;

use arrow_array::{ArrayRef, RecordBatch, RecordBatchIterator};
use arrow_schema::{ArrowError, DataType, Field, Schema};
use meshvm_document::{DocumentError, Item, Reader, encode_json_fields};

use super::pipeline::Pipeline;
use super::value_type::{CELL_COUNT_MAX, ValueType, WIDE_BATCH_ROW_COUNT, split_columns};
use crate::RecordBatches;
use crate::shape::get_shape_title;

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
    pending_lines: Vec<u8>,
    /// Gives the documents of the rows of each batch.
    pub(super) parsers: Pipeline<Result<Vec<u8>, DocumentError>>,
    spool: File,
    batch_byte_counts: Vec<usize>,
    batch_row_count_max: usize,
    /// The Parquet columns of all `columns`.
    leaf_count: usize,
}

impl TableBuilder {
    pub fn new(kind: TableKind) -> io::Result<Self> {
        Self::new_in(kind, &std::env::temp_dir())
    }

    pub(super) fn new_in(kind: TableKind, spool_directory: &Path) -> io::Result<Self> {
        Ok(Self {
            columns: kind.list_columns().into_iter().map(|(name, value_type)| (name.to_owned(), value_type)).collect(),
            pending_lines: Vec::new(),
            parsers: Pipeline::new(),
            spool: tempfile::tempfile_in(spool_directory)?,
            batch_byte_counts: Vec::new(),
            batch_row_count_max: 0,
            leaf_count: 0,
        })
    }

    /// Adds a row for each of the whole `json_lines`.
    pub fn write_lines(&mut self, json_lines: &[u8]) -> io::Result<()> {
        for line in split_lines(json_lines) {
            self.pending_lines.extend_from_slice(line);
            if self.pending_lines.len() >= self.parsers.batch_bytes {
                self.parse_pending_lines()?;
            }
        }
        Ok(())
    }

    fn parse_pending_lines(&mut self) -> io::Result<()> {
        let lines = std::mem::take(&mut self.pending_lines);
        let output = self.parsers.push_step(move || {
            let mut documents = Vec::with_capacity(lines.len());
            split_lines(&lines).try_for_each(|line| encode_json_fields(line, &mut documents)).map(|()| documents)
        });
        output.map_or(Ok(()), |documents| self.spool_batch(documents))
    }

    fn spool_batch(&mut self, documents: Result<Vec<u8>, DocumentError>) -> io::Result<()> {
        let documents = documents.map_err(io::Error::other)?;
        let row_count = self.include_rows(&documents).map_err(io::Error::other)?;
        self.batch_row_count_max = self.batch_row_count_max.max(row_count);
        let value_count = self.batch_row_count_max.min(WIDE_BATCH_ROW_COUNT);
        self.leaf_count = self.columns.iter_mut().map(|column| column.1.limit_columns(value_count).0).sum();
        self.batch_byte_counts.push(documents.len());
        self.spool.write_all(&documents)
    }

    /// Returns the number of rows.
    fn include_rows(&mut self, documents: &[u8]) -> Result<usize, DocumentError> {
        let (mut reader, mut row_count) = (Reader::new(documents), 0);
        while reader.offset() < documents.len() {
            row_count += 1;
            let Item::Map(field_count) = reader.read_item()? else { unreachable!("a row is an object") };
            for _ in 0..field_count {
                let key = reader.read_str()?;
                let index = self.columns.iter().position(|(name, _)| name == key).unwrap_or_else(|| {
                    self.columns.push((key.to_owned(), ValueType::Null));
                    self.columns.len() - 1
                });
                self.columns[index].1.include_value(reader.read_value()?, 0)?;
            }
        }
        Ok(row_count)
    }

    pub fn finish(mut self) -> io::Result<RecordBatches> {
        self.parse_pending_lines()?;
        while let Some(documents) = self.parsers.pop_output() {
            self.spool_batch(documents)?;
        }
        let (columns, mut spool) = (Arc::new(self.columns), self.spool);
        spool.rewind()?;
        let row_count_max = Some(CELL_COUNT_MAX / self.leaf_count).filter(|&count| count < self.batch_row_count_max);
        let mut spooled_batches = self.batch_byte_counts.into_iter().flat_map(move |byte_count| {
            let batches = read_batches(&mut spool, byte_count, row_count_max);
            batches.map_or_else(|error| vec![Err(error)], |batches| batches.into_iter().map(Ok).collect())
        });
        let schema = Arc::new(create_schema(&columns));
        let (batch_schema, mut builders) = (schema.clone(), Pipeline::new());
        let batches = std::iter::from_fn(move || {
            let batch = spooled_batches.find_map(|documents| {
                let (schema, columns) = (batch_schema.clone(), columns.clone());
                builders.push_step(move || -> Result<_, ArrowError> {
                    let arrays = split_documents(&documents?).and_then(|rows| build_columns(&columns, &rows));
                    RecordBatch::try_new(schema, arrays.map_err(io::Error::other)?)
                })
            });
            batch.or_else(|| builders.pop_output())
        });
        Ok(Box::new(RecordBatchIterator::new(batches, schema)))
    }
}

/// Reads the documents of one batch, and divides them into batches of `row_count_max` rows.
fn read_batches(spool: &mut File, byte_count: usize, row_count_max: Option<usize>) -> io::Result<Vec<Vec<u8>>> {
    let mut documents = vec![0; byte_count];
    spool.read_exact(&mut documents)?;
    let Some(row_count) = row_count_max else { return Ok(vec![documents]) };
    Ok(split_documents(&documents).map_err(io::Error::other)?.chunks(row_count).map(<[_]>::concat).collect())
}

fn has_shapes((name, value_type): &(String, ValueType)) -> bool {
    get_shape_title(name).is_some() && value_type.needs_shapes()
}

fn create_schema(columns: &[(String, ValueType)]) -> Schema {
    let shape_titles = columns.iter().filter(|column| has_shapes(column)).filter_map(|(name, _)| get_shape_title(name));
    let fields = columns.iter().map(|(name, value_type)| value_type.create_field(name));
    Schema::new(Vec::from_iter(fields.chain(shape_titles.map(|title| Field::new(title, DataType::Utf8, true)))))
}

/// Returns the arrays of the fields of `create_schema`.
fn build_columns(columns: &[(String, ValueType)], rows: &[&[u8]]) -> Result<Vec<ArrayRef>, DocumentError> {
    let documents = split_columns(columns, rows)?;
    let values = columns.iter().zip(&documents).map(|(column, documents)| column.1.build_array(documents));
    let shaped_columns = columns.iter().zip(&documents).filter(|(column, _)| has_shapes(column));
    values.chain(shaped_columns.map(|(column, documents)| column.1.build_shapes(documents))).collect()
}

fn split_lines(text: &[u8]) -> impl Iterator<Item = &[u8]> {
    memchr::memchr_iter(b'\n', text).scan(0, |start, end| Some(&text[std::mem::replace(start, end + 1)..=end]))
}

fn split_documents(documents: &[u8]) -> Result<Vec<&[u8]>, DocumentError> {
    let mut reader = Reader::new(documents);
    std::iter::from_fn(|| (reader.offset() < documents.len()).then(|| reader.read_value())).collect()
}
