//! Reads the chunks of a snapshot from the source's table.

use std::ops::ControlFlow;

use bytes::Bytes;

use crate::context::Context;
use crate::error::Result;
use crate::io::LoadSequence;
use crate::store::{Table, UnpackedCommands, ValueRef, keys};
use crate::wire::{SnapshotPair, SnapshotPosition};

/// Returns the bytes of files and the pairs from `position` on. They are less than `bytes_max` only at the end.
pub(super) fn read_chunk(
    table: &mut Table,
    position: &SnapshotPosition,
    bytes_max: usize,
    context: &Context,
) -> Result<(Bytes, Vec<SnapshotPair>)> {
    table.index_records()?;
    table.index_links();
    let file_bytes = Bytes::from(table.read_file_bytes(position.file_offset, bytes_max)?);
    let (mut pairs, mut byte_count, mut cache) = (Vec::new(), file_bytes.len(), UnpackedCommands::default());
    let mut push_pair = |key: &[u8], value: Option<ValueRef<'_>>| {
        if byte_count >= bytes_max {
            return Ok(ControlFlow::Break(()));
        }
        let value = value.map(|value| value.read_cached(&context.disk.log, &mut cache)).transpose()?;
        byte_count += key.len() + value.as_ref().map_or(0, Bytes::len);
        pairs.push((Bytes::copy_from_slice(key), value));
        Ok(ControlFlow::Continue(()))
    };
    let first_key = keys::get_successor(&position.start_after).max(keys::get_record_prefix());
    let mut flow = if file_bytes.len() < bytes_max { ControlFlow::Continue(()) } else { ControlFlow::Break(()) };
    let mut record_writes = table.iter_record_writes(&first_key);
    while flow.is_continue()
        && let Some((key, value)) = record_writes.next()
    {
        flow = push_pair(key, value)?;
    }
    if flow.is_continue() {
        table
            .read()
            .scan(&[], &keys::get_record_end().max(first_key.clone()), |key, value| push_pair(key, Some(value)))?;
    }
    Ok((file_bytes, pairs))
}

/// If the chunk of `table` at `position` is not resident, starts a load and returns it.
pub(crate) fn prefetch_chunk(table: &Table, position: &SnapshotPosition, bytes_max: usize) -> Option<LoadSequence> {
    // The read that follows reports any error.
    match table.call_without_blocking(|| table.read_file_bytes(position.file_offset, bytes_max)) {
        Err(load) => Some(load),
        Ok(bytes) if bytes.as_ref().is_ok_and(|bytes| bytes.len() == bytes_max) => None,
        Ok(_) => table.prefetch_range(&[], (&keys::get_record_end()[..]).max(&position.start_after), bytes_max),
    }
}
