//! The data shard's side of a fetch: it sends a copy of a partition to a delegate, and commits the delegate's stop
//! if the partition has not changed since.
//!
//! The copy may include uncommitted writes. That is safe, because the stop can only be committed after them, by
//! this leader, in this epoch.

use meshvm_protocol::{NodeId, PARTITION_BYTES_MAX};

use super::custody::{FinishedStop, Inbox, propose_stop};
use super::tail::{Inbound, Successor, Tail};
use crate::context::Context;
use crate::error::Result;
use crate::locks::LockTable;
use crate::state::Shard;
use crate::store::decode_writes;
use crate::token::FencingToken;
use crate::wire::{Body, FetchMessage, FetchedStop};

pub(super) struct FetchServer<'a> {
    pub tail: &'a mut Tail,
    pub inbox: &'a mut Inbox,
    pub locks: &'a LockTable,
}

impl FetchServer<'_> {
    /// Whether the transfer is new and its partition has no locks and no other stop.
    fn is_uncontended(&self, token: &FencingToken, shard: &Shard) -> bool {
        !shard.ledger.is_obsolete(token)
            && !self.inbox.is_admitted(token.id)
            && !self.inbox.is_active(token.transfer.queue)
            && !self.locks.is_in_use(token.transfer.queue)
            && !self.tail.get_job_flags().is_cancelled(token.transfer.program.job)
    }

    pub(crate) fn serve_fetch(
        &mut self,
        token: FencingToken,
        partition: &str,
        bytes_max: usize,
        delegate: NodeId,
        shard: &Shard,
        context: &mut Context,
    ) -> Result<()> {
        let queue = token.transfer.queue;
        let mut message = FetchMessage::Conflict;
        if self.is_uncontended(&token, shard)
            && self.tail.copies.get_version(queue).is_none()
            && partition.len() <= PARTITION_BYTES_MAX
        {
            message = match self.tail.copy_partition(partition, bytes_max, shard, context)? {
                None => FetchMessage::TooLarge,
                Some(records) => {
                    let version = self.tail.copies.create_version(queue, self.tail.epoch, context.now);
                    FetchMessage::Records { version, records: Box::new(records) }
                }
            };
        }
        context.send(delegate, Body::Fetch { shard: shard.id, id: token.id, message });
        Ok(())
    }

    /// Returns `false` if the delegate must move the state instead.
    pub(crate) fn commit_fetched_stop(
        &mut self,
        fetched: FetchedStop,
        delegate: NodeId,
        shard: &Shard,
        context: &mut Context,
    ) -> Result<bool> {
        let FetchedStop { token, version, stop, writes } = fetched;
        let queue = token.transfer.queue;
        if self.tail.copies.get_version(queue) != Some(version) {
            return Ok(false);
        }
        self.tail.copies.invalidate_version(queue);
        let is_acceptable = self.is_uncontended(&token, shard) && context.memory.can_run_stop();
        let Some(writes) = decode_writes(&writes).ok().filter(|_| is_acceptable) else { return Ok(false) };
        let inbound = Inbound::new(&token, delegate);
        self.tail.advance_cut_clock(token.transfer.clock, context);
        if !self.tail.preserve_written_records(&writes, shard, context)? {
            return Ok(false);
        }
        self.inbox.admit_without_state(token, delegate);
        let stop = FinishedStop {
            inbound: Some(inbound),
            stop,
            writes,
            footprint: None,
            successor: Successor::Delegate(inbound),
        };
        propose_stop(stop, self.tail, shard, context)?;
        Ok(true)
    }
}
