//! The index, by program, of the jobs that may be running or interrupted.

use std::collections::BTreeMap;

use meshvm_protocol::{JobClaim, JobRecord, ProgramIdentity, SubmissionOpening};
use twox_hash::XxHash3_128;

use super::{Catalog, limit_page};
use crate::error::Result;
use crate::store::{Key, keys};

/// Indexes the jobs without a `ProgramIdentity` or with an outdated code hash, which may have any program.
const UNKNOWN_PROGRAM_HASH: u128 = 0;
/// Bounds the keys that name a latest claim. Runs that share a bucket only compare themselves with one more job.
const CLAIM_BUCKET_COUNT: u128 = 1024;

fn list_program_hashes(program: &ProgramIdentity) -> Vec<u128> {
    let name_hash = program.file_name.as_ref().map(|name| XxHash3_128::oneshot(name.as_bytes()));
    name_hash.into_iter().chain([program.code_hash]).collect()
}

fn encode_claim_key(opening: &SubmissionOpening) -> Key {
    let hash = list_program_hashes(&opening.program)[0] ^ opening.single_input_hash.map_or(0, u128::from_le_bytes);
    keys::encode_latest_claim((hash % CLAIM_BUCKET_COUNT) as u16)
}

impl Catalog<'_> {
    pub(super) fn index_unreleased_job(&mut self, job: &JobRecord) -> Result<()> {
        let is_unknown = !job.program.as_ref().is_some_and(ProgramIdentity::has_current_hash);
        let program_hashes = job.program.iter().flat_map(list_program_hashes);
        for program_hash in program_hashes.chain(is_unknown.then_some(UNKNOWN_PROGRAM_HASH)) {
            let key = keys::encode_unreleased_job(program_hash, &job.name);
            self.update_index(key, job.is_unreleased().then_some(&[]))?;
        }
        Ok(())
    }

    /// Makes every later claim of the same command check `job`, also after its release. A request that was sent before
    /// `job` existed has not, so it creates no job however late it arrives.
    pub(super) fn record_claim(&mut self, opening: &SubmissionOpening, job: &JobRecord) {
        self.writes.put(encode_claim_key(opening), job.name.as_bytes().into());
    }

    /// Returns a page of the jobs that `opening` may repeat, and that `claim` has not checked.
    pub(super) fn list_unchecked_jobs(&self, opening: &SubmissionOpening, claim: &JobClaim) -> Result<Vec<JobRecord>> {
        let is_unchecked = |job: &JobRecord| claim.checked_jobs.binary_search(&job.get_version()).is_err();
        let latest_job = self.reader.get_inline(&encode_claim_key(opening))?.map(|name| self.read_indexed_job(name));
        let mut jobs = BTreeMap::from_iter(latest_job.transpose()?.filter(is_unchecked).map(|job| (job.number, job)));
        for program_hash in list_program_hashes(&opening.program).into_iter().chain([UNKNOWN_PROGRAM_HASH]) {
            let prefix = keys::encode_unreleased_job(program_hash, "");
            self.reader.scan(&prefix, &prefix, |key, _| {
                let mut job = self.read_indexed_job(&key[prefix.len()..])?;
                if let Some(name) = &job.retried_job {
                    job = self.read_indexed_job(name.as_bytes())?;
                }
                if job.is_unreleased() && job.may_have_input(opening.single_input_hash) && is_unchecked(&job) {
                    jobs.insert(job.number, job);
                }
                Ok(limit_page(jobs.len()))
            })?;
        }
        Ok(jobs.into_values().collect())
    }
}
