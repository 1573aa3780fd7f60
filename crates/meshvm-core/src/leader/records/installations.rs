//! Installations (see `meshvm_protocol::InstallationPart`). A part with records is an import batch whose index is that of
//! its first record. It needs no sign of life, because its operation does not depend on a client.

use bytes::Bytes;
use meshvm_protocol::{InstallationPart, InstallationStatus, PartContent, RecordResponse, Response, SpaceUse};
use meshvm_sorted_files::SortedFile;

use crate::codec::{decode, encode};
use crate::context::Context;
use crate::error::{Result, create_busy_error};
use crate::io::RequestId;
use crate::leader::failure::{
    Failure, check_disk_space, check_length, check_shard, create_invalid_failure, create_quota_failure,
};
use crate::leader::tail::{Completion, Proposal, REQUEST_BYTES_MAX, Tail};
use crate::locks::LockTable;
use crate::state::Shard;
use crate::store::{Memtable, keys};

pub(super) fn read_next_index(installation_id: u64, tail: &Tail, shard: &Shard) -> Result<u64> {
    tail.read(shard).get_inline(&keys::encode_installation(installation_id))?.map_or(Ok(0), decode)
}

pub(super) fn write_next_index(installation_id: u64, next_index: u64, writes: &mut Memtable) {
    writes.put(keys::encode_installation(installation_id), encode(&next_index)[..].into());
}

pub(super) fn create_status_response(next_index: u64, shard: &Shard) -> Response {
    let stored_record_count = shard.table.get_record_files().count_puts();
    Response::Records(RecordResponse::Installed(InstallationStatus { next_index, stored_record_count }))
}

/// Answers `request`, unless `part` is due and has records. It returns such a part.
pub(super) fn install_file_or_report(
    request: RequestId,
    part: InstallationPart,
    locks: &LockTable,
    tail: &mut Tail,
    shard: &Shard,
    context: &mut Context,
) -> Result<Option<InstallationPart>, Failure> {
    let next_index = read_next_index(part.installation_id, tail, shard)?;
    match &part.content {
        PartContent::Close => {
            let mut writes = Memtable::default();
            write_next_index(part.installation_id, u64::MAX, &mut writes);
            tail.write_and_respond(writes, request, create_status_response(u64::MAX, shard), shard, context)?;
            return Ok(None);
        }
        _ if part.first_index != next_index => {}
        PartContent::File(bytes) if locks.is_unused() && tail.can_install_file() => {
            return install_file(request, &part, bytes, tail, shard, context).map(|()| None);
        }
        PartContent::Records(records) | PartContent::Merges(records) if !records.is_empty() => return Ok(Some(part)),
        _ => {}
    }
    tail.respond_after_commit(request, create_status_response(next_index, shard), 0, context);
    Ok(None)
}

fn install_file(
    request: RequestId,
    &InstallationPart { installation_id, first_index, .. }: &InstallationPart,
    bytes: &Bytes,
    tail: &mut Tail,
    shard: &Shard,
    context: &mut Context,
) -> Result<(), Failure> {
    check_length("the record file", bytes.len(), REQUEST_BYTES_MAX)?;
    check_disk_space(shard.id, SpaceUse::NewData, context)?;
    if tail.has_proposed_file() {
        return Err(Failure::Immediate(create_busy_error(format!("shard {} is installing another file", shard.id))));
    }
    let file = SortedFile::from_bytes(bytes.clone()).map_err(|error| create_invalid_failure(error.to_string()))?;
    if tail.exceeds_feed_limit(&file)? {
        tail.respond_after_commit(request, create_status_response(first_index, shard), 0, context);
        return Ok(());
    }
    if !context.memory.checkpoint_lag.try_record_import(installation_id.into(), bytes.len()) {
        return Err(create_quota_failure("the import", context));
    }
    let range = file.get_key_range();
    let first_record = meshvm_protocol::decode_record_key(range.start).filter(|_| keys::is_record(range.end));
    let (partition, _) =
        first_record.ok_or_else(|| create_invalid_failure("the record file has keys that are no records".into()))?;
    check_shard(partition, context.map.locate_partition(partition), shard.id)?;

    let (next_index, mut writes) = (first_index + file.get_put_count(), Memtable::default());
    write_next_index(installation_id, next_index, &mut writes);
    let proposal = Proposal {
        writes,
        completion: Completion::Respond(request, create_status_response(next_index, shard)),
        reservation: Some(context.memory.uncommitted_requests.reserve(2 * bytes.len())),
        ..Proposal::default()
    };
    context.counters.files_installed += 1;
    Ok(tail.propose_file(file, bytes, proposal, shard, context)?)
}
