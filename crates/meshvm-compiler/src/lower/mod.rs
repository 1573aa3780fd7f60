//! Lowers the syntax trees to the intermediate representation and refuses what is outside the subset.

mod annotation;
mod attribute;
mod call;
mod class;
mod comprehension;
mod cycles;
mod exception;
mod expression;
mod function;
mod generator;
mod hints;
mod imports;
mod library;
mod literal;
mod module;
mod pattern;
mod scope;
mod statement;
mod submodules;
mod unbound;
mod unit;

use indexmap::IndexMap;
use ruff_python_ast::Identifier;
use ruff_python_ast::visitor::Visitor;
use ruff_text_size::{Ranged, TextRange};
use rustc_hash::FxHashSet;

use crate::files::SourceFile;
use crate::ir::{Function, FunctionId, LoopId, Module, VariableId};
use crate::source::{REFUSAL_COUNT_MAX, Refusal, Result};
use crate::survey::Survey;
use library::Linker;
pub(crate) use module::get_simple_assignment;
use scope::{Scope, ScopeKind, Symbol};
use unit::{CodeSource, MAIN_FILE, Unit};

/// Lowers the parsed `files` of a program together with the parts of the library that they need.
pub(crate) fn lower_program(
    files: &[SourceFile],
    parameters: &str,
    entry: crate::Entry,
    hoists_imports: bool,
) -> std::result::Result<Module, Vec<Refusal>> {
    let mut survey = Survey::default();
    files.iter().for_each(|file| survey.visit_body(&file.statements));
    let mut lowerer = Lowerer {
        files,
        parameters,
        units: files.iter().map(|_| Unit::new()).collect(),
        code_source: CodeSource::File(MAIN_FILE),
        survey,
        module: Module { functions: files.iter().map(|_| Function::default()).collect(), ..Module::default() },
        scopes: vec![Scope::new(ScopeKind::Module)],
        contexts: vec![FunctionContext::new(FunctionId(MAIN_FILE), String::new())],
        loop_count: 0,
        folded_bytes: 0,
        main_range: None,
        linker: Linker::default(),
        cleanup_generators: FxHashSet::default(),
        submodule_variables: IndexMap::new(),
        aliased_variables: IndexMap::new(),
        exported_symbols: IndexMap::new(),
        unknown_attributes: Vec::new(),
        refusals: Vec::new(),
    };
    lowerer.module.defines_comparisons =
        lowerer.survey.mentions_any(&["__eq__", "__ne__", "__lt__", "__le__", "__gt__", "__ge__"]);
    lowerer.lower_entry_point(entry, hoists_imports);
    lowerer.check_unknown_attributes();
    if lowerer.refusals.is_empty() { Ok(lowerer.module) } else { Err(lowerer.refusals) }
}

struct Lowerer<'a> {
    files: &'a [SourceFile],
    /// The value of `get_parameters()` as JSON text.
    parameters: &'a str,
    /// One for each of `files`.
    units: Vec<Unit<'a>>,
    code_source: CodeSource,
    survey: Survey<'a>,
    module: Module,
    /// The module's scope first.
    scopes: Vec<Scope<'a>>,
    /// The functions and class bodies that enclose the current node, the outermost first.
    contexts: Vec<FunctionContext>,
    loop_count: usize,
    /// The total length of the strs that constant folding has created.
    folded_bytes: usize,
    /// The top-level definition of `main`, if nothing else assigns that name.
    main_range: Option<TextRange>,
    linker: Linker,
    /// The generator functions that have cleanup code around a `yield`.
    cleanup_generators: FxHashSet<FunctionId>,
    /// The variables of packages that a submodule may replace, with its dotted name.
    submodule_variables: IndexMap<VariableId, String>,
    /// Likewise for those that replace a submodule which has an alias, and are unassigned until then.
    aliased_variables: IndexMap<VariableId, String>,
    /// What each variable of a `Unit::exported_variables` holds once it is assigned.
    exported_symbols: IndexMap<VariableId, Symbol>,
    /// The uses of attributes that no builtin type has, with the index of their file.
    unknown_attributes: Vec<(usize, &'a Identifier)>,
    refusals: Vec<Refusal>,
}

struct FunctionContext {
    id: FunctionId,
    /// What precedes the name in the `__qualname__` of a function or class that is defined here.
    name_prefix: String,
    /// The loop that `break` and `continue` refer to.
    current_loop: Option<LoopId>,
    /// The exception that a bare `raise` refers to.
    current_exception: Option<VariableId>,
    /// For a class body, the name of the class and the variable that will hold it.
    class: Option<(String, VariableId)>,
}

impl FunctionContext {
    fn new(id: FunctionId, name_prefix: String) -> Self {
        Self { id, name_prefix, current_loop: None, current_exception: None, class: None }
    }
}

impl Lowerer<'_> {
    fn find_line(&self, node: impl Ranged) -> u32 {
        self.get_file().map_or(0, |file| file.source.find_line(node.start()))
    }

    fn get_context(&mut self) -> &mut FunctionContext {
        self.contexts.last_mut().expect("all code is inside a function")
    }

    fn create_loop(&mut self) -> LoopId {
        self.loop_count += 1;
        LoopId(self.loop_count)
    }

    fn is_below_refusal_limit(&self) -> bool {
        self.refusals.len() < REFUSAL_COUNT_MAX
    }

    fn record_refusal(&mut self, refusal: Refusal) {
        let file =
            self.get_file_index().unwrap_or_else(|| panic!("{}.py is invalid: {refusal:?}", self.get_module_name()));
        let refusal = refusal.in_file(file);
        if self.is_below_refusal_limit() && !self.refusals.contains(&refusal) {
            self.refusals.push(refusal);
        }
    }

    /// Records the error of `lower`, if any, and leaves the scopes that it entered, so that lowering can continue.
    fn recover_from<T>(&mut self, lower: impl FnOnce(&mut Self) -> Result<T>) -> Option<T> {
        let (scope_count, context_count) = (self.scopes.len(), self.contexts.len());
        let result = lower(self);
        self.scopes.truncate(scope_count);
        self.contexts.truncate(context_count);
        result.map_err(|refusal| self.record_refusal(refusal)).ok()
    }
}
