//! The wire form of the Raft messages that meshvm uses.
//!
//! There is no variant for a proposal, so a follower can never forward one to the leader.

use bytes::Bytes;
use meshvm_protocol::{Epoch, NodeId};
use raft::eraftpb::{Entry, Message, MessageType};
use serde::{Deserialize, Serialize};

use super::EntryId;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum RaftKind {
    Append,
    AppendResponse,
    PreVote,
    PreVoteResponse,
    Vote,
    VoteResponse,
    TimeoutNow,
}

const KINDS: [(RaftKind, MessageType); 7] = [
    (RaftKind::Append, MessageType::MsgAppend),
    (RaftKind::AppendResponse, MessageType::MsgAppendResponse),
    (RaftKind::PreVote, MessageType::MsgRequestPreVote),
    (RaftKind::PreVoteResponse, MessageType::MsgRequestPreVoteResponse),
    (RaftKind::Vote, MessageType::MsgRequestVote),
    (RaftKind::VoteResponse, MessageType::MsgRequestVoteResponse),
    (RaftKind::TimeoutNow, MessageType::MsgTimeoutNow),
];

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct RaftMessage {
    pub kind: RaftKind,
    pub epoch: Epoch,
    /// The entry before `entries`, or a candidate's last entry.
    pub position: EntryId,
    committed_index: u64,
    /// Present if the request was rejected.
    pub(super) reject_hint: Option<u64>,
    /// In a vote and its response, identifies the start of the candidate's replica. Otherwise 0.
    pub(super) nonce: u64,
    pub entries: Vec<(Epoch, Bytes)>,
}

impl RaftMessage {
    /// An append without entries, which a follower answers by saying whether its log has `position`.
    pub(super) fn probe(epoch: Epoch, position: EntryId) -> Self {
        Self {
            kind: RaftKind::Append,
            epoch,
            position,
            committed_index: 0,
            reject_hint: None,
            nonce: 0,
            entries: Vec::new(),
        }
    }

    pub(crate) fn entry_bytes(&self) -> usize {
        self.entries.iter().map(|(_, data)| size_of::<u128>() + data.len()).sum()
    }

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
