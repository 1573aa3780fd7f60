//! Atomic programs: `participant` and `waiters` at the data, `coordinator` at the home.

mod coordinator;
mod participant;
mod waiters;

pub(crate) use self::coordinator::{Coordinator, DecisionCompletion};
pub(crate) use self::participant::{Release, load_locks};
pub(crate) use self::waiters::Waiters;
