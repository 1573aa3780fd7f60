//! Client requests to the metadata shard, which names and numbers jobs. It is on no hop's path.

use std::ops::ControlFlow;

use meshvm_protocol::{JobNumber, JobPhase, JobRecord, NAME_BYTES_MAX, RequestError, Response, ShardRequest};
use twox_hash::XxHash3_128;

use super::failure::{Failure, check_length, create_invalid_failure};
use crate::codec::{decode, encode};
use crate::error::FatalError;
use crate::state::Shard;
use crate::store::{Memtable, TableReader, keys};

const PAGE_LENGTH: usize = 1000;

/// Returns the writes that `request` makes, and the response to send once they are committed.
pub(super) fn decide_request(
    request: ShardRequest,
    shard: &Shard,
    reader: &TableReader<'_>,
) -> Result<(Memtable, Response), Failure> {
    let mut writes = Memtable::default();
    let response = match request {
        ShardRequest::CreateJob { name, definition, fingerprint, created_at_ms } => {
            let definition_hash = XxHash3_128::oneshot(&encode(&definition));
            Response::Job(match find_job(&name, reader)? {
                Some(job) if job.phase >= JobPhase::Deleting => {
                    return Err(Failure::Confirmed(RequestError::JobDeleted));
                }
                Some(job) if job.definition_hash != definition_hash => {
                    return Err(Failure::Confirmed(RequestError::JobConflict(name)));
                }
                Some(job) => job,
                None => {
                    let number = JobNumber(1 + read_last_job(shard, reader)?.0);
                    writes.put(keys::encode_job_counter(), encode(&number)[..].into());
                    let job = JobRecord {
                        name,
                        number,
                        phase: JobPhase::Open,
                        definition_hash,
                        fingerprint,
                        created_at_ms,
                        program_count: None,
                        is_released: false,
                        heartbeat_count: 0,
                        owner: 0,
                    };
                    save_job(job, &mut writes)
                }
            })
        }
        ShardRequest::GetJob { name } => Response::Job(get_job(name, reader)?),
        ShardRequest::UpdateJob { name, event } => {
            let mut job = get_job(name, reader)?;
            job.apply_event(event);
            Response::Job(save_job(job, &mut writes))
        }
        ShardRequest::ListJobs { start_after, fingerprint } => {
            Response::Jobs(list_jobs(start_after, fingerprint, reader)?)
        }
        _ => return Err(create_invalid_failure("the metadata shard holds only the job catalog".to_owned())),
    };
    Ok((writes, response))
}

/// Returns the highest job number that the metadata shard may have assigned.
pub(crate) fn read_last_job(shard: &Shard, reader: &TableReader<'_>) -> Result<JobNumber, FatalError> {
    let counter = reader.get_inline(&keys::encode_job_counter())?.map_or(Ok(0), decode)?;
    Ok(JobNumber(shard.ledger.incarnation.get_first_number().max(counter)))
}

fn find_job(name: &str, reader: &TableReader<'_>) -> Result<Option<JobRecord>, Failure> {
    check_length("the job id", name.len(), NAME_BYTES_MAX)?;
    Ok(reader.get_inline(&keys::encode_catalog(name))?.map(decode).transpose()?)
}

fn get_job(name: String, reader: &TableReader<'_>) -> Result<JobRecord, Failure> {
    find_job(&name, reader)?.ok_or(Failure::Confirmed(RequestError::JobNotFound(name)))
}

fn save_job(job: JobRecord, writes: &mut Memtable) -> JobRecord {
    writes.put(keys::encode_catalog(&job.name), encode(&job)[..].into());
    match job.fingerprint.map(|fingerprint| keys::encode_fingerprint(fingerprint, &job.name)) {
        Some(key) if job.is_resumable() => writes.put(key, [][..].into()),
        Some(key) => writes.delete(key),
        None => {}
    }
    job
}

fn list_jobs(
    start_after: Option<String>,
    fingerprint: Option<u128>,
    reader: &TableReader<'_>,
) -> Result<Vec<JobRecord>, Failure> {
    check_length("the job id", start_after.as_ref().map_or(0, String::len), NAME_BYTES_MAX)?;
    let prefix =
        fingerprint.map_or_else(|| keys::encode_catalog(""), |fingerprint| keys::encode_fingerprint(fingerprint, ""));
    let first_key = start_after.map(|name| keys::get_successor(&keys::extend(&prefix, name.as_bytes())));
    let mut jobs = Vec::new();
    reader.scan(&prefix, &first_key.unwrap_or_default(), |key, _| {
        let record = reader.get_inline(&keys::extend(&keys::encode_catalog(""), &key[prefix.len()..]))?;
        let job: JobRecord = decode(record.ok_or_else(|| FatalError::Corrupt(format!("no job for key {key:?}")))?)?;
        if job.phase != JobPhase::Deleted {
            jobs.push(job);
        }
        Ok(if jobs.len() < PAGE_LENGTH { ControlFlow::Continue(()) } else { ControlFlow::Break(()) })
    })?;
    Ok(jobs)
}
