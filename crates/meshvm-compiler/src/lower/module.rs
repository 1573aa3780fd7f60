//! The top level of each file: its globals, the constants among them, and the entry point.

use indexmap::IndexMap;
use ruff_python_ast::helpers::any_over_expr;
use ruff_python_ast::{Expr, Stmt, StmtFunctionDef};
use ruff_text_size::{Ranged, TextRange};
use rustc_hash::FxHashSet;

use super::Lowerer;
use super::function::get_docstring;
use super::generator::has_cleanup_around_yield;
use super::scope::Symbol;
use super::unit::{CodeSource, MAIN_FILE, Phase};
use crate::Entry;
use crate::bindings::{Bindings, find_first_reads, get_bound_name, get_clauses, get_defaults, is_script_guard};
use crate::fold::is_worth_propagating;
use crate::ir::{Constant, Expression, ExpressionKind, Function, Signature, Statement, StatementKind, VariableId};
use crate::source::{Refusal, Result};

const MAIN_HINT: &str = "define `def main(request):` at the top level; its return value is the program's result";
const COMBINE_HINT: &str = "define `def combine(left, right):` at the top level; it returns one value for two";

/// Adds the assignments that the functions of `bindings`, at any depth, make to `global` names.
fn count_global_assignments<'a>(bindings: &Bindings<'a>, counts: &mut IndexMap<&'a str, usize>) {
    for body in &bindings.function_bodies {
        let function_bindings = Bindings::of_statements(*body);
        for name in &function_bindings.globals {
            if let Some(count) = function_bindings.binding_counts.get(name.as_str()) {
                *counts.entry(name).or_default() += count;
            }
        }
        count_global_assignments(&function_bindings, counts);
    }
}

/// Returns the name and the value of `name = value` or `name: annotation = value`.
pub(crate) fn get_simple_assignment(statement: &Stmt) -> Option<(&str, &Expr)> {
    let (target, value) = match statement {
        Stmt::Assign(assignment) if assignment.targets.len() == 1 => (&assignment.targets[0], &assignment.value),
        Stmt::AnnAssign(assignment) => (&*assignment.target, assignment.value.as_ref()?),
        _ => return None,
    };
    Some((target.as_name_expr()?.id.as_str(), value))
}

/// Returns the name that a `def`, a `class` or a simple assignment binds.
fn get_defined_name(statement: &Stmt) -> Option<&str> {
    match statement {
        Stmt::FunctionDef(function) => Some(&function.name),
        Stmt::ClassDef(class) => Some(&class.name),
        _ => get_simple_assignment(statement).map(|(name, _)| name),
    }
}

impl<'a> Lowerer<'a> {
    /// Lowers the whole program. The entry point runs the top level of the main file and returns `main(request)`
    /// or `combine(*request)`.
    pub(super) fn lower_entry_point(&mut self, entry: Entry, hoists_imports: bool) {
        for (unit, is_circular) in self.units.iter_mut().zip(crate::import_graph::find_circular_files(self.files)) {
            unit.is_circular = is_circular;
        }
        self.declare_file(MAIN_FILE);
        let mut body = self.lower_top_level(MAIN_FILE);
        if hoists_imports && entry == Entry::Main {
            let statement_count = body.len();
            self.hoist_imports_of_main(&mut body);
            self.module.has_hoisted_imports = body.len() > statement_count;
        }
        let request = self.create_temporary("request");
        // Line 0 keeps this frame out of the tracebacks of `main`.
        let main = self.recover_from(|lowerer| lowerer.resolve_entry(entry));
        let flag_initializers = self.lower_imported_files();
        if let Some(main) = main {
            let (function, request) = (main.at_line(0), request.read_at(0));
            let call = match entry {
                Entry::Main => self.call_entry(function, request),
                Entry::Combine => self.call_library("_combining", "call_combine", vec![function, request], 0),
            };
            body.push(StatementKind::Return(call).at_line(0));
        }
        if self.survey.mentions_any(&["getattr", "attrgetter", "methodcaller"]) {
            for name in std::mem::take(&mut self.survey.special_name_literals) {
                self.link_checked_methods(name);
            }
        }
        self.link_slot_descriptors();
        if !self.cleanup_generators.is_empty()
            && let Some(Statement { kind: StatementKind::Return(result), .. }) = body.pop()
        {
            body.push(
                StatementKind::Return(self.call_library("_generators", "check_pending_cleanup", vec![result], 0))
                    .at_line(0),
            );
        }
        self.lower_linked_definitions();
        if self.linker.has_class_runtime {
            let exception = self.create_temporary("exception");
            let description = self.call_library("_conversions", "record_message", vec![exception.read_at(0)], 0);
            let handler = vec![Statement::evaluate(description), StatementKind::Reraise(exception).at_line(0)];
            body = vec![StatementKind::Try { body, exception, handler, otherwise: Vec::new() }.at_line(0)];
        }
        self.lower_linked_definitions();
        let library_initializers = std::mem::take(&mut self.linker.initializers).into_values().collect();
        let body = [library_initializers, flag_initializers, body].into_iter().flatten().collect();
        let (name, signature) = ("<module>".to_owned(), Signature::unary());
        self.module.functions[MAIN_FILE] =
            Function { name, line: 1, signature, locals: vec![request], body, ..Function::default() };
    }

    /// Returns the call of `main`. In a child of `map_parallel`, the library calls the child's function instead.
    fn call_entry(&mut self, main: Expression, request: Expression) -> Expression {
        if let Some(range) = self.linker.fork_range.filter(|_| self.module.is_atomic) {
            let refusal = Refusal::new(range, "`map_parallel` cannot be used in an `@atomic` program");
            self.record_refusal(refusal.with_help("use a loop, or remove `@atomic`"));
        }
        if self.linker.has_children {
            self.call_library("_children", "call_entry", vec![main, request], 0)
        } else {
            main.call_with(vec![request])
        }
    }

    /// Runs the modules that `main` begins by importing just before its call, so that they are part of the snapshot.
    fn hoist_imports_of_main(&mut self, body: &mut Vec<Statement>) {
        let Some(main) = self.find_function("main").filter(|main| self.main_range == Some(main.range)) else { return };
        if self.select_runtime_decorators(main).is_empty() {
            let statements = main.body.iter().skip(get_docstring(&main.body).is_some().into());
            for import in statements.take_while(|statement| matches!(statement, Stmt::Import(_) | Stmt::ImportFrom(_)))
            {
                for (alias, symbol) in self.resolve_import(import) {
                    self.recover_from(|lowerer| lowerer.run_imported_modules(import, alias, &symbol, body));
                }
            }
        }
    }

    /// Lowers all files but the main one, and returns the statements that initialize their flags.
    fn lower_imported_files(&mut self) -> Vec<Statement> {
        let mut bodies = Vec::new();
        while let Some(index) = self.units.iter().position(|unit| unit.phase == Phase::Declared) {
            bodies.push(self.enter_unit(CodeSource::File(index), |lowerer| {
                let mut body = lowerer.lower_top_level(index);
                body.extend(lowerer.bind_submodule());
                (index, body)
            }));
        }
        // Only now is it known which files need a `completion_flag`.
        let define_function =
            |(index, body)| self.enter_unit(CodeSource::File(index), |lowerer| lowerer.define_top_level(index, body));
        bodies.into_iter().filter_map(define_function).collect()
    }

    /// Makes `body` of the current file a function that does nothing from its second call on. Returns the statement that
    /// initializes the flag for that, if there is one.
    fn define_top_level(&mut self, index: usize, mut body: Vec<Statement>) -> Option<Statement> {
        body.extend(
            self.units[index].completion_flag.map(|flag| Statement::assign(flag, Constant::Bool(true).at_line(0))),
        );
        self.module.functions[index] =
            Function { name: self.qualify_name("<module>"), file: index, line: 1, ..Function::default() };
        if body.is_empty() {
            return None;
        }
        let (is_imported, exception) =
            (self.create_variable(self.get_module_name(), None), self.create_temporary("exception"));
        let set_flag = |value| Statement::assign(is_imported, Constant::Bool(value).at_line(0));
        let handler = vec![set_flag(false), StatementKind::Reraise(exception).at_line(0)];
        let attempt = StatementKind::Try { body, exception, handler, otherwise: Vec::new() }.at_line(0);
        self.module.functions[index].body =
            vec![Statement::run_if(is_imported.read_at(0).negate(), vec![set_flag(true), attempt])];
        Some(set_flag(false))
    }

    fn lower_top_level(&mut self, index: usize) -> Vec<Statement> {
        self.units[index].phase = Phase::Lowered;
        let mut body = Vec::new();
        for (statement, definition) in std::mem::take(&mut self.units[index].statements) {
            match (statement, definition) {
                (Stmt::FunctionDef(function), Some(Symbol::Constant(Constant::Function(id)))) => {
                    self.recover_from(|lowerer| lowerer.lower_definition(id, function));
                }
                (Stmt::AnnAssign(assignment), Some(_)) => self.check_annotation(&assignment.annotation),
                (_, Some(_)) => {}
                (Stmt::ClassDef(class), None)
                    if let Some(&Symbol::Variable(variable)) = self.find_symbol(&class.name)
                        && self.get_variable(variable).is_class
                        && let Some(constant) = self.evaluate_exception_class(class) =>
                {
                    body.push(Statement::assign(variable, constant.at_line(self.find_line(class))));
                }
                (_, None) => self.lower_statement(statement, &mut body),
            }
            body.extend(self.assign_exported_variable(statement));
        }
        body
    }

    /// Gives each top-level name of the file `index` its symbol, unless that has already begun.
    pub(super) fn declare_file(&mut self, index: usize) {
        if self.units[index].phase == Phase::Parsed {
            self.units[index].phase = Phase::Declaring;
            self.enter_unit(CodeSource::File(index), |lowerer| lowerer.declare_top_level(index));
            self.units[index].phase = Phase::Declared;
        }
    }

    fn declare_top_level(&mut self, file_index: usize) {
        let statements: Vec<_> =
            self.files[file_index].statements.iter().filter(|statement| !is_script_guard(statement)).collect();
        if self.units[file_index].is_circular {
            let first = statements.iter().find(|statement| !self.runs_no_other_file(statement));
            self.units[file_index].interruptible_offset = first.map(|statement| statement.start());
        }
        let binding_counts = self.declare_globals(&statements);
        if self.files[file_index].is_package() {
            binding_counts.iter().for_each(|(name, count)| self.declare_submodule_variable(file_index, name, *count));
        }
        if file_index == MAIN_FILE {
            self.main_range = self.find_function("main").filter(|_| binding_counts["main"] == 1).map(Ranged::range);
        }
        let (first_reads, unit) = (find_first_reads(&statements), &self.units[file_index]);
        let (is_circular, is_read_early) = (unit.is_circular, unit.is_read_early);
        for (index, statement) in statements.into_iter().enumerate() {
            let is_constant = |name: &str| {
                binding_counts.get(name) == Some(&1) && first_reads.get(name).is_none_or(|&first| first > index)
            };
            let is_import = matches!(statement, Stmt::Import(_) | Stmt::ImportFrom(_));
            if !is_circular && (is_import || get_defined_name(statement).is_some()) {
                let names = Bindings::of_statements([statement]).binding_counts.into_keys();
                let is_defined = |name: &&str| is_import || get_defined_name(statement) == Some(name);
                self.units[file_index].final_names.extend(names.filter(is_defined).filter(|name| is_constant(name)));
            }
            let definition = self.declare_constants(statement, is_constant, is_read_early);
            self.units[file_index].statements.push((statement, definition));
        }
    }

    /// Declares the module's names and returns the number of assignments to each.
    fn declare_globals(&mut self, statements: &[&'a Stmt]) -> IndexMap<&'a str, usize> {
        let bindings = Bindings::of_statements(statements.iter().copied());
        if let Some(name) = bindings.nonlocals.first() {
            self.record_refusal(Refusal::new(name, "`nonlocal` is not allowed at the top level"));
        }
        let mut binding_counts = bindings.binding_counts.clone();
        count_global_assignments(&bindings, &mut binding_counts);
        let imported_names = Bindings::of_statements(bindings.imports.iter().copied()).binding_counts;
        let class_names: FxHashSet<_> =
            statements.iter().filter_map(|statement| Some(statement.as_class_def_stmt()?.name.as_str())).collect();
        for (name, count) in &mut binding_counts {
            // Another file may assign to `module.name`.
            *count += usize::from(
                self.code_source != CodeSource::File(MAIN_FILE) && self.survey.foreign_attributes.contains(name),
            );
            if !imported_names.contains_key(name) {
                let variable = self.declare_variable(name);
                self.get_variable(variable).is_class = *count == 1 && class_names.contains(name);
            }
        }
        self.declare_imports(&bindings);
        binding_counts
    }

    /// Binds the names that `statement` defines at compile time. Returns the symbol if that replaces the statement.
    fn declare_constants(
        &mut self,
        statement: &'a Stmt,
        is_constant: impl Fn(&str) -> bool,
        keeps_variables: bool,
    ) -> Option<Symbol> {
        for (alias, symbol) in self.resolve_import(statement) {
            let (name, symbol) = (get_bound_name(alias), self.get_final_symbol(symbol));
            let is_stable = match symbol {
                Symbol::Variable(id) => {
                    self.get_variable(id).is_stable() && !self.submodule_variables.contains_key(&id)
                }
                _ => true,
            };
            if is_stable && is_constant(name) && !keeps_variables && self.is_replaceable_variable(name) {
                self.define_constant(name, symbol, statement);
            }
        }
        let (name, value) = (get_defined_name(statement)?, get_simple_assignment(statement).map(|(_, value)| value));
        if !is_constant(name) || !self.is_replaceable_variable(name) {
            return None;
        }
        self.mark_cleanup_generator(statement);
        let symbol = match (statement, value) {
            (_, Some(value)) if self.is_type_alias(value) => Symbol::Annotation,
            _ if keeps_variables => return None,
            (Stmt::FunctionDef(function), _) => Symbol::Constant(self.declare_constant_function(function)?),
            (Stmt::ClassDef(class), _) => Symbol::Constant(self.evaluate_exception_class(class)?),
            (_, Some(value))
                if let Ok(Some(symbol)) = self.resolve_path(value)
                    && self.is_cleanup_generator(&symbol) =>
            {
                symbol
            }
            (_, value) => Symbol::Constant(self.evaluate_constant(value?)?),
        };
        self.define_constant(name, symbol.clone(), statement);
        Some(symbol)
    }

    /// Lets loops close the generators of the function that `statement` defines, even if it stays a variable. That is its
    /// name's only assignment.
    fn mark_cleanup_generator(&mut self, statement: &'a Stmt) {
        if let Stmt::FunctionDef(function) = statement
            && has_cleanup_around_yield(&function.body)
            && self.select_runtime_decorators(function).is_empty()
            && let Some(&Symbol::Variable(variable)) = self.find_symbol(&function.name)
        {
            self.get_variable(variable).is_cleanup_generator = true;
        }
    }

    fn is_replaceable_variable(&self, name: &str) -> bool {
        matches!(self.find_symbol(name), Some(Symbol::Variable(id)) if !self.submodule_variables.contains_key(id))
    }

    /// Replaces the variable `name` with `symbol`. Another file of a cycle may run before `statement`, so it keeps reading
    /// the variable. So does the check of an alias.
    fn define_constant(&mut self, name: &'a str, symbol: Symbol, statement: &'a Stmt) {
        let is_exported = matches!(symbol, Symbol::Constant(_) | Symbol::Variable(_));
        let is_cleanup_generator = self.is_cleanup_generator(&symbol);
        if let Some(Symbol::Variable(variable)) = self.get_scope().symbols.insert(name, symbol.clone())
            && let Some(index) = self.get_file_index().filter(|_| is_exported)
            && (self.units[index].is_circular || self.aliased_variables.contains_key(&variable))
        {
            self.get_variable(variable).is_cleanup_generator = is_cleanup_generator;
            self.units[index].exported_variables.insert(name, (variable, statement));
            self.exported_symbols.insert(variable, symbol);
        }
    }

    /// Returns the exported variable `name`, if `statement` defines it.
    pub(super) fn find_exported_variable(&self, name: &str, statement: &Stmt) -> Option<VariableId> {
        let (variable, definition) = self.units[self.get_file_index()?].exported_variables.get(name)?;
        std::ptr::eq(*definition, statement).then_some(*variable)
    }

    /// Returns the assignment to the exported variable that `statement` defines, unless that is an import.
    fn assign_exported_variable(&self, statement: &Stmt) -> Option<Statement> {
        let name = get_defined_name(statement)?;
        let variable = self.find_exported_variable(name, statement)?;
        let value = Self::convert_symbol(self.find_symbol(name)?.clone(), statement.range()).ok()?;
        Some(Statement::assign(variable, value.at_line(self.find_line(statement))))
    }

    fn declare_constant_function(&mut self, function: &'a StmtFunctionDef) -> Option<Constant> {
        let is_constant = self.select_runtime_decorators(function).is_empty()
            && !self.needs_attributes(function)
            && get_defaults(function).all(|default| self.evaluate_constant(default).is_some());
        let id = is_constant.then(|| self.reserve_function())?;
        if has_cleanup_around_yield(&function.body) {
            self.cleanup_generators.insert(id);
        }
        Some(Constant::Function(id))
    }

    /// Returns the value of `expression` if it folds to a small constant.
    pub(super) fn evaluate_constant(&mut self, expression: &'a Expr) -> Option<Constant> {
        self.evaluate_constant_of_any_size(expression).filter(is_worth_propagating)
    }

    pub(super) fn evaluate_constant_of_any_size(&mut self, expression: &'a Expr) -> Option<Constant> {
        if any_over_expr(expression, |part| {
            part.is_lambda_expr() || part.is_call_expr() || !get_clauses(part).is_empty()
        }) {
            return None;
        }
        self.lower_expression(expression).ok()?.as_constant().cloned()
    }

    fn find_function(&self, name: &str) -> Option<&'a StmtFunctionDef> {
        let mut functions = self.files[MAIN_FILE].statements.iter().filter_map(Stmt::as_function_def_stmt);
        functions.rfind(|function| function.name.as_str() == name)
    }

    fn resolve_entry(&mut self, entry: Entry) -> Result<ExpressionKind> {
        let (name, argument_count, arguments, hint) = match entry {
            Entry::Main => ("main", 1, "one argument", MAIN_HINT),
            Entry::Combine => ("combine", 2, "two arguments", COMBINE_HINT),
        };
        if let Some(function) = self.find_function(name)
            && self.select_runtime_decorators(function).is_empty()
        {
            let parameters = &function.parameters;
            let mut positional = parameters.posonlyargs.iter().chain(&parameters.args);
            let accepts_arguments = positional.nth(argument_count - 1).is_some() || parameters.vararg.is_some();
            if !accepts_arguments || positional.chain(&parameters.kwonlyargs).any(|other| other.default.is_none()) {
                let message = format!("`{name}` must take exactly {arguments}");
                return Err(Refusal::new(&function.name, message).with_help(hint));
            }
        }
        let symbol = self.find_symbol(name).cloned().ok_or_else(|| {
            Refusal::new(TextRange::default(), format!("the program has no function `{name}`")).with_help(hint)
        })?;
        Self::convert_symbol(symbol, TextRange::default())
    }
}
