//! Exception classes and objects.

use crate::fault::{Fault, Result};
use crate::heap::Heap;
use crate::value::{Kind, Value};

macro_rules! define_exception_classes {
    ($($name:ident $(as $qualified_name:literal)?: $base:ident,)*) => {
        /// The built-in exception classes. Their order is part of the state format.
        #[derive(Clone, Copy, Debug, PartialEq, Eq)]
        pub(crate) enum ExceptionClass { $($name,)* }

        const CLASSES: &[(ExceptionClass, &str, ExceptionClass)] =
            &[$((ExceptionClass::$name, [$($qualified_name,)? stringify!($name)][0], ExceptionClass::$base),)*];
    };
}

define_exception_classes! {
    BaseException: BaseException,
    Exception: BaseException,
    ArithmeticError: Exception,
    OverflowError: ArithmeticError,
    ZeroDivisionError: ArithmeticError,
    FloatingPointError: ArithmeticError,
    AssertionError: Exception,
    AttributeError: Exception,
    LookupError: Exception,
    IndexError: LookupError,
    KeyError: LookupError,
    MemoryError: Exception,
    NameError: Exception,
    UnboundLocalError: NameError,
    RuntimeError: Exception,
    NotImplementedError: RuntimeError,
    RecursionError: RuntimeError,
    StopIteration: Exception,
    TypeError: Exception,
    ValueError: Exception,
    UnicodeError: ValueError,
    UnicodeDecodeError: UnicodeError,
    UnicodeEncodeError: UnicodeError,
    OSError: Exception,
    PermissionError: OSError,
    TimeoutError: OSError,
    JsonDecodeError as "json.JSONDecodeError": ValueError,
    RegexError as "re.error": Exception,
    DecimalException as "decimal.DecimalException": ArithmeticError,
    InvalidOperation as "decimal.InvalidOperation": DecimalException,
    Overflow as "decimal.Overflow": DecimalException,
    DivisionByZero as "decimal.DivisionByZero": ZeroDivisionError,
    ConnectionError: OSError,
    FileNotFoundError: OSError,
    FileExistsError: OSError,
    EOFError: Exception,
    ImportError: Exception,
    SystemError: Exception,
    SyntaxError: Exception,
    SystemExit: BaseException,
    KeyboardInterrupt: BaseException,
    Warning: Exception,
    UserWarning: Warning,
    ConflictError as "meshvm.ConflictError": Exception,
    GeneratorExit: BaseException,
    ZoneNotFoundError as "zoneinfo.ZoneInfoNotFoundError": KeyError,
    ChildError as "meshvm.ChildError": Exception,
}

/// The payload of the first class that a module defines.
const MODULE_CLASS_START: u32 = 256;
const TRACEBACK_FIELD: usize = 2;

impl ExceptionClass {
    pub(crate) fn from_name(name: &str) -> Option<Self> {
        let name = match name {
            "IOError" => "OSError",
            "ConflictError" => "meshvm.ConflictError",
            name => name,
        };
        CLASSES.iter().find(|class| class.1 == name).map(|class| class.0)
    }

    /// The name of a built-in class with its module, if it has one.
    pub(crate) fn get_qualified_name(class: Value) -> Option<&'static str> {
        CLASSES.get(class.to_payload() as usize).map(|class| class.1)
    }

    pub(crate) fn iterate_names() -> impl Iterator<Item = &'static str> {
        CLASSES.iter().map(|class| class.1)
    }

    pub(crate) const fn to_value(self) -> Value {
        Value::from_payload(Kind::ExceptionClass, self as u32)
    }

    /// The value of `Symbols::exception_classes[index]`.
    pub(crate) fn get_module_class(index: usize) -> Value {
        Value::from_payload(Kind::ExceptionClass, MODULE_CLASS_START + index as u32)
    }
}

impl Heap {
    /// The name and the base of `class`. `BaseException` is its own base.
    pub(crate) fn get_class_definition(&self, class: Value) -> (&str, Value) {
        let payload = class.to_payload();
        let definition = match payload.checked_sub(MODULE_CLASS_START) {
            Some(index) => self.symbols.exception_classes.get(index as usize).map(|(name, base)| (&**name, *base)),
            None => CLASSES
                .get(payload as usize)
                .map(|(_, name, base)| (name.rsplit('.').next().unwrap_or(name), base.to_value())),
        };
        definition.unwrap_or(("BaseException", ExceptionClass::BaseException.to_value()))
    }

    pub(crate) fn get_class_name(&self, class: Value) -> &str {
        if class.has_tag(Kind::Class) {
            return self.get_defined_class_name(class);
        }
        crate::module::QualifiedName::parse(self.get_class_definition(class).0).get_name()
    }

    pub(crate) fn is_subclass(&self, mut class: Value, ancestor: Value) -> Result<bool> {
        if class.has_tag(Kind::Class) {
            return self.inherits_from(class, ancestor);
        }
        while class != ancestor && class != ExceptionClass::BaseException.to_value() {
            // The only class with two bases.
            if class == ExceptionClass::DivisionByZero.to_value()
                && ancestor == ExceptionClass::DecimalException.to_value()
            {
                return Ok(true);
            }
            self.charge(1)?;
            class = self.get_class_definition(class).1;
        }
        Ok(class == ancestor)
    }

    pub(crate) fn new_exception(&mut self, class: Value, arguments: &[Value]) -> Result<Value> {
        let arguments = self.new_tuple(arguments)?;
        self.new_object_with_slots(
            Kind::Exception,
            &[class, arguments, Value::NONE, Value::NONE][..3 + usize::from(self.has_classes())],
        )
    }

    /// The class of `exception`, and its `args` tuple.
    pub(crate) fn get_exception_parts(&self, exception: Value) -> Result<(Value, Value)> {
        let [class, arguments] = self.read_fields(exception)?;
        Ok((class, arguments.with_kind(Kind::Tuple)))
    }

    /// The fault that raises `class(*arguments)`.
    pub(crate) fn raise(&mut self, class: ExceptionClass, arguments: &[Value]) -> Box<Fault> {
        self.new_exception(class.to_value(), arguments).map_or_else(|fault| fault, |value| Fault::Raised(value).into())
    }

    /// Records that `exception` passed through an instruction. A traceback is a linked list, outermost frame first.
    pub(crate) fn extend_traceback(&mut self, exception: Value, function: usize, address: usize) -> Result<()> {
        let [_, _, next] = self.read_fields(exception)?;
        let entry = self.new_tuple(&[Value::from_usize(function), Value::from_usize(address), next])?;
        self.store_field(exception, TRACEBACK_FIELD, entry)
    }

    /// The function index and the address of each entry of the traceback. A corrupt traceback may not end.
    pub(crate) fn iterate_traceback(&self, exception: Value) -> impl Iterator<Item = (usize, usize)> {
        let read_next = |[_, _, next]: &[Value; 3]| self.try_read_fields(*next).filter(|_| next.has_tag(Kind::Tuple));
        std::iter::successors(self.try_read_fields(exception), read_next)
            .skip(1)
            .map(|[function, address, _]| (function.to_usize(), address.to_usize()))
    }
}
