//! The durable table of the latest process of each peer, which is the only one whose Raft messages count.
//!
//! A rejoin is safe only if the node's previous process has ended, and nothing can show that: a replaced machine may
//! return. So a peer logs a process before it answers its rejoin query, and ignores all earlier ones from then on. The
//! table spreads with rejoin answers, which restores it after a disk loss, and with every configuration,
//! because a learner does not wait for all members (journal/bugs/B025-replaced-machine-returns.md).

use std::collections::BTreeSet;

use bytes::Bytes;
use meshvm_protocol::NodeId;

use super::LogRecord;
use crate::context::Context;
use crate::wire::{ProcessId, ProcessList};

impl Context {
    pub(crate) fn list_processes(&self, nodes: impl IntoIterator<Item = NodeId>) -> ProcessList {
        BTreeSet::from_iter(nodes).into_iter().map(|node| (node, self.get_process(node))).collect()
    }

    pub(crate) fn merge_processes(&mut self, processes: &[(NodeId, ProcessId)]) {
        for &(node, process) in processes {
            if node != self.node {
                self.record_process(node, process);
            }
        }
    }

    /// Does nothing if the table has `process` or a later one.
    pub(crate) fn record_process(&mut self, node: NodeId, process: ProcessId) {
        if process > self.get_process(node) {
            self.processes.insert(node, process);
            LogRecord::Process { node, process }.append_to(&self.disk.log, Bytes::new());
            self.processes_position = self.disk.log.end();
        }
    }
}
