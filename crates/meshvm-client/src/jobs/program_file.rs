//! Reading and compiling the source of a program.

use std::fs::File;
use std::io::Read;
use std::path::Path;

use meshvm_compiler::{Entry, read_modules, read_source};
use meshvm_protocol::JobSource;

use crate::{ClientError, Result};

/// Every launch batch carries the module, and so the parameters.
const PARAMETERS_BYTES_MAX: usize = 512 << 10;
/// Leaves room for indentation.
const PARAMETERS_FILE_BYTES_MAX: usize = 32 * PARAMETERS_BYTES_MAX;
/// The name of a main file that was submitted without one.
pub const DEFAULT_FILE_NAME: &str = "__main__.py";

/// Returns the module of the program at `path` and the files that it imports, or the compile errors with their source
/// excerpts.
pub fn compile_file(path: &Path) -> Result<Vec<u8>> {
    compile_entry(&read_program(path)?, Some(path), Entry::Main)
}

/// Reads the program at `path` and the files that it imports.
pub(crate) fn read_program(path: &Path) -> Result<JobSource> {
    let convert_error = |error: std::io::Error| ClientError::InvalidArgument(error.to_string());
    let source = read_source(path).map_err(convert_error)?;
    let modules = read_modules(path, &source).map_err(convert_error)?;
    let file_name = path.file_name().map(|name| name.to_string_lossy().into_owned());
    Ok(JobSource { file_name, source, modules, parameters: None })
}

/// `path` names the main file in errors.
pub(crate) fn compile_entry(source: &JobSource, path: Option<&Path>, entry: Entry) -> Result<Vec<u8>> {
    let path = path.unwrap_or(Path::new(source.file_name.as_deref().unwrap_or(DEFAULT_FILE_NAME)));
    meshvm_compiler::compile_entry(
        &source.source,
        &source.modules,
        source.parameters.as_deref().unwrap_or("null"),
        entry,
    )
    .map_err(|errors| {
        let rendered = errors.render(&path.to_string_lossy(), &source.source, &source.modules);
        ClientError::Compile { message: rendered.strip_prefix("error: ").unwrap_or(&rendered).to_owned(), errors }
    })
}

/// Returns the text of a file of parameters, which is UTF-8 or has a byte order mark.
pub(crate) fn read_parameters(path: &Path) -> Result<String> {
    let (file_name, mut bytes) = (path.display().to_string(), Vec::new());
    let outcome =
        File::open(path).and_then(|file| file.take(PARAMETERS_FILE_BYTES_MAX as u64 + 1).read_to_end(&mut bytes));
    outcome.map_err(|cause| ClientError::Read { file_name: file_name.clone(), cause })?;
    let message = match encoding_rs::UTF_8.decode(&bytes) {
        _ if bytes.len() > PARAMETERS_FILE_BYTES_MAX => {
            format!("the parameters exceed the limit of {PARAMETERS_BYTES_MAX} bytes")
        }
        (text, _, false) => return Ok(text.into_owned()),
        (.., true) => "the text is not valid UTF-8".to_owned(),
    };
    Err(ClientError::InvalidFile { file_name, message })
}

/// Validates the JSON text of a job's parameters, and returns it in a form that does not depend on its whitespace.
pub(crate) fn normalize_parameters(json: &str) -> Result<String> {
    let describe = |cause: String| ClientError::InvalidArgument(format!("the parameters: {cause}"));
    let (mut document, mut text) = (Vec::new(), Vec::new());
    meshvm_document::encode_json(json.as_bytes(), &mut document).map_err(|error| describe(error.to_string()))?;
    crate::json::write_document(&document, &mut text)?;
    if text.len() > PARAMETERS_BYTES_MAX {
        return Err(describe(format!("{} bytes of JSON exceed the limit of {PARAMETERS_BYTES_MAX}", text.len())));
    }
    String::from_utf8(text).map_err(|error| describe(error.to_string()))
}
