//! A client of the lockstep cluster.

use meshvm_protocol::{
    Budget, JobDefinition, JobNumber, JobRequest, Launch, NodeStatus, Placement, Record, RecordRequest, RecordResponse,
};

use super::*;
use crate::workload::encode_document;

pub(super) const JOB: JobNumber = JobNumber(1);

pub(super) fn build_record(partition: &str, key: &str, value: i64) -> Record {
    Record { partition: partition.to_owned(), key: key.to_owned(), value: encode_document(&value) }
}

impl Cluster {
    fn iter_nodes(&self) -> impl Iterator<Item = &Node> {
        self.members.iter().filter_map(|member| member.node.as_ref())
    }

    pub(super) fn find_leader(&self, shard: ShardId) -> Option<NodeId> {
        let is_leader = |status: &NodeStatus| {
            status.replicas.iter().any(|replica| replica.shard == shard && replica.leader == Some(status.node))
        };
        self.iter_nodes().map(Node::get_status).find(is_leader).map(|status| status.node)
    }

    pub(super) fn sum_counter(&self, name: &str) -> u64 {
        self.iter_nodes().map(|node| node.get_status().counters[name]).sum()
    }

    pub(super) fn list_temporary_keys(&self) -> Vec<(ShardId, Vec<u8>)> {
        self.iter_nodes().filter_map(|node| node.find_temporary_key().unwrap()).collect()
    }

    pub(super) fn find_partition(&self, shard: ShardId) -> String {
        let map = self.build_map();
        (0..).map(|index| format!("p{index}")).find(|name| map.locate_partition(name) == shard).unwrap()
    }

    #[track_caller]
    pub(super) fn call_shard(&mut self, shard: ShardId, request: ShardRequest) -> Response {
        self.call_shard_with_filter(shard, request, |_, _, _| true)
    }

    #[track_caller]
    pub(super) fn call_shard_with_filter(
        &mut self,
        shard: ShardId,
        request: ShardRequest,
        is_delivered: impl Fn(NodeId, NodeId, &PeerMessage) -> bool,
    ) -> Response {
        let leader = self.find_leader(shard).unwrap();
        let id = RequestId(self.now.as_micros() as u64);
        self.pass_input(leader, Input::Request { id, request: Request::Shard(shard, request) });
        self.run_until(|cluster| cluster.responses.contains_key(&id), is_delivered);
        self.responses.remove(&id).unwrap()
    }

    pub(super) fn import_record(&mut self, partition: &str, key: &str, value: i64) {
        let shard = self.build_map().locate_partition(partition);
        self.import_batch(shard, vec![build_record(partition, key, value)]);
    }

    pub(super) fn import_batch(&mut self, shard: ShardId, records: Vec<Record>) {
        let response = self.call_shard(shard, ShardRequest::Records(RecordRequest::OpenImport { nonce: 0 }));
        let Response::Records(RecordResponse::ImportOpened { import_id }) = response else {
            panic!("OpenImport returned {response:?}")
        };
        let response = self.call_shard(
            shard,
            ShardRequest::Records(RecordRequest::Import { import_id, batch_index: 0, known_index: 0, records }),
        );
        assert!(matches!(response, Response::Records(RecordResponse::BatchImported { .. })), "{response:?}");
        assert_eq!(
            self.call_shard(shard, ShardRequest::Records(RecordRequest::CloseImport { import_id })),
            Response::Done
        );
    }

    /// Returns the launch of a program of `JOB` whose home is `home`.
    pub(super) fn build_launch(&self, home: ShardId, source: &str, input: &serde_json::Value) -> ShardRequest {
        let map = self.build_map();
        let id = (0..).map(|index| format!("i{index}")).find(|id| map.locate_program(JOB, id) == home).unwrap();
        let module = meshvm_compiler::compile(source).unwrap().into();
        let definition = JobDefinition {
            module,
            budget: Budget::default(),
            placement: Placement::Auto,
            max_attempts: None,
            combiner: None,
        };
        let launches = vec![Launch::new(id, &encode_document(input))];
        ShardRequest::Jobs(JobRequest::Launch {
            job: JOB,
            definition: Some(definition),
            launches,
            run_id: None,
            planned_count: 0,
            confirmed_continuity_id: None,
        })
    }
}

#[test]
fn oversized_entry_is_refused_and_the_shard_serves_without_it() {
    let mut cluster = Cluster::initialize(2, Config { entry_bytes_max: 4096, ..Config::default() });
    let shard = programs::DATA_SHARD;
    let partition = cluster.find_partition(shard);
    let response = cluster.call_shard(shard, ShardRequest::Records(RecordRequest::OpenImport { nonce: 1 }));
    let Response::Records(RecordResponse::ImportOpened { import_id }) = response else {
        panic!("OpenImport returned {response:?}")
    };
    let records = (0..5000).map(|index| build_record(&partition, &index.to_string(), index * index)).collect();
    let response = cluster.call_shard(
        shard,
        ShardRequest::Records(RecordRequest::Import { import_id, batch_index: 0, known_index: 0, records }),
    );
    assert!(matches!(response, Response::Error(_)), "the oversized batch got {response:?}");

    cluster.run_for(Duration::from_secs(5), |_, _, _| true);
    cluster.import_record(&partition, "key", 1);
    let query = meshvm_protocol::RecordQuery::for_partition(&partition, "", None, None);
    let response = cluster.call_shard(shard, ShardRequest::Records(RecordRequest::ReadRecords(query)));
    let Response::Records(RecordResponse::Records { records, .. }) = response else {
        panic!("ReadRecords returned {response:?}")
    };
    assert_eq!(records, [build_record(&partition, "key", 1)]);
}
