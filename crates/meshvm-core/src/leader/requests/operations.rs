//! Dispatches the requests of exports, backups and restores.

use meshvm_protocol::{CutRequest, OperationRequest, RestoreRequest};

use super::Admission;
use crate::context::Context;
use crate::io::RequestId;
use crate::leader::Leader;
use crate::leader::export::handle_restore_request;
use crate::leader::failure::Failure;
use crate::state::Shard;

pub(super) fn get_admission(request: &OperationRequest) -> Admission {
    match request {
        OperationRequest::Cut(_, CutRequest::Read { .. } | CutRequest::ReadJobs(_))
        | OperationRequest::CutTransfers(..) => Admission::DISK,
        OperationRequest::Cut(..) | OperationRequest::Restore(_, RestoreRequest::GetStatus) => Admission::default(),
        OperationRequest::Restore(..) => Admission::DATA_ACCESS,
    }
}

impl Leader {
    pub(super) fn handle_operation_request(
        &mut self,
        id: RequestId,
        request: OperationRequest,
        shard: &Shard,
        context: &mut Context,
    ) -> Result<(), Failure> {
        match request {
            OperationRequest::Cut(cut, request) => {
                self.cut_requests.handle_request(id, cut, request, &mut self.tail, shard, context)?
            }
            OperationRequest::CutTransfers(cut, request) => self.transfer_requests.handle_request(
                (id, cut, request),
                &self.custody,
                &mut self.tail,
                shard,
                context,
            )?,
            OperationRequest::Restore(backup, request) => {
                handle_restore_request(id, backup, request, &mut self.tail, shard, context)?
            }
        }
        Ok(())
    }
}
