//! What CPython 3.11 has and this VM lacks. Using it must end the program with `UnsupportedError`: a `TypeError` or an
//! `AttributeError` could be caught, and the program would then give another answer than under CPython.

use crate::fault::{Fault, exception, unsupported};
use crate::heap::Heap;
use crate::native::get_builtin_value;
use crate::objects::ExceptionClass;
use crate::registry::{Builtin, get_attributes, get_type_value_name};
use crate::signature::Keywords;
use crate::value::{Kind, Value};

/// The prefix of the names of some builtins, their last parameter, and whether it can be positional.
const PARAMETERS: &[(&str, &str, bool)] = &[("decimal.Decimal", "context", true), ("print", "file", false)];

const EXCEPTION_ATTRIBUTES: &[(ExceptionClass, &str)] = &[
    (ExceptionClass::BaseException, "add_note args with_traceback"),
    (ExceptionClass::AttributeError, "name obj"),
    (ExceptionClass::ImportError, "msg name path"),
    (ExceptionClass::JsonDecodeError, "colno doc lineno msg pos"),
    (ExceptionClass::NameError, "name"),
    (ExceptionClass::OSError, "characters_written errno filename filename2 strerror"),
    (ExceptionClass::RegexError, "colno lineno msg pattern pos"),
    (ExceptionClass::StopIteration, "value"),
    (ExceptionClass::SyntaxError, "end_lineno end_offset filename lineno msg offset print_file_and_line text"),
    (ExceptionClass::SystemExit, "code"),
    (ExceptionClass::UnicodeError, "encoding end object reason start"),
];

const EXCEPTIONS_WITH_KEYWORDS: [ExceptionClass; 5] = {
    use ExceptionClass::*;
    [AttributeError, ImportError, JsonDecodeError, NameError, RegexError]
};

fn is_derived_from(heap: &Heap, class: Value, base: ExceptionClass) -> bool {
    heap.is_subclass(class, base.to_value()).unwrap_or(true)
}

/// The special attributes of every class or instance in CPython that the class runtime lacks.
const OBJECT_ATTRIBUTES: &str = "__abstractmethods__ __annotations__ __base__ __dataclass_fields__ __dataclass_params__ \
    __dir__ __getattribute__ __getstate__ __reduce__ __reduce_ex__ __sizeof__ __subclasses__ __subclasshook__ __weakref__";
/// The special attributes that the class runtime gives to every builtin type that has them in CPython.
const COMPLETE_SPECIAL_ATTRIBUTES: &str = "__contains__ __delitem__ __dict__ __enter__ __exit__ __getitem__ \
    __isabstractmethod__ __iter__ __len__ __match_args__ __missing__ __next__ __post_init__ __setitem__ __wrapped__";

/// The error for reading the attribute `name`, which `object` does not have.
#[cold]
pub(crate) fn new_missing_attribute_error(heap: &Heap, object: Value, name: &str) -> Box<Fault> {
    let (class_name, type_name) = (heap.get_name_of_type(object), heap.get_type_name(object));
    match class_name {
        _ if is_omitted_attribute(heap, object, name) => {
            unsupported!("'{}' object has no attribute '{name}' in meshvm", class_name.unwrap_or(type_name))
        }
        Some(class_name) => exception!(AttributeError, "type object '{class_name}' has no attribute '{name}'"),
        None => exception!(AttributeError, "'{type_name}' object has no attribute '{name}'"),
    }
}

/// Whether CPython may find the attribute `name` of `object`, which the VM has not found.
fn is_omitted_attribute(heap: &Heap, object: Value, name: &str) -> bool {
    let is_exception_attribute = |class| {
        let mut owners = EXCEPTION_ATTRIBUTES.iter().filter(|(_, names)| names.split(' ').any(|other| other == name));
        owners.any(|(base, _)| is_derived_from(heap, class, *base))
    };
    match object.kind() {
        Kind::Class if matches!(name, "mro" | "__call__") => true,
        Kind::Class | Kind::Instance | Kind::Super if !heap.has_builtin_base(object) => {
            OBJECT_ATTRIBUTES.split(' ').any(|other| other == name)
        }
        Kind::Function | Kind::Closure | Kind::Builtin | Kind::ExceptionClass if name == "__dict__" => true,
        _ if heap.has_classes() && COMPLETE_SPECIAL_ATTRIBUTES.split(' ').any(|other| other == name) => false,
        _ if name.starts_with("__") && name != "__name__" => true,
        Kind::Extension => true,
        Kind::Generator => name.starts_with("gi_") || matches!(name, "__name__" | "close" | "send" | "throw"),
        // The result of `isocalendar()` in bytecode without classes.
        _ if (object.has_tag(Kind::Tuple) && object.to_block().length == 3) || object == get_builtin_value("tuple") => {
            matches!(name, "mro" | "year" | "week" | "weekday")
        }
        Kind::BoundMethod => name == "__name__",
        Kind::DictKeys | Kind::DictValues | Kind::DictItems => name == "mapping",
        Kind::Exception => heap.get_exception_parts(object).is_ok_and(|(class, _)| is_exception_attribute(class)),
        Kind::ExceptionClass | Kind::Class => name == "mro" || is_exception_attribute(object),
        Kind::Builtin => get_type_value_name(object).map_or(name == "mro", |type_name| {
            let owner = if type_name == "bool" { get_builtin_value("int") } else { object };
            name == "mro" || type_name.contains('.') || get_attributes(name).iter().any(|(other, _)| *other == owner)
        }),
        _ => false,
    }
}

/// The error for calling the exception class `class` with keyword arguments.
pub(crate) fn refuse_exception_keywords(heap: &Heap, class: Value) -> Box<Fault> {
    let name = heap.get_class_name(class);
    if EXCEPTIONS_WITH_KEYWORDS.into_iter().any(|base| is_derived_from(heap, class, base)) {
        return unsupported!("{name}() takes no keyword arguments in meshvm");
    }
    exception!(TypeError, "{name}() takes no keyword arguments")
}

/// The error for a call of `builtin` that did not bind, if it passes a parameter that only CPython has.
#[cold]
pub(crate) fn refuse_omitted_parameter(
    heap: &Heap,
    builtin: &Builtin,
    positional_count: usize,
    keywords: &Keywords,
) -> Option<Box<Fault>> {
    let (_, parameter, is_positional) = PARAMETERS.iter().find(|(prefix, ..)| builtin.name.starts_with(prefix))?;
    let is_passed = (*is_positional && positional_count == builtin.signature.positional_count + 1)
        || keywords.iter().any(|(name, _)| heap.get_str(*name).is_ok_and(|name| name == *parameter));
    is_passed.then(|| unsupported!("the parameter '{parameter}' of {}() is not supported", builtin.name))
}

/// Whether `value` is a class in CPython, and a function here.
pub(crate) fn is_omitted_type(heap: &Heap, value: Value) -> bool {
    let function_name = heap.symbols.function_names.get(value.to_payload() as usize);
    ["enumerate", "reversed", "zip"].map(get_builtin_value).contains(&value)
        || (value.has_tag(Kind::Function) && function_name.is_some_and(|name| name == "map" || name == "filter"))
}

/// Whether CPython accepts `class[int]`.
pub(crate) fn is_generic_type(class: Value) -> bool {
    let names = ["dict", "enumerate", "frozenset", "list", "re.Match", "re.Pattern", "set", "tuple", "type"];
    names.map(get_builtin_value).contains(&class)
}
