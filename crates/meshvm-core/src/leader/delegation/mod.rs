//! The leader's side of delegation (see `placement`).
//!
//! `hot_partitions` assigns delegates, `updates` reads their copies, `grants` lets them write in turn, and `batches`
//! commits their stops. Safety rests on `batches` alone: grants only keep delegates from outdating each other's copies.

mod batches;
mod grants;
mod hot_partitions;
mod updates;

use meshvm_protocol::{Epoch, NodeId, PARTITION_BYTES_MAX};
use rustc_hash::FxHashMap;

use self::grants::Grants;
pub(crate) use self::hot_partitions::HotPartitions;
use super::custody::Custody;
use super::tail::Tail;
use crate::context::Context;
use crate::error::Result;
use crate::flow::Reservation;
use crate::io::Timestamp;
use crate::locks::LockTable;
use crate::placement::{LOAD_INTERVAL, NodeLoad};
use crate::state::Shard;
use crate::token::{FencingToken, TransferId};
use crate::wire::{Batch, CopyRequest, DelegateRequest, UpdateCause};

/// A renewal lasts for this many routing timeouts.
const RENEWAL_TIMEOUT_FACTOR: u32 = 2;
const RENEWAL_BYTES: usize = 64;

#[derive(Default)]
pub(crate) struct Delegation {
    pub hot_partitions: HotPartitions,
    grants: Grants,
    /// The transfers whose state a delegate has reported, with the epoch of its token and the expiry.
    renewals: FxHashMap<TransferId, (Epoch, Timestamp, Reservation)>,
    next_tick: Timestamp,
}

impl Delegation {
    /// Whether a probe with `token` needs no request for the state.
    pub(crate) fn is_renewed(&self, token: &FencingToken) -> bool {
        self.renewals.get(&token.id).is_some_and(|(epoch, ..)| *epoch == token.source_epoch)
    }

    pub(crate) fn get_deadline(&self, tail: &Tail) -> Option<Timestamp> {
        let is_idle = self.hot_partitions.is_idle() && self.grants.is_empty() && self.renewals.is_empty();
        (!is_idle || !tail.versions.is_empty()).then_some(self.next_tick)
    }

    /// Whether a hot partition stands still until a batch arrives.
    pub(crate) fn awaits_batch(&self) -> bool {
        self.hot_partitions.iter_queues().any(|queue| self.grants.is_open(queue))
    }
}

pub(super) struct DelegationServer<'a> {
    pub delegation: &'a mut Delegation,
    pub tail: &'a mut Tail,
    pub custody: &'a mut Custody,
    pub locks: &'a LockTable,
    pub shard: &'a Shard,
}

impl DelegationServer<'_> {
    pub(super) fn handle_request(
        &mut self,
        delegate: NodeId,
        request: DelegateRequest,
        context: &mut Context,
    ) -> Result<()> {
        match request {
            DelegateRequest::ReadCopy(_, CopyRequest { partition, .. })
            | DelegateRequest::Grant(CopyRequest { partition, .. })
            | DelegateRequest::Commit(Batch { partition, .. })
                if partition.len() > PARTITION_BYTES_MAX => {}
            DelegateRequest::ReadCopy(number, request) => {
                self.send_update(delegate, UpdateCause::Read(number), request, context)?
            }
            DelegateRequest::Grant(request) => self.delegation.grants.add_request(delegate, request),
            DelegateRequest::Commit(batch) => self.commit_batch(delegate, batch, context)?,
            DelegateRequest::Renew(transfers) => {
                let expiry = context.now + RENEWAL_TIMEOUT_FACTOR * context.routes.get_timeout();
                self.delegation.renewals.extend(transfers.into_iter().map_while(|(id, epoch)| {
                    Some((id, (epoch, expiry, context.memory.waiting_tokens.try_reserve(RENEWAL_BYTES)?)))
                }));
            }
        }
        Ok(())
    }

    pub(super) fn handle_timeouts(&mut self, node_load: &NodeLoad, context: &mut Context) -> Result<()> {
        let now = context.now;
        if now < self.delegation.next_tick {
            return Ok(());
        }
        self.delegation.next_tick = now + LOAD_INTERVAL;
        self.delegation.renewals.retain(|_, (_, expiry, _)| *expiry > now);
        self.delegation.grants.expire_grants(&mut self.custody.inbox, context);
        self.tail.versions.expire_partitions(now);
        self.delegation.hot_partitions.update_assignments(node_load, self.tail, self.locks, self.shard, context)?;
        self.custody.inbox.delegated_queues = self.delegation.hot_partitions.iter_queues().collect();
        Ok(())
    }
}
