//! Clients' requests and their responses, between a gateway and another node.

use meshvm_protocol::{Response, ShardId, ShardRequest};
use serde::{Deserialize, Serialize};

/// Names a request at its gateway. Each process of that node numbers its requests anew.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct CallKey {
    pub boot_id: u64,
    pub request_id: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum GatewayMessage {
    /// Ends with the version of the map against whose tokens the gateway has checked the request.
    Request(CallKey, ShardId, Box<ShardRequest>, u64),
    Response(CallKey, Box<Response>),
    /// The sender has these requests, and will answer them.
    Pending(Vec<CallKey>),
}

impl GatewayMessage {
    pub(crate) fn estimate_bytes(&self) -> usize {
        match self {
            Self::Request(_, _, request, _) => size_of::<ShardRequest>() + request.estimate_batch_bytes(),
            Self::Response(_, response) => size_of::<Response>() + response.estimate_page_bytes(),
            Self::Pending(keys) => size_of_val(&keys[..]),
        }
    }
}
