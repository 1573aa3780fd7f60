//! Deletes the links that no rebuild can need: those of finished programs, and those behind a later checkpoint.
//!
//! Both facts are committed and permanent, so they are safe to act on however late they arrive. Only a backup needs
//! earlier states, so its cut pins the links that precede it.

use std::ops::ControlFlow;
use std::time::Duration;

use meshvm_protocol::ShardId;

use crate::context::Context;
use crate::error::Result;
use crate::io::{NEXT_TICK, Timestamp};
use crate::leader::services::LeaderServices;
use crate::leader::tail::Tail;
use crate::state::Shard;
use crate::state::link::get_previous_link;
use crate::store::LinkId;
use crate::wire::CustodyMessage;

const SWEEP_INTERVAL: Duration = Duration::from_millis(500);
/// The interval doubles up to this while the shard has no stops and one sweep covers its links. Each costs three syncs.
const IDLE_SWEEP_INTERVAL_MAX: Duration = Duration::from_secs(4);
/// A sweep ends after it has passed this many links that are still needed, plus `SWEEP_LINKS_PER_STOP` for each stop since the last one.
const SWEEP_LINK_COUNT_MIN: u64 = 4096;
const SWEEP_LINKS_PER_STOP: u64 = 2;
/// A sweep takes several ticks, because all replicas delete the links of one tick in one step.
const TICK_LINK_COUNT_MAX: u64 = 1024;
/// A shard with this many stops per interval is busy.
const BUSY_STOP_COUNT: u64 = 128;
/// The needed links after which the sweep of a busy shard ends, while there is memory for more.
const BUSY_SWEEP_LINK_COUNT: u64 = 256;

/// A cursor that goes round the shard's links, the oldest first.
pub(crate) struct LinkCollector {
    next_link: LinkId,
    next_time: Timestamp,
    interval: Duration,
    stop_count: u64,
    /// The needed links that the sweep in progress may still pass.
    remaining_count: u64,
}

impl LinkCollector {
    pub(crate) fn new(shard: &Shard) -> Self {
        Self {
            next_link: LinkId::default(),
            next_time: Timestamp::default(),
            interval: SWEEP_INTERVAL,
            stop_count: shard.stop_count,
            remaining_count: 0,
        }
    }

    pub(crate) fn get_deadline(&self, shard: &Shard) -> Option<Timestamp> {
        (!shard.ledger.link_counts.is_empty()).then_some(if self.remaining_count > 0 {
            NEXT_TICK
        } else {
            self.next_time
        })
    }

    fn begin_sweep(&mut self, shard: &Shard, context: &Context) {
        let new_stop_count = shard.stop_count - self.stop_count;
        let is_idle = new_stop_count == 0 && shard.ledger.count_links() <= SWEEP_LINK_COUNT_MIN;
        self.interval = if is_idle { IDLE_SWEEP_INTERVAL_MAX.min(2 * self.interval) } else { SWEEP_INTERVAL };
        (self.next_time, self.stop_count) = (context.now + self.interval, shard.stop_count);
        if new_stop_count >= BUSY_STOP_COUNT && !context.memory.has_many_links() {
            // A later sweep finds more garbage for the same work. But the oldest links of short programs are all garbage,
            // and a checkpoint would store them.
            (self.next_link, self.remaining_count) = (LinkId::default(), BUSY_SWEEP_LINK_COUNT);
        } else {
            self.remaining_count = SWEEP_LINK_COUNT_MIN + SWEEP_LINKS_PER_STOP * new_stop_count;
        }
    }

    /// Collects the links of the programs that the node knows to be finished.
    pub(crate) fn sweep_links(
        &mut self,
        services: &LeaderServices,
        tail: &mut Tail,
        shard: &Shard,
        context: &mut Context,
    ) -> Result<()> {
        if self.remaining_count == 0 && context.now >= self.next_time && !shard.ledger.link_counts.is_empty() {
            self.begin_sweep(shard, context);
        }
        // The tombstones would take the room that is reserved for small jobs.
        if context.memory.checkpoint_lag.is_active() {
            self.remaining_count = 0;
        }
        if self.remaining_count == 0 {
            return Ok(());
        }
        let (mut budget, mut examined_count) = (std::mem::take(&mut self.remaining_count), 0);
        let first_unpinned = LinkId { index: tail.get_cuts().get_pinned_link_end(), home: ShardId(0), serial: 0 };
        let first_link = std::mem::take(&mut self.next_link).max(first_unpinned);
        let mut links = Vec::new();
        shard.table.scan_links(first_link, |link| {
            if budget == 0 || examined_count == TICK_LINK_COUNT_MAX {
                (self.next_link, self.remaining_count) = (link, budget);
                return ControlFlow::Break(());
            }
            if !tail.is_collected(link) {
                examined_count += 1;
                match services.finished_programs.contains(link.home, link.serial) {
                    true => links.push(link),
                    false => budget -= 1,
                }
            }
            ControlFlow::Continue(())
        })?;
        if !links.is_empty() {
            propose_collection(links, tail, context);
        }
        Ok(())
    }

    /// Deletes `link` and passes the request on to its predecessor. If that is lost, a sweep finds the rest.
    pub(crate) fn collect_superseded(
        &self,
        link: LinkId,
        tail: &mut Tail,
        shard: &Shard,
        context: &mut Context,
    ) -> Result<()> {
        if link.index < tail.get_cuts().get_pinned_link_end() {
            return Ok(());
        }
        let Some(value) = shard.table.get_link(link)?.filter(|_| !tail.is_collected(link)) else { return Ok(()) };
        if let Some(previous) = get_previous_link(&value.read(&context.disk.log)?) {
            context.send_to_leader(previous.shard, CustodyMessage::DropLink(LinkId { index: previous.index, ..link }));
        }
        propose_collection(vec![link], tail, context);
        Ok(())
    }
}

fn propose_collection(links: Vec<LinkId>, tail: &mut Tail, context: &mut Context) {
    context.counters.links_collected += links.len() as u64;
    tail.collect_links(links);
}
