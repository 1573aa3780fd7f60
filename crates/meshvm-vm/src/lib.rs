//! The gas-metered bytecode interpreter of meshvm. It knows nothing of shards, networks or disks.
#![allow(dead_code, unused_imports, unused_macros)]

mod api;
pub mod bytecode;
mod document;
mod fault;
mod heap;
mod host;
mod library;
pub mod limits;
mod native;
mod objects;
mod outcome;
mod registry;
mod value;

pub use api::{LoadError, Machine, Module, StateError, Summary, is_attribute, is_builtin, read_summary};
pub use host::{Host, KEY_BYTES_MAX, PARTITION_BYTES_MAX, RECORD_BYTES_MAX, RecordVisitor};
pub use outcome::{Budget, Outcome, ProgramError, State, Status, Step, TracebackFrame, Usage};
