//! `meshvm export`.

use std::process::ExitCode;

use anyhow::Result;
use clap::Args;
use meshvm_client::ExportArguments;

use super::block_on;
use crate::data_output::DataOutput;
use crate::options::GlobalOptions;

/// Writes every record as JSON Lines, as of one instant, while jobs go on
#[derive(Args)]
#[command(after_help = "Examples:\n  meshvm export --output records.jsonl\n  meshvm export --partitions manifest/")]
pub(crate) struct Arguments {
    #[command(flatten)]
    arguments: ExportArguments,
}

pub(crate) fn execute(Arguments { arguments }: Arguments, options: &GlobalOptions) -> Result<ExitCode> {
    block_on(async {
        let client = options.connect().await?;
        let output = DataOutput::open(arguments.output.as_deref())?;
        output.write_records(arguments.start_export(&client), arguments.allow_inconsistent).await?;
        Ok(ExitCode::SUCCESS)
    })
}
