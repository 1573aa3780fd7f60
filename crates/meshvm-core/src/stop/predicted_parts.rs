//! The parts of inputs that homes have sent ahead of the stops that will read them (journal/decisions/run-ahead.md).

use std::cell::Cell;
use std::mem;
use std::rc::Rc;
use std::time::Duration;

use meshvm_vm::InputPart;
use rustc_hash::FxHashMap;

use crate::context::Context;
use crate::flow::Reservation;
use crate::io::Timestamp;
use crate::token::Transfer;
use crate::wire::PredictedStop;

/// Parts are kept for one to two of these intervals.
const SWEEP_INTERVAL: Duration = Duration::from_secs(2);
/// A wrong prediction outweighs this many stops that needed a part, which bounds the share of wasted runs.
const MISPREDICTION_WEIGHT: i32 = 8;
const SCORE_MAX: i32 = 4 * MISPREDICTION_WEIGHT;

/// Whether predictions help a job, judged by its recent stops on this node.
#[derive(Clone, Default)]
pub(crate) struct PredictionScore(Rc<Cell<i32>>);

impl PredictionScore {
    /// Records a stop whose input is at its home.
    pub(crate) fn record_stop(&self, has_needed_part: bool) {
        self.add_points(if has_needed_part { 1 } else { -1 });
    }

    pub(crate) fn record_misprediction(&self) {
        self.add_points(-MISPREDICTION_WEIGHT);
    }

    fn add_points(&self, points: i32) {
        self.0.update(|score| (score + points).clamp(-SCORE_MAX, SCORE_MAX));
    }

    pub(crate) fn is_positive(&self) -> bool {
        self.0.get() > 0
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
    next_sweep: Timestamp,
}

impl PredictedParts {
    pub(crate) fn insert(
        &mut self,
        stop: PredictedStop,
        parts: Vec<InputPart>,
        score: Option<PredictionScore>,
        context: &Context,
    ) {
        let part_bytes = size_of_val(&parts[..]) + parts.iter().map(|part| part.bytes.len()).sum::<usize>();
        let bytes = size_of::<(PredictedStop, Prediction)>() + part_bytes;
        if let Some(_reservation) = context.memory.previews.try_reserve(bytes) {
            self.predictions.insert(stop, Prediction { parts, score, is_old: false, _reservation });
        }
    }

    /// Removes the parts for the stop that follows `transfer`.
    pub(crate) fn take_parts(&mut self, transfer: &Transfer) -> Option<Vec<InputPart>> {
        let input_hash = transfer.get_input().get_hash().filter(|_| !self.predictions.is_empty())?;
        let stop = PredictedStop { program: transfer.program, input_hash, stop_index: transfer.get_next_stop_index() };
        Some(self.predictions.remove(&stop)?.parts)
    }

    pub(crate) fn remove_expired(&mut self, now: Timestamp) {
        if now >= self.next_sweep {
            self.next_sweep = now + SWEEP_INTERVAL;
            let expired = self.predictions.extract_if(|_, prediction| mem::replace(&mut prediction.is_old, true));
            expired.filter_map(|(_, prediction)| prediction.score).for_each(|score| score.record_misprediction());
        }
    }
}
