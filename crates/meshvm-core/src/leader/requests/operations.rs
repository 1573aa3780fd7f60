//! Dispatches the requests of cuts, restores and persisted operations.

use meshvm_protocol::{
    ControlRequest, CutRequest, OperationRequest, OperationResponse, Response, RestoreRequest, ShardId, SpaceUse,
};

use super::Admission;
use crate::context::Context;
use crate::io::RequestId;
use crate::leader::Leader;
use crate::leader::export::{admit_installation, handle_restore_request, read_image_page};
use crate::leader::failure::{Failure, check_disk_space, create_invalid_failure};
use crate::leader::feeds::replace_outdated_feeds;
use crate::leader::operations::{decide_control_request, decide_coordinator_request};
use crate::state::Shard;
use crate::store::Memtable;

pub(super) fn get_admission(request: &OperationRequest) -> Admission {
    match request {
        OperationRequest::Cut(
            _,
            CutRequest::Read { .. } | CutRequest::ReadJobs(_) | CutRequest::ReadVersion5Jobs(_),
        )
        | OperationRequest::CutTransfers(..) => Admission::DISK,
        OperationRequest::Cut(..) | OperationRequest::Restore(_, RestoreRequest::GetStatus) => Admission::default(),
        OperationRequest::Restore(..) => Admission::DATA_ACCESS,
        OperationRequest::ReadImages(..) | OperationRequest::Coordinate(..) => Admission::DISK,
        OperationRequest::Control(_) | OperationRequest::LocateLeader => Admission::default(),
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
            OperationRequest::Restore(backup, RestoreRequest::Install(part)) => {
                admit_installation(backup, &self.tail, shard)?;
                self.imports.install_part(id, part, &mut self.participant.locks, &mut self.tail, shard, context)?
            }
            OperationRequest::Restore(backup, request) => {
                if request.adds_data() {
                    check_disk_space(shard.id, SpaceUse::NewData, context)?;
                }
                handle_restore_request(id, backup, request, &mut self.tail, shard, context)?;
                replace_outdated_feeds(&mut self.tail, shard, context)?
            }
            OperationRequest::ReadImages(cut, first_key) => {
                read_image_page(id, cut, &first_key, &mut self.tail, shard, context)?
            }
            OperationRequest::LocateLeader => {
                self.respond_after_commit(id, Response::Operations(OperationResponse::Leader(context.node)), context)
            }
            _ if shard.id != ShardId::METADATA => {
                return Err(create_invalid_failure(format!("shard {} does not hold the operations", shard.id)));
            }
            OperationRequest::Control(request) => {
                let (mut writes, is_start) = (Memtable::default(), matches!(request, ControlRequest::Start { .. }));
                let response =
                    decide_control_request(request, self.tail.epoch, &self.tail.read(shard), &mut writes, context)?;
                self.operation_start_count += u64::from(is_start && !writes.is_empty());
                self.tail.write_and_respond(writes, id, Response::Operations(response), shard, context)?
            }
            OperationRequest::Coordinate(coordinator, request) => {
                let (mut writes, reader) = (Memtable::default(), self.tail.read(shard));
                let response =
                    decide_coordinator_request(&coordinator, request, self.tail.epoch, &reader, &mut writes, context)?;
                drop(reader);
                self.tail.write_and_respond(writes, id, response, shard, context)?
            }
        }
        Ok(())
    }
}
