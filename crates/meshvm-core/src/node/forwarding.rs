//! Connects the node's `Gateway` to its clients, its peers and its replicas.

use meshvm_protocol::{NodeId, Request, RequestError, Response, ShardId, ShardRequest};

use super::{Effects, Node};
use crate::error::{Result, create_busy_error};
use crate::io::RequestId;
use crate::wire::{Body, GatewayMessage};

impl Node {
    pub(super) fn forward_request(
        &mut self,
        id: RequestId,
        node: NodeId,
        shard: ShardId,
        request: ShardRequest,
    ) -> Result<()> {
        let context = &mut self.context;
        if node == context.node {
            return self.handle_request(id, Request::Shard(shard, request));
        } else if self.gateway.has_recent_leader_change(shard, context.now)
            && context.get_presumed_leader(shard) != node
        {
            context.refuse(id, RequestError::NotLeader { shard, leader: Some(context.get_presumed_leader(shard)) });
        } else if context.map.members.contains_key(&node) {
            context.counters.requests_forwarded += 1;
            let message = self.gateway.forward_request(id, (node, shard), request, &context.map, context.now);
            context.send(node, Body::Gateway(message));
        } else {
            context.refuse(id, RequestError::Unreachable(node));
        }
        Ok(())
    }

    pub(super) fn handle_gateway_message(&mut self, sender: NodeId, message: GatewayMessage) -> Result<()> {
        let context = &mut self.context;
        match message {
            GatewayMessage::Request(key, shard, request, map_version) => {
                let reason = if map_version < context.map.tokens.map_version {
                    self.membership.send_map(sender, context);
                    format!("gateway {sender} lacks the latest change of the tokens")
                } else if let Some(id) = self.gateway.admit_request((sender, key), &request, &context.map, context.now)
                {
                    return self.handle_request(id, Request::Shard(shard, *request));
                } else {
                    format!("node {} has too many forwarded requests", context.node)
                };
                let error = create_busy_error(reason);
                context.send(sender, Body::Gateway(GatewayMessage::Response(key, Box::new(Response::Error(error)))));
            }
            GatewayMessage::Response(key, response) => {
                if let Some(id) = self.gateway.complete_call(key, context.now) {
                    context.respond(id, *response);
                }
            }
            GatewayMessage::Pending(keys) => self.gateway.extend_deadlines(&keys, context.now),
        }
        Ok(())
    }

    /// The former leaders of `changed_shards` may never answer.
    pub(super) fn redirect_forwarded_calls(&mut self, changed_shards: &[ShardId]) {
        let context = &mut self.context;
        let get_leader = |shard| context.get_presumed_leader(shard);
        for (id, error) in self.gateway.redirect_calls(changed_shards, get_leader, context.now) {
            context.refuse(id, error);
        }
    }

    pub(super) fn tick_gateway(&mut self) {
        let context = &mut self.context;
        for (gateway, message) in self.gateway.report_pending_calls(context.now) {
            context.send(gateway, Body::Gateway(message));
        }
        for (id, error) in self.gateway.expire_calls(context.routes.get_timeout(), context.now) {
            context.counters.forwarded_requests_expired += 1;
            context.refuse(id, error);
        }
    }

    /// Moves the responses to `effects`, and sends those for other gateways as messages.
    pub(super) fn return_responses(&mut self, effects: &mut Effects) {
        self.context.drain_responses(&mut effects.responses);
        for (gateway, message) in self.gateway.divert_responses(&mut effects.responses) {
            self.context.send(gateway, Body::Gateway(message));
        }
    }
}
