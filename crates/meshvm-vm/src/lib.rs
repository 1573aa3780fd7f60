//! The gas-metered bytecode interpreter of meshvm. It knows nothing of shards, networks or disks.

mod api;
pub mod bytecode;
mod host;
mod outcome;

pub use api::{LoadError, Machine, Module, StateError, Summary, is_attribute, is_builtin, read_summary};
pub use host::{Host, KEY_BYTES_MAX, PARTITION_BYTES_MAX, RECORD_BYTES_MAX, RecordVisitor};
pub use outcome::{Budget, Outcome, ProgramError, State, Status, Step, TracebackFrame, Usage};
