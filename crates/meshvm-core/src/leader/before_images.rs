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
const KEY_OVERHEAD_BYTES: usize = 32;

/// Returns images that the cuts at `clocks` lack of the records among `keys`, and whether those are all. They take up
/// to `bytes_max`, or are a single one.
pub(super) fn collect_before_images<'a>(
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
                let document = reader.get_inline(key)?.unwrap_or_default();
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
pub(super) fn patch_before_images(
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
            let sum = sum.ok_or_else(|| FatalError::Corrupt(format!("{adds:?} do not apply to {image_key:?}")))?;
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

struct Page {
    records: Vec<Record>,
    bytes: usize,
    limit: Option<u64>,
    /// Set once the page is full.
    next: Option<RecordCursor>,
}

impl Page {
    /// Absent records count too, so the work for one page is bounded.
    fn add_record(&mut self, table_key: &[u8], document: &[u8]) -> Result<()> {
        self.bytes += KEY_OVERHEAD_BYTES + table_key.len() + document.len();
        if !document.is_empty() {
            let RecordCursor { partition, key } = split_key(table_key)?;
            self.records.push(Record { partition, key, value: Bytes::copy_from_slice(document) });
        }
        if self.bytes >= BATCH_BYTES || self.limit.is_some_and(|limit| self.records.len() as u64 >= limit) {
            self.next = Some(split_key(table_key)?);
        }
        Ok(())
    }
}

/// Returns records of the cut at `clock`, in key order, and the cursor after which more may follow.
pub(super) fn read_cut_page(
    reader: &TableReader<'_>,
    clock: u32,
    start_after: Option<RecordCursor>,
    limit: Option<u64>,
) -> Result<(Vec<Record>, Option<RecordCursor>)> {
    let image_prefix = keys::encode_before_image(clock, &[]);
    let find_image = |first_key: &Key| {
        let mut image = None;
        reader.scan(&image_prefix, &keys::encode_before_image(clock, first_key), |key, value| {
            image = Some((&key[image_prefix.len()..], value.expect_inline()));
            Ok(ControlFlow::Break(()))
        })?;
        Ok::<_, FatalError>(image)
    };
    let first_key = start_after.map(|cursor| keys::get_successor(&keys::encode_record(&cursor.partition, &cursor.key)));
    let first_key = first_key.unwrap_or_else(keys::get_record_prefix);
    let mut next_image = find_image(&first_key)?;
    // Adds the images up to `last_key`, and returns whether that key had one.
    let mut add_images = |page: &mut Page, last_key: Option<&[u8]>| {
        let mut has_image = false;
        while page.next.is_none()
            && let Some((key, image)) = next_image.filter(|(key, _)| last_key.is_none_or(|last_key| *key <= last_key))
        {
            page.add_record(key, image)?;
            (has_image, next_image) = (Some(key) == last_key, find_image(&keys::get_successor(key))?);
        }
        Ok::<_, FatalError>(has_image)
    };
    let mut page = Page { records: Vec::new(), bytes: 0, limit, next: None };
    reader.scan(&keys::get_record_prefix(), &first_key, |key, value| {
        if !add_images(&mut page, Some(key))? && page.next.is_none() {
            page.add_record(key, value.expect_inline())?;
        }
        Ok(if page.next.is_some() { ControlFlow::Break(()) } else { ControlFlow::Continue(()) })
    })?;
    add_images(&mut page, None)?;
    Ok((page.records, page.next))
}
