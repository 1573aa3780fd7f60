//! Client requests to the metadata shard, which names and numbers jobs. It is on no hop's path.

mod job_numbers;
mod retention;
mod retries;
mod submissions;
mod unreleased_jobs;
mod version_1;
mod version_2;
mod version_3;

use std::ops::ControlFlow;

use meshvm_protocol::{
    CatalogRequest, CatalogResponse, HistoryState, Incarnation, JobDefinition, JobEvent, JobNumber, JobPhase,
    JobRecord, JobSource, NAME_BYTES_MAX, RequestError, Response,
};
use twox_hash::XxHash3_128;

pub(crate) use self::job_numbers::{LeaderProcess, read_last_job};
use super::launch_queries::read_definition;
use crate::codec::{decode, encode};
use crate::error::FatalError;
use crate::leader::failure::{Failure, check_length, create_invalid_failure};
use crate::leader::tail::StoredRestore;
use crate::state::Shard;
use crate::store::keys::Space;
use crate::store::{Key, Memtable, TableReader, keys};

const PAGE_LENGTH: usize = 1000;
/// Precedes a stored `JobRecord` once for each format version after the first. A record starts with the length of its
/// name, which is never 0.
const RECORD_MARKER: u8 = 0;

/// Returns the writes that `request` makes, and the response to send once they are committed.
pub(crate) fn decide_catalog_request(
    request: CatalogRequest,
    process: LeaderProcess,
    shard: &Shard,
    reader: &TableReader<'_>,
) -> Result<(Memtable, Response), Failure> {
    let mut catalog = Catalog { process, ..Catalog::open(shard, reader)? };
    let response = match request {
        CatalogRequest::CreateJob { name, definition, created_at_ms } => {
            let job = match catalog.find_matching_job(&name, &definition)? {
                Some(job) => job,
                None => catalog.create_job(name, &definition, created_at_ms, false)?,
            };
            catalog.save_job(&job)?;
            Response::Catalog(CatalogResponse::Job(job.into()))
        }
        CatalogRequest::GetJob { name } => Response::Catalog(CatalogResponse::Job(catalog.get_job(name)?.into())),
        CatalogRequest::UpdateJob { name, event } => {
            let mut job = catalog.get_job(name)?;
            if let JobEvent::BeginLaunch { operation, .. } = &event {
                check_length("the operation id", operation.operation_id.len(), NAME_BYTES_MAX)?;
            }
            match event {
                JobEvent::Expire { retention_version, .. } if !catalog.may_expire(&job, retention_version)? => {}
                event => job.apply_event(event),
            }
            if job.phase == JobPhase::Deleted
                && let Some(busy_error) = catalog.delete_submissions(job.number)?
            {
                return Ok((catalog.writes, Response::Error(busy_error)));
            }
            catalog.save_job(&job)?;
            Response::Catalog(CatalogResponse::Job(job.into()))
        }
        CatalogRequest::ListJobs { before } => catalog.list_jobs(before)?,
        CatalogRequest::ScanJobs { start_after } => catalog.scan_jobs(&start_after)?,
        CatalogRequest::GetIntactIncarnation => {
            Response::Catalog(CatalogResponse::Incarnation(read_intact_incarnation(shard, reader)?))
        }
        CatalogRequest::GetJobSource { job } => Response::Catalog(CatalogResponse::JobSource(
            reader.get_inline(&keys::encode_job_source(job))?.map(decode).transpose()?,
        )),
        CatalogRequest::GetRetention => Response::Catalog(CatalogResponse::Retention(catalog.read_retention()?)),
        CatalogRequest::SetRetention(setting) => {
            Response::Catalog(CatalogResponse::Retention(catalog.replace_retention(setting)?))
        }
        CatalogRequest::MeasureJobAges(jobs) => {
            Response::Catalog(CatalogResponse::JobAges(catalog.measure_job_ages(&jobs)?))
        }
        CatalogRequest::Submission { job_name, request } => catalog.decide_submission_request(job_name, request)?,
    };
    Ok((catalog.writes, response))
}

/// Like `decide_catalog_request`, for `JobRequest::GetJobDefinition`.
pub(crate) fn decide_definition_request(
    job: JobNumber,
    shard: &Shard,
    reader: &TableReader<'_>,
) -> Result<(Memtable, Response), Failure> {
    Ok((Catalog::open(shard, reader)?.writes, read_definition(job, reader)?))
}

/// See `CatalogRequest::GetIntactIncarnation`. The log index names the last recovery that has restarted this shard. A backup
/// does not say which shards its recoveries have restarted, so every recovery before a restore counts too.
fn read_intact_incarnation(shard: &Shard, reader: &TableReader<'_>) -> Result<Incarnation, FatalError> {
    let restore_incarnation = StoredRestore::read(reader)?
        .map_or(Incarnation::default(), |stored| stored.incarnation.unwrap_or(shard.ledger.incarnation));
    Ok(Incarnation::from_number(shard.applied.index).max(restore_incarnation))
}

/// Decodes a record of any format version, from the store or from a backup.
pub(crate) fn decode_job(value: &[u8]) -> Result<JobRecord, FatalError> {
    match value {
        [RECORD_MARKER, RECORD_MARKER, RECORD_MARKER, record @ ..] => decode(record),
        [RECORD_MARKER, RECORD_MARKER, record @ ..] => version_3::decode_job(record),
        [RECORD_MARKER, record @ ..] => version_2::decode_job(record),
        record => version_1::decode_job(record),
    }
}

/// Fails unless `value` decodes as the catalog reads it in `space`. The other key spaces of jobs have uninterpreted bytes.
pub(crate) fn check_job_value(space: Space, value: &[u8]) -> Result<(), FatalError> {
    match space {
        Space::Catalog => decode_job(value).map(drop),
        Space::JobDefinition => decode::<JobDefinition>(value).map(drop),
        Space::JobSource => decode::<JobSource>(value).map(drop),
        Space::Submission => submissions::decode_submission(value).map(drop),
        Space::JobCounter => job_numbers::decode_counter(value).map(drop),
        Space::Retention => retention::decode_retention(value).map(drop),
        Space::CatalogMigration => decode::<version_1::Migration>(value).map(drop),
        _ => Ok(()),
    }
}

fn encode_job(job: &JobRecord) -> Vec<u8> {
    encode(&([RECORD_MARKER; JobRecord::FORMAT_VERSION as usize - 1], job))
}

/// The transaction of one request. `reader` does not see `writes`.
struct Catalog<'a> {
    shard: &'a Shard,
    reader: TableReader<'a>,
    writes: Memtable,
    process: LeaderProcess,
}

impl<'a> Catalog<'a> {
    fn open(shard: &'a Shard, reader: &'a TableReader<'_>) -> Result<Self, Failure> {
        let mut catalog =
            Self { shard, reader: reader.overlay([]), writes: Memtable::default(), process: LeaderProcess::default() };
        catalog.migrate_restore()?;
        Ok(catalog)
    }

    fn find_job(&self, name: &str) -> Result<Option<JobRecord>, Failure> {
        check_length("the job id", name.len(), NAME_BYTES_MAX)?;
        Ok(self
            .reader
            .overlay([&self.writes])
            .get_inline(&keys::encode_catalog(name))?
            .map(|value| self.load_job(value))
            .transpose()?)
    }

    /// A recovery may have lost results, so it counts as a heartbeat. That voids all counts that were read before it.
    fn load_job(&self, value: &[u8]) -> Result<JobRecord, FatalError> {
        let mut job = decode_job(value)?;
        if job.incarnation < self.shard.ledger.incarnation {
            job.incarnation = self.shard.ledger.incarnation;
            job.apply_event(JobEvent::Heartbeat);
        }
        Ok(job)
    }

    fn get_job(&self, name: String) -> Result<JobRecord, Failure> {
        self.find_job(&name)?.ok_or(Failure::Confirmed(RequestError::JobNotFound(name)))
    }

    /// Fails if the job is deleted or has another definition.
    fn find_matching_job(&self, name: &str, definition: &JobDefinition) -> Result<Option<JobRecord>, Failure> {
        match self.find_job(name)? {
            Some(job) if job.phase >= JobPhase::Deleting => Err(Failure::Confirmed(RequestError::JobDeleted)),
            Some(job) if job.is_closed_by_undo() => Err(Failure::Confirmed(RequestError::JobUndone)),
            Some(job) if job.definition_hash != XxHash3_128::oneshot(&encode(definition)) => {
                Err(Failure::Confirmed(RequestError::JobConflict(job.name)))
            }
            job => Ok(job),
        }
    }

    /// Assigns a number and stores the definition. The caller saves the record.
    fn create_job(
        &mut self,
        name: String,
        definition: &JobDefinition,
        created_at_ms: u64,
        is_colocated: bool,
    ) -> Result<JobRecord, Failure> {
        if name.is_empty() {
            return Err(create_invalid_failure("the job id is empty".to_owned()));
        }
        let number = self.assign_job_number(is_colocated)?;
        let definition_hash = self.save_definition(number, definition)?;
        Ok(JobRecord {
            name,
            number,
            definition_hash,
            created_at_ms,
            history: HistoryState::Recorded,
            incarnation: self.shard.ledger.incarnation,
            created_format_version: JobRecord::FORMAT_VERSION,
            combines: definition.combiner.is_some(),
            ..Default::default()
        })
    }

    /// Returns the hash of `definition`.
    fn save_definition(&mut self, job: JobNumber, definition: &JobDefinition) -> Result<u128, Failure> {
        for module in definition.combiner.iter().chain([&definition.module]) {
            check_length("the module", module.len(), meshvm_vm::bytecode::PROGRAM_BYTES_MAX)?;
        }
        let encoded = encode(definition);
        self.writes.put(keys::encode_job_definition(job), encoded[..].into());
        Ok(XxHash3_128::oneshot(&encoded))
    }

    fn save_job(&mut self, job: &JobRecord) -> Result<(), FatalError> {
        self.writes.put(keys::encode_catalog(&job.name), encode_job(job)[..].into());
        self.index_job(job)
    }

    /// Updates the indexes of undeleted, deleted and unreleased jobs.
    fn index_job(&mut self, job: &JobRecord) -> Result<(), FatalError> {
        let name = (job.phase != JobPhase::Deleted).then_some(job.name.as_bytes());
        self.update_index(keys::encode_undeleted_job(job.number), name)?;
        if name.is_none() {
            self.update_index(keys::encode_deleted_job(job.number), Some(job.name.as_bytes()))?;
        }
        self.index_unreleased_job(job)
    }

    /// Writes only if the presence of `key` changes.
    fn update_index(&mut self, key: Key, value: Option<&[u8]>) -> Result<(), FatalError> {
        match (self.reader.get(&key)?.is_some(), value) {
            (false, Some(value)) => self.writes.put(key, value.into()),
            (true, None) => self.writes.delete(key),
            _ => {}
        }
        Ok(())
    }

    fn read_indexed_job(&self, name: &[u8]) -> Result<JobRecord, FatalError> {
        let record = self.reader.get_inline(&keys::extend(&keys::encode_catalog(""), name))?;
        self.load_job(
            record.ok_or_else(|| FatalError::ViolatedInvariant(format!("indexed job {name:?} has no record")))?,
        )
    }

    fn scan_jobs(&self, start_after: &str) -> Result<Response, Failure> {
        check_length("the job id", start_after.len(), NAME_BYTES_MAX)?;
        let (first_key, mut jobs) = (keys::get_successor(&keys::encode_catalog(start_after)), Vec::new());
        self.reader.scan(&keys::encode_catalog(""), &first_key, |_, value| {
            jobs.push(self.load_job(value.expect_inline())?);
            Ok(limit_page(jobs.len()))
        })?;
        Ok(Response::Catalog(CatalogResponse::Jobs(jobs)))
    }

    fn list_jobs(&mut self, before: Option<JobNumber>) -> Result<Response, FatalError> {
        if self.reader.get(&keys::encode_job_counter())?.is_some()
            && let Some(busy_error) = self.index_earlier_jobs()?
        {
            return Ok(Response::Error(busy_error));
        }
        let first_key = before.map(|job| keys::get_successor(&keys::encode_undeleted_job(job)));
        let mut jobs = Vec::new();
        self.reader.scan(&keys::get_undeleted_job_prefix(), &first_key.unwrap_or_default(), |_, name| {
            jobs.push(self.read_indexed_job(name.expect_inline())?);
            Ok(limit_page(jobs.len()))
        })?;
        Ok(Response::Catalog(CatalogResponse::Jobs(jobs)))
    }
}

fn limit_page(item_count: usize) -> ControlFlow<()> {
    if item_count < PAGE_LENGTH { ControlFlow::Continue(()) } else { ControlFlow::Break(()) }
}
