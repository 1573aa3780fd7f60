//! Compiling the program in a file.

use std::path::Path;

use meshvm_compiler::{compile_with_modules, read_modules, read_source};

use crate::{ClientError, Result};

/// Returns the module of the program at `path` and the files that it imports, or the compile errors with their source
/// excerpts.
pub fn compile_file(path: &Path) -> Result<Vec<u8>> {
    let convert_error = |error: std::io::Error| ClientError::InvalidArgument(error.to_string());
    let source = read_source(path).map_err(convert_error)?;
    let modules = read_modules(path, &source).map_err(convert_error)?;
    compile_with_modules(&source, &modules).map_err(|errors| {
        let rendered = errors.render(&path.to_string_lossy(), &source, &modules);
        ClientError::InvalidArgument(rendered.strip_prefix("error: ").unwrap_or(&rendered).to_owned())
    })
}
