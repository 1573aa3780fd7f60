//! Passes the core's events to the executor and to the supervisors.

use std::collections::BTreeSet;
use std::rc::Rc;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use meshvm_core::{NodeCall, WorkerEvent};
use meshvm_protocol::{CoordinatorId, Epoch, OperationResponse, Response};
use tokio::sync::{Notify, mpsc};
use tokio::task::{JoinHandle, LocalSet, spawn_local};
use tokio::time::sleep;

use crate::context::{RETRY_DELAY, WorkerContext, WorkerOptions};
use crate::coordinator::CoordinatorSession;
use crate::error::Result;
use crate::executor::Executor;
use crate::kinds::remove_late_uploads;
use crate::local_node::LocalNode;
use crate::supervisor::supervise_operation;
use crate::upload_notes::list_upload_notes;

/// Runs until the sender of `events` is dropped. `send_call` must pass its argument to the core as `Input::Call`.
pub async fn run_worker(
    options: WorkerOptions,
    events: mpsc::UnboundedReceiver<WorkerEvent>,
    send_call: impl Fn(NodeCall) + 'static,
) {
    let node = LocalNode { id: options.node, send_call: Rc::new(send_call) };
    LocalSet::new().run_until(dispatch_events(Rc::new(WorkerContext::new(options, node)), events)).await
}

async fn dispatch_events(worker: Rc<WorkerContext>, mut events: mpsc::UnboundedReceiver<WorkerEvent>) {
    let executor = Executor::new(worker.clone());
    if let Some(directory) = &worker.options.upload_note_directory {
        spawn_local(remove_late_uploads(worker.clone(), list_upload_notes(directory)));
    }
    let mut leadership: Option<(Epoch, Rc<Notify>, JoinHandle<()>)> = None;
    while let Some(event) = events.recv().await {
        match event {
            WorkerEvent::Request(id, request) => {
                let (status, send_call) = (executor.clone().handle_request(request), worker.node.send_call.clone());
                spawn_local(async move {
                    let response = Response::Operations(OperationResponse::TaskStatus(status.await));
                    send_call(Box::new(move |node| node.respond_to_task_request(id, response)));
                });
            }
            WorkerEvent::Coordinate(epoch) => {
                if let Some((.., task)) = leadership.take_if(|(old_epoch, ..)| Some(*old_epoch) != epoch) {
                    task.abort();
                }
                let Some(epoch) = epoch else { continue };
                let (_, starts, _) = leadership.get_or_insert_with(|| {
                    let starts = Rc::new(Notify::new());
                    (epoch, starts.clone(), spawn_local(supervise_operations(worker.clone(), epoch, starts)))
                });
                starts.notify_one();
            }
        }
    }
}

/// Looks for new operations after each notification of `starts`.
async fn supervise_operations(worker: Rc<WorkerContext>, epoch: Epoch, starts: Rc<Notify>) {
    let (mut supervisors, mut supervised_ids) = (FuturesUnordered::new(), BTreeSet::new());
    let listings = futures_util::stream::unfold((), async |()| {
        starts.notified().await;
        loop {
            match open_sessions(&worker, epoch).await {
                Ok(sessions) => return Some((sessions, ())),
                Err(_) => sleep(RETRY_DELAY).await,
            }
        }
    });
    let mut listings = std::pin::pin!(listings);
    loop {
        tokio::select! {
            biased;
            Some(id) = supervisors.next() => drop(supervised_ids.remove(&id)),
            Some(sessions) = listings.next() => {
                for session in sessions.into_iter().filter(|session| supervised_ids.insert(session.id.operation_id.clone())) {
                    let (id, worker) = (session.id.operation_id.clone(), worker.clone());
                    supervisors.push(async move { (supervise_operation(worker, session).await, id).1 });
                }
            }
        }
    }
}

async fn open_sessions(worker: &WorkerContext, epoch: Epoch) -> Result<Vec<CoordinatorSession>> {
    let client = worker.get_client().await?;
    let ids = client.list_active_operations().await?.into_iter().map(|operation| operation.id);
    Ok(ids.map(|operation_id| CoordinatorSession::new(CoordinatorId { operation_id, epoch }, client.clone())).collect())
}
