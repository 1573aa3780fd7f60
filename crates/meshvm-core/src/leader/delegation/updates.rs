//! Reads the records and the changes that a delegate requests.
//!
//! They include uncommitted writes. That is safe, because a stop that has read them can only be committed after them, by
//! this leader, in this epoch. A cache gets them only once they are committed.

use std::ops::ControlFlow;

use meshvm_protocol::NodeId;
use rangemap::RangeSet;

use super::DelegationServer;
use crate::context::Context;
use crate::error::Result;
use crate::placement::get_copy_bytes_max;
use crate::store::{Key, KeyRange, TableReader, encode_write, get_key_range, get_whole_range, keys};
use crate::wire::{Body, CopyRequest, CopyUpdate, DelegateMessage, UpdateCause};

/// An update omits the ranges that would begin beyond this many times the size of the largest whole copy.
const UPDATE_SIZE_FACTOR_MAX: usize = 8;

impl DelegationServer<'_> {
    pub(super) fn send_update(
        &mut self,
        delegate: NodeId,
        cause: UpdateCause,
        request: CopyRequest,
        context: &mut Context,
    ) -> Result<()> {
        let update = Box::new(self.read_update(request, context)?);
        context.send(delegate, Body::Delegate(self.shard.id, DelegateMessage::Update(cause, update)));
        Ok(())
    }

    pub(super) fn read_update(
        &mut self,
        CopyRequest { partition, cached_ranges, base, mut missing_ranges }: CopyRequest,
        context: &mut Context,
    ) -> Result<CopyUpdate> {
        let (prefix, copy_bytes_max) = (keys::encode_record(&partition, ""), get_copy_bytes_max(context));
        let tracked = self.tail.versions.track_partition(&prefix, context);
        let mut update =
            CopyUpdate { partition, version: tracked.version, base_sequence: base.sequence, ..CopyUpdate::default() };
        let mut deltas = Vec::new();
        for range in cached_ranges.into_iter().filter(|range| !range.is_empty()).collect::<RangeSet<_>>() {
            if tracked.has_changes_since(base) {
                deltas.push((Vec::from_iter(tracked.iter_changed_keys(range.clone(), base.sequence).cloned()), range));
            } else {
                missing_ranges.push((range, copy_bytes_max));
            }
        }
        let (reader, mut writes) = (self.tail.read_partition(&prefix, 0, self.shard, context)?, Vec::new());
        let is_full = |writes: &Vec<u8>| writes.len() > UPDATE_SIZE_FACTOR_MAX * copy_bytes_max;
        for (changed_keys, range) in deltas {
            let (start, mut changed_keys) = (writes.len(), changed_keys.iter());
            while !is_full(&writes)
                && let Some(key) = changed_keys.next()
            {
                encode_write(key, reader.get_record(&keys::extend(&prefix, key))?.as_deref(), &mut writes);
            }
            if changed_keys.len() == 0 {
                update.refreshed_ranges.push(range);
            } else {
                update.is_too_large |= range == get_whole_range();
                writes.truncate(start);
            }
        }
        for (range, bytes_max) in missing_ranges {
            if is_full(&writes) {
                break;
            }
            let start = writes.len();
            let end = read_range(&reader, &prefix, &range, bytes_max.min(copy_bytes_max), &mut writes)?;
            if range == get_whole_range() && end != range.end {
                update.is_too_large = true;
                writes.truncate(start);
            } else {
                update.replaced_ranges.push(range.start..end);
            }
        }
        context.counters.copy_bytes_sent += writes.len() as u64;
        update.writes = writes.into();
        Ok(update)
    }
}

/// Appends the records of `range` to `writes` until they exceed `bytes_max`, and returns the end of the part that it read.
fn read_range(
    reader: &TableReader<'_>,
    prefix: &[u8],
    range: &KeyRange,
    bytes_max: usize,
    writes: &mut Vec<u8>,
) -> Result<Key> {
    let (first_key, length_max, mut end) =
        (keys::extend(prefix, &range.start), writes.len() + bytes_max, range.end.clone());
    if *range == get_key_range(&range.start) {
        reader.get_record(&first_key)?.inspect(|value| encode_write(&range.start, Some(value), writes));
        return Ok(end);
    }
    reader.scan(prefix, &first_key, |key, value| {
        let key = &key[prefix.len()..];
        if *key >= range.end[..] {
            return Ok(ControlFlow::Break(()));
        }
        if writes.len() > length_max {
            end = Key::from_slice(key);
            return Ok(ControlFlow::Break(()));
        }
        encode_write(key, Some(value.expect_inline()), writes);
        Ok(ControlFlow::Continue(()))
    })?;
    Ok(end)
}
