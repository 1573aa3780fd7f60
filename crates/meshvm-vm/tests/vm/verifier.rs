use meshvm_vm::bytecode::{
    Constant, Function, Handler, Instruction, Operand, Parameter, ParameterDefault, Program, Window,
};
use meshvm_vm::{LoadError, Module};

const RETURN: Instruction = Instruction::Return { source: Operand::Register(0) };

/// Loads a valid program after `modify` has changed it.
fn load_modified(modify: impl FnOnce(&mut Program)) -> Result<Module, LoadError> {
    let entry_point = Function {
        name: "entry".to_owned(),
        parameters: vec![Parameter { name: "request".to_owned(), default: ParameterDefault::Required }],
        positional_count: 1,
        register_count: 2,
        instructions: vec![RETURN; 2],
        lines: vec![1; 2],
        ..Function::default()
    };
    let mut program = Program { constants: vec![Constant::None], functions: vec![entry_point], ..Program::default() };
    modify(&mut program);
    Module::load(&program.encode())
}

#[test]
fn operands_out_of_range_are_refused() {
    let (source, items) = (Operand::Register(0), Window { first: 1, count: 1 });
    let instructions = [
        Instruction::Move { destination: 2, source },
        Instruction::Move { destination: 0, source: Operand::Constant(1) },
        Instruction::Jump { target: 2 },
        Instruction::LoadGlobal { destination: 0, global: 0 },
        Instruction::Concatenate { destination: 0, parts: Window { first: 1, count: 2 } },
        Instruction::MakeFunction { destination: 0, function: 0, values: items },
        Instruction::Unpack { targets: items, source, starred: Some(1) },
        Instruction::GetAttribute { destination: 0, object: source, name: 0 },
        Instruction::Call { destination: 0, callee: source, arguments: items, keywords: Some(0) },
        Instruction::Yield { source },
    ];
    load_modified(|_| ()).unwrap();
    for instruction in instructions {
        let error = load_modified(|program| program.functions[0].instructions[0] = instruction).unwrap_err();
        assert_eq!(error, LoadError::InvalidInstruction { function: "entry".to_owned(), address: 0, instruction });
    }
}

#[test]
fn invalid_structure_is_refused() {
    type Modification = fn(&mut Program);
    let cases: [(Modification, &str); 8] = [
        (|program| program.functions.clear(), "function 0 is not a plain function"),
        (|program| program.functions[0].register_count = 0, "fewer registers than parameters"),
        (|program| program.functions[0].lines.clear(), "one line per instruction"),
        (
            |program| program.functions[0].instructions[1] = Instruction::Clear { register: 0 },
            "past its last instruction",
        ),
        (
            |program| program.functions[0].handlers.push(Handler { start: 0, end: 1, target: 2, exception: 0 }),
            "handler",
        ),
        (|program| program.constants.push(Constant::Tuple(vec![1])), "constant 1 is invalid"),
        (|program| program.constants.push(Constant::Builtin("open".to_owned())), "unknown builtin \"open\""),
        (|program| program.constants.push(Constant::Function(1)), "not a function without captures"),
    ];
    for (modify, expected) in cases {
        let message = load_modified(modify).unwrap_err().to_string();
        assert!(message.contains(expected), "expected {expected:?} in {message:?}");
    }
    assert_eq!(Module::load(b"def main(request): pass").unwrap_err(), LoadError::UnknownFormat);
}
