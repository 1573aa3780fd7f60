//! Runs a leader's stops (`runner`, `long_stops`, `cached_stops`, `local_programs`), consumes `arrived_results`, and
//! requests what they lack: `module_waits`, `remote_input`, `previews`.

mod arrived_results;
mod cached_stops;
mod local_programs;
mod long_stops;
mod module_waits;
mod previews;
mod remote_input;
mod restored_states;
mod runner;
mod visit_counts;

use meshvm_protocol::StopWait;

use self::cached_stops::CachedStops;
use self::long_stops::LongStops;
pub(crate) use self::long_stops::StartableStop;
use self::module_waits::ModuleWaits;
use self::previews::Previews;
pub(crate) use self::remote_input::{RemoteInputs, read_input_part};
pub(crate) use self::runner::StopRunner;
use self::visit_counts::VisitCounts;
use super::custody::{Arrival, Inbox};
use super::services::LeaderServices;
use super::tail::Tail;
use crate::context::Context;
use crate::io::{Timestamp, find_earliest};
use crate::state::Shard;
use crate::store::LoadQueue;
use crate::token::TransferId;

#[derive(Default)]
pub(crate) struct Executor {
    pub long_stops: LongStops,
    pub module_waits: ModuleWaits,
    /// The stops whose records are being read from the disk.
    pub disk_waits: LoadQueue<Arrival>,
    pub previews: Previews,
    remote_inputs: RemoteInputs,
    cached_stops: CachedStops,
    visit_counts: VisitCounts,
}

impl Executor {
    pub(crate) fn new(shard: &Shard, context: &Context) -> Self {
        Self { remote_inputs: RemoteInputs::new(shard.id, context), ..Self::default() }
    }

    pub(crate) fn describe_wait(&self, id: TransferId) -> Option<StopWait> {
        let wait = self.long_stops.describe_wait(id);
        let wait = wait.or_else(|| self.module_waits.is_waiting(id).then_some(StopWait::Module));
        let wait =
            wait.or_else(|| self.disk_waits.iter().any(|arrival| arrival.is_transfer(id)).then_some(StopWait::Disk));
        let wait = wait.or_else(|| self.cached_stops.is_waiting(id).then_some(StopWait::Delivery));
        wait.or_else(|| self.remote_inputs.is_waiting(id).then_some(StopWait::Input))
    }

    pub(crate) fn get_deadline(&self) -> Option<Timestamp> {
        find_earliest([
            self.long_stops.get_deadline(),
            self.remote_inputs.get_deadline(),
            self.previews.get_deadline(),
            self.cached_stops.get_deadline(),
        ])
    }

    pub(crate) fn handle_timeouts(
        &mut self,
        inbox: &mut Inbox,
        services: &mut LeaderServices,
        tail: &Tail,
        shard: &Shard,
        context: &Context,
    ) {
        self.long_stops.handle_timeouts(tail, &mut services.runtime.modules, &mut services.quotas, inbox, context);
        self.previews.remove_expired(context.now);
        self.remote_inputs.sweep_cache(shard, context.now);
    }
}
