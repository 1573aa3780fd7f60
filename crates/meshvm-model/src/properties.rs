//! The safety properties, and the situations that the search must reach for them to mean something.

use stateright::Property;

use crate::CustodyModel;
use crate::state::{Cluster, Delta, Payload, Transfer};

pub const EACH_STOP_COMMITS_ONCE: &str = "each stop commits once";
pub const RESULT_IS_REPORTED_ONCE: &str = "the result is reported once and reflects every committed stop";
pub const STATE_MATCHES_UNINTERRUPTED_RUN: &str = "each stop continues the committed state and reads current data";
pub const GHOSTS_ARE_REBUILDABLE: &str = "the chain and the input of every unconsumed transfer are stored";

pub(crate) fn list_properties() -> Vec<Property<CustodyModel>> {
    vec![
        Property::always(EACH_STOP_COMMITS_ONCE, |_, cluster: &Cluster| {
            cluster.history.iter().enumerate().all(|(hop_index, (state, ..))| state.len() >= hop_index)
        }),
        Property::always(
            RESULT_IS_REPORTED_ONCE,
            |model: &CustodyModel, cluster: &Cluster| match &cluster.results[..] {
                [] => true,
                [result] => {
                    result.state_hash == list_committed_deltas(cluster)
                        && (result.payload == Payload::Completed) == (cluster.history.len() == model.stop_count)
                }
                _ => false,
            },
        ),
        Property::always(STATE_MATCHES_UNINTERRUPTED_RUN, |_, cluster: &Cluster| {
            let deltas = list_committed_deltas(cluster);
            let mut stops = cluster.history.iter().enumerate();
            stops.all(|(index, (state, delta, counter))| *state == deltas[..index] && delta.counter_read == *counter)
        }),
        Property::always(GHOSTS_ARE_REBUILDABLE, |_, cluster: &Cluster| {
            let mut transfers = cluster.shards.iter().flat_map(|shard| &shard.replicated.outbox);
            cluster.is_abandoned() || transfers.all(|transfer| is_rebuildable_or_consumed(cluster, transfer))
        }),
        Property::sometimes("a program is cancelled after a write", |model: &CustodyModel, cluster: &Cluster| {
            model.fault_count_max == 0
                || cluster
                    .results
                    .iter()
                    .any(|result| result.payload == Payload::Cancelled && !result.state_hash.is_empty())
        }),
        Property::sometimes(
            "a zombie and its successor read different data",
            |model: &CustodyModel, cluster: &Cluster| {
                model.fault_count_max == 0
                    || cluster.shards.iter().any(|shard| match (&shard.zombie, &shard.leader.uncommitted) {
                        (Some(zombie), Some(successor)) => {
                            zombie.inbound == successor.inbound && zombie.delta != successor.delta
                        }
                        _ => false,
                    })
            },
        ),
        Property::sometimes("a delegate continues after a fetched stop", |model: &CustodyModel, cluster: &Cluster| {
            !model.is_fetching
                || cluster.shards.iter().any(|shard| {
                    shard
                        .leader
                        .uncommitted
                        .as_ref()
                        .is_some_and(|record| record.is_fetched && !record.inbound.state_hash.is_empty())
                })
        }),
        Property::sometimes("collection overtakes a rebuild", |model: &CustodyModel, cluster: &Cluster| {
            let mut rebuilds = cluster.shards.iter().filter_map(|shard| shard.leader.rebuild.as_ref());
            model.fault_count_max == 0 || rebuilds.any(|(transfer, _)| !has_complete_chain(cluster, transfer))
        }),
        Property::sometimes("a recovered shard has lost a stop", |model: &CustodyModel, cluster: &Cluster| {
            let is_lost = |delta: &Delta| cluster.shards[usize::from(delta.shard)].replicated.consumed.is_empty();
            !model.is_recovering || list_committed_deltas(cluster).iter().any(is_lost)
        }),
    ]
}

fn list_committed_deltas(cluster: &Cluster) -> Vec<Delta> {
    cluster.history.iter().map(|&(_, delta, _)| delta).collect()
}

fn has_complete_chain(cluster: &Cluster, transfer: &Transfer) -> bool {
    let mut links = transfer.state_hash.iter().copied().enumerate();
    links.all(|link| cluster.shards[usize::from(link.1.shard)].replicated.links.contains(&link))
}

fn is_rebuildable_or_consumed(cluster: &Cluster, transfer: &Transfer) -> bool {
    transfer.payload != Payload::Hop
        || cluster.shards[usize::from(transfer.id.destination)].replicated.consumed.contains(&transfer.id)
        || (has_complete_chain(cluster, transfer) && cluster.has_input())
}
