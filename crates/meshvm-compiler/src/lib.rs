//! Compiles meshvm's Python subset to register bytecode.

mod error;
mod source;

pub use error::CompileError;

/// Compiles `source` to the bytes that `meshvm_vm::Module::load` accepts. The output is deterministic.
pub fn compile(source: &str) -> Result<Vec<u8>, CompileError> {
    let message = format!("code generation is not implemented yet ({} source bytes)", source.len());
    Err(CompileError { line: 1, column: 1, message, help: None })
}
