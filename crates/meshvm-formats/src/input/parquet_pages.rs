//! Checks the counts in pages. The `parquet` crate allocates memory for as many values as a page claims, and a failed
//! allocation ends the process.

use std::fs::File;
use std::sync::Arc;

use parquet::basic::{Encoding, Type};
use parquet::column::page::Page;
use parquet::errors::{ParquetError, Result};
use parquet::file::metadata::{ColumnChunkMetaData, ParquetMetaData};
use parquet::file::serialized_reader::SerializedPageReader;

pub(super) fn check_pages(file: &File, metadata: &ParquetMetaData) -> Result<()> {
    let file = Arc::new(file.try_clone()?);
    for group in metadata.row_groups() {
        for chunk in group.columns() {
            let has_unchecked_counts = chunk.encodings().any(|encoding| count_length_lists(encoding) > 0);
            let has_dictionary = chunk
                .encodings()
                .any(|encoding| matches!(encoding, Encoding::PLAIN_DICTIONARY | Encoding::RLE_DICTIONARY));
            let page_count = if has_unchecked_counts { usize::MAX } else { has_dictionary.into() };
            for page in
                SerializedPageReader::new(file.clone(), chunk, group.num_rows() as usize, None)?.take(page_count)
            {
                let create_error =
                    || ParquetError::General(format!("a page of the column {} is corrupt", chunk.column_path()));
                check_page(&page?, chunk).ok_or_else(create_error)?;
            }
        }
    }
    Ok(())
}

fn count_length_lists(encoding: Encoding) -> usize {
    match encoding {
        Encoding::DELTA_LENGTH_BYTE_ARRAY => 1,
        Encoding::DELTA_BYTE_ARRAY => 2,
        _ => 0,
    }
}

fn check_page(page: &Page, chunk: &ColumnChunkMetaData) -> Option<()> {
    let fixed_length =
        if chunk.column_type() == Type::FIXED_LEN_BYTE_ARRAY { chunk.column_descr().type_length() as usize } else { 0 };
    if page.is_dictionary_page() {
        return ((page.num_values() as usize).saturating_mul((8 * fixed_length).max(1)) <= 8 * page.buffer().len())
            .then_some(());
    }
    let (mut data, list_count) = (&page.buffer()[..], count_length_lists(page.encoding()));
    if let Page::DataPageV2 { def_levels_byte_len, rep_levels_byte_len, .. } = *page {
        data = data.get(def_levels_byte_len as usize + rep_levels_byte_len as usize..)?;
    } else if list_count > 0 {
        let column = chunk.column_descr();
        for _ in [column.max_rep_level(), column.max_def_level()].into_iter().filter(|&level| level > 0) {
            let (length, rest) = data.split_first_chunk()?;
            data = rest.get(u32::from_le_bytes(*length) as usize..)?;
        }
    }
    let value_count_max = u64::from(page.num_values()).min(chunk.num_values() as u64);
    (0..list_count).try_for_each(|_| skip_length_list(&mut data, value_count_max))
}

/// Skips integers in the encoding `DELTA_BINARY_PACKED`; `None` if they are truncated or too many.
fn skip_length_list(data: &mut &[u8], value_count_max: u64) -> Option<()> {
    // A page of nulls may omit the header.
    if data.is_empty() {
        return Some(());
    }
    let (block_length, miniblock_count) = (read_varint(data)?, read_varint(data)?);
    let miniblock_length = block_length.checked_div(miniblock_count).filter(|&length| length > 0)?;
    let mut delta_count = read_varint(data).filter(|&count| count <= value_count_max)?.saturating_sub(1);
    let _first_value = read_varint(data)?;
    while delta_count > 0 {
        let _minimum_delta = read_varint(data)?;
        let bit_widths = data.split_off(..miniblock_count as usize)?;
        for &bit_width in bit_widths.iter().take(delta_count.div_ceil(miniblock_length) as usize) {
            data.split_off(..(miniblock_length.checked_mul(bit_width.into())? / 8) as usize)?;
        }
        delta_count = delta_count.saturating_sub(block_length);
    }
    Some(())
}

fn read_varint(data: &mut &[u8]) -> Option<u64> {
    let value;
    (value, *data) = postcard::take_from_bytes(data).ok()?;
    Some(value)
}
