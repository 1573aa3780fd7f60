//! Attribute and method lookup.

use crate::bytecode::ConstantIndex;
use crate::fault::{Result, exception, new_corruption_error};
use crate::heap::Heap;
use crate::module::Module;
use crate::native::NATIVE_PARAMETER_COUNT_MAX;
use crate::registry::{Builtin, Implementation};
use crate::value::{Kind, Value};

/// The method `name` of `receiver`, if that is an instance and the method takes `self`.
#[inline]
pub(super) fn find_instance_method(
    heap: &Heap,
    module: &Module,
    receiver: Value,
    name: ConstantIndex,
) -> Option<&'static Builtin> {
    let owner = Some(module.registry.get_attribute_owner(heap, receiver));
    module.attributes[usize::from(name)]
        .iter()
        .map(|(_, builtin)| *builtin)
        .find(|builtin| builtin.receiver_type == owner)
}

/// The callee of `object.name(..)`, and the receiver to pass before the arguments.
#[inline]
pub(super) fn find_method(
    heap: &mut Heap,
    module: &Module,
    object: Value,
    name: ConstantIndex,
) -> Result<(Value, Option<Value>)> {
    let is_type = object.has_tag(Kind::Builtin);
    let owner = if is_type { object } else { module.registry.get_attribute_owner(heap, object) };
    let attribute = module.attributes[usize::from(name)].iter().find(|(candidate, _)| *candidate == owner);
    let Some((_, Builtin { value, receiver_type, implementation, .. })) = attribute else {
        return Ok((get_special_attribute(heap, module, object, name)?, None));
    };
    match implementation {
        Implementation::Property(_) if is_type && receiver_type.is_some() => {
            Ok((get_special_attribute(heap, module, object, name)?, None))
        }
        Implementation::Property(get_property) => {
            Ok((get_property(heap, &[object; NATIVE_PARAMETER_COUNT_MAX])?, None))
        }
        _ => Ok((*value, (!is_type && receiver_type.is_some()).then_some(object))),
    }
}

pub(super) fn get_attribute(heap: &mut Heap, module: &Module, object: Value, name: ConstantIndex) -> Result<Value> {
    match find_method(heap, module, object, name)? {
        (method, Some(receiver)) => heap.new_object(Kind::BoundMethod, &[method, receiver]),
        (attribute, None) => Ok(attribute),
    }
}

/// `__name__`, or the error for a missing attribute.
#[cold]
fn get_special_attribute(heap: &mut Heap, module: &Module, object: Value, name: ConstantIndex) -> Result<Value> {
    let get_function_name = |index: usize| module.symbols.function_names.get(index).map(String::as_str);
    let qualified_name = match object.kind() {
        Kind::ExceptionClass => Some(heap.get_class_name(object)),
        Kind::Builtin => module.registry.get_builtin(object).map(|builtin| builtin.name),
        Kind::Function => get_function_name(object.to_payload() as usize),
        Kind::Closure => get_function_name(heap.read_fields::<1>(object)?[0].to_usize()),
        _ => None,
    };
    match (heap.get_str(module.constants[usize::from(name)])?, qualified_name) {
        ("__name__", Some(qualified_name)) => {
            let name = qualified_name.rsplit('.').next().ok_or_else(new_corruption_error)?.to_owned();
            heap.new_str(&name)
        }
        (name, _) if crate::omissions::is_omitted_attribute(heap, object, name) => Err(crate::fault::unsupported!(
            "'{}' object has no attribute '{name}' in meshvm",
            heap.get_name_of_type(object).unwrap_or(heap.get_type_name(object))
        )),
        (name, _) => Err(match heap.get_name_of_type(object) {
            Some(type_name) => exception!(AttributeError, "type object '{type_name}' has no attribute '{name}'"),
            None => exception!(AttributeError, "'{}' object has no attribute '{name}'", heap.get_type_name(object)),
        }),
    }
}
