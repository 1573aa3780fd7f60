//! The checks that let the interpreter index registers, constants, globals and instructions without failing.
//! The types of values are checked at run time instead.

use super::operands::get_operands;
use super::{LoadError, build_signature, get_closure_length};
use crate::bytecode::{
    CONSTANT_COUNT_MAX, Collection, Constant, ConstantIndex, Function, Instruction, ParameterDefault, Program,
    REGISTER_COUNT_MAX,
};

pub(super) fn verify_program(program: &Program) -> Result<(), LoadError> {
    let new_error = |reason: &str| Err(LoadError::Malformed { reason: reason.to_owned() });
    if program.constants.len() > CONSTANT_COUNT_MAX {
        return new_error("it has too many constants");
    }
    if program.functions.len() > 1 << u16::BITS || program.global_names.len() > 1 << u16::BITS {
        return new_error("it has too many functions or globals");
    }
    let closure_lengths: Vec<usize> = program.functions.iter().map(get_closure_length).collect();
    let is_entry_point = |function: &Function| {
        function.positional_count == 1 && build_signature(function).get_slot_count() == 1 && !function.is_generator
    };
    if !program.functions.first().is_some_and(is_entry_point) || closure_lengths[0] != 0 {
        return new_error("function 0 is not a plain function with one parameter");
    }
    let is_constant_function = |index: &u16| closure_lengths.get(usize::from(*index)) == Some(&0);
    let is_invalid =
        |constant: &Constant| matches!(constant, Constant::Function(index) if !is_constant_function(index));
    if !program.fallbacks.iter().all(|(_, index)| is_constant_function(index))
        || program.constants.iter().any(is_invalid)
    {
        return new_error("a fallback or a constant is not a function without captures");
    }
    for function in &program.functions {
        if let Some(reason) = find_function_error(program, function) {
            return Err(LoadError::InvalidFunction { function: function.name.clone(), reason });
        }
        for (address, &instruction) in function.instructions.iter().enumerate() {
            if !are_operands_valid(program, function, instruction)
                || !are_details_valid(program, function, &closure_lengths, instruction)
            {
                return Err(LoadError::InvalidInstruction { function: function.name.clone(), address, instruction });
            }
        }
    }
    Ok(())
}

fn find_function_error(program: &Program, function: &Function) -> Option<&'static str> {
    let (register_count, instruction_count) = (usize::from(function.register_count), function.instructions.len());
    let are_defaults_valid = function.parameters.iter().all(|parameter| match parameter.default {
        ParameterDefault::Constant(index) => usize::from(index) < program.constants.len(),
        ParameterDefault::Required | ParameterDefault::Computed => true,
    });
    let are_handlers_valid = function.handlers.iter().all(|handler| {
        handler.start <= handler.end
            && handler.end as usize <= instruction_count
            && (handler.target as usize) < instruction_count
            && handler.exception < function.register_count
    });
    let checks = [
        (register_count <= REGISTER_COUNT_MAX, "it has too many registers"),
        (
            build_signature(function).get_slot_count() + usize::from(function.capture_count) <= register_count,
            "it has fewer registers than parameters and captures",
        ),
        (
            function.positional_only_count <= function.positional_count
                && usize::from(function.positional_count) <= function.parameters.len(),
            "its parameter counts are inconsistent",
        ),
        (are_defaults_valid, "a default is out of range"),
        (are_handlers_valid, "an exception handler is out of range"),
        (function.lines.len() == instruction_count, "it does not have one line per instruction"),
        (
            function.instructions.last().is_some_and(|last| get_operands(*last).is_terminator),
            "execution can continue past its last instruction",
        ),
    ];
    checks.into_iter().find(|(is_valid, _)| !is_valid).map(|(_, reason)| reason)
}

fn are_operands_valid(program: &Program, function: &Function, instruction: Instruction) -> bool {
    let operands = get_operands(instruction);
    let mut windows = operands.reads.iter().chain([&operands.writes]);
    windows.all(|window| window.to_range().end <= function.register_count.into())
        && operands.constants.iter().all(|index| usize::from(*index) < program.constants.len())
        && operands.jump_target.is_none_or(|target| (target as usize) < function.instructions.len())
}

fn are_details_valid(
    program: &Program,
    function: &Function,
    closure_lengths: &[usize],
    instruction: Instruction,
) -> bool {
    let get_constant = |index: ConstantIndex| program.constants.get(usize::from(index));
    let is_name = |index| matches!(get_constant(index), Some(Constant::Str(_)));
    let are_keywords_valid = |keywords: Option<ConstantIndex>, argument_count: u16| {
        keywords.is_none_or(
            |index| matches!(get_constant(index), Some(Constant::Tuple(names)) if names.len() <= argument_count.into()),
        )
    };
    match instruction {
        Instruction::CheckAttribute { name, .. }
        | Instruction::SetAttribute { name, .. }
        | Instruction::DeleteAttribute { name, .. }
        | Instruction::CheckBound { name, .. }
        | Instruction::LoadCell { name, .. }
        | Instruction::GetAttribute { name, .. } => is_name(name),
        Instruction::LoadGlobal { global, .. } | Instruction::StoreGlobal { global, .. } => {
            usize::from(global) < program.global_names.len()
        }
        Instruction::MakeFunction { function, values, .. } => {
            closure_lengths.get(usize::from(function)) == Some(&values.count.into())
        }
        Instruction::Build { collection: Collection::Dict, items, .. } => items.count % 2 == 0,
        Instruction::Unpack { targets, starred, .. } => starred.is_none_or(|position| position < targets.count),
        Instruction::Call { arguments, keywords, .. } => are_keywords_valid(keywords, arguments.count),
        Instruction::CallMethod { name, arguments, keywords, .. } => {
            is_name(name) && are_keywords_valid(keywords, arguments.count)
        }
        Instruction::Yield { .. } => function.is_generator,
        _ => true,
    }
}
