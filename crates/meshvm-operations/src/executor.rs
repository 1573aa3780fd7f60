//! Runs the tasks that coordinators send to this node. It has no durable state: a coordinator repeats what it loses.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use futures_util::FutureExt;
use futures_util::future::{AbortHandle, LocalBoxFuture, Shared, abortable};
use meshvm_client::ClientError;
use meshvm_protocol::{GenerationId, OperationState, TaskId, TaskOutput, TaskRequest, TaskStatus, WorkCounts};
use tokio::sync::SetOnce;
use tokio::task::spawn_local;
use tokio::time::{Instant, sleep, sleep_until, timeout};

use crate::context::{OperationContext, WorkerContext};
use crate::error::{Error, Result};
use crate::kinds::TASK_TYPES;
use crate::lease::{Lease, SILENCE_TIMEOUT};
use crate::memory_pool::TaskMemory;
use crate::task::{POLL_DURATION, TaskContext};

const RENEWAL_INTERVAL: Duration = Duration::from_secs(2);
/// A task that nobody polls ends after this. A new coordinator takes it over earlier.
const ABANDONMENT_TIMEOUT: Duration = SILENCE_TIMEOUT;

/// What the tasks of one generation share.
struct Generation {
    lease: Rc<Lease>,
    context: SetOnce<Rc<OperationContext>>,
    renewal_request: tokio::sync::Notify,
}

struct RunningTask {
    outcome: Shared<LocalBoxFuture<'static, Result<Bytes>>>,
    counts: Rc<Cell<WorkCounts>>,
    abort_handle: AbortHandle,
    poll_time: Instant,
}

pub(crate) struct Executor {
    worker: Rc<WorkerContext>,
    memory: Rc<TaskMemory>,
    generations: RefCell<BTreeMap<GenerationId, Rc<Generation>>>,
    tasks: RefCell<BTreeMap<TaskId, RunningTask>>,
}

impl Executor {
    pub(crate) fn new(worker: Rc<WorkerContext>) -> Rc<Self> {
        let memory = Rc::new(TaskMemory::new(worker.options.memory_bytes));
        Rc::new(Self { worker, memory, generations: RefCell::default(), tasks: RefCell::default() })
    }

    pub(crate) async fn handle_request(self: Rc<Self>, request: TaskRequest) -> TaskStatus {
        match request {
            TaskRequest::Start { id, name, input } => {
                if !self.tasks.borrow().contains_key(&id) {
                    self.start_task(id.clone(), name, input);
                }
                self.poll_task(&id).await
            }
            TaskRequest::Poll(id) => self.poll_task(&id).await,
            TaskRequest::Drain(id) => match timeout(POLL_DURATION, self.drain_generations(&id)).await {
                Ok(()) => TaskStatus::Unknown,
                Err(_) => TaskStatus::Running(WorkCounts::default()),
            },
            TaskRequest::ReadRun(id, page) => {
                let context =
                    self.generations.borrow().get(&id).and_then(|generation| generation.context.get().cloned());
                let Some(context) = context else { return TaskStatus::Unknown };
                context.staging.serve_page(page).await.map_or(TaskStatus::Unknown, TaskStatus::Run)
            }
        }
    }

    fn start_task(self: &Rc<Self>, id: TaskId, name: String, input: Bytes) {
        let (executor, generation, counts) =
            (self.clone(), self.get_generation(&id.generation), Rc::<Cell<_>>::default());
        let task_counts = counts.clone();
        let (task, abort_handle) = abortable(async move {
            tokio::select! {
                biased;
                error = generation.lease.wait_until_revoked() => Err(error),
                outcome = executor.run_task(&generation, &name, input, task_counts) => outcome,
            }
        });
        let task = spawn_local(task).map(|outcome| outcome.map_err(Error::unavailable)?.map_err(Error::unavailable)?);
        let task =
            RunningTask { outcome: task.boxed_local().shared(), counts, abort_handle, poll_time: Instant::now() };
        self.tasks.borrow_mut().insert(id, task);
    }

    async fn run_task(
        &self,
        generation: &Generation,
        name: &str,
        input: Bytes,
        counts: Rc<Cell<WorkCounts>>,
    ) -> Result<Bytes> {
        let task_type = TASK_TYPES.iter().find(|task_type| task_type.name == name);
        let task_type = task_type.ok_or_else(|| Error::permanent(format!("there is no task type {name:?}")))?;
        let operation_context = generation.context.wait().await.clone();
        let _permit = self.memory.work.reserve_bytes(task_type.memory_bytes).await;
        (task_type.run)(input, &TaskContext { operation_context, counts, memory: self.memory.clone() }).await
    }

    async fn poll_task(&self, id: &TaskId) -> TaskStatus {
        let (outcome, counts) = {
            let mut tasks = self.tasks.borrow_mut();
            let Some(task) = tasks.get_mut(id) else { return TaskStatus::Unknown };
            task.poll_time = Instant::now();
            (task.outcome.clone(), task.counts.clone())
        };
        let Ok(outcome) = timeout(POLL_DURATION, outcome).await else { return TaskStatus::Running(counts.get()) };
        // A repeated `Start` may have replaced the task.
        self.tasks.borrow_mut().retain(|_, task| !Rc::ptr_eq(&task.counts, &counts));
        TaskStatus::Ended(outcome.map(|value| TaskOutput { counts: counts.get(), value }).map_err(|error| error.0))
    }

    /// Waits until the metadata shard has revoked the generations before `id`, and their changes have ended.
    async fn drain_generations(&self, id: &GenerationId) {
        let first_id = GenerationId { generation: 0, ..id.clone() };
        let generations =
            Vec::from_iter(self.generations.borrow().range(&first_id..id).map(|(_, generation)| generation.clone()));
        for generation in generations {
            generation.renewal_request.notify_one();
            generation.lease.wait_until_revoked().await;
        }
        drop(self.worker.get_change_lock(&id.operation_id).write().await);
    }

    fn get_generation(self: &Rc<Self>, id: &GenerationId) -> Rc<Generation> {
        let create_generation = || {
            let lease = Lease::new(self.worker.get_change_lock(&id.operation_id));
            let generation =
                Rc::new(Generation { lease, context: SetOnce::new(), renewal_request: Default::default() });
            spawn_local(self.clone().maintain_generation(id.clone(), generation.clone()));
            generation
        };
        self.generations.borrow_mut().entry(id.clone()).or_insert_with(create_generation).clone()
    }

    /// Renews the lease until it is revoked, which the end of the operation also does.
    async fn maintain_generation(self: Rc<Self>, id: GenerationId, generation: Rc<Generation>) {
        let renewals = async {
            loop {
                let request_time = Instant::now();
                if let Ok(Some(discards_files)) = self.renew_lease(&id, &generation, request_time).await {
                    return discards_files;
                }
                tokio::select! {
                    biased;
                    () = generation.renewal_request.notified() => {}
                    () = sleep_until(request_time + RENEWAL_INTERVAL) => {}
                }
            }
        };
        let abandonments = async {
            loop {
                sleep(RENEWAL_INTERVAL).await;
                self.remove_tasks(|_, task| task.poll_time.elapsed() >= ABANDONMENT_TIMEOUT);
            }
        };
        generation.lease.revoke(tokio::select! {
            biased;
            discards_files = renewals => discards_files,
            discards_files = abandonments => discards_files,
        });
        self.generations.borrow_mut().remove(&id);
        self.remove_tasks(|task_id, _| task_id.generation == id);
    }

    /// If the generation has ended, returns whether its files are obsolete.
    async fn renew_lease(
        &self,
        id: &GenerationId,
        generation: &Generation,
        request_time: Instant,
    ) -> Result<Option<bool>> {
        let client = self.worker.get_client().await?;
        let operation = match client.read_operation(&id.operation_id).await {
            Ok(operation) if operation.nonce == id.nonce => operation,
            // A recovery has lost the operation, which may have succeeded.
            Ok(_) | Err(ClientError::Refused(meshvm_protocol::RequestError::OperationNotFound(_))) => {
                return Ok(Some(false));
            }
            Err(error) => return Err(error.into()),
        };
        if operation.task_generation != id.generation || operation.state != OperationState::Running {
            return Ok(Some(id.generation < operation.first_kept_generation));
        }
        generation.lease.renew(request_time);
        if !generation.context.initialized() {
            let context = self.worker.open_operation(operation, client, generation.lease.clone());
            let _ = generation.context.set(Rc::new(context));
        }
        Ok(None)
    }

    fn remove_tasks(&self, is_selected: impl Fn(&TaskId, &RunningTask) -> bool) {
        let mut tasks = self.tasks.borrow_mut();
        tasks.extract_if(.., |id, task| is_selected(id, task)).for_each(|(_, task)| task.abort_handle.abort());
    }
}
