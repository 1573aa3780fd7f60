//! What a reshard changes for requests, and what the metadata shard's leader does for `membership::resharding`.

use meshvm_protocol::{
    ControlRequest, CutRequest, HistoryRequest, JobNumber, JobRequest, OperationRequest, RecordRequest, RequestError,
    ReshardPhase, RestoreRequest, ShardId, ShardRequest,
};

use crate::context::Context;
use crate::error::{Result, create_busy_error, create_progress_error};
use crate::leader::Leader;
use crate::leader::failure::{Failure, RESHARD_REASON};
use crate::leader::feeds::{has_settled_feeds, read_generation};
use crate::leader::jobs::read_last_job;
use crate::leader::operations::{ReshardOperation, fail_reshard, find_reshard, start_automatic_reshard};
use crate::leader::records::read_import_position;
use crate::leader::tail::{Proposal, StoredRestore};
use crate::state::Shard;
use crate::store::Memtable;

/// What the catalog has that concerns a reshard, including the uncommitted tail.
pub(crate) struct ReshardState {
    pub operation: Option<ReshardOperation>,
    /// See `ReshardPlan::generation`. `None` during a restore.
    pub generation: Option<u64>,
    /// Another operation, the start of a feed or a client depends on the present layout.
    pub is_layout_in_use: bool,
    pub next_job: JobNumber,
}

/// Keeps only a fatal failure.
fn ignore_refusal<T>(outcome: Result<T, Failure>) -> Result<Option<T>> {
    match outcome {
        Err(Failure::Fatal(error)) => Err(error),
        outcome => Ok(outcome.ok()),
    }
}

/// Whether `request` begins something that postpones the switch until it has ended.
fn holds_layout(request: &ShardRequest) -> bool {
    matches!(
        request,
        ShardRequest::Operations(
            OperationRequest::Cut(_, CutRequest::Open(..))
                | OperationRequest::Control(ControlRequest::Start { .. })
                | OperationRequest::Restore(_, RestoreRequest::Advance(..))
        ) | ShardRequest::HoldLayout(_)
    )
}

impl Leader {
    pub(super) fn admit_during_reshard(
        &self,
        request: &ShardRequest,
        shard: &Shard,
        context: &Context,
    ) -> Result<(), Failure> {
        let must_wait = match context.map.get_reshard_phase() {
            // The switch may be committed already. The coordinators go on, so that their leases last.
            Some(ReshardPhase::Frozen) => !matches!(
                request,
                ShardRequest::Operations(
                    OperationRequest::Coordinate(..) | OperationRequest::Control(ControlRequest::Get(_))
                )
            ),
            Some(ReshardPhase::Draining) => holds_layout(request),
            Some(ReshardPhase::Copying) => {
                context.now < self.operation_deferral_end
                    && matches!(
                        request,
                        ShardRequest::Operations(OperationRequest::Control(ControlRequest::Start { .. }))
                    )
            }
            _ => false,
        };
        if must_wait || !(shard.id == ShardId::METADATA || context.map.is_data_shard(shard.id)) {
            return Err(Failure::Immediate(create_busy_error(RESHARD_REASON)));
        }
        // It also keeps a restore from loading history that the cleanup would delete.
        if holds_layout(request) && self.has_obsolete_data(context) {
            let reason = format!("shard {} is deleting what a reshard has moved", shard.id);
            return Err(Failure::Immediate(create_progress_error(reason, self.reshard_cleanup.step_count)));
        }
        if context.map.is_retired(shard.id) { self.refuse_record_access(request, shard) } else { Ok(()) }
    }

    fn refuse_record_access(&self, request: &ShardRequest, shard: &Shard) -> Result<(), Failure> {
        let import_position = match *request {
            ShardRequest::Records(
                RecordRequest::Import { import_id, .. }
                | RecordRequest::Merge { import_id, .. }
                | RecordRequest::ConfirmBatch { import_id, .. }
                | RecordRequest::ImportFile { import_id, .. },
            ) => {
                super::records::refuse_recovered_import(import_id, shard)?;
                let position = read_import_position(import_id, &self.tail, shard)?;
                Some(position.ok_or(Failure::Confirmed(RequestError::ImportClosed(shard.id)))?)
            }
            ShardRequest::Records(RecordRequest::ReadRecords(_) | RecordRequest::Install(_))
            | ShardRequest::Operations(OperationRequest::Restore(_, RestoreRequest::Install(_)))
            | ShardRequest::Jobs(JobRequest::History(HistoryRequest::Undo(_) | HistoryRequest::ReadWrites { .. })) => {
                None
            }
            _ => return Ok(()),
        };
        Err(Failure::Confirmed(RequestError::ShardRetired { shard: shard.id, import_position }))
    }

    pub(crate) fn read_reshard_state(&self, shard: &Shard, context: &Context) -> Result<ReshardState> {
        let reader = self.tail.read(shard);
        let (operation, has_other_operation) = ignore_refusal(find_reshard(&reader))?.unwrap_or_default();
        let is_restoring = StoredRestore::read(&reader)?.is_some_and(StoredRestore::is_incomplete);
        Ok(ReshardState {
            operation,
            generation: Some(read_generation(shard, &reader)?).filter(|_| !is_restoring),
            is_layout_in_use: has_other_operation
                || self.layout_holds.values().any(|&expiry| context.now < expiry)
                || !has_settled_feeds(&reader)?,
            next_job: JobNumber(read_last_job(shard, &reader)?.0 + 1),
        })
    }

    pub(crate) fn start_reshard(&mut self, shard_count: u32, shard: &Shard, context: &mut Context) -> Result<()> {
        let nonce = context.draw_random();
        let writes = start_automatic_reshard(shard_count, nonce, self.tail.epoch, &self.tail.read(shard), context);
        self.operation_start_count += u64::from(writes.is_ok());
        self.store_operation(writes, shard, context)
    }

    pub(crate) fn fail_reshard(
        &mut self,
        id: &str,
        message: String,
        shard: &Shard,
        context: &mut Context,
    ) -> Result<()> {
        let writes = fail_reshard(id, message, &self.tail.read(shard));
        self.store_operation(writes, shard, context)
    }

    fn store_operation(
        &mut self,
        writes: Result<Memtable, Failure>,
        shard: &Shard,
        context: &mut Context,
    ) -> Result<()> {
        let Some(writes) = ignore_refusal(writes)? else { return Ok(()) };
        self.tail.propose_writes(Proposal { writes, ..Proposal::default() }, shard, context)
    }
}
