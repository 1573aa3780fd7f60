//! The unary and binary operators, for operands of any type.

use crate::builtins::{combine_sets, combine_views, extend_list, update_dict};
use crate::bytecode::{BinaryOperator, UnaryOperator};
use crate::fault::{Fault, Result, exception, unsupported};
use crate::heap::Heap;
use crate::library;
use crate::objects::{Number, is_set_like, is_type};
use crate::value::{Kind, Value};

impl BinaryOperator {
    fn get_symbol(self, in_place: bool) -> String {
        let symbol = match self {
            Self::Add => "+",
            Self::Subtract => "-",
            Self::Multiply => "*",
            Self::Divide => "/",
            Self::FloorDivide => "//",
            Self::Modulo => "%",
            Self::Power if in_place => "**",
            Self::Power => "** or pow()",
            Self::ShiftLeft => "<<",
            Self::ShiftRight => ">>",
            Self::And => "&",
            Self::Or => "|",
            Self::Xor => "^",
        };
        format!("{symbol}{}", if in_place { "=" } else { "" })
    }

    fn is_bitwise(self) -> bool {
        matches!(self, Self::And | Self::Or | Self::Xor)
    }
}

pub(crate) fn apply_unary(heap: &mut Heap, operator: UnaryOperator, operand: Value) -> Result<Value> {
    let symbol = match (operator, heap.get_number(operand)) {
        (UnaryOperator::Not, _) => return Ok(Value::from_bool(!heap.is_truthy(operand)?)),
        (UnaryOperator::Plus, Some(number)) => return heap.new_number(number),
        (UnaryOperator::Negate, Some(Number::Float(float))) => return heap.new_float(-float),
        (UnaryOperator::Negate, Some(Number::Int(int))) if int != i64::MIN => return heap.new_int(-int),
        (UnaryOperator::Invert, Some(Number::Int(int))) => return heap.new_int(!int),
        (UnaryOperator::Plus, _) if operand.is_int() => return Ok(operand),
        (UnaryOperator::Negate, _) if operand.is_int() => return heap.new_big_int(&-heap.get_big_int(operand)?),
        (UnaryOperator::Invert, _) if operand.is_int() => return heap.new_big_int(&!heap.get_big_int(operand)?),
        _ if heap.is_object(operand) => return Err(Fault::NeedsFallback.into()),
        _ if let Some(result) = library::extension::apply_unary(heap, operator, operand)? => return Ok(result),
        (UnaryOperator::Plus, _) => '+',
        (UnaryOperator::Negate, _) => '-',
        (UnaryOperator::Invert, _) => '~',
    };
    Err(exception!(TypeError, "bad operand type for unary {symbol}: '{}'", heap.get_type_name(operand)))
}

#[inline]
pub(crate) fn apply_binary(
    heap: &mut Heap,
    operator: BinaryOperator,
    in_place: bool,
    left: Value,
    right: Value,
) -> Result<Value> {
    if heap.has_classes() && heap.needs_binary_hook(operator, left, right) {
        return Err(Fault::NeedsFallback.into());
    }
    apply_builtin_operator(heap, operator, in_place, left, right)
}

/// Like [`apply_binary`], but ignores special methods.
pub(crate) fn apply_builtin_operator(
    heap: &mut Heap,
    operator: BinaryOperator,
    in_place: bool,
    left: Value,
    right: Value,
) -> Result<Value> {
    use BinaryOperator::{Add, Modulo, Multiply, Or, Power, ShiftLeft, ShiftRight, Subtract};
    if left.is_number() && right.is_number() {
        let has_float = left.kind() == Kind::Float || right.kind() == Kind::Float;
        if !has_float || !(operator.is_bitwise() || matches!(operator, ShiftLeft | ShiftRight)) {
            heap.charge(if operator == Power { 20 } else { 3 })?;
            let result = library::apply_arithmetic(heap, operator, left, right)?;
            let is_bool = operator.is_bitwise() && left.has_tag(Kind::Bool) && right.has_tag(Kind::Bool);
            return Ok(if is_bool { Value::from_bool(result != Value::ZERO) } else { result });
        }
    }
    let is_sequence = |value: Value| matches!(value.kind(), Kind::Str | Kind::Bytes | Kind::List | Kind::Tuple);
    let is_set = |value: Value| matches!(value.kind(), Kind::Set | Kind::FrozenSet);
    let is_view = |value: Value| is_set_like(value) && !is_set(value);
    match (operator, left.kind(), right.kind()) {
        (Add, kind @ Kind::Str, Kind::Str) | (Add, kind @ Kind::Bytes, Kind::Bytes) => {
            heap.concatenate_text(kind, &[left, right])
        }
        (Add, Kind::List, _) if in_place => extend_list(heap, left, right).map(|()| left),
        (Add, kind @ Kind::List, Kind::List) | (Add, kind @ Kind::Tuple, Kind::Tuple) => {
            let parts = [heap.get_item_block(left)?, heap.get_item_block(right)?];
            let concatenation = heap.concatenate_blocks(kind, &parts, 1)?;
            heap.inherit_list_etag(concatenation, &[left, right])
        }
        (Add, Kind::Bytes, _) => Err(exception!(TypeError, "can't concat {} to bytes", heap.get_type_name(right))),
        (Add, _, _) if is_sequence(left) => {
            let (left, right) = (heap.get_type_name(left), heap.get_type_name(right));
            Err(exception!(TypeError, "can only concatenate {left} (not \"{right}\") to {left}"))
        }
        (Multiply, _, _) if is_sequence(left) => repeat_sequence(heap, left, right, in_place),
        (Multiply, _, _) if is_sequence(right) => repeat_sequence(heap, right, left, false),
        (Modulo, Kind::Str | Kind::Bytes, _) => library::format_percent(heap, left, right),
        (Or, Kind::Dict, _) if in_place => update_dict(heap, left, right).map(|()| left),
        (Or, Kind::Dict, Kind::Dict) => {
            let union = heap.copy_table(Kind::Dict, left)?;
            update_dict(heap, union, right).map(|()| union)
        }
        (Or, _, _) if is_type(left) || is_type(right) => {
            Err(unsupported!("a union of types is not a value; use a tuple of types"))
        }
        _ if (operator.is_bitwise() || operator == Subtract) && is_set(left) && is_set(right) => {
            combine_sets(heap, operator, in_place && left.has_tag(Kind::Set), left, &[right])
        }
        _ if (operator.is_bitwise() || operator == Subtract) && (is_view(left) || is_view(right)) => {
            combine_views(heap, operator, left, right)
        }
        _ if let Some(result) = library::extension::apply_binary(heap, operator, left, right)? => Ok(result),
        _ => {
            let (symbol, left, right) =
                (operator.get_symbol(in_place), heap.get_type_name(left), heap.get_type_name(right));
            Err(exception!(TypeError, "unsupported operand type(s) for {symbol}: '{left}' and '{right}'"))
        }
    }
}

fn repeat_sequence(heap: &mut Heap, sequence: Value, count: Value, in_place: bool) -> Result<Value> {
    if count.has_tag(Kind::BigInt) {
        return Err(exception!(OverflowError, "cannot fit 'int' into an index-sized integer"));
    }
    let Some(Number::Int(count)) = heap.get_number(count) else {
        return Err(exception!(
            TypeError,
            "can't multiply sequence by non-int of type '{}'",
            heap.get_type_name(count)
        ));
    };
    let count = count.max(0) as usize;
    if matches!(sequence.kind(), Kind::Str | Kind::Bytes) {
        return heap.repeat_text(sequence, count);
    }
    let items = heap.get_item_block(sequence)?;
    let repeated = heap.concatenate_blocks(sequence.kind(), &[items], count)?;
    if !in_place || sequence.has_tag(Kind::Tuple) {
        return Ok(repeated);
    }
    let storage = heap.get_item_block(repeated)?;
    heap.set_list_storage(sequence, storage.length, storage).map(|()| sequence)
}
