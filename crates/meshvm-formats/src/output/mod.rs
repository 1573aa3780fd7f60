//! The destinations and formats of records and results.

mod encoder;
mod file;
mod parts;
mod pipeline;
mod record_schema;
mod replacement;
mod table;
mod value_type;

pub use self::encoder::{OutputEncoder, OutputFormat};
pub use self::file::{OutputFile, sync_directory_entry};
pub use self::parts::{Part, PartEncoder, PartFormat, PartSizes, write_json_record};
pub use self::record_schema::{RecordSchema, SchemaInference};
pub use self::table::{TableBuilder, TableKind};
