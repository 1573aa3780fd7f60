//! What passes between the core and the node's worker of persisted operations (`meshvm-operations`).

use meshvm_protocol::{Epoch, Response, ShardId, TaskRequest};
use meshvm_sorted_files::FileSet;

use super::Node;
use crate::error::FatalError;
use crate::io::RequestId;

pub enum WorkerEvent {
    /// To be answered with [`Node::respond_to_task_request`].
    Request(RequestId, TaskRequest),
    /// The node leads the metadata shard in this epoch, which may have a new operation. `None` ends that.
    Coordinate(Option<Epoch>),
}

/// A function that the worker runs on the core's thread.
pub type NodeCall = Box<dyn FnOnce(&mut Node) + Send>;

pub enum PinStatus {
    Pinned(FileSet),
    AwaitsCheckpoint,
    /// The node has no replica of the shard, or that has not applied the entry.
    Behind,
}

#[derive(Default)]
pub(super) struct WorkerQueue {
    pub events: Vec<WorkerEvent>,
    /// The epoch and the leader's number of starts at the last `WorkerEvent::Coordinate`.
    announcement: Option<(Epoch, u64)>,
    /// From `Node::report_damage`.
    damage: Option<String>,
}

impl Node {
    pub fn respond_to_task_request(&mut self, id: RequestId, response: Response) {
        self.context.respond(id, response);
    }

    /// Returns the record files of `shard` if they include the entry `applied_index`, and else requests a checkpoint.
    pub fn pin_record_files(&mut self, shard: ShardId, applied_index: u64) -> PinStatus {
        match self.replicas.get(&shard).map(|replica| &replica.shard) {
            Some(shard) if shard.applied.index >= applied_index => {
                match self.checkpointer.request_entry(shard.table.id, applied_index) {
                    true => PinStatus::Pinned(shard.table.get_record_files().clone()),
                    false => PinStatus::AwaitsCheckpoint,
                }
            }
            _ => PinStatus::Behind,
        }
    }

    /// Stops the node as a damaged read of its own would, so that it rebuilds its replicas and others lead meanwhile.
    pub fn report_damage(&mut self, cause: String) {
        self.worker_queue.damage = Some(cause);
    }

    pub(super) fn run_call(&mut self, call: NodeCall) -> Result<(), FatalError> {
        call(self);
        self.worker_queue.damage.take().map_or(Ok(()), |cause| Err(FatalError::Damaged(cause)))
    }

    pub(super) fn drain_worker_events(&mut self, events: &mut Vec<WorkerEvent>) {
        let leader = self.replicas.get(&ShardId::METADATA).and_then(|replica| replica.leader.as_ref());
        let announcement = leader.map(|leader| (leader.get_epoch(), leader.count_operation_starts()));
        let announcement = announcement.filter(|&(_, start_count)| start_count > 0);
        if std::mem::replace(&mut self.worker_queue.announcement, announcement) != announcement {
            events.push(WorkerEvent::Coordinate(announcement.map(|(epoch, _)| epoch)));
        }
        events.append(&mut self.worker_queue.events);
    }
}
