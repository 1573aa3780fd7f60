//! Tracks the progress of each persisted operation, so that the progress of other work cannot hide its stall.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use meshvm_protocol::{
    CoordinatorRequest, Operation, OperationRequest, OperationResponse, OperationState, Response, ShardRequest,
};

#[derive(Default)]
struct ObservedOperation {
    /// The step and the index of each task whose output is stored.
    finished_tasks: BTreeSet<(String, u32)>,
    /// The time that `record_interval` has counted since `finished_tasks` last grew.
    stall_duration: Duration,
    has_ended: bool,
}

#[derive(Default)]
pub(crate) struct OperationMonitor {
    /// By id and nonce.
    operations: BTreeMap<(String, u64), ObservedOperation>,
}

impl OperationMonitor {
    /// Records the `response` that any client or worker has received.
    pub(crate) fn observe_response(&mut self, request: &ShardRequest, response: &Response) {
        let operations = match response {
            Response::Operations(OperationResponse::Operation(operation)) => std::slice::from_ref(&**operation),
            Response::Operations(OperationResponse::Operations(operations)) => operations,
            _ => return,
        };
        for Operation { id, nonce, state, .. } in operations {
            let observed = self.operations.entry((id.clone(), *nonce)).or_default();
            observed.has_ended |= matches!(state, OperationState::Ended(_));
            if let ShardRequest::Operations(OperationRequest::Coordinate(_, request)) = request
                && let CoordinatorRequest::RecordOutputs { step, outputs, .. } = request
            {
                for (index, _) in outputs {
                    if observed.finished_tasks.insert((step.clone(), *index)) {
                        observed.stall_duration = Duration::ZERO;
                    }
                }
            }
        }
    }

    pub(crate) fn count_finished_tasks(&self) -> usize {
        self.operations.values().map(|operation| operation.finished_tasks.len()).sum()
    }

    /// Counts `interval` toward the stall of every operation.
    pub(crate) fn record_interval(&mut self, interval: Duration) {
        self.operations.values_mut().for_each(|operation| operation.stall_duration += interval);
    }

    /// Returns the id of an operation that has not ended, and has finished no new task for longer than `timeout`.
    pub(crate) fn find_stalled_operation(&self, timeout: Duration) -> Option<&str> {
        let is_stalled = |operation: &ObservedOperation| !operation.has_ended && operation.stall_duration > timeout;
        self.operations.iter().find(|(_, operation)| is_stalled(operation)).map(|((id, _), _)| id.as_str())
    }
}

#[cfg(test)]
mod tests {
    use meshvm_protocol::{
        CoordinatorId, OperationDefinition, OperationKind, OperationOutcome, OperationProgress, TaskOutput,
    };

    use super::*;

    fn observe_output(monitor: &mut OperationMonitor, id: &str, index: u32, state: OperationState) {
        let outputs = vec![(index, TaskOutput { counts: Default::default(), value: Default::default() })];
        let request = CoordinatorRequest::RecordOutputs { step: "write".to_owned(), outputs, progress: None };
        let coordinator = CoordinatorId { operation_id: id.to_owned(), epoch: Default::default() };
        let operation = Operation {
            id: id.to_owned(),
            number: 0,
            nonce: 0,
            definition: OperationDefinition { kind: OperationKind::Export, url: None, plan: String::new() },
            location: None,
            state,
            is_committed: false,
            start_epoch: Default::default(),
            task_generation: 0,
            first_kept_generation: 0,
            progress: OperationProgress::default(),
            started_at_ms: 0,
            ended_at_ms: None,
            refusal: None,
        };
        let request = ShardRequest::Operations(OperationRequest::Coordinate(coordinator, request));
        monitor.observe_response(&request, &Response::Operations(operation.into()));
    }

    #[test]
    fn only_a_new_task_or_the_end_of_the_same_operation_ends_its_stall() {
        const TIMEOUT: Duration = Duration::from_secs(30);
        let mut monitor = OperationMonitor::default();
        observe_output(&mut monitor, "export", 0, OperationState::Running);
        monitor.record_interval(2 * TIMEOUT);
        observe_output(&mut monitor, "export", 0, OperationState::Running);
        observe_output(&mut monitor, "import", 1, OperationState::Running);
        assert_eq!(monitor.find_stalled_operation(TIMEOUT), Some("export"));

        observe_output(&mut monitor, "export", 1, OperationState::Running);
        assert_eq!(monitor.find_stalled_operation(TIMEOUT), None);

        observe_output(&mut monitor, "export", 1, OperationState::Ended(OperationOutcome::Cancelled));
        observe_output(&mut monitor, "export", 1, OperationState::Running);
        monitor.record_interval(2 * TIMEOUT);
        assert_eq!(monitor.find_stalled_operation(TIMEOUT), Some("import"));
    }
}
