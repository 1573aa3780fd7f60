//! The lookup of the native attributes and methods of builtin types. `classes` finds all others.

use crate::bytecode::ConstantIndex;
use crate::classes::find_attribute;
use crate::fault::Result;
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
    if heap.is_object(object) {
        return find_attribute(heap, object, module.constants[usize::from(name)]);
    }
    let is_type = object.has_tag(Kind::Builtin);
    let owner = if is_type { object } else { module.registry.get_attribute_owner(heap, object) };
    let attribute = module.attributes[usize::from(name)].iter().find(|(candidate, _)| *candidate == owner);
    let Some((_, Builtin { value, receiver_type, implementation, .. })) = attribute else {
        return find_attribute(heap, object, module.constants[usize::from(name)]);
    };
    match implementation {
        Implementation::Property(_) if is_type && receiver_type.is_some() => {
            find_attribute(heap, object, module.constants[usize::from(name)])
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
