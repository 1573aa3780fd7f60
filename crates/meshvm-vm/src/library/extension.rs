//! The operators and conversions of library objects, which the VM calls when an operand has `Kind::Extension`.
//!
//! Such an object is `[type, fields..]`. Its fields are ordinary values, and are validated on every use.

use std::cmp::Ordering;

use super::{datetime, decimal, hashing, regex};
use crate::bytecode::{BinaryOperator, UnaryOperator};
use crate::fault::{Result, unsupported};
use crate::heap::Heap;
use crate::objects::Number;
use crate::value::{Kind, Value};

/// Whether `value` is an object of the library type `class`.
pub(super) fn has_type(heap: &Heap, value: Value, class: Value) -> bool {
    value.has_tag(Kind::Extension) && heap.try_read_fields(value) == Some([class])
}

/// `left operator right`; `None` if the operands do not support it.
pub(crate) fn apply_binary(
    heap: &mut Heap,
    operator: BinaryOperator,
    left: Value,
    right: Value,
) -> Result<Option<Value>> {
    if decimal::is_decimal(heap, left) || decimal::is_decimal(heap, right) {
        return decimal::apply_binary(heap, operator, left, right);
    }
    datetime::apply_binary(heap, operator, left, right)
}

/// `-value` or `+value`; `None` if `value` does not support `operator`.
pub(crate) fn apply_unary(heap: &mut Heap, operator: UnaryOperator, value: Value) -> Result<Option<Value>> {
    match operator {
        UnaryOperator::Negate => change_sign(heap, SignChange::Negate, value),
        UnaryOperator::Plus => change_sign(heap, SignChange::Keep, value),
        UnaryOperator::Invert | UnaryOperator::Not => Ok(None),
    }
}

#[derive(Clone, Copy)]
pub(super) enum SignChange {
    Keep,
    Negate,
    Remove,
}

pub(super) fn change_sign(heap: &mut Heap, change: SignChange, value: Value) -> Result<Option<Value>> {
    if decimal::is_decimal(heap, value) {
        return decimal::change_sign(heap, change, value).map(Some);
    }
    datetime::change_sign(heap, change, value)
}

/// The order of `left` and `right`; `None` if their types have no order.
pub(crate) fn compare_order(heap: &Heap, left: Value, right: Value) -> Result<Option<Ordering>> {
    if decimal::is_decimal(heap, left) || decimal::is_decimal(heap, right) {
        return decimal::compare(heap, left, right, true);
    }
    datetime::compare(heap, left, right, true)
}

pub(crate) fn is_equal(heap: &Heap, left: Value, right: Value) -> Result<bool> {
    if decimal::is_decimal(heap, left) || decimal::is_decimal(heap, right) {
        return Ok(decimal::compare(heap, left, right, false)? == Some(Ordering::Equal));
    }
    Ok(left == right
        || datetime::compare(heap, left, right, false)? == Some(Ordering::Equal)
        || regex::is_same_pattern(heap, left, right)?)
}

/// Whether `left is right` holds for two objects at different offsets.
pub(crate) fn is_same_singleton(heap: &Heap, left: Value, right: Value) -> Result<bool> {
    Ok(datetime::is_same_singleton(heap, left, right)? || regex::is_same_pattern(heap, left, right)?)
}

/// Fails if the VM cannot compute `left is right`: `tzinfo` creates a new object, where CPython returns the original.
#[inline]
pub(crate) fn check_identity(heap: &Heap, left: Value, right: Value) -> Result<()> {
    if left != right && left.has_tag(Kind::Extension) && datetime::is_same_fixed_offset(heap, left, right)? {
        return Err(unsupported!("a timezone other than UTC has no identity; compare it with =="));
    }
    Ok(())
}

/// A number whose hash serves as that of `value`. A `Decimal` that equals an int or a float returns that number.
pub(crate) fn get_hash_key(heap: &Heap, value: Value) -> Result<Number> {
    if decimal::is_decimal(heap, value) {
        return decimal::get_hash_key(heap, value);
    }
    datetime::compute_hash_key(heap, value).map(Number::Int)
}

pub(crate) fn is_truthy(heap: &Heap, value: Value) -> Result<bool> {
    if decimal::is_decimal(heap, value) {
        return Ok(!decimal::read_decimal(heap, value)?.is_zero());
    }
    Ok(!datetime::is_zero_delta(heap, value)?)
}

/// `value[key]`; `None` if `value` is not subscriptable.
pub(crate) fn get_item(heap: &Heap, value: Value, key: Value) -> Result<Option<Value>> {
    regex::is_match(heap, value).then(|| regex::get_group(heap, value, key, Value::NONE)).transpose()
}

/// `repr(value)`, or `str(value)` if `is_repr` is false.
pub(super) fn format_object(heap: &mut Heap, value: Value, is_repr: bool) -> Result<String> {
    heap.charge(100)?;
    if decimal::is_decimal(heap, value) {
        let number = decimal::read_decimal(heap, value)?;
        Ok(if is_repr { format!("Decimal('{number}')") } else { number.to_string() })
    } else if let Some(text) = datetime::format_object(heap, value, is_repr)? {
        Ok(text)
    } else if has_type(heap, value, hashing::HASH_TYPE) {
        Ok("<_hashlib.HASH object>".to_owned())
    } else if has_type(heap, value, crate::native::get_builtin_value("object")) {
        Ok("<object object>".to_owned())
    } else {
        regex::format_object(heap, value)
    }
}

/// `format(value, specification)`; `None` if `value` takes no specification.
pub(super) fn apply_specification(heap: &Heap, value: Value, specification: &str) -> Result<Option<String>> {
    if decimal::is_decimal(heap, value) {
        return decimal::apply_specification(heap, value, specification).map(Some);
    }
    datetime::apply_specification(heap, value, specification)
}
