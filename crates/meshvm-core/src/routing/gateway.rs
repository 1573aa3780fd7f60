//! Passes clients' requests to other nodes, and their responses back (journal/decisions/gateways.md).
//!
//! A gateway has no authority and keeps no request, so it repeats nothing. It answers `Unreachable` once the other node
//! has neither responded nor reported that it still has the request, and the client tries again.

use std::collections::BTreeMap;
use std::time::Duration;

use meshvm_protocol::{
    ClusterMap, FORWARDED_PAGE_BYTES, JobResponse, NodeId, RequestError, Response, ShardId, ShardRequest,
};

use crate::io::{RequestId, Timestamp};
use crate::wire::{CallKey, GatewayMessage};

/// The time between two reports that a request is pending.
const REPORT_INTERVAL: Duration = Duration::from_millis(100);
/// What a gateway allows for `REPORT_INTERVAL` and the resolution of both nodes' timers, besides the network's delay.
const REPORT_TIMEOUT: Duration = Duration::from_millis(250);
/// Each response to an expired request lengthens the timeout by this, because repeated requests add to an overload. The
/// few of one paused node hardly matter.
const SLACK_PER_LATE_RESPONSE: Duration = Duration::from_millis(20);
const SLACK_MAX: Duration = Duration::from_secs(4);
/// The slack shrinks by this part of the time that passes.
const SLACK_DECAY_DIVISOR: u32 = 16;
/// For this long after a change of leader, a gateway knows better than its clients. Later it may have missed the next one.
const REDIRECT_DURATION: Duration = Duration::from_secs(2);
const SERVED_COUNT_MAX: usize = 1 << 14;
/// Drivers number their requests from 0.
const FIRST_SERVED_ID: u64 = 1 << 63;

struct ForwardedCall {
    node: NodeId,
    shard: ShardId,
    report_deadline: Timestamp,
}

struct ServedCall {
    gateway: NodeId,
    key: CallKey,
    next_report: Timestamp,
}

pub(crate) struct Gateway {
    boot_id: u64,
    /// The requests of this node's clients that other nodes have.
    forwarded: BTreeMap<RequestId, ForwardedCall>,
    /// The requests that this node has from other gateways.
    served: BTreeMap<RequestId, ServedCall>,
    next_served_id: u64,
    /// When the slack will have shrunk to zero.
    slack_end: Timestamp,
    /// When this node last learned of a new leader of each shard.
    leader_changes: BTreeMap<ShardId, Timestamp>,
}

impl Gateway {
    pub(crate) fn new(boot_id: u64) -> Self {
        Self {
            boot_id,
            forwarded: BTreeMap::new(),
            served: BTreeMap::new(),
            next_served_id: FIRST_SERVED_ID,
            slack_end: Timestamp::default(),
            leader_changes: BTreeMap::new(),
        }
    }

    /// Returns the message for `node`.
    pub(crate) fn forward_request(
        &mut self,
        id: RequestId,
        (node, shard): (NodeId, ShardId),
        request: ShardRequest,
        map: &ClusterMap,
        now: Timestamp,
    ) -> GatewayMessage {
        let report_deadline = now + request.get_hold_time(map) + REPORT_TIMEOUT;
        self.forwarded.insert(id, ForwardedCall { node, shard, report_deadline });
        GatewayMessage::Request(
            CallKey { boot_id: self.boot_id, request_id: id.0 },
            shard,
            Box::new(request),
            map.version,
        )
    }

    /// Returns the client's request that a response with `key` answers, unless it is answered already.
    pub(crate) fn complete_call(&mut self, key: CallKey, now: Timestamp) -> Option<RequestId> {
        let id = RequestId(key.request_id);
        if key.boot_id == self.boot_id && self.forwarded.remove(&id).is_some() {
            return Some(id);
        }
        self.slack_end = now + (self.get_slack(now) + SLACK_PER_LATE_RESPONSE).min(SLACK_MAX) * SLACK_DECAY_DIVISOR;
        None
    }

    fn get_slack(&self, now: Timestamp) -> Duration {
        (self.slack_end - now) / SLACK_DECAY_DIVISOR
    }

    pub(crate) fn extend_deadlines(&mut self, keys: &[CallKey], now: Timestamp) {
        for key in keys.iter().filter(|key| key.boot_id == self.boot_id) {
            if let Some(call) = self.forwarded.get_mut(&RequestId(key.request_id)) {
                call.report_deadline = now + REPORT_TIMEOUT;
            }
        }
    }

    /// Returns the responses to the forwarded requests whose report is more than `network_timeout` late.
    pub(crate) fn expire_calls(&mut self, network_timeout: Duration, now: Timestamp) -> Vec<(RequestId, RequestError)> {
        let timeout = network_timeout + self.get_slack(now);
        let expired = self.forwarded.extract_if(.., |_, call| call.report_deadline + timeout <= now);
        expired.map(|(id, call)| (id, RequestError::Unreachable(call.node))).collect()
    }

    pub(crate) fn has_recent_leader_change(&self, shard: ShardId, now: Timestamp) -> bool {
        self.leader_changes.get(&shard).is_some_and(|&time| now - time < REDIRECT_DURATION)
    }

    /// Returns the responses to the forwarded requests that wait for a former leader of `changed_shards`.
    pub(crate) fn redirect_calls(
        &mut self,
        changed_shards: &[ShardId],
        get_leader: impl Fn(ShardId) -> NodeId,
        now: Timestamp,
    ) -> Vec<(RequestId, RequestError)> {
        self.leader_changes.extend(changed_shards.iter().map(|&shard| (shard, now)));
        let is_misdirected =
            |call: &ForwardedCall| changed_shards.contains(&call.shard) && get_leader(call.shard) != call.node;
        let calls = self.forwarded.extract_if(.., |_, call| is_misdirected(call));
        let create_error = |shard| RequestError::NotLeader { shard, leader: Some(get_leader(shard)) };
        calls.map(|(id, call)| (id, create_error(call.shard))).collect()
    }

    /// Returns the id under which this node handles `request`, or `None` if it has too many.
    pub(crate) fn admit_request(
        &mut self,
        (gateway, key): (NodeId, CallKey),
        request: &ShardRequest,
        map: &ClusterMap,
        now: Timestamp,
    ) -> Option<RequestId> {
        let id = (self.served.len() < SERVED_COUNT_MAX).then_some(RequestId(self.next_served_id))?;
        self.next_served_id += 1;
        let next_report = now + request.get_hold_time(map) + REPORT_INTERVAL;
        self.served.insert(id, ServedCall { gateway, key, next_report });
        Some(id)
    }

    /// Removes those of `responses` that are for other gateways, and returns them as messages.
    pub(crate) fn divert_responses(
        &mut self,
        responses: &mut Vec<(RequestId, Response)>,
    ) -> Vec<(NodeId, GatewayMessage)> {
        let create_message = |(id, mut response)| {
            let call = self.served.remove(&id).expect("each request is answered once");
            if let Response::Jobs(JobResponse::Results(results, _)) = &mut response {
                let mut byte_count = 0;
                results.retain(|result| {
                    byte_count += result.estimate_bytes();
                    byte_count - result.estimate_bytes() < FORWARDED_PAGE_BYTES
                });
            }
            (call.gateway, GatewayMessage::Response(call.key, Box::new(response)))
        };
        responses.extract_if(.., |(id, _)| id.0 >= FIRST_SERVED_ID).map(create_message).collect()
    }

    /// Returns the reports that are due.
    pub(crate) fn report_pending_calls(&mut self, now: Timestamp) -> Vec<(NodeId, GatewayMessage)> {
        let mut keys: BTreeMap<_, Vec<_>> = BTreeMap::new();
        for call in self.served.values_mut().filter(|call| call.next_report <= now) {
            call.next_report = now + REPORT_INTERVAL;
            keys.entry(call.gateway).or_default().push(call.key);
        }
        keys.into_iter().map(|(gateway, keys)| (gateway, GatewayMessage::Pending(keys))).collect()
    }
}

#[cfg(test)]
mod tests {
    use meshvm_protocol::{ClusterId, JobNumber, Member, ProgramResult};

    use super::*;

    const REQUEST: ShardRequest = ShardRequest::Jobs(meshvm_protocol::JobRequest::GetJobProgress { job: JobNumber(1) });
    const ID: RequestId = RequestId(7);

    fn convert_time(milliseconds: u64) -> Timestamp {
        Timestamp(Duration::from_millis(milliseconds))
    }

    /// Returns a gateway with `boot_id`, the node that has its request, and the request's id there.
    fn start_call(boot_id: u64) -> (Gateway, Gateway, RequestId) {
        let members = (0..3).map(|port| Member { address: format!("a:{port}"), failure_domain: String::new() });
        let map = ClusterMap::new(ClusterId(1), members.collect(), None).unwrap();
        let (mut gateway, mut server, now) = (Gateway::new(boot_id), Gateway::new(0), convert_time(0));
        let message = gateway.forward_request(ID, (NodeId(2), ShardId(1)), REQUEST, &map, now);
        let GatewayMessage::Request(key, ..) = message else { panic!("{message:?}") };
        let served_id = server.admit_request((NodeId(1), key), &REQUEST, &map, now).unwrap();
        (gateway, server, served_id)
    }

    #[test]
    fn a_slow_request_expires_only_when_its_reports_end() {
        let (mut gateway, mut server, _) = start_call(1);
        for now in (100..5000).step_by(100).map(convert_time) {
            let [(NodeId(1), GatewayMessage::Pending(keys))] = &server.report_pending_calls(now)[..] else { panic!() };
            gateway.extend_deadlines(keys, now);
            assert_eq!(gateway.expire_calls(Duration::ZERO, now), []);
        }
        let expired = gateway.expire_calls(Duration::ZERO, convert_time(5200));
        assert_eq!(expired, [(ID, RequestError::Unreachable(NodeId(2)))]);
    }

    #[test]
    fn late_responses_lengthen_the_timeout() {
        let (mut gateway, ..) = start_call(1);
        for request_id in 100..150 {
            gateway.complete_call(CallKey { boot_id: 1, request_id }, convert_time(0));
        }
        assert_eq!([1100, 1200].map(|time| gateway.expire_calls(Duration::ZERO, convert_time(time)).len()), [0, 1]);
    }

    #[test]
    fn a_response_is_bounded_and_answers_only_its_own_process_once() {
        let ((mut gateway, mut server, served_id), (mut restarted_gateway, ..)) = (start_call(1), start_call(2));
        let result =
            ProgramResult { program_id: String::new(), packed_outcome: vec![0; FORWARDED_PAGE_BYTES / 2].into() };
        let mut responses = vec![
            (ID, Response::Done),
            (served_id, Response::Jobs(JobResponse::Results(vec![result.clone(); 5], None))),
        ];
        let [(_, GatewayMessage::Response(key, page))] = &server.divert_responses(&mut responses)[..] else { panic!() };
        assert_eq!(
            (responses, &**page),
            (vec![(ID, Response::Done)], &Response::Jobs(JobResponse::Results(vec![result; 2], None)))
        );
        assert_eq!(restarted_gateway.complete_call(*key, convert_time(0)), None);
        assert_eq!([0, 1].map(|time| gateway.complete_call(*key, convert_time(time))), [Some(ID), None]);
    }
}
