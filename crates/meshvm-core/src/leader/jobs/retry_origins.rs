//! A data shard's record of which job each retry belongs to (see `meshvm_protocol::RetryOrigin`).
//!
//! An origin precedes all writes of its retry in the shard's log, and a recovery keeps a prefix of that log.

use std::ops::ControlFlow;

use meshvm_protocol::{Incarnation, JobNumber, JobResponse, RestoreScope, RetryOrigin};

use crate::codec::{decode, encode};
use crate::error::Result;
use crate::leader::failure::{Failure, check_length};
use crate::leader::history::list_incomplete_jobs;
use crate::leader::tail::{REQUEST_BYTES_MAX, StoredRestore, Tail, read_span};
use crate::state::Shard;
use crate::store::{Memtable, TableReader, keys};

/// Returns the writes that store `origins`.
pub(crate) fn store_retry_origins(origins: &[RetryOrigin], tail: &Tail) -> Result<Memtable, Failure> {
    let mut writes = Memtable::default();
    for origin @ &RetryOrigin { retry, retry_of, is_separate } in origins {
        for (job, other_job) in [(retry_of, retry)].into_iter().chain(is_separate.then_some((retry, retry_of))) {
            // Nothing would remove the key after the purge.
            if !tail.get_job_flags().has_purge(job) {
                writes.put(keys::encode_retry_origin(job, other_job), encode(origin)[..].into());
            }
        }
    }
    check_length("the batch of retry origins", writes.memory_bytes(), REQUEST_BYTES_MAX)?;
    Ok(writes)
}

/// See `JobRequest::ListRetryOrigins`.
pub(crate) fn list_retry_origins(
    job: Option<JobNumber>,
    shard: &Shard,
    reader: &TableReader<'_>,
) -> Result<Vec<RetryOrigin>> {
    let (jobs_without_history, mut origins) = (list_incomplete_jobs(shard)?, Vec::new());
    for origin in read_origins(job, reader)? {
        // A separate retry passes the programs on to its own retries, which may have written instead.
        if origin.is_separate
            || read_span(origin.retry, reader)?.is_some()
            || jobs_without_history.contains(&origin.retry.0)
        {
            origins.push(origin);
        }
    }
    Ok(origins)
}

/// See `JobRequest::ListAllRetryOrigins`.
pub(crate) fn list_all_retry_origins(
    job: Option<JobNumber>,
    shard: &Shard,
    reader: &TableReader<'_>,
) -> Result<JobResponse> {
    // The log index names the last recovery that has restarted this shard. A backup of jobs does not say which shards its
    // recoveries have restarted, so all of those count.
    let restore_incarnation = StoredRestore::read(reader)?
        .filter(|stored| stored.run.scope == RestoreScope::RecordsAndJobs)
        .map_or(Incarnation::default(), |stored| stored.incarnation.unwrap_or(shard.ledger.incarnation));
    let intact_incarnation = Incarnation::from_number(shard.applied.index).max(restore_incarnation);
    Ok(JobResponse::AllRetryOrigins { origins: read_origins(job, reader)?, intact_incarnation })
}

fn read_origins(job: Option<JobNumber>, reader: &TableReader<'_>) -> Result<Vec<RetryOrigin>> {
    let (prefix, mut origins) =
        (job.map_or_else(keys::get_retry_origin_prefix, keys::encode_retry_origin_prefix), Vec::new());
    reader.scan(&prefix, &[], |_, value| {
        origins.push(decode(value.expect_inline())?);
        Ok(ControlFlow::Continue(()))
    })?;
    Ok(origins)
}
