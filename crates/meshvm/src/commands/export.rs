//! `meshvm export`.

use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::Result;
use clap::Args;

use super::block_on;
use crate::data_output::DataOutput;
use crate::options::GlobalOptions;

/// Writes every record as JSON Lines
#[derive(Args)]
#[command(after_help = "Example:\n  meshvm export --output records.jsonl")]
pub(crate) struct Arguments {
    /// [default: standard output]
    #[arg(long, short, value_name = "FILE")]
    output: Option<PathBuf>,
}

pub(crate) fn execute(arguments: Arguments, options: &GlobalOptions) -> Result<ExitCode> {
    block_on(async {
        let client = options.connect().await?;
        DataOutput::open(arguments.output.as_deref())?.write_records(client.export_records()).await?;
        Ok(ExitCode::SUCCESS)
    })
}
