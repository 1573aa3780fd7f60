//! Atomic programs: `participant` and `waiters` at the data, `coordinator` at the home.

mod coordinator;
mod participant;
mod waiters;

use std::collections::VecDeque;

pub(crate) use self::coordinator::{AttemptResult, Coordinator};
use self::participant::Release;
pub(crate) use self::participant::create_size_error;
use self::waiters::Waiters;
use crate::locks::LockTable;

/// The locks on a shard's records, and the stops that wait for them.
#[derive(Default)]
pub(crate) struct Participant {
    pub locks: LockTable,
    waiters: Waiters,
    /// The ends of attempts that this shard has learned of, and not yet proposed.
    releases: VecDeque<Release>,
    /// Reused for encoding each footprint's writes.
    write_buffer: Vec<u8>,
}
