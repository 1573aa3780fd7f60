//! Ends the queries to the nodes that their peers do not hear either.

use std::collections::BTreeMap;
use std::sync::Mutex;
use std::time::Duration;

use meshvm_protocol::{NodeId, NodeStatus};
use tokio::time::sleep;

/// How long every node gets for its status.
pub const SILENT_NODE_TIMEOUT: Duration = Duration::from_millis(500);
const REPORTER_COUNT_MIN: usize = 2;

/// How many of the statuses of one round of queries report each node as silent.
#[derive(Default)]
pub struct SilenceReports(Mutex<BTreeMap<NodeId, usize>>);

impl SilenceReports {
    pub fn record_status(&self, status: &NodeStatus) {
        let mut counts = self.0.lock().unwrap();
        status.unreachable_peers.iter().for_each(|&peer| *counts.entry(peer).or_default() += 1);
    }

    /// Call [`SILENT_NODE_TIMEOUT`] after the query to `node`. Returns why it has no answer.
    pub async fn wait_for_reports(&self, node: NodeId) -> &'static str {
        while self.0.lock().unwrap().get(&node).is_none_or(|&count| count < REPORTER_COUNT_MIN) {
            sleep(SILENT_NODE_TIMEOUT / 10).await;
        }
        "did not answer, and its peers do not hear it either"
    }
}
