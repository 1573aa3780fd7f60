//! The classes that a program defines, and their instances.
//!
//! A class is the block `[metaclass, hash, name, ancestors, members, builtin base]`. `ancestors` is the tuple of the
//! classes after it in the method resolution order, and `members` is a list of alternating names and values.
//!
//! An instance is `[class, hash, attributes]`, where `attributes` is a dict. If the class derives from a builtin type
//! such as `dict` or `str`, a value of that type follows. An instance of an exception class is an ordinary exception.
//! Either can have a further field for its slots; see `slots.rs`.
//!
//! An *object* is a value whose type is such a class. The VM decides when an operation on one needs a special method.
//! The rules for calling these are Python code in the compiler's library, the *class runtime*.

mod attributes;
mod callback;
mod copying;
mod lookup;
mod natives;
mod protocols;
mod runtime;
mod shortcuts;
mod slots;

pub(crate) use attributes::{find_attribute, get_attribute, set_attribute};
pub(crate) use callback::{Call, Replies};
pub(crate) use lookup::MemberCache;
pub(crate) use natives::NATIVES;
pub(crate) use protocols::{SubscriptOperation, apply_subscript, involves_object};
pub(crate) use runtime::{Hook, Runtime};

use crate::fault::Result;
use crate::heap::Heap;
use crate::limits::NAME_BYTES_MAX;
use crate::native::get_builtin_value;
use crate::value::{Kind, Value};

const OBJECT_TYPE: Value = get_builtin_value("object");
const HASH_FIELD: usize = 1;
const INSTANCE_ATTRIBUTES_FIELD: usize = 2;
const ATTRIBUTE_CAPACITY: usize = 4;

/// The fields of a class after its metaclass and its hash.
#[derive(Clone, Copy)]
struct Class {
    name: Value,
    ancestors: Value,
    members: Value,
    builtin_base: Value,
}

impl Heap {
    /// Whether the module has the class runtime. Without it there are no objects.
    #[inline]
    pub(crate) fn has_classes(&self) -> bool {
        self.symbols.runtime.is_linked()
    }

    #[inline]
    pub(crate) fn is_object(&self, value: Value) -> bool {
        self.get_object_class(value).is_some()
    }

    #[inline]
    fn get_object_class(&self, value: Value) -> Option<Value> {
        let [class] = matches!(value.kind(), Kind::Instance | Kind::Class | Kind::Exception)
            .then(|| self.try_read_fields(value))??;
        class.has_tag(Kind::Class).then_some(class)
    }

    fn read_class(&self, class: Value) -> Result<Class> {
        let [_, _, name, ancestors, members, builtin_base] = self.read_fields(class)?;
        Ok(Class { name, ancestors, members, builtin_base })
    }

    /// `class.__name__`, for a value of `Kind::Class`. This is not charged, so it truncates a name beyond the limit, which
    /// a state of an earlier release may hold.
    pub(crate) fn get_defined_class_name(&self, class: Value) -> &str {
        let name = self.read_class(class).and_then(|class| self.get_bytes(class.name)).unwrap_or(b"object");
        name[..name.len().min(NAME_BYTES_MAX)].utf8_chunks().next().map_or("", |chunk| chunk.valid())
    }

    /// The value of the builtin type from which the class of `value` derives, or else `value` itself.
    #[inline]
    pub(crate) fn unwrap_instance(&self, value: Value) -> Value {
        let fields =
            (value.has_tag(Kind::Instance) && value.to_block().length >= 4).then(|| self.try_read_fields(value));
        fields
            .flatten()
            .and_then(|[_, _, _, wrapped]| wrapped.to_option())
            .filter(|wrapped| !self.is_object(*wrapped))
            .unwrap_or(value)
    }

    /// A hash for a new class or instance. It need not be unique, only the same in every run.
    fn choose_identity_hash(&self) -> Value {
        Value::from_usize(self.words.len())
    }

    pub(crate) fn new_instance(&mut self, class: Value, wrapped: Option<Value>) -> Result<Value> {
        // An instance of a builtin type's subclass rarely has attributes.
        let capacity = if wrapped.is_some() { 0 } else { ATTRIBUTE_CAPACITY };
        let fields =
            [class, self.choose_identity_hash(), self.new_table(Kind::Dict, capacity)?, wrapped.unwrap_or(Value::NONE)];
        self.new_object_with_slots(Kind::Instance, &fields[..3 + usize::from(wrapped.is_some())])
    }

    /// Whether a class, an instance, or the receiver of `super()` derives from a builtin type other than `object`.
    pub(crate) fn has_builtin_base(&self, value: Value) -> bool {
        let value =
            self.try_read_fields(value).filter(|_| value.has_tag(Kind::Super)).map_or(value, |[_, receiver]| receiver);
        let class = if value.has_tag(Kind::Class) { Some(value) } else { self.get_object_class(value) };
        class.and_then(|class| self.read_class(class).ok()).is_none_or(|class| class.builtin_base != OBJECT_TYPE)
    }

    /// Whether `class` is a `TypedDict` or a `Protocol`.
    pub(crate) fn refuses_instance_checks(&self, class: Value) -> Result<bool> {
        Ok(class.has_tag(Kind::Class)
            && self.find_defined_member(class, "_refuses_instance_checks")? == Some(Value::TRUE))
    }

    /// The `__init__` of `class`, if calling the class only passes a new instance to that.
    pub(crate) fn find_plain_initializer(&self, class: Value) -> Result<Option<Value>> {
        let is_plain = self.read_class(class)?.builtin_base == OBJECT_TYPE
            && self.find_defined_member(class, "__new__")?.is_none()
            && self.find_defined_member(class, "<abstract>")?.is_none_or(|names| names == Value::NONE);
        if is_plain { self.find_defined_member(class, "__init__") } else { Ok(None) }
    }
}
