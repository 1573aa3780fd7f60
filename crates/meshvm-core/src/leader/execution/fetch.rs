//! The data shard's side of a fetch: it sends a copy of a partition to a delegate, and commits the delegate's stop
//! if the partition has not changed since.
//!
//! The copy may include uncommitted writes. That is safe, because the stop can only be committed after them, by
//! this leader, in this epoch.

use std::time::Duration;

use meshvm_protocol::{NodeId, PARTITION_BYTES_MAX};
use rustc_hash::FxHashMap;

use crate::context::Context;
use crate::error::Result;
use crate::io::Timestamp;
use crate::leader::Leader;
use crate::leader::tail::{Inbound, Successor};
use crate::state::Shard;
use crate::store::decode_writes;
use crate::token::{FencingToken, QueueKey};
use crate::wire::{Body, CopyVersion, FetchMessage, FetchedStop};

/// For this long, a fetch keeps other fetches away from its partition. It never delays a stop that has moved here.
const FETCH_TIMEOUT: Duration = Duration::from_millis(500);

/// The copies that are still current, at most one per partition.
#[derive(Default)]
pub(crate) struct Fetches {
    current_copies: FxHashMap<QueueKey, (CopyVersion, Timestamp)>,
    copy_count: u64,
}

impl Fetches {
    /// Must be called for every write to the partition.
    pub(crate) fn invalidate(&mut self, partition: QueueKey) {
        self.current_copies.remove(&partition);
    }

    pub(crate) fn expire(&mut self, now: Timestamp) {
        self.current_copies.retain(|_, (_, deadline)| *deadline > now);
    }
}

impl Leader {
    /// Whether the transfer is new and its partition has no locks and no other stop.
    fn is_uncontended(&self, token: &FencingToken, shard: &Shard) -> bool {
        !shard.ledger.is_obsolete(token)
            && !self.inbox.is_admitted(token.id)
            && !self.inbox.is_active(token.transfer.queue)
            && !self.locks.is_in_use(token.transfer.queue)
            && !self.job_flags.is_cancelled(token.transfer.program.job)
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
            && !self.fetches.current_copies.contains_key(&queue)
            && partition.len() <= PARTITION_BYTES_MAX
        {
            message = match self.proposals.copy_partition(partition, bytes_max, shard, context)? {
                None => FetchMessage::TooLarge,
                Some(records) => {
                    self.fetches.copy_count += 1;
                    let version = CopyVersion { epoch: self.epoch, number: self.fetches.copy_count };
                    self.fetches.current_copies.insert(queue, (version, context.now + FETCH_TIMEOUT));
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
        if self.fetches.current_copies.get(&queue).is_none_or(|(current, _)| *current != version) {
            return Ok(false);
        }
        self.fetches.invalidate(queue);
        let is_acceptable = self.is_uncontended(&token, shard) && context.memory.can_run_stop();
        let Some(writes) = decode_writes(&writes).ok().filter(|_| is_acceptable) else { return Ok(false) };
        let inbound = Inbound { id: token.id, holder: delegate };
        self.advance_cut_clock(token.transfer.clock, context);
        if !self.preserve_records(&writes, shard, context)? {
            return Ok(false);
        }
        self.inbox.admit_without_state(token, delegate);
        self.propose_stop(Some(inbound), stop, writes, None, Successor::Delegate(inbound), context);
        Ok(true)
    }
}
