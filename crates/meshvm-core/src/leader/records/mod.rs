//! Clients' reads and imports of records.

mod imported_files;
mod imports;
mod installations;
mod partition_list;
mod reads;
mod writers;

pub(crate) use self::imported_files::{ImportedFile, import_file};
pub(crate) use self::imports::{ImportBatch, Imports, open_import};
pub(crate) use self::reads::{Reads, check_cursor, measure_record};
pub(crate) use self::writers::merge_writer;
