//! Converts between the messages of raft-rs and their wire form.

use meshvm_protocol::{Epoch, NodeId};
use raft::eraftpb::{Entry, Message, MessageType};

use crate::state::EntryId;
use crate::wire::{RaftKind, RaftMessage};

const KINDS: [(RaftKind, MessageType); 7] = [
    (RaftKind::Append, MessageType::MsgAppend),
    (RaftKind::AppendResponse, MessageType::MsgAppendResponse),
    (RaftKind::PreVote, MessageType::MsgRequestPreVote),
    (RaftKind::PreVoteResponse, MessageType::MsgRequestPreVoteResponse),
    (RaftKind::Vote, MessageType::MsgRequestVote),
    (RaftKind::VoteResponse, MessageType::MsgRequestVoteResponse),
    (RaftKind::TimeoutNow, MessageType::MsgTimeoutNow),
];

impl RaftMessage {
    pub(super) fn from_raft(message: Message) -> (NodeId, Self) {
        let kind = KINDS.iter().find(|(_, message_type)| *message_type == message.msg_type);
        let converted = Self {
            kind: kind.unwrap_or_else(|| panic!("raft-rs sent an unexpected {:?}", message.msg_type)).0,
            epoch: Epoch(message.term),
            position: EntryId { epoch: Epoch(message.log_term), index: message.index },
            committed_index: message.commit,
            reject_hint: message.reject.then_some(message.reject_hint),
            nonce: message.context[..].try_into().map_or(0, u64::from_le_bytes),
            entries: message.entries.into_iter().map(|entry| (Epoch(entry.term), entry.data)).collect(),
            processes: Vec::new(),
        };
        (NodeId(message.to as u32), converted)
    }

    pub(super) fn into_raft(self, sender: NodeId, receiver: NodeId) -> Message {
        let entries = (self.position.index + 1..).zip(self.entries);
        Message {
            msg_type: KINDS[self.kind as usize].1,
            from: sender.0.into(),
            to: receiver.0.into(),
            term: self.epoch.0,
            log_term: self.position.epoch.0,
            index: self.position.index,
            commit: self.committed_index,
            reject: self.reject_hint.is_some(),
            reject_hint: self.reject_hint.unwrap_or(0),
            entries: entries
                .map(|(index, (epoch, data))| Entry { term: epoch.0, index, data, ..Entry::default() })
                .collect(),
            ..Message::default()
        }
    }
}
