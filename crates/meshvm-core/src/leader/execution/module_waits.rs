//! Finds the module of a stop's job: in the node's cache, in this shard, or at one of the job's homes.

use std::time::Duration;

use meshvm_protocol::{JobDefinition, JobNumber};
use rustc_hash::FxHashMap;

use crate::codec::decode;
use crate::context::Context;
use crate::error::Result;
use crate::leader::Leader;
use crate::leader::custody::Arrival;
use crate::leader::retry::RetryTimer;
use crate::state::Shard;
use crate::stop::LoadedJob;
use crate::store::keys;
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

impl Leader {
    pub(crate) fn find_job(
        &self,
        number: JobNumber,
        shard: &Shard,
        context: &mut Context,
    ) -> Result<Option<LoadedJob>> {
        if let Some(job) = context.modules.get(number) {
            return Ok(Some(job));
        }
        let definition = shard.table.read().get_inline(&keys::encode_job_definition(number))?;
        Ok(definition.and_then(|definition| load_job(number, definition, context)))
    }

    /// Sets `arrival` aside until its job's definition has arrived.
    pub(crate) fn await_module(&mut self, arrival: Arrival, context: &mut Context) {
        self.module_waits.0.entry(arrival.get_program().job).or_default().arrivals.push(arrival);
        self.request_modules(context);
    }

    /// Sends the requests that are due.
    pub(crate) fn request_modules(&mut self, context: &mut Context) {
        self.module_waits.0.retain(|&job, wait| {
            let Some(request_index) = wait.timer.take_due_request(context.now, RETRY_INTERVAL) else { return true };
            // Any home of the job has the definition, so each request goes to that of another arrival.
            let home = wait.arrivals[request_index % wait.arrivals.len()].get_program().home;
            context.request_payload(home, PayloadId::JobDefinition(job), self.shard);
            if wait.timer.is_exhausted(RETRY_COUNT_MAX) {
                wait.arrivals.retain(|arrival| !self.inbox.evict_arrival(arrival));
            }
            !wait.arrivals.is_empty()
        });
    }

    pub(crate) fn handle_job_definition(&mut self, job: JobNumber, definition: &[u8], context: &mut Context) {
        if (context.modules.get(job).is_some() || load_job(job, definition, context).is_some())
            && let Some(wait) = self.module_waits.0.remove(&job)
        {
            wait.arrivals.into_iter().for_each(|arrival| self.inbox.enqueue(arrival));
        }
    }
}

/// A definition that the home accepted and this node cannot load stalls the job; it does not fail it.
fn load_job(number: JobNumber, definition: &[u8], context: &mut Context) -> Option<LoadedJob> {
    let definition = decode::<JobDefinition>(definition).map_err(|error| error.to_string());
    let job =
        definition.and_then(|definition| context.modules.load(number, &definition).map_err(|error| error.to_string()));
    job.inspect_err(|error| tracing::error!(job = %number, %error, "cannot load the job's module")).ok()
}
