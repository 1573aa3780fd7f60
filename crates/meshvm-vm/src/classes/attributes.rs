//! Reading, assigning and deleting the attributes of any value, in a module with the class runtime.

use super::lookup::Member;
use super::slots::SLOT;
use super::{Call, Hook, INSTANCE_ATTRIBUTES_FIELD};
use crate::fault::{Fault, Result, exception, new_corruption_error, unsupported};
use crate::heap::Heap;
use crate::module::QualifiedName;
use crate::native::NATIVE_PARAMETER_COUNT_MAX;
use crate::objects::{ExceptionClass, is_type};
use crate::omissions::new_missing_attribute_error;
use crate::registry::{CHILD_ERROR_ATTRIBUTES, Implementation, REGISTRY};
use crate::value::{Kind, Value};

/// An attribute, and the receiver that it is bound to if it is a method.
type Binding = (Value, Option<Value>);

const EXCEPTION_ARGUMENTS_FIELD: usize = 1;
const EXCEPTION_ATTRIBUTES_FIELD: usize = 3;

impl Heap {
    /// The heap offset of the word that holds the `__dict__` of `object`, or `None` until that is needed.
    #[inline]
    fn locate_attributes(&self, object: Value) -> Option<usize> {
        let block = object.to_block();
        match object.kind() {
            Kind::Instance => Some(block.offset + INSTANCE_ATTRIBUTES_FIELD),
            Kind::Exception if block.length > EXCEPTION_ATTRIBUTES_FIELD => {
                Some(block.offset + EXCEPTION_ATTRIBUTES_FIELD)
            }
            Kind::Closure => Some(
                self.read(block).ok()?.last().filter(|last| last.has_tag(Kind::FunctionAttributes))?.to_block().offset,
            ),
            _ => None,
        }
    }

    /// `object.__dict__.get(name)`.
    #[inline]
    pub(crate) fn find_own_attribute(&mut self, object: Value, name: Value) -> Result<Option<Value>> {
        match self.locate_attributes(object).map(|offset| self.load(offset)).transpose()? {
            Some(attributes) if attributes.has_tag(Kind::Dict) => self.get_dict_item(attributes, name),
            _ => Ok(None),
        }
    }

    /// `object.__dict__`, if it can have one.
    #[inline]
    pub(crate) fn open_attributes(&mut self, object: Value) -> Result<Option<Value>> {
        let Some(offset) = self.locate_attributes(object) else { return Ok(None) };
        if !self.load(offset)?.has_tag(Kind::Dict) {
            let attributes = self.new_table(Kind::Dict, 0)?;
            self.store(offset, attributes)?;
        }
        self.load(offset).map(Some)
    }

    /// The module and the `__qualname__` of `class`, as its `repr` shows them.
    pub(crate) fn format_class_path(&self, class: Value) -> Result<String> {
        let read_text = |name| self.get_str(self.find_defined_member(class, name)?.unwrap_or(Value::EMPTY_STR));
        Ok(format!("{}.{}", read_text("__module__")?, read_text("<qualname>")?)
            .trim_start_matches("builtins.")
            .to_owned())
    }
}

/// `object.name`. Fails with a tail call if that needs a descriptor or `__getattr__`.
pub(crate) fn get_attribute(heap: &mut Heap, object: Value, name: Value) -> Result<Value> {
    match find_attribute(heap, object, name)? {
        (method, Some(receiver)) => heap.new_object(Kind::BoundMethod, &[method, receiver]),
        (attribute, None) => Ok(attribute),
    }
}

/// Like [`get_attribute`], without creating a bound method.
pub(crate) fn find_attribute(heap: &mut Heap, object: Value, name: Value) -> Result<Binding> {
    heap.charge(2)?;
    let outcome = match object.kind() {
        Kind::Instance => find_instance_attribute(heap, object, name),
        Kind::Super => find_inherited_attribute(heap, object, name),
        _ if is_type(object) => find_class_attribute(heap, object, name),
        _ => find_instance_attribute(heap, object, name),
    };
    if let Ok(Some(binding)) = outcome {
        return Ok(binding);
    }
    Err(match (outcome.map_err(|fault| *fault), heap.find_special(object, "__getattr__")?) {
        (Ok(_), Some(method)) => Call::new(method, &[object, name]).into_tail_call(),
        (Ok(_), None) => new_missing_attribute_error(heap, object, heap.get_str(name)?),
        (Err(Fault::TailCall(Call { callee, arguments })), Some(_)) => {
            let arguments = heap.new_tuple(&arguments)?;
            heap.build_hook_call(Hook::GetWithFallback, &[object, name, callee, arguments]).into_tail_call()
        }
        (Err(fault), _) => fault.into(),
    })
}

#[inline]
fn find_instance_attribute(heap: &mut Heap, object: Value, name: Value) -> Result<Option<Binding>> {
    let class = REGISTRY.get_type(heap, object);
    let member = heap.find_member(class, Value::NONE, name)?;
    let is_data_descriptor = match member {
        Some(Member::Defined(SLOT)) => true,
        Some(Member::Defined(value)) if value.has_tag(Kind::Instance) => {
            heap.find_special(value, "__get__")?.is_some() && heap.has_any_special(value, &["__set__", "__delete__"])?
        }
        _ => false,
    };
    if !is_data_descriptor && let Some(value) = heap.find_own_attribute(object, name)? {
        return Ok(Some((value, None)));
    }
    match member {
        Some(member) => bind_member(heap, member, name, Some(object), class),
        None => Ok(compute_intrinsic_attribute(heap, object, name)?.map(|value| (value, None))),
    }
}

fn find_class_attribute(heap: &mut Heap, class: Value, name: Value) -> Result<Option<Binding>> {
    match heap.find_member(class, Value::NONE, name)? {
        None | Some(Member::Defined(SLOT)) => {}
        Some(member) => return bind_member(heap, member, name, None, class),
    }
    if let Some(value) = compute_class_attribute(heap, class, name)? {
        return Ok(Some((value, None)));
    }
    match heap.find_slot_owner(class, name)?.zip(heap.symbols.runtime.slot_descriptor_getter) {
        Some((owner, getter)) => Err(Call::new(getter, &[owner, name]).into_tail_call()),
        None => find_instance_attribute(heap, class, name),
    }
}

fn find_inherited_attribute(heap: &mut Heap, proxy: Value, name: Value) -> Result<Option<Binding>> {
    let [start, receiver] = heap.read_fields(proxy)?;
    let is_class_method = receiver.has_tag(Kind::Class) && heap.inherits_from(receiver, start)?;
    let (instance, class) =
        if is_class_method { (None, receiver) } else { (Some(receiver), REGISTRY.get_type(heap, receiver)) };
    heap.find_member(class, start, name)?.map_or(Ok(None), |member| bind_member(heap, member, name, instance, class))
}

/// Applies the descriptor protocol to a member of `class` that is read from `instance`, or else from the class.
#[inline]
fn bind_member(
    heap: &mut Heap,
    member: Member,
    name: Value,
    instance: Option<Value>,
    class: Value,
) -> Result<Option<Binding>> {
    let function = match member {
        Member::Defined(SLOT) => {
            let value = instance.map_or(Ok(None), |instance| heap.find_slot(instance, name))?;
            return Ok(value.map(|value| (value, None)));
        }
        Member::Builtin(native) if native.has_tag(Kind::Builtin) => return bind_native(heap, native, instance, class),
        Member::Defined(value) if !heap.symbols.runtime.is_method(value) => {
            return match heap.find_special(value, "__get__")? {
                Some(method) => {
                    Err(Call::new(method, &[value, instance.unwrap_or(Value::NONE), class]).into_tail_call())
                }
                None => Ok(Some((value, None))),
            };
        }
        Member::Builtin(function) | Member::Defined(function) => function,
    };
    Ok(Some((function, if heap.get_bytes(name)? == b"__new__" { None } else { instance })))
}

fn bind_native(heap: &mut Heap, native: Value, instance: Option<Value>, class: Value) -> Result<Option<Binding>> {
    let builtin = REGISTRY.get_builtin(native).ok_or_else(new_corruption_error)?;
    let receiver = instance.map(|instance| heap.unwrap_instance(instance));
    match (builtin.implementation, builtin.receiver_type, receiver) {
        (Implementation::Property(_), Some(_), None) => {
            Err(unsupported!("{} can only be read from an instance", builtin.name))
        }
        (Implementation::Property(get), ..) => {
            Ok(Some((get(heap, &[receiver.unwrap_or(class); NATIVE_PARAMETER_COUNT_MAX])?, None)))
        }
        (_, None, _) if class.has_tag(Kind::Class) || class == crate::native::get_builtin_value("bool") => {
            Err(unsupported!("{}() cannot be called on a subclass", builtin.name))
        }
        (_, receiver_type, _) => Ok(Some((native, receiver_type.and(receiver)))),
    }
}

#[cold]
fn compute_class_attribute(heap: &mut Heap, class: Value, name: Value) -> Result<Option<Value>> {
    let is_defined = class.has_tag(Kind::Class);
    let order: Vec<_> = heap.iterate_resolution_order(class)?.collect();
    Ok(match heap.get_bytes(name)? {
        b"__mro__" => Some(heap.new_tuple(&order)?),
        b"__name__" if is_defined => Some(heap.read_class(class)?.name),
        b"__qualname__" if is_defined => heap.find_defined_member(class, "<qualname>")?,
        b"__bases__" if is_defined => heap.find_defined_member(class, "<bases>")?,
        b"__bases__" => Some(heap.new_tuple(&order[1..order.len().min(2)])?),
        b"__dict__" if is_defined => {
            let namespace = heap.new_table(Kind::Dict, 0)?;
            for &[key, value] in heap.collect_items(heap.read_class(class)?.members)?.as_chunks().0 {
                if !heap.get_bytes(key)?.starts_with(b"<") && value != SLOT {
                    heap.set_dict_item(namespace, key, value)?;
                }
            }
            Some(namespace)
        }
        _ => None,
    })
}

/// The attributes that no dict holds.
#[cold]
fn compute_intrinsic_attribute(heap: &mut Heap, object: Value, name: Value) -> Result<Option<Value>> {
    let class = REGISTRY.get_type(heap, object);
    Ok(match (heap.get_bytes(name)?, object.kind()) {
        (b"__class__", _) => Some(class),
        (b"__dict__", _) if heap.find_special(object, "<slots>")?.is_none_or(|slots| slots == Value::NONE) => {
            heap.open_attributes(object)?
        }
        (b"__cause__", Kind::Exception) | (b"__doc__", Kind::Function | Kind::Closure) => Some(Value::NONE),
        (b"value", Kind::Exception) if heap.is_subclass(class, ExceptionClass::StopIteration.to_value())? => {
            Some(heap.read(heap.get_exception_parts(object)?.1.to_block())?.first().copied().unwrap_or(Value::NONE))
        }
        (text, Kind::Exception)
            if let Some(index) = CHILD_ERROR_ATTRIBUTES.iter().position(|name| name.as_bytes() == text)
                && heap.is_subclass(class, ExceptionClass::ChildError.to_value())? =>
        {
            heap.read(heap.get_exception_parts(object)?.1.to_block())?.get(index).copied()
        }
        (text, Kind::BoundMethod) => match (text, heap.read_fields(object)?) {
            (b"__func__", [value, _]) | (b"__self__", [_, value]) => Some(value),
            (_, [function, _]) if function.has_tag(Kind::BoundMethod) => None,
            (_, [function, _]) => Some(get_attribute(heap, function, name)?),
        },
        (text, _) => {
            match heap.find_qualified_name(object).and_then(|name| QualifiedName::parse(name).select_part(text)) {
                Some(part) => Some(heap.new_str(&part)?),
                None => None,
            }
        }
    })
}

/// `object.name = value`, or `del object.name` if `value` is `None`. Fails with a tail call if that needs a descriptor,
/// `__setattr__` or `__delattr__`.
pub(crate) fn set_attribute(heap: &mut Heap, object: Value, name: Value, value: Option<Value>) -> Result<()> {
    match value {
        Some(value) if let Some(method) = heap.find_special(object, "__setattr__")? => {
            Err(Call::new(method, &[object, name, value]).into_tail_call())
        }
        None if let Some(method) = heap.find_special(object, "__delattr__")? => {
            Err(Call::new(method, &[object, name]).into_tail_call())
        }
        _ => store_attribute(heap, object, name, value),
    }
}

/// What `object.__setattr__` and `object.__delattr__` do.
pub(super) fn store_attribute(heap: &mut Heap, object: Value, name: Value, value: Option<Value>) -> Result<()> {
    heap.charge(4)?;
    let member = heap.find_member(REGISTRY.get_type(heap, object), Value::NONE, name)?;
    if let Some(Member::Defined(descriptor)) = member
        && heap.has_any_special(descriptor, &["__set__", "__delete__"])?
    {
        let method_name = if value.is_some() { "__set__" } else { "__delete__" };
        let callee =
            heap.find_special(descriptor, method_name)?.ok_or_else(|| exception!(AttributeError, "{method_name}"))?;
        return Err(
            Call { callee, arguments: [descriptor, object].into_iter().chain(value).collect() }.into_tail_call()
        );
    }
    match (heap.get_bytes(name)?, object.kind(), value.map(|value| heap.unwrap_instance(value))) {
        (b"__dict__", Kind::Instance, Some(dict)) if dict.has_tag(Kind::Dict) => {
            return heap.store_field(object, INSTANCE_ATTRIBUTES_FIELD, dict);
        }
        (b"args", Kind::Exception, Some(arguments)) if arguments.has_tag(Kind::Tuple) => {
            return heap.store_field(object, EXCEPTION_ARGUMENTS_FIELD, arguments);
        }
        (b"__cause__", Kind::Exception, Some(cause)) if !matches!(cause.kind(), Kind::Exception | Kind::None) => {
            return Err(exception!(TypeError, "exception cause must be None or derive from BaseException"));
        }
        (b"__class__" | b"__dict__", ..)
        | (b"args", Kind::Exception, _)
        | (b"__name__" | b"__qualname__" | b"__bases__", Kind::Class, _) => {
            return Err(unsupported!("the attribute '{}' cannot be changed in this way", heap.get_str(name)?));
        }
        (_, Kind::Class, _) => return store_member(heap, object, name, value),
        _ => {}
    }
    let slots = heap.find_special(object, "<slots>")?.filter(|slots| *slots != Value::NONE);
    let is_allowed = slots.map_or(Ok(true), |slots| heap.contains(slots, name))?;
    let is_separate = matches!(member, Some(Member::Defined(SLOT)));
    let attributes = if is_separate { heap.open_slots(object)? } else { heap.open_attributes(object)? };
    match (attributes.filter(|_| is_allowed), value) {
        (Some(attributes), Some(value)) => heap.set_dict_item(attributes, name, value),
        (Some(attributes), None) if heap.remove_dict_item(attributes, name)?.is_some() => Ok(()),
        (None, _) if matches!(object.kind(), Kind::Function | Kind::Closure | Kind::ExceptionClass) => {
            Err(unsupported!(
                "cannot set '{}': a lambda, a method without a decorator and an empty exception class take no attributes",
                heap.get_str(name)?
            ))
        }
        _ => Err(match (heap.get_name_of_type(object), heap.get_str(name)?) {
            (Some(type_name), name) => {
                exception!(TypeError, "cannot set '{name}' attribute of immutable type '{type_name}'")
            }
            (None, name) => {
                exception!(AttributeError, "'{}' object has no attribute '{name}'", heap.get_type_name(object))
            }
        }),
    }
}

fn store_member(heap: &mut Heap, class: Value, name: Value, value: Option<Value>) -> Result<()> {
    if value != Some(SLOT) && heap.find_slot_owner(class, name)?.is_some() {
        return Err(unsupported!("the slot '{}' cannot be replaced or deleted in its class", heap.get_str(name)?));
    }
    heap.members.invalidate();
    let members = heap.read_class(class)?.members;
    match (heap.find_own_member(class, heap.get_bytes(name)?)?, value) {
        (Some((index, _)), Some(value)) => heap.replace_items(members, index + 1..index + 2, &[value]),
        (Some((index, _)), None) => heap.replace_items(members, index..index + 2, &[]),
        (None, Some(value)) => [name, value].into_iter().try_for_each(|item| heap.append_item(members, item)),
        (None, None) => Err(new_missing_attribute_error(heap, class, heap.get_str(name)?)),
    }
}
