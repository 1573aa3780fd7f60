//! The index of all builtin functions, types and methods.

use std::sync::LazyLock;

use rustc_hash::FxHashMap;

use crate::builtins::{self, StopFunction};
use crate::heap::Heap;
use crate::library;
use crate::machine::ChildNative;
use crate::native::{NATIVE_PARAMETER_COUNT_MAX, NativeFunction, get_builtin_value};
use crate::objects::{ExceptionClass, get_kind_name};
use crate::signature::Signature;
use crate::value::{KINDS, Kind, Value};

/// The names of the arguments of a `ChildError`.
pub const CHILD_ERROR_ATTRIBUTES: [&str; 3] = ["index", "type", "message"];

#[derive(Clone, Copy, Debug)]
pub(crate) enum Implementation {
    Function(NativeFunction),
    /// A function that needs the host or the counters of the stop.
    StopFunction(StopFunction),
    /// An attribute of an instance (parameters `@property`) or of a type (`@constant`).
    Property(NativeFunction),
    Hop,
    Children(ChildNative),
    /// The end of the `Reply` hook.
    RepeatInstruction,
    /// A type without a constructor.
    Abstract,
}

#[derive(Debug)]
pub(crate) struct Builtin {
    pub name: &'static str,
    pub value: Value,
    pub signature: Signature,
    pub plain_argument_counts: std::ops::Range<usize>,
    /// The type of `self`, if there is such a parameter.
    pub receiver_type: Option<Value>,
    pub implementation: Implementation,
    is_type: bool,
}

impl Builtin {
    /// Whether programs can name it. Types such as `NoneType` and `function` are only results of `type()`.
    fn is_exported(&self) -> bool {
        !matches!(self.implementation, Implementation::Abstract) || self.name.contains('.')
    }
}

/// The builtins that are attributes with one name, each with the type that it belongs to.
pub(crate) type Attributes = [(Value, &'static Builtin)];

#[derive(Debug)]
pub(crate) struct Registry {
    builtins: FxHashMap<Value, Builtin>,
    type_by_kind: [Value; 64],
}

pub(crate) static REGISTRY: LazyLock<Registry> = LazyLock::new(Registry::new);

static ATTRIBUTES: LazyLock<FxHashMap<&str, Vec<(Value, &Builtin)>>> = LazyLock::new(|| {
    let mut attributes = FxHashMap::<_, Vec<_>>::default();
    for builtin in REGISTRY.builtins.values() {
        let owner = builtin.name.rsplit_once('.').map(|(owner, name)| (get_builtin_value(owner), name));
        if let Some((owner, name)) = owner.filter(|(owner, _)| get_type_value_name(*owner).is_some()) {
            attributes.entry(name).or_default().push((owner, builtin));
        }
    }
    attributes
});

impl Registry {
    fn new() -> Self {
        let mut registry = Self { builtins: FxHashMap::default(), type_by_kind: [Value::UNBOUND; 64] };
        let mut type_names: Vec<_> = KINDS.into_iter().map(get_kind_name).collect();
        for native in builtins::NATIVES.iter().chain(library::NATIVES).copied().flatten() {
            let (parameters, implementation) = match native.parameters {
                "@property" => ("self", Implementation::Property(native.function)),
                "@constant" => ("", Implementation::Property(native.function)),
                parameters => (parameters, Implementation::Function(native.function)),
            };
            type_names.extend(registry.add_builtin(native.name, parameters, implementation));
        }
        for (name, parameters, function) in builtins::STOP_FUNCTIONS {
            registry.add_builtin(name, parameters, Implementation::StopFunction(*function));
        }
        registry.add_builtin("meshvm.hop", "partition", Implementation::Hop);
        registry.add_builtin("_native.repeat_instruction", "replies", Implementation::RepeatInstruction);
        for (name, parameters, native) in [
            ("_native.fork", "function, items, returns_exceptions", ChildNative::Fork),
            ("_native.get_child_initializer", "", ChildNative::GetInitializer),
            ("_native.get_child_entry", "main", ChildNative::GetEntry),
        ] {
            registry.add_builtin(name, parameters, Implementation::Children(native));
        }
        for name in type_names {
            if !registry.builtins.contains_key(&get_builtin_value(name)) {
                registry.add_builtin(name, "*args, **kwargs", Implementation::Abstract);
            }
            registry.builtins.entry(get_builtin_value(name)).and_modify(|builtin| builtin.is_type = true);
        }
        for kind in KINDS {
            registry.type_by_kind[kind as usize] = get_builtin_value(get_kind_name(kind));
        }
        registry
    }

    /// Returns the name of the type of `self`, if there is such a parameter.
    fn add_builtin(
        &mut self,
        name: &'static str,
        parameters: &str,
        implementation: Implementation,
    ) -> Option<&'static str> {
        let signature = Signature::parse(name, parameters);
        assert!(signature.get_slot_count() <= NATIVE_PARAMETER_COUNT_MAX, "{name} has too many parameters");
        let has_receiver = signature.parameters.first().is_some_and(|(parameter, _)| parameter == "self");
        let owner = name.rsplit_once('.').map(|(owner, _)| owner).filter(|_| has_receiver);
        let (value, receiver_type) = (get_builtin_value(name), owner.map(get_builtin_value));
        let plain_argument_counts = signature.get_plain_argument_counts();
        let builtin =
            Builtin { name, value, signature, plain_argument_counts, receiver_type, implementation, is_type: false };
        let previous = self.builtins.insert(value, builtin).map(|builtin| builtin.name);
        assert_eq!(previous, None, "another builtin has the name or the hash of {name}");
        owner
    }

    #[inline]
    pub(crate) fn get_builtin(&self, value: Value) -> Option<&Builtin> {
        self.builtins.get(&value)
    }

    /// The type whose attributes `value` has.
    #[inline]
    pub(crate) fn get_attribute_owner(&self, heap: &Heap, value: Value) -> Value {
        match value.kind() {
            Kind::Extension => heap.try_read_fields(value).map_or(Value::UNBOUND, |[class]| class),
            Kind::Bool => self.type_by_kind[Kind::Int as usize],
            kind => self.type_by_kind[kind as usize],
        }
    }

    /// `type(value)`.
    pub(crate) fn get_type(&self, heap: &Heap, value: Value) -> Value {
        match value.kind() {
            Kind::Exception | Kind::Extension | Kind::Class | Kind::Instance => {
                heap.try_read_fields(value).map_or(Value::UNBOUND, |[class]| class)
            }
            Kind::Builtin if get_type_value_name(value).is_some() => self.type_by_kind[Kind::ExceptionClass as usize],
            kind => self.type_by_kind[kind as usize],
        }
    }
}

/// The name of `value` if it is a builtin type other than an exception class.
pub(crate) fn get_type_value_name(value: Value) -> Option<&'static str> {
    REGISTRY.get_builtin(value).filter(|builtin| builtin.is_type).map(|builtin| builtin.name)
}

pub(crate) fn get_attributes(name: &str) -> &'static Attributes {
    ATTRIBUTES.get(name).map_or(&[], Vec::as_slice)
}

/// The builtin function, type or exception class `name`.
pub(crate) fn find_builtin(name: &str) -> Option<Value> {
    let function =
        REGISTRY.get_builtin(get_builtin_value(name)).filter(|builtin| builtin.name == name && builtin.is_exported());
    ExceptionClass::from_name(name).map(ExceptionClass::to_value).or(function.map(|builtin| builtin.value))
}

/// Whether [`Constant::Builtin`](crate::bytecode::Constant::Builtin) accepts `name`.
pub fn is_builtin(name: &str) -> bool {
    find_builtin(name).is_some()
        || library::get_constant(name).is_some()
        || library::find_object_constant(name).is_some()
}

pub fn is_exception_class(name: &str) -> bool {
    ExceptionClass::from_name(name).is_some()
}

/// Whether any type has a method or attribute `name`.
pub fn is_attribute(name: &str) -> bool {
    name == "__name__" || !get_attributes(name).is_empty()
}

/// The names that [`is_builtin`] accepts, except those of constants such as `math.pi`, in no particular order.
pub fn builtin_names() -> impl Iterator<Item = &'static str> {
    let is_attribute =
        |name: &str| name.rsplit_once('.').and_then(|(owner, _)| get_type_value_name(get_builtin_value(owner)));
    let names = REGISTRY.builtins.values().filter(|builtin| builtin.is_exported()).map(|builtin| builtin.name);
    names.filter(move |name| is_attribute(name).is_none()).chain(ExceptionClass::iterate_names())
}

/// The names that [`is_attribute`] accepts, in no particular order.
pub fn attribute_names() -> impl Iterator<Item = &'static str> {
    ATTRIBUTES.keys().copied().chain(["__name__"])
}
