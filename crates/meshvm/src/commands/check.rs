//! `meshvm check`.

use std::fmt;
use std::fs::File;
use std::io::Read;
use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anyhow::{Context, Result, anyhow, ensure};
use clap::Args;
use serde::Serialize;

use crate::options::GlobalOptions;

/// Above the compiler's own limit, so that a data file given by mistake is refused without reading all of it.
const PROGRAM_FILE_BYTES_MAX: u64 = 16 << 20;

/// Compiles a program without a cluster
#[derive(Args)]
#[command(after_help = "Example:\n  meshvm check reconcile.py")]
pub(crate) struct Arguments {
    #[arg(value_name = "PROGRAM.py")]
    program: PathBuf,
}

#[derive(Serialize)]
struct Report {
    program: String,
    module_bytes: usize,
}

impl fmt::Display for Report {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}: ok ({} bytes of bytecode)", self.program, self.module_bytes)
    }
}

pub(crate) fn execute(arguments: Arguments, options: &GlobalOptions) -> Result<ExitCode> {
    let module = compile_file(&arguments.program)?;
    options.print_report(&Report { program: arguments.program.display().to_string(), module_bytes: module.len() })?;
    Ok(ExitCode::SUCCESS)
}

/// Returns the module of the program at `path`, or the compile error with its source excerpt.
pub(crate) fn compile_file(path: &Path) -> Result<Vec<u8>> {
    let name = path.display().to_string();
    let mut source = Vec::new();
    let length = File::open(path).and_then(|file| file.take(PROGRAM_FILE_BYTES_MAX + 1).read_to_end(&mut source));
    let length = length.with_context(|| format!("cannot read {name}"))?;
    ensure!(length as u64 <= PROGRAM_FILE_BYTES_MAX, "{name} is larger than {PROGRAM_FILE_BYTES_MAX} bytes");
    let source = String::from_utf8(source).with_context(|| format!("{name} is not UTF-8"))?;
    meshvm_compiler::compile(&source).map_err(|error| {
        let rendered = error.render(&name, &source);
        anyhow!("{}", rendered.strip_prefix("error: ").unwrap_or(&rendered))
    })
}
