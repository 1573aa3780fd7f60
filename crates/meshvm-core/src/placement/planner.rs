//! Decides, once per hop, whether to move the state to the partition or to fetch the partition to the state.
//!
//! A fetch that fails becomes a move, and a move is final, so a state moves at most once per hop whatever the
//! estimates do. Smoothing and a dead band keep the choice itself from following every swing of the load.

use meshvm_protocol::Placement;

/// What a message costs beyond its bytes, expressed in bytes (see `journal/placement.md`).
const MESSAGE_COST_BYTES: f64 = 32_768.0;
/// A fetch sends a request, the records, the stop and the next token. A move sends the state.
const FETCH_MESSAGE_COUNT: f64 = 4.0;
/// The weight of one observation in the moving averages.
const SMOOTHING: f64 = 1.0 / 32.0;
/// The threshold changes only when the estimate differs from it by this fraction.
const DEAD_BAND: f64 = 0.25;
/// Moves teach nothing about fetches, so each one ages the estimates, until a fetch is tried again.
const AGING: f64 = 1.0 / 1024.0;
/// With `Placement::Fetch`, a larger partition still attracts the state.
const PARTITION_BYTES_MAX: usize = 4 << 20;

/// How a fetch ended.
#[derive(Clone, Copy)]
pub(crate) enum FetchOutcome {
    Committed {
        partition_bytes: usize,
    },
    /// The partition was contended or too large, or the stop was too long.
    Moved,
}

/// One node's estimates for one job.
pub(crate) struct Planner {
    placement: Placement,
    partition_bytes: f64,
    failure_rate: f64,
    /// States above this size fetch.
    threshold_bytes: f64,
}

impl Planner {
    pub(crate) fn new(placement: Placement) -> Self {
        let mut planner = Self { placement, partition_bytes: 0.0, failure_rate: 0.0, threshold_bytes: 0.0 };
        planner.update_threshold();
        planner
    }

    /// Returns the largest partition to fetch, or `None` to move. A congested partition always attracts the state.
    pub(crate) fn plan_fetch(&mut self, state_bytes: usize, is_congested: bool) -> Option<usize> {
        match self.placement {
            Placement::Move => None,
            Placement::Fetch => Some(PARTITION_BYTES_MAX),
            Placement::Auto if !is_congested && state_bytes as f64 > self.threshold_bytes => {
                Some(state_bytes.min(PARTITION_BYTES_MAX))
            }
            Placement::Auto => {
                self.partition_bytes *= 1.0 - AGING;
                self.failure_rate *= 1.0 - AGING;
                self.update_threshold();
                None
            }
        }
    }

    pub(crate) fn record_outcome(&mut self, outcome: FetchOutcome) {
        let mut failure = 1.0;
        if let FetchOutcome::Committed { partition_bytes } = outcome {
            self.partition_bytes += SMOOTHING * (partition_bytes as f64 - self.partition_bytes);
            failure = 0.0;
        }
        self.failure_rate += SMOOTHING * (failure - self.failure_rate);
        self.update_threshold();
    }

    /// Solves `move cost = fetch cost + failure rate * move cost` for the state size.
    fn update_threshold(&mut self) {
        let fetch_cost = self.partition_bytes + FETCH_MESSAGE_COUNT * MESSAGE_COST_BYTES;
        let estimate = fetch_cost / (1.0 - self.failure_rate).max(0.001) - MESSAGE_COST_BYTES;
        if (estimate - self.threshold_bytes).abs() > DEAD_BAND * self.threshold_bytes.min(estimate) {
            self.threshold_bytes = estimate;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SUCCESS: FetchOutcome = FetchOutcome::Committed { partition_bytes: 3000 };

    /// Returns, for each hop, whether it fetched. `is_contended` gives the load by hop index.
    fn plan_hops(state_bytes: usize, hop_count: usize, is_contended: impl Fn(usize) -> bool) -> Vec<bool> {
        let mut planner = Planner::new(Placement::Auto);
        let plan_hop = |index| {
            let is_fetch = planner.plan_fetch(state_bytes, false).is_some();
            if is_fetch {
                planner.record_outcome(if is_contended(index) { FetchOutcome::Moved } else { SUCCESS });
            }
            is_fetch
        };
        (0..hop_count).map(plan_hop).collect()
    }

    #[test]
    fn small_states_move_and_large_states_fetch() {
        assert!(plan_hops(30_000, 1000, |_| false).iter().all(|&is_fetch| !is_fetch));
        assert!(plan_hops(500_000, 1000, |_| false).iter().all(|&is_fetch| is_fetch));
    }

    #[test]
    fn contention_stops_most_fetches_and_they_resume_after_it() {
        let plans = plan_hops(500_000, 20_000, |index| index < 10_000);
        let count_fetches = |plans: &[bool]| plans.iter().filter(|&&is_fetch| is_fetch).count();
        assert!(count_fetches(&plans[..10_000]) < 1500, "{}", count_fetches(&plans[..10_000]));
        assert_eq!(count_fetches(&plans[11_000..]), 9000);
    }

    #[test]
    fn fast_load_swings_do_not_change_the_plan() {
        for period in [1, 4, 16] {
            assert!(
                plan_hops(500_000, 10_000, |index| index / period % 2 == 0).iter().all(|&is_fetch| is_fetch),
                "{period}"
            );
        }
    }
}
