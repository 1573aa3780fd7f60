//! The optimizations that keep programs fast and their state small.

use meshvm_vm::bytecode::{Instruction, MAGIC, Program};

fn compile_program(source: &str) -> Program {
    postcard::from_bytes(&meshvm_compiler::compile(source).unwrap()[MAGIC.len()..]).unwrap()
}

fn count_instructions(program: &Program, predicate: fn(&Instruction) -> bool) -> usize {
    program.functions.iter().flat_map(|function| &function.instructions).filter(|entry| predicate(entry)).count()
}

#[test]
fn reconcile_needs_no_globals_closures_generators_or_bound_checks() {
    let program = compile_program(include_str!("../../../workload/reconcile.py"));
    assert_eq!(program.global_names, Vec::<String>::new());
    assert!(program.functions.iter().all(|function| !function.is_generator));
    let is_overhead = |instruction: &Instruction| {
        use Instruction::{CheckBound, Clear, MakeCell, MakeFunction};
        matches!(instruction, CheckBound { .. } | Clear { .. } | MakeCell { .. } | MakeFunction { .. })
    };
    assert_eq!(count_instructions(&program, is_overhead), 0);
}

#[test]
fn constant_expressions_are_folded_across_definitions() {
    let program = compile_program("def main(x):\n    return B\nA = 60 * 60\nB = (A * 24, -A, 'a' + 'b')\n");
    assert!(matches!(program.functions[1].instructions[..], [Instruction::Return { .. }]));
}

#[test]
fn only_reassigned_captures_need_a_cell() {
    let program = compile_program("def main(x):\n    y = z = 1\n    w = 2\n    z = 3\n    return lambda: x + w + z\n");
    assert_eq!(count_instructions(&program, |instruction| matches!(instruction, Instruction::MakeCell { .. })), 1);
}

#[test]
fn prelude_is_linked_on_use() {
    assert_eq!(compile_program("def main(x):\n    return len(x)\n").functions.len(), 2);
    let program = compile_program("def main(x):\n    return sorted(x, key=len)\n");
    assert!(program.fallbacks.iter().any(|(name, _)| name == "sorted"));
    assert!(program.fallbacks.iter().all(|(name, _)| name != "zip"));
}
