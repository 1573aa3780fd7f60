//! Lowers the syntax tree to the intermediate representation and refuses what is outside the subset.

mod call;
mod comprehension;
mod exception;
mod expression;
mod function;
mod hints;
mod imports;
mod literal;
mod module;
mod prelude;
mod scope;
mod statement;

use ruff_python_ast::Stmt;
use ruff_text_size::{Ranged, TextRange};

use crate::ir::{FunctionId, LoopId, Module, VariableId};
use crate::source::{Result, Source};
use prelude::Linker;
use scope::Scope;

/// Lowers a parsed program together with the prelude functions that it needs.
pub(crate) fn lower_module(source: &Source, statements: &[Stmt]) -> Result<Module> {
    let mut lowerer = Lowerer {
        source: Some(source),
        module: Module::default(),
        scopes: Vec::new(),
        contexts: Vec::new(),
        loop_count: 0,
        main_range: None,
        may_raise_stop_iteration: false,
        evaluates_annotations: true,
        linker: Linker::default(),
    };
    lowerer.lower_top_level(statements)?;
    lowerer.lower_linked_functions()?;
    Ok(lowerer.module)
}

struct Lowerer<'a> {
    /// `None` while lowering the prelude.
    source: Option<&'a Source>,
    module: Module,
    /// The module's scope first.
    scopes: Vec<Scope<'a>>,
    /// The functions that enclose the current node, the outermost first.
    contexts: Vec<FunctionContext>,
    loop_count: usize,
    /// The top-level definition of `main`, if nothing else assigns that name.
    main_range: Option<TextRange>,
    /// Whether the program mentions `next` or `StopIteration`.
    may_raise_stop_iteration: bool,
    /// False after `from __future__ import annotations`.
    evaluates_annotations: bool,
    linker: Linker,
}

struct FunctionContext {
    id: FunctionId,
    /// The loop that `break` and `continue` refer to.
    current_loop: Option<LoopId>,
    /// The exception that a bare `raise` refers to.
    current_exception: Option<VariableId>,
}

impl Lowerer<'_> {
    fn find_line(&self, node: impl Ranged) -> u32 {
        self.source.map_or(0, |source| source.find_line(node.start()))
    }

    fn is_in_prelude(&self) -> bool {
        self.source.is_none()
    }

    fn get_context(&mut self) -> &mut FunctionContext {
        self.contexts.last_mut().expect("all code is inside a function")
    }

    fn create_loop(&mut self) -> LoopId {
        self.loop_count += 1;
        LoopId(self.loop_count)
    }
}
