//! The role that each request needs. The node that has the client's connection checks it, also as a gateway.

use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Serialize};

use crate::{HistoryRequest, JobEvent, JobPhase, Request, ShardRequest, SubmissionRequest, UndoMode};

/// Each role includes the previous ones.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum AccessRole {
    Reader,
    Writer,
    Admin,
}

impl fmt::Display for AccessRole {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.serialize(formatter)
    }
}

impl FromStr for AccessRole {
    type Err = serde::de::value::Error;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        Self::deserialize(serde::de::value::StrDeserializer::new(&text.to_ascii_lowercase()))
    }
}

impl Request {
    pub fn get_required_role(&self) -> AccessRole {
        match self {
            Self::Shard(_, request) | Self::Forward(.., request) => request.get_required_role(),
            Self::GetClusterMap
            | Self::GetNodeStatus
            | Self::GetReplicaStatuses
            | Self::GetInitialization
            | Self::GetRecoveryState
            | Self::Ping => AccessRole::Reader,
            Self::Checkpoint => AccessRole::Writer,
            Self::Initialize { .. } | Self::OverrideShard(_) | Self::AcceptDisks(_) | Self::CompactStore => {
                AccessRole::Admin
            }
        }
    }
}

impl ShardRequest {
    fn get_required_role(&self) -> AccessRole {
        match self {
            Self::UpdateJob { event, .. } => event.get_required_role(),
            Self::Submission { request, .. } => request.get_required_role(),
            Self::History(request) => request.get_required_role(),
            Self::Fenced(fenced) => fenced.request.get_required_role(),
            Self::InFounding(_, request) => request.get_required_role(),
            Self::GetJob { .. }
            | Self::GetFoundingId
            | Self::GetCatalogId
            | Self::ListJobs { .. }
            | Self::ScanJobs { .. }
            | Self::GetIntactIncarnation
            | Self::GetJobSource { .. }
            | Self::GetRetention
            | Self::GetJobDefinition { .. }
            | Self::ReadLaunches { .. }
            | Self::ReadResults { .. }
            | Self::ReadRetainedInputs { .. }
            | Self::GetJobProgress { .. }
            | Self::FindResultEnd { .. }
            | Self::VerifyReceipts(_)
            | Self::ReadRecords(_)
            | Self::Cut(..)
            | Self::Trace(..) => AccessRole::Reader,
            Self::CreateJob { .. }
            | Self::Launch { .. }
            | Self::Call(_)
            | Self::CancelJob { .. }
            | Self::CloseJob { .. }
            | Self::OpenImport { .. }
            | Self::Import { .. }
            | Self::Merge { .. }
            | Self::ConfirmBatch { .. }
            | Self::CloseImport { .. } => AccessRole::Writer,
            Self::SetRetention(_)
            | Self::SealJob { .. }
            | Self::PurgeJob { .. }
            | Self::Restore(..)
            | Self::ChangeMembership(..)
            | Self::Tokens(_)
            | Self::ReportLostResults { .. }
            | Self::Recover { .. } => AccessRole::Admin,
        }
    }
}

impl JobEvent {
    fn get_required_role(&self) -> AccessRole {
        match self {
            Self::Heartbeat
            | Self::AdvanceRun { .. }
            | Self::LaunchHeartbeat
            | Self::RevokeDelivery { .. }
            | Self::Finished(_)
            | Self::AcceptCalls
            | Self::AdvanceHistory(_)
            | Self::BeginUndo(_)
            | Self::CacheCounts { .. }
            | Self::Advance(JobPhase::Open | JobPhase::Cancelled) => AccessRole::Writer,
            Self::Advance(JobPhase::Deleting | JobPhase::Deleted) | Self::Expire { .. } => AccessRole::Admin,
        }
    }
}

impl SubmissionRequest {
    fn get_required_role(&self) -> AccessRole {
        match self {
            Self::Get(_) | Self::List { .. } | Self::ReadIds { .. } => AccessRole::Reader,
            Self::Open(_) | Self::RecordIds(..) | Self::Close { .. } => AccessRole::Writer,
        }
    }
}

impl HistoryRequest {
    fn get_required_role(&self) -> AccessRole {
        match self {
            Self::ListOtherJobs { .. } | Self::ReadProgramIds { .. } | Self::ReadWrites { .. } => AccessRole::Reader,
            Self::Undo(request) => match request.mode {
                UndoMode::Prepare | UndoMode::DryRun => AccessRole::Reader,
                UndoMode::Revert => AccessRole::Writer,
            },
        }
    }
}
