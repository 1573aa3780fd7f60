//! What the inner loop computes for the common types of operands. Each function returns `None` for any other type.

use crate::heap::Heap;
use crate::module::ConstantText;
use crate::objects::are_bytes_equal;
use crate::subscript::{clamp_index, resolve_index};
use crate::value::{Kind, Span, Value};

/// The longest strs that are read for the cost of one instruction.
const FREE_TEXT_BYTES_MAX: usize = 64;

/// Applies `on_ints` to the doubled values of two immediate ints, or `on_floats` to other immediate numbers.
#[inline(always)]
pub(super) fn compute(
    left: Value,
    right: Value,
    on_ints: impl FnOnce(i64, i64) -> Option<i64>,
    on_floats: impl FnOnce(f64, f64) -> f64,
) -> Option<Value> {
    match left.to_doubled_ints(right) {
        Some((left, right)) => on_ints(left, right).map(Value::from_doubled_int),
        None => Value::from_immediate_float(on_floats(to_exact_float(left)?, to_exact_float(right)?)),
    }
}

#[inline(always)]
pub(super) fn compute_ints(left: Value, right: Value, on_ints: impl FnOnce(i64, i64) -> Option<i64>) -> Option<Value> {
    left.to_doubled_ints(right).and_then(|(left, right)| on_ints(left, right)).map(Value::from_doubled_int)
}

#[inline(always)]
pub(super) fn add(left: Value, right: Value) -> Option<Value> {
    compute(left, right, i64::checked_add, |left, right| left + right)
}

#[inline(always)]
pub(super) fn subtract(left: Value, right: Value) -> Option<Value> {
    compute(left, right, i64::checked_sub, |left, right| left - right)
}

#[inline(always)]
pub(super) fn multiply(left: Value, right: Value) -> Option<Value> {
    compute(left, right, |left, right| left.checked_mul(right >> 1), |left, right| left * right)
}

/// The value of an immediate float, which is never NaN, or of an int that converts without rounding.
#[inline(always)]
pub(super) fn to_exact_float(value: Value) -> Option<f64> {
    let convert_int = || value.to_small_int().filter(|int| int.unsigned_abs() < 1 << 53).map(|int| int as f64);
    value.to_immediate_float().or_else(convert_int)
}

/// Whether `left < right`.
#[inline(always)]
pub(super) fn test_less(heap: &Heap, left: Value, right: Value) -> Option<bool> {
    match left.to_doubled_ints(right) {
        Some((left, right)) => Some(left < right),
        None => test_other_less(heap, left, right),
    }
}

#[inline(never)]
fn test_other_less(heap: &Heap, left: Value, right: Value) -> Option<bool> {
    if left.has_tag(Kind::Str) {
        // UTF-8 byte order is code point order.
        return Some(read_short_str(heap, left)? < read_short_str(heap, right)?);
    }
    Some(to_exact_float(left)? < to_exact_float(right)?)
}

#[inline(always)]
fn read_short_str(heap: &Heap, text: Value) -> Option<&[u8]> {
    (text.has_tag(Kind::Str) && text.to_span().length <= FREE_TEXT_BYTES_MAX).then_some(())?;
    heap.try_read_span(text.to_span())
}

#[inline(always)]
pub(super) fn test_equality(heap: &Heap, left: Value, right: Value) -> Option<bool> {
    if left.to_doubled_ints(right).is_some() { Some(left == right) } else { test_other_equality(heap, left, right) }
}

/// Whether `value` equals the constant str `constant`, whose content is `text`.
#[inline(always)]
pub(super) fn test_text_equality(heap: &Heap, value: Value, constant: Value, text: &ConstantText) -> Option<bool> {
    let span = value.to_span();
    match heap.get_heap_bytes().get(span.offset..span.offset + ConstantText::BYTES_MAX) {
        _ if !value.has_tag(Kind::Str) => test_other_equality(heap, value, constant),
        _ if span.length != text.len() => Some(false),
        Some(bytes) if !span.is_in_input => Some(text.is_prefix_of(bytes)),
        _ => test_other_equality(heap, value, constant),
    }
}

#[inline(never)]
fn test_other_equality(heap: &Heap, left: Value, right: Value) -> Option<bool> {
    if left.has_tag(Kind::Str) && right.has_tag(Kind::Str) {
        let has_equal_length = left.to_span().length == right.to_span().length;
        return Some(has_equal_length && are_bytes_equal(read_short_str(heap, left)?, read_short_str(heap, right)?));
    }
    let is_plain = |value: Value| value == Value::NONE || value.has_tag(Kind::Str) || value.to_small_int().is_some();
    if is_plain(left) && is_plain(right) {
        return Some(left == right);
    }
    Some(to_exact_float(left)? == to_exact_float(right)?)
}

#[inline(always)]
pub(super) fn test_truth(heap: &Heap, value: Value) -> Option<bool> {
    match value {
        Value::TRUE => Some(true),
        Value::FALSE | Value::NONE | Value::ZERO => Some(false),
        _ if value.to_small_int().is_some() => Some(true),
        _ if value.has_tag(Kind::Str) => Some(value.to_span().length != 0),
        _ => get_length(heap, value).map(|length| length != 0),
    }
}

#[inline(always)]
pub(super) fn get_length(heap: &Heap, value: Value) -> Option<usize> {
    match value.kind() {
        Kind::List => heap.try_read_fields(value).map(|[length]| length.to_usize()),
        Kind::Tuple => Some(value.to_block().length),
        Kind::Dict | Kind::Set => heap.get_dict_length(value).ok(),
        _ => get_ascii_span(heap, value).map(|span| span.length),
    }
}

/// The heap offset of `sequence[index]`.
#[inline(always)]
pub(super) fn locate_item(heap: &Heap, sequence: Value, index: Value) -> Option<usize> {
    let items = heap.try_get_item_block(sequence)?;
    Some(items.offset + resolve_index(index.to_small_int()?, items.length)?)
}

#[inline(never)]
fn get_ascii_span(heap: &Heap, text: Value) -> Option<Span> {
    let is_ascii = text.has_tag(Kind::Str) && (text.to_span().is_known_ascii || read_short_str(heap, text)?.is_ascii());
    is_ascii.then(|| Span { is_known_ascii: true, ..text.to_span() })
}

/// `text[index]`.
#[inline(never)]
pub(super) fn get_character(heap: &Heap, text: Value, index: Value) -> Option<Value> {
    let span = get_ascii_span(heap, text)?;
    let start = resolve_index(index.to_small_int()?, span.length)?;
    heap.slice_text(Value::from_span(Kind::Str, span), start..start + 1).ok()
}

/// `text[start:stop]`.
#[inline(never)]
pub(super) fn get_substring(heap: &Heap, text: Value, start: Value, stop: Value) -> Option<Value> {
    let span = get_ascii_span(heap, text)?;
    let resolve_bound = |bound: Value, default| match bound {
        Value::NONE => Some(default),
        _ => bound.to_small_int().map(|index| clamp_index(index, span.length)),
    };
    let (start, stop) = (resolve_bound(start, 0)?, resolve_bound(stop, span.length)?);
    heap.slice_text(Value::from_span(Kind::Str, span), start..stop.max(start)).ok()
}

/// The items of `value`, if it is a tuple of two.
#[inline(always)]
pub(super) fn read_pair(heap: &Heap, value: Value) -> Option<[Value; 2]> {
    heap.try_read_fields(value).filter(|_| value.has_tag(Kind::Tuple) && value.to_block().length == 2)
}

/// The function index and the closure values of a bytecode function.
#[inline(always)]
pub(super) fn get_callee(heap: &Heap, callee: Value) -> Option<(usize, &[Value])> {
    if callee.has_tag(Kind::Function) {
        return Some((callee.to_payload() as usize, &[]));
    }
    let fields = heap.words.get(callee.to_block().to_range()).filter(|_| callee.has_tag(Kind::Closure))?;
    fields.split_first().map(|(index, values)| (index.to_usize(), values))
}
