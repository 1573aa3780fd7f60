//! Methods that pad a text to a width.

use super::{define_text_methods, get_operand, get_single_item, iterate_items, new_text_like};
use crate::fault::{Result, exception};
use crate::heap::Heap;
use crate::native::{Arguments, Native};
use crate::value::Value;

pub(crate) const NATIVES: &[Native] = define_text_methods! {
    "ljust"("self, width, fillchar=, /") => |heap, arguments| justify(heap, arguments, |_, _| 0),
    "rjust"("self, width, fillchar=, /") => |heap, arguments| justify(heap, arguments, |fill_count, _| fill_count),
    "center"("self, width, fillchar=, /") => |heap, arguments| {
        justify(heap, arguments, |fill_count, width| fill_count / 2 + (fill_count & width & 1))
    },
    "zfill"("self, width, /") => fill_with_zeros,
    "expandtabs"("self, /, tabsize=") => expand_tabs,
};

fn get_width(heap: &Heap, width: Value, default: i64) -> Result<usize> {
    Ok(heap.get_int_or(width, default)?.max(0) as usize)
}

/// `count_leading` gets the number of fill characters and the width, and returns how many precede the text.
fn justify(
    heap: &mut Heap,
    &[text, width, fill, ..]: &Arguments,
    count_leading: fn(usize, usize) -> usize,
) -> Result<Value> {
    let width = get_width(heap, width, 0)?;
    let fill_bytes = fill.to_option().map_or(Ok(&b" "[..]), |fill| get_operand(heap, text, fill))?;
    if fill != Value::UNBOUND && get_single_item(heap, fill)?.is_none() {
        return Err(exception!(TypeError, "The fill character must be exactly one character long"));
    }
    let (bytes, fill_count) = (heap.get_bytes(text)?, width.saturating_sub(heap.get_text_length(text)?));
    heap.reserve_buffer(0, fill_count.saturating_mul(fill_bytes.len()).saturating_add(bytes.len()))?;
    let leading_count = count_leading(fill_count, width);
    let output = [&fill_bytes.repeat(leading_count), bytes, &fill_bytes.repeat(fill_count - leading_count)].concat();
    new_text_like(heap, text, &output)
}

fn fill_with_zeros(heap: &mut Heap, &[text, width, ..]: &Arguments) -> Result<Value> {
    let zero_count = get_width(heap, width, 0)?.saturating_sub(heap.get_text_length(text)?);
    let bytes = heap.get_bytes(text)?;
    heap.reserve_buffer(0, zero_count + bytes.len())?;
    let (sign, digits) = bytes.split_at(matches!(bytes, [b'+' | b'-', ..]).into());
    let output = [sign, &b"0".repeat(zero_count), digits].concat();
    new_text_like(heap, text, &output)
}

fn expand_tabs(heap: &mut Heap, &[text, tab_size, ..]: &Arguments) -> Result<Value> {
    let (bytes, tab_size) = (heap.get_bytes(text)?, get_width(heap, tab_size, 8)?);
    heap.charge(3 * bytes.len())?;
    let (mut output, mut column) = (Vec::new(), 0_usize);
    for (range, item) in iterate_items(heap, text)? {
        if item == '\t' {
            let space_count = column.checked_rem(tab_size).map_or(0, |remainder| tab_size - remainder);
            heap.reserve_buffer(output.len(), space_count)?;
            output.resize(output.len() + space_count, b' ');
            column = 0;
        } else {
            output.extend_from_slice(&bytes[range]);
            column = if matches!(item, '\n' | '\r') { 0 } else { column + 1 };
        }
    }
    new_text_like(heap, text, &output)
}
