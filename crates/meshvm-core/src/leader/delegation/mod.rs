//! The leader's side of delegation (see `placement`).
//!
//! `hot_partitions` assigns delegates, `updates` reads their copies, `grants` lets them write in turn, and `batches`
//! commits their stops. Safety rests on `batches` alone: grants only keep delegates from outdating each other's copies.
//! `refreshes` answers the caches of read-mostly partitions.

mod batches;
mod grants;
mod hot_partitions;
mod refreshes;
mod renewals;
mod updates;

use meshvm_protocol::{NodeId, PARTITION_BYTES_MAX};

use self::grants::Grants;
pub(crate) use self::hot_partitions::HotPartitions;
use self::renewals::Renewals;
use super::custody::Custody;
use super::tail::Tail;
use crate::context::Context;
use crate::error::Result;
use crate::io::Timestamp;
use crate::locks::LockTable;
use crate::placement::{LOAD_INTERVAL, NodeLoad};
use crate::state::Shard;
use crate::wire::{Batch, CopyRequest, DelegateRequest, RefreshRequest, UpdateCause};

#[derive(Default)]
pub(crate) struct Delegation {
    pub hot_partitions: HotPartitions,
    grants: Grants,
    pub renewals: Renewals,
    next_tick: Timestamp,
}

impl Delegation {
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
        // The custodians probe the stops that the delegate then no longer renews.
        if !context.map.serves_records(self.shard.id) {
            return Ok(());
        }
        match request {
            DelegateRequest::ReadCopy(_, CopyRequest { partition, .. })
            | DelegateRequest::Grant(CopyRequest { partition, .. })
            | DelegateRequest::Commit(Batch { partition, .. })
            | DelegateRequest::Refresh(RefreshRequest { copy: CopyRequest { partition, .. }, .. })
                if partition.len() > PARTITION_BYTES_MAX
                    || context.map.locate_partition(&partition) != self.shard.id => {}
            DelegateRequest::Refresh(request) => self.answer_refresh(delegate, request, context)?,
            DelegateRequest::ReadCopy(number, request) => {
                self.send_update(delegate, UpdateCause::Read(number), request, context)?
            }
            DelegateRequest::Grant(request) => self.delegation.grants.add_request(delegate, request, context),
            DelegateRequest::Commit(batch) => self.commit_batch(delegate, batch, context)?,
            DelegateRequest::Renew(renewals) => {
                for renewal in renewals {
                    let is_admitted =
                        self.shard.ledger.is_consumed(renewal.id) || self.custody.inbox.is_admitted(renewal.id);
                    self.delegation.renewals.add_renewal(delegate, renewal, is_admitted, context);
                }
            }
        }
        Ok(())
    }

    pub(super) fn handle_timeouts(&mut self, node_load: &NodeLoad, context: &mut Context) {
        let now = context.now;
        if now < self.delegation.next_tick {
            return;
        }
        self.delegation.next_tick = now + LOAD_INTERVAL;
        self.delegation.renewals.expire_renewals(now);
        self.delegation.grants.expire_grants(&mut self.custody.inbox, context);
        let Delegation { hot_partitions, grants, renewals, .. } = &mut *self.delegation;
        hot_partitions.record_backlogs(|queue| !renewals.is_empty() && grants.has_requests(queue));
        self.tail.versions.expire_partitions(now);
        self.delegation.hot_partitions.update_assignments(node_load, self.tail, self.locks, context);
        self.custody.inbox.delegated_queues = self.delegation.hot_partitions.iter_delegated_queues().collect();
    }
}
