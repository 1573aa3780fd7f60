//! The file formats of records, inputs and results: CSV, Parquet and JSON Lines, with gzip or Zstandard. This crate
//! has no cluster types, so clients and nodes can both use it.
//!
//! | Topic | Module |
//! |---|---|
//! | Each [`Source`] of a [`SourceList`] becomes rows of a [`RowShape`] | `input` |
//! | JSON lines become an [`OutputFile`] or an Arrow table, and records a series of [`Part`]s | `output` |
//! | Waiting for the threads that do this | `blocking` |
//! | What a typed column needs for an exact round trip | `shape` |

mod blocking;
mod conversion;
mod error;
mod input;
mod output;
mod shape;

pub use blocking::{run_on_blocking_thread, set_synchronous_waits, wait_for_threads};
pub use conversion::{Conversion, write_member};
pub use error::{FormatError, Result};
pub use input::{
    BlockPermit, CSV_HEAD_BYTES, Chunk, ChunkStream, ColumnType, CsvOptions, DecimalSeparator, DirectoryFile,
    DirectoryListing, Division, Field, FileArguments, FileFormat, FileOptions, FileTree, ImportArguments, JsonLines,
    JsonLinesFile, LocalAccess, LocalTree, MANIFEST_NAME, ManifestEntry, NameDecimals, PREFIX_BYTES, Piece,
    PieceContext, PieceReport, QuoteStyle, ReadAhead, ReadQuota, RecordBatches, RowShape, Source, SourceList,
    TAIL_BYTES, THREAD_COUNT_MAX, Template, can_divide_csv, check_length, check_named_files, choose_division,
    is_data_name, is_export_part, is_marker, list_row_groups, locate_footer, map_spool_file, parse_column_type,
    verify_checksum, write_masked_record,
};
pub use output::{
    OutputEncoder, OutputFile, OutputFormat, Part, PartEncoder, PartFormat, PartSizes, RecordSchema, SchemaInference,
    TableBuilder, TableKind, sync_directory_entry, write_json_record,
};
