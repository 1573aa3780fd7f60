//! Before-images of programs and of the catalog, for the cuts that include jobs.
//!
//! | Image of | Logged before | Value |
//! |---|---|---|
//! | An input hash | the launch | Empty: the cut lacks the program |
//! | An input hash | the start or the result | `UNFINISHED`: the cut lacks the result |
//! | A program id | the same | The program and its `ProgramState` |
//! | A key of the metadata shard | any change | An `Option` of its value |

use meshvm_protocol::{JobNumber, LaunchedProgram, ProgramState, ShardId};

use super::Tail;
use super::cuts::get_copy_limit;
use crate::codec::encode;
use crate::context::Context;
use crate::error::{FatalError, Result, create_progress_error};
use crate::leader::failure::Failure;
use crate::state::Shard;
use crate::store::{Memtable, Slice, keys};
use crate::token::ProgramKey;

const UNFINISHED: &[u8] = &[1];

pub(crate) fn read_launch(job: JobNumber, program_id: &str, shard: &Shard) -> Result<LaunchedProgram> {
    let input_hash = shard.table.read().get_inline(&keys::encode_input_hash(job, program_id))?;
    let input_hash = input_hash.and_then(|hash| hash.try_into().ok());
    let input_hash = input_hash
        .ok_or_else(|| FatalError::ViolatedInvariant(format!("{program_id:?} of job {job} has no input hash")))?;
    Ok(LaunchedProgram { job, program_id: program_id.to_owned(), input_hash })
}

/// Returns the applied state of an unfinished program.
pub(crate) fn read_unfinished_state(program: ProgramKey, shard: &Shard, context: &Context) -> Result<ProgramState> {
    let job = shard.ledger.jobs.get(&program.job);
    if !job.is_some_and(|job| job.is_atomic || job.queued_serials.contains(&program.serial)) {
        return Ok(ProgramState::Running);
    }
    let input = shard.table.read().get(&keys::encode_launch_input(program.serial))?;
    let input = input.ok_or_else(|| FatalError::ViolatedInvariant(format!("{program:?} has no launch input")))?;
    Ok(ProgramState::Queued { packed_input: input.read(&context.disk.log)? })
}

impl Tail {
    /// Marks the programs whose input hashes `writes` add.
    pub(super) fn log_launch_images(&mut self, writes: &Memtable, context: &mut Context) {
        for clock in self.cuts.list_job_clocks() {
            let mut images = Memtable::default();
            for (key, _) in writes.iter_from(&[]).filter(|(key, _)| keys::is_input_hash(key)) {
                images.put(keys::encode_before_image(clock, key), [][..].into());
            }
            self.propose_before_images(images, context);
        }
    }

    /// Precedes the command that starts or ends `program`.
    pub(super) fn log_program_images(
        &mut self,
        program: ProgramKey,
        shard: &Shard,
        context: &mut Context,
    ) -> Result<()> {
        for clock in self.cuts.list_job_clocks() {
            let id_key = keys::encode_program_id(program.serial);
            let Some(stored_id) = shard.table.read().get_inline(&id_key)? else { break };
            let (_, program_id) = keys::decode_program_id_value(stored_id)?;
            let marker_key = keys::encode_before_image(clock, &keys::encode_input_hash(program.job, program_id));
            if self.proposals.read(shard).get(&marker_key)?.is_none() {
                let image =
                    (read_launch(program.job, program_id, shard)?, read_unfinished_state(program, shard, context)?);
                let mut images = Memtable::default();
                images.put(keys::encode_before_image(clock, &id_key), encode(&image)[..].into());
                images.put(marker_key, UNFINISHED.into());
                self.propose_before_images(images, context);
            }
        }
        Ok(())
    }

    /// Logs one command's worth of the images that `writes` of the metadata shard need. If those are not all, the client
    /// must repeat its request.
    pub(crate) fn preserve_catalog(
        &mut self,
        writes: &Memtable,
        shard: &Shard,
        context: &mut Context,
    ) -> Result<(), Failure> {
        if self.log_catalog_images(writes, get_copy_limit(context), shard, context)? {
            return Ok(());
        }
        let image_count = context.counters.before_images_logged;
        let reason = format!("node {} has copied {image_count} values for backups so far", context.node);
        Err(Failure::Immediate(create_progress_error(reason, image_count)))
    }

    pub(super) fn log_catalog_images(
        &mut self,
        writes: &Memtable,
        bytes_max: usize,
        shard: &Shard,
        context: &mut Context,
    ) -> Result<bool> {
        let mut images = Memtable::default();
        for clock in self.cuts.list_job_clocks().into_iter().filter(|_| shard.id == ShardId::METADATA) {
            for (key, _) in writes.iter_from(&[]) {
                let image_key = keys::encode_before_image(clock, key);
                if self.proposals.read(shard).get(&image_key)?.is_some() {
                    continue;
                }
                if !images.is_empty() && images.memory_bytes() > bytes_max {
                    self.propose_before_images(images, context);
                    return Ok(false);
                }
                images.put(image_key, encode(&self.proposals.read(shard).get_inline(key)?.map(Slice))[..].into());
            }
        }
        self.propose_before_images(images, context);
        Ok(true)
    }
}
