//! What a shard stores of its last restore, and what it refuses until that is complete.

use std::ops::ControlFlow;

use meshvm_protocol::{
    BackupId, CatalogRequest, Incarnation, JobEvent, JobNumber, RequestError, RestorePhase, RestoreRun, RestoreScope,
    ShardId, SubmissionRequest, SuspendedState,
};
use rustc_hash::FxHashSet;

use crate::codec::{decode, decode_next, encode};
use crate::error::Result;
use crate::leader::failure::Failure;
use crate::state::Shard;
use crate::store::{TableReader, keys};

#[derive(Clone, Copy)]
pub(crate) struct StoredRestore {
    pub backup: BackupId,
    pub phase: RestorePhase,
    pub run: RestoreRun,
    /// That of the shard when it entered `phase`, or at the upgrade from format version 2, which did not store it.
    pub incarnation: Option<Incarnation>,
}

impl StoredRestore {
    pub(crate) fn read(reader: &TableReader<'_>) -> Result<Option<Self>> {
        let Some(mut stored) = reader.get_inline(&keys::encode_restore())? else { return Ok(None) };
        let (backup, phase) = decode_next(&mut stored)?;
        let run = if stored.is_empty() { RestoreRun::default() } else { decode_next(&mut stored)? };
        let incarnation = if stored.is_empty() { None } else { Some(decode(stored)?) };
        Ok(Some(Self { backup, phase, run, incarnation }))
    }

    pub(crate) fn encode(self) -> Vec<u8> {
        let mut encoded = encode(&(self.backup, self.phase, self.run));
        encoded.extend(self.incarnation.iter().flat_map(encode));
        encoded
    }

    /// For the metadata shard. In format version 2, data shards end in `RestorePhase::Launching`.
    pub(crate) fn is_incomplete(self) -> bool {
        self.phase < RestorePhase::Complete
    }

    pub(crate) fn is_incomplete_on(self, shard: ShardId) -> bool {
        if shard == ShardId::METADATA || self.run.number > 0 { self.is_incomplete() } else { self.is_loading() }
    }

    pub(crate) fn is_loading(self) -> bool {
        self.phase == RestorePhase::Loading
    }

    pub(crate) fn is_loading_jobs(self) -> bool {
        self.is_loading() && self.run.scope == RestoreScope::RecordsAndJobs
    }

    /// Another shard may still accept loads in `RestorePhase::Launching`. That is harmless in a restore of jobs, because
    /// no other client knows a job number.
    pub(crate) fn excludes_launches(self) -> bool {
        self.is_loading() || (self.is_incomplete() && self.run.scope == RestoreScope::Records)
    }

    /// A restore of only records waits for programs and leaves the catalog intact, so jobs can still be read and ended.
    pub(crate) fn check_catalog_request(reader: &TableReader<'_>, request: &CatalogRequest) -> Result<(), Failure> {
        let reads_or_ends_job = match request {
            CatalogRequest::GetJob { .. }
            | CatalogRequest::ListJobs { .. }
            | CatalogRequest::ScanJobs { .. }
            | CatalogRequest::GetIntactIncarnation
            | CatalogRequest::GetJobSource { .. } => true,
            CatalogRequest::UpdateJob { event, .. } => !matches!(
                event,
                JobEvent::AcceptCalls | JobEvent::FinishUndo { .. } | JobEvent::BeginUndo(_) | JobEvent::Expire { .. }
            ),
            CatalogRequest::Submission { request, .. } => !matches!(request, SubmissionRequest::Open(_)),
            _ => false,
        };
        if reads_or_ends_job {
            Self::check_job_read(reader)
        } else {
            refuse_during_restore(reader, StoredRestore::is_incomplete)
        }
    }

    pub(crate) fn check_job_read(reader: &TableReader<'_>) -> Result<(), Failure> {
        refuse_during_restore(reader, |stored| stored.is_incomplete() && stored.run.scope != RestoreScope::Records)
    }
}

pub(crate) fn refuse_during_restore(
    reader: &TableReader<'_>,
    is_refused: fn(StoredRestore) -> bool,
) -> Result<(), Failure> {
    if StoredRestore::read(reader)?.is_some_and(is_refused) {
        return Err(Failure::Confirmed(RequestError::RestoreIncomplete));
    }
    Ok(())
}

/// The jobs that may have restored states on this shard. It saves the launches of all others two reads.
pub(crate) struct ResumedJobs(FxHashSet<JobNumber>);

impl ResumedJobs {
    pub(super) fn load(shard: &Shard) -> Result<Self> {
        let mut jobs = FxHashSet::default();
        shard.table.read().scan(&keys::get_restored_state_prefix(), &[], |key, _| {
            jobs.insert(JobNumber(keys::decode_first_number(key)?));
            Ok(ControlFlow::Continue(()))
        })?;
        Ok(Self(jobs))
    }

    pub(crate) fn contains(&self, job: JobNumber) -> bool {
        self.0.contains(&job)
    }

    pub(crate) fn insert(&mut self, job: JobNumber) {
        self.0.insert(job);
    }
}

pub(super) fn read_restored_state(
    job: JobNumber,
    program_id: &str,
    reader: &TableReader<'_>,
) -> Result<Option<SuspendedState>> {
    reader.get_inline(&keys::encode_restored_state(job, program_id))?.map(decode).transpose()
}
