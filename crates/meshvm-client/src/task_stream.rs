//! The output of a group of background tasks.

use futures_util::future::BoxFuture;
use futures_util::{Stream, stream};
use meshvm_document::panics::catch_conversion_panic;
use tokio::sync::mpsc;
use tokio::task::{JoinError, JoinSet};

use crate::page_gate::PageGate;
use crate::{ClientError, Result};

/// The number of items that wait for a slow consumer before the producers stop.
const CAPACITY: usize = 16;

type RefusalExplainer = Box<dyn FnOnce(ClientError) -> BoxFuture<'static, ClientError> + Send + Sync>;

/// Items produced by background tasks, which are aborted when the stream is dropped.
pub struct TaskStream<T> {
    receiver: mpsc::Receiver<T>,
    tasks: JoinSet<Result<()>>,
    pub(crate) page_gate: Option<PageGate>,
    /// Replaces a refusal that would end the stream.
    pub(crate) explain_refusal: Option<RefusalExplainer>,
    is_item_requested: bool,
}

impl<T> TaskStream<T> {
    /// The stream ends when every clone of the sender is dropped and every task has succeeded.
    pub(crate) fn new() -> (mpsc::Sender<T>, Self) {
        Self::with_capacity(None)
    }

    pub(crate) fn with_capacity(capacity: Option<usize>) -> (mpsc::Sender<T>, Self) {
        let (sender, receiver) = mpsc::channel(capacity.unwrap_or(CAPACITY));
        (
            sender,
            Self { receiver, tasks: JoinSet::new(), page_gate: None, explain_refusal: None, is_item_requested: false },
        )
    }

    pub(crate) fn spawn(&mut self, task: impl Future<Output = Result<()>> + Send + 'static) {
        self.tasks.spawn(task);
    }

    /// Returns the next item, `None` at the end, or the error of the first task that fails. Cancel-safe.
    pub async fn next(&mut self) -> Result<Option<T>> {
        if !std::mem::replace(&mut self.is_item_requested, true) {
            self.page_gate.iter().for_each(PageGate::request_item);
        }
        loop {
            tokio::select! {
                biased;
                Some(item) = self.receiver.recv() => {
                    self.is_item_requested = false;
                    return Ok(Some(item));
                }
                Some(outcome) = self.tasks.join_next() => match unwrap_task(outcome) {
                    Err(refusal @ (ClientError::Refused(_) | ClientError::JobTakenOver(_)))
                        if let Some(explain_refusal) = self.explain_refusal.take() =>
                    {
                        // This aborts the other tasks. The verification is a task, so that it outlasts a cancellation.
                        self.tasks = JoinSet::new();
                        self.receiver = mpsc::channel(1).1;
                        self.spawn(async move { Err(explain_refusal(refusal).await) });
                    }
                    outcome => outcome?,
                },
                else => {
                    self.page_gate.take().iter().for_each(PageGate::cancel_request);
                    return Ok(None);
                }
            }
        }
    }

    /// The stream ends after the first error.
    pub fn into_stream(self) -> impl Stream<Item = Result<T>> {
        stream::try_unfold(self, async |mut items| Ok(items.next().await?.map(|item| (item, items))))
    }
}

/// Returns the output of a task, or resumes its panic.
pub(crate) fn unwrap_task<T>(outcome: Result<Result<T>, JoinError>) -> Result<T> {
    outcome.map_err(|error| match error.try_into_panic() {
        Ok(panic) => std::panic::resume_unwind(panic),
        Err(_) => ClientError::RuntimeShutdown,
    })?
}

/// Runs the blocking conversion `function` outside the runtime's workers.
pub(crate) async fn run_blocking<T: Send + 'static>(
    function: impl FnOnce() -> Result<T> + Send + 'static,
) -> Result<T> {
    unwrap_task(
        meshvm_formats::run_on_blocking_thread(|| {
            catch_conversion_panic(function).map_err(ClientError::InvalidArgument)?
        })
        .await,
    )
}
