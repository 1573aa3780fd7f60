//! Requests of a failed run without a job id that arrive after its repeat.

use meshvm_protocol::{
    CatalogRequest, JobClaim, JobDefinition, ShardId, ShardRequest, SubmissionKey, SubmissionOpening, SubmissionRequest,
};

use super::connect_client;
use crate::{COUNTER_SOURCE, list_job_ids, run_job, start_cluster};

#[test]
fn claim_from_before_a_finished_repeat_creates_no_job() {
    let cluster = start_cluster(&[2]);
    let (runtime, client) = connect_client(&cluster);
    let mut checked_jobs = Vec::new();
    for expected_count in [1, 2] {
        run_job(&cluster, "").assert_success();
        let job = runtime.block_on(client.list_job_records()).unwrap().pop().unwrap();
        let (module, (budget, placement, max_attempts)) =
            (meshvm_compiler::compile(COUNTER_SOURCE).unwrap().into(), Default::default());
        let opening = SubmissionOpening {
            definition: JobDefinition { module, budget, placement, max_attempts, combiner: None },
            program: job.program.clone().unwrap(),
            claim: Some(JobClaim { owner: 1, checked_jobs: checked_jobs.clone(), previous_owner: None }),
            created_at_ms: job.created_at_ms,
            key: SubmissionKey(1),
            partition_prefix: None,
            single_input_hash: None,
            is_job_empty: false,
            are_ids_launched: false,
            first_upload: None,
            lacks_partitions: false,
            is_colocated: false,
            source: None,
            submitter: None,
            input_job: None,
            retry_claim: None,
        };
        let request = ShardRequest::Catalog(CatalogRequest::Submission {
            job_name: "late".to_owned(),
            request: SubmissionRequest::Open(opening.into()),
        });
        runtime.block_on(client.send_request(ShardId::METADATA, request)).unwrap();
        assert_eq!(list_job_ids(&cluster).len(), expected_count);
        checked_jobs.push(job.get_version());
    }
}
