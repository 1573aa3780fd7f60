//! Diagnostics on stderr.

use std::io::IsTerminal;

use clap::{Args, ValueEnum};
use tracing_subscriber::EnvFilter;

#[derive(Args)]
#[command(next_help_heading = "Global options")]
pub(crate) struct LoggingOptions {
    /// Log level (error, warn, info, debug, trace), or a filter such as `info,meshvm_core=debug`
    #[arg(long, global = true, env = "MESHVM_LOG", default_value = "info", value_name = "FILTER")]
    log: String,
    /// Format of the log on stderr
    #[arg(long, global = true, env = "MESHVM_LOG_FORMAT", default_value = "text", value_name = "FORMAT")]
    log_format: LogFormat,
}

#[derive(Clone, Copy, ValueEnum)]
enum LogFormat {
    Text,
    Json,
}

impl LoggingOptions {
    pub(crate) fn install_subscriber(&self) {
        let builder = tracing_subscriber::fmt().with_env_filter(EnvFilter::new(&self.log)).with_writer(std::io::stderr);
        match self.log_format {
            LogFormat::Text => builder.with_ansi(std::io::stderr().is_terminal()).init(),
            LogFormat::Json => builder.json().init(),
        }
    }
}
