//! A home's counts for each job. They are in the ledger only while the job has unfinished programs there, and otherwise
//! in the table, so that finished jobs cost no memory and add nothing to a checkpoint.

use std::borrow::Cow;

use meshvm_protocol::{JobNumber, JobProgress};

use super::{HomeJob, Shard};
use crate::codec::{decode, encode};
use crate::error::Result;
use crate::store::keys;

impl Shard {
    /// False before the first launch, and from the start of the purge.
    pub(crate) fn has_job(&self, job: JobNumber) -> Result<bool> {
        Ok(self.ledger.jobs.contains_key(&job) || self.table.read().get(&keys::encode_finished_job(job))?.is_some())
    }

    /// Whether the job is closed, and any of its keys may be deleted.
    pub(crate) fn is_purged(&self, job: JobNumber) -> Result<bool> {
        Ok(self.ledger.job_flags.is_closed(job) && !self.has_job(job)?)
    }

    pub(crate) fn read_progress(&self, job: JobNumber) -> Result<JobProgress> {
        let progress = self.read_job(job)?.map(|job| job.progress.clone()).unwrap_or_default();
        Ok(JobProgress { is_abandoned: self.ledger.is_abandoned(job), ..progress })
    }

    pub(crate) fn count_results(&self, job: JobNumber) -> Result<u64> {
        Ok(self.read_job(job)?.map_or(0, |job| job.progress.finished_count()))
    }

    fn read_job(&self, job: JobNumber) -> Result<Option<Cow<'_, HomeJob>>> {
        if let Some(home_job) = self.ledger.jobs.get(&job) {
            return Ok(Some(Cow::Borrowed(home_job)));
        }
        Ok(self.table.read().get_inline(&keys::encode_finished_job(job))?.map(decode).transpose()?.map(Cow::Owned))
    }

    /// Puts `job` in the ledger, for new programs.
    pub(super) fn load_job(&mut self, job: JobNumber) -> Result<&mut HomeJob> {
        let stored_job =
            if self.ledger.jobs.contains_key(&job) { None } else { self.read_job(job)?.map(Cow::into_owned) };
        Ok(self.ledger.jobs.entry(job).or_insert(stored_job.unwrap_or_default()))
    }

    pub(super) fn unload_if_finished(&mut self, job: JobNumber) {
        let is_finished = |HomeJob { progress, .. }: &&HomeJob| progress.finished_count() == progress.launched_count;
        if let Some(home_job) = self.ledger.jobs.get(&job).filter(is_finished) {
            self.table.active.put(keys::encode_finished_job(job), encode(home_job)[..].into());
            self.ledger.jobs.remove(&job);
        }
    }

    /// A ledger of format version 1 has all jobs.
    pub(super) fn unload_finished_jobs(&mut self) {
        Vec::from_iter(self.ledger.jobs.keys().copied()).into_iter().for_each(|job| self.unload_if_finished(job));
    }

    pub(super) fn delete_job(&mut self, job: JobNumber) {
        self.ledger.jobs.remove(&job);
        self.table.active.delete(keys::encode_finished_job(job));
    }
}
