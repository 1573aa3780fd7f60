//! Client requests and their responses. Every request is safe to repeat.
//!
//! Each subsystem has one module, with its requests, its responses and the role that each request needs. The node that
//! has the client's connection checks the role, also as a gateway.

mod catalog;
mod cluster;
mod error;
mod feeds;
mod jobs;
mod operations;
mod records;

use std::time::Duration;

use serde::{Deserialize, Serialize};

pub use self::catalog::{CatalogRequest, CatalogResponse};
pub use self::cluster::{ClusterRequest, ClusterResponse, MembershipChange};
pub use self::error::RequestError;
pub use self::feeds::{FeedRequest, FeedResponse, FeedTableRequest};
pub use self::jobs::{Call, HistoryId, JobRequest, JobResponse, PageOrigin};
pub use self::operations::{ImagePage, OperationRequest, OperationResponse};
pub use self::records::{
    OPEN_IMPORT_COUNT_MAX, Record, RecordCursor, RecordQuery, RecordRequest, RecordResponse, WRITER_COUNT_MAX,
    WRITER_NAME_BYTES_MAX, WriterEpoch,
};
use crate::{
    AccessRole, CatalogId, ClusterMap, DiskAcceptance, FencedRequest, FoundingId, NodeId, ShardId, ShardOverride,
    TaskRequest,
};

/// The size at which a batch of launches, records or results is closed. One item may exceed it.
pub const BATCH_BYTES: usize = 1 << 20;
/// The same for a page of results that passes a gateway, where the pages of many shards meet.
pub const FORWARDED_PAGE_BYTES: usize = 64 << 10;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Request {
    /// Any node answers with `ClusterMap`.
    GetClusterMap,
    /// Any node answers with its own `NodeStatus`.
    GetNodeStatus,
    /// Any node moves its memtables to its store, unless they are small, and answers `Done`. This frees memory after
    /// a bulk load; durability does not depend on it.
    Checkpoint,
    /// Only the shard's leader answers; other nodes return `NotLeader`.
    Shard(ShardId, ShardRequest),
    /// Any node answers with its `Initialization`.
    GetInitialization,
    /// Lets the node start those of its shards that have no entry, if its process is still `boot_id`. Returns
    /// `Initialization`. Send it only if every member has answered `GetInitialization`, and none has data.
    Initialize { boot_id: u64, founding: FoundingId },
    /// Any node answers with its `RecoveryState`.
    GetRecoveryState,
    /// Returns `Done`. The shard then elects a leader, unless the node stops before its next checkpoint.
    OverrideShard(ShardOverride),
    /// Returns `Done`. `GetRecoveryState` shows the effect.
    AcceptDisks(DiskAcceptance),
    /// Any node answers `Done`.
    Ping,
    /// Any node, the gateway, passes `Shard` to the named node and returns its response, or `Unreachable`.
    Forward(NodeId, ShardId, ShardRequest),
    /// Any node rewrites its store without the free pages, and then answers `StoreCompacted`.
    CompactStore,
    /// Any node answers with `ReplicaStatuses`. Unlike a `NodeStatus`, they are small enough for frequent probes.
    GetReplicaStatuses,
    /// Any node passes it to its worker of operations.
    Task(TaskRequest),
    /// Any node answers with `Leaders`.
    GetLeaders,
    /// Any node that supports this cluster version answers `Done`, once earlier releases refuse its data directory.
    PrepareVersion(u32),
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum ShardRequest {
    Catalog(CatalogRequest),
    Jobs(JobRequest),
    Records(RecordRequest),
    Operations(OperationRequest),
    Cluster(ClusterRequest),
    /// Metadata shard. Returns `CatalogId`, confirmed by a quorum.
    GetCatalogId,
    Fenced(Box<FencedRequest>),
    /// Returns `FoundingId`.
    GetFoundingId,
    /// A cluster of another founding returns `CatalogReplaced`. Unlike `Fenced`, this needs no metadata shard.
    InFounding(FoundingId, #[serde(deserialize_with = "crate::catalog_fence::deserialize_unnested")] Box<ShardRequest>),
    Feeds(FeedRequest),
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Response {
    Catalog(CatalogResponse),
    Jobs(JobResponse),
    Records(RecordResponse),
    Operations(OperationResponse),
    Cluster(ClusterResponse),
    CatalogId(CatalogId),
    FoundingId(FoundingId),
    Done,
    Error(RequestError),
    Feeds(FeedResponse),
}

impl Request {
    pub fn get_required_role(&self) -> AccessRole {
        match self {
            Self::Shard(_, request) | Self::Forward(.., request) => request.get_required_role(),
            Self::GetClusterMap
            | Self::GetNodeStatus
            | Self::GetReplicaStatuses
            | Self::GetLeaders
            | Self::GetInitialization
            | Self::GetRecoveryState
            | Self::Ping => AccessRole::Reader,
            Self::Checkpoint => AccessRole::Writer,
            Self::Initialize { .. }
            | Self::OverrideShard(_)
            | Self::AcceptDisks(_)
            | Self::CompactStore
            | Self::PrepareVersion(_)
            | Self::Task(_) => AccessRole::Admin,
        }
    }
}

impl ShardRequest {
    fn get_required_role(&self) -> AccessRole {
        match self {
            Self::Catalog(request) => request.get_required_role(),
            Self::Jobs(request) => request.get_required_role(),
            Self::Records(request) => request.get_required_role(),
            Self::Operations(request) => request.get_required_role(),
            Self::Cluster(request) => request.get_required_role(),
            Self::Feeds(request) => request.get_required_role(),
            Self::GetCatalogId | Self::GetFoundingId => AccessRole::Reader,
            Self::Fenced(fenced) => fenced.request.get_required_role(),
            Self::InFounding(_, request) => request.get_required_role(),
        }
    }

    /// Whether the request may depend on what its client has read from the catalog.
    pub fn needs_catalog_fence(&self) -> bool {
        match self {
            Self::Catalog(request) => request.needs_catalog_fence(),
            Self::Operations(request) => request.needs_catalog_fence(),
            Self::Jobs(_) => true,
            Self::Records(_)
            | Self::Feeds(_)
            | Self::Cluster(_)
            | Self::GetCatalogId
            | Self::Fenced(_)
            | Self::GetFoundingId
            | Self::InFounding(..) => false,
        }
    }

    /// Whether a healthy leader may hold the request for `get_hold_time`.
    pub fn is_long_poll(&self) -> bool {
        match self.strip_fence() {
            Self::Jobs(request) => request.is_long_poll(),
            request => matches!(request, Self::Feeds(FeedRequest::Poll { .. })),
        }
    }

    /// How long a healthy leader may keep the request without any work.
    pub fn get_hold_time(&self, map: &ClusterMap) -> Duration {
        match self.strip_fence() {
            _ if !self.is_long_poll() => Duration::ZERO,
            Self::Feeds(_) => map.get_feed_poll_timeout(),
            _ => map.get_result_poll_timeout(),
        }
    }

    /// The approximate size of the launches or records in the request.
    pub fn estimate_batch_bytes(&self) -> usize {
        match self.strip_fence() {
            Self::Jobs(request) => request.estimate_batch_bytes(),
            Self::Records(request) => request.estimate_batch_bytes(),
            _ => 0,
        }
    }
}

impl Response {
    /// Returns 0 unless this is a page. Pages answer requests that have no effect, so `Busy` may replace them.
    pub fn estimate_page_bytes(&self) -> usize {
        match self {
            Self::Catalog(response) => response.estimate_page_bytes(),
            Self::Jobs(response) => response.estimate_page_bytes(),
            Self::Records(response) => response.estimate_page_bytes(),
            Self::Operations(response) => response.estimate_page_bytes(),
            Self::Feeds(response) => response.estimate_page_bytes(),
            Self::Cluster(_) | Self::CatalogId(_) | Self::FoundingId(_) | Self::Done | Self::Error(_) => 0,
        }
    }
}
