//! The properties that every type has: name, truth value and length.

use super::Number;
use crate::classes::Hook;
use crate::fault::{Result, exception, new_overflow_error};
use crate::heap::Heap;
use crate::value::{Kind, Value};

/// The name of the Python type, which is also the prefix of its methods.
pub(crate) fn get_kind_name(kind: Kind) -> &'static str {
    match kind {
        Kind::None => "NoneType",
        Kind::Bool => "bool",
        Kind::Int | Kind::BigInt => "int",
        Kind::Float => "float",
        Kind::Str => "str",
        Kind::Bytes => "bytes",
        Kind::Tuple => "tuple",
        Kind::List => "list",
        Kind::Dict => "dict",
        Kind::Set => "set",
        Kind::FrozenSet => "frozenset",
        Kind::DictKeys => "dict_keys",
        Kind::DictValues => "dict_values",
        Kind::DictItems => "dict_items",
        Kind::Range => "range",
        Kind::Builtin | Kind::BoundMethod => "builtin_function_or_method",
        Kind::ExceptionClass | Kind::Class => "type",
        Kind::NotImplemented => "NotImplementedType",
        Kind::Super => "super",
        Kind::Function | Kind::Closure => "function",
        Kind::Exception => "BaseException",
        Kind::Generator => "generator",
        Kind::Iterator => "iterator",
        Kind::Cell | Kind::FunctionAttributes => "cell",
        Kind::Extension | Kind::Instance => "object",
        Kind::Unbound
        | Kind::Document
        | Kind::HashIndex
        | Kind::RecordSource
        | Kind::ETag
        | Kind::Storage
        | Kind::PackedValues => "unbound",
    }
}

/// Whether `value` supports the set operators and comparisons.
pub(crate) fn is_set_like(value: Value) -> bool {
    matches!(value.kind(), Kind::Set | Kind::FrozenSet | Kind::DictKeys | Kind::DictItems)
}

/// Whether `value` is a type or a class.
pub(crate) fn is_type(value: Value) -> bool {
    matches!(value.kind(), Kind::ExceptionClass | Kind::Class) || crate::registry::get_type_value_name(value).is_some()
}

impl Heap {
    /// `type(value).__name__`.
    pub(crate) fn get_type_name(&self, value: Value) -> &str {
        match value.kind() {
            Kind::Exception => self.get_class_name(self.try_read_fields(value).map_or(value, |[class]| class)),
            _ if self.is_object(value) => self.get_class_name(crate::registry::REGISTRY.get_type(self, value)),
            Kind::Builtin if crate::registry::get_type_value_name(value).is_some() => "type",
            Kind::Extension => {
                self.try_read_fields(value).and_then(|[class]| self.get_name_of_type(class)).unwrap_or("object")
            }
            kind => get_kind_name(kind),
        }
    }

    /// The name of a type or exception class, whose `repr` is `<class 'name'>`.
    pub(crate) fn get_name_of_type(&self, value: Value) -> Option<&str> {
        match value.kind() {
            Kind::ExceptionClass | Kind::Class => Some(self.get_class_name(value)),
            _ => crate::registry::get_type_value_name(value),
        }
    }

    /// `bool(value)`. An omitted argument is false.
    pub(crate) fn is_truthy(&self, value: Value) -> Result<bool> {
        Ok(match value.kind() {
            Kind::Unbound | Kind::None => false,
            Kind::Bool => value != Value::FALSE,
            Kind::Int => value != Value::ZERO,
            Kind::Float => self.get_number(value).is_some_and(|number| Number::to_float(number) != 0.0),
            Kind::Str | Kind::Bytes => value.to_span().length != 0,
            Kind::Range => self.get_range(value)?.get_length() != 0,
            Kind::Extension => crate::library::extension::is_truthy(self, value)?,
            _ if self.is_object(value) => self.is_object_truthy(value)?,
            _ => self.get_container_length(value)? != Some(0),
        })
    }

    /// `len(value)`.
    pub(crate) fn get_length(&self, value: Value) -> Result<i64> {
        let length = match value.kind() {
            Kind::Str | Kind::Bytes => Some(self.get_text_length(value)?),
            Kind::Range => return self.get_range(value)?.get_length().try_into().map_err(|_| new_overflow_error()),
            _ if self.find_special(value, "__len__")?.is_some() => {
                return self.get_int(self.call_hook(Hook::Length, &[value])?);
            }
            Kind::Instance if self.unwrap_instance(value) != value => {
                return self.get_length(self.unwrap_instance(value));
            }
            _ => self.get_container_length(value)?,
        };
        let length = length.map(|length| length as i64);
        length.ok_or_else(|| exception!(TypeError, "object of type '{}' has no len()", self.get_type_name(value)))
    }

    pub(super) fn get_container_length(&self, value: Value) -> Result<Option<usize>> {
        Ok(match value.kind() {
            Kind::Tuple => Some(value.to_block().length),
            Kind::List => Some(self.read_fields::<1>(value)?[0].to_usize()),
            Kind::Dict | Kind::Set | Kind::FrozenSet | Kind::DictKeys | Kind::DictValues | Kind::DictItems => {
                Some(self.get_dict_length(value)?)
            }
            _ => None,
        })
    }
}
