use smallvec::SmallVec;

use crate::error::increment_depth;
use crate::{DocumentError, Item, Reader};

/// Checks that `document` is exactly one well-formed document.
pub fn validate(document: &[u8]) -> Result<(), DocumentError> {
    let mut reader = Reader::new(document);
    validate_value(&mut reader, 0)?;
    reader.finish()
}

fn validate_value(reader: &mut Reader<'_>, depth: usize) -> Result<(), DocumentError> {
    match reader.read_item()? {
        Item::Str(bytes) if !bytes.is_ascii() => reader.check_utf8(bytes).map(drop),
        Item::Array(element_count) => {
            let depth = increment_depth(depth)?;
            (0..element_count).try_for_each(|_| validate_value(reader, depth))
        }
        Item::Map(entry_count) => validate_entries(reader, entry_count, increment_depth(depth)?),
        _ => Ok(()),
    }
}

fn validate_entries(reader: &mut Reader<'_>, entry_count: usize, depth: usize) -> Result<(), DocumentError> {
    let mut keys = SmallVec::<[&[u8]; 16]>::new();
    for _ in 0..entry_count {
        keys.push(reader.read_str()?.as_bytes());
        validate_value(reader, depth)?;
    }
    match find_duplicate(&mut keys) {
        Some(key) => Err(DocumentError::DuplicateKey { key: String::from_utf8_lossy(key).into_owned() }),
        None => Ok(()),
    }
}

/// Returns a key that occurs twice, in O(n log n). May reorder `keys`.
pub(crate) fn find_duplicate<'a>(keys: &mut [&'a [u8]]) -> Option<&'a [u8]> {
    if keys.len() <= 16 {
        let is_repeated = |index: &usize| {
            let key = keys[*index];
            keys[..*index].iter().any(|other| other.len() == key.len() && other.last() == key.last() && *other == key)
        };
        return (1..keys.len()).find(is_repeated).map(|index| keys[index]);
    }
    keys.sort_unstable();
    keys.windows(2).find(|pair| pair[0] == pair[1]).map(|pair| pair[0])
}
