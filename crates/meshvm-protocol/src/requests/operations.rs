//! Requests of the operations that span all shards: exports, backups and restores.

use serde::{Deserialize, Serialize};

use crate::{
    AccessRole, BackupId, CutId, CutRequest, CutStatus, CutTransfer, JobPage, Record, RecordCursor, RestoreRequest,
    RestoreStatus, TransferRequest,
};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum OperationRequest {
    Cut(CutId, CutRequest),
    Restore(BackupId, RestoreRequest),
    CutTransfers(CutId, TransferRequest),
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum OperationResponse {
    RestoreStatus(RestoreStatus),
    JobPage(JobPage),
    CutStatus(CutStatus),
    /// With `next`, continue after it, even if `records` is empty.
    CutPage {
        records: Vec<Record>,
        next: Option<RecordCursor>,
    },
    /// A page with fewer than `TRANSFER_PAGE_LENGTH` is the last.
    Transfers(Vec<CutTransfer>),
    /// `page` has the programs with `serials`, and the definitions of their jobs.
    RebuiltPrograms {
        page: JobPage,
        serials: Vec<u64>,
    },
}

impl OperationRequest {
    pub(super) fn get_required_role(&self) -> AccessRole {
        match self {
            Self::Cut(..) | Self::CutTransfers(..) => AccessRole::Reader,
            Self::Restore(..) => AccessRole::Admin,
        }
    }

    pub(super) fn needs_catalog_fence(&self) -> bool {
        !matches!(self, Self::Cut(..) | Self::CutTransfers(..))
    }
}

impl OperationResponse {
    pub(super) fn estimate_page_bytes(&self) -> usize {
        match self {
            Self::CutPage { records, .. } => records.iter().map(Record::estimate_bytes).sum(),
            _ => 0,
        }
    }
}
