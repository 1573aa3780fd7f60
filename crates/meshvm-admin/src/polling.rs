//! Waiting for a condition.

use std::time::{Duration, Instant};

use anyhow::{Result, ensure};

const INTERVAL_MIN: Duration = Duration::from_millis(2);
const INTERVAL_MAX: Duration = Duration::from_millis(200);

/// Polls `condition` until it holds or fails. `description` completes the message "timed out waiting until".
pub fn wait_until(description: &str, timeout: Duration, mut condition: impl FnMut() -> Result<bool>) -> Result<()> {
    let start = Instant::now();
    while !condition()? {
        ensure!(start.elapsed() < timeout, "timed out after {timeout:?} waiting until {description}");
        std::thread::sleep((start.elapsed() / 10).clamp(INTERVAL_MIN, INTERVAL_MAX));
    }
    Ok(())
}
