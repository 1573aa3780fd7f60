//! A rollback or a recovery loses a job, a retry, a result or rows of which a client still knows.

use meshvm_protocol::{
    BackupId, Call, CatalogRequest, CatalogResponse, Incarnation, JobDefinition, JobNumber, JobRequest, JobResponse,
    LaunchedProgram, OperationRequest, RecordRequest, RequestError, RestorePhase, RestoreRequest, RestoreRun,
    RestoreScope, RestoredResult, RetryOrigin, Status,
};

use super::overrides::recover_shard;
use super::requests::JOB;
use super::*;

const HOME: ShardId = ShardId(1);

impl Cluster {
    fn build_call(&self, job: JobNumber) -> Call {
        let launch = self.build_launch(HOME, "def main(value):\n    return value\n", &1.into());
        let ShardRequest::Jobs(JobRequest::Launch { definition, mut launches, .. }) = launch else { unreachable!() };
        Call { definition, ..Call::new(job, launches.remove(0)) }
    }

    fn send_call(&mut self, call: &Call) -> Response {
        self.call_shard(HOME, ShardRequest::Jobs(JobRequest::Call(Box::new(call.clone()))))
    }

    fn create_job(&mut self, name: &str) -> JobNumber {
        let definition: JobDefinition = self.build_call(JobNumber(0)).definition.unwrap();
        let request = CatalogRequest::CreateJob { name: name.to_owned(), definition, created_at_ms: 0 };
        match self.call_shard(ShardId::METADATA, ShardRequest::Catalog(request)) {
            Response::Catalog(CatalogResponse::Job(job)) => job.number,
            response => panic!("CreateJob returned {response:?}"),
        }
    }

    fn roll_back_disks(&mut self, images: &[DiskImage; 3]) {
        ALL_NODES.into_iter().for_each(|id| self.restart_from_copy(id, images));
        self.run_for(Duration::from_secs(5), |_, _, _| true);
    }
}

#[test]
fn no_job_gets_the_number_of_one_that_a_rollback_has_lost() {
    let mut cluster = Cluster::initialize(1, Config::default());
    let (mut images, mut numbers) = (cluster.copy_disks(), std::collections::BTreeSet::new());
    for rollback_index in 0..4 {
        let [first, second] = ["first", "second"].map(|name| cluster.create_job(&format!("{name}{rollback_index}")));
        assert_eq!(second.0, first.0 + 1, "only the first job of a history skips numbers");
        assert!(numbers.insert(first) && numbers.insert(second), "{first} or {second} is in {numbers:?}");
        // The last rollback returns to a history that has skipped numbers itself.
        if rollback_index == 1 {
            images = cluster.copy_disks();
            numbers.insert(cluster.create_job("third"));
        }
        cluster.roll_back_disks(&images);
    }
}

#[test]
fn call_launches_again_after_a_rollback_only_once_its_client_has_confirmed_the_job() {
    let mut cluster = Cluster::initialize(1, Config::default());
    let images = cluster.copy_disks();
    let job = cluster.create_job("service");
    let mut call = cluster.build_call(job);
    for _ in 0..2 {
        let response = cluster.send_call(&call);
        assert!(matches!(response, Response::Jobs(JobResponse::Results(..))), "{response:?}");
        cluster.roll_back_disks(&images);
        let response = cluster.send_call(&call);
        let Response::Jobs(JobResponse::UnknownJob { continuity_id: continuity_id @ Some(_) }) = response else {
            panic!("the call of a lost job returned {response:?}")
        };
        assert_eq!(cluster.list_temporary_keys(), []);
        call.continuity_id = continuity_id;
    }
}

#[test]
fn origin_of_a_retry_is_listed_from_its_first_write_until_the_purge_of_its_job() {
    let (mut cluster, retry_of) = (Cluster::initialize(1, Config::default()), JobNumber(7));
    let origin = RetryOrigin { retry: JOB, retry_of, is_separate: false };
    let send_request = |cluster: &mut Cluster, request| cluster.call_shard(HOME, ShardRequest::Jobs(request));
    let assert_origins = |cluster: &mut Cluster, job, expected: &[RetryOrigin]| {
        let response = send_request(cluster, JobRequest::ListRetryOrigins { job: Some(job) });
        assert_eq!(response, Response::Jobs(JobResponse::RetryOrigins(expected.to_vec())), "job is {job}");
    };
    let purge_job = |cluster: &mut Cluster, job| {
        send_request(cluster, JobRequest::CloseJob { job });
        assert_eq!(send_request(cluster, JobRequest::PurgeJob { job }), Response::Done);
    };
    let separate = RetryOrigin { retry: JobNumber(9), retry_of: JobNumber(8), is_separate: true };
    send_request(&mut cluster, JobRequest::RecordRetryOrigins(vec![origin, separate]));
    assert_origins(&mut cluster, retry_of, &[]);
    [separate.retry_of, separate.retry].into_iter().for_each(|job| assert_origins(&mut cluster, job, &[separate]));
    let source = "from meshvm import hop, put\ndef main(value):\n    hop('p')\n    put('k', value)\n";
    cluster.call_shard(HOME, cluster.build_launch(HOME, source, &1.into()));
    cluster.run_for(Duration::from_secs(1), |_, _, _| true);
    assert_origins(&mut cluster, retry_of, &[origin]);

    // The writes of a deleted retry remain without their history.
    purge_job(&mut cluster, JOB);
    let step = meshvm_protocol::RecoveryStep::DropLocks;
    let request = meshvm_protocol::ClusterRequest::Recover { incarnation: Incarnation(1), step };
    [HOME, ShardId::METADATA]
        .into_iter()
        .for_each(|shard| _ = cluster.call_shard(shard, ShardRequest::Cluster(request.clone())));
    cluster.run_for(Duration::from_secs(1), |_, _, _| true);
    assert_origins(&mut cluster, retry_of, &[origin]);
    purge_job(&mut cluster, retry_of);
    send_request(&mut cluster, JobRequest::RecordRetryOrigins(vec![origin]));
    assert_origins(&mut cluster, retry_of, &[]);
}

#[test]
fn restore_of_records_adds_a_result_once_and_only_to_an_abandoned_job() {
    let mut cluster = recover_shard(HOME);
    let send_request = |cluster: &mut Cluster, request| {
        let request = ShardRequest::Operations(OperationRequest::Restore(BackupId(1), request));
        assert_eq!(cluster.call_shard(HOME, request), Response::Done);
    };
    let run = RestoreRun { number: 1, scope: RestoreScope::Records };
    send_request(&mut cluster, RestoreRequest::Advance(run, RestorePhase::Loading));
    let (retry_count, packed_outcome, trace, retained_input) = Default::default();
    let result = RestoredResult { status: Status::Completed, retry_count, packed_outcome, trace, retained_input };
    for (job, expected_count) in [(JOB, 1), (JobNumber(Incarnation(1).get_first_number() + 1), 0)] {
        let map = cluster.build_map();
        let program_id = (0..).map(|index| format!("i{index}")).find(|id| map.locate_program(job, id) == HOME).unwrap();
        let program = LaunchedProgram { job, program_id, input_hash: Default::default() };
        let load_result = RestoreRequest::LoadResults(vec![(program.clone(), Some(result.clone()))]);
        for request in
            [load_result.clone(), RestoreRequest::LoadPrograms(vec![(program, None)]), load_result.clone(), load_result]
        {
            send_request(&mut cluster, request);
        }
        let response = cluster.call_shard(HOME, ShardRequest::Jobs(JobRequest::GetJobProgress { job }));
        let Response::Jobs(JobResponse::JobProgress(progress)) = response else { panic!("{response:?}") };
        assert_eq!([progress.launched_count, progress.finished_count()], [expected_count; 2], "job is {job}");
    }
}

#[test]
fn only_a_shard_that_a_recovery_has_restarted_refuses_to_close_an_earlier_import() {
    let mut cluster = recover_shard(HOME);
    // The id of an import that was opened at index 1.
    let request = ShardRequest::Records(RecordRequest::CloseImport { import_id: 1 << 64 });
    assert_eq!(cluster.call_shard(HOME, request.clone()), Response::Error(RequestError::ImportLost(HOME)));
    assert_eq!(cluster.call_shard(ShardId(2), request), Response::Done);
    cluster.import_record(&cluster.find_partition(HOME), "k", 1);
}
