//! Shares the core's thread between jobs of different priorities (journal/decisions/priorities.md).
//!
//! The order of stops is not enough. Most of a stop's cost is in its messages and commits, in which all jobs wait behind each
//! other. So the stops of a priority with a backlog reserve the node for a multiple of their own work, and lower priorities get
//! only a small share during that time. Without a backlog, that would leave the node idle and finish no more programs.

use std::time::Duration;

use meshvm_protocol::Priority;

use crate::io::Timestamp;

const PRIORITIES: [Priority; 3] = [Priority::Low, Priority::Normal, Priority::High];
/// Both are about 8 times what a node spends, with messages and replication. So little work costs the lower priorities little.
const RESERVATION_PER_STOP: Duration = Duration::from_micros(256);
const RESERVED_NANOSECONDS_PER_GAS: u64 = 16;
/// A job has a backlog at a home that has this many of its unfinished programs.
const BACKLOG_PROGRAM_COUNT: u64 = 4;
/// A priority also has a backlog after this many stops between which the node's queues were never without one. That covers
/// programs of other homes, and many small jobs, which would otherwise starve the lower priorities.
const BACKLOG_STOP_COUNT: u64 = 32;
/// What a job can save for its end, when few programs are left and latency decides.
const RESERVATION_MAX: Duration = Duration::from_secs(2);
/// A priority without a stop for this long delays no other.
const IDLE_TIMEOUT: Duration = Duration::from_millis(300);
/// A node with throttled stops makes a step in each tick. A longer interval means that it lacks CPU time, which must
/// neither end a reservation nor raise the share of the lower priorities.
const STEP_DURATION_MAX: Duration = Duration::from_millis(10);
/// A throttled priority gets this part of the gas of the higher ones, and `THROTTLED_GAS_PER_MICROSECOND`.
const THROTTLED_SHARE_DIVISOR: i64 = 16;
/// About 1% of what the interpreter can do.
const THROTTLED_GAS_PER_MICROSECOND: i64 = 3;
const CREDIT_GAS_MAX: i64 = 200_000;

#[derive(Default)]
struct Class {
    /// Until then, the priority counts as having work.
    active_until: Timestamp,
    reservation: Duration,
    /// Since the last step that left no stop of the priority queued.
    consecutive_stop_count: u64,
    is_throttled: bool,
    /// The gas that it may still use while it is throttled.
    credit_gas: i64,
}

/// Of two runnable jobs, that with the greater one goes first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Rank {
    Ordinary(Priority),
    /// Below its guaranteed rate.
    Throttled,
}

#[derive(Default)]
pub(crate) struct PriorityScheduler {
    classes: [Class; PRIORITIES.len()],
    last_step_time: Timestamp,
    /// Advances by at most `STEP_DURATION_MAX` per step.
    now: Timestamp,
}

impl PriorityScheduler {
    /// Call before each step.
    pub(crate) fn advance_clock(&mut self, step_time: Timestamp) {
        let elapsed = (step_time - std::mem::replace(&mut self.last_step_time, step_time)).min(STEP_DURATION_MAX);
        self.now = self.now + elapsed;
        let (now, mut is_reserved) = (self.now, false);
        let earned_gas = elapsed.as_micros() as i64 * THROTTLED_GAS_PER_MICROSECOND;
        for class in self.classes.iter_mut().rev() {
            class.is_throttled = is_reserved;
            class.credit_gas = (class.credit_gas + earned_gas).min(CREDIT_GAS_MAX);
            class.reservation = class.reservation.saturating_sub(elapsed);
            is_reserved |= now < class.active_until && !class.reservation.is_zero();
        }
    }

    /// Call after the stops of each step.
    pub(crate) fn finish_step(&mut self, has_queued_stops: impl Fn(Priority) -> bool) {
        for (class, priority) in self.classes.iter_mut().zip(PRIORITIES) {
            if class.consecutive_stop_count > 0 && !has_queued_stops(priority) {
                class.consecutive_stop_count = 0;
            }
        }
    }

    /// `unfinished_count` counts the programs of the stop's job whose home is the shard that has run it.
    pub(crate) fn record_stop(&mut self, priority: Priority, gas: u64, unfinished_count: u64) {
        let class = &mut self.classes[priority as usize];
        class.active_until = self.now + IDLE_TIMEOUT;
        class.consecutive_stop_count += 1;
        if unfinished_count >= BACKLOG_PROGRAM_COUNT || class.consecutive_stop_count >= BACKLOG_STOP_COUNT {
            let reservation = RESERVATION_PER_STOP + Duration::from_nanos(gas * RESERVED_NANOSECONDS_PER_GAS);
            class.reservation = RESERVATION_MAX.min(class.reservation + reservation);
        }
        self.charge_gas(priority, gas);
        for lower in &mut self.classes[..priority as usize] {
            lower.credit_gas += gas as i64 / THROTTLED_SHARE_DIVISOR;
        }
    }

    pub(crate) fn charge_gas(&mut self, priority: Priority, gas: u64) {
        let class = &mut self.classes[priority as usize];
        class.credit_gas -= if class.is_throttled { gas as i64 } else { 0 };
    }

    /// Returns `None` while the stops of `priority` must wait.
    pub(crate) fn get_rank(&self, priority: Priority) -> Option<Rank> {
        let class = &self.classes[priority as usize];
        if class.is_throttled {
            (class.credit_gas > 0).then_some(Rank::Throttled)
        } else {
            Some(Rank::Ordinary(priority))
        }
    }

    pub(crate) fn is_throttled(&self, priority: Priority) -> bool {
        self.classes[priority as usize].is_throttled
    }

    /// Counts the lower priorities that have work. Their programs may fill the memory.
    pub(crate) fn count_lower_priorities(&self, priority: Priority) -> usize {
        self.classes[..priority as usize].iter().filter(|class| self.now < class.active_until).count()
    }

    /// Whether no job needs to be compared with another.
    pub(crate) fn has_only_normal_work(&self) -> bool {
        [Priority::Low, Priority::High].iter().all(|&priority| self.classes[priority as usize].active_until <= self.now)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the percentage that each priority uses of a node that runs 40 stops per millisecond, given its demand in gas
    /// per millisecond.
    fn measure_shares(demands: [u64; 3]) -> [u64; 3] {
        const STOP_GAS: u64 = 5000;
        let (mut scheduler, mut totals, mut remaining) = (PriorityScheduler::default(), [0; 3], [0; 3]);
        for millisecond in 0..10_000 {
            scheduler.advance_clock(Timestamp(Duration::from_millis(millisecond)));
            (0..3).for_each(|index| remaining[index] += demands[index]);
            for _ in 0..40 {
                let runnable = PRIORITIES.into_iter().filter(|&priority| remaining[priority as usize] >= STOP_GAS);
                let ranked = runnable.filter_map(|priority| Some((scheduler.get_rank(priority)?, priority)));
                let Some((_, priority)) = ranked.max() else { break };
                scheduler.record_stop(priority, STOP_GAS, 0);
                remaining[priority as usize] -= STOP_GAS;
                totals[priority as usize] += STOP_GAS;
            }
            scheduler.finish_step(|priority| remaining[priority as usize] >= STOP_GAS);
        }
        totals.map(|gas| (gas + 10_000_000) / 20_000_000)
    }

    const UNLIMITED: u64 = 1 << 40;

    #[test]
    fn busy_priority_leaves_a_share_to_each_lower_one() {
        let [low, normal, _] = measure_shares([UNLIMITED; 3]);
        assert!((5..10).contains(&low) && (5..10).contains(&normal), "{low}% and {normal}%");
        assert!((5..10).contains(&measure_shares([UNLIMITED, UNLIMITED, 0])[0]));
        assert_eq!(measure_shares([UNLIMITED, 0, 0]), [100, 0, 0]);
    }

    #[test]
    fn priority_without_a_backlog_takes_only_its_own_work() {
        assert_eq!(measure_shares([UNLIMITED, 40_000, 0]), [80, 20, 0]);
        assert_eq!(measure_shares([0, UNLIMITED, 100_000]), [0, 50, 50]);
    }

    #[test]
    fn little_work_of_a_higher_priority_costs_little() {
        assert!(measure_shares([0, UNLIMITED, 1000])[1] >= 90);
    }
}
