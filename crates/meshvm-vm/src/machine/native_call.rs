//! The arguments of native functions, and the calls that need no frame or host.

use super::delegation::is_iterator;
use crate::fault::{Fault, Result, exception, unsupported};
use crate::heap::Heap;
use crate::module::Module;
use crate::native::{Arguments, NATIVE_PARAMETER_COUNT_MAX, get_builtin_value};
use crate::objects::ExceptionClass;
use crate::registry::{Builtin, Implementation};
use crate::signature::Keywords;
use crate::value::{Value, copy_values};

const NATIVE_CALL_GAS: usize = 4;

pub(super) fn bind_native_arguments(
    heap: &mut Heap,
    module: &Module,
    builtin: &Builtin,
    positional: &[Value],
    keywords: &Keywords,
) -> Result<Arguments> {
    heap.charge(NATIVE_CALL_GAS)?;
    let mut arguments = [Value::UNBOUND; NATIVE_PARAMETER_COUNT_MAX];
    if keywords.is_empty() && builtin.plain_argument_counts.contains(&positional.len()) {
        copy_values(&mut arguments, positional);
    } else if let Err(fault) = builtin.signature.bind(heap, positional, keywords, &mut arguments) {
        return Err(
            crate::omissions::refuse_omitted_parameter(heap, builtin, positional.len(), keywords).unwrap_or(fault)
        );
    }
    if builtin.receiver_type.is_some_and(|expected| expected != module.registry.get_attribute_owner(heap, arguments[0]))
    {
        let ((owner, name), actual) =
            (builtin.name.rsplit_once('.').unwrap_or_default(), heap.get_type_name(arguments[0]));
        if crate::library::is_derived_type(module.registry.get_type(heap, arguments[0]), get_builtin_value(owner)) {
            return Err(unsupported!("{}() cannot be applied to a {actual}; call its date() first", builtin.name));
        }
        return Err(exception!(
            TypeError,
            "descriptor '{name}' for '{owner}' objects doesn't apply to a '{actual}' object"
        ));
    }
    Ok(arguments)
}

/// Calls `builtin` with `receiver`, which has the right type, and `positional`. Returns `None`, without an effect, if
/// the call needs the host or bytecode.
#[inline(never)]
pub(super) fn try_call_native(
    heap: &mut Heap,
    module: &Module,
    builtin: &Builtin,
    receiver: Option<Value>,
    positional: &[Value],
) -> Result<Option<Value>> {
    let Implementation::Function(function) = builtin.implementation else { return Ok(None) };
    let receiver_count = usize::from(receiver.is_some());
    let argument_count = receiver_count + positional.len();
    // With classes, a call that advances an iterator may have to be undone. The reply of `__iter__` is one too.
    if argument_count > NATIVE_PARAMETER_COUNT_MAX
        || (heap.has_classes() && (heap.replies.get().length > 0 || positional.iter().copied().any(is_iterator)))
    {
        return Ok(None);
    }
    let mut arguments = [Value::UNBOUND; NATIVE_PARAMETER_COUNT_MAX];
    arguments[0] = receiver.unwrap_or(Value::UNBOUND);
    copy_values(&mut arguments[receiver_count..], positional);
    if builtin.plain_argument_counts.contains(&argument_count) && builtin.receiver_type.is_some() == receiver.is_some()
    {
        heap.charge(NATIVE_CALL_GAS)?;
    } else {
        if builtin.receiver_type.is_some() && heap.is_object(arguments[0]) {
            return Ok(None);
        }
        arguments = bind_native_arguments(heap, module, builtin, &arguments[..argument_count], &[])?;
    }
    match function(heap, &arguments) {
        Err(fault) if fault.repeats_operation() => Ok(None),
        Err(fault)
            if heap.has_classes() && matches!(*fault, Fault::Exception { class: ExceptionClass::TypeError, .. }) =>
        {
            Ok(None)
        }
        result => result.map(Some),
    }
}
