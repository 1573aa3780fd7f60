//! The retention setting, the ages of jobs, and what keeps an old job from expiring.

use std::time::Duration;

use meshvm_protocol::{JobNumber, JobPhase, JobProgressMark, JobRecord, RequestError, RetentionSetting};

use super::Catalog;
use crate::codec::{decode, decode_next, encode};
use crate::error::FatalError;
use crate::leader::failure::{Failure, create_invalid_failure};
use crate::store::keys;

pub(super) fn decode_retention(mut value: &[u8]) -> Result<RetentionSetting, FatalError> {
    let duration = decode_next(&mut value)?;
    // Format version 2 stored only the duration.
    Ok(RetentionSetting { duration, version: if value.is_empty() { 0 } else { decode(value)? } })
}

impl Catalog<'_> {
    pub(super) fn read_retention(&self) -> Result<RetentionSetting, FatalError> {
        self.reader.get_inline(&keys::encode_retention())?.map_or(Ok(Default::default()), decode_retention)
    }

    /// Stores `setting` if it is the successor of the stored one, and returns the one in effect.
    pub(super) fn replace_retention(&mut self, setting: RetentionSetting) -> Result<RetentionSetting, FatalError> {
        let stored = self.read_retention()?;
        if setting.version != stored.version + 1 {
            return Ok(stored);
        }
        self.writes.put(keys::encode_retention(), encode(&setting)[..].into());
        Ok(setting)
    }

    /// See `CatalogRequest::MeasureJobAges`. The clock is the sum of intervals of the leaders' monotonic clocks, so no job
    /// seems older than it is.
    pub(super) fn measure_job_ages(&mut self, jobs: &[(JobNumber, JobProgressMark)]) -> Result<Vec<Duration>, Failure> {
        let (job_count, job_count_max) = (jobs.len(), JobProgressMark::BATCH_LENGTH_MAX);
        if job_count > job_count_max {
            return Err(create_invalid_failure(format!("the request has {job_count} jobs, above {job_count_max}")));
        }
        let stored_time =
            self.reader.get_inline(&keys::encode_retention_clock())?.map(decode::<Duration>).transpose()?;
        let time = stored_time.unwrap_or_default() + self.process.unmeasured_time;
        self.writes.put(keys::encode_retention_clock(), encode(&time)[..].into());
        let mut ages = Vec::new();
        for &(job, mark) in jobs {
            let key = keys::encode_job_age(job);
            let stored = self.reader.get_inline(&key)?.map(decode::<(JobProgressMark, Duration)>).transpose()?;
            let start_time = stored.filter(|&(stored_mark, _)| stored_mark == mark).map(|(_, start_time)| start_time);
            if start_time.is_none() && self.reader.get(&keys::encode_undeleted_job(job))?.is_some() {
                self.writes.put(key, encode(&(mark, time))[..].into());
            }
            ages.push(start_time.map_or(Duration::ZERO, |start_time| time.saturating_sub(start_time)));
        }
        Ok(ages)
    }

    /// Checks the conditions of `JobEvent::Expire` that are not in the record of `job`.
    pub(super) fn may_expire(&self, job: &JobRecord, retention_version: Option<u64>) -> Result<bool, Failure> {
        for name in job.iter_dependent_jobs() {
            if self.get_job(name.clone())?.needs_inputs() {
                return Ok(false);
            }
        }
        Ok(retention_version.is_none() || retention_version == Some(self.read_retention()?.version))
    }

    /// Records that the results of the job `input_job_name` are inputs of `job`.
    pub(super) fn add_dependency(&mut self, job: &JobRecord, input_job_name: &str) -> Result<(), Failure> {
        let mut input_job = self.get_job(input_job_name.to_owned())?;
        // A retry is deleted with its job.
        if let Some(name) = input_job.retried_job.clone() {
            input_job = self.get_job(name)?;
        }
        if input_job.is_closed_by_undo() {
            return Err(Failure::Confirmed(RequestError::InputJobUndone(input_job.name)));
        }
        if input_job.phase >= JobPhase::Deleting || input_job.name == job.name {
            return Ok(());
        }
        for name in std::mem::replace(&mut input_job.result_consumers, vec![job.name.clone()]) {
            if name != job.name && self.get_job(name.clone())?.needs_inputs() {
                input_job.result_consumers.push(name);
            }
        }
        Ok(self.save_job(&input_job)?)
    }
}
