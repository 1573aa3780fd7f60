//! Sends the tasks of one step to the nodes, and stores their outputs in batches. So the metadata shard gets a few requests
//! per second, whatever the numbers of tasks and nodes.

use std::cell::RefCell;
use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::future::{LocalBoxFuture, join_all};
use futures_util::stream::FuturesUnordered;
use meshvm_protocol::{
    BATCH_BYTES, ErrorKind, NodeId, NodeState, OperationProgress, OperationRequest, OperationResponse, Response,
    ShardId, ShardRequest, TaskId, TaskOutput, TaskRequest, TaskStatus, WorkCounts,
};
use tokio::time::sleep;

use super::{Coordinator, TASK_REQUEST_TIMEOUT};
use crate::context::{RETRY_DELAY, STORAGE_ATTEMPT_COUNT};
use crate::error::{Error, Result};
use crate::task::Task;

/// How long a step waits for a node before it starts without it. The node gets tasks once it answers.
const FIRST_PING_TIMEOUT: Duration = Duration::from_millis(500);
const RECORD_INTERVAL: Duration = Duration::from_millis(250);
/// What a batch counts for each output beyond its value.
const OUTPUT_OVERHEAD_BYTES: usize = 128;

#[derive(Default)]
struct NodeQueue {
    /// The tasks that must run on this node.
    task_indexes: VecDeque<u32>,
    running_count: usize,
    takes_any_task: bool,
    /// The node is pinged until it answers, and takes no shared task meanwhile.
    is_suspended: bool,
}

enum Event {
    /// The node for the next attempt of a task.
    Assigned(u32, Result<NodeId>),
    AttemptEnded(u32, NodeId, Result<TaskOutput>),
    /// A suspended node has answered.
    Resumed(NodeId),
    RecordDue,
    /// With the number of outputs.
    Recorded(Result<usize>),
}

/// What the futures of a step borrow.
struct Step<'a, T> {
    coordinator: &'a Coordinator,
    name: &'a str,
    tasks: Vec<T>,
    running_counts: RefCell<BTreeMap<u32, WorkCounts>>,
}

struct Scheduler<'a, T> {
    step: &'a Step<'a, T>,
    outputs: BTreeMap<u32, TaskOutput>,
    finished_counts: WorkCounts,
    unrecorded_indexes: VecDeque<u32>,
    /// The tasks that may run on any node.
    shared_queue: VecDeque<u32>,
    queues: BTreeMap<NodeId, NodeQueue>,
    storage_failure_counts: BTreeMap<u32, u32>,
    events: FuturesUnordered<LocalBoxFuture<'a, Event>>,
}

impl Coordinator {
    /// Runs those of `tasks` whose outputs are not stored, and returns all outputs in order. A replay must pass the same
    /// tasks. After an error, others may still be running.
    pub(crate) async fn run_tasks<T: Task>(&self, name: &str, tasks: Vec<T>) -> Result<Vec<T::Output>> {
        let step = Step { coordinator: self, name, tasks, running_counts: RefCell::default() };
        let mut scheduler = Scheduler::load(&step).await?;
        if scheduler.outputs.len() < step.tasks.len() {
            scheduler.run_remaining_tasks().await?;
        }
        scheduler.outputs.values().map(|output| Ok(postcard::from_bytes(&output.value)?)).collect()
    }

    async fn locate_leader(&self, shard: ShardId) -> Result<NodeId> {
        match self.client.send_request(shard, ShardRequest::Operations(OperationRequest::LocateLeader)).await? {
            Response::Operations(OperationResponse::Leader(node)) => Ok(node),
            _ => Err(Error::unexpected_response("a leader")),
        }
    }

    async fn list_active_nodes(&self) -> Result<Vec<NodeId>> {
        let map = self.client.fetch_map().await?;
        let is_active = |node: &NodeId| map.get_node_state(*node) == NodeState::Active && map.may_hold_replicas(*node);
        let nodes = Vec::from_iter(map.members.keys().copied().filter(is_active));
        Ok(if nodes.is_empty() { vec![self.node.id] } else { nodes })
    }
}

impl<T: Task> Step<'_, T> {
    /// Tasks without a shard go round the nodes, so that no failed node keeps one.
    async fn choose_node(&self, index: u32, failed_node: NodeId) -> Result<NodeId> {
        if let Some(shard) = self.tasks[index as usize].get_shard() {
            return self.coordinator.locate_leader(shard).await;
        }
        let mut nodes = self.coordinator.list_active_nodes().await?;
        nodes.sort_by_key(|&node| (self.coordinator.session.is_silent(node), node <= failed_node));
        Ok(nodes[0])
    }

    async fn run_attempt(&self, index: u32, node: NodeId) -> Result<TaskOutput> {
        let Self { coordinator, name, .. } = self;
        let (session, step) = (&coordinator.session, coordinator.get_step_key(name));
        let id = TaskId { generation: coordinator.get_generation_id(), step, index };
        let input = postcard::to_stdvec(&self.tasks[index as usize])?.into();
        let mut request = TaskRequest::Start { id: id.clone(), name: T::NAME.to_owned(), input };
        session.unsettled_nodes.borrow_mut().push(node);
        loop {
            match session.send_task_request(node, request).await? {
                TaskStatus::Running(counts) => drop(self.running_counts.borrow_mut().insert(index, counts)),
                TaskStatus::Unknown | TaskStatus::Run(_) => {
                    return Err(Error::unavailable(format!("node {node} has lost the task")));
                }
                TaskStatus::Ended(outcome) => {
                    let output = outcome.map_err(Error)?;
                    let nodes = &mut *session.unsettled_nodes.borrow_mut();
                    nodes.iter().rposition(|&other| other == node).map(|position| nodes.swap_remove(position));
                    return Ok(output);
                }
            }
            request = TaskRequest::Poll(id.clone());
        }
    }
}

impl<'a, T: Task> Scheduler<'a, T> {
    async fn load(step: &'a Step<'a, T>) -> Result<Self> {
        let mut outputs = BTreeMap::<u32, TaskOutput>::new();
        while outputs.len() < step.tasks.len() {
            let first_index = outputs.last_key_value().map_or(0, |(index, _)| index + 1);
            let page = step.coordinator.read_outputs(step.name, first_index).await?;
            if page.is_empty() {
                break;
            }
            outputs.extend(page);
        }
        let mut finished_counts = WorkCounts::default();
        outputs.values().for_each(|output| finished_counts += output.counts);
        let (unrecorded_indexes, shared_queue, queues, storage_failure_counts, events) = Default::default();
        Ok(Self {
            step,
            outputs,
            finished_counts,
            unrecorded_indexes,
            shared_queue,
            queues,
            storage_failure_counts,
            events,
        })
    }

    async fn run_remaining_tasks(&mut self) -> Result<()> {
        let step = self.step;
        let nodes = step.coordinator.list_active_nodes().await?;
        self.queues
            .extend(nodes.iter().map(|&node| (node, NodeQueue { takes_any_task: true, ..NodeQueue::default() })));
        let session = &step.coordinator.session;
        // A task at a silent node would cost a timeout, and the wait for its lease when the tasks are stopped.
        if step.tasks.iter().any(|task| task.get_shard().is_none() || task.get_preferred_node().is_some()) {
            let unsuspected_nodes = nodes.iter().filter(|&&node| !session.is_silent(node));
            join_all(unsuspected_nodes.map(|&node| session.ping_node(node, FIRST_PING_TIMEOUT))).await;
            nodes.iter().for_each(|&node| self.suspend_silent_node(node));
        }
        for (index, task) in (0..).zip(&step.tasks).filter(|(index, _)| !self.outputs.contains_key(index)) {
            match (task.get_preferred_node().filter(|&node| !session.is_silent(node)), task.get_shard()) {
                (Some(node), _) => self.events.push(Box::pin(async move { Event::Assigned(index, Ok(node)) })),
                (None, Some(shard)) => self
                    .events
                    .push(Box::pin(async move { Event::Assigned(index, step.coordinator.locate_leader(shard).await) })),
                (None, None) => self.shared_queue.push_back(index),
            }
        }
        // Each node gets its first task before any gets a second.
        for count_max in 1..=T::COUNT_PER_NODE {
            nodes.iter().for_each(|&node| self.start_attempts(node, count_max));
        }
        self.events.push(self.record_batch());
        while self.outputs.len() < step.tasks.len() {
            let event = self.events.next().await.expect("a record is always pending");
            self.handle_event(event)?;
        }
        self.events.clear();
        while !self.unrecorded_indexes.is_empty() {
            let Event::Recorded(count) = self.record_batch().await else { unreachable!("a batch is recorded") };
            self.unrecorded_indexes.drain(..count?);
        }
        Ok(())
    }

    fn handle_event(&mut self, event: Event) -> Result<()> {
        match event {
            Event::Assigned(index, Ok(node)) => {
                self.queues.entry(node).or_default().task_indexes.push_back(index);
                self.start_attempts(node, T::COUNT_PER_NODE);
            }
            Event::Assigned(index, Err(error)) if error.get_kind() == ErrorKind::Unavailable => {
                self.reassign_task(index, self.step.coordinator.node.id)
            }
            Event::Assigned(_, Err(error)) => return Err(error),
            Event::AttemptEnded(index, node, outcome) => {
                self.step.running_counts.borrow_mut().remove(&index);
                self.queues.entry(node).or_default().running_count -= 1;
                match outcome {
                    Ok(output) => {
                        self.finished_counts += output.counts;
                        self.outputs.insert(index, output);
                        self.unrecorded_indexes.push_back(index);
                    }
                    Err(error) => self.handle_failure(index, node, error)?,
                }
                self.start_attempts(node, T::COUNT_PER_NODE);
            }
            Event::Resumed(node) => {
                self.queues.entry(node).or_default().is_suspended = false;
                self.start_attempts(node, T::COUNT_PER_NODE);
            }
            Event::RecordDue => self.events.push(self.record_batch()),
            Event::Recorded(count) => {
                let count = count?;
                self.unrecorded_indexes.drain(..count);
                let has_backlog = self.select_batch().len() < self.unrecorded_indexes.len();
                self.events.push(Box::pin(async move {
                    sleep(if has_backlog { Duration::ZERO } else { RECORD_INTERVAL }).await;
                    Event::RecordDue
                }));
            }
        }
        Ok(())
    }

    fn handle_failure(&mut self, index: u32, node: NodeId, error: Error) -> Result<()> {
        let storage_failure_count = self.storage_failure_counts.entry(index).or_default();
        *storage_failure_count += u32::from(error.get_kind() == ErrorKind::Storage);
        match error.get_kind() {
            ErrorKind::Permanent | ErrorKind::CutClosed => return Err(error),
            _ if *storage_failure_count == STORAGE_ATTEMPT_COUNT => {
                return Err(Error::permanent(format!("node {node}: {error}")));
            }
            ErrorKind::Storage | ErrorKind::Unavailable => {}
        }
        let Step { coordinator, name, .. } = self.step;
        tracing::debug!(operation = coordinator.operation.id, "repeating task {index} of step {name:?}: {error}");
        self.suspend_silent_node(node);
        let waiting_indexes = std::mem::take(&mut self.queues.entry(node).or_default().task_indexes);
        waiting_indexes.into_iter().chain([index]).for_each(|index| self.reassign_task(index, node));
        Ok(())
    }

    fn suspend_silent_node(&mut self, node: NodeId) {
        let (session, queue) = (&self.step.coordinator.session, self.queues.entry(node).or_default());
        if queue.takes_any_task && session.is_silent(node) && !std::mem::replace(&mut queue.is_suspended, true) {
            self.events.push(Box::pin(async move {
                while !session.ping_node(node, TASK_REQUEST_TIMEOUT).await {
                    sleep(RETRY_DELAY).await;
                }
                Event::Resumed(node)
            }));
        }
    }

    fn reassign_task(&self, index: u32, failed_node: NodeId) {
        let step = self.step;
        self.events.push(Box::pin(async move { Event::Assigned(index, step.choose_node(index, failed_node).await) }));
    }

    fn start_attempts(&mut self, node: NodeId, count_max: usize) {
        let (step, queue) = (self.step, self.queues.entry(node).or_default());
        while queue.running_count < count_max {
            let take_shared_task =
                || (queue.takes_any_task && !queue.is_suspended).then(|| self.shared_queue.pop_front())?;
            let Some(index) = queue.task_indexes.pop_front().or_else(take_shared_task) else { return };
            queue.running_count += 1;
            self.events.push(Box::pin(async move {
                let outcome = step.run_attempt(index, node).await;
                if outcome
                    .as_ref()
                    .is_err_and(|error| matches!(error.get_kind(), ErrorKind::Storage | ErrorKind::Unavailable))
                {
                    sleep(RETRY_DELAY).await;
                    // The node may be a new member.
                    let _ = step.coordinator.client.fetch_map().await;
                }
                Event::AttemptEnded(index, node, outcome)
            }));
        }
    }

    fn select_batch(&self) -> Vec<(u32, TaskOutput)> {
        let mut byte_count = 0;
        let outputs = self.unrecorded_indexes.iter().map(|index| (*index, self.outputs[index].clone()));
        let has_room = |(_, output): &(u32, TaskOutput)| {
            let earlier_byte_count = byte_count;
            byte_count += OUTPUT_OVERHEAD_BYTES + output.value.len();
            earlier_byte_count < BATCH_BYTES
        };
        outputs.take_while(has_room).collect()
    }

    fn record_batch(&self) -> LocalBoxFuture<'a, Event> {
        let (step, batch, mut counts) = (self.step, self.select_batch(), self.finished_counts);
        step.running_counts.borrow().values().for_each(|&running_counts| counts += running_counts);
        let (task_count, finished_task_count) = (step.tasks.len() as u64, self.outputs.len() as u64);
        let progress = OperationProgress { step: step.name.to_owned(), task_count, finished_task_count, counts };
        Box::pin(async move {
            let count = batch.len();
            Event::Recorded(step.coordinator.record_outputs(step.name, batch, Some(progress)).await.map(|()| count))
        })
    }
}
