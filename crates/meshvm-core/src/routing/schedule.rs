//! The cycle in which busy nodes use the dimensions of the grid, one per phase (journal/decisions/routing.md).
//!
//! All nodes are in the same phase, so a message that arrives in one phase leaves in the next, and crosses the grid in
//! one cycle, while each channel carries one packet per cycle. Nodes that disagree on the phase only delay messages.

use std::time::Duration;

use crate::io::Timestamp;

/// Long enough for a packet to be sent, delivered and handled on machines with one busy core.
const PHASE_DURATION: Duration = Duration::from_millis(8);
/// A round that starts this close to the middle of its phase counts as the second one.
const MIDPOINT_TOLERANCE: Duration = Duration::from_millis(1);
/// A driver may end its round this early.
const WAKE_TOLERANCE: Duration = Duration::from_micros(300);

#[derive(Default)]
pub(super) struct Schedule {
    /// The shared clock is the furthest that any node has reported, and this far ahead of the node's own.
    clock_offset: Duration,
    phase: u64,
    /// The phase before `phase` in which the node last ran.
    previous_phase: u64,
    /// Whether the node has sent the messages of `phase`.
    is_used: bool,
    /// Whether the node is in its second round of `phase`, and has sent the messages of the first.
    is_second_round: bool,
}

impl Schedule {
    pub(super) fn read_clock(&self, now: Timestamp) -> Duration {
        now.0 + self.clock_offset
    }

    pub(super) fn observe_clock(&mut self, peer_clock: Duration, now: Timestamp) {
        self.clock_offset = self.clock_offset.max(peer_clock.saturating_sub(now.0));
    }

    fn compute_phase(&self, now: Timestamp) -> u64 {
        (self.read_clock(now) + WAKE_TOLERANCE).as_micros() as u64 / PHASE_DURATION.as_micros() as u64
    }

    pub(super) fn advance(&mut self, now: Timestamp) {
        let phase = self.compute_phase(now);
        if phase != self.phase {
            (self.previous_phase, self.phase, self.is_used) = (self.phase, phase, false);
        }
        self.is_second_round = self.is_used && self.get_round_end(now) == self.get_phase_end(now);
    }

    pub(super) fn get_phase(&self) -> u64 {
        self.phase
    }

    pub(super) fn get_phase_end(&self, now: Timestamp) -> Timestamp {
        let end = Duration::from_micros((self.compute_phase(now) + 1) * PHASE_DURATION.as_micros() as u64);
        Timestamp(end - self.clock_offset)
    }

    /// A phase has two rounds. The second handles what has arrived since the first, so the next phase's packets leave early,
    /// and a commit with its two syncs takes two phases instead of three.
    pub(super) fn get_round_end(&self, now: Timestamp) -> Timestamp {
        let phase_end = self.get_phase_end(now);
        let is_first_half = phase_end - now > PHASE_DURATION / 2 + MIDPOINT_TOLERANCE;
        if is_first_half { Timestamp(phase_end.0 - PHASE_DURATION / 2) } else { phase_end }
    }

    /// Returns the start of the cycle that includes `time`.
    pub(super) fn find_cycle_start(&self, time: Timestamp, dimension_count: usize) -> Timestamp {
        let first_phase = self.compute_phase(time) / dimension_count as u64 * dimension_count as u64;
        let start = Duration::from_micros(first_phase * PHASE_DURATION.as_micros() as u64);
        Timestamp(start.saturating_sub(self.clock_offset + WAKE_TOLERANCE))
    }

    /// Later messages wait for the next phase, so that a channel carries only one packet in this one.
    pub(super) fn use_phase(&mut self) {
        self.is_used = true;
    }

    /// Whether this is the first round of a phase, and a cycle has begun since the phase in which the node last ran.
    pub(super) fn is_cycle_start(&self, dimension_count: usize) -> bool {
        !self.is_second_round && self.phase / dimension_count as u64 != self.previous_phase / dimension_count as u64
    }

    /// The phases until `dimension` has its turn. A node that has missed a phase makes up for it.
    pub(super) fn count_phases_until(&self, dimension: usize, dimension_count: usize) -> u64 {
        let (dimension, count) = (dimension as u64, dimension_count as u64);
        let first_phase = if self.is_used { self.phase } else { self.previous_phase } + 1;
        (first_phase + (dimension + count - first_phase % count) % count).saturating_sub(self.phase)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn nodes_agree_on_the_phase_and_make_up_for_a_missed_one() {
        let (mut first, mut second) = (Schedule::default(), Schedule::default());
        let (first_origin, second_origin) = (Timestamp(PHASE_DURATION * 3000), Timestamp(PHASE_DURATION * 3 / 2));
        first.observe_clock(second.read_clock(second_origin), first_origin);
        second.observe_clock(first.read_clock(first_origin), second_origin);
        for (phase, expected) in [(0, [0, 0, 0]), (1, [2, 0, 1]), (1, [2, 0, 1]), (2, [1, 2, 0]), (4, [0, 0, 1])] {
            for (schedule, origin) in [(&mut first, first_origin), (&mut second, second_origin)] {
                let now = origin + PHASE_DURATION * phase;
                schedule.advance(now);
                assert_eq!([0, 1, 2].map(|dimension| schedule.count_phases_until(dimension, 3)), expected);
                assert_eq!(schedule.get_phase_end(now), now + PHASE_DURATION);
                assert_eq!(schedule.is_cycle_start(3), expected[0] == 0);
            }
        }
        first.use_phase();
        assert_eq!([0, 1, 2].map(|dimension| first.count_phases_until(dimension, 3)), [2, 3, 1]);
    }

    #[test]
    fn leaders_propose_only_in_the_first_of_a_phases_two_rounds() {
        let (mut schedule, start) = (Schedule::default(), Timestamp(PHASE_DURATION * 3));
        let [midpoint, end] = [start + PHASE_DURATION / 2, start + PHASE_DURATION];
        for (now, expected) in [(start, (true, midpoint)), (midpoint, (false, end))] {
            schedule.advance(now);
            assert_eq!((schedule.is_cycle_start(3), schedule.get_round_end(now)), expected);
            schedule.use_phase();
        }
        // A node that has missed the first round makes up for it.
        schedule.advance(midpoint + PHASE_DURATION * 3);
        assert!(schedule.is_cycle_start(3));
    }
}
