//! Jobs of earlier releases. Those of format version 1 have no submissions and no program identity.

use meshvm_protocol::{JobNumber, JobPhase, JobRecord, ProgramIdentity, RequestError, RunPhase};
use serde::{Deserialize, Serialize};

use super::{Catalog, PAGE_LENGTH, RECORD_MARKER, limit_page};
use crate::codec::{decode, encode};
use crate::error::{Result, create_progress_error};
use crate::store::keys;

#[derive(Deserialize)]
struct StoredJob {
    name: String,
    number: JobNumber,
    phase: JobPhase,
    definition_hash: u128,
    /// Present if the job was created without a job id.
    fingerprint: Option<u128>,
    created_at_ms: u64,
    program_count: Option<u64>,
    is_released: bool,
    heartbeat_count: u64,
    owner: u64,
}

pub(super) fn decode_job(value: &[u8]) -> Result<JobRecord> {
    let job: StoredJob = decode(value)?;
    Ok(JobRecord {
        name: job.name,
        number: job.number,
        phase: job.phase,
        definition_hash: job.definition_hash,
        created_at_ms: job.created_at_ms,
        program_count: job.program_count,
        // That version also released a detached job whose programs were running.
        run_phase: if job.is_released { RunPhase::Detached } else { RunPhase::Working },
        heartbeat_count: job.heartbeat_count,
        owner: job.fingerprint.map(|_| job.owner),
        created_format_version: 1,
        had_writes: Some(true),
        ..Default::default()
    })
}

#[derive(Default, Serialize, Deserialize)]
pub(super) struct Migration {
    next_key: Vec<u8>,
    scanned_count: usize,
    is_complete: bool,
}

impl Catalog<'_> {
    /// Whether only the homes can know the definition of `job`.
    pub(super) fn lacks_definition(&self, job: &JobRecord) -> Result<bool> {
        let is_stored = self.reader.get(&keys::encode_job_definition(job.number))?.is_some();
        Ok(!is_stored && job.submission_count == 0 && job.phase < JobPhase::Deleting)
    }

    /// Adds a page of these jobs to the index of unreleased jobs. Returns a `Busy` error unless `reader` already shows
    /// the complete index.
    pub(super) fn index_earlier_jobs(&mut self) -> Result<Option<RequestError>> {
        let migration_key = keys::extend(&keys::encode_catalog_migration(), &[ProgramIdentity::HASH_VERSION]);
        let stored = self.reader.get_inline(&migration_key)?;
        let mut migration: Migration = stored.map(decode).transpose()?.unwrap_or_default();
        if migration.is_complete {
            return Ok(None);
        }
        let mut page = Vec::new();
        self.reader.scan(&keys::encode_catalog(""), &migration.next_key, |key, value| {
            page.push((key.to_vec(), value.expect_inline().to_vec()));
            Ok(limit_page(page.len()))
        })?;
        for (key, value) in &page {
            migration.next_key = keys::get_successor(key).to_vec();
            if value.first() != Some(&RECORD_MARKER) {
                let StoredJob { name, fingerprint, .. } = decode(value)?;
                if let Some(fingerprint) = fingerprint {
                    self.writes.delete(keys::encode_fingerprint(fingerprint, &name));
                }
            }
            self.index_job(&super::decode_job(value)?)?;
        }
        migration.scanned_count += page.len();
        migration.is_complete = page.len() < PAGE_LENGTH;
        let must_retry = !(migration.is_complete && self.writes.is_empty());
        self.writes.put(migration_key, encode(&migration)[..].into());
        let job_count = migration.scanned_count;
        Ok(must_retry.then(|| create_progress_error(format!("{job_count} jobs are indexed so far"), job_count)))
    }
}

#[test]
fn job_that_was_released_at_the_end_of_its_launch_is_unreleased() {
    for fingerprint in [None, Some(1_u128)] {
        let stored = ("a", JobNumber(1), JobPhase::Open, 0_u128, fingerprint, 0_u64, Some(5_u64), true, 0_u64, 7_u64);
        assert_eq!(decode_job(&encode(&stored)).unwrap().run_phase, RunPhase::Detached);
    }
}
