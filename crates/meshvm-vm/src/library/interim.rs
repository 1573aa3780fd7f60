//! The subset of subscripting and multiplication that the library needs, until the interpreter's operators land.

use crate::bytecode::BinaryOperator;
use crate::fault::{Result, unsupported};
use crate::heap::Heap;
use crate::objects::ExceptionClass;
use crate::value::{Kind, Value};

pub(super) fn get_item(heap: &mut Heap, container: Value, key: Value) -> Result<Value> {
    if !container.has_tag(Kind::Dict) {
        return Err(unsupported!("a format field can only subscript a dict"));
    }
    heap.get_dict_item(container, key)?.ok_or_else(|| heap.raise(ExceptionClass::KeyError, &[key]))
}

pub(super) fn apply_binary(heap: &mut Heap, operator: BinaryOperator, left: Value, right: Value) -> Result<Value> {
    let operands = heap.get_number(left).zip(heap.get_number(right));
    let (left, right) = operands.ok_or_else(|| unsupported!("math.prod takes only numbers"))?;
    heap.new_number(super::apply_arithmetic(operator, left, right)?)
}
