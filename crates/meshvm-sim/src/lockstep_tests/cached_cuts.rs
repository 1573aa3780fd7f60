//! A cut that starts on one shard long before another, while only the messages of a read cache pass between them.

use meshvm_protocol::{
    CUT_START_TIMEOUT_MAX, CUT_TIMEOUT_MAX, CutId, CutRequest, CutScope, CutSettings, JobRequest, JobResponse,
    OperationRequest, OperationResponse, Record, Status,
};
use serde_json::json;

use super::requests::{JOB, build_record};
use super::*;

const READER_SHARD: ShardId = ShardId(1);
const TABLE_SHARD: ShardId = ShardId(2);
const SOURCE: &str = "
from meshvm import get, hop, put

def read_value(partition):
    hop(partition)
    return get('value')

def main(request):
    table, own = request['table'], request['own']
    if request['role'] == 'copy_table':
        while read_value(table) == 1:
            pass
        hop(own)
        put('value', 2)
    elif request['role'] == 'read_table_after_own':
        while read_value(own) == 1:
            read_value(table)
        assert read_value(table) == 1
    else:
        for _ in range(400):
            hop(table)
        put('value', 2)
";

impl Cluster {
    pub(super) fn call_cut(&mut self, shard: ShardId, request: CutRequest) -> Response {
        self.call_shard(shard, ShardRequest::Operations(OperationRequest::Cut(CutId(1), request)))
    }

    pub(super) fn read_cut(&mut self, shard: ShardId) -> Vec<Record> {
        match self.call_cut(shard, CutRequest::Read { partition_prefix: String::new(), start_after: None, limit: None })
        {
            Response::Operations(OperationResponse::CutPage { records, next: None }) => records,
            response => panic!("Read returned {response:?}"),
        }
    }
}

/// Both shards have the value 1. The cut starts on `first_shard`, and an import then writes 2 there. The programs write 2
/// on the other shard, after the import in every serial order. So the cut must have neither write.
fn check_cut_omits_later_writes(first_shard: ShardId, programs: &[(ShardId, &str)]) {
    let shards = [READER_SHARD, TABLE_SHARD];
    let mut cluster = Cluster::initialize(2, Config { delegate_core_share: 1e-6, ..Config::default() });
    let [own, table] = shards.map(|shard| cluster.find_partition(shard));
    [&own, &table].into_iter().for_each(|partition| cluster.import_record(partition, "value", 1));
    for &(home, role) in programs {
        let launch = cluster.build_launch(home, SOURCE, &json!({ "role": role, "own": own, "table": table }));
        assert!(matches!(cluster.call_shard(home, launch), Response::Jobs(JobResponse::Launched { .. })));
    }
    cluster.run_until(|cluster| cluster.sum_counter("cached_stops_proposed") >= 10, |_, _, _| true);

    let settings = CutSettings { clock: 1, start_timeout: CUT_START_TIMEOUT_MAX, timeout: CUT_TIMEOUT_MAX };
    for shard in shards {
        cluster.call_cut(shard, CutRequest::Open(settings, CutScope::Records, Default::default()));
    }
    cluster.call_cut(first_shard, CutRequest::Start);
    cluster.import_record(&cluster.find_partition(first_shard), "value", 2);
    cluster.run_until(|cluster| cluster.sum_counter("results_committed") == programs.len() as u64, |_, _, _| true);

    for shard in shards {
        cluster.call_cut(shard, CutRequest::Start);
    }
    for &(home, role) in programs {
        let response =
            cluster.call_shard(home, ShardRequest::Jobs(JobRequest::ReadResults { job: JOB, first_index: 0 }));
        let Response::Jobs(JobResponse::Results(results, _)) = response else {
            panic!("ReadResults returned {response:?}")
        };
        let outcome = results[0].unpack_outcome().unwrap();
        assert_eq!(outcome.status, Status::Completed, "{role} has {outcome:?}");
    }
    let expected = [&own, &table].map(|partition| vec![build_record(partition, "value", 1)]);
    assert_eq!(shards.map(|shard| cluster.read_cut(shard)), expected, "the cut has a write that follows the import");
}

#[test]
fn cut_omits_a_write_that_depends_on_a_later_cached_record() {
    check_cut_omits_later_writes(TABLE_SHARD, &[(READER_SHARD, "copy_table")]);
}

#[test]
fn cut_omits_a_write_that_follows_a_later_cached_read() {
    check_cut_omits_later_writes(READER_SHARD, &[(READER_SHARD, "read_table_after_own"), (TABLE_SHARD, "write_table")]);
}

/// The leader may be deposed, and its records outdated.
#[test]
fn leader_without_a_quorum_refreshes_no_cache() {
    let mut cluster = Cluster::initialize(2, Config { delegate_core_share: 1e-6, ..Config::default() });
    let [own, table] = [READER_SHARD, TABLE_SHARD].map(|shard| cluster.find_partition(shard));
    cluster.import_record(&table, "value", 1);
    let input = json!({ "role": "copy_table", "own": own, "table": table });
    cluster.call_shard(READER_SHARD, cluster.build_launch(READER_SHARD, SOURCE, &input));
    cluster.run_until(|cluster| cluster.sum_counter("cached_stops_proposed") >= 10, |_, _, _| true);

    let leader = cluster.find_leader(TABLE_SHARD).unwrap();
    let lacks_quorum = |_, recipient, message: &PeerMessage| recipient != leader || message.kind() != "consensus";
    cluster.run_for(10 * STEP_DURATION, lacks_quorum);
    let stop_count = cluster.sum_counter("cached_stops_proposed");
    cluster.run_for(20 * STEP_DURATION, lacks_quorum);
    assert_eq!(cluster.sum_counter("cached_stops_proposed"), stop_count);
}
