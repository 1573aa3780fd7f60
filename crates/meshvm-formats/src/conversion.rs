//! What the conversions of all formats share.

use std::pin::Pin;

use meshvm_document::panics::catch_conversion_panic;
use serde::Serialize;

use crate::blocking::wait_for_threads;
use crate::{FormatError, Result};

/// Appends the JSON text `prefix`, then `value` as JSON.
pub fn write_member(prefix: &[u8], value: &(impl Serialize + ?Sized), output: &mut Vec<u8>) {
    output.extend_from_slice(prefix);
    serde_json::to_writer(output, value).expect("the value has only string keys");
}

/// Calls `convert`, which parses or encodes a user's data, and returns its panic as an error.
pub(crate) fn run_conversion<T>(convert: impl FnOnce() -> Result<T>) -> Result<T> {
    catch_conversion_panic(convert).map_err(FormatError::InvalidArgument)?
}

/// The result of a thread, which runs whether or not this is polled.
pub type Conversion<T> = Pin<Box<dyn Future<Output = Result<T>> + Send>>;

/// Runs `convert` on a thread of its own, because a source may block it for any time.
pub(crate) fn spawn_conversion<T: Send + 'static>(
    convert: impl FnOnce() -> Result<T> + Send + 'static,
) -> Conversion<T> {
    let (sender, receiver) = tokio::sync::oneshot::channel();
    std::thread::spawn(move || drop(sender.send(run_conversion(convert))));
    Box::pin(async { wait_for_threads(receiver).await.expect("the thread catches its panics") })
}
