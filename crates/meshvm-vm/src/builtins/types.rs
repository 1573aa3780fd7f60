//! The builtins that inspect any object.

use crate::fault::{Result, exception, unsupported};
use crate::heap::Heap;
use crate::limits::NESTING_MAX;
use crate::native::{Arguments, Native, get_builtin_value};
use crate::objects::is_type;
use crate::registry::REGISTRY;
use crate::value::{Kind, Value};

const OBJECT_TYPE: Value = get_builtin_value("object");
const BOOL_TYPE: Value = get_builtin_value("bool");
const INT_TYPE: Value = get_builtin_value("int");

pub(super) const NATIVES: &[Native] = &[
    Native::new("bool", "x=, /", |heap, &[value, ..]| heap.is_truthy(value).map(Value::from_bool)),
    Native::new("len", "obj, /", |heap, &[value, ..]| heap.new_int(heap.get_length(value)?)),
    Native::new("object", "", |heap, _| heap.new_object(Kind::Extension, &[OBJECT_TYPE])),
    Native::new("type", "object, bases=, dict=, /", |heap, &[value, bases, namespace, ..]| {
        match (bases.to_option(), namespace.to_option()) {
            (None, _) => Ok(REGISTRY.get_type(heap, value)),
            (_, None) => Err(exception!(TypeError, "type() takes 1 or 3 arguments")),
            _ => Err(unsupported!("type() cannot create a class; use a class statement")),
        }
    }),
    Native::new("callable", "obj, /", is_callable),
    Native::new("isinstance", "obj, class_or_tuple, /", |heap, &[value, classes, ..]| {
        is_subtype(heap, REGISTRY.get_type(heap, value), classes, 0).map(Value::from_bool)
    }),
    Native::new("issubclass", "cls, class_or_tuple, /", |heap, &[class, classes, ..]| {
        is_type(class).then_some(()).ok_or_else(|| exception!(TypeError, "issubclass() arg 1 must be a class"))?;
        is_subtype(heap, class, classes, 0).map(Value::from_bool)
    }),
    Native::new("BaseException.args", "@property", |heap, &[exception, ..]| Ok(heap.get_exception_parts(exception)?.1)),
];

fn is_callable(heap: &mut Heap, &[value, ..]: &Arguments) -> Result<Value> {
    use Kind::{BoundMethod, Builtin, Class, Closure, ExceptionClass, Function};
    let is_function_or_type =
        matches!(value.kind(), Builtin | ExceptionClass | Function | Closure | BoundMethod | Class);
    Ok(Value::from_bool(is_function_or_type || heap.find_special(value, "__call__")?.is_some()))
}

fn is_subtype(heap: &Heap, class: Value, classes: Value, depth: usize) -> Result<bool> {
    heap.charge(4)?;
    if classes.has_tag(Kind::Tuple) && depth < NESTING_MAX {
        for candidate in heap.read(classes.to_block())? {
            if is_subtype(heap, class, *candidate, depth + 1)? {
                return Ok(true);
            }
        }
        return Ok(false);
    }
    if class != classes && !is_type(classes) {
        if crate::omissions::is_omitted_type(heap, classes) {
            return Err(unsupported!("map, filter, zip, enumerate and reversed are functions, not types, in meshvm"));
        }
        return Err(exception!(TypeError, "isinstance() arg 2 must be a type, a tuple of types, or a union"));
    }
    if heap.refuses_instance_checks(classes)? {
        return Err(exception!(
            TypeError,
            "{} does not support instance and class checks",
            heap.get_class_name(classes)
        ));
    }
    Ok(class == classes
        || classes == OBJECT_TYPE
        || (class, classes) == (BOOL_TYPE, INT_TYPE)
        || crate::library::is_derived_type(class, classes)
        || (matches!(class.kind(), Kind::ExceptionClass | Kind::Class) && heap.is_subclass(class, classes)?))
}
