//! The times at which calls expire unless they have started. They are Unix times, so that they hold for any leader.

use std::num::NonZeroU64;
use std::time::Duration;

use meshvm_protocol::JobNumber;
use serde::{Deserialize, Serialize};

use super::Shard;
use crate::codec::{decode, encode};
use crate::error::Result;
use crate::store::{Key, Memtable, keys};
use crate::token::ProgramKey;

/// In microseconds since the Unix epoch.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct StartDeadline(pub NonZeroU64);

impl StartDeadline {
    pub(crate) fn new(unix_time: Duration) -> Self {
        Self(NonZeroU64::new(unix_time.as_micros().try_into().unwrap_or(u64::MAX)).unwrap_or(NonZeroU64::MIN))
    }

    pub(crate) fn has_passed(self, unix_time: Duration) -> bool {
        self <= Self::new(unix_time)
    }

    pub(crate) fn add_to_writes(self, job: JobNumber, program_id: &str, writes: &mut Memtable) {
        writes.put(keys::encode_has_start_deadlines(job), [][..].into());
        writes.put(keys::encode_start_deadline(job, program_id), encode(&self)[..].into());
    }
}

impl Shard {
    pub(crate) fn has_start_deadlines(&self, job: JobNumber) -> Result<bool> {
        Ok(self.table.read().get(&keys::encode_has_start_deadlines(job))?.is_some())
    }

    /// Returns `None` for a child, and for a program that has its result.
    pub(crate) fn find_start_deadline_key(&self, program: ProgramKey) -> Result<Option<Key>> {
        if self.ledger.find_parent(program).is_some() {
            return Ok(None);
        }
        let stored_id = self.table.read().get_inline(&keys::encode_program_id(program.serial))?;
        let launch = stored_id.map(keys::decode_program_id_value).transpose()?;
        Ok(launch.map(|(_, program_id)| keys::encode_start_deadline(program.job, program_id)))
    }

    pub(crate) fn read_start_deadline(&self, program: ProgramKey) -> Result<Option<StartDeadline>> {
        let Some(key) = self.find_start_deadline_key(program)? else { return Ok(None) };
        self.table.read().get_inline(&key)?.map(decode).transpose()
    }
}
