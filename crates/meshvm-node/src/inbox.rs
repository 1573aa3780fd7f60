//! The channel into the core's thread. Each producer bounds what it has queued there.

use meshvm_core::{FatalError, LoadSequence, PageRequest, PeerMessage, RecordPage, TaskResult};
use meshvm_protocol::{NodeId, Request};
use meshvm_transport::{FrameReader, FrameWriter, PeerHello};
use tokio::sync::{OwnedSemaphorePermit, mpsc};

use crate::clients::Responder;
use crate::store_files::CommittedStore;

pub(crate) enum Event {
    /// `_permit` holds the messages' share of their lane's limit until the core has them.
    Messages {
        sender: NodeId,
        messages: Vec<PeerMessage>,
        _permit: OwnedSemaphorePermit,
    },
    Request(Request, Responder),
    LogSynced(u64),
    CheckpointWritten(CommittedStore),
    StoreReplaced(CommittedStore),
    PagesLoaded(LoadSequence),
    PeerConnected(PeerHello, Box<(FrameReader, FrameWriter)>),
    PeerUnreachable(NodeId),
    TransferRefused(NodeId),
    ConsensusProgress(NodeId, usize),
    TransferProgress(NodeId, std::time::Duration),
    PageRequest(PageRequest, std::sync::mpsc::SyncSender<RecordPage>),
    TaskFinished(Box<TaskResult>),
    Call(meshvm_core::NodeCall),
    Failure(FatalError),
    /// Precedes `Stop`, and is repeated until the answer says that the leaderships are handed over.
    HandOver(tokio::sync::oneshot::Sender<bool>),
    Stop,
}

#[derive(Clone)]
pub(crate) struct Inbox(mpsc::UnboundedSender<Event>);

impl Inbox {
    pub(crate) fn new() -> (Self, mpsc::UnboundedReceiver<Event>) {
        let (sender, receiver) = mpsc::unbounded_channel();
        (Self(sender), receiver)
    }

    /// Drops `event` if the node is stopping.
    pub(crate) fn push(&self, event: Event) {
        let _ = self.0.send(event);
    }
}
