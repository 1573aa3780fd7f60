//! Compiles meshvm's Python subset to register bytecode.
//!
//! `parse` builds a syntax tree of bounded depth. `lower` refuses what is outside the subset, resolves names, folds
//! constants, turns comprehensions into loops and links the prelude; its output is the tree of `ir`. `codegen`
//! allocates registers and emits instructions.

mod bindings;
mod codegen;
mod error;
mod fold;
mod ir;
mod lower;
mod parse;
mod source;

pub use error::CompileError;
pub use parse::{NESTING_DEPTH_MAX, SOURCE_BYTES_MAX};

use source::Source;

/// Compiles `source` to the bytes that `meshvm_vm::Module::load` accepts. The output is deterministic.
///
/// # Errors
/// The first construct that is invalid, outside the subset or over a limit.
pub fn compile(source: &str) -> Result<Vec<u8>, CompileError> {
    parse::check_source_size(source.len()).map_err(|refusal| Source::new("").locate_refusal(refusal))?;
    let source = Source::new(source);
    stacker::grow(parse::compute_stack_bytes(source.text().len()), || {
        let statements = parse::parse_program(source.text())?;
        codegen::generate_program(&lower::lower_module(&source, &statements)?)
    })
    .map_err(|refusal| source.locate_refusal(refusal))
}
