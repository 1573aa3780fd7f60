//! Compiling the program in a file.

use std::fs::File;
use std::io::Read;
use std::path::Path;

use crate::{ClientError, Result};

/// Above the compiler's own limit, so that a data file given by mistake is refused without reading all of it.
const PROGRAM_FILE_BYTES_MAX: u64 = 16 << 20;

/// Returns the module of the program at `path`, or the compile error with its source excerpt.
pub fn compile_file(path: &Path) -> Result<Vec<u8>> {
    let name = path.display().to_string();
    let mut source = Vec::new();
    let length = File::open(path).and_then(|file| file.take(PROGRAM_FILE_BYTES_MAX + 1).read_to_end(&mut source));
    let length = length.map_err(|cause| ClientError::Read { file_name: name.clone(), cause })?;
    if length as u64 > PROGRAM_FILE_BYTES_MAX {
        return Err(ClientError::InvalidArgument(format!("{name} is larger than {PROGRAM_FILE_BYTES_MAX} bytes")));
    }
    let source = String::from_utf8(source)
        .map_err(|error| ClientError::InvalidArgument(format!("{name} is not UTF-8: {error}")))?;
    meshvm_compiler::compile(&source).map_err(|error| {
        let rendered = error.render(&name, &source);
        ClientError::InvalidArgument(rendered.strip_prefix("error: ").unwrap_or(&rendered).to_owned())
    })
}
