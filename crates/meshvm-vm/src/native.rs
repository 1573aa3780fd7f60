//! The declaration of native functions and methods.

use crate::fault::Result;
use crate::heap::Heap;
use crate::value::Value;

pub(crate) const NATIVE_PARAMETER_COUNT_MAX: usize = 10;

/// The named parameters in order, then `*args` as a tuple, then `**kwargs` as a dict. An omitted optional argument is
/// [`Value::UNBOUND`].
pub(crate) type Arguments = [Value; NATIVE_PARAMETER_COUNT_MAX];
pub(crate) type NativeFunction = fn(&mut Heap, &Arguments) -> Result<Value>;

#[derive(Debug)]
pub(crate) struct Native {
    /// `abs`, `math.sqrt` or `str.split`.
    pub name: &'static str,
    /// A Python parameter list in which an optional parameter ends with `=`: `self, /, sep=, maxsplit=`. If the first
    /// parameter is `self`, the VM checks that its type is the one in `name`.
    pub parameters: &'static str,
    pub function: NativeFunction,
}

impl Native {
    pub(crate) const fn new(name: &'static str, parameters: &'static str, function: NativeFunction) -> Self {
        Self { name, parameters, function }
    }
}

/// The value of the builtin or type `name`. It does not depend on which other builtins exist, so a suspended program
/// survives an upgrade that adds some.
pub(crate) const fn get_builtin_value(name: &str) -> Value {
    // 32-bit FNV-1a.
    let (mut hash, mut index) = (0x811c_9dc5_u32, 0);
    while index < name.len() {
        hash = (hash ^ name.as_bytes()[index] as u32).wrapping_mul(0x0100_0193);
        index += 1;
    }
    Value::from_payload(crate::value::Kind::Builtin, hash)
}
