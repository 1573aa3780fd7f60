//! `meshvm export`.

use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::Result;
use clap::Args;

use super::block_on;
use crate::data_output::DataOutput;
use crate::options::GlobalOptions;

/// Writes every record as JSON Lines, as of one instant, while jobs go on
#[derive(Args)]
#[command(after_help = "Examples:\n  meshvm export --output records.jsonl\n  meshvm export --partitions manifest/")]
pub(crate) struct Arguments {
    /// [default: standard output]
    #[arg(long, short, value_name = "FILE")]
    output: Option<PathBuf>,
    /// Only the partitions that start with PREFIX
    #[arg(long, value_name = "PREFIX")]
    partitions: Option<String>,
    /// Read each page as it is then, so programs may be half visible; starts even if some shards are unavailable
    #[arg(long)]
    allow_inconsistent: bool,
}

pub(crate) fn execute(arguments: Arguments, options: &GlobalOptions) -> Result<ExitCode> {
    block_on(async {
        let client = options.connect().await?;
        let output = DataOutput::open(arguments.output.as_deref())?;
        let prefix = arguments.partitions.as_deref().unwrap_or_default();
        let blocks = if arguments.allow_inconsistent {
            client.export_current_records(prefix)
        } else {
            client.export_records(prefix)
        };
        output.write_records(blocks).await?;
        Ok(ExitCode::SUCCESS)
    })
}
