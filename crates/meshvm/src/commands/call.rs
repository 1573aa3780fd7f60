//! `meshvm call`.

use std::io::Write;
use std::process::ExitCode;

use anyhow::Result;
use clap::Args;
use meshvm_client::CallArguments;
use meshvm_protocol::Status;

use super::block_on;
use crate::exit_code;
use crate::options::GlobalOptions;

const EXAMPLES: &str = r#"Examples:
  meshvm call quotes quote.py --id request-1 --input '{"grams": 450}'    # creates the job
  meshvm call quotes --id request-2 --input '{"grams": 900}'"#;

/// Launches one program in a long-lived job and prints its result
#[derive(Args)]
#[command(after_help = EXAMPLES)]
pub(crate) struct Arguments {
    #[command(flatten)]
    arguments: CallArguments,
}

pub(crate) fn execute(Arguments { arguments }: Arguments, options: &GlobalOptions) -> Result<ExitCode> {
    let batch = block_on(async { Ok(arguments.call_program(&options.connect().await?).await?) })?;
    std::io::stdout().write_all(&batch.json_lines)?;
    Ok(exit_code::from_success(batch.programs.iter().all(|program| program.outcome.status == Status::Completed)))
}
