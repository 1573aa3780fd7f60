//! Record files of clients (see `RecordRequest::ImportFile`).
//!
//! A file never waits. The shard declines it whenever a batch would need more than a proposal, and the batches that the
//! client then sends get their usual treatment.

use bytes::Bytes;
use meshvm_protocol::{IMPORTED_FILE_RECORD_COUNT_MAX, RecordResponse, Response, ShardId, SpaceUse, decode_record_key};
use meshvm_sorted_files::SortedFile;

use super::imports::{check_record, read_next_batch_index};
use crate::codec::encode;
use crate::context::Context;
use crate::io::RequestId;
use crate::leader::failure::{Failure, check_disk_space, check_length, create_invalid_failure, create_quota_failure};
use crate::leader::tail::{BatchVersion, Completion, Proposal, REQUEST_BYTES_MAX, Tail};
use crate::locks::LockTable;
use crate::state::Shard;
use crate::store::{Key, Memtable, keys};

pub(crate) struct ImportedFile {
    pub request: RequestId,
    pub import_id: u128,
    pub batches: std::ops::Range<u64>,
    pub known_index: u64,
    pub content: Bytes,
}

pub(crate) fn import_file(
    import: ImportedFile,
    locks: &LockTable,
    tail: &mut Tail,
    shard: &Shard,
    context: &mut Context,
) -> Result<(), Failure> {
    let request = import.request;
    if !propose_if_possible(import, locks, tail, shard, context)? {
        context.respond(request, Response::Records(RecordResponse::FileDeclined));
    }
    Ok(())
}

fn propose_if_possible(
    ImportedFile { request, import_id, batches, known_index, content }: ImportedFile,
    locks: &LockTable,
    tail: &mut Tail,
    shard: &Shard,
    context: &mut Context,
) -> Result<bool, Failure> {
    check_length("the record file", content.len(), REQUEST_BYTES_MAX)?;
    // The watch of a refused batch has only some keys of the file, so this index matches none.
    let (batch_index, applied_index) = (u64::MAX, known_index.max((import_id >> 64) as u64));
    let version = BatchVersion { import_id, batch_index, applied_index };
    let is_due = !batches.is_empty() && read_next_batch_index(import_id, tail, shard)? == Some(batches.start);
    let is_unobstructed = locks.is_unused() && !tail.watches.has_protected_keys() && !tail.has_proposed_file();
    let may_be_current = tail.watches.imports.is_current(version, std::iter::empty());
    if !(is_due && is_unobstructed && tail.can_install_file() && may_be_current) {
        return Ok(false);
    }
    check_disk_space(shard.id, SpaceUse::NewData, context)?;
    if !context.memory.checkpoint_lag.try_record_import(import_id, content.len()) {
        return Err(create_quota_failure("the import", context));
    }
    let file = SortedFile::from_bytes(content.clone()).map_err(|error| create_invalid_failure(error.to_string()))?;
    let keys = check_file(&file, shard.id, context)?;
    if !tail.watches.imports.is_current(version, keys.into_iter()) || tail.exceeds_feed_limit(&file)? {
        return Ok(false);
    }

    let mut writes = Memtable::default();
    writes.put(keys::encode_import(import_id), encode(&batches.end)[..].into());
    // `Leader::complete_entry` sets the receipt.
    let response = RecordResponse::BatchImported { applied_index: shard.applied.index, receipt: Default::default() };
    let proposal = Proposal {
        writes,
        completion: Completion::Respond(request, Response::Records(response)),
        reservation: Some(context.memory.uncommitted_requests.reserve(2 * content.len())),
        ..Proposal::default()
    };
    context.counters.files_installed += 1;
    tail.propose_file(file, &content, proposal, shard, context)?;
    Ok(true)
}

/// Makes the checks of a batch for each record, because any writer can send a file. Returns the keys.
fn check_file(file: &SortedFile, shard: ShardId, context: &Context) -> Result<Vec<Key>, Failure> {
    let create_key_failure = || create_invalid_failure("the record file has keys that are no records".into());
    let (mut keys, mut byte_count) = (Vec::new(), 0);
    for block in file.iter_checked_blocks() {
        let block = block.map_err(|error| create_invalid_failure(error.to_string()))?;
        for (table_key, value) in block.iter_records() {
            let (partition, key) = decode_record_key(table_key).ok_or_else(create_key_failure)?;
            check_record(partition, key, value, shard, context)?;
            byte_count += table_key.len() + value.len();
            keys.push(Key::from_slice(table_key));
        }
        check_length("the content of the record file", byte_count, REQUEST_BYTES_MAX)?;
        if keys.len() > IMPORTED_FILE_RECORD_COUNT_MAX {
            let message = format!("the record file has more than {IMPORTED_FILE_RECORD_COUNT_MAX} records");
            return Err(create_invalid_failure(message));
        }
    }
    keys::is_record(file.get_key_range().end).then_some(keys).ok_or_else(create_key_failure)
}
