//! Claims of unnamed runs and requests of restores that arrive after their command has ended and was repeated.

use std::time::Duration;

use futures::future::try_join_all;
use meshvm_protocol::{
    BackupId, CatalogRequest, CatalogResponse, IdBlock, IdList, IdUpload, JobClaim, JobEvent, JobPhase,
    OperationRequest, OperationResponse, ProgramIdentity, Record, RecordQuery, RecordRequest, RecordResponse,
    RequestError, Response, RestorePhase, RestoreRequest, RestoreRun, RestoreScope, RunPhase, ShardId, ShardRequest,
    SubmissionKey, SubmissionOpening, SubmissionRequest,
};
use rand::Rng;

use super::records::Line;
use super::{Context, reject_response};
use crate::violation::require;
use crate::workload::encode_document;
use crate::{Scenario, Violation};

const ROUND_INTERVAL_MAX: Duration = Duration::from_secs(1);
const BACKUP: BackupId = BackupId(1);
const RESTORED_PARTITION: &str = "restored";

fn build_restored_record(value: &str) -> Record {
    Record { partition: RESTORED_PARTITION.to_owned(), key: "key".to_owned(), value: encode_document(&value) }
}

impl Context {
    /// Runs rounds until the faults end.
    pub(super) async fn send_late_claims(&self, scenario: &Scenario) -> Result<(), Violation> {
        for round_index in self.iter_rounds(scenario, scenario.has_late_requests) {
            let job_id = self.repeat_unnamed_run(scenario, round_index).await?;
            self.history.borrow_mut().unclaimed_jobs.push(job_id);
            self.sleep_randomly(ROUND_INTERVAL_MAX).await;
            self.check_unclaimed_jobs().await?;
        }
        Ok(())
    }

    /// Repeats an interrupted restore, writes the restored record, and then delivers every request of the run again.
    pub(crate) async fn check_late_requests(&self) -> Result<(), Violation> {
        let shard = self.copy_latest_map().locate_partition(RESTORED_PARTITION);
        let records = vec![build_restored_record("restored")];
        for number in [1, 2] {
            let run = RestoreRun { number, scope: RestoreScope::Records };
            self.advance_restore(run, RestorePhase::Loading).await?;
            let interrupted_id = self.open_restore_import(shard).await?;
            self.import_batch(self.open_restore_import(shard).await?, 0, records.clone()).await?;
            let (import_id, records) = (interrupted_id, records.clone());
            self.delay_request(
                shard,
                &ShardRequest::Records(RecordRequest::Import {
                    import_id,
                    batch_index: 0,
                    known_index: u64::MAX,
                    records,
                }),
            );
            self.advance_restore(run, RestorePhase::Launching).await?;
            self.advance_restore(run, RestorePhase::Complete).await?;
        }
        let expected = vec![build_restored_record("later")];
        self.import_lines(&[Line {
            partition: RESTORED_PARTITION.to_owned(),
            key: "key".to_owned(),
            value: "later".into(),
        }])
        .await?;
        self.replay_requests().await;
        let records = self.read_records(RecordQuery::for_partition(RESTORED_PARTITION, "", None, None)).await?;
        require!(records == expected, LateRequestsAreHarmless, "the restored partition has {records:?}");
        for shard in self.copy_latest_map().iter_serving_shards() {
            let response = self
                .call_shard(
                    shard,
                    ShardRequest::Operations(OperationRequest::Restore(BACKUP, RestoreRequest::GetStatus)),
                )
                .await;
            let is_complete = matches!(&response, Response::Operations(OperationResponse::RestoreStatus(status)) if !status.is_incomplete);
            require!(is_complete, LateRequestsAreHarmless, "shard {shard} has {response:?} after the last restore");
        }
        self.check_settings().await?;
        self.check_unclaimed_jobs().await
    }

    async fn check_unclaimed_jobs(&self) -> Result<(), Violation> {
        let unclaimed_jobs = self.history.borrow().unclaimed_jobs.clone();
        let lookups = unclaimed_jobs.iter().map(async |name| {
            let response = self
                .call_shard(ShardId::METADATA, ShardRequest::Catalog(CatalogRequest::GetJob { name: name.clone() }))
                .await;
            let is_absent = matches!(response, Response::Error(RequestError::JobNotFound(_)));
            require!(is_absent, LateRequestsAreHarmless, "a run that failed before its repeat has {response:?}");
            Ok(())
        });
        try_join_all(lookups).await.map(drop)
    }

    /// A run fails before its claim arrives, and its repeat succeeds. Returns the name of the first run's job.
    async fn repeat_unnamed_run(&self, scenario: &Scenario, round_index: u32) -> Result<String, Violation> {
        let (owner, key) = (self.get_scheduler().random.random(), SubmissionKey(0));
        let list = IdList { run_id: owner, block_count: 1, program_count: 0 };
        let build_request = |job_name: &str, checked_jobs: &[_]| {
            let opening = SubmissionOpening {
                definition: scenario.jobs[0].build_definition(),
                is_job_empty: false,
                are_ids_launched: false,
                program: ProgramIdentity { file_name: None, code_hash: 1, hash_version: ProgramIdentity::HASH_VERSION },
                created_at_ms: 0,
                key,
                partition_prefix: None,
                lacks_partitions: false,
                is_colocated: false,
                single_input_hash: None,
                first_upload: Some(IdUpload { list, block: IdBlock::pack(&[] as &[&str]), is_last: true }),
                claim: Some(JobClaim { owner, checked_jobs: checked_jobs.to_vec(), previous_owner: None }),
                source: None,
                submitter: None,
                retry_claim: None,
                input_job: None,
            };
            ShardRequest::Catalog(CatalogRequest::Submission {
                job_name: job_name.to_owned(),
                request: SubmissionRequest::Open(opening.into()),
            })
        };
        let (failed_name, name) = (format!("failed{round_index}"), format!("repeat{round_index}"));
        let mut checked_jobs = Vec::new();
        loop {
            match self.call_shard(ShardId::METADATA, build_request(&name, &checked_jobs)).await {
                Response::Catalog(CatalogResponse::Jobs(jobs)) => {
                    checked_jobs.extend(jobs.iter().map(|job| job.get_version()))
                }
                Response::Catalog(CatalogResponse::Submission(_)) => break,
                response => return Err(reject_response("Open", &response)),
            }
            checked_jobs.sort();
        }
        let request = SubmissionRequest::Close { key, launched_count: None };
        self.call_shard(
            ShardId::METADATA,
            ShardRequest::Catalog(CatalogRequest::Submission { job_name: name.clone(), request }),
        )
        .await;
        let release = JobEvent::AdvanceRun { owner: Some(owner), phase: RunPhase::Released };
        for event in [release, JobEvent::Advance(JobPhase::Deleting), JobEvent::Advance(JobPhase::Deleted)] {
            match self
                .call_shard(
                    ShardId::METADATA,
                    ShardRequest::Catalog(CatalogRequest::UpdateJob { name: name.clone(), event }),
                )
                .await
            {
                Response::Catalog(CatalogResponse::Job(job)) if !job.is_unreleased() => {}
                response => return Err(reject_response("UpdateJob", &response)),
            }
        }
        self.delay_request(ShardId::METADATA, &build_request(&failed_name, &checked_jobs));
        Ok(failed_name)
    }

    async fn advance_restore(&self, run: RestoreRun, phase: RestorePhase) -> Result<(), Violation> {
        for shard in self.copy_latest_map().iter_serving_shards() {
            let request =
                ShardRequest::Operations(OperationRequest::Restore(BACKUP, RestoreRequest::Advance(run, phase)));
            let response = self.call_shard(shard, request).await;
            require!(response == Response::Done, ResponsesAreValid, "{phase:?} of {run:?} got {response:?}");
        }
        Ok(())
    }

    async fn open_restore_import(&self, shard: ShardId) -> Result<u128, Violation> {
        let nonce = self.get_scheduler().random.random();
        match self
            .call_shard(
                shard,
                ShardRequest::Operations(OperationRequest::Restore(BACKUP, RestoreRequest::OpenImport { nonce })),
            )
            .await
        {
            Response::Records(RecordResponse::ImportOpened { import_id }) => Ok(import_id),
            response => Err(reject_response("OpenImport", &response)),
        }
    }
}
