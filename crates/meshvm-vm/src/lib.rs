//! The gas-metered bytecode interpreter of meshvm. It knows nothing of shards, networks or disks.

mod builtins;
pub mod bytecode;
mod classes;
mod collector;
mod document;
mod fault;
mod gas_reserve;
mod heap;
mod host;
mod input;
mod library;
pub mod limits;
mod machine;
mod module;
mod native;
mod objects;
mod omissions;
mod operators;
mod outcome;
mod packing;
mod patches;
mod read_set;
mod registry;
mod signature;
mod subscript;
mod tree;
mod value;

pub use gas_reserve::Interruption;
pub use host::{Host, KEY_BYTES_MAX, PARTITION_BYTES_MAX, RECORD_BYTES_MAX, RecordVisitor};
pub use input::{InputPart, InputSource, MissingInput};
pub use library::find_unsupported_pattern_feature;
pub use machine::{Fork, Join, Machine, StateError, Summary, append_snapshot, read_output, read_summary, unpack_image};
pub use module::{LoadError, Module};
pub use objects::RecordBuffer;
pub use outcome::{AttemptSummary, Budget, Outcome, ProgramError, State, Status, Step, TracebackFrame, Usage};
pub use registry::{
    CHILD_ERROR_ATTRIBUTES, attribute_names, builtin_names, is_attribute, is_builtin, is_exception_class,
};

/// Builds with the same version give a program the same results and charge it the same gas. The golden test of
/// `meshvm-compiler` fails when either changes.
pub const VM_VERSION: u32 = 2;
/// This build runs every version from this one on. A program keeps the version with which it has started.
pub const OLDEST_VM_VERSION: u32 = 1;
