//! The `meshvm` command line. Data goes to stdout; progress and diagnostics go to stderr.

/// Shadows the standard macro in all modules. That one panics if stderr has no reader, which would abort the command.
macro_rules! eprint {
    ($($argument:tt)*) => {{
        let _ = std::io::Write::write_fmt(&mut std::io::stderr(), format_args!($($argument)*));
    }};
}

/// See `eprint`.
macro_rules! eprintln {
    ($($argument:tt)*) => { eprint!("{}\n", format_args!($($argument)*)) };
}

mod allocator;
mod benchmark;
mod commands;
mod data_output;
mod descriptors;
mod exit_code;
mod logging;
mod options;
mod text;

use std::process::ExitCode;

use clap::{CommandFactory, FromArgMatches, Parser};

const EXAMPLES: &str = "\
Examples:
  meshvm demo
  meshvm cluster up --data-dir ./cluster
  export MESHVM_ADDRESS=127.0.0.1:7400    # as printed by `cluster up`
  meshvm import records.jsonl
  meshvm run reconcile.py --inputs inputs.jsonl --output results.jsonl

Exit status: 0 on success, 1 if a program did not complete or a check failed, 2 for any other error.";

/// Runs gas-metered Python programs on the machines that hold their data, exactly once.
#[derive(Parser)]
#[command(name = "meshvm", version, after_help = EXAMPLES)]
struct CommandLine {
    #[command(subcommand)]
    command: commands::Command,
    #[command(flatten)]
    options: options::GlobalOptions,
    #[command(flatten)]
    logging: logging::LoggingOptions,
}

fn main() -> ExitCode {
    meshvm_node::install_panic_hook();
    let matches = meshvm_client::add_url_checks(CommandLine::command()).get_matches();
    let CommandLine { command, options, logging } =
        CommandLine::from_arg_matches(&matches).unwrap_or_else(|error| error.exit());
    logging.install_subscriber(matches!(command, commands::Command::Node(_)));
    descriptors::reserve_descriptors();
    command.execute(&options).unwrap_or_else(exit_code::report_error)
}

#[test]
fn command_line_definition_is_consistent() {
    meshvm_client::add_url_checks(CommandLine::command()).debug_assert();
}
