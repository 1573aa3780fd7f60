//! A replica that has won an election, and waits for the first entry of its epoch to commit before it serves.
//!
//! It overlaps that wait with the work that needs no committed state: it sorts its deferred writes, and makes the
//! custodians send their tokens (journal/decisions/timeouts.md).

use std::collections::BTreeSet;

use meshvm_protocol::{Epoch, NodeId};

use crate::context::Context;
use crate::error::Result;
use crate::flow::Reservation;
use crate::io::Timestamp;
use crate::leader::{Leader, LeaderServices};
use crate::state::Shard;
use crate::wire::{Body, CustodyMessage};

pub(crate) struct ElectedLeader {
    pub epoch: Epoch,
    election_time: Timestamp,
    early_messages: Vec<(NodeId, CustodyMessage, Reservation)>,
    /// Includes the senders of the messages that were dropped for lack of memory.
    senders: BTreeSet<NodeId>,
}

impl ElectedLeader {
    /// Tells all nodes, each of which would otherwise wait for a timeout at the previous leader
    /// (journal/decisions/routing.md).
    pub(crate) fn announce(shard: &Shard, epoch: Epoch, context: &mut Context) -> Self {
        tracing::debug!(shard = %shard.id, %epoch, "elected");
        let (shard, leader) = (shard.id, context.node);
        // Every node presumes that the preferred replica has won the first election.
        if epoch > Epoch(1) || context.map.get_replicas(shard)[0] != leader {
            let create_body = |dimension_count| Body::Elected { shard, epoch, leader, dimension_count };
            context.router.broadcast(u8::MAX, create_body, context.now);
        }
        Self { epoch, election_time: context.now, early_messages: Vec::new(), senders: BTreeSet::new() }
    }

    /// Does nothing in the step of the election, so that the first entry leaves the node before the sort.
    pub(crate) fn prepare_table(&self, shard: &mut Shard, context: &Context) -> Result<()> {
        if context.now > self.election_time { shard.table.index_records() } else { Ok(()) }
    }

    /// Keeps `message` if there is room. Otherwise the custodian's next probe repeats it.
    pub(crate) fn defer_message(&mut self, sender: NodeId, message: CustodyMessage, context: &Context) {
        self.senders.insert(sender);
        if let Some(reservation) =
            context.memory.waiting_tokens.try_reserve(size_of_val(&message) + message.estimate_bytes())
        {
            self.early_messages.push((sender, message, reservation));
        }
    }

    pub(crate) fn deliver_messages(
        self,
        leader: &mut Leader,
        services: &mut LeaderServices,
        shard: &Shard,
        context: &mut Context,
    ) -> Result<()> {
        let messages: Vec<_> = self.early_messages.into_iter().map(|(sender, message, _)| (sender, message)).collect();
        messages
            .into_iter()
            .try_for_each(|(sender, message)| leader.handle_message(sender, message, services, shard, context))
    }

    /// Tells the senders to look for another leader.
    pub(crate) fn resign(self, shard: &mut Shard, context: &mut Context) {
        shard.table.defer_records();
        for sender in self.senders {
            context.send(sender, Body::Redirect { shard: shard.id, epoch: self.epoch, leader: None });
        }
    }
}
