//! Calls that are refused for overload, or expire.

use meshvm_protocol::{
    Budget, Call, JobDefinition, JobNumber, JobRequest, JobResponse, Launch, Placement, RequestError, Status,
};

use super::programs::{DATA_SHARD, HOME};
use super::*;
use crate::workload::encode_document;

const JOB: JobNumber = JobNumber(7);
/// Lasts until the test calls `run_tasks`.
const HOLDER: &str = "hop(data)\nput('key', 0)\nhop(home)\nfor _ in range(2_000_000): pass";

impl Cluster {
    /// Returns the call with `index` among those at `home`. It increments the record that `lock_record` locks.
    fn build_increment(
        &self,
        decorator: &str,
        home: ShardId,
        index: usize,
        start_timeout: Option<Duration>,
    ) -> ShardRequest {
        let source = format!(
            "from meshvm import atomic, get, hop, put\n{decorator}\ndef main(data):\n    hop(data)\n    put('key', get('key') + 1)"
        );
        let (module, map) = (meshvm_compiler::compile(&source).unwrap().into(), self.build_map());
        let (budget, placement) = (Budget::default(), Placement::Move);
        let definition = Some(JobDefinition { module, budget, placement, max_attempts: None, combiner: None });
        let id = (0..).map(|id| format!("c{id}")).filter(|id| map.locate_program(JOB, id) == home).nth(index).unwrap();
        let launch = Launch::new(id, &encode_document(&serde_json::json!(self.find_partition(DATA_SHARD))));
        ShardRequest::Jobs(JobRequest::Call(Call { definition, start_timeout, ..Call::new(JOB, launch) }.into()))
    }

    /// Returns `None` if the call still waits after 100 ms.
    fn start_call(&mut self, home: ShardId, call: ShardRequest) -> Option<Response> {
        let id = RequestId(self.now.as_millis() as u64);
        self.pass_input(self.find_leader(home).unwrap(), Input::Request { id, request: Request::Shard(home, call) });
        self.run_for(Duration::from_millis(100), |_, _, _| true);
        self.responses
            .remove(&id)
            .filter(|response| !matches!(response, Response::Jobs(JobResponse::CallPending { .. })))
    }

    fn lock_record(&mut self) {
        self.launch_job(1, 1, "@atomic", HOLDER);
        self.run_until(|cluster| cluster.sum_counter("tasks_started") > 0, |_, _, _| true);
    }

    /// Fills the window of an atomic job at `HOME` with calls that wait for a lock.
    fn fill_window(&mut self) {
        self.lock_record();
        for index in 0..4 {
            assert_eq!(self.start_call(HOME, self.build_increment("@atomic", HOME, index, None)), None);
        }
    }
}

fn get_status(response: Option<Response>) -> Status {
    let Some(Response::Jobs(JobResponse::Results(results, _))) = response else { panic!("Call returned {response:?}") };
    results[0].unpack_outcome().unwrap().status
}

#[test]
fn every_home_refuses_new_calls_while_one_waits_for_a_lock() {
    for decorator in ["", "@atomic"] {
        let mut cluster = Cluster::initialize(2, Config::default());
        cluster.lock_record();
        let [first, second] = [0, 1].map(|index| cluster.build_increment(decorator, HOME, index, None));
        let other = cluster.build_increment(decorator, DATA_SHARD, 0, None);
        assert_eq!(cluster.start_call(HOME, first.clone()), None);
        cluster.run_for(Duration::from_millis(1300), |_, _, _| true);
        let refusal = Some(Response::Error(RequestError::JobOverloaded));
        assert_eq!(cluster.start_call(HOME, second.clone()), refusal);
        assert_eq!(cluster.start_call(DATA_SHARD, other), refusal);
        assert_eq!(cluster.start_call(HOME, first), None);
        let without_time = cluster.build_increment(decorator, HOME, 2, Some(Duration::ZERO));
        assert_eq!(get_status(cluster.start_call(HOME, without_time)), Status::Expired);

        cluster.finish_programs(3);
        cluster.run_for(Duration::from_secs(1), |_, _, _| true);
        assert_eq!(cluster.sum_counter("programs_launched"), 3);
        assert_eq!(get_status(cluster.start_call(HOME, second)), Status::Completed);
    }
}

#[test]
fn cut_off_leader_refuses_no_call() {
    let mut cluster = Cluster::initialize(2, Config::default());
    cluster.fill_window();
    cluster.run_for(Duration::from_millis(1300), |_, _, _| true);
    let (id, request) = (RequestId(2), Request::Shard(HOME, cluster.build_increment("@atomic", HOME, 4, None)));
    cluster.pass_input(cluster.find_leader(HOME).unwrap(), Input::Request { id, request });
    cluster.run_isolated(Duration::from_millis(100));
    assert_eq!((cluster.sum_counter("calls_refused"), cluster.responses.get(&id)), (1, None));
}

#[test]
fn queued_call_expires_on_time_after_a_restart_and_a_started_one_does_not() {
    let mut cluster = Cluster::initialize(2, Config::default());
    cluster.lock_record();
    let started = cluster.build_increment("@atomic", DATA_SHARD, 0, Some(Duration::from_millis(500)));
    assert_eq!(cluster.start_call(DATA_SHARD, started.clone()), None);
    for index in 0..4 {
        assert_eq!(cluster.start_call(HOME, cluster.build_increment("@atomic", HOME, index, None)), None);
    }
    let queued = cluster.build_increment("@atomic", HOME, 4, Some(Duration::from_secs(6)));
    assert_eq!(cluster.start_call(HOME, queued.clone()), None);
    let leader = cluster.find_leader(HOME).unwrap();
    cluster.get_member(leader).tasks.clear();
    cluster.start_node(leader);
    cluster.run_for(Duration::from_millis(5500), |_, _, _| true);
    assert_eq!(cluster.sum_counter("results_committed"), 0);
    cluster.run_for(Duration::from_millis(600), |_, _, _| true);
    assert_eq!(get_status(cluster.start_call(HOME, queued)), Status::Expired);
    cluster.finish_programs(7);
    assert_eq!(get_status(cluster.start_call(DATA_SHARD, started)), Status::Completed);
}
