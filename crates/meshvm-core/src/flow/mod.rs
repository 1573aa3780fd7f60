//! Flow control: memory pools, quotas and rate limits.

mod call_admission;
mod checkpoint_lag;
mod congestion;
mod memory;
mod priorities;
mod quotas;
mod sweep_pacing;
mod throttle;
mod workers;

pub(crate) use self::call_admission::{CALL_WAIT_MAX, CallAdmission};
pub(crate) use self::checkpoint_lag::CheckpointLag;
pub(crate) use self::congestion::Congestion;
pub use self::memory::{CHECKPOINT_STALL_TIMEOUT, MEMORY_PRESSURE_PERCENT};
pub(crate) use self::memory::{Memory, Pool, Reservation};
pub(crate) use self::priorities::{PriorityScheduler, Rank};
pub(crate) use self::quotas::JobQuotas;
pub(crate) use self::sweep_pacing::SweepPacer;
pub(crate) use self::throttle::Throttle;
pub(crate) use self::workers::{TaskId, WorkerScheduler};
