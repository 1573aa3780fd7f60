//! Gives each partition to one delegate at a time. The leader's own stops run between two grants.

use std::collections::VecDeque;
use std::mem;

use meshvm_protocol::NodeId;
use rustc_hash::FxHashMap;

use super::DelegationServer;
use crate::context::Context;
use crate::error::Result;
use crate::io::Timestamp;
use crate::leader::custody::Inbox;
use crate::token::QueueKey;
use crate::wire::{Body, CopyRequest, DelegateMessage, UpdateCause};

/// It holds the partition's queue in the inbox.
struct OpenGrant {
    delegate: NodeId,
    number: u64,
    deadline: Timestamp,
}

#[derive(Default)]
pub(super) struct Grants {
    open: FxHashMap<QueueKey, OpenGrant>,
    /// No list is empty.
    requests: FxHashMap<QueueKey, VecDeque<(NodeId, CopyRequest)>>,
}

fn get_deadline(context: &Context) -> Timestamp {
    context.now + context.routes.get_timeout() / 2
}

impl Grants {
    pub(super) fn is_empty(&self) -> bool {
        self.open.is_empty() && self.requests.is_empty()
    }

    pub(super) fn is_open(&self, queue: QueueKey) -> bool {
        self.open.contains_key(&queue)
    }

    pub(super) fn has_requests(&self, queue: QueueKey) -> bool {
        self.requests.contains_key(&queue)
    }

    pub(super) fn add_request(&mut self, delegate: NodeId, request: CopyRequest, context: &Context) {
        let requests = self.requests.entry(QueueKey::hash(request.partition.as_bytes())).or_default();
        match requests.iter_mut().find(|(node, other)| *node == delegate && other.partition == request.partition) {
            // Only repeated requests add up to this, and each of those names all ranges.
            Some((_, earlier)) if earlier.estimate_bytes() > context.read_sets.limit => *earlier = request,
            Some((_, earlier)) => {
                earlier.cached_ranges.extend(request.cached_ranges);
                (earlier.base, earlier.missing_ranges) = (earlier.base.min(request.base), request.missing_ranges);
            }
            None => requests.push_back((delegate, request)),
        }
    }

    /// Extends the grant `number` of `delegate`, and returns `false` if it is not open.
    pub(super) fn extend_grant(&mut self, queue: QueueKey, delegate: NodeId, number: u64, context: &Context) -> bool {
        let grant = self.open.get_mut(&queue).filter(|grant| (grant.delegate, grant.number) == (delegate, number));
        grant.map(|grant| grant.deadline = get_deadline(context)).is_some()
    }

    pub(super) fn close_grant(&mut self, queue: QueueKey, inbox: &mut Inbox) {
        self.open.remove(&queue);
        inbox.release(queue);
    }

    pub(super) fn expire_grants(&mut self, inbox: &mut Inbox, context: &mut Context) {
        for (queue, _) in self.open.extract_if(|_, grant| grant.deadline <= context.now) {
            context.counters.grants_expired += 1;
            inbox.release(queue);
        }
    }
}

impl DelegationServer<'_> {
    /// Grants each requested partition that is free.
    pub(crate) fn issue_grants(&mut self, context: &mut Context) -> Result<()> {
        self.delegation.renewals.notify_delegates(self.shard.id, context);
        if self.delegation.grants.requests.is_empty() || !context.memory.can_run_stop() {
            return Ok(());
        }
        let mut all_requests = mem::take(&mut self.delegation.grants.requests);
        for (&queue, requests) in &mut all_requests {
            let grants = &mut self.delegation.grants;
            if grants.is_open(queue) || !self.custody.inbox.try_acquire(queue) {
                continue;
            }
            if self.locks.is_in_use(queue) {
                self.custody.inbox.release(queue);
                for (delegate, _) in requests.drain(..) {
                    context.send(delegate, Body::Delegate(self.shard.id, DelegateMessage::GrantRefused(queue)));
                }
            } else if let Some((delegate, request)) = requests.pop_front() {
                let number = context.allocate_sequence();
                grants.open.insert(queue, OpenGrant { delegate, number, deadline: get_deadline(context) });
                context.counters.grants_issued += 1;
                self.send_update(delegate, UpdateCause::Grant(number), request, context)?;
            }
        }
        all_requests.retain(|_, requests| !requests.is_empty());
        self.delegation.grants.requests = all_requests;
        Ok(())
    }
}
