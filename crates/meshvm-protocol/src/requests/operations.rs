//! Requests of the operations that span all shards: cuts, restores and persisted operations.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{
    AccessRole, BackupId, ControlRequest, CoordinatorId, CoordinatorRequest, CutId, CutRequest, CutStatus, CutTransfer,
    JobPage, LocationTable, NodeId, Operation, Record, RecordCursor, RestoreRequest, RestoreStatus, TaskOutput,
    TaskStatus, TransferRequest,
};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum OperationRequest {
    Cut(CutId, CutRequest),
    Restore(BackupId, RestoreRequest),
    CutTransfers(CutId, TransferRequest),
    Control(ControlRequest),
    Coordinate(CoordinatorId, CoordinatorRequest),
    /// Returns `ImagePage`, from this key of the shard's table on. Valid like `CutRequest::Read`.
    ReadImages(CutId, Bytes),
    /// Returns `Leader`.
    LocateLeader,
}

/// The values at a cut of the records that have changed since.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ImagePage {
    /// A replica that has applied this entry has every write of the cut.
    pub applied_index: u64,
    /// Keys of the shard's table in ascending order, each with its document, which is empty if the cut has none.
    pub images: Vec<(Bytes, Bytes)>,
    pub has_more: bool,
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
    Locations(LocationTable),
    Operation(Box<Operation>),
    Operations(Vec<Operation>),
    StepOutputs(Vec<(u32, TaskOutput)>),
    TaskStatus(TaskStatus),
    ImagePage(ImagePage),
    Leader(NodeId),
}

impl From<Operation> for OperationResponse {
    fn from(operation: Operation) -> Self {
        Self::Operation(Box::new(operation))
    }
}

impl OperationRequest {
    pub(super) fn get_required_role(&self) -> AccessRole {
        match self {
            Self::Cut(..) | Self::CutTransfers(..) => AccessRole::Reader,
            Self::Control(request) => request.get_required_role(),
            Self::Restore(..) | Self::Coordinate(..) | Self::ReadImages(..) | Self::LocateLeader => AccessRole::Admin,
        }
    }

    pub(super) fn needs_catalog_fence(&self) -> bool {
        matches!(self, Self::Restore(..))
    }
}

impl OperationResponse {
    pub(super) fn estimate_page_bytes(&self) -> usize {
        match self {
            Self::CutPage { records, .. } => records.iter().map(Record::estimate_bytes).sum(),
            Self::TaskStatus(TaskStatus::Run(page)) => page.blocks.iter().map(Bytes::len).sum(),
            Self::ImagePage(page) => page.images.iter().map(|(key, image)| key.len() + image.len()).sum(),
            _ => 0,
        }
    }
}
