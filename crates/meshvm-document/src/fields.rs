//! Finding the fields of a map that has been validated, without reading the others.

use rapidhash::v3::{DEFAULT_RAPID_SECRETS, rapidhash_v3_micro_inline};

use crate::reader::FIXED_LENGTHS;
use crate::{Item, Reader, are_bytes_equal, read_item, read_map};

/// The offsets of the first keys of a map, followed by zeros. All zeros is valid for any document.
///
/// [`locate_field`] finds each of these keys too. Only a walk over all earlier entries can tell a key from a value that has
/// the same bytes. With these offsets, that walk is needed once per document instead of once per search.
pub type KeyOffsets = [u8; 16];

/// The offsets are zeros if `document` is not a map.
pub fn find_key_offsets(document: &[u8]) -> KeyOffsets {
    let mut offsets = KeyOffsets::default();
    let mut slots = offsets.iter_mut();
    find_entry(document, |offset, _| {
        slots.next().zip(u8::try_from(offset).ok()).map(|(slot, offset)| *slot = offset).is_none()
    });
    offsets
}

/// The states of programs store the results, so this function is part of their format.
#[inline(always)]
pub fn hash_bytes(bytes: &[u8]) -> u64 {
    rapidhash_v3_micro_inline::<true, true>(bytes, &DEFAULT_RAPID_SECRETS)
}

/// A faster [`find_field`](crate::find_field). Returns the offset of the value of `key`, or the length of `document` if
/// there is none. `None` if it meets a key of 32 bytes or more.
#[inline(always)]
pub fn locate_field(document: &[u8], key: &[u8]) -> Option<usize> {
    find_entry(document, |offset, length| {
        length == key.len() && are_bytes_equal(&document[offset + 1..][..length], key)
    })
}

/// Like [`locate_field`], for the first key whose offset and length satisfy `is_expected`.
#[inline(always)]
fn find_entry(document: &[u8], mut is_expected: impl FnMut(usize, usize) -> bool) -> Option<usize> {
    let mut offset = match *document.first()? {
        0x80..=0x8f => 1,
        0xde => 3,
        _ => return None,
    };
    while let Some(marker) = document.get(offset) {
        let key_length = usize::from(marker ^ 0xa0);
        let value_offset = offset + 1 + key_length;
        let value_marker = *document.get(value_offset).filter(|_| key_length < 32)?;
        if is_expected(offset, key_length) {
            return Some(value_offset);
        }
        offset = match FIXED_LENGTHS[usize::from(value_marker)] {
            0 => find_value_end(document, value_offset)?,
            length => value_offset + usize::from(length),
        };
    }
    (offset == document.len()).then_some(offset)
}

#[cold]
fn find_value_end(document: &[u8], offset: usize) -> Option<usize> {
    Some(offset + Reader::at_offset(document, offset).read_value().ok()?.len())
}

/// The length that `document` would have if each of its int fields had the widest encoding. No `add` changes it.
pub fn measure_with_wide_ints(document: &[u8]) -> usize {
    const INT_BYTES_MAX: usize = 9;
    let Ok(entries) = read_map(document) else { return document.len() };
    let encodings = entries.assume_valid().map_while(Result::ok).map(|(_, encoding)| encoding);
    let ints = encodings.filter(|encoding| matches!(read_item(encoding), Ok(Item::Int(_))));
    document.len() + ints.map(|encoding| INT_BYTES_MAX - encoding.len()).sum::<usize>()
}
