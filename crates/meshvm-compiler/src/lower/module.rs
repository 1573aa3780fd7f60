//! The top level of a program: its globals, the constants among them, and the entry point.

use indexmap::IndexMap;
use ruff_python_ast::helpers::any_over_expr;
use ruff_python_ast::{CmpOp, Expr, Stmt, StmtClassDef, StmtFunctionDef};
use ruff_text_size::{Ranged, TextRange};
use rustc_hash::FxHashSet;

use super::scope::{Scope, ScopeKind, Symbol};
use super::{Lowerer, hints};
use crate::bindings::{Bindings, collect_statement_names, find_first_reads, get_bound_name, get_clauses, get_defaults};
use crate::fold::is_worth_propagating;
use crate::ir::{Constant, Signature, Statement, StatementKind};
use crate::source::{Refusal, Result};

const MAIN_HINT: &str = "define `def main(request):` at the top level; its return value is the program's result";

/// Whether `statement` is `if __name__ == "__main__":`, which never runs in a launched program.
fn is_script_guard(statement: &Stmt) -> bool {
    let Stmt::If(guard) = statement else { return false };
    let Expr::Compare(test) = &*guard.test else { return false };
    guard.elif_else_clauses.is_empty()
        && test.left.as_name_expr().is_some_and(|name| name.id == "__name__")
        && matches!((&*test.ops, &*test.comparators), ([CmpOp::Eq], [Expr::StringLiteral(s)]) if s.value == *"__main__")
}

/// Whether `statement` is `pass`, `...` or a docstring.
fn is_placeholder(statement: &Stmt) -> bool {
    statement.is_pass_stmt() || statement.as_expr_stmt().is_some_and(|statement| statement.value.is_literal_expr())
}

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
pub(super) fn get_simple_assignment(statement: &Stmt) -> Option<(&str, &Expr)> {
    let (target, value) = match statement {
        Stmt::Assign(assignment) if assignment.targets.len() == 1 => (&assignment.targets[0], &assignment.value),
        Stmt::AnnAssign(assignment) => (&*assignment.target, assignment.value.as_ref()?),
        _ => return None,
    };
    Some((target.as_name_expr()?.id.as_str(), value))
}

impl<'a> Lowerer<'a> {
    /// Lowers the entry point, which runs `statements` and returns `main(request)`.
    pub(super) fn lower_top_level(&mut self, statements: &'a [Stmt]) -> Result<()> {
        let statements: Vec<_> = statements.iter().filter(|statement| !is_script_guard(statement)).collect();
        let mentioned_names: FxHashSet<_> = statements.iter().copied().flat_map(collect_statement_names).collect();
        self.may_raise_stop_iteration = mentioned_names.contains("next") || mentioned_names.contains("StopIteration");

        let entry_point = self.reserve_function();
        self.enter_function(entry_point, "<module>", TextRange::default(), Signature::unary());
        self.scopes.push(Scope::new(ScopeKind::Module));
        let request = self.create_temporary("request");
        self.module.functions[entry_point.0].locals.push(request);

        let binding_counts = self.declare_globals(&statements)?;
        let mut functions = statements.iter().filter_map(|statement| statement.as_function_def_stmt());
        let main = functions.rfind(|function| function.name.as_str() == "main");
        self.main_range = main.filter(|_| binding_counts["main"] == 1).map(Ranged::range);
        let first_reads = find_first_reads(&statements);
        let mut definitions = Vec::new();
        for (index, statement) in statements.iter().enumerate() {
            let is_constant = |name: &str| {
                binding_counts.get(name) == Some(&1) && first_reads.get(name).is_none_or(|&first| first > index)
            };
            definitions.push(self.declare_constants(statement, is_constant)?);
        }

        let mut body = self.initialize_shadowed_builtins();
        for (statement, definition) in statements.iter().zip(definitions) {
            match (statement, definition) {
                (Stmt::FunctionDef(function), Some(Symbol::Constant(Constant::Function(id)))) => {
                    self.lower_definition(id, function)?;
                }
                (Stmt::AnnAssign(assignment), Some(_)) => self.check_annotation(&assignment.annotation)?,
                (_, Some(_)) => {}
                (Stmt::ClassDef(class), None) if binding_counts[class.name.as_str()] == 1 => {
                    let value = self.lower_exception_class(class)?.at_line(self.find_line(class));
                    body.push(Statement::assign(self.resolve_target(&class.name, class)?, value));
                }
                (_, None) => self.lower_statement(statement, &mut body)?,
            }
        }

        // Line 0 keeps this frame out of the tracebacks of `main`.
        let main = self.resolve_main(main)?;
        let main = Self::convert_symbol(main, TextRange::default())?.at_line(0);
        body.push(StatementKind::Return(main.call_with(vec![request.read_at(0)])).at_line(0));
        self.leave_function(body);
        Ok(())
    }

    /// Declares the module's names and returns the number of assignments to each.
    fn declare_globals(&mut self, statements: &[&'a Stmt]) -> Result<IndexMap<&'a str, usize>> {
        let bindings = Bindings::of_statements(statements.iter().copied());
        if let Some(name) = bindings.nonlocals.first() {
            return Err(Refusal::new(name, "`nonlocal` is not allowed at the top level"));
        }
        let mut binding_counts = bindings.binding_counts.clone();
        count_global_assignments(&bindings, &mut binding_counts);
        self.declare_imports(&bindings)?;
        for name in binding_counts.keys() {
            if self.find_symbol(name).is_none() {
                self.declare_variable(name);
            }
        }
        Ok(binding_counts)
    }

    /// Binds the names that `statement` defines at compile time. Returns the symbol if that replaces the statement.
    fn declare_constants(&mut self, statement: &'a Stmt, is_constant: impl Fn(&str) -> bool) -> Result<Option<Symbol>> {
        for (alias, symbol) in self.resolve_import(statement)? {
            let name = get_bound_name(alias);
            if is_constant(name) && matches!(self.find_symbol(name), Some(Symbol::Variable(_))) {
                self.get_scope().symbols.insert(name, symbol);
            }
        }
        let (name, value) = match (statement, get_simple_assignment(statement)) {
            (Stmt::FunctionDef(function), _) => (function.name.as_str(), None),
            (Stmt::ClassDef(class), _) => (class.name.as_str(), None),
            (_, Some((name, value))) => (name, Some(value)),
            _ => return Ok(None),
        };
        if !is_constant(name) || !matches!(self.find_symbol(name), Some(Symbol::Variable(_))) {
            return Ok(None);
        }
        let symbol = match (statement, value) {
            (Stmt::FunctionDef(function), _) => (self.select_runtime_decorators(function)?.is_empty()
                && get_defaults(function).all(|default| self.evaluate_constant(default).is_some()))
            .then(|| Symbol::Constant(Constant::Function(self.reserve_function()))),
            (Stmt::ClassDef(class), _) => Some(Symbol::Constant(self.lower_exception_class(class)?)),
            (_, Some(value)) if self.is_type_alias(value) => Some(Symbol::Annotation),
            (_, value) => value.and_then(|value| self.evaluate_constant(value)).map(Symbol::Constant),
        };
        if let Some(symbol) = &symbol {
            self.get_scope().symbols.insert(name, symbol.clone());
        }
        Ok(symbol)
    }

    /// Returns the value of `expression` if it folds to a small constant. An invalid expression is refused when its
    /// statement is lowered.
    fn evaluate_constant(&mut self, expression: &'a Expr) -> Option<Constant> {
        let opens_scope = any_over_expr(expression, |part| part.is_lambda_expr() || !get_clauses(part).is_empty());
        if opens_scope {
            None
        } else {
            self.lower_expression(expression).ok()?.as_constant().cloned().filter(is_worth_propagating)
        }
    }

    /// An unassigned global falls back to the builtin of the same name, as in `max = max(limits)`.
    fn initialize_shadowed_builtins(&mut self) -> Vec<Statement> {
        let symbols = self.get_scope().symbols.clone();
        let initializations = symbols.into_iter().filter_map(|(name, symbol)| match symbol {
            Symbol::Variable(variable) => Some(Statement::assign(variable, self.link_builtin(name)?.at_line(0))),
            _ => None,
        });
        initializations.collect()
    }

    fn lower_exception_class(&mut self, class: &'a StmtClassDef) -> Result<Constant> {
        if let ([base], [], []) = (class.bases(), class.keywords(), &*class.decorator_list)
            && class.body.iter().all(is_placeholder)
            && let Some(base) = self.evaluate_constant(base)
            && match &base {
                Constant::Builtin(name) => name.starts_with(char::is_uppercase),
                _ => matches!(base, Constant::ExceptionClass { .. }),
            }
        {
            return Ok(Constant::ExceptionClass { name: class.name.as_str().into(), base: base.into() });
        }
        Err(hints::refuse_class(class.name.range()))
    }

    fn resolve_main(&mut self, definition: Option<&'a StmtFunctionDef>) -> Result<Symbol> {
        if let Some(main) = definition
            && self.select_runtime_decorators(main)?.is_empty()
        {
            let parameters = &main.parameters;
            let mut positional = parameters.posonlyargs.iter().chain(&parameters.args);
            let accepts_request = positional.next().is_some() || parameters.vararg.is_some();
            if !accepts_request || positional.chain(&parameters.kwonlyargs).any(|other| other.default.is_none()) {
                return Err(Refusal::new(&main.name, "`main` must take exactly one argument").with_help(MAIN_HINT));
            }
        }
        (self.find_symbol("main").cloned()).ok_or_else(|| {
            Refusal::new(TextRange::default(), "the program has no function `main`").with_help(MAIN_HINT)
        })
    }
}
