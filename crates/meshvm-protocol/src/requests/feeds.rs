//! Requests that manage and read change feeds.

use serde::{Deserialize, Serialize};

use crate::{
    AccessRole, BlockEnd, CutId, FeedDefinition, FeedId, FeedOpening, FeedPage, FeedPart, FeedPosition, FeedProgress,
    FeedTable, FeedUsage, JobNumber,
};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum FeedRequest {
    /// Metadata shard. Returns `Table`.
    GetTable,
    /// Metadata shard. Returns `Table`, which shows whether the change has had an effect.
    ChangeTable(FeedTableRequest),
    /// Metadata shard. Returns `JobIds`, also of deleted jobs. A retry has the id of its job.
    GetJobIds(Vec<JobNumber>),
    /// Gives the shard the feeds of the table, unless it has a later version. Returns `Progress`.
    InstallTable(FeedTable),
    /// Returns `Usages`.
    GetUsages,
    /// Checks `position`, or finds the beginning. Returns `Opened`.
    Open { feed: FeedId, position: Option<FeedPosition> },
    /// Returns `Done` once the participants have all atomic programs that this home has committed so far.
    AwaitDecisions,
    /// Returns `Page`.
    Read { feed: FeedId, part: FeedPart, position: FeedPosition },
    /// A long poll. Returns `IsReadable`, which no quorum has confirmed.
    Poll { feed: FeedId, after: BlockEnd },
}

/// A late copy of any of these has no effect.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum FeedTableRequest {
    /// Only if the table still has `version`.
    Create {
        version: u64,
        definition: FeedDefinition,
    },
    Delete(FeedId),
    /// Only the first cut of a feed counts.
    SetCut(FeedId, CutId),
    /// Gives a feed that is not ready a new id, because its snapshot has failed.
    Restart(FeedId),
    /// All data shards have answered `InstallTable` of this generation and version.
    Confirm {
        generation: u64,
        version: u64,
        ready_feeds: Vec<FeedId>,
    },
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum FeedResponse {
    Table(FeedTable),
    /// `None` for a number that the catalog lacks.
    JobIds(Vec<Option<String>>),
    Progress(Vec<(FeedId, FeedProgress)>),
    Usages(Vec<FeedUsage>),
    Opened(FeedOpening),
    Page(FeedPage),
    /// Whether `Read` would return a block or an error.
    IsReadable(bool),
}

impl FeedRequest {
    pub(super) fn get_required_role(&self) -> AccessRole {
        match self {
            Self::ChangeTable(_) | Self::InstallTable(_) => AccessRole::Admin,
            Self::GetTable
            | Self::GetJobIds(_)
            | Self::GetUsages
            | Self::Open { .. }
            | Self::AwaitDecisions
            | Self::Read { .. }
            | Self::Poll { .. } => AccessRole::Reader,
        }
    }
}

impl FeedResponse {
    pub(super) fn estimate_page_bytes(&self) -> usize {
        if let Self::Page(page) = self { page.changes.len() } else { 0 }
    }
}
