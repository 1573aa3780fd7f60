//! Network partitions for fault tests on one machine; see `NodeOptions::blocked_peers_file`.

use std::path::PathBuf;
use std::time::Duration;

use meshvm_protocol::NodeId;
use tokio::sync::watch;

const READ_INTERVAL: Duration = Duration::from_millis(50);

pub(crate) struct BlockedPeers(watch::Receiver<Vec<NodeId>>);

impl BlockedPeers {
    /// A missing file blocks no peer.
    pub(crate) fn watch_file(path: PathBuf) -> Self {
        let read_peers = move || -> Vec<NodeId> {
            let content = std::fs::read_to_string(&path).unwrap_or_default();
            content.split_whitespace().filter_map(|word| word.parse().ok()).map(NodeId).collect()
        };
        let (sender, receiver) = watch::channel(read_peers());
        tokio::spawn(async move {
            while sender.send(read_peers()).is_ok() {
                tokio::time::sleep(READ_INTERVAL).await;
            }
        });
        Self(receiver)
    }

    pub(crate) fn contains(&self, peer: NodeId) -> bool {
        self.0.borrow().contains(&peer)
    }
}
