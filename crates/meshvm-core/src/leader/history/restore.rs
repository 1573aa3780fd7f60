//! Loads the history of a backup. It sorts before all that this cluster writes, and its programs get names that no program
//! of this cluster has.

use meshvm_protocol::{Author, HistoryBlock, JobEntry, KEY_BYTES_MAX, PARTITION_BYTES_MAX, ShardId};
use twox_hash::XxHash3_64;

use super::incomplete_jobs::mark_incomplete_jobs;
use crate::codec::encode;
use crate::context::Context;
use crate::leader::failure::{Failure, check_length, check_shard, create_invalid_failure};
use crate::leader::tail::{REQUEST_BYTES_MAX, read_span};
use crate::state::history::{HistorySpan, encode_block, encode_restored_write};
use crate::store::{Memtable, TableReader, keys};

fn count_restore(restore_count: &mut u16) -> Result<(), Failure> {
    let create_failure = || create_invalid_failure(format!("the history was restored {} times", u16::MAX));
    *restore_count = restore_count.checked_add(1).ok_or_else(create_failure)?;
    Ok(())
}

/// Returns the writes that store `entries`. Repeating them changes nothing.
pub(crate) fn load_history(
    entries: Vec<JobEntry>,
    shard: ShardId,
    reader: &TableReader<'_>,
    context: &Context,
) -> Result<Memtable, Failure> {
    let (mut writes, mut incomplete_jobs) = (Memtable::default(), Vec::new());
    for entry in entries {
        match entry {
            JobEntry::ProgramIds(job, mut block) => {
                count_restore(&mut block.first_program.restore_count)?;
                writes.put(keys::encode_program_id_block(job, block.first_program), encode(&block)[..].into());
            }
            JobEntry::History(HistoryBlock { mut position, job, writes: record_writes }) => {
                count_restore(&mut position.restore_count)?;
                let mut commands = Vec::new();
                for mut write in record_writes {
                    let partition = &write.record.partition;
                    check_length("a partition name", partition.len(), PARTITION_BYTES_MAX)?;
                    check_length("a record key", write.record.key.len(), KEY_BYTES_MAX)?;
                    check_shard(partition, context.map.locate_partition(partition), shard)?;
                    if let Author::Program(program) = &mut write.author {
                        count_restore(&mut program.restore_count)?;
                    }
                    encode_restored_write(&write, job, &mut commands);
                }
                let block = encode_block(job.as_slice(), &commands);
                // Blocks from different shards can have one position. They have no record in common.
                let key = keys::extend(&keys::encode_history(position), &XxHash3_64::oneshot(&block).to_be_bytes());
                if let Some(job) = job {
                    let span =
                        HistorySpan::extend(read_span(job, &reader.overlay([&writes]))?, key.clone(), key.clone());
                    writes.put(keys::encode_history_span(job), encode(&span)[..].into());
                }
                writes.put(key, block[..].into());
            }
            JobEntry::IncompleteHistory(numbers) => incomplete_jobs.push(numbers),
            _ => return Err(create_invalid_failure("an entry of the batch is not part of a history".to_owned())),
        }
    }
    mark_incomplete_jobs(incomplete_jobs, &mut writes, reader)?;
    check_length("the history batch", writes.memory_bytes(), REQUEST_BYTES_MAX)?;
    Ok(writes)
}
