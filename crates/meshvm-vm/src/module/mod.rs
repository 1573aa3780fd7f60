//! Loading: decoding, verification, and the analyses that the interpreter relies on.

mod constant_text;
mod constants;
mod liveness;
mod name;
pub(crate) mod observed;
mod operands;
pub(crate) mod snapshot;
pub(crate) mod specialize;
mod verify;

use std::sync::{Arc, Mutex, PoisonError};

use rustc_hash::FxHashMap;

use crate::bytecode::{self, Constant, Handler, Instruction, MAGIC, PROGRAM_BYTES_MAX, ParameterDefault, Program};
use crate::classes::Runtime;
use crate::heap::Symbols;
use crate::registry::{self, Attributes, Builtin, REGISTRY, Registry};
use crate::signature::Signature;
use crate::value::Value;
pub(crate) use constant_text::ConstantText;
use liveness::Liveness;
pub(crate) use name::QualifiedName;
use snapshot::Snapshot;
use specialize::Operation;

/// The numbers of arguments and of registers that a call copies and clears without a loop.
pub(crate) const SMALL_ARGUMENT_COUNT_MAX: usize = 4;
pub(crate) const SMALL_REGISTER_COUNT_MAX: usize = 14;

/// Why bytes are not a valid module.
#[derive(Clone, Debug, PartialEq, thiserror::Error)]
pub enum LoadError {
    #[error("the module has {length} bytes, and the limit is {PROGRAM_BYTES_MAX}")]
    TooLong { length: usize },
    #[error("the bytes are not a meshvm module of format version {}", MAGIC[4])]
    UnknownFormat,
    #[error("the module is malformed: {reason}")]
    Malformed { reason: String },
    #[error("the module uses the unknown builtin {name:?}")]
    UnknownBuiltin { name: String },
    #[error("constant {index} is invalid: {reason}")]
    InvalidConstant { index: usize, reason: &'static str },
    #[error("function {function:?} is invalid: {reason}")]
    InvalidFunction { function: String, reason: &'static str },
    #[error("instruction {address} of function {function:?} has an invalid operand: {instruction:?}")]
    InvalidInstruction { function: String, address: usize, instruction: Instruction },
    #[error("function {function:?} is too large to analyze; split it into smaller functions")]
    TooComplex { function: String },
}

/// About the memory that a loaded module takes for each byte of its encoded functions and constants.
const CODE_EXPANSION_FACTOR: usize = 8;

/// A verified program, shared by all its executions.
#[derive(Debug)]
pub struct Module {
    hash: [u8; 32],
    code_bytes: usize,
    only_deletes: bool,
    pub(crate) functions: Vec<Function>,
    /// The number of files, whose top levels are the first functions.
    pub(crate) top_level_count: usize,
    /// If the module can call `map_parallel`, the index of the function that calls `main`.
    pub(crate) entry_caller: Option<usize>,
    pub(crate) constants: Vec<Value>,
    /// The objects that `constants` and `snapshot` refer to: the first words of every heap.
    pub(crate) shared_words: Vec<Value>,
    pub(crate) snapshot: Option<Snapshot>,
    /// Heaps that no machine is using, and that start with `shared_words`.
    pub(crate) idle_heaps: Mutex<Vec<Vec<Value>>>,
    /// For each constant that is a str, the attributes with that name.
    pub(crate) attributes: Vec<&'static Attributes>,
    /// For each constant, the builtin that it is.
    pub(crate) builtins: Vec<Option<&'static Builtin>>,
    /// For each constant, its content if it is a short str.
    pub(crate) texts: Vec<ConstantText>,
    pub(crate) global_names: Vec<String>,
    /// The index of the function that replaces a builtin.
    pub(crate) fallbacks: FxHashMap<Value, usize>,
    pub(crate) symbols: Arc<Symbols>,
    pub(crate) registry: &'static Registry,
}

#[derive(Debug)]
pub(crate) struct Function {
    /// The fast path of each instruction.
    pub operations: Vec<Operation>,
    pub register_count: usize,
    /// The numbers of positional arguments with which a call only has to copy them, `defaults` and the captures.
    pub plain_argument_counts: std::ops::Range<usize>,
    /// The number of parameters if that is a plain count, there are no captures, and the `SMALL_..` limits hold. Otherwise
    /// `usize::MAX`.
    pub small_argument_count: usize,
    /// For each parameter, its constant default or unbound.
    pub defaults: Box<[Value]>,
    /// The number of values of `MakeFunction`.
    pub closure_length: usize,
    pub signature: Signature,
    pub code: bytecode::Function,
    pub liveness: Liveness,
}

impl bytecode::Function {
    /// Whether a call of a class may enter this function directly. Its `Return` then gives the new instance.
    pub(crate) fn is_initializer(&self) -> bool {
        self.name.ends_with(".__init__") && !self.is_generator
    }
}

impl Function {
    /// The register for the result of a call that the instruction at `address` makes, if the instruction has a successor.
    /// An unused result goes to the slot after the registers, which is free once the callee has returned.
    pub(crate) fn find_result_register(&self, address: usize) -> Option<usize> {
        let instruction = *self.code.instructions.get(address..)?.first_chunk::<2>()?.first()?;
        Some(operands::get_operands(instruction).writes.to_range().next().unwrap_or(self.register_count))
    }

    /// Whether `register` may be read after the instruction at `address` has raised, or has assigned `result_register`.
    #[inline]
    pub(crate) fn is_live_after(&self, address: usize, register: usize, result_register: Option<usize>) -> bool {
        (Some(register) != result_register && self.liveness.is_live(address + 1, register))
            || self.get_handler(address).is_some_and(|handler| self.liveness.is_live(handler.target as usize, register))
    }

    pub(crate) fn get_handler(&self, address: usize) -> Option<&Handler> {
        self.liveness.get_handler(&self.code, address)
    }
}

impl Module {
    /// Decodes and verifies the output of [`Program::encode`].
    pub fn load(bytes: &[u8]) -> Result<Self, LoadError> {
        if bytes.len() > PROGRAM_BYTES_MAX {
            return Err(LoadError::TooLong { length: bytes.len() });
        }
        let payload = bytes.strip_prefix(&MAGIC).ok_or(LoadError::UnknownFormat)?;
        let (program, snapshot_bytes) = postcard::take_from_bytes::<Program>(payload)
            .map_err(|error| LoadError::Malformed { reason: error.to_string() })?;
        verify::verify_program(&program)?;
        let mut pool = constants::build_constants(&program.constants)?;
        let snapshot = (!snapshot_bytes.is_empty()).then(|| {
            let reason = format!("its last {} bytes are not a snapshot", snapshot_bytes.len());
            Snapshot::decode(snapshot_bytes, &mut pool.words)
                .filter(|snapshot| snapshot.address < program.functions[0].instructions.len())
                .ok_or(LoadError::Malformed { reason })
        });
        let function_names = program.functions.iter().map(|function| function.name.clone()).collect();
        let get_attributes = |constant: &Constant| match constant {
            Constant::Str(name) => registry::get_attributes(name),
            _ => &[],
        };
        let find_fallback = |(name, index): &(String, u16)| Some((registry::find_builtin(name)?, usize::from(*index)));
        let runtime = Runtime::new(&program);
        let mut work_budget = liveness::WORK_MAX;
        let mut functions = Vec::with_capacity(program.functions.len());
        for code in program.functions {
            let liveness = Liveness::compute(&code, &mut work_budget);
            let liveness = liveness.ok_or_else(|| LoadError::TooComplex { function: code.name.clone() })?;
            let signature = build_signature(&code);
            let is_plain = get_closure_length(&code) == usize::from(code.capture_count)
                && code.register_count <= u8::MAX.into()
                && !code.is_generator;
            let get_default = |parameter: &bytecode::Parameter| match parameter.default {
                ParameterDefault::Constant(index) => pool.values[usize::from(index)],
                ParameterDefault::Required | ParameterDefault::Computed => Value::UNBOUND,
            };
            let plain_argument_counts = if is_plain { signature.get_plain_argument_counts() } else { 0..0 };
            let is_small = plain_argument_counts.contains(&code.parameters.len())
                && code.capture_count == 0
                && code.parameters.len() <= SMALL_ARGUMENT_COUNT_MAX
                && usize::from(code.register_count) <= SMALL_REGISTER_COUNT_MAX;
            functions.push(Function {
                operations: specialize::specialize(&code, &liveness, &program.constants, &pool.values),
                register_count: code.register_count.into(),
                plain_argument_counts,
                small_argument_count: if is_small { code.parameters.len() } else { usize::MAX },
                defaults: code.parameters.iter().map(get_default).collect(),
                closure_length: get_closure_length(&code),
                signature,
                code,
                liveness,
            });
        }
        specialize::select_small_calls(&mut functions);
        let has_builtin = |expected: &str| {
            program.constants.iter().any(|constant| matches!(constant, Constant::Builtin(name) if name == expected))
        };
        let top_level_count = observed::count_top_levels(&functions);
        let entry_caller = observed::find_entry_caller(&functions).filter(|_| has_builtin("_native.fork"));
        observed::select_copy_returns(&mut functions);
        let has_read_set =
            !program.is_atomic && ["meshvm.put", "meshvm.put_many", "meshvm.delete"].into_iter().any(has_builtin);
        let adds_data = ["meshvm.put", "meshvm.put_many", "meshvm.update", "meshvm.add"].into_iter().any(has_builtin);
        Ok(Self {
            only_deletes: has_builtin("meshvm.delete") && !adds_data,
            hash: Self::compute_hash(bytes),
            code_bytes: CODE_EXPANSION_FACTOR * (bytes.len() - snapshot_bytes.len()),
            functions,
            top_level_count,
            entry_caller,
            attributes: program.constants.iter().map(get_attributes).collect(),
            texts: program.constants.iter().map(|constant| ConstantText::new(constant).unwrap_or_default()).collect(),
            builtins: pool.values.iter().map(|value| REGISTRY.get_builtin(*value)).collect(),
            constants: pool.values,
            shared_words: pool.words,
            snapshot: snapshot.transpose()?,
            idle_heaps: Mutex::default(),
            global_names: program.global_names,
            fallbacks: program.fallbacks.iter().filter_map(find_fallback).collect(),
            symbols: Arc::new(Symbols {
                function_names,
                is_atomic: program.is_atomic,
                exception_classes: pool.exception_classes,
                runtime,
                has_read_set,
            }),
            registry: &REGISTRY,
        })
    }

    /// The BLAKE3 hash of the encoded module.
    pub fn hash(&self) -> [u8; 32] {
        self.hash
    }

    pub fn compute_hash(bytes: &[u8]) -> [u8; 32] {
        blake3::hash(bytes).into()
    }

    /// An estimate that includes the idle heaps.
    pub fn memory_bytes(&self) -> usize {
        let idle_heaps = self.idle_heaps.lock().unwrap_or_else(PoisonError::into_inner);
        let idle_bytes: usize = idle_heaps.iter().map(|words| words.capacity() * size_of::<Value>()).sum();
        self.code_bytes + self.get_shared_bytes() + idle_bytes
    }

    /// The same with exactly one heap, which a module needs while its stops run.
    pub fn get_running_bytes(&self) -> usize {
        self.code_bytes + 2 * self.get_shared_bytes()
    }

    /// The next stop then copies the shared words again.
    pub fn free_idle_heaps(&self) {
        self.idle_heaps.lock().unwrap_or_else(PoisonError::into_inner).clear();
    }

    /// The size of the module's constants and snapshot. While stops run, a few copies of them exist.
    pub fn get_shared_bytes(&self) -> usize {
        size_of_val(&self.shared_words[..])
    }

    /// Makes the entry point return at the first instruction that reads the request, and returns that address.
    pub(crate) fn truncate_entry_point(&mut self) -> Option<usize> {
        let Function { code, operations, .. } = &mut self.functions[0];
        let reads_request = |instruction: &Instruction| {
            operands::get_operands(*instruction).reads.iter().any(|window| window.to_range().contains(&0))
        };
        let address = code.instructions.iter().position(reads_request)?;
        code.instructions[address] = Instruction::Return { source: bytecode::Operand::Register(0) };
        operations[address].opcode = specialize::Opcode::Generic;
        Some(address)
    }

    /// Whether the program refers to `delete`, and to no other function that writes records.
    pub fn only_deletes(&self) -> bool {
        self.only_deletes
    }

    /// Whether `main` is decorated with `@atomic`.
    pub fn is_atomic(&self) -> bool {
        self.symbols.is_atomic
    }
}

fn build_signature(code: &bytecode::Function) -> Signature {
    let describe =
        |parameter: &bytecode::Parameter| (parameter.name.clone(), parameter.default == ParameterDefault::Required);
    Signature {
        function_name: QualifiedName::parse(&code.name).path.to_owned(),
        parameters: code.parameters.iter().map(describe).collect(),
        positional_only_count: code.positional_only_count.into(),
        positional_count: code.positional_count.into(),
        has_variadic_positional: code.has_variadic_positional,
        has_variadic_keyword: code.has_variadic_keyword,
    }
}

fn get_closure_length(code: &bytecode::Function) -> usize {
    let computed_defaults = code.parameters.iter().filter(|parameter| parameter.default == ParameterDefault::Computed);
    computed_defaults.count() + usize::from(code.capture_count)
}
