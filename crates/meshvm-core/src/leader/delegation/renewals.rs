//! The transfers whose state has waited at a delegate for so long that their custodian may probe for them.
//!
//! A request for such a state would create a second copy of it. Whichever copy is proposed later is invalid, and takes
//! the rest of its batch with it. So probes are ignored, and a delegate is told when another copy has turned up.

use std::collections::BTreeMap;

use meshvm_protocol::{Epoch, NodeId, ShardId};
use rustc_hash::FxHashMap;

use crate::context::Context;
use crate::flow::Reservation;
use crate::io::Timestamp;
use crate::token::{FencingToken, TransferId};
use crate::wire::{Body, DelegateMessage, Renewal};

/// A renewal outlasts its interval by this many routing timeouts.
const TIMEOUT_FACTOR: u32 = 2;

struct RenewedTransfer {
    delegate: NodeId,
    source_epoch: Epoch,
    expiry: Timestamp,
    _reservation: Reservation,
}

#[derive(Default)]
pub(crate) struct Renewals {
    transfers: FxHashMap<TransferId, RenewedTransfer>,
    /// By delegate, the states that it should drop.
    superseded_transfers: BTreeMap<NodeId, Vec<TransferId>>,
}

impl Renewals {
    pub(super) fn is_empty(&self) -> bool {
        self.transfers.is_empty()
    }

    pub(crate) fn contains(&self, token: &FencingToken, context: &Context) -> bool {
        self.transfers.get(&token.id).is_some_and(|transfer| {
            transfer.source_epoch == token.source_epoch && !context.router.is_silent(transfer.delegate, context.now)
        })
    }

    /// With `is_admitted`, the leader has or had another copy of the state.
    pub(super) fn add_renewal(&mut self, delegate: NodeId, renewal: Renewal, is_admitted: bool, context: &Context) {
        let Renewal { id, source_epoch, interval } = renewal;
        self.remove_transfer(id, delegate);
        if is_admitted {
            self.superseded_transfers.entry(delegate).or_default().push(id);
        } else if let Some(_reservation) =
            context.memory.waiting_tokens.try_reserve(size_of::<(TransferId, RenewedTransfer)>())
        {
            let expiry = context.now + interval + TIMEOUT_FACTOR * context.routes.get_timeout();
            self.transfers.insert(id, RenewedTransfer { delegate, source_epoch, expiry, _reservation });
        }
    }

    /// Records that `holder` has sent the state or the stop of the transfer `id`.
    pub(crate) fn remove_transfer(&mut self, id: TransferId, holder: NodeId) {
        if let Some(transfer) = self.transfers.remove(&id).filter(|transfer| transfer.delegate != holder) {
            self.superseded_transfers.entry(transfer.delegate).or_default().push(id);
        }
    }

    pub(super) fn notify_delegates(&mut self, shard: ShardId, context: &mut Context) {
        while let Some((delegate, ids)) = self.superseded_transfers.pop_first() {
            context.send(delegate, Body::Delegate(shard, DelegateMessage::Superseded(ids)));
        }
    }

    pub(super) fn expire_renewals(&mut self, now: Timestamp) {
        self.transfers.retain(|_, transfer| transfer.expiry > now);
    }
}
