//! Generates register bytecode from the intermediate representation.

mod assembler;
mod collection;
mod control;
mod expression;
mod pool;
mod statement;
mod variable;

use meshvm_vm::LoadError;
use meshvm_vm::bytecode::{
    self, Instruction, Operand, PROGRAM_BYTES_MAX, Program, REGISTER_COUNT_MAX, Register, Window,
};
use ruff_text_size::TextSize;
use rustc_hash::{FxHashMap, FxHashSet};

use crate::ir::{Constant, Function, Module, ParameterDefault, VariableId};
use crate::source::{Refusal, Result};
use assembler::Assembler;
use control::Enclosure;
use pool::Pool;

/// Returns the encoded program, and whether it has a snapshot.
pub(crate) fn generate_program(module: &Module) -> Result<(Vec<u8>, bool)> {
    let mut pool = Pool::default();
    let functions = module.functions.iter().map(|function| generate_function(module, function, &mut pool));
    let functions = functions.collect::<Result<Vec<_>>>()?;
    check_limit("functions", functions.len(), bytecode::FunctionIndex::MAX.into())?;
    check_limit("distinct constants", pool.constants.len(), bytecode::CONSTANT_COUNT_MAX)?;
    check_limit("global variables", pool.globals.len(), bytecode::GlobalIndex::MAX.into())?;
    let program = Program {
        constants: pool.constants,
        global_names: pool.globals.iter().map(|variable| module.variables[variable.0].name.clone()).collect(),
        functions,
        fallbacks: module.fallbacks.iter().map(|(name, function)| (name.clone(), function.0 as u16)).collect(),
        is_atomic: module.is_atomic,
    };
    let mut bytes = program.encode();
    let code_bytes = bytes.len();
    check_limit("bytes of bytecode", code_bytes, PROGRAM_BYTES_MAX)?;
    // Otherwise only a cluster would refuse this program.
    if let Err(error @ LoadError::TooComplex { .. }) = meshvm_vm::append_snapshot(&mut bytes) {
        return Err(Refusal::at_offset(TextSize::default(), error.to_string()));
    }
    let has_snapshot = bytes.len() > code_bytes;
    Ok((bytes, has_snapshot))
}

/// Indices are truncated to 16 bits during generation; these checks refuse any program in which that happened.
fn check_limit(description: &str, count: usize, limit: usize) -> Result<()> {
    if count > limit {
        let message = format!("the program has {count} {description}, and the limit is {limit}");
        return Err(Refusal::at_offset(TextSize::default(), message)
            .with_help("import large tables as records, or pass them in the request"));
    }
    Ok(())
}

fn generate_function(module: &Module, function: &Function, pool: &mut Pool) -> Result<bytecode::Function> {
    let signature = &function.signature;
    let parameters = signature.defaults.iter().zip(&function.locals).map(|(default, variable)| bytecode::Parameter {
        name: module.variables[variable.0].name.clone(),
        default: match default {
            ParameterDefault::Required => bytecode::ParameterDefault::Required,
            ParameterDefault::Constant(constant) => {
                bytecode::ParameterDefault::Constant(pool.intern_constant(constant))
            }
            ParameterDefault::Computed => bytecode::ParameterDefault::Computed,
        },
    });
    let parameters = parameters.collect();

    let mut generator = Generator {
        module,
        pool,
        assembler: Assembler::new(),
        line: function.line,
        registers: FxHashMap::default(),
        checked_variables: FxHashSet::default(),
        next_register: 0,
        // A generator keeps its return value in its first register.
        register_count: function.is_generator.into(),
        enclosures: Vec::new(),
    };
    generator.emit_prologue(function);
    generator.emit_statements(&function.body);
    let source = generator.intern_operand(&Constant::None);
    generator.emit(Instruction::Return { source });

    let register_count = generator.register_count;
    if register_count > REGISTER_COUNT_MAX {
        let message = format!(
            "`{}` needs {register_count} variables and temporaries, and the limit is {REGISTER_COUNT_MAX}",
            function.name
        );
        return Err(Refusal::at_offset(function.offset, message)
            .in_file(function.file)
            .with_help("split the function, or keep the values in a list or dict"));
    }
    Ok(bytecode::Function {
        name: function.name.clone(),
        parameters,
        positional_only_count: signature.positional_only_count as u16,
        positional_count: signature.positional_count as u16,
        has_variadic_positional: signature.has_variadic_positional,
        has_variadic_keyword: signature.has_variadic_keyword,
        capture_count: function.captures.len() as u16,
        register_count: register_count as u16,
        is_generator: function.is_generator,
        ..generator.assembler.into_function()
    })
}

/// The state of code generation for one function. Registers are allocated as a stack, above the variables.
struct Generator<'a> {
    module: &'a Module,
    pool: &'a mut Pool,
    assembler: Assembler,
    /// The source line of the instructions being emitted.
    line: u32,
    /// Where each local or captured variable, or its cell, is.
    registers: FxHashMap<VariableId, Register>,
    /// The variables for which a `CheckBound` was emitted.
    checked_variables: FxHashSet<VariableId>,
    next_register: usize,
    register_count: usize,
    /// The loops and `finally` blocks around the current statement, the outermost first.
    enclosures: Vec<Enclosure>,
}

impl Generator<'_> {
    fn emit(&mut self, instruction: Instruction) {
        self.assembler.emit(instruction, self.line);
    }

    fn emit_move(&mut self, destination: Register, source: Operand) {
        if source != Operand::Register(destination) {
            self.emit(Instruction::Move { destination, source });
        }
    }

    fn intern_operand(&mut self, constant: &Constant) -> Operand {
        Operand::Constant(self.pool.intern_constant(constant))
    }

    fn allocate_window(&mut self, count: usize) -> Window {
        let first = self.next_register as Register;
        self.next_register += count;
        self.register_count = self.register_count.max(self.next_register);
        Window { first, count: count as u16 }
    }

    fn allocate_register(&mut self) -> Register {
        self.allocate_window(1).first
    }

    /// Runs `generate` at source line `line`, and then frees the registers that it allocated.
    fn generate_scoped<T>(&mut self, line: u32, generate: impl FnOnce(&mut Self) -> T) -> T {
        let saved = (self.next_register, std::mem::replace(&mut self.line, line));
        let result = generate(self);
        (self.next_register, self.line) = saved;
        result
    }
}

/// Returns the registers of `window`.
fn list_registers(window: Window) -> impl Iterator<Item = Register> {
    (0..window.count).map(move |index| window.first.wrapping_add(index))
}
