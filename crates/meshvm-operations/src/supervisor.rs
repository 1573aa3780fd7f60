//! Takes one operation from whatever state the metadata shard has to its end.

use std::rc::Rc;
use std::time::Duration;

use meshvm_protocol::{CoordinatorId, CoordinatorRequest, ErrorKind, OperationState, Response};
use tokio::time::{Instant, sleep};

use crate::context::{RETRY_DELAY, STORAGE_ATTEMPT_COUNT, WorkerContext};
use crate::coordinator::{Coordinator, CoordinatorSession};
use crate::error::Result;
use crate::kinds;
use crate::lease::{Lease, RevocationGuard};

/// Also the delay until the coordinator notices a cancellation.
const RENEWAL_INTERVAL: Duration = Duration::from_millis(250);

struct Supervisor {
    worker: Rc<WorkerContext>,
    session: Rc<CoordinatorSession>,
    storage_failure_count: u32,
}

/// The caller drops this when its epoch ends.
pub(crate) async fn supervise_operation(worker: Rc<WorkerContext>, session: CoordinatorSession) {
    let mut supervisor = Supervisor { worker, session: Rc::new(session), storage_failure_count: 0 };
    loop {
        match supervisor.advance_operation().await {
            Ok(true) => return,
            Ok(false) => supervisor.storage_failure_count = 0,
            Err(error) => {
                tracing::info!(operation = supervisor.session.id.operation_id, "continuing after an error: {error}");
                sleep(RETRY_DELAY).await;
            }
        }
    }
}

impl Supervisor {
    /// Takes the operation to its next state, and returns whether nothing is left to do.
    async fn advance_operation(&mut self) -> Result<bool> {
        let (session, request_time) = (self.session.clone(), Instant::now());
        let operation = session.update_operation(CoordinatorRequest::Renew).await?;
        let state = operation.state.clone();
        if let OperationState::Ended(_) = state {
            return Ok(session.send_request(CoordinatorRequest::Purge).await? == Response::Done);
        }
        let CoordinatorId { operation_id, .. } = &session.id;
        let lease = Lease::new(self.worker.get_change_lock(operation_id));
        let _guard = RevocationGuard(lease.clone());
        lease.renew(request_time);
        let context = self.worker.open_operation(operation, session.client.follow_catalog(), lease.clone());
        let coordinator = Coordinator::new(context, session.clone());
        let work = async {
            if state == OperationState::Running {
                return kinds::coordinate(&coordinator).await.map(CoordinatorRequest::Succeed);
            }
            coordinator.close_stored_cut().await?;
            coordinator.drain_nodes().await?;
            kinds::clean_up(&coordinator).await.map(|()| CoordinatorRequest::FinishAbort(None))
        };
        let outcome = tokio::select! {
            biased;
            () = self.renew_lease(&lease, &state) => return Ok(false),
            outcome = work => outcome,
        };
        let kind = outcome.as_ref().err().map(|error| error.get_kind());
        self.storage_failure_count += u32::from(kind == Some(ErrorKind::Storage));
        let is_final = kind != Some(ErrorKind::Unavailable)
            && (kind != Some(ErrorKind::Storage) || self.storage_failure_count >= STORAGE_ATTEMPT_COUNT);
        let request = match outcome {
            Err(error) if is_final && state == OperationState::Running => CoordinatorRequest::Fail(error.0),
            Err(error) if is_final => CoordinatorRequest::FinishAbort(Some(error.to_string())),
            outcome => outcome?,
        };
        let operation = session.update_operation(request).await?;
        tracing::info!(operation = operation_id, "the operation is {:?}", operation.state);
        Ok(false)
    }

    /// Returns when the operation has left `state`.
    async fn renew_lease(&self, lease: &Lease, state: &OperationState) {
        loop {
            sleep(RENEWAL_INTERVAL).await;
            let request_time = Instant::now();
            match self.session.update_operation(CoordinatorRequest::Renew).await {
                Ok(operation) if operation.state == *state => lease.renew(request_time),
                Ok(_) => return,
                Err(_) => {}
            }
        }
    }
}
