//! `meshvm scan`.

use std::process::ExitCode;

use anyhow::Result;
use clap::Args;

use super::block_on;
use crate::data_output::DataOutput;
use crate::options::GlobalOptions;

/// Writes the records of one partition as JSON Lines, in key order
#[derive(Args)]
#[command(after_help = "Example:\n  meshvm scan manifest/17 --prefix parcel/ --limit 10")]
pub(crate) struct Arguments {
    partition: String,
    /// Only keys that start with this text
    #[arg(long, default_value = "", hide_default_value = true)]
    prefix: String,
    /// Only keys after this one
    #[arg(long, value_name = "KEY")]
    start_after: Option<String>,
    /// At most this many records
    #[arg(long, value_name = "N")]
    limit: Option<u64>,
}

pub(crate) fn execute(arguments: Arguments, options: &GlobalOptions) -> Result<ExitCode> {
    let Arguments { partition, prefix, start_after, limit } = arguments;
    block_on(async {
        let records = options.connect().await?.scan_records(&partition, &prefix, start_after.as_deref(), limit);
        DataOutput::open(None)?.write_records(records).await?;
        Ok(ExitCode::SUCCESS)
    })
}
