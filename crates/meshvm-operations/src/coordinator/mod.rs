//! The steps of an operation. A coordinator runs the logic of its kind from the start, also after a failover, and each
//! step that has ended returns its stored output.

mod cuts;
mod scheduler;

use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;
use std::ops::Deref;
use std::rc::Rc;
use std::time::Duration;

use futures_util::future::join_all;
use meshvm_client::Client;
use meshvm_protocol::{
    CoordinatorId, CoordinatorRequest, GenerationId, NodeId, Operation, OperationProgress, OperationRequest,
    OperationResponse, OperationState, Request, Response, ShardId, ShardRequest, TaskOutput, TaskRequest, TaskStatus,
};
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::time::{Instant, sleep};

pub(crate) use self::cuts::StoredCut;
use crate::context::{OperationContext, RETRY_DELAY};
use crate::error::{Error, Result};
use crate::lease::SILENCE_TIMEOUT;
use crate::task::{POLL_DURATION, encode_output};

/// A worker that has not answered for this long gets its task again, or loses it to another.
const TASK_REQUEST_TIMEOUT: Duration = POLL_DURATION.saturating_mul(5);

/// A coordinator's connection to the metadata shard. It outlasts the replays within one epoch.
pub(crate) struct CoordinatorSession {
    pub id: CoordinatorId,
    pub client: Client,
    /// The nodes that may run a task whose end this coordinator has not seen, each once per task.
    unsettled_nodes: RefCell<Vec<NodeId>>,
    /// Whether the tasks and changes of any earlier coordinator have ended.
    has_drained_all_nodes: Cell<bool>,
    /// The nodes that have not answered their last ping. A step does not wait for their next answer.
    silent_nodes: RefCell<BTreeSet<NodeId>>,
}

impl CoordinatorSession {
    pub(crate) fn new(id: CoordinatorId, client: Client) -> Self {
        let (unsettled_nodes, has_drained_all_nodes, silent_nodes) = Default::default();
        Self { id, client, unsettled_nodes, has_drained_all_nodes, silent_nodes }
    }

    /// A refusal means that the coordinator is superseded or out of date, so no error fails the operation.
    pub(crate) async fn send_request(&self, request: CoordinatorRequest) -> Result<Response> {
        let request = ShardRequest::Operations(OperationRequest::Coordinate(self.id.clone(), request));
        self.client.send_request(ShardId::METADATA, request).await.map_err(Error::unavailable)
    }

    pub(crate) async fn update_operation(&self, request: CoordinatorRequest) -> Result<Operation> {
        match self.send_request(request).await? {
            Response::Operations(OperationResponse::Operation(operation)) => Ok(*operation),
            _ => Err(Error::unexpected_response("an operation")),
        }
    }

    /// Returns whether `node` has answered.
    async fn ping_node(&self, node: NodeId, timeout: Duration) -> bool {
        let has_answered = self.client.call_member(node, &Request::Ping, timeout).await.is_ok();
        let silent_nodes = &mut *self.silent_nodes.borrow_mut();
        _ = if has_answered { silent_nodes.remove(&node) } else { silent_nodes.insert(node) };
        has_answered
    }

    fn is_silent(&self, node: NodeId) -> bool {
        self.silent_nodes.borrow().contains(&node)
    }

    async fn send_task_request(&self, node: NodeId, request: TaskRequest) -> Result<TaskStatus> {
        match self.client.call_member(node, &Request::Task(request), TASK_REQUEST_TIMEOUT).await {
            Ok(Response::Operations(OperationResponse::TaskStatus(status))) => Ok(status),
            Ok(response) => Err(Error::unavailable(format!("node {node} has answered {response:?}"))),
            Err(cause) => {
                self.silent_nodes.borrow_mut().insert(node);
                Err(Error::unavailable(format!("node {node}: {cause}")))
            }
        }
    }
}

#[derive(Clone)]
pub(crate) struct Coordinator {
    context: Rc<OperationContext>,
    session: Rc<CoordinatorSession>,
    generation: Rc<Cell<u32>>,
    /// Precedes the names of the steps in their keys.
    step_prefix: String,
}

impl Deref for Coordinator {
    type Target = OperationContext;

    fn deref(&self) -> &OperationContext {
        &self.context
    }
}

impl Coordinator {
    pub(crate) fn new(context: OperationContext, session: Rc<CoordinatorSession>) -> Self {
        let generation = Rc::new(Cell::new(context.operation.task_generation));
        Self { context: Rc::new(context), session, generation, step_prefix: String::new() }
    }

    /// Returns a coordinator whose steps are distinct from those with any other `step_prefix`.
    pub(crate) fn with_step_prefix(&self, step_prefix: String) -> Self {
        Self { step_prefix, ..self.clone() }
    }

    /// Runs `step` unless its output is stored. `name` must be unique within the operation.
    pub(crate) async fn run_step<T: Serialize + DeserializeOwned>(
        &self,
        name: &str,
        step: impl Future<Output = Result<T>>,
    ) -> Result<T> {
        if let Some(output) = self.read_step(name).await? {
            return Ok(output);
        }
        let output = step.await?;
        let stored = TaskOutput { counts: Default::default(), value: encode_output(&output)? };
        self.record_outputs(name, vec![(0, stored)], None).await?;
        Ok(output)
    }

    /// Returns the output of `run_step`, if it is stored.
    pub(crate) async fn read_step<T: DeserializeOwned>(&self, name: &str) -> Result<Option<T>> {
        let outputs = self.read_outputs(name, 0).await?;
        Ok(outputs.first().map(|(_, output)| postcard::from_bytes(&output.value)).transpose()?)
    }

    /// From now on the operation cannot be cancelled. It can still fail.
    pub(crate) async fn commit(&self) -> Result<()> {
        self.update_running_operation(CoordinatorRequest::Commit).await.map(drop)
    }

    /// Returns once no earlier task runs or changes a file. With `discards_files`, a node that is late even so deletes
    /// what it has written with `Store::write_staged`.
    pub(crate) async fn stop_tasks(&self, discards_files: bool) -> Result<()> {
        let request = CoordinatorRequest::StopTasks { generation: self.generation.get(), discards_files };
        self.generation.set(self.update_running_operation(request).await?.task_generation);
        self.drain_nodes().await
    }

    /// Waits for the tasks and changes below the current generation.
    pub(crate) async fn drain_nodes(&self) -> Result<()> {
        let (session, lease_end) = (&self.session, Instant::now() + SILENCE_TIMEOUT);
        let mut nodes = BTreeSet::from_iter(session.unsettled_nodes.borrow().iter().copied().chain([self.node.id]));
        if self.operation.start_epoch != session.id.epoch && !session.has_drained_all_nodes.get() {
            nodes.extend(self.client.fetch_map().await?.members.into_keys());
        }
        let drain_node = async |node| loop {
            match session.send_task_request(node, TaskRequest::Drain(self.get_generation_id())).await {
                Ok(TaskStatus::Unknown) => return,
                Err(_) if Instant::now() >= lease_end => return,
                Err(_) => sleep(RETRY_DELAY).await,
                Ok(_) => {}
            }
        };
        join_all(nodes.into_iter().map(drain_node)).await;
        session.unsettled_nodes.take();
        session.has_drained_all_nodes.set(true);
        Ok(())
    }

    fn get_generation_id(&self) -> GenerationId {
        GenerationId { generation: self.generation.get(), ..self.context.get_generation_id() }
    }

    fn get_step_key(&self, name: &str) -> String {
        format!("{}{name}", self.step_prefix)
    }

    async fn update_running_operation(&self, request: CoordinatorRequest) -> Result<Operation> {
        let operation = self.session.update_operation(request).await?;
        let is_running = operation.state == OperationState::Running;
        is_running.then_some(operation).ok_or_else(|| Error::unavailable("the operation is no longer running"))
    }

    async fn read_outputs(&self, name: &str, first_index: u32) -> Result<Vec<(u32, TaskOutput)>> {
        let request = CoordinatorRequest::ReadOutputs { step: self.get_step_key(name), first_index };
        match self.session.send_request(request).await? {
            Response::Operations(OperationResponse::StepOutputs(outputs)) => Ok(outputs),
            _ => Err(Error::unexpected_response("the outputs of a step")),
        }
    }

    async fn record_outputs(
        &self,
        name: &str,
        outputs: Vec<(u32, TaskOutput)>,
        progress: Option<OperationProgress>,
    ) -> Result<()> {
        let request = CoordinatorRequest::RecordOutputs { step: self.get_step_key(name), outputs, progress };
        self.session.update_operation(request).await.map(drop)
    }
}

#[cfg(test)]
mod tests;
