//! The instructions of the compiler's generated code and library that VM version 2 observes.
//!
//! The loader finds them by their functions' names, so stored modules and those of an earlier client need no change. Each
//! has an opcode of its own, which leaves the inner loop only in version 2.

use super::specialize::Opcode;
use super::{Function, QualifiedName};
use crate::bytecode;

/// The name of the function that runs the top level of a file.
pub(crate) const TOP_LEVEL_NAME: &str = "<module>";
/// The function of the compiler's library that calls `main`, or the function of a child, after the top level.
pub(crate) const ENTRY_CALLER_NAME: &str = "call_entry";

impl bytecode::Function {
    pub(crate) fn is_in_library(&self) -> bool {
        self.lines.iter().all(|line| *line == 0)
    }

    /// The parameters of which this function returns a plain copy, if they are dicts. Later ones replace entries of earlier ones.
    pub(crate) fn list_copied_parameters(&self) -> &'static [usize] {
        let parameters: &[usize] = match self.name.as_str() {
            "_DerivedDict.copy" => &[0],
            "_DerivedDict.__or__" | "create_dict" | "dict" => &[0, 1],
            "_DerivedDict.__ror__" => &[1, 0],
            "apply_to_wrapped" => &[2, 3],
            _ => return &[],
        };
        let is_valid = self.is_in_library() && parameters.iter().all(|index| *index < usize::from(self.register_count));
        if is_valid { parameters } else { &[] }
    }
}

/// The top levels are the first functions.
pub(super) fn count_top_levels(functions: &[Function]) -> usize {
    functions.iter().take_while(|function| QualifiedName::parse(&function.code.name).path == TOP_LEVEL_NAME).count()
}

pub(super) fn find_entry_caller(functions: &[Function]) -> Option<usize> {
    functions.iter().position(|function| function.code.name == ENTRY_CALLER_NAME && function.code.is_in_library())
}

/// Selects [`Opcode::ReturnCopy`], and [`Opcode::ReturnObserved`] in the library's `update_dict(target, source, **entries)`.
pub(super) fn select_copy_returns(functions: &mut [Function]) {
    for Function { code, operations, .. } in functions {
        let opcode = if code.name == "update_dict" && code.is_in_library() && code.register_count >= 3 {
            Opcode::ReturnObserved
        } else if !code.list_copied_parameters().is_empty() {
            Opcode::ReturnCopy
        } else {
            continue;
        };
        for operation in operations.iter_mut().filter(|operation| operation.opcode == Opcode::Return) {
            operation.opcode = opcode;
        }
    }
}
