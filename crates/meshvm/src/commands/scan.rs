//! `meshvm scan`.

use std::process::ExitCode;

use anyhow::Result;
use clap::Args;
use meshvm_client::ScanArguments;

use super::block_on;
use crate::data_output::DataOutput;
use crate::options::GlobalOptions;

/// Writes the records of one partition as JSON Lines, in key order
#[derive(Args)]
#[command(after_help = "Example:\n  meshvm scan manifest/17 --prefix parcel/ --limit 10")]
pub(crate) struct Arguments {
    #[command(flatten)]
    arguments: ScanArguments,
}

pub(crate) fn execute(Arguments { arguments }: Arguments, options: &GlobalOptions) -> Result<ExitCode> {
    block_on(async {
        let records = arguments.start_scan(&options.connect().await?);
        DataOutput::open(None)?.write_records(records, false).await?;
        Ok(ExitCode::SUCCESS)
    })
}
