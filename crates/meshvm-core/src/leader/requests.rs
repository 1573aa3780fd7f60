//! Client requests to a data shard.
//!
//! The leader decides each request against its uncommitted tail and answers when the tail is committed up to that
//! point. So even a read or a refusal is confirmed by a quorum, and a zombie leader answers nothing.

use std::ops::ControlFlow;
use std::time::Duration;

use bytes::Bytes;
use meshvm_protocol::{
    BATCH_BYTES, CutRequest, INPUT_BYTES_MAX, JobDefinition, JobNumber, KEY_BYTES_MAX, Launch, NAME_BYTES_MAX,
    PARTITION_BYTES_MAX, Record, RecordCursor, RecordQuery, RequestError, Response, ShardId, ShardRequest,
};

use super::imports::ImportBatch;
use super::partition_list::list_partitions;
use super::proposals::Completion;
use super::{Leader, catalog};
use crate::context::Context;
use crate::error::{FatalError, encode};
use crate::io::RequestId;
use crate::state::{Command, LaunchRecord, Shard};
use crate::stop::scan_partition;
use crate::store::{Memtable, encode_writes, keys};

/// Keeps every log entry well below the size limit of a message.
pub(super) const REQUEST_BYTES_MAX: usize = 24 << 20;
/// What a launch adds to its log entry besides its id and its input.
const LAUNCH_OVERHEAD_BYTES: usize = 48;
/// The memory that a pending request takes beyond its data.
const REQUEST_OVERHEAD_BYTES: usize = 256;
const RETRY_DELAY: Duration = Duration::from_millis(20);
const BACKLOG_RETRY_DELAY: Duration = Duration::from_secs(1);

pub(super) enum Failure {
    /// Follows from the request or from this node's load, so it is sent at once.
    Immediate(RequestError),
    /// Follows from the shard's state, so it is sent once that state is committed.
    Confirmed(RequestError),
    Fatal(FatalError),
}

impl From<FatalError> for Failure {
    fn from(error: FatalError) -> Self {
        Self::Fatal(error)
    }
}

pub(crate) fn create_busy_error(reason: impl Into<String>) -> RequestError {
    RequestError::Busy { reason: reason.into(), retry_after_ms: RETRY_DELAY.as_millis() as u32 }
}

pub(super) fn create_invalid_failure(message: String) -> Failure {
    Failure::Immediate(RequestError::Invalid(message))
}

pub(super) fn check_length(name: &str, length: usize, length_max: usize) -> Result<(), Failure> {
    if length > length_max {
        return Err(create_invalid_failure(format!("{name} has {length} bytes, but the limit is {length_max}")));
    }
    Ok(())
}

pub(super) fn check_shard(name: &str, expected: ShardId, actual: ShardId) -> Result<(), Failure> {
    if expected != actual {
        return Err(create_invalid_failure(format!("{name:?} belongs to shard {expected}, not to shard {actual}")));
    }
    Ok(())
}

impl Leader {
    pub(crate) fn handle_request(
        &mut self,
        id: RequestId,
        request: ShardRequest,
        shard: &Shard,
        context: &mut Context,
    ) -> Result<(), FatalError> {
        match self.decide_request(id, request, shard, context) {
            Ok(()) => {}
            Err(Failure::Immediate(error)) => context.refuse(id, error),
            Err(Failure::Confirmed(error)) => {
                self.respond_after(Memtable::default(), id, Response::Error(error), 0, context)
            }
            Err(Failure::Fatal(error)) => return Err(error),
        }
        Ok(())
    }

    pub(super) fn respond_after(
        &mut self,
        writes: Memtable,
        id: RequestId,
        response: Response,
        response_bytes: usize,
        context: &Context,
    ) {
        let bytes = REQUEST_OVERHEAD_BYTES + 2 * writes.memory_bytes() + response_bytes;
        let batch = self.proposals.add_writes(writes, Completion::Respond(id, response), context);
        batch.reservations.push(context.memory.uncommitted_requests.reserve(bytes));
    }

    fn decide_request(
        &mut self,
        id: RequestId,
        request: ShardRequest,
        shard: &Shard,
        context: &mut Context,
    ) -> Result<(), Failure> {
        let is_access =
            matches!(request, ShardRequest::Launch { .. } | ShardRequest::Import { .. } | ShardRequest::ReadRecords(_));
        if is_access && self.cuts.is_starting() {
            return Err(Failure::Immediate(create_busy_error("an export is starting")));
        }
        let is_bulk = is_access
            || matches!(request, ShardRequest::Cut(_, CutRequest::Read { .. }) | ShardRequest::PurgeJob { .. });
        if is_bulk && (!context.memory.uncommitted_requests.has_room() || context.memory.must_await_checkpoint()) {
            return Err(Failure::Immediate(create_busy_error(format!(
                "node {} is waiting for its disk",
                context.node
            ))));
        }
        match request {
            request if shard.id == ShardId::METADATA => {
                let (writes, response) = catalog::decide_request(request, shard, &self.proposals.read(shard))?;
                self.respond_after(writes, id, response, 0, context);
            }
            ShardRequest::Launch { job, definition, launches } => {
                self.launch(id, job, definition, launches, shard, context)?
            }
            ShardRequest::ReadResults { job, first_index } => {
                self.result_readers.add(id, job, first_index, shard, context)?
            }
            ShardRequest::GetJobProgress { job } => {
                self.proposals.add_writes(Memtable::default(), Completion::RespondWithProgress(id, job), context);
            }
            ShardRequest::Trace(job, request) => {
                let response = self.answer_trace_request(job, request, shard, context)?;
                context.respond(id, Response::Trace(response));
            }
            ShardRequest::Cut(cut, request) => self.handle_cut_request(id, cut, request, shard, context)?,
            ShardRequest::CancelJob { job } => self.cancel_job(id, job, false)?,
            ShardRequest::CloseJob { job } => self.cancel_job(id, job, true)?,
            ShardRequest::PurgeJob { job } => self.purge_job(id, job, shard, context)?,
            ShardRequest::Import { import_id, batch_index, records } => {
                self.handle_import(ImportBatch { request: id, import_id, batch_index, records }, shard, context)?
            }
            ShardRequest::ReadRecords(query) => {
                check_query(&query)?;
                if let Some(query) = self.defer_read(id, query, context)? {
                    self.answer_read(id, &query, shard, context)?;
                }
            }
            _ => return Err(create_invalid_failure(format!("shard {} does not hold the job catalog", shard.id))),
        }
        Ok(())
    }

    fn launch(
        &mut self,
        request: RequestId,
        job: JobNumber,
        definition: JobDefinition,
        launches: Vec<Launch>,
        shard: &Shard,
        context: &mut Context,
    ) -> Result<(), Failure> {
        let input_bytes: usize =
            launches.iter().map(|launch| launch.program_id.len() + launch.packed_input.len()).sum();
        let entry_bytes = input_bytes + launches.len() * LAUNCH_OVERHEAD_BYTES + definition.module.len();
        check_length("the launch batch", entry_bytes, REQUEST_BYTES_MAX)?;
        if self.job_flags.is_closed(job) {
            return Err(Failure::Confirmed(RequestError::JobDeleted));
        }
        let reader = self.proposals.read(shard);
        let mut writes = Memtable::default();
        let (definition_key, encoded_definition) = (keys::job_definition(job), encode(&definition));
        let is_atomic = match reader.get_inline(&definition_key)? {
            Some(stored) if stored == encoded_definition => None,
            Some(_) => return Err(Failure::Confirmed(RequestError::JobConflict(format!("number {job}")))),
            None => {
                let loaded = context.modules.load(job, &definition);
                writes.put(definition_key, encoded_definition[..].into());
                Some(loaded.map_err(|error| create_invalid_failure(error.to_string()))?.module.is_atomic())
            }
        };
        let mut new_launches = Vec::new();
        for launch in launches {
            check_length("a program id", launch.program_id.len(), NAME_BYTES_MAX)?;
            check_length("a packed input", launch.packed_input.len(), INPUT_BYTES_MAX + 1)?;
            check_shard(&launch.program_id, context.map.locate_program(job, &launch.program_id), shard.id)?;
            let key = keys::input_hash(job, &launch.program_id);
            let known_hash = reader.overlay([&writes]).get_inline(&key)?;
            match known_hash.map(|hash| hash == launch.input_hash) {
                Some(true) => {}
                Some(false) => return Err(Failure::Confirmed(RequestError::LaunchConflict(launch.program_id))),
                None => {
                    writes.put(key, launch.input_hash[..].into());
                    new_launches.push(launch);
                }
            }
        }
        drop(reader);
        // A launch that the shard lacks may be among those that it has lost.
        if shard.ledger.is_abandoned(job) && (!new_launches.is_empty() || is_atomic.is_some()) {
            return Err(Failure::Confirmed(RequestError::JobAbandoned));
        }
        if !new_launches.is_empty() && self.launcher.queued_count() >= context.config.backlog_max {
            let reason = format!("shard {} has {} launches that wait to start", shard.id, self.launcher.queued_count());
            return Err(Failure::Immediate(RequestError::Busy {
                reason,
                retry_after_ms: BACKLOG_RETRY_DELAY.as_millis() as u32,
            }));
        }

        let batch = self.proposals.open_batch();
        let bytes = REQUEST_OVERHEAD_BYTES + 2 * (input_bytes + writes.memory_bytes());
        batch.reservations.push(context.memory.uncommitted_requests.reserve(bytes));
        let records = new_launches
            .iter()
            .map(|launch| LaunchRecord {
                program_id: &launch.program_id,
                input: batch.entry.add_payload(&launch.packed_input),
            })
            .collect();
        let packed_inputs = new_launches.iter().map(|launch| launch.packed_input.clone()).collect();
        let command = Command::Launch {
            job,
            is_atomic,
            launches: records,
            writes: encode_writes(&writes, &mut self.write_buffer),
        };
        batch.add(&command, Completion::Launch { request, job, packed_inputs });
        self.proposals.expose_writes(writes, context);
        Ok(())
    }

    fn cancel_job(&mut self, id: RequestId, job: JobNumber, closes: bool) -> Result<(), Failure> {
        if job.0 == u64::MAX {
            return Err(create_invalid_failure(format!("{job} is not a job number")));
        }
        self.job_flags.cancel(job, closes);
        self.proposals.open_batch().add(&Command::CancelJob { job, closes }, Completion::RespondWithProgress(id, job));
        Ok(())
    }

    /// Answers with a page of records.
    pub(super) fn answer_read(
        &mut self,
        id: RequestId,
        query: &RecordQuery,
        shard: &Shard,
        context: &mut Context,
    ) -> Result<(), FatalError> {
        let (mut records, mut bytes, mut has_more) = (Vec::new(), 0, false);
        let mut add_record = |partition: &str, key: &str, value: &[u8]| {
            has_more = bytes >= BATCH_BYTES || query.limit.is_some_and(|limit| records.len() as u64 >= limit);
            if has_more {
                return ControlFlow::Break(());
            }
            let record =
                Record { partition: partition.to_owned(), key: key.to_owned(), value: Bytes::copy_from_slice(value) };
            bytes += measure_record(&record);
            records.push(record);
            ControlFlow::Continue(())
        };
        let reader = self.proposals.read(shard);
        if let Some(partition) = &query.partition {
            let start_after = query.start_after.as_ref().map(|cursor| cursor.key.as_str());
            scan_partition(&reader, &keys::record(partition, ""), &query.key_prefix, start_after, |key, value| {
                add_record(partition, &String::from_utf8_lossy(key), value)
            })?;
        } else if let Some(prefix) = &query.partition_prefix {
            let start_after = query.start_after.as_ref().map(|cursor| cursor.partition.as_str());
            (records, has_more) = list_partitions(&reader, prefix, start_after)?;
            bytes = records.iter().map(measure_record).sum();
        } else {
            let mut first_key = keys::all_records();
            if let Some(cursor) = &query.start_after {
                first_key = keys::get_successor(&keys::record(&cursor.partition, &cursor.key));
            }
            reader.scan(&keys::all_records(), &first_key, |key, value| {
                let names = keys::split_record(key)?;
                Ok(add_record(names.0, names.1, value.expect_inline()))
            })?;
        }
        drop(reader);
        self.respond_after(Memtable::default(), id, Response::Records { records, has_more }, bytes, context);
        Ok(())
    }
}

fn check_query(query: &RecordQuery) -> Result<(), Failure> {
    if let Some(partition) = &query.partition {
        check_length("the partition name", partition.len(), PARTITION_BYTES_MAX)?;
    } else if let Some(cursor) = &query.start_after {
        check_cursor(cursor)?;
    }
    Ok(())
}

pub(super) fn check_cursor(cursor: &RecordCursor) -> Result<(), Failure> {
    check_length("the cursor's partition name", cursor.partition.len(), PARTITION_BYTES_MAX)?;
    check_length("the cursor's key", cursor.key.len(), KEY_BYTES_MAX)
}

pub(super) fn measure_record(record: &Record) -> usize {
    size_of::<u64>() + record.partition.len() + record.key.len() + record.value.len()
}
