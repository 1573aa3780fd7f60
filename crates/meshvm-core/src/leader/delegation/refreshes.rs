//! Answers the nodes that cache a partition. This shard neither sees nor logs the stops that they run.

use meshvm_protocol::NodeId;

use super::DelegationServer;
use crate::context::Context;
use crate::error::Result;
use crate::token::QueueKey;
use crate::wire::{Body, DelegateMessage, RefreshRequest, RefreshResponse};

impl DelegationServer<'_> {
    /// Like a client's read, it reads the tail, and answers once a quorum has confirmed that.
    pub(super) fn answer_refresh(
        &mut self,
        sender: NodeId,
        RefreshRequest { readers, copy, clock, loads }: RefreshRequest,
        context: &mut Context,
    ) -> Result<()> {
        if !context.memory.uncommitted_requests.is_below_limit() {
            return Ok(());
        }
        let queue = QueueKey::hash(copy.partition.as_bytes());
        loads.into_iter().for_each(|load| self.delegation.hot_partitions.record_load(queue, load, false));
        // A later write must not be in a cut that lacks the stops before these reads.
        self.tail.advance_cut_clock(clock, context);
        // The home of an attempt that has a lock may have committed its writes.
        let update = (!self.locks.is_in_use(queue)).then(|| self.read_update(copy, context)).transpose()?;
        context.counters.cache_refreshes_answered += 1;
        let response = RefreshResponse { readers, queue, update, clock: self.tail.get_cuts().clock };
        let body = Body::Delegate(self.shard.id, DelegateMessage::Refreshed(Box::new(response)));
        self.tail.send_after_commit(sender, body, context);
        Ok(())
    }
}
