//! The register bytecode that the compiler emits and [`Module::load`](crate::Module::load) verifies.
//!
//! # Execution
//! Function 0 is the entry point. Its only parameter is the request: it runs the top level of the source file and
//! returns `main(request)`. Every instruction has the semantics of the Python construct that it names, reads all
//! its operands before it writes `destination`, and leaves `destination` unchanged when it raises. The loader
//! computes register liveness and fuses common sequences (such as `Compare` followed by `JumpIf`).
//!
//! # Calls
//! A call copies its arguments into a new frame; the caller's registers are unchanged. The registers of a frame are,
//! in order: the named parameters, `*args` (if any), `**kwargs` (if any), the captured cells, and then locals and
//! temporaries, which start unbound. The compiler emits `CheckBound` wherever it may read an unbound register.
//!
//! # Builtins
//! Builtins are constants, named as in Python: `len`, `int`, `ValueError`, `math.sqrt`, `meshvm.hop`.
//! [`is_builtin`](crate::is_builtin) and [`is_attribute`](crate::is_attribute) tell which names exist.
//!
//! Native functions never call bytecode, because `hop()` may suspend any call. When a native function needs to
//! iterate over a generator, or gets a `key` that is not `None`, the VM does one of two things:
//!
//! 1. If [`Program::fallbacks`] has an entry with the name of the native function (`sum`, `sorted`, `list.sort`), it
//!    calls that function instead, with the same arguments (for a method, the receiver first). Fallbacks are required
//!    for `key` (`sorted`, `min`, `max`, `list.sort`) and for lazy consumers (`next`, `any`, `all`, `enumerate`,
//!    `zip`). They are advisable where the order of effects or memory matters (`sum`, `list.extend`, `set.update`,
//!    `dict.update`).
//! 2. Otherwise it runs the generator to its end, buffers the items in it, and executes the instruction again. The
//!    instructions `Unpack`, `Extend` and `Binary` do the same. `In` stops the generator at the first match,
//!    `Unpack` at the first excess item, and `list += generator` and `dict |= generator` add item by item.
//!
//! `map` and `filter` are not native: they are generator functions of the compiler's prelude. The prelude may use the
//! builtin `__sort_by_keys(items, keys, reverse)`, which stably sorts the list `items` in place by the list `keys`.
//!
//! # Classes
//! A class is an ordinary value, which the compiler's library builds at run time. In a module with classes,
//! [`Program::fallbacks`] also names the functions through which instructions and builtins reach special methods.

use serde::{Deserialize, Serialize};

/// The first bytes of an encoded program. The last one is the format version.
pub const MAGIC: [u8; 5] = *b"MSHB\x01";
/// The maximum length of an encoded program.
pub const PROGRAM_BYTES_MAX: usize = 8 << 20;
/// The maximum of [`Function::register_count`].
pub const REGISTER_COUNT_MAX: usize = 4096;
/// The maximum length of [`Program::constants`].
pub const CONSTANT_COUNT_MAX: usize = 1 << 15;

/// An index into the registers of the current frame.
pub type Register = u16;
/// An index into [`Program::constants`].
pub type ConstantIndex = u16;
/// An index into [`Program::functions`].
pub type FunctionIndex = u16;
/// An index into [`Program::global_names`].
pub type GlobalIndex = u16;
/// An index into [`Function::instructions`].
pub type Address = u32;

/// A compiled source file.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Program {
    pub constants: Vec<Constant>,
    /// Globals start unbound.
    pub global_names: Vec<String>,
    pub functions: Vec<Function>,
    /// Replacements for native functions, by name. They have no captures, and only constant defaults.
    pub fallbacks: Vec<(String, FunctionIndex)>,
    /// Whether `main` is decorated with `@atomic`.
    pub is_atomic: bool,
}

impl Program {
    /// Returns the bytes that [`Module::load`](crate::Module::load) accepts.
    pub fn encode(&self) -> Vec<u8> {
        postcard::to_extend(self, MAGIC.to_vec()).expect("serializing into a Vec cannot fail")
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Constant {
    None,
    Bool(bool),
    Int(i64),
    Float(f64),
    Str(String),
    Bytes(Vec<u8>),
    /// The items are earlier constants.
    Tuple(Vec<ConstantIndex>),
    /// A builtin function, type, exception class or number (`math.pi`).
    Builtin(String),
    /// `class name(base): pass`. `base` is an earlier constant that is an exception class.
    ExceptionClass {
        name: String,
        base: ConstantIndex,
    },
    /// A function without captures or computed defaults.
    Function(FunctionIndex),
    /// An int in little-endian two's complement.
    BigInt(Vec<u8>),
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Function {
    /// The `__qualname__`, after `path.py:` for a function of an imported module.
    pub name: String,
    /// Positional-only parameters, then positional-or-keyword parameters, then keyword-only parameters.
    pub parameters: Vec<Parameter>,
    pub positional_only_count: u16,
    /// The number of parameters that accept a positional argument, including the positional-only ones.
    pub positional_count: u16,
    /// Whether the function has `*args`.
    pub has_variadic_positional: bool,
    /// Whether the function has `**kwargs`.
    pub has_variadic_keyword: bool,
    pub capture_count: u16,
    pub register_count: u16,
    /// Whether a call binds the arguments and returns a generator instead of running the body.
    pub is_generator: bool,
    /// The last one is `Jump`, `Return`, `Raise` or `Reraise`.
    pub instructions: Vec<Instruction>,
    /// The source line of each instruction. Tracebacks omit a frame that is at line 0 (prelude code).
    pub lines: Vec<u32>,
    /// The first entry that covers the raising instruction applies, so inner handlers come first.
    pub handlers: Vec<Handler>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Parameter {
    pub name: String,
    pub default: ParameterDefault,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum ParameterDefault {
    Required,
    Constant(ConstantIndex),
    /// Supplied by `MakeFunction`.
    Computed,
}

/// An exception raised at an address in `start..end` is stored in `exception`, and execution continues at `target`.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Handler {
    pub start: Address,
    pub end: Address,
    pub target: Address,
    pub exception: Register,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Operand {
    Register(Register),
    Constant(ConstantIndex),
}

/// The consecutive registers `first..first + count`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Window {
    pub first: Register,
    pub count: u16,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum UnaryOperator {
    Negate,
    Plus,
    Invert,
    Not,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum BinaryOperator {
    Add,
    Subtract,
    Multiply,
    Divide,
    FloorDivide,
    Modulo,
    Power,
    ShiftLeft,
    ShiftRight,
    And,
    Or,
    Xor,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum CompareOperator {
    Equal,
    NotEqual,
    Less,
    LessEqual,
    Greater,
    GreaterEqual,
    Is,
    IsNot,
    In,
    NotIn,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Collection {
    List,
    Tuple,
    Set,
    /// The items are alternating keys and values.
    Dict,
}

/// The `!s`, `!r` or `!a` of an f-string field.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Conversion {
    None,
    Str,
    Repr,
    Ascii,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Instruction {
    /// `destination = source`.
    Move {
        destination: Register,
        source: Operand,
    },
    /// Makes `register` unbound. Storing it in a global or a cell afterwards deletes that variable.
    Clear {
        register: Register,
    },
    /// Raises `UnboundLocalError` if `register` is unbound. `name` is a `Str`.
    CheckBound {
        register: Register,
        name: ConstantIndex,
    },
    /// Raises `NameError` if the global is unbound.
    LoadGlobal {
        destination: Register,
        global: GlobalIndex,
    },
    StoreGlobal {
        global: GlobalIndex,
        source: Operand,
    },
    /// Replaces the value of `register`, which may be unbound, with a new cell that holds it.
    MakeCell {
        register: Register,
    },
    /// Raises `UnboundLocalError` (for a captured cell, `NameError`) if the cell is unbound. `name` is a `Str`.
    LoadCell {
        destination: Register,
        cell: Register,
        name: ConstantIndex,
    },
    StoreCell {
        cell: Register,
        source: Operand,
    },
    /// `values` holds the `Computed` defaults in parameter order, then `capture_count` values (cells, or any value
    /// that is never reassigned), which every call copies into its frame.
    MakeFunction {
        destination: Register,
        function: FunctionIndex,
        values: Window,
    },

    Unary {
        operator: UnaryOperator,
        destination: Register,
        source: Operand,
    },
    /// `destination = left operator right`; with `in_place`, the augmented form, which mutates a list, set or dict.
    Binary {
        operator: BinaryOperator,
        in_place: bool,
        destination: Register,
        left: Operand,
        right: Operand,
    },
    Compare {
        operator: CompareOperator,
        destination: Register,
        left: Operand,
        right: Operand,
    },

    /// A new collection of `items`.
    Build {
        collection: Collection,
        destination: Register,
        items: Window,
    },
    /// `collection.append(item)` for a list, `collection.add(item)` for a set.
    Append {
        collection: Register,
        item: Operand,
    },
    /// `[*source]` into a list, `{*source}` into a set, `{**source}` into a dict. With `reject_duplicates` (for
    /// `f(**source)`), a key that is already in the dict raises `TypeError`.
    Extend {
        collection: Register,
        source: Operand,
        reject_duplicates: bool,
    },
    /// Assigns the items of the iterable `source` to `targets`. `starred` is the position of a `*target`.
    Unpack {
        targets: Window,
        source: Operand,
        starred: Option<u16>,
    },
    GetItem {
        destination: Register,
        object: Operand,
        key: Operand,
    },
    SetItem {
        object: Register,
        key: Operand,
        source: Operand,
    },
    DeleteItem {
        object: Register,
        key: Operand,
    },
    /// `destination = object[start:stop:step]`. An omitted bound is the constant `None`.
    GetSlice {
        destination: Register,
        object: Operand,
        start: Operand,
        stop: Operand,
        step: Operand,
    },
    SetSlice {
        object: Register,
        start: Operand,
        stop: Operand,
        step: Operand,
        source: Operand,
    },
    DeleteSlice {
        object: Register,
        start: Operand,
        stop: Operand,
        step: Operand,
    },
    /// `object.name`: a bound method, a method of a type (`str.lower`), `args` of an exception, `__name__` of a type
    /// or function, or `start`, `stop`, `step` of a range. `name` is a `Str`.
    GetAttribute {
        destination: Register,
        object: Operand,
        name: ConstantIndex,
    },
    /// Raises `AttributeError` where `GetAttribute` would. Python looks a method up before it evaluates the arguments.
    CheckAttribute {
        object: Operand,
        name: ConstantIndex,
    },
    /// One f-string field. `specification` is a str, and empty if the field has none.
    Format {
        destination: Register,
        source: Operand,
        conversion: Conversion,
        specification: Operand,
    },
    /// The concatenation of `parts`, which are strs.
    Concatenate {
        destination: Register,
        parts: Window,
    },

    Jump {
        target: Address,
    },
    /// Jumps if `bool(condition) == expected`.
    JumpIf {
        condition: Operand,
        expected: bool,
        target: Address,
    },
    /// `destination = iter(source)`.
    GetIterator {
        destination: Register,
        source: Operand,
    },
    /// `destination = next(iterator)`, or jumps to `exit` if it is exhausted. Resumes a generator.
    ForNext {
        destination: Register,
        iterator: Register,
        exit: Address,
    },

    /// `destination = callee(*arguments)`. `keywords` is a `Tuple` of distinct `Str`s that name the last arguments.
    Call {
        destination: Register,
        callee: Operand,
        arguments: Window,
        keywords: Option<ConstantIndex>,
    },
    /// `destination = receiver.name(*arguments)`. `name` is a `Str`, and `keywords` is as in `Call`.
    CallMethod {
        destination: Register,
        receiver: Operand,
        name: ConstantIndex,
        arguments: Window,
        keywords: Option<ConstantIndex>,
    },
    /// `destination = callee(*positional, **keywords)`, where `positional` is a list and `keywords` is a dict.
    CallStarred {
        destination: Register,
        callee: Operand,
        positional: Register,
        keywords: Option<Register>,
    },
    /// In a generator, ends the iteration.
    Return {
        source: Operand,
    },
    /// Suspends a generator. Raises what is thrown into it.
    Yield {
        source: Operand,
    },

    /// Raises an exception, or a new instance of an exception class.
    Raise {
        source: Operand,
    },
    /// Raises a caught exception again, without adding this line to its traceback.
    Reraise {
        exception: Register,
    },
    /// `destination = isinstance(exception, classes)` for an `except` clause: `classes` is an exception class or a
    /// tuple of them.
    MatchException {
        destination: Register,
        exception: Register,
        classes: Operand,
    },
    /// `object.name = source`. `name` is a `Str`.
    SetAttribute {
        object: Operand,
        name: ConstantIndex,
        source: Operand,
    },
    DeleteAttribute {
        object: Operand,
        name: ConstantIndex,
    },
    /// Directly after `Yield`: stores what is sent to the generator, or `None`.
    Receive {
        destination: Register,
    },
}
