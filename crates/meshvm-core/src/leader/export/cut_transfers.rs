//! Answers the requests with which a backup saves its running programs (see `meshvm_protocol::TransferRequest`).
//!
//! A program's home rebuilds its state from the custody chain, as a custodian does. All shards keep the links from before
//! the cut meanwhile (`Cuts::get_pinned_link_end`).

use std::collections::BTreeMap;

use bytes::Bytes;
use meshvm_protocol::{
    BATCH_BYTES, ChildState, CutId, CutTransfer, INPUT_BYTES_MAX, JobEntry, JobPage, OperationResponse, ProgramState,
    RequestError, Response, ShardId, Status, SuspendedState, TRANSFER_PAGE_LENGTH, TransferName, TransferRequest,
    pack_quickly, unpack,
};
use rustc_hash::FxHashSet;

use super::job_pages::add_definition;
use crate::codec::decode;
use crate::context::Context;
use crate::error::{FatalError, Result};
use crate::io::{RequestId, Timestamp, find_earliest};
use crate::leader::children::{UnfinishedChild, add_parked_transfers};
use crate::leader::custody::{Custody, Rebuilder};
use crate::leader::failure::{Failure, create_invalid_failure};
use crate::leader::payloads::PayloadRequests;
use crate::leader::tail::{
    Tail, UnfinishedProgram, describe_transfer, is_running_transfer, list_logged_transfers, read_unfinished_program,
};
use crate::state::{Shard, split_trace};
use crate::token::{ProgramKey, Transfer, TransferId, TransferKind};
use crate::wire::PayloadId;

enum RunningProgram {
    Root(UnfinishedProgram),
    Child(UnfinishedChild),
}

impl RunningProgram {
    fn read(clock: u32, program: ProgramKey, shard: &Shard, context: &Context) -> Result<Option<Self>> {
        Ok(match read_unfinished_program(clock, program, shard, context)? {
            Some(root) => Some(Self::Root(root)),
            None => UnfinishedChild::read_in_cut(clock, program, shard, context)?.map(Self::Child),
        })
    }
}

/// One `TransferRequest::RebuildStates`. Two cuts can need different states of a program, so none shares its rebuilds.
struct PendingRequest {
    id: RequestId,
    rebuilder: Rebuilder,
    payloads: PayloadRequests,
    /// By serial, the programs whose state is not rebuilt yet.
    programs: BTreeMap<u64, (RunningProgram, Transfer)>,
    page: JobPage,
    page_bytes: usize,
    rebuilt_serials: Vec<u64>,
}

#[derive(Default)]
pub(crate) struct TransferRequests(Vec<PendingRequest>);

impl TransferRequests {
    pub(crate) fn get_deadline(&self) -> Option<Timestamp> {
        self.0.iter().fold(None, |deadline, pending| find_earliest([deadline, pending.payloads.get_deadline()]))
    }

    pub(crate) fn into_requests(self) -> impl Iterator<Item = RequestId> {
        self.0.into_iter().map(|pending| pending.id)
    }

    pub(crate) fn handle_request(
        &mut self,
        (id, cut, request): (RequestId, CutId, TransferRequest),
        custody: &Custody,
        tail: &mut Tail,
        shard: &Shard,
        context: &mut Context,
    ) -> Result<(), Failure> {
        let clock = tail.renew_cut(cut, false, context).filter(|_| tail.get_cuts().has_readable_jobs(cut));
        let clock = clock.ok_or(Failure::Confirmed(RequestError::CutClosed(shard.id)))?;
        let transfers = match request {
            TransferRequest::ListUnacknowledged { start_after } => {
                list_unacknowledged(clock, start_after, custody, shard.id)
            }
            TransferRequest::SelectUnconsumed(mut transfers) => {
                transfers.retain(|CutTransfer { name, .. }| {
                    !shard.ledger.is_consumed(TransferId { source: name.source, sequence: name.sequence })
                });
                transfers
            }
            TransferRequest::ListConsumedLater { start_after } => {
                let logged = list_logged_transfers(clock, start_after, &tail.read(shard))?;
                add_parked_transfers(logged, clock, start_after, shard)?
            }
            TransferRequest::RebuildStates(transfers) => {
                self.0.push(PendingRequest::start(id, clock, transfers, shard, context)?);
                self.answer_finished(tail, context);
                return Ok(());
            }
        };
        let bytes = transfers.iter().map(|transfer| size_of_val(transfer) + transfer.encoded.len()).sum();
        tail.respond_after_commit(id, Response::Operations(OperationResponse::Transfers(transfers)), bytes, context);
        Ok(())
    }

    pub(crate) fn handle_payload(&mut self, payload: PayloadId, data: &Bytes, tail: &mut Tail, context: &mut Context) {
        for pending in &mut self.0 {
            if let Some(((_, serial), state)) =
                pending.rebuilder.handle_payload(payload, data.clone(), &mut pending.payloads, context)
            {
                pending.add_program(serial, &state.image);
            }
        }
        self.answer_finished(tail, context);
    }

    /// The response omits a program whose links are unavailable, and the client asks again.
    pub(crate) fn handle_timeouts(&mut self, tail: &mut Tail, context: &mut Context) {
        for PendingRequest { rebuilder, payloads, .. } in &mut self.0 {
            for payload in payloads.handle_timeouts(context) {
                rebuilder.handle_failed_request(payload, payloads);
            }
        }
        self.answer_finished(tail, context);
    }

    fn answer_finished(&mut self, tail: &mut Tail, context: &Context) {
        for pending in self.0.extract_if(.., |pending| pending.rebuilder.is_idle()) {
            let response = OperationResponse::RebuiltPrograms { page: pending.page, serials: pending.rebuilt_serials };
            tail.respond_after_commit(pending.id, Response::Operations(response), pending.page_bytes, context);
        }
    }
}

fn list_unacknowledged(
    clock: u32,
    start_after: Option<TransferName>,
    custody: &Custody,
    source: ShardId,
) -> Vec<CutTransfer> {
    let mut page = BTreeMap::new();
    for (destination, token) in custody.outbox.iter_tokens() {
        let name = TransferName { source, destination, sequence: token.id.sequence };
        if is_running_transfer(&token.transfer, clock) && Some(name) > start_after {
            page.insert(name, token.transfer);
            if page.len() > TRANSFER_PAGE_LENGTH {
                page.pop_last();
            }
        }
    }
    page.into_iter().map(|(name, transfer)| describe_transfer(name, &transfer)).collect()
}

impl PendingRequest {
    /// Starts the rebuilds of as many of `transfers` as fill a page.
    fn start(
        id: RequestId,
        clock: u32,
        transfers: Vec<CutTransfer>,
        shard: &Shard,
        context: &mut Context,
    ) -> Result<Self, Failure> {
        let mut pending = Self {
            id,
            rebuilder: Rebuilder::new(shard.id),
            payloads: PayloadRequests::new(shard.id),
            programs: BTreeMap::new(),
            page: JobPage { entries: Vec::new(), next: None, incarnation: shard.ledger.incarnation },
            page_bytes: 0,
            rebuilt_serials: Vec::new(),
        };
        let mut defined_jobs = FxHashSet::default();
        for CutTransfer { name, encoded, .. } in transfers {
            if pending.page_bytes >= BATCH_BYTES {
                break;
            }
            let transfer = decode::<Transfer>(&encoded).ok().filter(|transfer| {
                is_running_transfer(transfer, clock)
                    && transfer.program.home == shard.id
                    && context.has_shard(name.source)
            });
            let transfer = transfer.ok_or_else(|| {
                create_invalid_failure(format!("{name:?} is no transfer of the cut with the home {}", shard.id))
            })?;
            let serial = transfer.program.serial;
            // Only a recovery drops a program, and the page's incarnation shows that.
            let Some(program) = RunningProgram::read(clock, transfer.program, shard, context)? else { continue };
            let (job, program_id, packed_input) = match &program {
                RunningProgram::Root(root) => (root.launch.job, &root.launch.program_id, &root.packed_input),
                RunningProgram::Child(child) => (transfer.program.job, &child.path.root_id, &child.packed_item),
            };
            let mut input = Bytes::new();
            if transfer.get_input().is_carried() {
                input = unpack(packed_input, INPUT_BYTES_MAX)
                    .map_err(|error| FatalError::ViolatedInvariant(format!("the input of {transfer:?}: {error}")))?;
            }
            if defined_jobs.insert(job) {
                pending.page_bytes += add_definition(job, shard, &mut pending.page.entries)?;
            }
            pending.page_bytes +=
                size_of::<JobEntry>() + program_id.len() + packed_input.len() + transfer.state_bytes as usize;
            pending.rebuilder.start(
                (shard.id, serial),
                name.source,
                transfer,
                Some(input),
                &mut pending.payloads,
                context,
            );
            pending.programs.insert(serial, (program, transfer));
        }
        Ok(pending)
    }

    fn add_program(&mut self, serial: u64, image: &Bytes) {
        let Some((program, transfer)) = self.programs.remove(&serial) else { return };
        let (body, trace) = split_trace(image);
        let trace = image.slice_ref(trace);
        let suspend =
            |trace| SuspendedState { stop_index: transfer.stop_index, packed_image: pack_quickly(body), trace };
        let entry = match (program, transfer.kind) {
            (RunningProgram::Root(UnfinishedProgram { launch, packed_input, .. }), TransferKind::Result(status)) => {
                let retained_input = (status != Status::Completed).then_some(packed_input);
                let state = ProgramState::Finished { packed_outcome: image.slice_ref(body), trace, retained_input };
                JobEntry::Program(launch, state)
            }
            (RunningProgram::Root(UnfinishedProgram { launch, packed_input, .. }), _) => {
                JobEntry::Program(launch, ProgramState::Suspended { packed_input, state: suspend(trace) })
            }
            (RunningProgram::Child(child), TransferKind::Result(_)) => {
                let state = ChildState::Finished { packed_outcome: image.slice_ref(body), trace };
                JobEntry::Child(transfer.program.job, child.path, state)
            }
            (RunningProgram::Child(child), _) => {
                JobEntry::Child(transfer.program.job, child.path, ChildState::Suspended(suspend(trace)))
            }
        };
        self.page.entries.push(entry);
        self.rebuilt_serials.push(serial);
    }
}
