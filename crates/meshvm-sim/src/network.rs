//! The network: delay, loss, duplication and one-way partitions.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use futures::channel::oneshot;
use meshvm_core::RequestId;
use meshvm_protocol::{NodeId, Response};
use rand::Rng;

use crate::scheduler::{Event, Scheduler};

/// On a connection, a lost message is sent again with this probability. Otherwise the connection is reset.
const RETRANSMISSION_PROBABILITY: f64 = 0.8;
const RETRANSMISSION_DELAY_MAX: Duration = Duration::from_millis(200);
/// A connection on which a message is lost or takes longer is reset within this time. The message may still arrive.
const RESET_DELAY_MAX: Duration = Duration::from_millis(700);

/// The node's end of a connection from a client process.
#[derive(Clone)]
pub(crate) struct ConnectionEnd {
    node: NodeId,
    /// The process that has received the first request.
    boot_id: Rc<Cell<Option<u64>>>,
}

impl ConnectionEnd {
    pub(crate) fn new(node: NodeId) -> Self {
        Self { node, boot_id: Rc::default() }
    }

    /// Returns whether the connection belongs to the process `boot_id`.
    pub(crate) fn bind_process(&self, boot_id: u64) -> bool {
        self.boot_id.set(self.boot_id.get().or(Some(boot_id)));
        self.boot_id.get() == Some(boot_id)
    }
}

/// Applies to peer messages, requests and responses alike.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct NetworkConditions {
    /// Each delay is drawn separately, so messages are reordered.
    pub latency_max: Duration,
    pub loss_probability: f64,
    pub duplicate_probability: f64,
    /// The probability that a message is delayed by up to `long_delay_max`. Half of the duplicates are, too.
    pub long_delay_probability: f64,
    pub long_delay_max: Duration,
}

impl NetworkConditions {
    pub const RELIABLE: Self = Self {
        latency_max: Duration::from_millis(2),
        loss_probability: 0.0,
        duplicate_probability: 0.0,
        long_delay_probability: 0.0,
        long_delay_max: Duration::ZERO,
    };

    /// Returns the delay of each copy of a message that arrives.
    pub(crate) fn draw_delays(&self, scheduler: &mut Scheduler) -> impl Iterator<Item = Duration> + use<> {
        let copies = [(1.0 - self.loss_probability, self.long_delay_probability), (self.duplicate_probability, 0.5)];
        let delays = copies.map(|(arrival_probability, long_delay_probability)| {
            scheduler.random.random_bool(arrival_probability).then(|| {
                let is_long = scheduler.random.random_bool(long_delay_probability);
                scheduler.draw_duration(if is_long { self.long_delay_max } else { self.latency_max })
            })
        });
        delays.into_iter().flatten()
    }

    /// Like `draw_delays`, for a message of the call `call_id` on a connection, which never loses one silently.
    pub(crate) fn draw_connection_delays(&self, scheduler: &mut Scheduler, call_id: RequestId) -> Vec<Duration> {
        let mut delays: Vec<_> = self.draw_delays(scheduler).collect();
        if delays.is_empty() && scheduler.random.random_bool(RETRANSMISSION_PROBABILITY) {
            delays.push(scheduler.draw_duration(RETRANSMISSION_DELAY_MAX));
        }
        if delays.iter().all(|&delay| delay > RESET_DELAY_MAX.max(self.latency_max)) {
            let delay = scheduler.draw_duration(RESET_DELAY_MAX);
            scheduler.schedule_event(delay, Event::Completion { call_id, response: None });
        }
        delays
    }

    /// The receiver yields `None` if the connection is reset.
    pub(crate) fn send_on_connection(
        &self,
        scheduler: &mut Scheduler,
        connection: ConnectionEnd,
        encoded: Vec<u8>,
    ) -> oneshot::Receiver<Option<Response>> {
        let (call_id, completion) = scheduler.open_connection_call();
        for delay in self.draw_connection_delays(scheduler, call_id) {
            let (recipient, connection, encoded) = (connection.node, Some(connection.clone()), encoded.clone());
            scheduler.schedule_event(delay, Event::Request { recipient, call_id, encoded, connection });
        }
        completion
    }
}

/// The links between nodes that are cut, each in one direction.
#[derive(Default)]
pub(crate) struct Partitions {
    cut_until: BTreeMap<(NodeId, NodeId), Duration>,
}

impl Partitions {
    pub(crate) fn cut_link(&mut self, sender: NodeId, recipient: NodeId, until: Duration) {
        self.cut_until.insert((sender, recipient), until);
    }

    pub(crate) fn is_cut(&self, sender: NodeId, recipient: NodeId, now: Duration) -> bool {
        self.cut_until.get(&(sender, recipient)).is_some_and(|&until| now < until)
    }
}
