//! Work that would keep the worker from answering its coordinators.

use meshvm_document::panics::catch_conversion_panic;
use meshvm_formats::run_on_blocking_thread;

use crate::error::{Error, Result};

/// Runs `function` on another thread. A task cannot stop within it, so it should take less than a second. A panic
/// fails only the operation: if it stopped the node, the repeated task would stop the others.
pub(crate) async fn run_blocking<T: Send + 'static>(
    function: impl FnOnce() -> Result<T> + Send + 'static,
) -> Result<T> {
    let output = run_on_blocking_thread(|| catch_conversion_panic(function)).await;
    output.map_err(Error::unavailable)?.map_err(Error::permanent)?
}
