//! Before-images: the value that a record had at a cut, stored once the record changes.
//!
//! A document is never empty, so the empty image says that the record did not exist.

use std::ops::ControlFlow;

use bytes::Bytes;
use meshvm_protocol::{BATCH_BYTES, CUT_COPY_BYTES_MAX, Record, RecordCursor};

use crate::error::{FatalError, Result};
use crate::locks::Footprint;
use crate::store::{Key, Memtable, TableReader, keys};

/// What a page counts for each key beyond its bytes.
pub(super) const KEY_OVERHEAD_BYTES: usize = 32;

/// Returns images that the cuts at `clocks` lack of the records among `keys`, and whether those are all. They take up
/// to `bytes_max`, or are a single one.
pub(crate) fn collect_before_images<'a>(
    reader: &TableReader<'_>,
    keys: impl Iterator<Item = &'a [u8]>,
    clocks: &[u32],
    bytes_max: usize,
) -> Result<(Memtable, bool)> {
    let (mut images, mut copied_bytes) = (Memtable::default(), 0);
    for key in keys.filter(|key| keys::is_record(key)) {
        for &clock in clocks {
            let image_key = keys::encode_before_image(clock, key);
            if reader.get(&image_key)?.is_none() {
                let document = reader.get_record(key)?;
                let document = document.as_deref().unwrap_or_default();
                copied_bytes += image_key.len() + document.len();
                if copied_bytes > bytes_max && !images.is_empty() {
                    return Ok((images, false));
                }
                images.put(image_key, document.into());
            }
        }
    }
    Ok((images, true))
}

/// Returns the writes that put `footprint` into the cuts at `clocks`, or `None` if they are too large. Its locks were
/// held since before those cuts, so only a record with a shared `add` lock can have an image.
pub(crate) fn patch_before_images(
    reader: &TableReader<'_>,
    footprint: &Footprint,
    clocks: &[u32],
) -> Result<Option<Memtable>> {
    let mut patches = Memtable::default();
    for (key, adds) in &footprint.adds {
        for &clock in clocks {
            let image_key = keys::encode_before_image(clock, key);
            let Some(image) = reader.get_inline(&image_key)? else { continue };
            let sum = adds.apply(image);
            let sum =
                sum.ok_or_else(|| FatalError::ViolatedInvariant(format!("{adds:?} do not apply to {image_key:?}")))?;
            patches.put(image_key, sum[..].into());
            if patches.memory_bytes() > CUT_COPY_BYTES_MAX {
                return Ok(None);
            }
        }
    }
    Ok(Some(patches))
}

fn split_key(key: &[u8]) -> Result<RecordCursor> {
    let names = keys::decode_record(key)?;
    Ok(RecordCursor { partition: names.0.to_owned(), key: names.1.to_owned() })
}

/// Visits, in order, the keys that start with `prefix` and are not less than `first_key`, as the cut at `clock` has
/// them. Their values must be inline. Returns `Break` if `visit` did.
pub(crate) fn scan_cut(
    reader: &TableReader<'_>,
    clock: u32,
    prefix: &[u8],
    first_key: &[u8],
    mut visit: impl FnMut(&[u8], CutValue<'_>) -> Result<ControlFlow<()>>,
) -> Result<ControlFlow<()>> {
    let image_prefix = keys::encode_before_image(clock, prefix);
    let find_image = |first_key: &[u8]| {
        let mut image = None;
        reader.scan(&image_prefix, &keys::encode_before_image(clock, first_key), |key, value| {
            image = Some((Key::from_slice(&key[image_prefix.len() - prefix.len()..]), value.expect_inline().to_vec()));
            Ok(ControlFlow::Break(()))
        })?;
        Ok::<_, FatalError>(image)
    };
    let mut next_image = find_image(first_key)?;
    // Visits the images up to the key of `current`, and then `current` unless it has an image.
    let mut advance = |mut current: Option<(&[u8], &[u8])>| {
        let last_key = current.map(|(key, _)| key);
        while let Some((key, image)) =
            next_image.take_if(|(key, _)| last_key.is_none_or(|last_key| key[..] <= *last_key))
        {
            if visit(&key, CutValue::Image(&image))?.is_break() {
                return Ok(ControlFlow::Break(()));
            }
            (current, next_image) =
                (current.filter(|_| Some(&key[..]) != last_key), find_image(&keys::get_successor(&key))?);
        }
        current.map_or(Ok(ControlFlow::Continue(())), |(key, value)| visit(key, CutValue::Current(value)))
    };
    let mut flow = ControlFlow::Continue(());
    reader.scan(prefix, first_key, |key, value| {
        flow = advance(Some((key, value.expect_inline())))?;
        Ok(flow)
    })?;
    if flow.is_break() { Ok(flow) } else { advance(None) }
}

#[derive(Clone, Copy)]
pub(crate) enum CutValue<'a> {
    /// The value of a key without a before-image.
    Current(&'a [u8]),
    Image(&'a [u8]),
}

/// Returns records of the cut at `clock`, in key order, and the cursor after which more may follow.
pub(crate) fn read_cut_page(
    reader: &TableReader<'_>,
    clock: u32,
    partition_prefix: &str,
    start_after: Option<RecordCursor>,
    limit: Option<u64>,
) -> Result<(Vec<Record>, Option<RecordCursor>)> {
    let first_key = start_after.map(|cursor| keys::get_successor(&keys::encode_record(&cursor.partition, &cursor.key)));
    let first_key = first_key.unwrap_or_default();
    let (mut records, mut bytes, mut next) = (Vec::new(), 0, None);
    let mut add_record = |table_key: &[u8], (CutValue::Current(document) | CutValue::Image(document)): CutValue<'_>| {
        // Absent records count too, so the work for one page is bounded.
        bytes += KEY_OVERHEAD_BYTES + table_key.len() + document.len();
        if !document.is_empty() {
            let RecordCursor { partition, key } = split_key(table_key)?;
            records.push(Record { partition, key, value: Bytes::copy_from_slice(document) });
        }
        if bytes < BATCH_BYTES && limit.is_none_or(|limit| (records.len() as u64) < limit) {
            return Ok(ControlFlow::Continue(()));
        }
        next = Some(split_key(table_key)?);
        Ok(ControlFlow::Break(()))
    };
    for prefix in keys::iter_record_prefixes(partition_prefix, &first_key) {
        if scan_cut(reader, clock, &prefix, &first_key, &mut add_record)?.is_break() {
            break;
        }
    }
    Ok((records, next))
}
