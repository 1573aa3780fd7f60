//! Clients' reads and imports of records.

mod imports;
mod partition_list;
mod reads;

pub(crate) use self::imports::{ImportBatch, Imports};
pub(crate) use self::reads::{BlockedReads, check_cursor, measure_record};
