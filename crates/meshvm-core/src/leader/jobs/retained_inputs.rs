//! Reads the inputs that a home keeps for retries.

use bytes::Bytes;
use meshvm_protocol::{BATCH_BYTES, JobNumber, LAUNCH_PAGE_LENGTH, Launch, NAME_BYTES_MAX, RequestError};

use crate::codec::decode;
use crate::context::Context;
use crate::error::Result;
use crate::leader::failure::{Failure, check_length};
use crate::leader::tail::read_launch;
use crate::state::{RetainedInput, Shard};
use crate::store::{UnpackedCommands, keys};

pub(crate) fn read_retained_input(
    job: JobNumber,
    program_id: &str,
    cache: &mut UnpackedCommands,
    shard: &Shard,
    context: &Context,
) -> Result<Option<Bytes>> {
    match shard.table.read().get_inline(&keys::encode_retained_input(job, program_id))?.map(decode).transpose()? {
        None => Ok(None),
        Some(RetainedInput::Restored(packed_input)) => Ok(Some(packed_input)),
        Some(RetainedInput::Launch { serial }) => {
            let value = shard.table.read().get(&keys::encode_launch_input(serial))?;
            value.map(|value| value.read_cached(&context.disk.log, cache)).transpose()
        }
    }
}

pub(crate) fn read_retained_launches(
    job: JobNumber,
    program_ids: Vec<String>,
    shard: &Shard,
    context: &Context,
) -> Result<Vec<Option<Launch>>, Failure> {
    if shard.is_purged(job)? {
        return Err(Failure::Confirmed(RequestError::JobDeleted));
    }
    let (mut launches, mut byte_count, mut cache) = (Vec::new(), 0, UnpackedCommands::default());
    for program_id in program_ids.into_iter().take(LAUNCH_PAGE_LENGTH) {
        check_length("a program id", program_id.len(), NAME_BYTES_MAX)?;
        let Some(packed_input) = read_retained_input(job, &program_id, &mut cache, shard, context)? else {
            launches.push(None);
            continue;
        };
        let launch = Launch { input_hash: read_launch(job, &program_id, shard)?.input_hash, program_id, packed_input };
        byte_count += launch.estimate_bytes();
        launches.push(Some(launch));
        if byte_count >= BATCH_BYTES || cache.has_reached_page_limit() {
            break;
        }
    }
    Ok(launches)
}
