//! Waiting for work on other threads. A simulation waits synchronously, so that the speed of a thread does not change
//! the order of tasks.

use std::cell::Cell;

use tokio::task::{JoinError, unconstrained};

thread_local! {
    static IS_SYNCHRONOUS: Cell<bool> = const { Cell::new(false) };
}

/// Makes the functions of this module block the current thread instead of yielding, and returns the earlier setting.
pub fn set_synchronous_waits(is_synchronous: bool) -> bool {
    IS_SYNCHRONOUS.replace(is_synchronous)
}

/// Awaits `future`, which depends only on other threads.
pub async fn wait_for_threads<T>(future: impl Future<Output = T>) -> T {
    if IS_SYNCHRONOUS.get() { futures_executor::block_on(unconstrained(future)) } else { future.await }
}

/// Runs the blocking `function` outside the runtime's workers.
pub async fn run_on_blocking_thread<T: Send + 'static>(
    function: impl FnOnce() -> T + Send + 'static,
) -> Result<T, JoinError> {
    if IS_SYNCHRONOUS.get() { Ok(function()) } else { tokio::task::spawn_blocking(function).await }
}
