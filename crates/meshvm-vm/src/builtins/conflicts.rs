//! The checks that precede a write, by which a program never overwrites a version of a record that it has not read.
//!
//! They are ordinary reads through the [`Host`], so locks, caches and the validation of long stops cover them.

use smallvec::SmallVec;

use super::data::ACCESS_GAS;
use crate::fault::{Fault, Result, exception, new_corruption_error};
use crate::heap::Heap;
use crate::host::{Host, RecordVisitor};
use crate::limits::READ_SET_BYTES_MAX;
use crate::read_set::{KeyRange, LastRead, Read, ReadSet, ScannedRange, compute_digest};
use crate::value::Value;

#[derive(Clone, Copy)]
pub(super) enum Write {
    Put(Value),
    Delete,
    /// `update` or `add`, which start from the stored record.
    Merge,
}

/// Raises `ConflictError` if `write` could lose the change of another writer to `key`. Otherwise returns the argument
/// for [`record_write`]: the digest of the stored record, if the read set covers it.
pub(super) fn prepare_write(
    heap: &Heap,
    partition: &str,
    read_set: &mut ReadSet,
    host: &mut dyn Host,
    key: &str,
    write: Write,
) -> Result<Option<u64>> {
    let new_error = |problem: &str| new_conflict_error(partition, key, problem);
    let etags = if let Write::Put(value) = write { heap.find_etags(value, key)? } else { Default::default() };
    if !etags.is_empty() && etags.iter().all(|etag| heap.is_from_earlier_stop(*etag)) {
        let hashes = etags.iter().map(|etag| heap.read_etag(*etag)).collect::<Result<SmallVec<[_; 2]>>>()?;
        match read_document(heap, host, key, |document| hashes.iter().any(|etag| etag.has_content(document)))? {
            Some(true) => {}
            is_equal => return Err(new_error(describe_change(is_equal.is_some()))),
        }
    }
    if !heap.symbols.has_read_set {
        return Ok(None);
    }
    let read_digest =
        |host: &mut dyn Host| read_document(heap, host, key, |document| compute_digest(key.as_bytes(), document));
    // An ETag that has passed, or that this stop has made, shows that the program knows the stored record.
    let is_checked_put = matches!(write, Write::Put(_)) && etags.is_empty();
    let is_delete = matches!(write, Write::Delete);
    let reads = read_set.load_partition(heap)?;
    let is_evicted = reads.is_evicted;
    let Some(LastRead { read, range, get_digest }) = reads.find_last_read(heap, key)? else {
        if is_evicted && (is_checked_put || (is_delete && read_digest(host)?.is_some())) {
            return Err(new_error(&format!(
                "may have changed since this program read it in an earlier stop, \
                 because the program's reads exceed the limit of {READ_SET_BYTES_MAX} bytes"
            )));
        }
        return Ok(None);
    };
    if read.is_current && range.is_none() {
        return Ok(Some(read.digest));
    }
    let stored = read_digest(host)?;
    let digest = stored.unwrap_or(0);
    // A scan does not subject `delete` to the check. But it replaces an outdated `get` only if it has seen the stored record.
    let has_outdated_get = get_digest.map_or(is_evicted, |get_digest| get_digest != digest);
    let checks_scans = is_checked_put || (is_delete && stored.is_some() && has_outdated_get && heap.vm_version >= 2);
    let mut check_scan = |read: &mut Read, (range, own_writes): ScannedRange<'_>| {
        if !read.is_current
            && compute_range_digest(heap, host, range)? != read.digest.wrapping_add(own_writes.sum_range(heap, range)?)
        {
            return Err(new_error(
                "is in a range of keys that has changed since this program scanned it in an earlier stop",
            ));
        }
        read.is_current = true;
        Ok(())
    };
    match range {
        Some(range) if checks_scans => check_scan(read, range)?,
        None if digest != read.digest && (is_checked_put || (is_delete && stored.is_some())) => {
            return Err(new_error(describe_change(stored.is_some())));
        }
        None if !etags.is_empty() => read.digest = digest,
        _ => {}
    }
    if let Some(floor) = read.get_concurrency_floor().filter(|_| checks_scans) {
        reads.visit_concurrent_scans(heap, key, floor, check_scan)?;
    }
    Ok(Some(digest))
}

/// Follows a write of `document`, or a deletion, for which [`prepare_write`] has returned `old_digest`.
pub(super) fn record_write(read_set: &mut ReadSet, key: &str, old_digest: Option<u64>, document: Option<&[u8]>) {
    if let Some(old_digest) = old_digest {
        let new_digest = document.map_or(0, |document| compute_digest(key.as_bytes(), document));
        read_set.record_write(key, old_digest, new_digest);
    }
}

/// Applies `inspect` to the stored record `key`, if there is one.
fn read_document<T>(heap: &Heap, host: &mut dyn Host, key: &str, inspect: impl Fn(&[u8]) -> T) -> Result<Option<T>> {
    heap.charge(ACCESS_GAS)?;
    let (mut result, mut document_bytes) = (None, 0);
    host.get(key, &mut |document| (result, document_bytes) = (Some(inspect(document)), document.len()));
    heap.charge_bytes(document_bytes).map(|()| result)
}

fn compute_range_digest(heap: &Heap, host: &mut dyn Host, range: &KeyRange) -> Result<u64> {
    heap.charge(ACCESS_GAS)?;
    let (prefix, start_after) = range.get_scan_arguments().ok_or_else(new_corruption_error)?;
    let mut visitor = RecordVisitor::new_for_digest(heap, &range.end);
    host.scan(prefix, start_after, &mut visitor);
    visitor.finish()
}

fn describe_change(exists: bool) -> &'static str {
    if exists {
        "has changed since this program read it in an earlier stop"
    } else {
        "has been deleted since this program read it in an earlier stop"
    }
}

#[cold]
fn new_conflict_error(partition: &str, key: &str, problem: &str) -> Box<Fault> {
    exception!(
        ConflictError,
        "the record '{key}' of partition '{partition}' {problem}; \
         get it again in the stop that writes it, or use update() or @atomic"
    )
}
