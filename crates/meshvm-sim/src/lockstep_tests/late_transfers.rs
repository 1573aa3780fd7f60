//! Cuts that start while a transfer from before them is still on its way.

use meshvm_protocol::{
    CUT_START_TIMEOUT_MAX, CUT_TIMEOUT_MAX, CutId, CutRequest, CutScope, CutSettings, CutTransfer, OperationRequest,
    OperationResponse, TransferRequest,
};
use serde_json::json;

use super::programs::{DATA_SHARD, HOME};
use super::*;
use crate::workload::decode_document;

fn lacks_decision(_: NodeId, _: NodeId, message: &PeerMessage) -> bool {
    !format!("{message:?}").contains("kind: Decision")
}

fn lacks_hop(_: NodeId, _: NodeId, message: &PeerMessage) -> bool {
    !format!("{message:?}").contains("kind: Hop")
}

type MessageFilter = fn(NodeId, NodeId, &PeerMessage) -> bool;

impl Cluster {
    fn call_operation(
        &mut self,
        shard: ShardId,
        request: OperationRequest,
        filter: MessageFilter,
    ) -> OperationResponse {
        match self.call_shard_with_filter(shard, ShardRequest::Operations(request), filter) {
            Response::Operations(response) => response,
            response => panic!("shard {shard} returned {response:?}"),
        }
    }

    fn start_cut(&mut self, filter: MessageFilter) {
        let settings = CutSettings { clock: 1, start_timeout: CUT_START_TIMEOUT_MAX, timeout: CUT_TIMEOUT_MAX };
        for request in [CutRequest::Open(settings, CutScope::RecordsAndJobs, Default::default()), CutRequest::Start] {
            for shard in [DATA_SHARD, HOME] {
                self.call_operation(shard, OperationRequest::Cut(CutId(1), request.clone()), filter);
            }
        }
    }

    fn has_delivered_decisions(&mut self, filter: MessageFilter) -> bool {
        let response = self.call_operation(HOME, OperationRequest::Cut(CutId(1), CutRequest::Start), filter);
        let OperationResponse::CutStatus(status) = response else { panic!("Start returned {response:?}") };
        status.has_delivered_decisions
    }

    fn list_transfers(&mut self, shard: ShardId, request: TransferRequest) -> Vec<CutTransfer> {
        let response = self.call_operation(shard, OperationRequest::CutTransfers(CutId(1), request), lacks_hop);
        let OperationResponse::Transfers(transfers) = response else { panic!("shard {shard} returned {response:?}") };
        transfers
    }
}

/// The second add follows the cut, and logs a before-image that lacks the first.
#[test]
fn cut_waits_for_an_earlier_decision_and_has_its_add() {
    let mut cluster = Cluster::initialize(2, Config::default());
    cluster.launch_job(3, 1, "", "hop(data)\nput('key', {'count': 0})");
    cluster.run_until_result_count(1);
    cluster.launch_job(1, 1, "@atomic", "hop(data)\nadd('key', 'count', 1)");
    cluster.run_until(|cluster| cluster.sum_counter("results_committed") == 2, lacks_decision);
    cluster.start_cut(lacks_decision);
    cluster.launch_job_at(DATA_SHARD, 2, 1, "@atomic", "hop(data)\nadd('key', 'count', 10)");
    cluster.run_until(|cluster| cluster.sum_counter("results_committed") == 3, lacks_decision);
    assert!(!cluster.has_delivered_decisions(lacks_decision));

    cluster.run_for(Duration::from_secs(2), |_, _, _| true);
    assert!(cluster.has_delivered_decisions(|_, _, _| true));
    let values = Vec::from_iter(cluster.read_cut(DATA_SHARD).iter().map(|record| decode_document(&record.value)));
    assert_eq!(values, [json!({ "count": 1 })]);
}

/// A backup would otherwise save the program at a stop that has run, if the acknowledgement is late.
#[test]
fn destination_omits_a_listed_transfer_once_it_has_consumed_it() {
    let mut cluster = Cluster::initialize(2, Config::default());
    cluster.launch_job(1, 1, "", "hop(data)\nadd('key', 'count', 1)");
    cluster.run_for(10 * STEP_DURATION, lacks_hop);
    cluster.start_cut(lacks_hop);
    let transfers = cluster.list_transfers(HOME, TransferRequest::ListUnacknowledged { start_after: None });
    assert_eq!(transfers.len(), 1);
    let request = TransferRequest::SelectUnconsumed(transfers.clone());
    assert_eq!(cluster.list_transfers(DATA_SHARD, request.clone()), transfers);
    cluster.run_until_result_count(1);
    assert_eq!(cluster.list_transfers(DATA_SHARD, request), []);
}
