//! SIGTERM and SIGINT while the node cannot hand over its leaderships yet.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use signal_hook::consts::{SIGINT, SIGTERM};
use signal_hook::flag;

/// Until the node serves, either signal ends the process at once with status 0. A start tolerates a crash at any point.
///
/// The default action does not suffice, because PID 1 receives only the signals that have a handler.
pub struct StopSignals {
    is_starting: Arc<AtomicBool>,
    is_received: Arc<AtomicBool>,
}

impl StopSignals {
    pub fn install() -> io::Result<Self> {
        let signals = Self { is_starting: Arc::new(true.into()), is_received: Arc::default() };
        for signal in [SIGTERM, SIGINT] {
            flag::register(signal, signals.is_received.clone())?;
            flag::register_conditional_shutdown(signal, 0, signals.is_starting.clone())?;
        }
        Ok(signals)
    }

    /// The caller must have installed its own handlers.
    pub(crate) fn finish_start(&self) {
        self.is_starting.store(false, Ordering::SeqCst);
    }

    /// Returns false if a signal has arrived while the node served.
    pub(crate) fn begin_restart(&self) -> bool {
        self.is_starting.store(true, Ordering::SeqCst);
        !self.is_received.load(Ordering::SeqCst)
    }
}
