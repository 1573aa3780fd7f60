//! The jobs and the restore of format version 2.

use meshvm_protocol::{JobRecord, RunPhase};

use super::Catalog;
use super::version_3::decode_unversioned_job;
use crate::error::Result;
use crate::leader::tail::StoredRestore;
use crate::store::keys;

impl Catalog<'_> {
    /// Stores an upper bound of the restore's incarnation, so that later recoveries are known to follow the restore.
    pub(super) fn migrate_restore(&mut self) -> Result<()> {
        if let Some(stored) = StoredRestore::read(&self.reader)?.filter(|stored| stored.incarnation.is_none()) {
            let stored = StoredRestore { incarnation: Some(self.shard.ledger.incarnation), ..stored };
            self.writes.put(keys::encode_restore(), stored.encode()[..].into());
        }
        Ok(())
    }
}

/// That version released a job although programs of an HTTP launch, a retry or another run were running. Unless its
/// counts show that they have ended, such a job is `Detached`, so that the next run without a job id asks its homes.
pub(super) fn decode_job(value: &[u8]) -> Result<JobRecord> {
    let mut job = decode_unversioned_job(2, value)?;
    let has_only_its_owner =
        job.owner.is_some() && job.program.is_some() && job.retries.is_empty() && job.submission_count <= 1;
    if !has_only_its_owner && job.cached_counts.is_none() && job.retried_job.is_none() {
        job.run_phase = job.run_phase.min(RunPhase::Detached);
    }
    Ok(job)
}

#[cfg(test)]
mod tests {
    use meshvm_protocol::{
        BackupId, CatalogRequest, CatalogResponse, Incarnation, ProgramIdentity, RecoveryStep, Response, RestorePhase,
        RetryReference, ShardId,
    };

    use super::super::version_3::encode_version_2_fields;
    use super::super::{RECORD_MARKER, decide_catalog_request, decode_job};
    use super::{JobRecord, RunPhase};
    use crate::codec::encode;
    use crate::state::Shard;
    use crate::store::keys;

    #[test]
    fn restore_counts_only_the_recoveries_before_the_upgrade() {
        for expected in [Incarnation(0), Incarnation(1)] {
            let mut shard = Shard::create_without_store(ShardId::METADATA);
            shard.table.active.put(keys::encode_restore(), encode(&(BackupId(1), RestorePhase::Complete))[..].into());
            for incarnation in [expected, Incarnation(2)] {
                shard.apply_recovery_step(incarnation, RecoveryStep::DropLocks).unwrap();
                let request = CatalogRequest::GetIntactIncarnation;
                let Ok((writes, response)) =
                    decide_catalog_request(request, Default::default(), &shard, &shard.table.read())
                else {
                    panic!()
                };
                assert_eq!(
                    response,
                    Response::Catalog(CatalogResponse::Incarnation(expected)),
                    "the shard has {incarnation:?}"
                );
                shard.table.active.absorb(writes);
            }
        }
    }

    fn is_unreleased_after_upgrade(job: JobRecord) -> bool {
        let job = JobRecord { name: "a".to_owned(), run_phase: RunPhase::Released, submission_count: 1, ..job };
        let program = job.program.as_ref().map(|program| (&program.file_name, program.code_hash));
        decode_job(&[vec![RECORD_MARKER], encode_version_2_fields(&job, program)].concat()).unwrap().is_unreleased()
    }

    #[test]
    fn released_job_that_may_be_running_is_unreleased() {
        let retries = vec![RetryReference { name: "a-retry-1".to_owned(), replaced_counts: Default::default() }];
        let program = Some(ProgramIdentity { file_name: None, code_hash: 1, hash_version: 0 });
        let jobs = [
            JobRecord::default(),
            JobRecord { owner: Some(1), retries, program: program.clone(), ..Default::default() },
            JobRecord { owner: Some(1), program, ..Default::default() },
            JobRecord { cached_counts: Some(Default::default()), ..Default::default() },
            JobRecord { owner: Some(1), ..Default::default() },
        ];
        assert_eq!(jobs.map(is_unreleased_after_upgrade), [true, true, false, false, true]);
    }
}
