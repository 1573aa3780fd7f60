//! The submissions of a job, and their blocks of program ids, which the catalog never unpacks.

use std::ops::ControlFlow;

use bytes::Bytes;
use meshvm_protocol::{
    CatalogResponse, ID_BLOCK_BYTES_MAX, IdBlock, IdList, IdUpload, JobEvent, JobNumber, JobPhase, JobRecord,
    NAME_BYTES_MAX, PARTITION_BYTES_MAX, RequestError, Response, RunPhase, Submission, SubmissionKey,
    SubmissionOpening, SubmissionRequest,
};

use super::{Catalog, PAGE_LENGTH, limit_page};
use crate::codec::{decode_next, encode};
use crate::error::{FatalError, create_progress_error};
use crate::leader::failure::{Failure, check_length, create_invalid_failure};
use crate::store::keys;
use crate::store::policy::{Purge, iter_job_prefixes};

/// The values that one request reads while it deletes them.
const DELETED_BYTES_MAX: usize = 16 << 20;
/// Above the compiler's limits on files and on parameters together.
const SOURCE_BYTES_MAX: usize = 4 << 20;

impl Catalog<'_> {
    pub(super) fn decide_submission_request(
        &mut self,
        job_name: String,
        request: SubmissionRequest,
    ) -> Result<Response, Failure> {
        match request {
            SubmissionRequest::Open(opening) => self.open_submission(job_name, &opening),
            SubmissionRequest::RecordIds(key, upload) => {
                let (mut job, mut submission) = self.get_submission(job_name, key)?;
                job.apply_event(JobEvent::LaunchHeartbeat);
                self.record_ids(&job, &mut submission, &upload)?;
                self.save_submission(job, submission)
            }
            SubmissionRequest::RecordShardLists(key, lists) => {
                let (job, mut submission) = self.get_submission(job_name, key)?;
                if submission.ids.is_none() {
                    let program_count = lists.iter().fold(0, |sum, list| list.ids.program_count.saturating_add(sum));
                    submission.ids = Some(IdList { run_id: 0, block_count: 0, program_count });
                    submission.shard_lists = lists;
                }
                self.save_submission(job, submission)
            }
            SubmissionRequest::Close { key, launched_count } => {
                let (mut job, mut submission) = self.get_submission(job_name, key)?;
                job.apply_event(JobEvent::Heartbeat);
                job.close_submission(&mut submission, launched_count);
                self.save_submission(job, submission)
            }
            SubmissionRequest::Get(key) => {
                let job = self.get_undeleted_job(job_name)?;
                Ok(Response::Catalog(CatalogResponse::Submissions(Vec::from_iter(
                    self.find_submission(job.number, key)?,
                ))))
            }
            SubmissionRequest::List { is_closed, start_after } => {
                let job = self.get_undeleted_job(job_name)?;
                Ok(Response::Catalog(CatalogResponse::Submissions(self.list_submissions(
                    job.number,
                    is_closed,
                    start_after,
                )?)))
            }
            SubmissionRequest::ReadIds { run_id, block_index } => {
                let key = keys::encode_id_block(self.get_undeleted_job(job_name)?.number, run_id, block_index);
                let block = self.reader.get_inline(&key)?;
                let block = block.ok_or_else(|| report_missing(format!("id block {block_index} of run {run_id}")))?;
                Ok(Response::Catalog(CatalogResponse::IdBlock(IdBlock(Bytes::copy_from_slice(block)))))
            }
        }
    }

    fn open_submission(&mut self, job_name: String, opening: &SubmissionOpening) -> Result<Response, Failure> {
        let get_length = |text: &Option<String>| text.as_ref().map_or(0, String::len);
        check_length("the program's file name", get_length(&opening.program.file_name), NAME_BYTES_MAX)?;
        check_length("the partition prefix", get_length(&opening.partition_prefix), PARTITION_BYTES_MAX)?;
        let existing_job = match self.find_job(&job_name)? {
            Some(job) if opening.is_job_empty && self.lacks_definition(&job)? => Some(JobRecord {
                combines: opening.definition.combiner.is_some(),
                definition_hash: self.save_definition(job.number, &opening.definition)?,
                ..job
            }),
            _ => self.find_matching_job(&job_name, &opening.definition)?,
        };
        // If the job has the claim's owner, an earlier copy of this request has succeeded.
        let claim = opening
            .claim
            .as_ref()
            .filter(|claim| existing_job.as_ref().is_none_or(|job| job.owner != Some(claim.owner)));
        if let Some(claim) = claim {
            let expected_state = (claim.previous_owner, RunPhase::Working, JobPhase::Open);
            if let Some(job) =
                existing_job.as_ref().filter(|job| (job.owner, job.run_phase, job.phase) != expected_state)
            {
                return Ok(Response::Catalog(CatalogResponse::Job(job.clone().into())));
            }
            if let Some(busy_error) = self.index_earlier_jobs()? {
                return Ok(Response::Error(busy_error));
            }
            let unchecked_jobs = self.list_unchecked_jobs(opening, claim)?;
            if !unchecked_jobs.is_empty() {
                return Ok(Response::Catalog(CatalogResponse::Jobs(unchecked_jobs)));
            }
        }
        let mut job = match existing_job {
            Some(job) => job,
            None => self.create_submitted_job(job_name, opening)?,
        };
        self.claim_retry(&mut job, opening.retry_claim.as_ref())?;
        if let Some(input_job) = &opening.input_job {
            self.add_dependency(&job, input_job)?;
        }
        if let Some(claim) = claim {
            job.owner = Some(claim.owner);
            self.record_claim(opening, &job);
        }
        let submission = self.find_submission(job.number, opening.key)?;
        if submission.is_none() && job.retried_job.is_some() && job.submission_count > 0 {
            self.discard_selection(&mut job, opening.retry_claim.as_ref())?;
        }
        if submission.is_none() && job.retried_job.is_none() && job.is_abandoned() && !opening.are_ids_launched {
            return Err(Failure::Confirmed(RequestError::JobAbandoned));
        }
        let mut submission = submission.unwrap_or_else(|| job.add_submission(opening));
        if claim.is_some() {
            job.owner_submission_index = submission.index;
        }
        if submission.is_closed {
            job.apply_event(JobEvent::Heartbeat);
        } else {
            job.apply_event(JobEvent::LaunchHeartbeat);
            job.run_phase = job.run_phase.min(RunPhase::Detached);
        }
        if let (None, Some(prefix), true) = (submission.ids, &opening.partition_prefix, opening.lacks_partitions) {
            return Err(Failure::Confirmed(RequestError::NoPartition(prefix.clone())));
        }
        if let Some(upload) = &opening.first_upload {
            self.record_ids(&job, &mut submission, upload)?;
        }
        self.save_submission(job, submission)
    }

    fn create_submitted_job(&mut self, name: String, opening: &SubmissionOpening) -> Result<JobRecord, Failure> {
        check_length("the submitter", opening.submitter.as_ref().map_or(0, String::len), NAME_BYTES_MAX)?;
        let job = self.create_job(name, &opening.definition, opening.created_at_ms, opening.is_colocated)?;
        if let Some(source) = opening.source.as_ref().map(encode) {
            check_length("the source with its parameters", source.len(), SOURCE_BYTES_MAX)?;
            self.writes.put(keys::encode_job_source(job.number), source[..].into());
        }
        let retry_claim = opening.retry_claim.as_ref().filter(|claim| claim.replaced_counts.is_some());
        Ok(JobRecord {
            program: Some(opening.program.clone()),
            submitter: opening.submitter.clone(),
            retried_job: retry_claim.map(|claim| claim.job_name.clone()),
            ..job
        })
    }

    fn record_ids(&mut self, job: &JobRecord, submission: &mut Submission, upload: &IdUpload) -> Result<(), Failure> {
        check_length("a block of program ids", upload.block.0.len(), ID_BLOCK_BYTES_MAX)?;
        let block_index = upload.list.block_count.checked_sub(1);
        let block_index = block_index.ok_or_else(|| create_invalid_failure("block_count is 0".to_owned()))?;
        if submission.ids.is_none() {
            // The recorded ids of an abandoned retry count as possibly run, and hide their earlier results.
            if job.retried_job.is_some() && job.is_abandoned() {
                return Err(Failure::Confirmed(RequestError::JobAbandoned));
            }
            self.writes
                .put(keys::encode_id_block(job.number, upload.list.run_id, block_index), upload.block.0[..].into());
            submission.ids = upload.is_last.then_some(upload.list);
        }
        Ok(())
    }

    pub(super) fn get_undeleted_job(&self, name: String) -> Result<JobRecord, Failure> {
        let job = self.get_job(name)?;
        if job.phase >= JobPhase::Deleting { Err(Failure::Confirmed(RequestError::JobDeleted)) } else { Ok(job) }
    }

    fn find_submission(&self, job: JobNumber, key: SubmissionKey) -> Result<Option<Submission>, FatalError> {
        let read_value = |is_closed| self.reader.get_inline(&keys::encode_submission(job, is_closed, key));
        read_value(false)?.or(read_value(true)?).map(decode_submission).transpose()
    }

    fn get_submission(&self, job_name: String, key: SubmissionKey) -> Result<(JobRecord, Submission), Failure> {
        let job = self.get_undeleted_job(job_name)?;
        let submission = self.find_submission(job.number, key)?;
        Ok((job, submission.ok_or_else(|| report_missing(format!("submission {:032x}", key.0)))?))
    }

    fn save_submission(&mut self, job: JobRecord, submission: Submission) -> Result<Response, Failure> {
        let encode_key = |is_closed| keys::encode_submission(job.number, is_closed, submission.key);
        if submission.is_closed {
            self.writes.delete(encode_key(false));
        }
        self.writes.put(encode_key(submission.is_closed), encode(&submission)[..].into());
        self.save_job(&job)?;
        Ok(Response::Catalog(CatalogResponse::Submission(Box::new((job, submission)))))
    }

    pub(super) fn list_submissions(
        &self,
        job: JobNumber,
        is_closed: bool,
        start_after: Option<SubmissionKey>,
    ) -> Result<Vec<Submission>, FatalError> {
        let first_key = start_after.map(|key| keys::get_successor(&keys::encode_submission(job, is_closed, key)));
        let mut submissions = Vec::new();
        self.reader.scan(
            &keys::encode_submission_prefix(job, is_closed),
            &first_key.unwrap_or_default(),
            |_, value| {
                submissions.push(decode_submission(value.expect_inline())?);
                Ok(limit_page(submissions.len()))
            },
        )?;
        Ok(submissions)
    }

    /// Deletes a bounded part of the job's definition, submissions and ids. Returns a `Busy` error if more remain.
    pub(super) fn delete_submissions(&mut self, job: JobNumber) -> Result<Option<RequestError>, FatalError> {
        let (mut byte_count, mut next_key) = (0, None);
        for prefix in iter_job_prefixes(job, Purge::CatalogPrefix) {
            self.reader.scan(&prefix, &prefix, |key, value| {
                if self.writes.len() >= PAGE_LENGTH || byte_count >= DELETED_BYTES_MAX {
                    next_key.get_or_insert_with(|| key.to_vec());
                    return Ok(ControlFlow::Break(()));
                }
                byte_count += value.expect_inline().len();
                self.writes.delete(key.into());
                Ok(ControlFlow::Continue(()))
            })?;
        }
        Ok(next_key.map(|key| create_progress_error("the job's submissions are being deleted".to_owned(), key)))
    }
}

/// A submission of an earlier format version ends before `shard_lists`. The appended byte is the encoding of an empty one.
pub(super) fn decode_submission(value: &[u8]) -> Result<Submission, FatalError> {
    decode_next(&mut &[value, &[0]].concat()[..])
}

fn report_missing(description: String) -> Failure {
    Failure::Confirmed(RequestError::Invalid(format!("the job has no {description}")))
}
