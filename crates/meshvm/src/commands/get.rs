//! `meshvm get`.

use std::io::Write;
use std::process::ExitCode;

use anyhow::Result;
use clap::Args;

use super::block_on;
use crate::exit_code;
use crate::options::GlobalOptions;

/// Prints the value of one record as JSON; exits with 1 if there is none
#[derive(Args)]
#[command(after_help = "Example:\n  meshvm get manifest/17 parcel/03")]
pub(crate) struct Arguments {
    partition: String,
    key: String,
}

pub(crate) fn execute(arguments: Arguments, options: &GlobalOptions) -> Result<ExitCode> {
    let Arguments { partition, key } = arguments;
    let value = block_on(async { Ok(options.connect().await?.get_record(&partition, &key).await?) })?;
    match &value {
        Some(json) => std::io::stdout().write_all(&[json, &b"\n"[..]].concat())?,
        None => eprintln!("partition {partition:?} has no key {key:?}"),
    }
    Ok(exit_code::from_success(value.is_some()))
}
