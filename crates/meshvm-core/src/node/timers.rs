//! The node's one timer queue.
//!
//! A subsystem reports its next deadline through `get_deadline`, and each step ends by queuing those. So no code path
//! has to arm a timer. A timer is never cancelled, and its handler checks what is due.

use std::collections::BTreeSet;
use std::time::Duration;

use meshvm_protocol::ShardId;
use rustc_hash::FxHashMap;

use crate::io::{Timestamp, find_earliest};

/// Timers other than the heartbeat fire together, at most this often.
const TICK_INTERVAL: Duration = Duration::from_millis(10);

/// Timers that are due together fire in this order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(super) enum Timer {
    Group(ShardId),
    Leader(ShardId),
    Delegate,
    Audit,
    Heartbeat,
    Routes,
    Receipts,
}

#[derive(Default)]
pub(super) struct TimerQueue {
    order: BTreeSet<(Timestamp, Timer)>,
    deadlines: FxHashMap<Timer, Timestamp>,
    next_tick: Timestamp,
}

impl TimerQueue {
    /// Makes `timer` fire at `deadline`, unless it is due earlier.
    pub(super) fn schedule_timer(&mut self, timer: Timer, deadline: Option<Timestamp>) {
        let Some(deadline) = deadline.filter(|deadline| self.deadlines.get(&timer).is_none_or(|due| deadline < due))
        else {
            return;
        };
        if let Some(previous) = self.deadlines.insert(timer, deadline) {
            self.order.remove(&(previous, timer));
        }
        self.order.insert((deadline, timer));
    }

    pub(super) fn get_deadline(&self) -> Option<Timestamp> {
        let next_tick = self.order.first().map(|&(deadline, _)| deadline.max(self.next_tick));
        find_earliest([next_tick, self.deadlines.get(&Timer::Heartbeat).copied()])
    }

    pub(super) fn take_due_timers(&mut self, now: Timestamp) -> BTreeSet<Timer> {
        let mut timers = BTreeSet::new();
        if self.get_deadline().is_some_and(|deadline| deadline <= now) {
            self.next_tick = now + TICK_INTERVAL;
            while let Some(&(_, timer)) = self.order.first().filter(|(deadline, _)| *deadline <= now) {
                self.order.pop_first();
                self.deadlines.remove(&timer);
                timers.insert(timer);
            }
        }
        timers
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn earliest_deadline_counts_and_only_the_heartbeat_precedes_the_next_tick() {
        let at_ms = |milliseconds| Timestamp(Duration::from_millis(milliseconds));
        let mut queue = TimerQueue::default();
        for (timer, milliseconds) in
            [(Timer::Audit, 90), (Timer::Audit, 20), (Timer::Audit, 50), (Timer::Routes, 21), (Timer::Heartbeat, 33)]
        {
            queue.schedule_timer(timer, Some(at_ms(milliseconds)));
        }
        let fired =
            (0..100).flat_map(|now| queue.take_due_timers(at_ms(now)).into_iter().map(move |timer| (now, timer)));
        assert_eq!(Vec::from_iter(fired), [(20, Timer::Audit), (30, Timer::Routes), (33, Timer::Heartbeat)]);
    }
}
