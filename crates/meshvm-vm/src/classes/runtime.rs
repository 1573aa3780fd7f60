//! The functions of the class runtime, which the loader finds by their names in `Program::fallbacks`.

use rustc_hash::{FxHashMap, FxHashSet};

use crate::bytecode::Program;
use crate::native::get_builtin_value;
use crate::registry::REGISTRY;
use crate::value::{Kind, Value};

macro_rules! define_hooks {
    ($($(#[$documentation:meta])* $name:ident,)*) => {
        /// A function that the VM calls. It is registered as `hook:Name`.
        #[derive(Clone, Copy, Debug, PartialEq, Eq)]
        pub(crate) enum Hook {
            $($(#[$documentation])* $name,)*
        }

        const HOOK_NAMES: &[&str] = &[$(concat!("hook:", stringify!($name)),)*];
    };
}

define_hooks! {
    /// Makes the calls that an instruction has asked for, and then repeats the instruction. See `callback.rs`.
    Reply,
    Construct,
    Raise,
    /// Calls the result of another call.
    CallResult,
    /// Calls a descriptor, and `__getattr__` if that raises `AttributeError`.
    GetWithFallback,
    Unary,
    Binary,
    Compare,
    Contains,
    Extend,
    Subscript,
    Slice,
    Iterate,
    Equal,
    Hash,
    Truth,
    Length,
    Index,
    Float,
    Text,
    Format,
}

/// The owner of the methods that every builtin type has.
const ANY_TYPE: Value = get_builtin_value("any");

/// The public functions of the library that CPython too defines in Python, and that therefore become methods in a class.
const PYTHON_FUNCTION_NAMES: &str = "abstractmethod asdict astuple cache contextmanager copy correlation covariance \
    dataclass deepcopy field fields final fmean geometric_mean harmonic_mean is_dataclass linear_regression lru_cache \
    mean median median_high median_low merge mode multimode namedtuple nlargest nsmallest overload pstdev pvariance \
    quantiles replace stdev total_ordering unique update_wrapper variance wraps";

#[derive(Debug, Default)]
pub(crate) struct Runtime {
    /// Whether the runtime registers `revision:2`. Programs that were compiled without it keep their hashes, which their
    /// states hold, and are converted to JSON without their overridden methods.
    pub has_revision_2: bool,
    /// Whether it registers `revision:3`, which marks the dict of an `OrderedDict` and keeps slots out of `__dict__`.
    pub has_revision_3: bool,
    /// Returns the descriptor of a slot, given its class and its name. Registered as `slots:descriptor`.
    pub(super) slot_descriptor_getter: Option<Value>,
    /// The methods of builtin types that check their receiver. Registered as `checked:index`.
    checked_methods: FxHashSet<Value>,
    /// The function of each hook; empty if the module has no class runtime.
    hooks: Vec<Value>,
    /// What replaces a builtin that fails on an object, or would call its special methods. Registered as `overload:name`.
    overloads: FxHashMap<Value, Value>,
    /// By name, the owners and functions of the methods of builtin types that are not native. Registered as `type.name`.
    methods: FxHashMap<Vec<u8>, Vec<(Value, Value)>>,
    /// For each function, whether it is a builtin in CPython, and so does not become a method in a class.
    builtin_flags: Vec<bool>,
}

impl Runtime {
    pub(crate) fn new(program: &Program) -> Self {
        let functions = program
            .fallbacks
            .iter()
            .map(|(name, index)| (name.as_str(), Value::from_payload(Kind::Function, (*index).into())));
        let find_hook = |hook: &&str| functions.clone().find(|(name, _)| name == hook).map(|(_, function)| function);
        let Some(hooks) = HOOK_NAMES.iter().map(find_hook).collect() else { return Self::default() };
        let has_revision_2 = find_hook(&"revision:2").is_some();
        let python_names = if has_revision_2 { PYTHON_FUNCTION_NAMES } else { "" };
        let is_builtin = |function: &crate::bytecode::Function| {
            !function.name.contains(['.', '<'])
                && !function.name.starts_with('_')
                && function.lines.iter().all(|line| *line == 0)
                && python_names.split_whitespace().all(|name| name != function.name)
        };
        let mut runtime = Self {
            has_revision_2,
            has_revision_3: find_hook(&"revision:3").is_some(),
            slot_descriptor_getter: find_hook(&"slots:descriptor"),
            hooks,
            builtin_flags: program.functions.iter().map(is_builtin).collect(),
            ..Self::default()
        };
        for (name, function) in functions.filter(|(name, _)| REGISTRY.get_builtin(get_builtin_value(name)).is_none()) {
            if let Some(builtin) = name.strip_prefix("overload:") {
                runtime.overloads.insert(get_builtin_value(builtin), function);
            } else if name.starts_with("checked:") {
                runtime.checked_methods.insert(function);
            } else if let Some((owner, method)) = name.rsplit_once('.') {
                runtime.methods.entry(method.into()).or_default().push((get_builtin_value(owner), function));
            }
        }
        runtime
    }

    #[inline]
    pub(crate) fn is_linked(&self) -> bool {
        !self.hooks.is_empty()
    }

    /// `None`, which is not callable, without a class runtime.
    pub(crate) fn get_hook(&self, hook: Hook) -> Value {
        self.hooks.get(hook as usize).copied().unwrap_or(Value::NONE)
    }

    /// Whether the caller of the function `index` will execute its current instruction again.
    pub(crate) fn repeats_caller(&self, index: usize) -> bool {
        self.get_hook(Hook::Reply) == Value::from_payload(Kind::Function, index as u32)
    }

    pub(crate) fn find_overload(&self, builtin: Value) -> Option<Value> {
        self.overloads.get(&builtin).copied()
    }

    pub(super) fn find_method(&self, owner: Value, name: &[u8]) -> Option<Value> {
        self.methods
            .get(name)?
            .iter()
            .find(|(candidate, _)| [owner, ANY_TYPE].contains(candidate))
            .map(|(_, function)| *function)
    }

    /// Returns the first of the builtin types `owners` that has the special method `name`, if several types share that
    /// function, so that it cannot check its receiver.
    pub(super) fn find_unchecked_owner(&self, mut owners: impl Iterator<Item = Value>, name: &[u8]) -> Option<Value> {
        let methods = self.methods.get(name).filter(|_| name.starts_with(b"__") && name != b"__new__")?;
        let (owner, (registered_owner, function)) = owners.find_map(|owner| {
            let is_heir = owner == get_builtin_value("BaseException") || owner == get_builtin_value("bool");
            let is_match = |candidate: Value| candidate == owner || (candidate == ANY_TYPE && !is_heir);
            Some((owner, *methods.iter().find(|(candidate, _)| is_match(*candidate))?))
        })?;
        (registered_owner != super::OBJECT_TYPE && !self.checked_methods.contains(&function)).then_some(owner)
    }

    /// Whether reading `member` from an instance gives a bound method.
    pub(super) fn is_method(&self, member: Value) -> bool {
        member.has_tag(Kind::Closure)
            || (member.has_tag(Kind::Function) && self.builtin_flags.get(member.to_payload() as usize) == Some(&false))
    }
}
