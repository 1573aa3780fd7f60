//! Finds the module of a stop's job: in the node's cache, in this shard, or at one of the job's homes.

use std::time::Duration;

use meshvm_protocol::JobNumber;
use rustc_hash::FxHashMap;

use super::Executor;
use crate::context::Context;
use crate::leader::custody::{Arrival, Inbox};
use crate::leader::retry::RetryTimer;
use crate::leader::services::LeaderServices;
use crate::token::TransferId;
use crate::wire::PayloadId;

const RETRY_INTERVAL: Duration = Duration::from_millis(200);
const RETRY_COUNT_MAX: u32 = 10;

#[derive(Default)]
struct Wait {
    arrivals: Vec<Arrival>,
    timer: RetryTimer,
}

/// By job, the arrivals whose module is on request.
#[derive(Default)]
pub(crate) struct ModuleWaits(FxHashMap<JobNumber, Wait>);

impl ModuleWaits {
    pub(crate) fn needs_tick(&self) -> bool {
        !self.0.is_empty()
    }

    pub(crate) fn is_waiting(&self, id: TransferId) -> bool {
        self.0.values().flat_map(|wait| &wait.arrivals).any(|arrival| arrival.is_transfer(id))
    }
}

impl Executor {
    /// Sets `arrival` aside until its job's definition has arrived.
    pub(crate) fn await_module(&mut self, arrival: Arrival, inbox: &mut Inbox, context: &mut Context) {
        self.module_waits.0.entry(arrival.get_program().job).or_default().arrivals.push(arrival);
        self.request_modules(inbox, context);
    }

    /// Sends the requests that are due.
    pub(crate) fn request_modules(&mut self, inbox: &mut Inbox, context: &mut Context) {
        self.module_waits.0.retain(|&job, wait| {
            let Some(request_index) = wait.timer.take_due_request(context.now, RETRY_INTERVAL) else { return true };
            // Any home of the job has the definition, so each request goes to that of another arrival.
            let home = wait.arrivals[request_index % wait.arrivals.len()].get_program().home;
            context.request_payload(home, PayloadId::JobDefinition(job), self.shard_id);
            if wait.timer.is_exhausted(RETRY_COUNT_MAX) {
                wait.arrivals.retain(|arrival| !inbox.evict_arrival(arrival));
            }
            !wait.arrivals.is_empty()
        });
    }

    pub(crate) fn handle_job_definition(
        &mut self,
        job: JobNumber,
        definition: &[u8],
        inbox: &mut Inbox,
        services: &mut LeaderServices,
    ) {
        if (services.runtime.modules.get(job).is_some()
            || services.runtime.modules.load_encoded(job, definition).is_some())
            && let Some(wait) = self.module_waits.0.remove(&job)
        {
            wait.arrivals.into_iter().for_each(|arrival| inbox.enqueue(arrival));
        }
    }
}
