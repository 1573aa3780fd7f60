//! The program ids that a data shard has listed for a submission (docs/architecture/sweeps.md).

use meshvm_protocol::{ID_BLOCK_BYTES_MAX, IdBlock, IdBlockAddress, JobNumber, RequestError};

use crate::codec::{decode, encode};
use crate::error::Result;
use crate::leader::failure::{Failure, check_length};
use crate::leader::tail::Tail;
use crate::store::{Memtable, TableReader, keys};

/// Adds the write that stores `block`.
pub(crate) fn store_id_block(
    (job, address, block): (JobNumber, IdBlockAddress, IdBlock),
    writes: &mut Memtable,
    tail: &Tail,
) -> Result<(), Failure> {
    check_length("a block of program ids", block.0.len(), ID_BLOCK_BYTES_MAX)?;
    // Nothing would remove the key after the purge.
    if tail.get_job_flags().has_purge(job) {
        return Err(Failure::Confirmed(RequestError::JobDeleted));
    }
    let key = keys::encode_shard_id_block(job, address.run_id, address.block_index);
    writes.put(key, encode(&(address, block))[..].into());
    Ok(())
}

pub(crate) fn decode_shard_id_block(value: &[u8]) -> Result<(IdBlockAddress, IdBlock)> {
    decode(value)
}

pub(crate) fn read_id_block(
    job: JobNumber,
    address: IdBlockAddress,
    reader: &TableReader<'_>,
) -> Result<Option<IdBlock>> {
    let value = reader.get_inline(&keys::encode_shard_id_block(job, address.run_id, address.block_index))?;
    Ok(value.map(decode_shard_id_block).transpose()?.map(|(_, block)| block))
}
