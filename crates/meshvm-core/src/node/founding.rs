//! Keeps the disks of a lost cluster apart from the cluster that was founded at its addresses.
//!
//! Both use the same epochs, indexes and map versions, so every message carries its sender's `FoundingId`, and a node
//! drops those of another founding. An empty node takes the id of a peer or of a command, and may change it until it has
//! a vote or a map. Safety does not depend on the rule that stops one of two conflicting nodes. The order of the ids is that of
//! two clocks, so it never stops a node or sets its files aside by itself.

use std::collections::BTreeSet;

use meshvm_protocol::{FoundingConflict, FoundingId, FoundingState, NodeId};

use super::Node;
use crate::error::Result;
use crate::raft::LogRecord;
use crate::routing::Routes;
use crate::wire::{Body, FoundingRefusal, PeerMessage};

impl Node {
    fn has_any_vote(&self) -> bool {
        self.replicas.values().any(|replica| replica.group.has_ever_joined())
    }

    fn get_bound_founding(&self) -> Option<FoundingId> {
        self.context.founding.filter(|_| self.has_any_vote() || self.context.map.version > 0)
    }

    /// Whether the node has only the founding map, and its cluster may have a later one.
    pub fn may_lack_map(&self) -> bool {
        self.context.map.version == 0 && (!self.has_caught_up() || self.membership.has_seen_later_map(&self.context))
    }

    /// An id that an empty node has only heard may be that of the lost cluster, so it is not reported.
    pub(super) fn get_founding_state(&self) -> FoundingState {
        match (self.get_bound_founding(), self.requested_founding) {
            (Some(id), _) => FoundingState::Bound(id),
            (None, Some(id)) if !self.replicas.is_empty() => FoundingState::Initializing(id),
            (None, _) => FoundingState::Empty(self.suggested_founding),
        }
    }

    /// Returns `false` if the node is bound to another founding.
    pub(super) fn adopt_founding(&mut self, id: FoundingId) -> bool {
        if self.context.founding != Some(id) && self.get_bound_founding().is_none() {
            LogRecord::Founding(id).append_to(&self.context.disk.log, Default::default());
            if self.context.founding.replace(id).is_some() {
                // Their unsent answers may report positions of the previous founding.
                self.replicas.values_mut().for_each(|replica| replica.group.restart_rejoin(&mut self.context));
                self.context.discard_group_messages();
                self.reset_rejoins(None);
                self.context.routes = Routes::new(&self.context.map);
                self.context.recovery_history = Default::default();
                self.raft_services.watermarks.clear_watermarks();
            }
        }
        self.context.founding == Some(id)
    }

    /// Lets the shards without entries start, unless the node is bound to another founding.
    pub(super) fn initialize_founding(&mut self, id: FoundingId) {
        if !self.adopt_founding(id) {
            return;
        }
        if self.get_bound_founding().is_none() && self.requested_founding != Some(id) {
            self.reset_rejoins(Some(id));
        }
        self.replicas.values_mut().for_each(|replica| replica.group.permit_initialization());
    }

    /// Answers and the permission of `cluster init` are valid in one founding only.
    fn reset_rejoins(&mut self, requested_founding: Option<FoundingId>) {
        self.requested_founding = requested_founding;
        self.replicas.values_mut().for_each(|replica| replica.group.reset_rejoin());
    }

    /// Returns whether `message`, from the connection to `peer`, counts.
    pub(super) fn admit_founding(&mut self, peer: NodeId, message: &PeerMessage) -> Result<bool> {
        let Some(id) = message.founding.filter(|&id| Some(id) != self.context.founding) else { return Ok(true) };
        let Some(own_id) = self.get_bound_founding() else {
            let may_adopt = self.context.founding.is_none() || matches!(message.body, Body::FoundingRefusal(_));
            return Ok(may_adopt && self.adopt_founding(id));
        };
        if let Body::FoundingRefusal(refusal) = message.body {
            self.check_founding_refusal([(self.context.node, own_id), (peer, id)], refusal)?;
            // Only one side answers a refusal. The other may not know this node, and then sends nothing else.
            if id > own_id {
                return Ok(false);
            }
        }
        let has_recovered = self.context.recovery_history != Default::default();
        let refusal = FoundingRefusal { has_leader: self.has_any_leader(), has_recovered };
        self.context.send(peer, Body::FoundingRefusal(refusal));
        Ok(false)
    }

    fn has_any_leader(&self) -> bool {
        self.replicas.values().any(|replica| replica.group.get_leader(&self.raft_services, &self.context).is_some())
    }

    /// Records that `peer` has another founding or lineage. Returns whether most nodes of this node's shards have one.
    pub(super) fn record_foreign_peer(&mut self, peer: NodeId) -> bool {
        if self.foreign_peers.insert(peer) {
            tracing::warn!(%peer, "the data directory of a peer is from another `cluster init` or `cluster recover`");
        }
        let map = &self.context.map;
        let shards = map.iter_shards_of(self.context.node);
        let mut nodes = BTreeSet::from_iter(shards.flat_map(|shard| map.get_replica_set(shard).iter_nodes()));
        if nodes.is_empty() {
            nodes.extend(map.members.keys());
        }
        2 * nodes.intersection(&self.foreign_peers).count() > nodes.len()
    }

    /// Fails if this node must stop. A `cluster init` may have been a mistake, so only a recovery sets its files aside.
    fn check_founding_refusal(&mut self, foundings: [(NodeId, FoundingId); 2], refusal: FoundingRefusal) -> Result<()> {
        let [(_, own_id), (peer, peer_id)] = foundings;
        let is_starting = self.replicas.values().all(|replica| replica.group.is_rejoining());
        let is_in_minority = self.record_foreign_peer(peer);
        if !(is_in_minority || (refusal.has_leader && (is_starting || !self.has_any_leader()))) {
            Ok(())
        // The map of a join outlasts a quarantine, so a second one would not help.
        } else if peer_id > own_id && is_starting && refusal.has_recovered && self.has_any_vote() {
            Err(crate::recovery::report_lost_directory(peer))
        } else {
            Err(FoundingConflict(foundings).into())
        }
    }
}
