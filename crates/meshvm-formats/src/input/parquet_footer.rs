//! Reads the footer of a Parquet file, and refuses those that the `parquet` crate would misread or crash on.

use std::fs::File;
use std::os::unix::fs::FileExt;

use meshvm_document::NESTING_DEPTH_MAX;
use parquet::errors::{ParquetError, Result};
use parquet::file::FOOTER_SIZE;
use parquet::file::metadata::{
    ColumnChunkMetaData, FooterTail, ParquetMetaData, ParquetMetaDataOptions, ParquetMetaDataReader,
};
use parquet::file::reader::ChunkReader;
use thrift::protocol::{TCompactInputProtocol, TInputProtocol, TType};

/// The root, and two groups for each level of lists.
const SCHEMA_DEPTH_MAX: usize = 1 + 2 * NESTING_DEPTH_MAX;
/// `FileMetaData.schema` and `SchemaElement.num_children` in parquet.thrift.
const SCHEMA_FIELD_ID: i16 = 2;
const CHILD_COUNT_FIELD_ID: i16 = 5;
/// The end of one file and the start of another.
const FILE_BOUNDARY: &[u8] = b"PAR1PAR1";
const SIGNATURE_BYTES: usize = super::PARQUET_SIGNATURE.len();
const SEARCH_BYTES: u64 = 1 << 20;

pub(super) fn read_metadata(file: &File) -> Result<ParquetMetaData> {
    let refuse = |message: &str| ParquetError::General(message.to_owned());
    let subtract = |offset: u64, length| offset.checked_sub(length as u64).ok_or(refuse("the file is truncated"));
    let (mut tail, tail_offset) = ([0; FOOTER_SIZE], subtract(file.metadata()?.len(), FOOTER_SIZE)?);
    file.read_exact_at(&mut tail, tail_offset)?;
    let tail = FooterTail::try_new(&tail)?;
    if tail.is_encrypted_footer() {
        return Err(refuse("the file is encrypted"));
    }
    let footer_offset = subtract(tail_offset, tail.metadata_length())?;
    let footer = file.get_bytes(footer_offset, tail.metadata_length())?;
    if is_schema_too_deep(&footer).map_err(|error| refuse(&format!("the footer is invalid: {error}")))? {
        return Err(refuse(&format!("a column is nested more than {NESTING_DEPTH_MAX} levels deep")));
    }
    // With a given schema, the decoder skips any second one, whose depth is unchecked.
    let options = ParquetMetaDataOptions::new().with_schema(ParquetMetaDataReader::decode_schema(&footer)?);
    let metadata = ParquetMetaDataReader::decode_metadata_with_options(&footer, Some(&options))?;
    if metadata.file_metadata().num_rows() <= 0 && metadata.row_groups().iter().any(|group| group.num_rows() > 0) {
        return Err(refuse("the footer counts no rows, but the row groups do; save the file again"));
    }
    if is_concatenation(file, &metadata, footer_offset)? {
        return Err(refuse("this is a concatenation of several Parquet files; pass each file separately"));
    }
    Ok(metadata)
}

/// The `parquet` crate decodes the flat list of schema elements recursively, without a limit.
fn is_schema_too_deep(footer: &[u8]) -> thrift::Result<bool> {
    let mut input = TCompactInputProtocol::new(footer);
    input.read_struct_begin()?;
    let element_count = if find_field(&mut input, SCHEMA_FIELD_ID)? { input.read_list_begin()?.size } else { 0 };
    // For each enclosing group, the number of its children that have not begun.
    let mut child_counts = Vec::<i32>::new();
    for _ in 0..element_count {
        while child_counts.pop_if(|count| *count == 0).is_some() {}
        child_counts.last_mut().into_iter().for_each(|count| *count -= 1);
        input.read_struct_begin()?;
        let mut child_count = 0;
        while find_field(&mut input, CHILD_COUNT_FIELD_ID)? {
            child_count = input.read_i32()?;
        }
        input.read_struct_end()?;
        child_counts.extend((child_count > 0).then_some(child_count));
        if child_counts.len() > SCHEMA_DEPTH_MAX {
            return Ok(true);
        }
    }
    Ok(false)
}

/// Skips to the value of the field `field_id`; false at the end of the struct.
fn find_field(input: &mut impl TInputProtocol, field_id: i16) -> thrift::Result<bool> {
    loop {
        let field = input.read_field_begin()?;
        if field.field_type == TType::Stop || field.id == Some(field_id) {
            return Ok(field.field_type != TType::Stop);
        }
        input.skip(field.field_type)?;
    }
}

/// Returns the offset after the pages, indexes and Bloom filter of `column`.
fn find_column_end(column: &ColumnChunkMetaData) -> i64 {
    let first_page_offset = column.dictionary_page_offset().filter(|&offset| offset > 0);
    let ranges = [
        (first_page_offset.or(Some(column.data_page_offset())), Some(column.compressed_size())),
        (column.column_index_offset(), column.column_index_length().map(i64::from)),
        (column.offset_index_offset(), column.offset_index_length().map(i64::from)),
        (column.bloom_filter_offset(), column.bloom_filter_length().map(i64::from)),
    ];
    ranges
        .into_iter()
        .filter_map(|(offset, length)| Some(offset?.saturating_add(length.unwrap_or(0))))
        .max()
        .unwrap_or(0)
}

/// Returns the offset after all that the footer refers to.
pub(super) fn find_data_end(metadata: &ParquetMetaData) -> u64 {
    let columns = metadata.row_groups().iter().flat_map(|group| group.columns());
    columns.map(find_column_end).fold(SIGNATURE_BYTES as i64, i64::max) as u64
}

/// The offsets of the last footer would point into the first file. The last file has room for all that its footer
/// refers to, so it starts within the bytes that remain. A single file usually has none.
fn is_concatenation(file: &File, metadata: &ParquetMetaData, footer_offset: u64) -> Result<bool> {
    let end = footer_offset.saturating_sub(find_data_end(metadata)) + SIGNATURE_BYTES as u64;
    for offset in (0..end).step_by(SEARCH_BYTES as usize - FOOTER_SIZE - SIGNATURE_BYTES) {
        let bytes = file.get_bytes(offset, SEARCH_BYTES.min(end - offset) as usize)?;
        // The length of the earlier file's footer precedes a boundary.
        let follows_footer = |index: usize| {
            let length = bytes[..index].last_chunk().map_or(0, |&length| u32::from_le_bytes(length));
            (1..offset + index as u64).contains(&length.into())
        };
        if memchr::memmem::find_iter(&bytes, FILE_BOUNDARY).any(follows_footer) {
            return Ok(true);
        }
    }
    Ok(false)
}
