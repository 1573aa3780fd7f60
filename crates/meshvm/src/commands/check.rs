//! `meshvm check`.

use std::fmt;
use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::Result;
use clap::Args;
use meshvm_client::compile_file;
use serde::Serialize;

use crate::options::GlobalOptions;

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
