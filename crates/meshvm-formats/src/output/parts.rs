//! Encodes records as a series of files of bounded size, in memory. The same records always give the same files.

use std::mem;
use std::sync::Arc;

use arrow_array::builder::StringBuilder;
use arrow_array::{ArrayRef, RecordBatch};
use arrow_schema::{DataType, Field, Schema, SchemaRef};
use meshvm_document::{DocumentError, write_json, write_json_string};
use parquet::arrow::ArrowWriter;
use serde::{Deserialize, Serialize};

use super::encoder::create_parquet_properties;
use super::record_schema::{BatchMeter, RecordSchema};
use super::value_type::{CELL_COUNT_MAX, ValueType};
use crate::input::infer_format;
use crate::shape::get_shape_title;
use crate::{FileFormat, OutputFormat};
use crate::{FormatError, Result};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, clap::ValueEnum)]
#[serde(rename_all = "lowercase")]
pub enum PartFormat {
    #[default]
    Parquet,
    Jsonl,
}

impl PartFormat {
    /// Returns `format`, or else the one that the extension of `directory_name` names, or else the default.
    pub fn choose(format: Option<Self>, directory_name: &str) -> Result<Self, String> {
        let is_compressed = matches!(
            OutputFormat::from_extension(directory_name.as_ref()),
            OutputFormat::Gzip | OutputFormat::Zstandard
        );
        match (format, infer_format(directory_name)) {
            (Some(format), _) => Ok(format),
            (None, Ok(None | Some(FileFormat::Parquet))) if !is_compressed => Ok(Self::Parquet),
            (None, Ok(Some(FileFormat::JsonLines))) if !is_compressed => Ok(Self::Jsonl),
            _ => Err(format!(
                "the extension of {directory_name} names a format that the nodes do not write; they write a directory of \
                 .parquet or .jsonl files, so change the URL or pass the format"
            )),
        }
    }

    pub fn get_extension(self) -> &'static str {
        match self {
            Self::Parquet => "parquet",
            Self::Jsonl => "jsonl",
        }
    }
}

pub struct Part {
    pub content: Vec<u8>,
    pub record_count: u64,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct PartSizes {
    /// A part ends once it has about this size.
    pub part_bytes: usize,
    /// The records that are converted at once.
    pub batch_bytes: usize,
}

/// Appends a record as one line of JSON.
pub fn write_json_record(
    partition: &str,
    key: &str,
    document: &[u8],
    output: &mut Vec<u8>,
) -> Result<(), DocumentError> {
    output.extend_from_slice(br#"{"partition":"#);
    write_json_string(partition, output);
    output.extend_from_slice(br#","key":"#);
    write_json_string(key, output);
    output.extend_from_slice(br#","value":"#);
    write_json(document, output)?;
    output.extend_from_slice(b"}\n");
    Ok(())
}

fn convert_error(error: impl std::fmt::Display) -> FormatError {
    FormatError::InvalidArgument(format!("cannot encode the records: {error}"))
}

pub struct PartEncoder {
    schema: Option<Arc<RecordSchema>>,
    part_bytes: usize,
    lines: Vec<u8>,
    table: Option<ParquetTable>,
    record_count: u64,
    finished_parts: Vec<Part>,
}

impl PartEncoder {
    /// Parquet needs a `schema`.
    pub fn new(format: PartFormat, schema: Option<Arc<RecordSchema>>, sizes: PartSizes) -> Result<Self> {
        let table = match (format, &schema) {
            (PartFormat::Parquet, Some(schema)) => Some(ParquetTable::new(schema.clone(), sizes.batch_bytes)?),
            (PartFormat::Parquet, None) => return Err(convert_error("Parquet needs a schema")),
            (PartFormat::Jsonl, _) => None,
        };
        Ok(Self {
            schema,
            part_bytes: sizes.part_bytes,
            lines: Vec::new(),
            table,
            record_count: 0,
            finished_parts: Vec::new(),
        })
    }

    pub fn add_record(&mut self, partition: &str, key: &str, document: &[u8]) -> Result<()> {
        let cell_count =
            self.schema.as_ref().map_or(Ok(0), |schema| schema.check_value(document)).map_err(|cause| {
                FormatError::InvalidArgument(format!(
                    "the record {key:?} of partition {partition:?} does not fit the schema: {cause}"
                ))
            })?;
        self.record_count += 1;
        let byte_count = match &mut self.table {
            Some(table) => table.add_record(partition, key, document, cell_count)?,
            None => write_json_record(partition, key, document, &mut self.lines)
                .map(|()| self.lines.len())
                .map_err(convert_error)?,
        };
        if byte_count >= self.part_bytes {
            let part = self.finish_part()?;
            self.finished_parts.push(part);
        }
        Ok(())
    }

    /// Returns the parts that have reached their size.
    pub fn take_parts(&mut self) -> Vec<Part> {
        mem::take(&mut self.finished_parts)
    }

    /// Ends the current part, even if it has no record.
    pub fn finish_part(&mut self) -> Result<Part> {
        let content = self.table.as_mut().map_or_else(|| Ok(mem::take(&mut self.lines)), ParquetTable::finish_file)?;
        Ok(Part { content, record_count: mem::take(&mut self.record_count) })
    }
}

struct ParquetTable {
    schema: Arc<RecordSchema>,
    arrow_schema: SchemaRef,
    writer: ArrowWriter<Vec<u8>>,
    batch: BatchMeter,
    partitions: StringBuilder,
    keys: StringBuilder,
    documents: Vec<u8>,
    document_ends: Vec<usize>,
    cell_count: usize,
}

fn create_writer(schema: &SchemaRef) -> Result<ArrowWriter<Vec<u8>>> {
    ArrowWriter::try_new(Vec::new(), schema.clone(), Some(create_parquet_properties())).map_err(convert_error)
}

impl ParquetTable {
    fn new(schema: Arc<RecordSchema>, batch_bytes: usize) -> Result<Self> {
        let columns = [("partition", &ValueType::Str), ("key", &ValueType::Str), ("value", &schema.value_type)];
        let shape_title = get_shape_title("value").filter(|_| schema.value_type.needs_shapes());
        let fields = columns.into_iter().map(|(name, value_type)| value_type.create_field(name));
        let fields = Vec::from_iter(fields.chain(shape_title.map(|title| Field::new(title, DataType::Utf8, true))));
        let arrow_schema = Arc::new(Schema::new(fields));
        let (writer, batch) = (create_writer(&arrow_schema)?, BatchMeter::new(batch_bytes));
        let (partitions, keys, documents, document_ends) = Default::default();
        Ok(Self { schema, arrow_schema, writer, batch, partitions, keys, documents, document_ends, cell_count: 0 })
    }

    /// Returns the size of the file if the record has ended a batch, and else 0.
    fn add_record(&mut self, partition: &str, key: &str, document: &[u8], cell_count: usize) -> Result<usize> {
        self.partitions.append_value(partition);
        self.keys.append_value(key);
        self.documents.extend_from_slice(document);
        self.document_ends.push(self.documents.len());
        self.cell_count += cell_count;
        if self.batch.add_record(partition, key, document).is_none() && self.cell_count < CELL_COUNT_MAX {
            return Ok(0);
        }
        self.write_batch()?;
        Ok(self.writer.bytes_written() + self.writer.in_progress_size())
    }

    fn write_batch(&mut self) -> Result<()> {
        let documents =
            self.document_ends.iter().scan(0, |start, &end| Some(&self.documents[mem::replace(start, end)..end]));
        let (documents, value_type) = (Vec::from_iter(documents), &self.schema.value_type);
        let mut arrays: Vec<ArrayRef> = vec![Arc::new(self.partitions.finish()), Arc::new(self.keys.finish())];
        arrays.push(value_type.build_array(&documents).map_err(convert_error)?);
        arrays.extend(
            value_type
                .needs_shapes()
                .then(|| value_type.build_shapes(&documents))
                .transpose()
                .map_err(convert_error)?,
        );
        let batch = RecordBatch::try_new(self.arrow_schema.clone(), arrays).map_err(convert_error)?;
        self.documents.clear();
        self.document_ends.clear();
        self.cell_count = 0;
        self.writer.write(&batch).map_err(convert_error)
    }

    fn finish_file(&mut self) -> Result<Vec<u8>> {
        self.write_batch()?;
        mem::replace(&mut self.writer, create_writer(&self.arrow_schema)?).into_inner().map_err(convert_error)
    }
}
