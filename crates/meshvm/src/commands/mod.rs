//! One module per command, each with its `Arguments` and an `execute` function.

mod completions;

use std::process::ExitCode;

use anyhow::Result;
use clap::Subcommand;

use crate::options::GlobalOptions;

#[derive(Subcommand)]
pub(crate) enum Command {
    Completions(completions::Arguments),
}

impl Command {
    pub(crate) fn execute(self, options: &GlobalOptions) -> Result<ExitCode> {
        match self {
            Self::Completions(arguments) => completions::execute(arguments),
        }
    }
}

/// Runs `future` on a multi-threaded runtime that ends with it.
pub(crate) fn block_on<T>(future: impl Future<Output = Result<T>>) -> Result<T> {
    let runtime = tokio::runtime::Runtime::new()?;
    let output = runtime.block_on(future);
    // A blocking read of stdin must not delay the exit.
    runtime.shutdown_background();
    output
}
