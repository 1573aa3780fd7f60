//! The effect of each command on a shard.

use std::ops::Range;

use bytes::Bytes;
use meshvm_protocol::{JobNumber, ProgramIdBlock, ProgramReference, Status};
use meshvm_sorted_files::SortedFile;
use smallvec::SmallVec;

use super::command::{BlockReader, Command, Decision, LaunchRecord, Payload, RestoredProgram, StopRecord};
use super::{ControlEntry, EntryId, HomeJob, RetainedInput, Shard};
use crate::codec::{decode_next, encode};
use crate::error::Result;
use crate::io::LogPosition;
use crate::store::{Key, LinkId, Slice, Value, keys};
use crate::token::{ProgramKey, Transfer, TransferId};

/// What the proposer of a command needs to know about its application.
#[derive(Debug, PartialEq, Eq)]
pub(crate) enum Applied {
    /// The command had no effect, because its epoch was over or its inbound transfer was already consumed.
    Fenced,
    Stop {
        sequence: u64,
    },
    Launch {
        first_serial: u64,
    },
    /// The sequence numbers of the transfers to the participants.
    Decision {
        sequences: SmallVec<[u64; 4]>,
    },
    Other,
}

/// Counts the next result of `job`, and returns its key.
fn allocate_result(job: JobNumber, home_job: &mut HomeJob, program_id: &str, status: Status) -> Key {
    let key = keys::encode_result(job, home_job.progress.finished_count(), program_id.as_bytes());
    *home_job.progress.finished_counts.entry(status).or_default() += 1;
    key
}

impl Shard {
    /// Applies the committed entry `id`, whose `data` the log holds at `position`, and returns one item per command.
    pub(crate) fn apply_entry(
        &mut self,
        id: EntryId,
        data: &[u8],
        position: LogPosition,
        unpacked_blocks: &[Bytes],
    ) -> Result<Vec<Applied>> {
        assert_eq!(id.index, self.applied.index + 1, "shard {} skipped an entry", self.id);
        self.record_epoch(id.epoch);
        self.applied = id;
        let mut outcomes = Vec::new();
        // Raft appends an empty entry after each election.
        if data.is_empty() {
            self.unload_finished_jobs();
            return Ok(outcomes);
        }
        if let Some(entry) = ControlEntry::decode(data) {
            match entry? {
                ControlEntry::Configuration(configuration) => self.ledger.configuration = Some(configuration),
                ControlEntry::Map(map) => self.ledger.map = Some(map),
                ControlEntry::Recovery(incarnation, step) => self.apply_recovery_step(incarnation, step)?,
                ControlEntry::Regression => self.ledger.has_regressed = true,
                ControlEntry::DeferComparisons(shards) => self.ledger.defer_comparisons(shards),
            }
            return Ok(outcomes);
        }
        for block in BlockReader::open_entry(data, position, unpacked_blocks)? {
            let block = block?;
            let mut commands = &block.commands[..];
            while !commands.is_empty() {
                let command: Command<'_> = decode_next(&mut commands)?;
                outcomes.push(if block.epoch == id.epoch {
                    self.apply_command(command, &block)?
                } else {
                    Applied::Fenced
                });
            }
        }
        self.table.finish_entry();
        Ok(outcomes)
    }

    fn apply_command(&mut self, command: Command<'_>, block: &BlockReader<'_>) -> Result<Applied> {
        match command {
            Command::Stop(stop) => return self.apply_stop(stop, block),
            Command::Fork(fork) => return self.apply_fork(fork),
            Command::ChildResult { inbound, child, writes } => return self.apply_child_result(inbound, child, writes),
            Command::CancelQueued { job, serials, outcome } => return self.cancel_queued(job, serials, outcome),
            Command::Decide { decision, .. } if decision.program.serial >= self.ledger.next_serial => {
                self.report_lost_launch(decision.program)
            }
            Command::Result { inbound, program, status, outcome } => {
                if !self.consume_outcome(inbound, program) {
                    return Ok(Applied::Fenced);
                }
                self.store_result(program, status, block.resolve_payload(outcome)?, true)?;
            }
            Command::Decide { inbound, decision, result, writes } => {
                if !self.consume_outcome(inbound, decision.program) {
                    return Ok(Applied::Fenced);
                }
                self.table.apply_writes(writes)?;
                return self.apply_decision(decision, result, block);
            }
            Command::Release { inbound, attempt, stop_indexes, writes } => {
                if inbound.is_some_and(|inbound| !self.ledger.consume(inbound)) {
                    return Ok(Applied::Fenced);
                }
                self.ledger.footprint_count -= stop_indexes.len() as u64;
                stop_indexes.into_iter().for_each(|index| self.table.delete_footprint(attempt, index));
                self.table.apply_writes(writes)?;
            }
            Command::Launch { job, is_atomic, launches, writes } => {
                self.load_job(job)?.is_atomic |= is_atomic == Some(true);
                self.table.apply_writes(writes)?;
                return self.apply_launches(job, launches, block);
            }
            Command::Write(writes) => {
                self.ledger.write_batch_count += u64::from(!writes.0.is_empty());
                self.table.apply_writes(writes)?;
            }
            Command::InstallFile { file, writes } => {
                self.ledger.write_batch_count += 1;
                self.table.install_file(SortedFile::from_bytes(block.get_payload(file)?.to_vec())?)?;
                self.table.apply_writes(writes)?;
            }
            Command::RestorePrograms { programs, writes } => {
                self.restore_programs(programs, true, writes, &[], block)?
            }
            Command::RestoreRetriedPrograms { programs, writes, retry_counts } => {
                self.restore_programs(programs, true, writes, &retry_counts, block)?
            }
            Command::RestoreResults { programs, writes, retry_counts } => {
                self.restore_programs(programs, false, writes, &retry_counts, block)?
            }
            Command::History { key, block } => self.table.active.insert_new(Key::from_slice(key.0), block.0.into()),
            Command::Acknowledge(keys) => keys.iter().for_each(|key| _ = self.ledger.outbox.unacknowledged.remove(key)),
            Command::CollectLinks(links) => links.into_iter().for_each(|link| self.delete_link(link)),
            Command::CancelJob { job, closes } => self.ledger.job_flags.cancel(job, closes),
            Command::SealJob(job) => self.ledger.job_flags.seal(job),
            Command::ScheduleJob(job, schedule) => self.ledger.job_flags.advance_schedule(job, schedule),
            Command::RecordLastJob(job) => self.ledger.last_job = self.ledger.last_job.max(job),
            Command::PurgeJob(job) => {
                self.ledger.job_flags.record_purge(job);
                self.delete_job(job);
            }
        }
        Ok(Applied::Other)
    }

    fn apply_stop(&mut self, stop: StopRecord<'_>, block: &BlockReader<'_>) -> Result<Applied> {
        let program = stop.outbound.program;
        let has_custody = match stop.inbound {
            Some(inbound) => self.ledger.consume(inbound),
            None => self.dequeue_launch(program) || self.dequeue_tree_program(program),
        };
        if !has_custody {
            return Ok(Applied::Fenced);
        }
        self.ledger.last_job = self.ledger.last_job.max(program.job);
        self.stop_count += u64::from(stop.inbound.is_some());
        match stop.inbound {
            Some(_) => self.table.apply_record_writes(stop.writes)?,
            // Stop 0 has no partition. It may delete a restored state.
            None => self.table.apply_writes(stop.writes)?,
        }

        if let Some(footprint) = stop.footprint {
            let (attempt, stop_index) = (stop.outbound.get_attempt_id(), stop.outbound.stop_index);
            self.table.insert_footprint(attempt, stop_index, block.resolve_payload(footprint)?);
            self.ledger.footprint_count += 1;
        }

        let link = LinkId { index: self.applied.index, home: program.home, serial: program.serial };
        self.table.insert_link(link, block.resolve_payload(stop.link)?);
        *self.ledger.link_counts.entry(program.home).or_default() += 1;

        let sequence =
            self.ledger.add_to_outbox(stop.destination, Transfer { link_index: link.index, ..stop.outbound });
        Ok(Applied::Stop { sequence })
    }

    fn dequeue_launch(&mut self, program: ProgramKey) -> bool {
        let Some(job) = self.ledger.jobs.get_mut(&program.job) else { return false };
        let is_queued = job.queued_serials.contains(&program.serial);
        job.queued_serials.remove(program.serial..program.serial + 1);
        job.progress.queued_count -= u64::from(is_queued);
        is_queued
    }

    fn cancel_queued(&mut self, job: JobNumber, serials: Range<u64>, Slice(outcome): Slice<'_>) -> Result<Applied> {
        if self.cancel_queued_children(job, &serials) {
            return Ok(Applied::Other);
        }
        let home_job = self.ledger.jobs.get_mut(&job);
        let Some(home_job) = home_job.filter(|home_job| home_job.queued_serials.gaps(&serials).next().is_none()) else {
            return Ok(Applied::Fenced);
        };
        home_job.queued_serials.remove(serials.clone());
        home_job.progress.queued_count -= serials.end - serials.start;
        // Nothing retries a closed job, so its results take less space than its launches.
        let may_retain_input = !self.ledger.job_flags.is_closed(job);
        for serial in serials {
            let program = ProgramKey { job, home: self.id, serial };
            self.store_result(program, Status::Cancelled, outcome.into(), may_retain_input)?;
        }
        Ok(Applied::Other)
    }

    fn consume_outcome(&mut self, inbound: TransferId, program: ProgramKey) -> bool {
        self.ledger.consume(inbound) && !self.ledger.finished_serials.contains(&program.serial)
    }

    fn apply_decision(
        &mut self,
        decision: Decision,
        result: Option<(Status, Payload<'_>)>,
        block: &BlockReader<'_>,
    ) -> Result<Applied> {
        let (program, transfer) = (decision.program, decision.to_transfer());
        if let Some((status, outcome)) = result {
            self.store_result(program, status, block.resolve_payload(outcome)?, true)?;
        } else {
            let home_job = self.ledger.jobs.entry(program.job).or_default();
            home_job.queued_serials.insert(program.serial..program.serial + 1);
            home_job.progress.queued_count += 1;
            home_job.progress.retry_count += 1;
        }
        let sequences = decision.participants.into_iter().map(|shard| self.ledger.add_to_outbox(shard, transfer));
        Ok(Applied::Decision { sequences: sequences.collect() })
    }

    /// Another shard has run `program`, so this one has lost its committed launch.
    fn report_lost_launch(&mut self, program: ProgramKey) {
        tracing::error!(shard = %self.id, ?program, "a program has ended whose launch record this shard lacks");
        self.ledger.has_regressed = true;
    }

    fn store_result(
        &mut self,
        program: ProgramKey,
        status: Status,
        outcome: Value,
        may_retain_input: bool,
    ) -> Result<()> {
        let ProgramKey { job, serial, .. } = program;
        let program_id = self.table.read().get_inline(&keys::encode_program_id(serial))?;
        let launch = program_id.map(keys::decode_program_id_value).transpose()?;
        let launch = launch.filter(|(owner, _)| owner.is_none_or(|owner| owner == job));
        let (Some((_, program_id)), Some(home_job)) = (launch, self.ledger.jobs.get_mut(&job)) else {
            self.report_lost_launch(program);
            return Ok(());
        };
        let result_key = allocate_result(job, home_job, program_id, status);
        if status == Status::Completed
            || !may_retain_input
            || self.table.read().get(&keys::encode_retains_inputs(job))?.is_none()
        {
            self.table.active.delete(keys::encode_launch_input(serial));
        } else {
            let key = keys::encode_retained_input(job, program_id);
            // Not `insert_new`: these keys are scattered, so a partial checkpoint must be able to store them.
            self.table.active.put(key, encode(&RetainedInput::Launch { serial })[..].into());
        }
        self.ledger.finished_serials.insert(serial..serial + 1);
        self.table.active.insert_new(result_key, outcome);
        self.table.active.delete(keys::encode_program_id(serial));
        self.unload_if_finished(job);
        Ok(())
    }

    fn restore_programs(
        &mut self,
        programs: Vec<RestoredProgram<'_>>,
        are_new: bool,
        writes: Slice<'_>,
        retry_counts: &[(JobNumber, u32)],
        block: &BlockReader<'_>,
    ) -> Result<()> {
        self.ledger.write_batch_count += 1;
        self.table.apply_writes(writes)?;
        programs.into_iter().try_for_each(|program| self.restore_program(program, are_new, block))?;
        for &(job, retry_count) in retry_counts {
            self.load_job(job)?.progress.retry_count += u64::from(retry_count);
        }
        self.unload_finished_jobs();
        Ok(())
    }

    fn restore_program(&mut self, program: RestoredProgram<'_>, is_new: bool, block: &BlockReader<'_>) -> Result<()> {
        let RestoredProgram { job, program_id, result } = program;
        self.ledger.last_job = self.ledger.last_job.max(job);
        let home_job = self.load_job(job)?;
        home_job.progress.launched_count += u64::from(is_new);
        if let Some((status, outcome)) = result {
            let result_key = allocate_result(job, home_job, program_id, status);
            self.table.active.insert_new(result_key, block.resolve_payload(outcome)?);
        }
        Ok(())
    }

    fn apply_launches(
        &mut self,
        job: JobNumber,
        launches: Vec<LaunchRecord<'_>>,
        block: &BlockReader<'_>,
    ) -> Result<Applied> {
        self.ledger.last_job = self.ledger.last_job.max(job);
        let first_serial = self.ledger.next_serial;
        if !launches.is_empty() && self.table.read().get(&keys::encode_retains_inputs(job))?.is_some() {
            let first_program = ProgramReference { restore_count: 0, home: self.id, serial: first_serial };
            let ids = launches.iter().map(|launch| launch.program_id.to_owned()).collect();
            let block = encode(&ProgramIdBlock { first_program, ids, children: None });
            self.table.active.insert_new(keys::encode_program_id_block(job, first_program), block[..].into());
        }
        let home_job = self.ledger.jobs.entry(job).or_default();
        for launch in launches {
            let serial = self.ledger.next_serial;
            self.ledger.next_serial += 1;
            self.table.active.insert_new(
                keys::encode_program_id(serial),
                Value::Inline(keys::encode_program_id_value(job, launch.program_id)),
            );
            self.table.active.insert_new(keys::encode_launch_input(serial), block.resolve_payload(launch.input)?);
            home_job.queued_serials.insert(serial..serial + 1);
            home_job.progress.launched_count += 1;
            home_job.progress.queued_count += 1;
        }
        self.unload_if_finished(job);
        Ok(Applied::Launch { first_serial })
    }

    /// The leader names each link once, so the count stays exact.
    fn delete_link(&mut self, link: LinkId) {
        debug_assert!(self.ledger.link_counts.contains_key(&link.home), "a link of {} was deleted twice", link.home);
        self.table.delete_link(link);
        if let Some(count) = self.ledger.link_counts.get_mut(&link.home) {
            *count -= 1;
            if *count == 0 {
                self.ledger.link_counts.remove(&link.home);
            }
        }
    }
}
