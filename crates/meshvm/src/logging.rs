//! Diagnostics on stderr.

use std::fmt;
use std::io::IsTerminal;

use clap::{Args, ValueEnum};
use tracing::{Event, Level, Subscriber};
use tracing_subscriber::EnvFilter;
use tracing_subscriber::fmt::format::Writer;
use tracing_subscriber::fmt::{FmtContext, FormatEvent, FormatFields};
use tracing_subscriber::registry::LookupSpan;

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
    /// The text log of a node has times and module names. That of any other command reads like its other messages.
    pub(crate) fn install_subscriber(&self, is_node: bool) {
        let builder = tracing_subscriber::fmt().with_env_filter(EnvFilter::new(&self.log)).with_writer(std::io::stderr);
        // The report of a failed write would panic, and so end a node whose terminal is closed.
        let builder = builder.log_internal_errors(false);
        match self.log_format {
            LogFormat::Text if is_node => builder.with_ansi(std::io::stderr().is_terminal()).init(),
            LogFormat::Text => builder.with_ansi(false).event_format(MessageFormat).init(),
            LogFormat::Json => builder.json().init(),
        }
    }
}

/// `warning: MESSAGE`.
struct MessageFormat;

impl<S, N> FormatEvent<S, N> for MessageFormat
where
    S: Subscriber + for<'a> LookupSpan<'a>,
    N: for<'a> FormatFields<'a> + 'static,
{
    fn format_event(&self, context: &FmtContext<'_, S, N>, mut writer: Writer<'_>, event: &Event<'_>) -> fmt::Result {
        writer.write_str(match *event.metadata().level() {
            Level::ERROR => "error: ",
            Level::WARN => "warning: ",
            Level::INFO => "",
            _ => "debug: ",
        })?;
        context.format_fields(writer.by_ref(), event)?;
        writeln!(writer)
    }
}
