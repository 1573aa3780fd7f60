//! Requests about persisted operations that arrive late, or in an order that random faults rarely give.

use meshvm_protocol::{
    ControlRequest, CoordinatorId, CoordinatorRequest, ErrorKind, Operation, OperationDefinition, OperationError,
    OperationKind, OperationRequest, OperationResponse, OperationState, RequestError, TaskOutput,
};

use super::*;

const STEP: &str = "step";

impl Cluster {
    pub(super) fn send_control_request(&mut self, request: ControlRequest) -> Response {
        self.call_shard(ShardId::METADATA, ShardRequest::Operations(OperationRequest::Control(request)))
    }

    fn coordinate(&mut self, id: &CoordinatorId, request: CoordinatorRequest) -> Response {
        self.call_shard(ShardId::METADATA, ShardRequest::Operations(OperationRequest::Coordinate(id.clone(), request)))
    }

    /// Returns the id of its first coordinator.
    pub(super) fn start_operation(&mut self, id: &str) -> CoordinatorId {
        let definition = OperationDefinition { kind: OperationKind::Export, url: None, plan: String::new() };
        let operation =
            get_operation(self.send_control_request(ControlRequest::Start { id: id.to_owned(), nonce: 1, definition }));
        CoordinatorId { operation_id: operation.id, epoch: operation.start_epoch }
    }

    fn count_outputs(&mut self, id: &CoordinatorId) -> usize {
        match self.coordinate(id, CoordinatorRequest::ReadOutputs { step: STEP.to_owned(), first_index: 0 }) {
            Response::Operations(OperationResponse::StepOutputs(outputs)) => outputs.len(),
            response => panic!("{response:?}"),
        }
    }
}

#[track_caller]
pub(super) fn get_operation(response: Response) -> Operation {
    let Response::Operations(OperationResponse::Operation(operation)) = response else { panic!("{response:?}") };
    *operation
}

#[track_caller]
fn assert_conflict(response: Response) {
    assert!(matches!(response, Response::Error(RequestError::OperationConflict(_))), "{response:?}");
}

fn record_outputs(indexes: std::ops::Range<u32>, value: &'static str) -> CoordinatorRequest {
    let outputs =
        indexes.map(|index| (index, TaskOutput { counts: Default::default(), value: value.into() })).collect();
    CoordinatorRequest::RecordOutputs { step: STEP.to_owned(), outputs, progress: None }
}

#[test]
fn coordinator_of_another_epoch_is_refused() {
    let mut cluster = Cluster::elect_first_leader();
    let coordinator = cluster.start_operation("a");
    cluster.get_member(FIRST_LEADER).node = None;
    cluster.run_for(Duration::from_secs(5), |_, _, _| true);
    let error = OperationError { kind: ErrorKind::Permanent, message: "late".to_owned(), refusal: None };
    assert_conflict(cluster.coordinate(&coordinator, CoordinatorRequest::Fail(error)));
    assert_eq!(
        get_operation(cluster.send_control_request(ControlRequest::Get("a".to_owned()))).state,
        OperationState::Running
    );
}

#[test]
fn step_keeps_its_first_output() {
    let mut cluster = Cluster::elect_first_leader();
    let coordinator = cluster.start_operation("a");
    (0..2).for_each(|_| drop(get_operation(cluster.coordinate(&coordinator, record_outputs(1..2, "first")))));
    assert_conflict(cluster.coordinate(&coordinator, record_outputs(0..2, "second")));
    assert_eq!(cluster.count_outputs(&coordinator), 1);
}

#[test]
fn cancellation_and_commit_exclude_each_other() {
    let mut cluster = Cluster::elect_first_leader();
    let [committed, cancelled] = ["committed", "cancelled"].map(|id| cluster.start_operation(id));
    let cancel = |id: &str| ControlRequest::Cancel(id.to_owned(), OperationKind::Export);
    assert!(get_operation(cluster.coordinate(&committed, CoordinatorRequest::Commit)).is_committed);
    assert_conflict(cluster.send_control_request(cancel("committed")));

    // The kind in the request has determined the role.
    let response =
        cluster.send_control_request(ControlRequest::Cancel("cancelled".to_owned(), OperationKind::BackupList));
    assert!(matches!(response, Response::Error(RequestError::Invalid(_))), "{response:?}");
    let expected = get_operation(cluster.send_control_request(cancel("cancelled")));
    for request in [CoordinatorRequest::Commit, CoordinatorRequest::Succeed("{}".to_owned())] {
        assert_eq!(get_operation(cluster.coordinate(&cancelled, request)), expected);
    }
}

#[test]
fn ended_operation_keeps_no_output_and_needs_no_coordinator() {
    let mut cluster = Cluster::elect_first_leader();
    let coordinator = cluster.start_operation("a");
    cluster.coordinate(&coordinator, record_outputs(0..5000, ""));
    cluster.coordinate(&coordinator, CoordinatorRequest::Succeed("{}".to_owned()));
    get_operation(cluster.coordinate(&coordinator, CoordinatorRequest::Purge));
    assert_eq!(cluster.coordinate(&coordinator, CoordinatorRequest::Purge), Response::Done);
    cluster.coordinate(&coordinator, record_outputs(0..1, "late"));
    assert_eq!(cluster.count_outputs(&coordinator), 0);
    let expected = Response::Operations(OperationResponse::Operations(Vec::new()));
    assert_eq!(cluster.send_control_request(ControlRequest::ListActive), expected);
}

#[test]
fn late_copy_does_not_add_a_removed_location() {
    let mut cluster = Cluster::elect_first_leader();
    let change =
        |version, url: &str| ControlRequest::ChangeLocation { version, name: "lake".to_owned(), url: url.parse().ok() };
    for (request, expected_count) in [(change(0, "s3://bucket"), 1), (change(1, ""), 0), (change(0, "s3://bucket"), 0)]
    {
        let response = cluster.send_control_request(request);
        let Response::Operations(OperationResponse::Locations(table)) = response else { panic!("{response:?}") };
        assert_eq!(table.urls.len(), expected_count);
    }
}
