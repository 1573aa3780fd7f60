//! Stops that wait for their job's module, which any home of the job has.

use meshvm_protocol::JobNumber;
use rustc_hash::FxHashMap;

use crate::context::Context;
use crate::leader::custody::{Arrival, Inbox};
use crate::leader::payloads::PayloadRequests;
use crate::stop::ModuleCache;
use crate::token::TransferId;
use crate::wire::PayloadId;

#[derive(Default)]
pub(crate) struct ModuleWaits(FxHashMap<JobNumber, Vec<Arrival>>);

impl ModuleWaits {
    pub(super) fn is_waiting(&self, id: TransferId) -> bool {
        self.0.values().flatten().any(|arrival| arrival.is_transfer(id))
    }

    pub(super) fn add_arrival(&mut self, arrival: Arrival, payloads: &mut PayloadRequests, context: &mut Context) {
        let program = arrival.get_program();
        self.0.entry(program.job).or_default().push(arrival);
        payloads.request_payload(program.home, PayloadId::JobDefinition(program.job), context);
    }

    pub(crate) fn handle_definition(
        &mut self,
        job: JobNumber,
        definition: &[u8],
        modules: &mut ModuleCache,
        inbox: &mut Inbox,
        payloads: &mut PayloadRequests,
    ) {
        if modules.get(job).is_some() || modules.load_encoded(job, definition).is_some() {
            payloads.end_request(PayloadId::JobDefinition(job));
            self.0.remove(&job).into_iter().flatten().for_each(|arrival| inbox.enqueue(arrival));
        }
    }

    pub(crate) fn handle_failed_request(&mut self, job: JobNumber, inbox: &mut Inbox) {
        self.0.remove(&job).into_iter().flatten().for_each(|arrival| inbox.evict_arrival(arrival));
    }
}
