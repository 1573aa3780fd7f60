//! Lost entries: `audit` detects them, and `shard_override` restarts the shard.

mod audit;
mod evidence;
mod round;
mod shard_override;

pub(crate) use self::audit::{Auditor, accept_disks};
