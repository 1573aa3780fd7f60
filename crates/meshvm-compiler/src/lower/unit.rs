//! The state of each file of the program, and the switch from one file to another.

use indexmap::IndexMap;
use ruff_python_ast::Stmt;
use ruff_text_size::TextSize;
use rustc_hash::FxHashSet;

use super::scope::{Scope, ScopeKind, Symbol};
use super::{FunctionContext, Lowerer};
use crate::files::{Reassignments, SourceFile};
use crate::ir::{FunctionId, VariableId};

/// The index of the main file, and of the function that is its top level and the entry point.
pub(super) const MAIN_FILE: usize = 0;

/// Where the code being lowered comes from.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum CodeSource {
    /// The index of a file of the program. The function with the same index runs its top level.
    File(usize),
    Library(&'static str),
}

pub(super) struct Unit<'a> {
    /// While the file is the current one, its scope is `Lowerer::scopes[0]` instead.
    scope: Option<Scope<'a>>,
    pub(super) phase: Phase,
    /// Whether a circular import has resolved a variable, which therefore cannot become a constant.
    pub(super) is_read_early: bool,
    /// Whether another file may run, and read a name of this one, before this top level has assigned it.
    pub(super) is_circular: bool,
    /// If `is_circular`, the variable through which the files of cycles read each constant name, with its statement.
    pub(super) exported_variables: IndexMap<&'a str, (VariableId, &'a Stmt)>,
    /// If `is_circular`, the start of the first top-level statement that may run another file.
    pub(super) interruptible_offset: Option<TextSize>,
    /// For each module that a function may use before the top level has bound it, a variable that is unassigned until then.
    pub(super) import_flags: IndexMap<&'a str, VariableId>,
    /// If a program may read this module as an attribute of its package, a variable that is unassigned until it has run.
    pub(super) completion_flag: Option<VariableId>,
    /// The names with one assignment, which precedes every read.
    pub(super) final_names: FxHashSet<&'a str>,
    /// The result of `get_reassignments`, once it is needed.
    pub(super) reassigned_submodules: Option<Reassignments<'a>>,
    /// False after `from __future__ import annotations`.
    pub(super) evaluates_annotations: bool,
    /// The top-level statements, each with the symbol that replaces it.
    pub(super) statements: Vec<(&'a Stmt, Option<Symbol>)>,
}

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Phase {
    Parsed,
    Declaring,
    Declared,
    Lowered,
}

impl Unit<'_> {
    pub(super) fn new() -> Self {
        Self {
            scope: None,
            phase: Phase::Parsed,
            is_read_early: false,
            is_circular: false,
            exported_variables: IndexMap::new(),
            interruptible_offset: None,
            import_flags: IndexMap::new(),
            completion_flag: None,
            final_names: FxHashSet::default(),
            reassigned_submodules: None,
            evaluates_annotations: true,
            statements: Vec::new(),
        }
    }
}

impl<'a> Lowerer<'a> {
    /// Returns `None` in the library.
    pub(super) fn get_file(&self) -> Option<&'a SourceFile> {
        self.get_file_index().map(|index| &self.files[index])
    }

    pub(super) fn get_file_index(&self) -> Option<usize> {
        match self.code_source {
            CodeSource::File(index) => Some(index),
            CodeSource::Library(_) => None,
        }
    }

    pub(super) fn is_in_library(&self) -> bool {
        self.get_file_index().is_none()
    }

    /// Returns the value of `__name__`.
    pub(super) fn get_module_name(&self) -> &'a str {
        match self.code_source {
            CodeSource::File(index) => &self.files[index].name,
            CodeSource::Library(name) => name,
        }
    }

    /// Runs `lower` at the top level of `code_source`, and then returns to the current position.
    pub(super) fn enter_unit<T>(&mut self, code_source: CodeSource, lower: impl FnOnce(&mut Self) -> T) -> T {
        let (previous_source, inner_scopes) = (self.code_source, self.scopes.split_off(1));
        self.switch_module_scope(code_source);
        let top_level = FunctionContext::new(FunctionId(self.get_file_index().unwrap_or(MAIN_FILE)), String::new());
        let contexts = std::mem::replace(&mut self.contexts, vec![top_level]);
        let result = lower(self);
        self.scopes.truncate(1);
        self.switch_module_scope(previous_source);
        self.scopes.extend(inner_scopes);
        self.contexts = contexts;
        result
    }

    fn switch_module_scope(&mut self, code_source: CodeSource) {
        let scope = self.scopes.pop();
        if let Some(index) = self.get_file_index() {
            self.units[index].scope = scope;
        }
        self.code_source = code_source;
        let scope = self.get_file_index().and_then(|index| self.units[index].scope.take());
        self.scopes.push(scope.unwrap_or_else(|| Scope::new(ScopeKind::Module)));
    }
}
