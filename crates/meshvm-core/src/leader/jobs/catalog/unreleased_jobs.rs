//! The index, by program, of the jobs that may be running or interrupted.

use std::collections::BTreeMap;

use meshvm_protocol::{JobClaim, JobRecord, ProgramIdentity, SubmissionOpening};
use twox_hash::XxHash3_128;

use super::{Catalog, limit_page};
use crate::error::Result;
use crate::store::keys;

/// Indexes the jobs without a `ProgramIdentity`, which may have any program.
const UNKNOWN_PROGRAM_HASH: u128 = 0;

fn list_program_hashes(program: &ProgramIdentity) -> Vec<u128> {
    let name_hash = program.file_name.as_ref().map(|name| XxHash3_128::oneshot(name.as_bytes()));
    name_hash.into_iter().chain([program.code_hash]).collect()
}

impl Catalog<'_> {
    pub(super) fn index_unreleased_job(&mut self, job: &JobRecord) -> Result<()> {
        for program_hash in job.program.as_ref().map_or(vec![UNKNOWN_PROGRAM_HASH], list_program_hashes) {
            let key = keys::encode_unreleased_job(program_hash, &job.name);
            self.update_index(key, job.is_unreleased().then_some(&[]))?;
        }
        Ok(())
    }

    /// Returns a page of the jobs that `opening` may repeat, and that `claim` has not checked.
    pub(super) fn list_unchecked_jobs(&self, opening: &SubmissionOpening, claim: &JobClaim) -> Result<Vec<JobRecord>> {
        let mut jobs = BTreeMap::new();
        for program_hash in list_program_hashes(&opening.program).into_iter().chain([UNKNOWN_PROGRAM_HASH]) {
            let prefix = keys::encode_unreleased_job(program_hash, "");
            self.reader.scan(&prefix, &prefix, |key, _| {
                let job = self.read_indexed_job(&key[prefix.len()..])?;
                let input_hashes = job.single_input_hash.zip(opening.single_input_hash);
                if input_hashes.is_none_or(|(stored, submitted)| stored == submitted)
                    && claim.checked_jobs.binary_search(&job.get_version()).is_err()
                {
                    jobs.insert(job.number, job);
                }
                Ok(limit_page(jobs.len()))
            })?;
        }
        Ok(jobs.into_values().collect())
    }
}
