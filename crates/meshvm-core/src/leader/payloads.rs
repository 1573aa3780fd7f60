//! Requests committed data of other shards (modules, inputs and links), and repeats each request until it is answered.

use meshvm_protocol::{REPLICA_COUNT, ShardId};
use rustc_hash::FxHashMap;
use smallvec::SmallVec;

use crate::context::Context;
use crate::io::{Timestamp, find_earliest};
use crate::wire::{Body, PayloadId};

const REQUEST_COUNT_MAX: usize = 12;
/// A stop that waits for its input holds its state in the inbox.
const INPUT_REQUEST_COUNT_MAX: usize = 6;
const SOURCE_COUNT_MAX: usize = 4;

#[derive(Default)]
struct PendingRequest {
    /// The shards that have the payload.
    sources: SmallVec<[ShardId; SOURCE_COUNT_MAX]>,
    request_count: usize,
    send_time: Timestamp,
}

impl PendingRequest {
    /// Returns the new deadline.
    fn send(&mut self, payload: PayloadId, reply_to: ShardId, context: &mut Context) -> Timestamp {
        let (round, shard) = (self.request_count / 2, self.sources[self.request_count / 2 % self.sources.len()]);
        // Every other request asks one of the replicas, in case only the link to their leader is down.
        match context.map.get_replicas(shard).get(round % REPLICA_COUNT).filter(|_| self.request_count % 2 == 1) {
            Some(&replica) => context.send(replica, Body::PayloadRequest { shard, reply_to: Some(reply_to), payload }),
            None => context.request_payload(shard, payload, Some(reply_to)),
        }
        (self.request_count, self.send_time) = (self.request_count + 1, context.now);
        self.get_deadline(payload, context)
    }

    /// Follows the current timeout, which grows while a slow answer arrives.
    fn get_deadline(&self, payload: PayloadId, context: &Context) -> Timestamp {
        // A failover starts many rebuilds at once, so their answers queue.
        let timeout_factor = if matches!(payload, PayloadId::Link(..) | PayloadId::LaunchInput { .. }) { 2 } else { 1 };
        self.send_time + timeout_factor * context.routes.get_timeout()
    }
}

pub(crate) struct PayloadRequests {
    reply_to: ShardId,
    pending: FxHashMap<PayloadId, PendingRequest>,
    /// Not later than any deadline in `pending`, unless the timeout has fallen since.
    next_deadline: Option<Timestamp>,
}

impl PayloadRequests {
    pub(crate) fn new(reply_to: ShardId) -> Self {
        Self { reply_to, pending: FxHashMap::default(), next_deadline: None }
    }

    /// If `payload` is already on request, `source` only becomes an alternative for the retries.
    pub(crate) fn request_payload(&mut self, source: ShardId, payload: PayloadId, context: &mut Context) {
        let request = self.pending.entry(payload).or_default();
        if request.sources.len() < SOURCE_COUNT_MAX && !request.sources.contains(&source) {
            request.sources.push(source);
        }
        if request.request_count == 0 {
            self.next_deadline =
                find_earliest([self.next_deadline, Some(request.send(payload, self.reply_to, context))]);
        }
    }

    /// Call when `payload` has arrived or is no longer needed.
    pub(crate) fn end_request(&mut self, payload: PayloadId) {
        self.pending.remove(&payload);
    }

    /// Starts the requests to `shards` again, because their leaders have changed.
    pub(crate) fn restart_requests(&mut self, shards: &[ShardId], context: &mut Context) {
        for (&payload, request) in self.pending.iter_mut().filter(|(_, request)| shards.contains(&request.sources[0])) {
            request.request_count = 0;
            self.next_deadline =
                find_earliest([self.next_deadline, Some(request.send(payload, self.reply_to, context))]);
        }
    }

    pub(crate) fn get_deadline(&self) -> Option<Timestamp> {
        self.next_deadline
    }

    /// Repeats the requests that have timed out. Returns the payloads whose last try has.
    pub(crate) fn handle_timeouts(&mut self, context: &mut Context) -> Vec<PayloadId> {
        let mut failed_payloads = Vec::new();
        if self.next_deadline.is_some_and(|deadline| deadline <= context.now) {
            self.pending.retain(|&payload, request| {
                if request.get_deadline(payload, context) > context.now {
                    return true;
                }
                let is_input = matches!(payload, PayloadId::InputPart { .. });
                if request.request_count == if is_input { INPUT_REQUEST_COUNT_MAX } else { REQUEST_COUNT_MAX } {
                    failed_payloads.push(payload);
                    return false;
                }
                request.send(payload, self.reply_to, context);
                true
            });
            self.next_deadline =
                self.pending.iter().map(|(&payload, request)| request.get_deadline(payload, context)).min();
        }
        failed_payloads
    }
}
