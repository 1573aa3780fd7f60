//! Where a stop runs: `planner` chooses between a move and a fetch, and `delegate` carries out a fetch.

mod delegate;
mod offers;
mod planner;

pub(crate) use self::delegate::{Delegate, FetchPlan};
pub(crate) use self::offers::{offer_state, send_state};
