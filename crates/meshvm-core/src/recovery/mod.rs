//! Lost entries: `audit` detects them, also beside a `stall`, `shard_override` restarts the shard, and `lineage` tells recoveries apart.

mod audit;
mod evidence;
mod lineage;
mod rollback_check;
mod round;
mod shard_override;
mod stall;

pub(crate) use self::audit::{Auditor, accept_disks};
pub(crate) use self::lineage::{admit_lineage, report_lost_directory};
pub(crate) use self::stall::resume_audits;
