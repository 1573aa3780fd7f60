//! The `unicodedata` module.

use unicode_normalization::UnicodeNormalization;
use unicode_normalization::char::canonical_combining_class;

use super::get_single_item;
use super::unicode::ASSIGNED;
use crate::fault::{Result, exception};
use crate::heap::Heap;
use crate::native::Native;
use crate::value::{Kind, Value};

pub(crate) const NATIVES: &[Native] = &[
    Native::new("unicodedata.normalize", "form, unistr, /", |heap, &[form, text, ..]| {
        heap.new_str(&normalize_text(heap, form, text)?)
    }),
    Native::new("unicodedata.is_normalized", "form, unistr, /", |heap, &[form, text, ..]| {
        Ok(Value::from_bool(normalize_text(heap, form, text)? == heap.get_str(text)?))
    }),
    Native::new("unicodedata.combining", "chr, /", |heap, &[text, ..]| {
        let character = if text.has_tag(Kind::Str) { get_single_item(heap, text)? } else { None };
        let character =
            character.ok_or_else(|| exception!(TypeError, "combining() argument must be a unicode character"))?;
        Ok(Value::from_usize(if ASSIGNED.contains(character) {
            canonical_combining_class(character).into()
        } else {
            0
        }))
    }),
];

fn normalize_text(heap: &Heap, form: Value, text: Value) -> Result<String> {
    let (form, text) = (heap.get_str(form)?, heap.get_str(text)?);
    heap.charge(20 + 12 * text.len())?;
    let mut output = String::new();
    // A character that Unicode 14.0 lacks stays as it is. Later versions normalize all others in the same way.
    let is_unassigned = |character| !ASSIGNED.contains(character);
    for segment in text.split_inclusive(is_unassigned) {
        let known = segment.strip_suffix(is_unassigned).unwrap_or(segment);
        let characters: &mut dyn Iterator<Item = char> = match form {
            "NFC" => &mut known.nfc(),
            "NFD" => &mut known.nfd(),
            "NFKC" => &mut known.nfkc(),
            "NFKD" => &mut known.nfkd(),
            _ => return Err(exception!(ValueError, "invalid normalization form")),
        };
        for character in characters.chain(segment[known.len()..].chars()) {
            heap.append_to_buffer(&mut output, character.encode_utf8(&mut [0; 4]))?;
        }
    }
    Ok(output)
}
