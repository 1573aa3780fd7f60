//! The reasons for which an operation does not return a value.

use crate::classes::Call;
use crate::objects::ExceptionClass;
use crate::value::Value;

pub(crate) type Result<T, E = Box<Fault>> = std::result::Result<T, E>;

#[derive(Debug)]
pub(crate) enum Fault {
    /// An exception whose object has not been allocated yet.
    Exception {
        class: ExceptionClass,
        message: String,
    },
    /// An exception object.
    Raised(Value),
    /// An error that ends the program. It cannot be caught, because CPython would not have raised it.
    Fatal {
        type_name: &'static str,
        message: String,
    },
    GasExhausted,
    HopsExhausted,
    /// A native function needs the items of this generator. It has had no effect, and is called again.
    PendingGenerator(Value),
    /// A native function got a `key` or an object, whose code only its fallback can call.
    NeedsFallback,
    /// Native code needs the results of these calls. It has had no effect, and runs again.
    PendingCalls(Vec<Call>),
    /// The result of this call is the result of the instruction.
    TailCall(Call),
}

impl Fault {
    /// Whether the operation that has failed runs again, natively or as bytecode, and so must have had no effect.
    pub(crate) fn repeats_operation(&self) -> bool {
        matches!(self, Self::PendingGenerator(_) | Self::NeedsFallback | Self::PendingCalls(_))
    }
}

/// Builds a catchable exception: `exception!(ValueError, "invalid width {width}")`.
macro_rules! exception {
    ($class:ident, $($message:tt)*) => {
        $crate::fault::new_exception($crate::objects::ExceptionClass::$class, format_args!($($message)*))
    };
}

/// Builds the fatal error for an operation that CPython supports and this VM does not.
macro_rules! unsupported {
    ($($message:tt)*) => { $crate::fault::new_fatal("UnsupportedError", format_args!($($message)*)) };
}

pub(crate) use {exception, unsupported};

#[cold]
pub(crate) fn new_exception(class: ExceptionClass, message: std::fmt::Arguments<'_>) -> Box<Fault> {
    Box::new(Fault::Exception { class, message: message.to_string() })
}

#[cold]
pub(crate) fn new_fatal(type_name: &'static str, message: std::fmt::Arguments<'_>) -> Box<Fault> {
    Box::new(Fault::Fatal { type_name, message: message.to_string() })
}

/// The error for an offset, length or encoding that the VM cannot have produced.
#[cold]
pub(crate) fn new_corruption_error() -> Box<Fault> {
    new_fatal("StateError", format_args!("the program's state, its input or a record is corrupt"))
}

/// The error for an int beyond 64 bits where CPython may accept one.
#[cold]
pub(crate) fn new_big_int_error() -> Box<Fault> {
    unsupported!("an int beyond 64 bits cannot be a count, a field of a date, or an item of range() or enumerate()")
}

#[cold]
pub(crate) fn new_overflow_error() -> Box<Fault> {
    exception!(OverflowError, "integer result does not fit in 64 bits")
}
