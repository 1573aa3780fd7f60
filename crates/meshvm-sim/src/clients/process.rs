//! A process of the production client: a tokio runtime whose clock and connections belong to the simulation.
//!
//! A process runs in steps. Each step moves its clock to the simulation's time, delivers the responses that have arrived,
//! and runs its tasks until all of them wait. Dropping the process kills it, and omitting steps pauses it.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::pin::Pin;
use std::rc::Rc;
use std::time::Duration;

use meshvm_client::{Environment, run_in_environment};
use meshvm_protocol::{NodeId, Request, Response};
use meshvm_transport::{CallId, Connection, InMemoryServer, TransportError};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use tokio::runtime::{Builder, Runtime};

use crate::membership::parse_address;
use crate::network::ConnectionEnd;

/// The resolution of tokio's timers, and the time that one step takes.
const STEP_DURATION: Duration = Duration::from_millis(1);
/// Later than the clock of any node, so that no result seems to be in the future.
const UNIX_TIME_ORIGIN: Duration = Duration::from_secs(100_000_000);

/// Identifies a request within its process.
#[derive(Clone, Copy)]
pub(super) struct Call {
    connection_index: u64,
    id: CallId,
}

struct ProcessEnvironment {
    random: RefCell<SmallRng>,
    /// The simulation's time that the runtime's clock shows.
    time: Cell<Duration>,
    clock_lead: Duration,
    connections: RefCell<BTreeMap<u64, (ConnectionEnd, InMemoryServer)>>,
    connection_count: Cell<u64>,
}

impl Environment for ProcessEnvironment {
    fn connect(&self, address: &str) -> Result<Connection, TransportError> {
        let node: NodeId = parse_address(address).ok_or(TransportError::Closed)?;
        let (connection, server) = Connection::open_in_memory();
        let index = self.connection_count.replace(self.connection_count.get() + 1);
        self.connections.borrow_mut().insert(index, (ConnectionEnd::new(node), server));
        Ok(connection)
    }

    fn draw_random(&self) -> u64 {
        self.random.borrow_mut().random()
    }

    fn get_unix_time(&self) -> Duration {
        UNIX_TIME_ORIGIN + self.clock_lead + self.time.get()
    }
}

pub(super) struct Process {
    runtime: Runtime,
    environment: Rc<ProcessEnvironment>,
}

impl Process {
    pub(super) fn start(now: Duration, clock_lead: Duration, seed: u64) -> Self {
        let environment = ProcessEnvironment {
            random: RefCell::new(SmallRng::seed_from_u64(seed)),
            time: Cell::new(now),
            clock_lead,
            connections: RefCell::default(),
            connection_count: Cell::default(),
        };
        let runtime = Builder::new_current_thread().enable_time().start_paused(true).build();
        Self { runtime: runtime.expect("a runtime without I/O needs no resource"), environment: Rc::new(environment) }
    }

    /// Returns the earliest time of the next step.
    pub(super) fn get_time(&self) -> Duration {
        self.environment.time.get()
    }

    /// Returns the output of `main` if it ends. A response of `None` resets the connection of its call.
    pub(super) fn run_step<T>(
        &self,
        now: Duration,
        responses: Vec<(Call, Option<Response>)>,
        main: Pin<&mut dyn Future<Output = T>>,
    ) -> Option<T> {
        let elapsed = Duration::from_millis((now - self.get_time()).as_millis() as u64);
        self.environment.time.set(self.get_time() + elapsed + STEP_DURATION);
        let wait_until_idle = async {
            responses.into_iter().for_each(|(call, response)| self.deliver_response(call, response));
            tokio::time::advance(elapsed).await;
            // A paused clock moves on by itself only when every task waits.
            tokio::time::sleep(STEP_DURATION).await;
        };
        let step = async {
            tokio::select! {
                biased;
                () = wait_until_idle => None,
                output = main => Some(output),
            }
        };
        run_in_environment(self.environment.clone(), || self.runtime.block_on(step))
    }

    fn deliver_response(&self, call: Call, response: Option<Response>) {
        let connections = &mut *self.environment.connections.borrow_mut();
        match (connections.get(&call.connection_index), response) {
            (Some((_, server)), Some(response)) => server.send_response(call.id, response),
            _ => drop(connections.remove(&call.connection_index)),
        }
    }

    /// Returns the requests that the tasks have sent since the last call.
    pub(super) fn take_requests(&self) -> Vec<(Call, ConnectionEnd, Request)> {
        let mut requests = Vec::new();
        self.environment.connections.borrow_mut().retain(|&connection_index, (end, server)| {
            while let Some((id, request)) = server.take_request() {
                requests.push((Call { connection_index, id }, end.clone(), request));
            }
            !server.is_closed()
        });
        requests
    }
}
