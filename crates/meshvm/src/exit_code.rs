//! Exit statuses other than success.

use std::io::ErrorKind;
use std::process::ExitCode;

use meshvm_node::NodeError;

/// The command ran, but a program did not complete or a check failed.
pub(crate) const FAILURE: u8 = 1;
/// A usage, compile, connection or other error.
pub(crate) const ERROR: u8 = 2;
/// `node start` on a directory that is marked as superseded. A service manager must not start it again.
pub(crate) const SUPERSEDED: u8 = 3;
/// What a shell reports for a process that SIGPIPE ended.
const BROKEN_PIPE: u8 = 141;

pub(crate) fn from_success(is_success: bool) -> ExitCode {
    if is_success { ExitCode::SUCCESS } else { ExitCode::from(FAILURE) }
}

/// Prints `error` with its causes, unless the reader of stdout has gone away, as in `meshvm export | head`.
pub(crate) fn report_error(error: anyhow::Error) -> ExitCode {
    if error.downcast_ref::<std::io::Error>().is_some_and(|error| error.kind() == ErrorKind::BrokenPipe) {
        return ExitCode::from(BROKEN_PIPE);
    }
    eprintln!("error: {error:#}");
    let is_superseded = error.downcast_ref().is_some_and(NodeError::prevents_restart);
    ExitCode::from(if is_superseded { SUPERSEDED } else { ERROR })
}
