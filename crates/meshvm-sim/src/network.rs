//! The network: delay, loss, duplication and one-way partitions.

use std::collections::BTreeMap;
use std::time::Duration;

use meshvm_protocol::NodeId;
use rand::Rng;

use crate::scheduler::Scheduler;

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
