//! `super`, `hash`, and the module `_native`, which only the compiler's library can import.

use super::attributes::store_attribute;
use super::copying::{copy_graph, copy_value};
use super::lookup::Member;
use super::slots::SLOT;
use super::{HASH_FIELD, get_attribute, set_attribute};
use crate::bytecode::BinaryOperator;
use crate::fault::{Fault, Result, exception, new_corruption_error, unsupported};
use crate::heap::Heap;
use crate::limits::NAME_BYTES_MAX;
use crate::native::{Arguments, Native, get_builtin_value};
use crate::objects::{ExceptionClass, is_set_like};
use crate::registry::REGISTRY;
use crate::signature::Signature;
use crate::value::{Kind, Value};

/// The default of a parameter for which `None` is a value.
const MISSING: Value = get_builtin_value("_native.MISSING");

pub(crate) const NATIVES: &[Native] = &[
    Native::new("hash", "obj, /", |heap, &[value, ..]| heap.compute_public_hash(value)),
    Native::new("super", "type, object, /", new_super),
    Native::new("_native.MISSING", "", |_, _| Ok(MISSING)),
    Native::new("_native.refuse", "message, /", |heap, &[message, ..]| Err(unsupported!("{}", heap.get_str(message)?))),
    Native::new("_native.call_none", "*arguments", |_, _| {
        Err(exception!(TypeError, "'NoneType' object is not callable"))
    }),
    Native::new("_native.iterate", "iterable, /", |heap, &[iterable, ..]| heap.get_iterator(iterable)),
    Native::new("_native.drain", "generator, /", |heap, &[generator, ..]| {
        heap.require_drained(&[generator]).map(|()| Value::NONE)
    }),
    Native::new("_native.unwrap", "value, /", |heap, &[value, ..]| Ok(heap.unwrap_instance(value))),
    Native::new("_native.is_object", "value, /", |heap, &[value, ..]| Ok(Value::from_bool(heap.is_object(value)))),
    Native::new("_native.is_method", "member, /", |heap, &[member, ..]| {
        Ok(Value::from_bool(heap.symbols.runtime.is_method(member)))
    }),
    Native::new("_native.SLOT", "", |_, _| Ok(SLOT)),
    Native::new("_native.new_ordered_dict", "", |heap, _| {
        let dict = heap.new_table(Kind::Dict, 0)?;
        heap.mark_ordered(dict).map(|()| dict)
    }),
    Native::new("_native.move_entry", "dict, key, is_last, /", |heap, &[dict, key, is_last, ..]| {
        let is_found = heap.move_entry(dict, key, is_last == Value::TRUE)?;
        if is_found { Ok(Value::NONE) } else { Err(heap.raise(ExceptionClass::KeyError, &[key])) }
    }),
    // Only stored modules before revision 3 of the class runtime call it.
    Native::new("_native.move_to_front", "dict, key, /", |heap, &[dict, key, ..]| {
        let value = heap.remove_dict_item(dict, key)?.ok_or_else(|| heap.raise(ExceptionClass::KeyError, &[key]))?;
        heap.prepend_entry(dict, key, value).map(|()| Value::NONE)
    }),
    Native::new("_native.is_generator", "value, /", |_, &[value, ..]| {
        Ok(Value::from_bool(value.has_tag(Kind::Generator)))
    }),
    Native::new("_native.is_native_iterator", "value, /", |_, &[value, ..]| {
        Ok(Value::from_bool(matches!(value.kind(), Kind::Iterator | Kind::Generator)))
    }),
    Native::new("_native.is_set_like", "value, /", |_, &[value, ..]| Ok(Value::from_bool(is_set_like(value)))),
    Native::new("_native.get_identity_hash", "value, /", |heap, &[value, ..]| {
        Ok(if value.has_tag(Kind::Instance) { heap.read_fields::<2>(value)?[HASH_FIELD] } else { Value::ZERO })
    }),
    Native::new("_native.copy_value", "value, /", |heap, &[value, ..]| copy_value(heap, value)),
    // Stored modules of disk format version 3 call these three.
    Native::new("_native.merge_origins", "target, source, /", |_, _| Ok(Value::NONE)),
    Native::new("_native.merge_operand_origins", "target, operand, /", |_, _| Ok(Value::NONE)),
    Native::new("_native.clear_origins", "container, /", |_, _| Ok(Value::NONE)),
    Native::new("_native.check_identity", "left, right, /", |heap, &[left, right, ..]| {
        crate::library::extension::check_identity(heap, left, right).map(|()| Value::NONE)
    }),
    Native::new("_native.copy_graph", "root, memo, /", |heap, &[root, memo, ..]| copy_graph(heap, root, memo)),
    Native::new("_native.bind_arguments", "function_name, parameter_list, positional, keywords, /", bind_arguments),
    Native::new("_native.find_special", "value, name, /", find_special),
    Native::new("_native.find_own_member", "cls, name, default, /", |heap, &[class, name, default, ..]| {
        let member = class
            .has_tag(Kind::Class)
            .then(|| heap.find_own_member(class, heap.get_str(name)?.as_bytes()))
            .transpose()?;
        Ok(member.flatten().map_or(default, |(_, value)| value))
    }),
    Native::new(
        "_native.new_class",
        "metaclass, name, ancestors, members, builtin_base, /",
        |heap, &[metaclass, name, ancestors, members, builtin_base, ..]| {
            let name = check_name(heap, name)?;
            let length = name.to_span().length;
            if length > NAME_BYTES_MAX {
                return Err(unsupported!("the name of a class has {length} bytes, and the limit is {NAME_BYTES_MAX}"));
            }
            heap.new_object(
                Kind::Class,
                &[metaclass, heap.choose_identity_hash(), name, ancestors, members, builtin_base],
            )
        },
    ),
    Native::new("_native.get_builtin_base", "cls, /", |heap, &[class, ..]| {
        Ok(if class.has_tag(Kind::Class) { heap.read_class(class)?.builtin_base } else { class })
    }),
    Native::new("_native.new_instance", "cls, wrapped=, /", |heap, &[class, wrapped, ..]| {
        heap.new_instance(class, wrapped.to_option())
    }),
    Native::new("_native.new_exception", "cls, arguments, /", |heap, &[class, arguments, ..]| {
        let arguments = heap.collect_items(arguments)?;
        heap.new_exception(class, &arguments)
    }),
    Native::new("_native.new_function_attributes", "attributes=, /", |heap, &[attributes, ..]| {
        heap.new_object(Kind::FunctionAttributes, &[attributes])
    }),
    Native::new("_native.bind_method", "function, receiver, /", |heap, &[function, receiver, ..]| {
        heap.new_object(Kind::BoundMethod, &[function, receiver])
    }),
    Native::new("_native.get_attributes", "value, /", |heap, &[value, ..]| {
        Ok(heap.open_attributes(value)?.unwrap_or(Value::NONE))
    }),
    Native::new("_native.get_attribute", "object, name, default=, /", |heap, &[object, name, default, ..]| {
        get_attribute(heap, object, check_name(heap, name)?).or_else(|fault| match *fault {
            Fault::Exception { class: ExceptionClass::AttributeError, .. } if default != Value::UNBOUND => Ok(default),
            _ => Err(fault),
        })
    }),
    Native::new("_native.find_unchecked_owner", "value, name, /", |heap, &[value, name, ..]| {
        if !crate::objects::is_type(value) {
            return Ok(Value::NONE);
        }
        let name = check_name(heap, name)?;
        Ok(heap.find_unchecked_owner(value, name)?.unwrap_or(Value::NONE))
    }),
    Native::new("_native.read_attributes", "object, names, /", |heap, &[object, names, ..]| {
        let mut values = heap.collect_items(names)?;
        for value in &mut values {
            let result = get_attribute(heap, object, *value);
            *value = heap.resolve_tail_call(result)?;
        }
        heap.new_tuple(&values)
    }),
    Native::new("_native.set_attribute", "object, name, value=, /", |heap, &[object, name, value, ..]| {
        set_attribute(heap, object, check_name(heap, name)?, value.to_option()).map(|()| Value::NONE)
    }),
    Native::new("_native.store_attribute", "object, name, value=, /", |heap, &[object, name, value, ..]| {
        store_attribute(heap, object, check_name(heap, name)?, value.to_option()).map(|()| Value::NONE)
    }),
    Native::new(
        "_native.apply_builtin_operator",
        "operator, in_place, left, right, /",
        |heap, &[operator, in_place, left, right, ..]| {
            use BinaryOperator::*;
            let operators =
                [Add, Subtract, Multiply, Divide, FloorDivide, Modulo, Power, ShiftLeft, ShiftRight, And, Or, Xor];
            let operator = operators.get(operator.to_usize()).ok_or_else(new_corruption_error)?;
            crate::operators::apply_builtin_operator(heap, *operator, in_place == Value::TRUE, left, right)
        },
    ),
];

fn check_name(heap: &Heap, name: Value) -> Result<Value> {
    let text = Some(heap.unwrap_instance(name)).filter(|text| text.has_tag(Kind::Str));
    text.ok_or_else(|| exception!(TypeError, "attribute name must be string, not '{}'", heap.get_type_name(name)))
}

fn new_super(heap: &mut Heap, &[class, receiver, ..]: &Arguments) -> Result<Value> {
    let is_subclass = receiver.has_tag(Kind::Class) && heap.inherits_from(receiver, class)?;
    if !is_subclass && !heap.inherits_from(REGISTRY.get_type(heap, receiver), class)? {
        return Err(exception!(TypeError, "super(type, obj): obj must be an instance or subtype of type"));
    }
    heap.new_object(Kind::Super, &[class, receiver])
}

/// What the class of `value` defines as `name`, or `None`.
fn find_special(heap: &mut Heap, &[value, name, ..]: &Arguments) -> Result<Value> {
    let member = heap.get_object_class(value).map_or(Ok(None), |class| heap.find_member(class, Value::NONE, name))?;
    let Some(Member::Defined(method)) = member else { return Ok(Value::NONE) };
    // `__iter__ = None` disables the operation, together with its fallbacks.
    if method == Value::NONE && heap.get_bytes(name)?.starts_with(b"__") {
        return Ok(get_builtin_value("_native.call_none"));
    }
    heap.check_special_method(method)
}

/// The value, or `MISSING`, of each parameter of a generated method. `parameter_list` is as for a `Native`, without `self`.
fn bind_arguments(
    heap: &mut Heap,
    &[function_name, parameter_list, positional, keywords, ..]: &Arguments,
) -> Result<Value> {
    heap.charge(40 + 2 * heap.get_str(parameter_list)?.len())?;
    let signature =
        Signature::parse(heap.get_str(function_name)?, &format!("<self>, {}", heap.get_str(parameter_list)?));
    let positional = [vec![Value::NONE], heap.collect_items(positional)?].concat();
    let (keywords, mut slots) = (heap.collect_entries(keywords)?, vec![Value::UNBOUND; signature.get_slot_count()]);
    signature.bind(heap, &positional, &keywords, &mut slots)?;
    heap.new_tuple(&slots[1..].iter().map(|slot| slot.to_option().unwrap_or(MISSING)).collect::<Vec<_>>())
}
