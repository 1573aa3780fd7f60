//! `cluster recover`: one shard restarts from a replica that lacks a suffix of the log, and all abandon the program.
//!
//! The shard is stalled between the loss and the override, which the other shards cannot tell from a delay.

use crate::CustodyModel;
use crate::state::{Action, Cluster, LeaderState, Shard};

impl CustodyModel {
    pub(crate) fn list_recovery_actions(&self, cluster: &Cluster, actions: &mut Vec<Action>) {
        let intact_shards = (0..).zip(&cluster.shards).filter(|(_, shard)| !shard.replicated.is_abandoned);
        let intact_shards = intact_shards.map(|(id, _)| id);
        if cluster.is_abandoned() {
            actions.extend(intact_shards.map(Action::AbandonPrograms));
        } else if cluster.survivor.is_some() {
            actions.push(Action::Override);
        } else if self.is_recovering {
            actions.extend(intact_shards.map(Action::StopReplication));
        }
    }
}

pub(crate) fn override_shard(cluster: &mut Cluster) -> Option<()> {
    let (id, mut replicated) = cluster.survivor.take()?;
    let shard = cluster.get_shard(id);
    replicated.epoch = shard.replicated.epoch + 1;
    (shard.replicated, shard.zombie) = (replicated, None);
    abandon_programs(shard);
    Some(())
}

pub(crate) fn abandon_programs(shard: &mut Shard) {
    let replicated = &mut shard.replicated;
    (replicated.is_abandoned, replicated.has_input) = (true, false);
    replicated.outbox.clear();
    shard.leader = LeaderState::default();
}
