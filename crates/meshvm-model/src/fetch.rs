//! Fetch: a delegate keeps the state, runs the stop on a copy of the data, and asks the data shard to commit it.

use crate::state::{Cluster, CopyVersion, Delegate, Delta, Message, Payload, StopRecord, Transfer};
use crate::{CustodyModel, Defect};

fn get_version(cluster: &mut Cluster, transfer: &Transfer) -> CopyVersion {
    let replicated = &cluster.get_shard(transfer.id.destination).replicated;
    CopyVersion { epoch: replicated.epoch, counter: replicated.counter }
}

impl CustodyModel {
    /// The read is atomic here. The delay of the proposal stands for that of the copy too.
    pub(crate) fn fetch_partition(&self, cluster: &mut Cluster) {
        let Some(mut delegate) = cluster.delegate.take() else { return };
        let (transfer, source_epoch) = (delegate.transfer.clone(), delegate.source_epoch);
        let version = get_version(cluster, &transfer);
        delegate.proposed = Some(Delta { shard: transfer.id.destination, counter_read: version.counter });
        cluster.delegate = Some(delegate);
        self.send_message(cluster, Message::FetchedStop { transfer, source_epoch, version });
    }

    /// The delegate gives up fetching and offers the state, with the token unchanged.
    pub(crate) fn move_state(&self, cluster: &mut Cluster) {
        if let Some(Delegate { transfer, source_epoch, .. }) = cluster.delegate.take() {
            self.send_message(cluster, Message::Offer { transfer, source_epoch, has_state: true });
        }
    }

    pub(crate) fn receive_fetched_stop(&self, cluster: &mut Cluster, inbound: Transfer, version: CopyVersion) {
        let is_current = version == get_version(cluster, &inbound) || self.defect == Some(Defect::NoVersionCheck);
        let is_consumed = self.is_consumed(cluster, inbound.id);
        let shard = cluster.get_shard(inbound.id.destination);
        if is_current && !is_consumed && !shard.replicated.is_cancelled && shard.leader.uncommitted.is_none() {
            let delta = Some(Delta { shard: inbound.id.destination, counter_read: version.counter });
            shard.leader.uncommitted =
                Some(StopRecord { epoch: shard.replicated.epoch, inbound, delta, is_fetched: true });
        }
    }

    /// The delegate continues only if the token names its own bytes.
    pub(crate) fn receive_next_token(&self, cluster: &mut Cluster, transfer: Transfer, source_epoch: u8) {
        let is_own_state = |delegate: &mut Delegate| {
            delegate.proposed.is_some()
                && delegate.transfer.state_hash.iter().chain(&delegate.proposed).eq(&transfer.state_hash)
        };
        if cluster.delegate.take_if(is_own_state).is_some() {
            let is_result = transfer.payload != Payload::Hop;
            cluster.delegate = Some(Delegate { transfer, source_epoch, proposed: None });
            if is_result {
                self.move_state(cluster);
            }
        }
    }
}
