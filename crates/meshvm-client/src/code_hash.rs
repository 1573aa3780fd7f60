//! A hash of what a program does. It ignores line numbers and the compiler's prelude, so a job is still recognized after
//! a comment is edited or the compiler is upgraded.

use std::collections::HashMap;
use std::sync::Mutex;

use bytes::Bytes;
use meshvm_protocol::JobDefinition;
use meshvm_vm::bytecode::{Constant, Instruction, MAGIC, Program};
use serde_json::{Value, json};
use twox_hash::XxHash3_128;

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
    let program = module.get(MAGIC.len()..).and_then(|payload| postcard::from_bytes(payload).ok());
    let hash = program.as_ref().and_then(hash_program).unwrap_or_else(|| XxHash3_128::oneshot(module));
    *LAST_HASH.lock().unwrap() = Some((module.clone(), hash));
    hash
}

/// Whether the definitions differ at most in what the code hash ignores.
pub(crate) fn are_equivalent(first: &JobDefinition, second: &JobDefinition) -> bool {
    *first == JobDefinition { module: first.module.clone(), ..second.clone() }
        && compute_code_hash(&first.module) == compute_code_hash(&second.module)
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

/// Returns `None` if the program has an invalid index, or an instruction with a field of unknown meaning.
fn hash_program(program: &Program) -> Option<u128> {
    let (mut traversal, mut hasher) = (Traversal::default(), XxHash3_128::with_seed(program.is_atomic.into()));
    let mut next_number = traversal.number_item(Item::Function(0));
    while let Some(&item) = traversal.items.get(next_number) {
        let description = match item {
            Item::Constant(index) => traversal.describe_constant(program.constants.get(index)?),
            Item::Global(index) => json!({"global": program.global_names.get(index)?}),
            Item::Function(index) => traversal.describe_function(program, index)?,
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
            // JSON cannot distinguish the infinities.
            scalar => json!(format!("{scalar:?}")),
        }
    }

    fn describe_function(&mut self, program: &Program, index: usize) -> Option<Value> {
        let function = program.functions.get(index)?;
        if index > 0 && function.lines.iter().all(|&line| line == 0) {
            return Some(json!({"prelude": function.name}));
        }
        let mut description = json!(function);
        description["lines"].take();
        // Earlier compilers did not qualify the names of nested functions.
        description["name"] = json!(function.name.rsplit('.').next());
        // Nor did they append an unreachable return to a final raise.
        if let [.., Instruction::Raise { .. }, Instruction::Return { .. }] = function.instructions[..]
            && function.lines.last() == Some(&0)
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
