//! Opens a Parquet file as record batches, with Arrow types that hold its values exactly.

use std::fs::File;
use std::sync::Arc;

use arrow_array::RecordBatchIterator;
use arrow_schema::extension::Json;
use arrow_schema::{DataType, FieldRef, Fields, Schema, TimeUnit};
use parquet::arrow::arrow_reader::{ArrowReaderMetadata, ArrowReaderOptions};
use parquet::basic::{ConvertedType, LogicalType, Type as PhysicalType};
use parquet::column::reader::ColumnReaderImpl;
use parquet::data_type::{Int96, Int96Type};
use parquet::errors::{ParquetError, Result};
use parquet::file::metadata::ParquetMetaData;
use parquet::file::serialized_reader::SerializedPageReader;
use parquet::schema::types::Type;

use super::arrow_to_json::{BLOCK_ROW_COUNT_MAX, RecordBatches};
use super::chunks::CHUNK_BYTES;
use super::parquet_cursor::ParquetCursor;
use super::parquet_footer::read_metadata;
use super::parquet_pages::check_pages;
use super::quota::QuotaShare;
use super::{LINE_BYTES_MAX, Piece};

/// A file whose pages have more bytes needs a permit of the quota.
const UNCHARGED_BYTES_MAX: i64 = 1 << 20;

/// Returns the batches and their total row count.
pub(super) fn open_parquet(
    file: File,
    piece: &Piece,
    quota_share: Option<Arc<QuotaShare>>,
) -> Result<(RecordBatches, usize)> {
    let mut metadata = read_metadata(&file)?;
    if let Piece::RowGroups(indexes) = piece {
        let groups = metadata.row_groups()[indexes.clone()].to_vec();
        metadata = metadata.into_builder().set_row_groups(groups).build();
    }
    let metadata = Arc::new(metadata);
    check_logical_types(metadata.file_metadata().schema())?;
    let byte_count = metadata.row_groups().iter().map(|group| group.total_byte_size()).fold(0, i64::saturating_add);
    let admission = quota_share
        .filter(|_| byte_count > UNCHARGED_BYTES_MAX)
        .map(|share| (share.clone(), share.admit_parquet_reader()));
    check_pages(&file, &metadata)?;
    let default_schema = ArrowReaderMetadata::try_new(metadata.clone(), ArrowReaderOptions::new())?.schema().clone();
    let mut converter = SchemaConverter { file: &file, metadata: &metadata, leaf_index: 0 };
    let fields = converter.convert_fields(default_schema.fields())?;
    let schema = Arc::new(Schema::new_with_metadata(fields, default_schema.metadata().clone()));
    // The reader allocates the declared length for each row, whatever the pages have.
    let fixed_bytes: usize = metadata
        .file_metadata()
        .schema_descr()
        .columns()
        .iter()
        .map(|column| column.type_length().max(0) as usize)
        .sum();
    if fixed_bytes > LINE_BYTES_MAX {
        return Err(ParquetError::General(format!("a row has over {LINE_BYTES_MAX} bytes, or the footer is corrupt")));
    }
    let (mut row_count, mut batch_length) = (0, BLOCK_ROW_COUNT_MAX.min(CHUNK_BYTES / fixed_bytes.max(1)));
    for group in metadata.row_groups().iter().filter(|group| group.num_rows() > 0) {
        row_count += group.num_rows() as usize;
        batch_length = batch_length.min(CHUNK_BYTES / (group.total_byte_size() / group.num_rows()).max(1) as usize);
    }
    let metadata = ArrowReaderMetadata::try_new(metadata, ArrowReaderOptions::new().with_schema(schema.clone()))?;
    let batches = ParquetCursor::new(file, metadata, batch_length.max(1), admission)?;
    // The reader's own schema lacks the metadata.
    Ok((Box::new(RecordBatchIterator::new(batches, schema)), row_count))
}

/// Refuses the types that the reader would return as their encoded bytes.
fn check_logical_types(node: &Type) -> Result<()> {
    let information = node.get_basic_info();
    let name = match information.logical_type_ref() {
        _ if information.converted_type() == ConvertedType::BSON => "BSON",
        Some(LogicalType::Variant(_)) => "VARIANT",
        Some(LogicalType::Geometry(_)) => "GEOMETRY",
        Some(LogicalType::Geography(_)) => "GEOGRAPHY",
        Some(LogicalType::_Unknown { .. }) => "of a later Parquet version",
        _ if node.is_group() => return node.get_fields().iter().try_for_each(|child| check_logical_types(child)),
        _ => return Ok(()),
    };
    Err(ParquetError::General(format!("the column {:?} has the type {name}; cast it to a string", node.name())))
}

/// Visits the leaves of an Arrow schema in the order of the file's columns.
struct SchemaConverter<'a> {
    file: &'a File,
    metadata: &'a ParquetMetaData,
    leaf_index: usize,
}

impl SchemaConverter<'_> {
    fn convert_fields(&mut self, fields: &Fields) -> Result<Fields> {
        fields.iter().map(|field| self.convert_field(field)).collect()
    }

    fn convert_field(&mut self, field: &FieldRef) -> Result<FieldRef> {
        let mut field = field.as_ref().clone().with_data_type(self.convert_type(field.data_type())?);
        // The reader adds the extension only for the logical type, which older writers omit.
        if field.data_type() == &DataType::Utf8View
            && self.metadata.file_metadata().schema_descr().column(self.leaf_index - 1).converted_type()
                == ConvertedType::JSON
        {
            field = field.with_extension_type(Json::default());
        }
        Ok(Arc::new(field))
    }

    fn convert_type(&mut self, data_type: &DataType) -> Result<DataType> {
        Ok(match data_type {
            // The reader supports dictionaries of only some types, and their keys can overflow across row groups.
            DataType::Dictionary(_, value_type) => self.convert_type(value_type)?,
            DataType::Struct(fields) => DataType::Struct(self.convert_fields(fields)?),
            DataType::Map(entry, is_sorted) => DataType::Map(self.convert_field(entry)?, *is_sorted),
            DataType::List(element)
            | DataType::LargeList(element)
            | DataType::ListView(element)
            | DataType::LargeListView(element)
            | DataType::FixedSizeList(element, _) => DataType::List(self.convert_field(element)?),
            _ => {
                self.leaf_index += 1;
                self.convert_leaf(data_type, self.leaf_index - 1)?
            }
        })
    }

    fn convert_leaf(&self, data_type: &DataType, index: usize) -> Result<DataType> {
        let column = self.metadata.file_metadata().schema_descr().column(index);
        Ok(match data_type {
            // Views do not copy the values of a dictionary page for each row.
            DataType::Utf8 | DataType::LargeUtf8 => DataType::Utf8View,
            DataType::Binary if column.converted_type() == ConvertedType::ENUM => DataType::Utf8View,
            DataType::Binary | DataType::LargeBinary => DataType::BinaryView,
            DataType::Timestamp(TimeUnit::Nanosecond, zone) if column.physical_type() == PhysicalType::INT96 => {
                DataType::Timestamp(self.choose_int96_unit(index)?, zone.clone())
            }
            _ => data_type.clone(),
        })
    }

    /// The reader converts INT96 to 64 bits with wrapping arithmetic. Nanoseconds cover only the years 1677 to 2262.
    fn choose_int96_unit(&self, index: usize) -> Result<TimeUnit> {
        let column = self.metadata.file_metadata().schema_descr().column(index);
        let (file, mut values) = (Arc::new(self.file.try_clone()?), Vec::<Int96>::new());
        let (mut fits_nanoseconds, mut fits_microseconds) = (true, true);
        for group in self.metadata.row_groups() {
            let pages = SerializedPageReader::new(file.clone(), group.column(index), group.num_rows() as usize, None)?;
            let mut reader = ColumnReaderImpl::<Int96Type>::new(column.clone(), Box::new(pages));
            while reader.read_records(BLOCK_ROW_COUNT_MAX, Some(&mut vec![]), Some(&mut vec![]), &mut values)?.0 > 0 {
                for value in values.drain(..) {
                    let time_of_day = u64::from(value.data()[1]) << 32 | u64::from(value.data()[0]);
                    let exact =
                        i128::from(value.to_seconds()) * 1_000_000_000 + i128::from(time_of_day as i64 % 1_000_000_000);
                    fits_nanoseconds &= i128::from(value.to_nanos()) == exact;
                    fits_microseconds &= i128::from(value.to_micros()) * 1000 == exact;
                }
            }
        }
        match (fits_nanoseconds, fits_microseconds) {
            (true, _) => Ok(TimeUnit::Nanosecond),
            (false, true) => Ok(TimeUnit::Microsecond),
            (false, false) => Err(ParquetError::General(format!(
                "the timestamps of the column {} fit neither 64-bit nanoseconds nor microseconds; cast it to a string",
                column.path()
            ))),
        }
    }
}
