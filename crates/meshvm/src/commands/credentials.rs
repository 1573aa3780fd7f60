//! `meshvm credentials`.

use std::fmt;
use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::Result;
use clap::{Args, Subcommand};
use serde::Serialize;

use crate::options::GlobalOptions;

/// Creates the TLS certificates and the client token of a cluster
#[derive(Args)]
pub(crate) struct Arguments {
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {
    /// Writes new credentials, readable only by their owner
    #[command(after_help = "Example:\n  meshvm credentials create ./credentials --hosts a.example.com,10.0.0.2")]
    Create {
        /// A missing or empty directory
        #[arg(value_name = "DIR")]
        directory: PathBuf,
        /// The names and IP addresses at which HTTPS clients reach the nodes; `meshvm` itself needs none
        #[arg(long, value_delimiter = ',', value_name = "HOST[,...]")]
        hosts: Vec<String>,
    },
}

#[derive(Serialize)]
struct Report {
    directory: PathBuf,
}

impl fmt::Display for Report {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(formatter, "Created credentials in {}.", self.directory.display())?;
        writeln!(formatter, "Copy the directory to every node, and only ca.pem and token to clients.")?;
        write!(formatter, "Name the copy with --credentials or MESHVM_CREDENTIALS.")
    }
}

pub(crate) fn execute(arguments: Arguments, options: &GlobalOptions) -> Result<ExitCode> {
    let Command::Create { directory, hosts } = arguments.command;
    meshvm_transport::create_credentials(&directory, &hosts)?;
    options.print_report(&Report { directory })?;
    Ok(ExitCode::SUCCESS)
}
