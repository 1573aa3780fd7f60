//! Finds the jobs whose programs wait too long, so that their homes refuse new calls (see `flow::CallAdmission`).
//!
//! Only a home knows whether a job has calls. So a shard reports a delayed stop to one home, which tells all nodes.

use std::collections::BTreeMap;
use std::time::Duration;

use meshvm_protocol::JobNumber;

use super::launcher::Launcher;
use crate::context::Context;
use crate::flow::CALL_WAIT_MAX;
use crate::io::Timestamp;
use crate::leader::custody::Inbox;
use crate::leader::services::LeaderServices;
use crate::token::ProgramKey;
use crate::wire::{Body, CustodyMessage};

const SWEEP_INTERVAL: Duration = Duration::from_millis(150);

#[derive(Default)]
pub(crate) struct DelayMonitor {
    next_sweep: Timestamp,
}

impl DelayMonitor {
    pub(crate) fn get_deadline(&self, inbox: &Inbox, launcher: &Launcher) -> Option<Timestamp> {
        (inbox.len() > 0 || launcher.iter_waits().next().is_some()).then_some(self.next_sweep)
    }

    /// `stop_waits` has stops that wait for their turn or for a lock, with the times since which they do.
    pub(crate) fn report_delays(
        &mut self,
        stop_waits: impl Iterator<Item = (ProgramKey, Timestamp)>,
        launcher: &Launcher,
        services: &mut LeaderServices,
        context: &mut Context,
    ) {
        let now = context.now;
        if now < self.next_sweep {
            return;
        }
        self.next_sweep = now + SWEEP_INTERVAL;
        // The home of the latest stop is the most likely to have had a recent call.
        let mut latest_stops = BTreeMap::new();
        for (program, time) in stop_waits.filter(|&(_, time)| now - time > CALL_WAIT_MAX) {
            let latest = latest_stops.entry(program.job).or_insert((time, program.home));
            *latest = (time, program.home).max(*latest);
        }
        for (job, (_, home)) in latest_stops {
            context.send_to_leader(home, CustodyMessage::DelayedStop(job));
        }
        for (job, _) in launcher.iter_waits().filter(|&(_, time)| now - time > CALL_WAIT_MAX) {
            announce_delay(job, services, context);
        }
    }
}

/// Makes all nodes refuse the new calls of `job`, if this node has had calls of it.
pub(crate) fn announce_delay(job: JobNumber, services: &mut LeaderServices, context: &mut Context) {
    if services.call_admission.needs_announcement(job, context.now) {
        services.call_admission.record_delay(job, context.now);
        context.router.broadcast(u8::MAX, |dimension_count| Body::DelayedJob { job, dimension_count }, context.now);
    }
}
