//! Links a retry to the job whose programs it launches again, so that no two retries take the same result.

use meshvm_protocol::{JobEvent, JobRecord, RETRY_COUNT_MAX, RequestError, RetryClaim, RetryReference, RunPhase};

use super::{Catalog, read_intact_incarnation};
use crate::leader::failure::Failure;
use crate::store::keys;

impl Catalog<'_> {
    /// Checks and records the `claim` with which a submission of `retry` is opened.
    pub(super) fn claim_retry(&mut self, retry: &mut JobRecord, claim: Option<&RetryClaim>) -> Result<(), Failure> {
        let refuse = |message: String| Err(Failure::Confirmed(RequestError::Invalid(message)));
        let linked_job = claim.filter(|claim| claim.replaced_counts.is_some()).map(|claim| &claim.job_name);
        match &retry.retried_job {
            retried_job if retried_job.as_ref() == linked_job => {}
            Some(name) => {
                return refuse(format!("{:?} is a retry of job {name:?}; use `meshvm job retry`", retry.name));
            }
            None => return Err(Failure::Confirmed(RequestError::JobConflict(retry.name.clone()))),
        }
        let Some(claim) = claim else { return Ok(()) };
        // `earlier_retry_count` does not show a retry that the catalog has had and lost since the selection.
        if claim.incarnation < read_intact_incarnation(self.shard, &self.reader)? {
            let name = &claim.job_name;
            return refuse(format!(
                "a recovery may have lost another retry of job {name:?} meanwhile; repeat the command"
            ));
        }
        let mut job = self.get_undeleted_job(claim.job_name.clone())?;
        job.apply_event(JobEvent::Heartbeat);
        job.run_phase = job.run_phase.min(RunPhase::Detached);
        if linked_job.is_some() {
            retry.schedule.advance_to(job.schedule);
        }
        if !retry.retried_numbers.contains(&job.number) {
            retry.retried_numbers.push(job.number);
        }
        if claim.has_partial_writes && !retry.writing_predecessors.contains(&job.name) {
            retry.writing_predecessors.push(job.name.clone());
        }
        if job.is_closed_by_undo() {
            return Err(Failure::Confirmed(RequestError::JobUndone));
        } else if job.retries.iter().any(|link| link.name == retry.name) {
            return Ok(self.save_job(&job)?);
        } else if job.retries.len() != claim.earlier_retry_count {
            return refuse(format!("another retry of job {:?} has started meanwhile; repeat the command", job.name));
        }
        match (claim.replaced_counts.clone(), &job.separate_retry) {
            (None, None) => job.separate_retry = Some(retry.name.clone()),
            (None, Some(name)) if *name == retry.name => {}
            (_, Some(name)) => {
                return refuse(format!(
                    "--retry-failed has launched the unsuccessful programs of job {:?} again as job {name:?}, and \
                     another retry would run them twice; resume that job with --job-id, or retry that job instead",
                    job.name
                ));
            }
            (Some(_), None) if job.retries.len() >= RETRY_COUNT_MAX => {
                return refuse(format!("job {:?} has {RETRY_COUNT_MAX} retries, which is the limit", job.name));
            }
            (Some(replaced_counts), None) => {
                job.retries.push(RetryReference { name: retry.name.clone(), replaced_counts })
            }
        }
        Ok(self.save_job(&job)?)
    }

    /// Lets `retry` select other programs, whose results `claim` counts, unless it has recorded its ids. Until then it
    /// has launched nothing, and without its submission the earlier run can record no more.
    pub(super) fn discard_selection(
        &mut self,
        retry: &mut JobRecord,
        claim: Option<&RetryClaim>,
    ) -> Result<(), Failure> {
        let Some(RetryClaim { job_name, replaced_counts: Some(replaced_counts), .. }) = claim else { return Ok(()) };
        let mut job = self.get_undeleted_job(job_name.clone())?;
        let submission = self.list_submissions(retry.number, false, None)?.pop();
        let submission = submission.filter(|submission| submission.ids.is_none() && retry.submission_count == 1);
        let (Some(submission), Some(link)) =
            (submission, job.retries.last_mut().filter(|link| link.name == retry.name))
        else {
            let message =
                format!("another run has resumed the retry of job {job_name:?} meanwhile; repeat the command");
            return Err(Failure::Confirmed(RequestError::Invalid(message)));
        };
        link.replaced_counts = replaced_counts.clone();
        self.writes.delete(keys::encode_submission(retry.number, false, submission.key));
        (retry.submission_count, retry.open_submission_count) = (0, 0);
        Ok(self.save_job(&job)?)
    }
}
