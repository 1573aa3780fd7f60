//! The parts of inputs that homes have sent ahead of the stops that will read them (journal/decisions/run-ahead.md).

use std::cell::{Cell, OnceCell};
use std::mem;
use std::rc::Rc;
use std::time::Duration;

use meshvm_vm::InputPart;
use rustc_hash::FxHashMap;

use crate::flow::{Pool, Reservation};
use crate::io::Timestamp;
use crate::token::Transfer;
use crate::wire::PredictedStop;

/// Parts are kept for one to two intervals between sweeps. A run may be many hops ahead of its program, so an interval is
/// as long as this many hops.
const SWEEP_HOP_COUNT: u32 = 32;
const SWEEP_INTERVAL_MIN: Duration = Duration::from_secs(2);
const SWEEP_INTERVAL_MAX: Duration = Duration::from_secs(20);
/// A wrong prediction outweighs this many stops that needed a part, which bounds the share of wasted runs.
const MISPREDICTION_WEIGHT: i32 = 8;
const SCORE_MAX: i32 = 4 * MISPREDICTION_WEIGHT;

/// Whether predictions help a job, judged by its recent stops on this node.
#[derive(Clone, Default)]
pub(crate) struct PredictionScore {
    points: Rc<Cell<i32>>,
    trial_end: Rc<OnceCell<Timestamp>>,
}

impl PredictionScore {
    /// Records a stop whose input is at its home.
    pub(crate) fn record_stop(&self, has_needed_part: bool) {
        self.add_points(if has_needed_part { 1 } else { -1 });
    }

    pub(crate) fn record_misprediction(&self) {
        self.add_points(-MISPREDICTION_WEIGHT);
    }

    fn add_points(&self, points: i32) {
        self.points.update(|score| (score + points).clamp(-SCORE_MAX, SCORE_MAX));
    }

    /// Positive if predictions help, and zero before the first stop.
    pub(crate) fn get_points(&self) -> i32 {
        self.points.get()
    }

    /// Whether a program that starts now should get predictions. So do those that start within `trial_duration` of the
    /// first, unless a stop says otherwise. The trial is limited, because a home may never run a stop of the job.
    pub(crate) fn recommends_run(&self, trial_duration: Duration, now: Timestamp) -> bool {
        let trial_end = *self.trial_end.get_or_init(|| now + trial_duration);
        self.get_points() > 0 || (self.get_points() == 0 && now < trial_end)
    }
}

struct Prediction {
    parts: Vec<InputPart>,
    score: Option<PredictionScore>,
    is_old: bool,
    _reservation: Reservation,
}

#[derive(Default)]
pub(crate) struct PredictedParts {
    predictions: FxHashMap<PredictedStop, Prediction>,
    last_sweep: Timestamp,
}

impl PredictedParts {
    pub(crate) fn insert(
        &mut self,
        stop: PredictedStop,
        parts: Vec<InputPart>,
        score: Option<PredictionScore>,
        pool: &Pool,
    ) {
        let part_bytes = size_of_val(&parts[..]) + parts.iter().map(|part| part.bytes.len()).sum::<usize>();
        let bytes = size_of::<(PredictedStop, Prediction)>() + part_bytes;
        if let Some(_reservation) = pool.try_reserve(bytes) {
            self.predictions.insert(stop, Prediction { parts, score, is_old: false, _reservation });
        }
    }

    /// Removes the parts for the stop that follows `transfer`.
    pub(crate) fn take_parts(&mut self, transfer: &Transfer) -> Option<Vec<InputPart>> {
        Some(self.predictions.remove(&self.find_stop(transfer)?)?.parts)
    }

    pub(crate) fn has_parts(&self, transfer: &Transfer) -> bool {
        self.find_stop(transfer).is_some_and(|stop| self.predictions.contains_key(&stop))
    }

    fn find_stop(&self, transfer: &Transfer) -> Option<PredictedStop> {
        let input_hash = transfer.get_input().get_hash().filter(|_| !self.predictions.is_empty())?;
        Some(PredictedStop { program: transfer.program, input_hash, stop_index: transfer.get_next_stop_index() })
    }

    pub(crate) fn remove_expired(&mut self, hop_latency: Duration, now: Timestamp) {
        if now >= self.last_sweep + (SWEEP_HOP_COUNT * hop_latency).clamp(SWEEP_INTERVAL_MIN, SWEEP_INTERVAL_MAX) {
            self.last_sweep = now;
            let expired = self.predictions.extract_if(|_, prediction| mem::replace(&mut prediction.is_old, true));
            expired.filter_map(|(_, prediction)| prediction.score).for_each(|score| score.record_misprediction());
        }
    }
}

#[cfg(test)]
mod tests {
    use meshvm_protocol::{JobNumber, ShardId};

    use super::*;
    use crate::token::{InputHash, ProgramKey};

    #[test]
    fn unused_parts_are_kept_longer_while_hops_are_slow_and_then_count_as_a_misprediction() {
        let program = ProgramKey { job: JobNumber(1), home: ShardId(2), serial: 3 };
        let stop = PredictedStop { program, input_hash: InputHash::compute(b"input"), stop_index: 30 };
        for (hop_latency_ms, expected_seconds) in [(5, 4), (250, 16), (3000, 40)] {
            let (mut parts, score) = (PredictedParts::default(), PredictionScore::default());
            score.record_stop(true);
            parts.insert(stop, Vec::new(), Some(score.clone()), &Pool::new(1000));
            let expiry_seconds = (1..100).find(|&seconds| {
                assert_eq!(score.get_points(), 1);
                parts.remove_expired(Duration::from_millis(hop_latency_ms), Timestamp(Duration::from_secs(seconds)));
                parts.predictions.is_empty()
            });
            assert_eq!((expiry_seconds, score.get_points()), (Some(expected_seconds), 1 - MISPREDICTION_WEIGHT));
        }
    }
}
