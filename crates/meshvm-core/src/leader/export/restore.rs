//! A shard's part in a restore (see `meshvm_protocol::RestoreRequest`).

use std::ops::ControlFlow;

use bytes::Bytes;
use meshvm_protocol::{
    BackupId, CatalogEntry, CatalogResponse, ChildState, CombinedValue, JobEntry, JobNumber, JobPhase, JobRecord,
    LaunchedProgram, NAME_BYTES_MAX, OperationResponse, RequestError, Response, RestorePhase, RestoreRequest,
    RestoreScope, RestoreStatus, RestoredResult, RunPhase, ShardId, SuspendedState, read_trace, unpack,
};
use meshvm_vm::read_summary;

use super::catalog_loads::{delete_catalog_page, load_catalog, merge_catalog};
use super::job_pages::JOB_KEY_BYTES_MAX;
use crate::codec::{decode, encode};
use crate::context::Context;
use crate::error::{Result, create_busy_error, create_progress_error};
use crate::io::RequestId;
use crate::leader::children::load_child;
use crate::leader::failure::{Failure, check_length, check_shard, create_invalid_failure};
use crate::leader::history::{load_history, mark_incomplete_jobs};
use crate::leader::jobs::{decode_job, store_id_block};
use crate::leader::operations::refuse_unfinished_import;
use crate::leader::records::open_import;
use crate::leader::tail::{
    Completion, Proposal, REQUEST_BYTES_MAX, REQUEST_OVERHEAD_BYTES, StoredRestore, Tail, refuse_during_restore,
};
use crate::state::link::IMAGE_BYTES_MAX;
use crate::state::{Command, RestoredProgram, RetainedInput, Shard, StartDeadline, close_trace};
use crate::store::keys::Space;
use crate::store::policy::{Restore, iter_prefixes};
use crate::store::{Memtable, TableReader, keys};

/// Twice that of a program, which leaves room for the entries of a restore within the 16 bits of its length.
const TRACE_BYTES_MAX: usize = 8192;

fn create_refusal(message: &str) -> Failure {
    Failure::Confirmed(RequestError::Invalid(message.to_owned()))
}

fn create_late_load_refusal() -> Failure {
    create_refusal("another `meshvm restore` has loaded this backup meanwhile")
}

/// Fails unless the data shard is loading `backup`.
pub(crate) fn admit_installation(backup: BackupId, tail: &Tail, shard: &Shard) -> Result<(), Failure> {
    let stored = StoredRestore::read(&tail.read(shard))?.filter(|stored| stored.backup == backup);
    if shard.id == ShardId::METADATA || !stored.is_some_and(StoredRestore::is_loading) {
        return Err(create_late_load_refusal());
    }
    Ok(())
}

fn read_status(backup: BackupId, shard: &Shard, reader: &TableReader<'_>) -> Result<RestoreStatus> {
    let (stored, ledger) = (StoredRestore::read(reader)?, &shard.ledger);
    let run = stored.map(|stored| stored.run).unwrap_or_default();
    Ok(RestoreStatus {
        phase: stored.filter(|stored| stored.backup == backup).map(|stored| stored.phase),
        run,
        is_incomplete: stored.is_some_and(|stored| stored.is_incomplete_on(shard.id)),
        next_number: 1 + run.number.max(ledger.incarnation.get_first_number()),
        running_jobs: ledger.jobs.keys().copied().filter(|&job| !ledger.is_abandoned(job)).collect(),
        last_job: match shard.id {
            ShardId::METADATA => reader.get_inline(&keys::encode_job_counter())?.map(decode).transpose()?,
            _ => (ledger.last_job.0 > 0).then_some(ledger.last_job),
        },
        has_partial_catalog: reader.get(&keys::encode_partial_catalog())?.is_some(),
        incarnation: ledger.incarnation,
    })
}

/// Whether `job` has passed through the state `earlier`.
fn has_reached(job: &JobRecord, earlier: &JobRecord) -> bool {
    let get_run_state = |job: &JobRecord| (job.submission_count, job.run_phase >= RunPhase::Detached);
    let has_same_progress = job.history >= earlier.history && get_run_state(job) >= get_run_state(earlier);
    (job.number, job.created_at_ms) == (earlier.number, earlier.created_at_ms)
        && job.phase >= earlier.phase
        && (job.phase >= JobPhase::Deleting || has_same_progress)
}

/// See `RestoreRequest::CompareCatalog`.
fn compare_catalog(entries: Vec<CatalogEntry>, reader: &TableReader<'_>) -> Result<Vec<JobRecord>, Failure> {
    let mut later_jobs = Vec::new();
    for CatalogEntry { key, value } in
        entries.into_iter().filter(|entry| entry.key.starts_with(&keys::encode_catalog("")))
    {
        check_length("a catalog key", key.len(), JOB_KEY_BYTES_MAX)?;
        let expected = decode_job(&value).map_err(|_| create_invalid_failure(format!("{key:?} has no job record")))?;
        if !reader.get_inline(&key)?.map(decode_job).transpose()?.is_some_and(|job| has_reached(&job, &expected)) {
            later_jobs.push(expected);
        }
    }
    Ok(later_jobs)
}

/// Returns the key space that `load_home_entry` stores `entry` in, or `None` if it is no entry of that function.
fn find_home_space(entry: &JobEntry) -> Option<Space> {
    match entry {
        JobEntry::Child(_, _, ChildState::Finished { .. }) => Some(Space::ChildResult),
        JobEntry::Child(_, _, ChildState::Suspended(_)) => Some(Space::RestoredState),
        JobEntry::CombinedValue(..) => Some(Space::CombinedValue),
        JobEntry::StartDeadline(..) => Some(Space::StartDeadline),
        JobEntry::IdBlock(..) => Some(Space::ShardIdBlock),
        JobEntry::ProgramIds(..) | JobEntry::History(_) | JobEntry::IncompleteHistory(_) => None,
        // These have requests of their own.
        JobEntry::Catalog(_)
        | JobEntry::Summary(_)
        | JobEntry::Definition(..)
        | JobEntry::Program(..)
        | JobEntry::RetryOrigin(_)
        | JobEntry::Schedule(..) => None,
    }
}

fn load_home_entry(
    entry: JobEntry,
    scope: RestoreScope,
    writes: &mut Memtable,
    tail: &mut Tail,
    shard: &Shard,
    context: &Context,
) -> Result<(), Failure> {
    let is_reload = scope == RestoreScope::Records;
    if is_reload && find_home_space(&entry).is_none_or(|space| space.get_policy().restore != Restore::Reloaded) {
        return Err(create_refusal("the current restore loads only records"));
    }
    match entry {
        JobEntry::Child(job, ..) | JobEntry::CombinedValue(job, _) | JobEntry::IdBlock(job, ..)
            if tail.get_job_flags().has_purge(job) || (is_reload && !may_reload_job(job, tail, shard)) => {}
        JobEntry::CombinedValue(job, value) => load_combined_value(job, &value, writes, tail, shard, context)?,
        JobEntry::StartDeadline(job, program_id, deadline) => {
            check_length("a program id", program_id.len(), NAME_BYTES_MAX)?;
            check_shard(&program_id, context.map.locate_program(job, &program_id), shard.id)?;
            StartDeadline(deadline).add_to_writes(job, &program_id, writes);
        }
        JobEntry::IdBlock(job, address, block) => store_id_block((job, address, block), writes, tail)?,
        JobEntry::Child(job, path, state) => {
            // Excludes the last child, because a single one may be larger.
            check_length("the batch of children", writes.memory_bytes(), REQUEST_BYTES_MAX)?;
            check_length("a trace", state.get_trace().len(), TRACE_BYTES_MAX)?;
            // No restore replaces a result.
            if !is_reload || tail.read(shard).get(&keys::encode_child_result(job, &path))?.is_none() {
                load_child((job, path, state), writes, tail, shard, context)?;
            }
        }
        _ => unreachable!("`find_home_space` has selected the entry"),
    }
    Ok(())
}

pub(crate) fn handle_restore_request(
    request_id: RequestId,
    backup: BackupId,
    request: RestoreRequest,
    tail: &mut Tail,
    shard: &Shard,
    context: &mut Context,
) -> Result<(), Failure> {
    let status = read_status(backup, shard, &tail.read(shard))?;
    let is_metadata = shard.id == ShardId::METADATA;
    let incarnation = status.incarnation;
    let may_have_lost_loads = StoredRestore::read(&tail.read(shard))?
        .is_some_and(|stored| stored.is_loading() && stored.incarnation.unwrap_or_default() != incarnation);
    let (mut writes, mut response) = (Memtable::default(), Response::Done);
    match request {
        RestoreRequest::GetStatus => response = Response::Operations(OperationResponse::RestoreStatus(status)),
        RestoreRequest::CompareCatalog(entries) => {
            response = Response::Catalog(CatalogResponse::Jobs(compare_catalog(entries, &tail.read(shard))?))
        }
        RestoreRequest::MarkIncompleteHistory(jobs) if !is_metadata => {
            mark_incomplete_jobs(vec![jobs], &mut writes, &tail.read(shard))?
        }
        RestoreRequest::Advance(run, phase)
            if run == status.run && Some(phase) <= status.phase && !may_have_lost_loads => {}
        RestoreRequest::Advance(run, phase) => {
            let begins_restore = is_metadata && (run != status.run || status.phase.is_none());
            if begins_restore && backup != BackupId::EMPTY {
                refuse_during_restore(&tail.read(shard), StoredRestore::is_incomplete)?;
                refuse_unfinished_import(&tail.read(shard))?;
                if run.scope == RestoreScope::RecordsAndJobs && status.last_job.is_some() {
                    return Err(create_refusal("the cluster has jobs; restore into a new cluster"));
                }
            }
            // A shard opens no cut while it loads, and logs no before-images of a loaded history.
            if run.scope == RestoreScope::RecordsAndJobs && backup != BackupId::EMPTY && run.number > status.run.number
            {
                refuse_during_backup(tail)?;
            }
            // A number below `next_number` is that of a restore which the metadata shard has lost.
            let is_new_number = (status.run.number + 1..=status.next_number).contains(&run.number);
            if run.number < status.run.number || (begins_restore && !is_new_number) {
                return Err(create_refusal("another `meshvm restore` has begun meanwhile"));
            }
            if phase > RestorePhase::Loading && (may_have_lost_loads || run != status.run || status.phase.is_none()) {
                return Err(create_refusal("a recovery may have lost restored data; repeat `meshvm restore`"));
            }
            if phase > RestorePhase::Loading && status.has_partial_catalog {
                let last_key =
                    if backup == BackupId::EMPTY { delete_catalog_page(&mut writes, &tail.read(shard))? } else { None };
                if let Some(key) = last_key {
                    let error = create_progress_error("the partial catalog is being deleted".to_owned(), key);
                    return Ok(tail.write_and_respond(writes, request_id, Response::Error(error), shard, context)?);
                }
                writes.delete(keys::encode_partial_catalog());
            }
            for prefix in iter_prefixes(|policy| policy.restore == Restore::Deleted) {
                tail.read(shard).scan(&prefix, &[], |key, _| {
                    writes.delete(key.into());
                    Ok(ControlFlow::Continue(()))
                })?;
            }
            let stored = StoredRestore::read(&tail.read(shard))?;
            let has_jobs = run.scope == RestoreScope::RecordsAndJobs
                || stored.is_some_and(|stored| stored.run.scope == RestoreScope::RecordsAndJobs);
            let abandons_jobs = backup == BackupId::EMPTY && has_jobs && run != status.run;
            if abandons_jobs && !is_metadata && stored.is_none_or(StoredRestore::is_loading) {
                let abandoned_jobs = 0..incarnation.get_first_number();
                mark_incomplete_jobs(vec![abandoned_jobs], &mut writes, &tail.read(shard))?;
            }
            if backup != BackupId::EMPTY
                && run.scope == RestoreScope::RecordsAndJobs
                && run != status.run
                && status.last_job.is_none()
            {
                // Any marks are those of a catalog that was dropped.
                writes.delete(keys::encode_incomplete_history());
            }
            let stored = StoredRestore { backup, phase, run, incarnation: Some(incarnation) };
            writes.put(keys::encode_restore(), stored.encode()[..].into());
        }
        _ if status.phase != Some(RestorePhase::Loading) => {
            return Err(create_late_load_refusal());
        }
        RestoreRequest::OpenImport { nonce } if !is_metadata => {
            return Ok(open_import(request_id, nonce, tail, shard, context)?);
        }
        RestoreRequest::LoadPrograms(mut programs) if !is_metadata => {
            if status.run.scope == RestoreScope::Records {
                retain_abandoned_programs(&mut programs, tail, shard)?;
            }
            return load_programs(request_id, &programs, true, tail, shard, context);
        }
        RestoreRequest::LoadResults(mut programs) if !is_metadata => {
            retain_abandoned_programs(&mut programs, tail, shard)?;
            return load_programs(request_id, &programs, false, tail, shard, context);
        }
        RestoreRequest::LoadHistory(entries) if !is_metadata && status.run.scope == RestoreScope::Records => {
            refuse_during_backup(tail)?;
            for entry in entries {
                load_home_entry(entry, status.run.scope, &mut writes, tail, shard, context)?;
            }
        }
        RestoreRequest::MergeCatalog(entries) if is_metadata => writes = merge_catalog(entries, &tail.read(shard))?,
        _ if status.run.scope == RestoreScope::Records => {
            return Err(create_refusal("the current restore loads only records"));
        }
        RestoreRequest::BeginCatalog if is_metadata => {
            if !tail.read(shard).has_key(&keys::encode_catalog(""), &[])? {
                writes.put(keys::encode_partial_catalog(), [][..].into());
            }
        }
        RestoreRequest::EndCatalog if is_metadata => writes.delete(keys::encode_partial_catalog()),
        RestoreRequest::LoadCatalog(entries) if is_metadata => writes = load_catalog(entries, &tail.read(shard))?,
        RestoreRequest::LoadDefinition(job, definition) if is_metadata => {
            let key = keys::encode_job_definition(job);
            if tail.read(shard).get(&key)?.is_none() {
                writes.put(key, encode(&definition)[..].into());
            }
        }
        RestoreRequest::RecordLastJob(job) if !is_metadata => {
            tail.update_ledger(&Command::RecordLastJob(job), Completion::Respond(request_id, Response::Done));
            return Ok(());
        }
        // An undo would take the writes that a removed feed has kept for later ones.
        RestoreRequest::LoadHistory(_) if tail.get_feeds().feeds.is_empty() && tail.get_feeds().has_data() => {
            let position = tail.get_feeds().last_released_block.map(|block| (block.leader_index, block.command_index));
            return Err(Failure::Immediate(create_progress_error(
                "the changes of feeds are being deleted".to_owned(),
                position,
            )));
        }
        RestoreRequest::LoadHistory(mut entries) if !is_metadata => {
            let home_entries = Vec::from_iter(entries.extract_if(.., |entry| find_home_space(entry).is_some()));
            writes = load_history(entries, shard.id, &tail.read(shard), context)?;
            for entry in home_entries {
                load_home_entry(entry, status.run.scope, &mut writes, tail, shard, context)?;
            }
        }
        RestoreRequest::LoadStates(states) if !is_metadata => writes = load_states(states, tail, shard, context)?,
        _ => return Err(create_refusal("the shard does not expect this part of a restore")),
    }
    if is_metadata {
        check_length("the catalog batch", writes.memory_bytes(), REQUEST_BYTES_MAX)?;
        tail.preserve_catalog(&writes, shard, context)?;
    }
    tail.write_and_respond(writes, request_id, response, shard, context)?;
    Ok(())
}

/// Returns the writes that store `states`. A program that an earlier command has launched may have continued since.
fn load_states(
    states: Vec<(LaunchedProgram, SuspendedState)>,
    tail: &mut Tail,
    shard: &Shard,
    context: &Context,
) -> Result<Memtable, Failure> {
    let mut writes = Memtable::default();
    for (LaunchedProgram { job, program_id, .. }, state) in states {
        // Excludes the last state, because a single one may be larger.
        check_length("the batch of states", writes.memory_bytes(), REQUEST_BYTES_MAX)?;
        check_length("a program id", program_id.len(), NAME_BYTES_MAX)?;
        check_length("a trace", state.trace.len(), TRACE_BYTES_MAX)?;
        check_shard(&program_id, context.map.locate_program(job, &program_id), shard.id)?;
        if !unpack(&state.packed_image, IMAGE_BYTES_MAX).is_ok_and(|image| read_summary(&image).is_ok()) {
            return Err(create_invalid_failure(format!(
                "the state of {program_id:?} of job number {job} is malformed"
            )));
        }
        if tail.read(shard).get(&keys::encode_input_hash(job, &program_id))?.is_none() {
            tail.resumed_jobs.insert(job);
            writes.put(keys::encode_restored_state(job, &program_id), encode(&state)[..].into());
        }
    }
    Ok(writes)
}

/// Stores `value` beside the home's own value, or in its place if that is an earlier state of the same fold.
fn load_combined_value(
    job: JobNumber,
    value: &CombinedValue,
    writes: &mut Memtable,
    tail: &Tail,
    shard: &Shard,
    context: &Context,
) -> Result<(), Failure> {
    let (program_id, own_key) = (&value.first_program_id, keys::encode_combined_value(job));
    // Excludes the last value, because a single one may be larger.
    check_length("the batch of combined values", writes.memory_bytes(), REQUEST_BYTES_MAX)?;
    check_length("a program id", program_id.len(), NAME_BYTES_MAX)?;
    check_length("a combined value", value.document.len(), meshvm_vm::limits::RESULT_BYTES_MAX)?;
    check_shard(program_id, context.map.locate_program(job, program_id), shard.id)?;
    let own_value: Option<CombinedValue> = tail.read(shard).get_inline(&own_key)?.map(decode).transpose()?;
    let is_own = own_value.is_some_and(|own_value| own_value.first_program_id == *program_id);
    let key = if is_own { own_key } else { keys::encode_restored_combined_value(job, program_id) };
    writes.put(key, encode(value)[..].into());
    Ok(())
}

/// That backup would get programs or history that a restore loads now, while its records lack their writes.
fn refuse_during_backup(tail: &Tail) -> Result<(), Failure> {
    if tail.get_cuts().includes_jobs() {
        return Err(Failure::Immediate(create_busy_error("a backup is reading the jobs")));
    }
    Ok(())
}

/// Only an abandoned job gets no further launch or result from its programs.
fn may_reload_job(job: JobNumber, tail: &Tail, shard: &Shard) -> bool {
    shard.ledger.is_abandoned(job) && !tail.get_job_flags().has_purge(job)
}

fn retain_abandoned_programs(
    programs: &mut Vec<(LaunchedProgram, Option<RestoredResult>)>,
    tail: &Tail,
    shard: &Shard,
) -> Result<(), Failure> {
    refuse_during_backup(tail)?;
    programs.retain(|(program, _)| may_reload_job(program.job, tail, shard));
    Ok(())
}

/// Adds launches and their results if `are_new`, and otherwise results to stored launches.
fn load_programs(
    request_id: RequestId,
    programs: &[(LaunchedProgram, Option<RestoredResult>)],
    are_new: bool,
    tail: &mut Tail,
    shard: &Shard,
    context: &mut Context,
) -> Result<(), Failure> {
    let (mut writes, mut new_programs, mut result_bytes) = (Memtable::default(), Vec::new(), 0);
    let mut retry_counts = Vec::new();
    for (program @ LaunchedProgram { job, program_id, input_hash }, result) in programs {
        // Excludes the last result, because a single one may be larger.
        check_length("the restore batch", result_bytes + 2 * writes.memory_bytes(), REQUEST_BYTES_MAX)?;
        check_length("a program id", program_id.len(), NAME_BYTES_MAX)?;
        check_shard(program_id, context.map.locate_program(*job, program_id), shard.id)?;
        let mut key = keys::encode_input_hash(*job, program_id);
        if !are_new {
            if result.is_none() || tail.read(shard).get_inline(&key)? != Some(&input_hash[..]) {
                continue;
            }
            key = keys::encode_reloaded_result(*job, program_id);
        }
        if tail.read(shard).overlay([&writes]).get(&key)?.is_some() {
            continue;
        }
        writes.put(key, input_hash[..].into());
        if let Some((time_us, _)) = result.as_ref().and_then(|result| read_trace(&result.trace).last()) {
            let key = keys::encode_restored_result_time(*job);
            if tail.read(shard).overlay([&writes]).get_inline(&key)?.map(decode).transpose()? < Some(time_us) {
                writes.put(key, encode(&time_us)[..].into());
            }
        }
        let result =
            result.as_ref().map(|RestoredResult { status, retry_count, packed_outcome, trace, retained_input }| {
                retry_counts.extend((*retry_count > 0).then_some((*job, *retry_count)));
                if let Some(input) = retained_input.clone().map(RetainedInput::Restored) {
                    writes.put(keys::encode_retained_input(*job, program_id), encode(&input)[..].into());
                }
                let mut stored = [&packed_outcome[..], trace].concat();
                close_trace(&mut stored, packed_outcome.len());
                result_bytes += stored.len();
                (*status, Bytes::from(stored))
            });
        new_programs.push((program, result));
    }

    let bytes = REQUEST_OVERHEAD_BYTES + 2 * (result_bytes + writes.memory_bytes());
    let reservation = Some(context.memory.uncommitted_requests.reserve(bytes));
    let completion = Completion::Respond(request_id, Response::Done);
    tail.propose(
        Proposal { writes, completion, reservation, decision_clock: None },
        shard,
        context,
        |entry, writes| {
            let programs = new_programs.iter().map(|(program, result)| RestoredProgram {
                job: program.job,
                program_id: &program.program_id,
                result: result.as_ref().map(|(status, stored)| (*status, entry.add_payload(stored))),
            });
            let programs = programs.collect();
            if are_new {
                Command::RestoreRetriedPrograms { programs, writes, retry_counts }
            } else {
                Command::RestoreResults { programs, writes, retry_counts }
            }
        },
    )?;
    Ok(())
}
