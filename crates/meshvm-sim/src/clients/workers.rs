//! The nodes' workers of persisted operations. Each is a client process that ends with its node.

use std::sync::Arc;
use std::time::Duration;

use meshvm_core::WorkerEvent;
use meshvm_operations::{ImportSizes, WorkerOptions, run_worker};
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
        let memory_bytes = MEMORY_BYTE_COUNTS[seed as usize / 2 % MEMORY_BYTE_COUNTS.len()];
        // An import of a few rows then has several splits, pieces, pages, sorted runs and files. The nodes differ.
        let scale = 1 + (seed as usize).wrapping_add(node.0 as usize) % 3;
        let import_sizes = ImportSizes {
            split_bytes_min: 150 * scale as u64,
            piece_bytes: 100 * scale as u64,
            stage_buffer_bytes: 100 * scale,
            page_bytes: 50 * scale as u32,
            sort_buffer_bytes: 100 * scale,
            installed_bytes_min: 100 * (scale as u64 - 1),
            file_bytes: 60 * scale,
            file_block_bytes: 32,
        };
        let options = WorkerOptions {
            node,
            address: build_member(node.0).address,
            client_options: command.options.clone(),
            memory_bytes,
            scratch_directory: meshvm_operations::ScratchDirectory::create_unlimited(),
            import_sizes,
            upload_note_directory: None,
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
        command.run_process(None, true, Box::pin(main)).await;
    }
}
