//! What the client gets from outside: connections, random numbers and the date. A simulation replaces them.
//!
//! Timers are tokio's, which a simulation pauses, and blocking work goes through `meshvm_formats::wait_for_threads`. For
//! a seed to replay, each `select!` is `biased`, and no request depends on the order of a randomly seeded hash table.
#![expect(clippy::disallowed_methods, reason = "this module wraps them")]

use std::cell::RefCell;
use std::rc::Rc;
use std::time::{Duration, SystemTime};

use meshvm_formats::set_synchronous_waits;
use meshvm_protocol::ClusterId;
use meshvm_transport::{Connection, Credentials, TransportError};
use rand::RngCore;
use rand::rand_core::impls::fill_bytes_via_next;

pub trait Environment {
    fn connect(&self, address: &str) -> Result<Connection, TransportError>;
    fn draw_random(&self) -> u64;
    fn get_unix_time(&self) -> Duration;
}

thread_local! {
    /// `None` stands for the operating system.
    static CURRENT: RefCell<Option<Rc<dyn Environment>>> = const { RefCell::new(None) };
}

/// Calls `function`, in which all clients on this thread use `environment`.
pub fn run_in_environment<T>(environment: Rc<dyn Environment>, function: impl FnOnce() -> T) -> T {
    let (outer_environment, was_synchronous) = (CURRENT.replace(Some(environment)), set_synchronous_waits(true));
    let output = function();
    CURRENT.set(outer_environment);
    set_synchronous_waits(was_synchronous);
    output
}

fn call_environment<T>(function: impl FnOnce(&dyn Environment) -> T) -> Option<T> {
    CURRENT.with_borrow(|environment| environment.as_deref().map(function))
}

/// See [`Connection::connect_to_cluster`].
pub(crate) async fn connect(
    address: &str,
    cluster_id: Option<ClusterId>,
    flush_interval: Duration,
    credentials: Option<&Credentials>,
) -> Result<Connection, TransportError> {
    match call_environment(|environment| environment.connect(address)) {
        Some(outcome) => outcome,
        None => Connection::connect_to_cluster(address, cluster_id, flush_interval, credentials).await,
    }
}

pub(crate) fn get_unix_time_ms() -> u64 {
    let time = call_environment(|environment| environment.get_unix_time());
    time.unwrap_or_else(|| SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default()).as_millis() as u64
}

/// Outside a simulation, it is cryptographically secure and seeded by the operating system.
pub(crate) struct Random;

impl RngCore for Random {
    fn next_u32(&mut self) -> u32 {
        self.next_u64() as u32
    }

    fn next_u64(&mut self) -> u64 {
        call_environment(|environment| environment.draw_random()).unwrap_or_else(rand::random)
    }

    fn fill_bytes(&mut self, bytes: &mut [u8]) {
        fill_bytes_via_next(self, bytes);
    }
}
