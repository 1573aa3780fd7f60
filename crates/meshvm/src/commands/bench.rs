//! `meshvm bench`.

use std::process::ExitCode;

use anyhow::Result;
use clap::Args;

use crate::benchmark::{Case, Settings, load_reported_files};
use crate::options::GlobalOptions;

const EXAMPLES: &str = "\
Examples:
  meshvm bench main
  meshvm bench hot --programs 5000 --nodes 4 --seed 7 --json
  meshvm bench full-size --nodes 3 --records-per-node 500000 --location file:///srv/scratch
  meshvm bench sustained --duration 120
  meshvm bench memory -- --memory-budget 256MiB
  meshvm bench main --remote --address a:7400 --credentials ./credentials

Exit status: 0 if every answer was right, 1 if one was wrong, 2 for any other error.";

/// Measures a workload on a temporary cluster on this machine, and checks every answer
#[derive(Args)]
#[command(after_help = EXAMPLES)]
pub(crate) struct Arguments {
    case: Case,
    #[command(flatten)]
    settings: Settings,
}

pub(crate) fn execute(arguments: Arguments, options: &GlobalOptions) -> Result<ExitCode> {
    meshvm_admin::clean_up_on_signal()?;
    let Arguments { case, settings } = arguments;
    case.validate_settings(&settings)?;
    if let Some(directory) = settings.data_directory.as_ref().filter(|_| settings.is_generation_only) {
        return case.generate_dataset(&settings, directory).map(|()| ExitCode::SUCCESS);
    }
    if let Some(path) = &settings.full_size.source_report {
        let report = load_reported_files(&settings, path, options)?;
        options.print_report(&report)?;
        return Ok(report.get_exit_code());
    }
    let report = if settings.is_remote { case.run_remotely(&settings, options) } else { case.run(&settings) }?;
    options.print_report(&report)?;
    Ok(report.get_exit_code())
}
