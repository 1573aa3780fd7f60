//! Lost entries: `audit` detects them, `shard_override` restarts the shard, and `history` tells recoveries apart.

mod audit;
mod evidence;
mod history;
mod rollback_check;
mod round;
mod shard_override;

pub(crate) use self::audit::{Auditor, accept_disks};
pub(crate) use self::history::{admit_history, report_lost_directory};
