//! A hash of what a program does. It ignores line numbers and the compiler's prelude, so a job is still recognized after
//! a comment is edited or the compiler is upgraded.

use std::collections::HashMap;
use std::sync::Mutex;

use bytes::Bytes;
use meshvm_compiler::Entry;
use meshvm_protocol::{JobDefinition, JobNumber};
use meshvm_vm::bytecode::{Constant, Function, Handler, Instruction, MAGIC, Parameter, ParameterDefault, Program};
use serde_json::{Value, json};
use twox_hash::XxHash3_128;

use crate::jobs::program_file::compile_entry;
use crate::task_stream::run_blocking;
use crate::{Client, Result};

/// The numeric fields of instructions that are not indexes into a table of the program.
const LOCAL_FIELDS: [&str; 15] = [
    "Register",
    "cell",
    "collection",
    "count",
    "destination",
    "exception",
    "exit",
    "first",
    "iterator",
    "keywords",
    "object",
    "positional",
    "register",
    "starred",
    "target",
];

/// A service launches the same module again and again.
static LAST_HASH: Mutex<Option<(Bytes, u128)>> = Mutex::new(None);

pub(crate) fn compute_code_hash(module: &Bytes) -> u128 {
    if let Some((_, hash)) = LAST_HASH.lock().unwrap().as_ref().filter(|(last_module, _)| last_module == module) {
        return *hash;
    }
    let hash = decode_program(module).as_ref().and_then(hash_program).unwrap_or_else(|| XxHash3_128::oneshot(module));
    *LAST_HASH.lock().unwrap() = Some((module.clone(), hash));
    hash
}

fn decode_program(module: &[u8]) -> Option<Program> {
    postcard::from_bytes(module.get(MAGIC.len()..)?).ok()
}

/// Like `compute_code_hash`, for the last function of `module` with this name, and the functions that it names.
pub(crate) fn hash_function(module: &[u8], name: &str) -> Option<u128> {
    let program = decode_program(module)?;
    let has_name = |function: &Function| function.name.rsplit(':').next() == Some(name);
    hash_reachable_code(&program, program.functions.iter().rposition(has_name)?)
}

impl Client {
    /// Whether `submitted` differs from `stored`, the definition of `job`, at most in what the code hash ignores and in
    /// its compiler.
    pub(crate) async fn are_equivalent(
        &self,
        job: JobNumber,
        stored: &JobDefinition,
        submitted: &JobDefinition,
    ) -> Result<bool> {
        let code_hash = compute_code_hash(&submitted.module);
        let modules = (stored.module.clone(), stored.combiner.clone());
        Ok(*stored == JobDefinition { module: modules.0, combiner: modules.1, ..submitted.clone() }
            && self.have_equivalent_combiners(job, stored, submitted).await?
            && (compute_code_hash(&stored.module) == code_hash
                || self.compare_source(job, code_hash).await? == Some(true)))
    }

    /// The code hash of a module may omit `combine`, which `main` does not call.
    async fn have_equivalent_combiners(
        &self,
        job: JobNumber,
        stored: &JobDefinition,
        submitted: &JobDefinition,
    ) -> Result<bool> {
        let (Some(stored), Some(submitted)) = (&stored.combiner, &submitted.combiner) else {
            return Ok(stored.combiner == submitted.combiner);
        };
        let code_hash = compute_code_hash(submitted);
        Ok(compute_code_hash(stored) == code_hash
            || self.compare_entry(job, Entry::Combine, code_hash).await? == Some(true))
    }

    /// Whether this compiler gives the source of `job` the hash `code_hash`; `None` if the source is not stored.
    pub(crate) async fn compare_source(&self, job: JobNumber, code_hash: u128) -> Result<Option<bool>> {
        self.compare_entry(job, Entry::Main, code_hash).await
    }

    async fn compare_entry(&self, job: JobNumber, entry: Entry, code_hash: u128) -> Result<Option<bool>> {
        let Some(source) = self.find_source(job).await? else { return Ok(None) };
        run_blocking(move || {
            Ok(Some(
                compile_entry(&source, None, entry).is_ok_and(|module| compute_code_hash(&module.into()) == code_hash),
            ))
        })
        .await
    }
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Item {
    Constant(usize),
    Function(usize),
    Global(usize),
}

/// Numbers the items that the entry point can reach, in breadth-first order.
#[derive(Default)]
struct Traversal {
    items: Vec<Item>,
    numbers: HashMap<Item, usize>,
}

fn hash_program(program: &Program) -> Option<u128> {
    hash_reachable_code(program, 0)
}

/// Returns `None` if the program has an invalid index, or an instruction with a field of unknown meaning. The patterns
/// here and below are exhaustive, so that a new field or variant of the bytecode cannot be omitted.
fn hash_reachable_code(program: &Program, function: usize) -> Option<u128> {
    // Fallbacks are library functions, which are linked for the builtins that the code names.
    let Program { constants, global_names, functions, fallbacks: _, is_atomic } = program;
    let (mut traversal, mut hasher) =
        (Traversal::default(), XxHash3_128::with_seed((*is_atomic && function == 0).into()));
    let mut next_number = traversal.number_item(Item::Function(function));
    while let Some(&item) = traversal.items.get(next_number) {
        let description = match item {
            Item::Constant(index) => traversal.describe_constant(constants.get(index)?),
            Item::Global(index) => json!({"global": global_names.get(index)?}),
            Item::Function(index) => traversal.describe_function(functions.get(index)?, index)?,
        };
        hasher.write(description.to_string().as_bytes());
        next_number += 1;
    }
    Some(hasher.finish_128())
}

impl Traversal {
    fn number_item(&mut self, item: Item) -> usize {
        *self.numbers.entry(item).or_insert_with(|| {
            self.items.push(item);
            self.items.len() - 1
        })
    }

    fn describe_constant(&mut self, constant: &Constant) -> Value {
        let mut number_constant = |&index: &u16| self.number_item(Item::Constant(index.into()));
        match constant {
            Constant::Tuple(items) => json!({"tuple": items.iter().map(number_constant).collect::<Vec<_>>()}),
            Constant::ExceptionClass { name, base } => json!({"class": name, "base": number_constant(base)}),
            &Constant::Function(index) => json!({"function": self.number_item(Item::Function(index.into()))}),
            Constant::Float(number) => json!({"float": number.to_bits()}),
            Constant::None
            | Constant::Bool(_)
            | Constant::Int(_)
            | Constant::BigInt(_)
            | Constant::Str(_)
            | Constant::Bytes(_)
            | Constant::Builtin(_) => json!(constant),
        }
    }

    fn describe_parameter(&mut self, Parameter { name, default }: &Parameter) -> Value {
        match *default {
            ParameterDefault::Constant(index) => json!([name, self.number_item(Item::Constant(index.into()))]),
            ParameterDefault::Required | ParameterDefault::Computed => json!([name, default]),
        }
    }

    fn describe_function(&mut self, function: &Function, index: usize) -> Option<Value> {
        let Function {
            name,
            parameters,
            positional_only_count,
            positional_count,
            has_variadic_positional,
            has_variadic_keyword,
            capture_count,
            register_count,
            is_generator,
            instructions,
            lines,
            handlers,
        } = function;
        if index > 0 && lines.iter().all(|&line| line == 0) {
            return Some(json!({"prelude": name}));
        }
        let parameters: Vec<_> = parameters.iter().map(|parameter| self.describe_parameter(parameter)).collect();
        let describe_handler = |&Handler { start, end, target, exception }| (start, end, target, exception);
        let mut description = json!({
            // Earlier compilers did not qualify the names of nested functions.
            "name": name.rsplit('.').next(),
            "file": name.split_once(':').map(|(file, _)| file),
            "parameters": parameters,
            "counts": [positional_only_count, positional_count, capture_count, register_count],
            "flags": [has_variadic_positional, has_variadic_keyword, is_generator],
            "instructions": instructions,
            "handlers": Vec::from_iter(handlers.iter().map(describe_handler)),
        });
        // Nor did they append an unreachable return to a final raise.
        if let [.., Instruction::Raise { .. }, Instruction::Return { .. }] = instructions[..]
            && lines.last() == Some(&0)
        {
            description["instructions"].as_array_mut()?.pop();
        }
        for instruction in description["instructions"].as_array_mut()? {
            for (opcode, fields) in instruction.as_object_mut()? {
                self.renumber_fields(opcode, fields)?;
            }
        }
        Some(description)
    }

    fn renumber_fields(&mut self, opcode: &str, fields: &mut Value) -> Option<()> {
        for (name, value) in fields.as_object_mut()? {
            if value.is_object() || value.is_array() {
                self.renumber_fields(opcode, value)?;
            } else if let Some(index) = value.as_u64().map(|index| index as usize) {
                let item = match name.as_str() {
                    "Constant" | "name" => Item::Constant(index),
                    "keywords" if opcode != "CallStarred" => Item::Constant(index),
                    "function" => Item::Function(index),
                    "global" => Item::Global(index),
                    name if LOCAL_FIELDS.contains(&name) => continue,
                    _ => return None,
                };
                *value = self.number_item(item).into();
            }
        }
        Some(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn hash_ignores_only_the_return_that_the_compiler_appends_to_a_final_raise() {
        let source = "def main(amount):\n    if amount >= 0:\n        return 1\n    raise ValueError('negative')\n";
        let module = meshvm_compiler::compile(source).unwrap();
        let mut program: Program = postcard::from_bytes(&module[MAGIC.len()..]).unwrap();
        let expected = hash_program(&program).unwrap();
        for is_equal in [true, false] {
            let function = program.functions.iter_mut().find(|function| function.name == "main").unwrap();
            function.instructions.pop();
            function.lines.pop();
            assert_eq!(hash_program(&program) == Some(expected), is_equal);
        }
    }
}
