//! Flow control: memory pools, quotas and rate limits.

mod congestion;
mod memory;
mod pacing;
mod quotas;
mod throttle;

pub(crate) use self::congestion::Congestion;
pub use self::memory::MEMORY_PRESSURE_PERCENT;
pub(crate) use self::memory::{Memory, Pool, Reservation};
pub(crate) use self::pacing::Pacer;
pub(crate) use self::quotas::JobQuotas;
pub(crate) use self::throttle::Throttle;
