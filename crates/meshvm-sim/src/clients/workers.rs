//! The nodes' workers of persisted operations. Each is a client process that ends with its node.

use std::sync::Arc;
use std::time::Duration;

use meshvm_core::WorkerEvent;
use meshvm_operations::{WorkerOptions, run_worker};
use meshvm_protocol::NodeId;
use tokio::sync::mpsc;

use super::Context;
use crate::membership::build_member;
use crate::scheduler::{Event, ProcessEvent};

/// The memory of a worker, by the seed. With the least, a shard needs several files.
const MEMORY_BYTE_COUNTS: [usize; 3] = [8 << 10, 128 << 10, 128 << 20];

/// The worker of a node process that has had its first event.
pub(crate) struct NewWorker {
    pub node: NodeId,
    pub boot_id: u64,
    pub events: mpsc::UnboundedReceiver<WorkerEvent>,
}

impl Context {
    pub(crate) async fn run_worker(&self, NewWorker { node, boot_id, events }: NewWorker, seed: u64) {
        let command = self.prepare_command(format!("worker of node {node}"));
        let options = WorkerOptions {
            node,
            address: build_member(node.0).address,
            client_options: command.options.clone(),
            memory_bytes: MEMORY_BYTE_COUNTS[seed as usize / 2 % MEMORY_BYTE_COUNTS.len()],
            stores: Arc::new(self.object_store.clone()),
        };
        let (sender, mut calls) = mpsc::unbounded_channel();
        let pass_calls = async {
            while let Some(call) = calls.recv().await {
                let event = Event::Process { node, boot_id, event: ProcessEvent::Call(call) };
                self.get_scheduler().schedule_event(Duration::ZERO, event);
            }
        };
        let main = async {
            tokio::select! {
                biased;
                () = run_worker(options, events, move |call| drop(sender.send(call))) => {}
                () = pass_calls => {}
            }
            Ok(())
        };
        command.run_process(None, Box::pin(main)).await;
    }
}
