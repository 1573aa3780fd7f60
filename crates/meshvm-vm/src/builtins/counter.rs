//! `add` to an existing int field. Other programs may have pending adds to the record, which can commit first. So neither
//! the gas nor the heap depends on the values of its int fields, or on the lengths of their encodings.

use meshvm_document::{Item, read_item, read_map, write_int};

use crate::host::RECORD_BYTES_MAX;

const FIELD_GAS: usize = 12;

/// Replaces `output` with `document`, whose `field` has grown by `amount`, and returns the gas for that. Returns `None` if
/// `field` is no int, or if the sum or the record would be too large.
pub(super) fn add_to_counter(document: &[u8], field: &str, amount: i64, output: &mut Vec<u8>) -> Option<usize> {
    let (mut counter, mut field_count, mut charged_bytes) = (None, 0, document.len());
    for entry in read_map(document).ok()?.assume_valid() {
        let (name, encoding) = entry.ok()?;
        field_count += 1;
        if let Ok(Item::Int(value)) = read_item(encoding) {
            charged_bytes -= encoding.len();
            if name == field {
                counter = Some((value.checked_add(amount)?, encoding));
            }
        }
    }
    let (sum, encoding) = counter?;
    let offset = encoding.as_ptr().addr() - document.as_ptr().addr();
    document[..offset].clone_into(output);
    write_int(sum, output);
    output.extend_from_slice(&document[offset + encoding.len()..]);
    (output.len() <= RECORD_BYTES_MAX).then_some(FIELD_GAS * field_count + charged_bytes / 2)
}
