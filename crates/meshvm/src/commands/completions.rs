//! `meshvm completions`.

use std::io::Write;
use std::process::ExitCode;

use anyhow::Result;
use clap::{Args, CommandFactory};
use clap_complete::Shell;

/// Prints a shell completion script
#[derive(Args)]
#[command(after_help = "Examples:\n  source <(meshvm completions bash)\n  meshvm completions zsh > ~/.zfunc/_meshvm")]
pub(crate) struct Arguments {
    shell: Shell,
}

pub(crate) fn execute(arguments: Arguments) -> Result<ExitCode> {
    let mut script = Vec::new();
    clap_complete::generate(arguments.shell, &mut crate::CommandLine::command(), "meshvm", &mut script);
    std::io::stdout().write_all(&script)?;
    Ok(ExitCode::SUCCESS)
}
