//! Validates and logs a batch of launches at their home shard. `launcher` starts them once they are committed.

use std::time::Duration;

use meshvm_protocol::{INPUT_BYTES_MAX, JobDefinition, JobNumber, Launch, NAME_BYTES_MAX, RequestError, SpaceUse};

use super::launcher::Launcher;
use crate::codec::{decode, encode};
use crate::context::Context;
use crate::io::RequestId;
use crate::leader::failure::{
    Failure, check_disk_space, check_length, check_shard, create_invalid_failure, create_quota_failure,
};
use crate::leader::services::LeaderServices;
use crate::leader::tail::{
    Completion, Proposal, REQUEST_BYTES_MAX, REQUEST_OVERHEAD_BYTES, StoredRestore, Tail, refuse_during_restore,
};
use crate::state::{Command, LaunchRecord, Shard, StartDeadline};
use crate::store::{Memtable, keys};

/// What a launch adds to its log entry besides its id and its input.
const LAUNCH_OVERHEAD_BYTES: usize = 48;
const BACKLOG_RETRY_DELAY: Duration = Duration::from_secs(1);

pub(crate) struct LaunchBatch {
    pub job: JobNumber,
    pub definition: Option<JobDefinition>,
    pub launches: Vec<Launch>,
    pub kind: LaunchKind,
}

/// See `JobRequest::Launch` and `Call` for the fields.
pub(crate) enum LaunchKind {
    Run { run_id: Option<u64> },
    Call { start_timeout: Option<Duration> },
}

impl Launcher {
    /// Returns the `new_count` with which `request` is answered after the commit.
    pub(crate) fn handle_launches(
        &self,
        request: Option<RequestId>,
        LaunchBatch { job, definition, launches, kind }: LaunchBatch,
        services: &mut LeaderServices,
        tail: &mut Tail,
        shard: &Shard,
        context: &mut Context,
    ) -> Result<u64, Failure> {
        let input_bytes: usize =
            launches.iter().map(|launch| launch.program_id.len() + launch.packed_input.len()).sum();
        let module_bytes = definition.as_ref().map_or(0, JobDefinition::count_module_bytes);
        let entry_bytes = input_bytes + launches.len() * LAUNCH_OVERHEAD_BYTES + module_bytes;
        check_length("the launch batch", entry_bytes, REQUEST_BYTES_MAX)?;
        if tail.get_job_flags().is_closed(job) {
            return Err(Failure::Confirmed(RequestError::JobDeleted));
        }
        if !context.memory.checkpoint_lag.has_quota(job) {
            return Err(create_quota_failure(&format!("job number {job}"), context));
        }
        context.memory.checkpoint_lag.record_writes(job, launches.len());
        context.memory.reserve_log_bytes(entry_bytes);
        let reader = tail.read(shard);
        let mut writes = Memtable::default();
        let is_abandoned = shard.ledger.is_abandoned(job);
        let definition_key = keys::encode_job_definition(job);
        let is_atomic = match (reader.get_inline(&definition_key)?, definition) {
            (Some(stored), Some(definition)) if stored != encode(&definition) => {
                return Err(Failure::Confirmed(RequestError::JobConflict(format!("number {job}"))));
            }
            (Some(_), _) => None,
            (None, None) if is_abandoned => {
                return Err(Failure::Confirmed(RequestError::JobAbandoned));
            }
            (None, None) => {
                let message = format!("shard {} has no definition of job number {job}", shard.id);
                return Err(Failure::Confirmed(RequestError::Invalid(message)));
            }
            (None, Some(definition)) => {
                let loaded = services.runtime.modules.load(job, &definition);
                writes.put(keys::encode_retains_inputs(job), [][..].into());
                if definition.combiner.is_some() {
                    writes.put(keys::encode_combines(job), [][..].into());
                }
                writes.put(definition_key, encode(&definition)[..].into());
                Some(loaded.map_err(|error| create_invalid_failure(error.to_string()))?.module.is_atomic())
            }
        };
        let mut new_launches = Vec::new();
        for launch in launches {
            check_length("a program id", launch.program_id.len(), NAME_BYTES_MAX)?;
            check_length("a packed input", launch.packed_input.len(), INPUT_BYTES_MAX + 1)?;
            check_shard(&launch.program_id, context.map.locate_program(job, &launch.program_id), shard.id)?;
            let key = keys::encode_input_hash(job, &launch.program_id);
            let known_hash = reader.overlay([&writes]).get_inline(&key)?;
            match known_hash.map(|hash| hash == launch.input_hash) {
                Some(true) => {}
                Some(false) => return Err(Failure::Confirmed(RequestError::LaunchConflict(launch.program_id))),
                // A call omits its input once its launch is durable, so only a recovery can have lost that.
                None if launch.packed_input.is_empty() => return Err(Failure::Confirmed(RequestError::JobAbandoned)),
                None => {
                    writes.put(key, launch.input_hash[..].into());
                    new_launches.push(launch);
                }
            }
        }
        // A call repeats its launch with each poll for the result.
        if !new_launches.is_empty() {
            refuse_during_restore(&reader, StoredRestore::excludes_launches)?;
            if tail.get_job_flags().is_sealed(job) {
                return Err(Failure::Confirmed(RequestError::JobDeleted));
            }
        }
        let mut new_count = new_launches.len() as u64;
        if let LaunchKind::Run { run_id: Some(run_id) } = kind {
            let key = keys::encode_launch_count(job, run_id);
            new_count += reader.get_inline(&key)?.map_or(Ok(0), decode::<u64>)?;
            if !new_launches.is_empty() {
                writes.put(key, encode(&new_count)[..].into());
            }
        }
        drop(reader);
        // A launch that the shard lacks may be among those that it has lost.
        if is_abandoned && (!new_launches.is_empty() || !shard.has_job(job)?) {
            return Err(Failure::Confirmed(RequestError::JobAbandoned));
        }
        if !new_launches.is_empty() && context.iter_shortages(shard.id, SpaceUse::NewData).next().is_some() {
            let loaded_job = services.runtime.modules.find_job(job, shard)?;
            let only_deletes = loaded_job.is_some_and(|loaded_job| loaded_job.module.only_deletes());
            check_disk_space(shard.id, if only_deletes { SpaceUse::Programs } else { SpaceUse::NewData }, context)?;
        }
        if let (LaunchKind::Call { start_timeout }, Some(launch)) = (kind, new_launches.first()) {
            if start_timeout != Some(Duration::ZERO)
                && !services.call_admission.admit_call(job, self.estimate_wait(job, context.now), context.now)
            {
                context.counters.calls_refused += 1;
                // A later leader may have stored the call.
                return Err(Failure::Confirmed(RequestError::JobOverloaded));
            }
            if let Some(timeout) = start_timeout {
                let deadline = StartDeadline::new(context.get_unix_time().saturating_add(timeout));
                deadline.add_to_writes(job, &launch.program_id, &mut writes);
            }
        }
        if !new_launches.is_empty()
            && let Some(queued_count) = self.find_excessive_count(job, context.config.backlog_max, tail.get_job_flags())
        {
            let reason = format!("shard {} has {queued_count} launches that wait to start", shard.id);
            return Err(Failure::Immediate(RequestError::Busy {
                reason,
                retry_after_ms: BACKLOG_RETRY_DELAY.as_millis() as u32,
                progress: Some(queued_count),
            }));
        }

        let bytes = REQUEST_OVERHEAD_BYTES + 2 * (input_bytes + writes.memory_bytes());
        let reservation = Some(context.memory.uncommitted_requests.reserve(bytes));
        let packed_inputs = new_launches.iter().map(|launch| launch.packed_input.clone()).collect();
        let completion = Completion::Launch { request, job, packed_inputs, new_count };
        tail.propose(
            Proposal { writes, completion, reservation, decision_clock: None },
            shard,
            context,
            |entry, writes| {
                let records = new_launches.iter().map(|launch| LaunchRecord {
                    program_id: &launch.program_id,
                    input: entry.add_payload(&launch.packed_input),
                });
                Command::Launch { job, is_atomic, launches: records.collect(), writes }
            },
        )?;
        Ok(new_count)
    }
}
