//! The jobs whose history may not match the records, so that it can be neither listed nor undone.
//!
//! The catalog does not show them: a restore has loaded only a part of their history or of their writes, or a recovery
//! has made the catalog forget their deletion. So a backup has their numbers.

use std::ops::Range;

use meshvm_protocol::{JobNumber, RequestError};
use rangemap::RangeSet;

use crate::codec::{decode, encode};
use crate::error::Result;
use crate::leader::failure::Failure;
use crate::state::Shard;
use crate::store::{Memtable, TableReader, keys};

pub(crate) fn read_marked_jobs(reader: &TableReader<'_>) -> Result<RangeSet<u64>> {
    Ok(reader.get_inline(&keys::encode_incomplete_history())?.map(decode).transpose()?.unwrap_or_default())
}

pub(crate) fn mark_incomplete_jobs(
    mut numbers: Vec<Range<u64>>,
    writes: &mut Memtable,
    reader: &TableReader<'_>,
) -> Result<()> {
    numbers.retain(|range| !range.is_empty());
    if !numbers.is_empty() {
        let mut jobs = read_marked_jobs(reader)?;
        jobs.extend(numbers);
        writes.put(keys::encode_incomplete_history(), encode(&jobs)[..].into());
    }
    Ok(())
}

/// Includes the purged jobs that precede a recovery. The catalog has the deletion of all later ones.
pub(crate) fn list_incomplete_jobs(shard: &Shard) -> Result<RangeSet<u64>> {
    let mut jobs = read_marked_jobs(&shard.table.read())?;
    jobs.extend(shard.ledger.job_flags.iter_purges());
    jobs.remove(shard.ledger.incarnation.get_first_number()..u64::MAX);
    Ok(jobs)
}

pub(super) fn refuse_incomplete_jobs(jobs: &[JobNumber], reader: &TableReader<'_>) -> Result<(), Failure> {
    let marked_jobs = read_marked_jobs(reader)?;
    if jobs.iter().any(|job| marked_jobs.contains(&job.0)) {
        let message = "the history of the job is incomplete, because its restore was abandoned or a recovery has lost \
                       its deletion or its writes; its changes cannot be listed or undone";
        return Err(Failure::Confirmed(RequestError::Invalid(message.to_owned())));
    }
    Ok(())
}
