//! States in which an instruction has buffered the items of a generator, as in 0.2.0, although it now takes them one by one.

use std::sync::Arc;

use meshvm_vm::Module;
use meshvm_vm::bytecode::{BinaryOperator, Instruction, MAGIC, Operand, Program, Window};

use crate::support::{Runner, compile, format_result};

const MODULE_FINGERPRINT_RANGE: std::ops::Range<usize> = 4..8;

/// Runs the first four stops of `statements` with a starred `Unpack`, which buffers, as the consumer of `rows`.
fn resume_with_buffered_items(statements: &str) -> String {
    let source = format!(
        "
from meshvm import hop
def read_rows():
    for index in range(6):
        hop('a')
        yield index, 0
def main(totals):
    rows = read_rows()
    {statements}"
    );
    let mut program: Program = postcard::from_bytes(&compile(&source)[MAGIC.len()..]).unwrap();
    let create_runner = |program: &Program| Runner {
        module: Arc::new(Module::load(&program.encode()).unwrap()),
        ..Runner::new(&source)
    };
    let mut runner = create_runner(&program);
    for instruction in &mut program.functions.iter_mut().find(|function| function.name == "main").unwrap().instructions
    {
        match *instruction {
            Instruction::Unpack { ref mut starred, .. } => *starred = Some(0),
            Instruction::Binary { operator: BinaryOperator::Or, right: source @ Operand::Register(first), .. } => {
                *instruction = Instruction::Unpack { source, targets: Window { first, count: 1 }, starred: Some(0) };
            }
            _ => {}
        }
    }
    let mut buffering_runner = create_runner(&program);
    buffering_runner.run("{}");
    runner.run("{}");
    let mut state = buffering_runner.states.remove(4);
    let mut image = state.image.to_vec();
    image[MODULE_FINGERPRINT_RANGE].copy_from_slice(&runner.states[0].image[MODULE_FINGERPRINT_RANGE]);
    state.image = image.into();
    runner.machine.resume(&runner.module, runner.budget, &state).unwrap();
    format_result(&runner.run_to_end("a".to_owned()))
}

#[test]
fn failed_unpacking_keeps_the_buffered_items() {
    let statements = "try:\n        _, _ = rows\n    except ValueError:\n        return [row[0] for row in rows]";
    assert_eq!(resume_with_buffered_items(statements), "[3,4,5]");
}

#[test]
fn dict_union_keeps_the_buffered_items() {
    assert_eq!(resume_with_buffered_items("totals |= rows; return list(totals)"), "[0,1,2,3,4,5]");
}
