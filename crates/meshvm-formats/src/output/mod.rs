//! The destinations and formats of records and results.

mod encoder;
mod file;
mod pipeline;
mod replacement;
mod table;
mod value_type;

pub use self::encoder::{OutputEncoder, OutputFormat};
pub use self::file::{OutputFile, sync_directory_entry};
pub use self::table::{TableBuilder, TableKind};
