//! The last phase of an audit round: each voter compares its log with the watermarks that all answers have named.
//!
//! The voter decides, because it may have had other evidence, and because a timeline that it sent earlier lacks its later
//! processes. That timeline decides only while the voter does not answer.

use std::collections::BTreeMap;

use meshvm_protocol::NodeId;

use crate::context::Context;
use crate::io::Timestamp;
use crate::raft::RaftServices;
use crate::wire::{Body, STALL_TIMEOUT, WatermarkQuery, WatermarkTable, Watermarks};

#[derive(Default)]
struct VoterCheck {
    watermarks: Watermarks,
    is_rolled_back: Option<bool>,
    has_answered: bool,
    /// Of the first query with these watermarks, and of the next.
    query_times: Option<(Timestamp, Timestamp)>,
}

#[derive(Default)]
pub(super) struct RollbackCheck(BTreeMap<NodeId, VoterCheck>);

impl RollbackCheck {
    pub(super) fn add_watermarks(&mut self, table: WatermarkTable) {
        for (node, watermarks) in table {
            let check = self.0.entry(node).or_default();
            for (process, position) in watermarks {
                if check.watermarks.get(&process) < Some(&position) {
                    check.watermarks.insert(process, position);
                    (check.has_answered, check.query_times) = (false, None);
                    check.is_rolled_back.take_if(|is_rolled_back| !*is_rolled_back);
                }
            }
        }
    }

    pub(super) fn poll_voter(&mut self, node: NodeId, nonce: u64, raft_services: &RaftServices, context: &mut Context) {
        let (check, now) = (self.0.entry(node).or_default(), context.now);
        let (first_time, next_time) = check.query_times.get_or_insert((now, now));
        if check.has_answered || now < *next_time {
            return;
        }
        *next_time = now + context.routes.get_timeout();
        if node != context.node && (now - *first_time > STALL_TIMEOUT || !raft_services.liveness.is_alive(node, now)) {
            check.is_rolled_back = Some(raft_services.watermarks.may_be_rolled_back(node, &check.watermarks));
        }
        context.send(node, Body::WatermarkQuery(WatermarkQuery { nonce, watermarks: check.watermarks.clone() }));
    }

    pub(super) fn record_verdict(&mut self, node: NodeId, query: &WatermarkQuery, is_rolled_back: bool) {
        if let Some(check) = self.0.get_mut(&node).filter(|check| check.watermarks == query.watermarks) {
            (check.is_rolled_back, check.has_answered) = (Some(is_rolled_back), true);
        }
    }

    /// Returns `None` until there is a verdict on `node`.
    pub(super) fn is_rolled_back(&self, node: NodeId) -> Option<bool> {
        self.0.get(&node)?.is_rolled_back
    }
}
