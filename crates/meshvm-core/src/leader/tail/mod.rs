//! The leader's uncommitted tail.

mod before_images;
mod cuts;
mod job_images;
mod partition_cache;
mod proposals;

pub(crate) use self::before_images::{CutValue, scan_cut};
pub(crate) use self::cuts::Cuts;
pub(crate) use self::job_images::{read_launch, read_unfinished_state};
pub(crate) use self::proposals::{Completion, Inbound, Proposals, StopCompletion, Successor};
