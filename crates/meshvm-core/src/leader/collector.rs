//! Deletes the links that no rebuild can need: those of finished programs, and those behind a later checkpoint.
//!
//! Both facts are committed and permanent, so they are safe to act on however late they arrive.

use std::ops::ControlFlow;
use std::time::Duration;

use meshvm_protocol::ShardId;
use rangemap::RangeSet;

use super::Leader;
use super::proposals::Completion;
use crate::context::Context;
use crate::error::Result;
use crate::message::{CustodyMessage, PayloadId};
use crate::state::link::get_previous_shard;
use crate::state::{Command, Shard};
use crate::store::{LinkId, keys};

const COLLECTION_INTERVAL: Duration = Duration::from_secs(2);
const LINKS_PER_COMMAND_MAX: usize = 1 << 16;

impl Leader {
    /// Asks the homes of the stored links which of their programs have finished.
    pub(super) fn poll_homes(&mut self, shard: &Shard, context: &mut Context) {
        if shard.ledger.link_counts.is_empty() || context.now >= self.next_collection {
            self.next_collection = context.now + COLLECTION_INTERVAL + context.draw_jitter(COLLECTION_INTERVAL / 2);
            for &home in shard.ledger.link_counts.keys() {
                context.request_payload(home, PayloadId::FinishedSerials { home }, shard.id);
            }
        }
    }

    pub(super) fn collect_finished(
        &mut self,
        home: ShardId,
        finished_serials: &RangeSet<u64>,
        shard: &Shard,
        context: &mut Context,
    ) -> Result<()> {
        let mut links = Vec::new();
        let prefix = keys::links_of_home(home);
        self.proposals.read(shard).scan(&prefix, &prefix, |key, _| {
            links.extend(keys::split_link(key).filter(|link| finished_serials.contains(&link.serial)));
            Ok(if links.len() < LINKS_PER_COMMAND_MAX { ControlFlow::Continue(()) } else { ControlFlow::Break(()) })
        })?;
        if !links.is_empty() {
            self.propose_collection(links, context);
        }
        Ok(())
    }

    /// Deletes `link` and passes the request on to its predecessor. If that is lost, `poll_homes` finds the rest.
    pub(super) fn collect_superseded(&mut self, link: LinkId, shard: &Shard, context: &mut Context) -> Result<()> {
        let Some(value) = self.proposals.read(shard).get(&keys::link(link))? else { return Ok(()) };
        if let Some(previous_shard) = get_previous_shard(&value.read(&context.log)?)
            && let Some(stop_index) = link.stop_index.checked_sub(1)
        {
            context.send_to_leader(previous_shard, CustodyMessage::DropLink(LinkId { stop_index, ..link }));
        }
        self.propose_collection(vec![link], context);
        Ok(())
    }

    fn propose_collection(&mut self, links: Vec<LinkId>, context: &mut Context) {
        context.counters.links_collected += links.len() as u64;
        let batch = self.proposals.open_batch();
        links.iter().for_each(|&link| batch.overlay.delete(keys::link(link)));
        batch.add(&Command::CollectLinks(links), Completion::Nothing);
    }
}
