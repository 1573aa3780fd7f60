//! What the driver passes to a node, and what it must do in return.

use std::time::Duration;

use meshvm_protocol::{DiskSpace, NodeId, Request, Response};

use super::checkpoint::Checkpoint;
use super::worker_interface::{NodeCall, WorkerEvent};
use crate::io::{LoadSequence, LogPosition, RequestId};
use crate::stop::{StopTask, TaskResult};
use crate::store::StoreState;
use crate::wire::PeerMessage;

pub enum Input {
    /// Messages may be lost, duplicated and reordered.
    Message { sender: NodeId, message: PeerMessage },
    /// The core answers each request once, unless the node stops.
    Request { id: RequestId, request: Request },
    /// Every record before this position, an earlier value of [`Log::end`], is durable.
    LogSynced(LogPosition),
    /// The last [`Effects::checkpoint`] is durable, and this state shows it.
    CheckpointWritten(StoreState),
    /// A task of [`Effects::tasks`] has ended.
    TaskFinished(Box<TaskResult>),
    /// From the worker that gets [`Effects::worker_events`].
    Call(NodeCall),
    /// After a merge or a compaction. This state has the same entries as the last one, which the driver wants to release.
    StoreReplaced(StoreState),
    /// This load has finished, and so have all before it.
    PagesLoaded(LoadSequence),
    /// An optional hint that speeds up failover: the connection to this peer was refused or reset.
    PeerUnreachable(NodeId),
    /// The same on the transfer lane. An overloaded peer can cause that, so it only makes messages take other paths.
    TransferRefused(NodeId),
    /// Another part of a long message, behind which this peer's heartbeats wait, has arrived. It has this many bytes so far.
    ConsensusProgress(NodeId, usize),
    /// The same on the transfer lane, where pings wait. The message has been arriving for this long.
    TransferProgress(NodeId, Duration),
    /// An optional measurement: the machine has just not run the core's thread for this long, although it had work.
    ThreadInterrupted(Duration),
    /// An optional measurement, twice per second under load: the percentage of the machine's work time that its host has taken.
    StealMeasured(u32),
    /// An optional measurement of the node's anonymous memory in bytes. Near the budget, the queues shrink.
    MemoryMeasured(usize),
    /// An optional measurement, once per heartbeat interval. `other_key_bytes` is the size of the store without its records.
    DiskMeasured { space: DiskSpace, other_key_bytes: u64 },
}

/// What the driver must do. The core emits a message or response only once its preconditions are durable.
#[derive(Default)]
pub struct Effects {
    /// Never addressed to the node itself.
    pub messages: Vec<(NodeId, PeerMessage)>,
    pub responses: Vec<(RequestId, Response)>,
    /// To be written durably, in the background. At most one is in progress.
    pub checkpoint: Option<Checkpoint>,
    /// Each is to be run at once. At most [`crate::Config::worker_count`] are in progress.
    pub tasks: Vec<StopTask>,
    /// For the worker of persisted operations, in this order.
    pub worker_events: Vec<WorkerEvent>,
}
