//! Files in a cycle of imports, whose names can be read before their top level has bound them.
//!
//! A name that is resolved at compile time also gets a variable there, and reading that raises CPython's error.

use ruff_python_ast::{Expr, Stmt};
use ruff_text_size::Ranged;

use super::Lowerer;
use super::scope::{ScopeKind, Symbol};
use super::unbound::evaluate_after;
use crate::ir::{Constant, Expression, Statement};

impl<'a> Lowerer<'a> {
    /// Whether `statement` is a docstring or an import from the library.
    pub(super) fn runs_no_other_file(&self, statement: &Stmt) -> bool {
        let is_library = |module: &str| !self.is_own_module(module);
        match statement {
            Stmt::Import(import) => import.names.iter().all(|alias| is_library(&alias.name)),
            Stmt::ImportFrom(import) => import.level == 0 && import.module.as_deref().is_some_and(is_library),
            _ => statement.as_expr_stmt().is_some_and(|statement| statement.value.is_literal_expr()),
        }
    }

    /// Whether another file may call the functions of the file `index` before its `statement` has ended.
    fn is_interruptible(&self, index: usize, statement: &Stmt) -> bool {
        self.units[index].interruptible_offset.is_some_and(|offset| offset <= statement.start())
    }

    /// Follows the first import `statement` that binds `module` to `name` in the current scope.
    pub(super) fn declare_import_flag(&mut self, name: &'a str, module: &str, statement: &Stmt) {
        let Some(index) = self.get_file_index().filter(|_| self.scopes.len() == 1) else { return };
        // A function can also run after the import has failed in a `try`, or was skipped.
        let is_nested = self.files[index].statements.binary_search_by_key(&statement.start(), Ranged::start).is_err();
        if self.is_interruptible(index, statement) || (is_nested && self.is_own_module(module)) {
            let flag = self.create_variable(name, None);
            self.units[index].import_flags.insert(name, flag);
        }
    }

    /// Returns the statement that follows each import of `name`, if that has a flag.
    pub(super) fn set_import_flag(&self, name: &str, line: u32) -> Option<Statement> {
        let flag = self.units[self.get_file_index()?].import_flags.get(name)?;
        Some(Statement::assign(*flag, Constant::Bool(true).at_line(line)))
    }

    /// Returns what `symbol` refers to once its file has bound it, which differs only for an exported variable.
    pub(super) fn get_final_symbol(&self, symbol: Symbol) -> Symbol {
        match symbol {
            Symbol::Variable(id) if let Some(final_symbol) = self.exported_symbols.get(&id) => final_symbol.clone(),
            _ => symbol,
        }
    }

    /// Whether `symbol` is a generator function with cleanup code, or a variable that can hold only that.
    pub(super) fn is_cleanup_generator(&self, symbol: &Symbol) -> bool {
        match symbol {
            Symbol::Constant(Constant::Function(id)) => self.cleanup_generators.contains(id),
            Symbol::Variable(id) => self.module.variables[id.0].is_cleanup_generator,
            _ => false,
        }
    }

    /// Returns `value`, which is that of the name or module member `path`. In a function that may run before the first name
    /// of `path` is bound, it then raises `NameError`.
    pub(super) fn check_early_read(&self, mut path: &Expr, value: Expression) -> Expression {
        while let Expr::Attribute(attribute) = path {
            path = &attribute.value;
        }
        let (Some(index), Expr::Name(name), line) = (self.get_file_index(), path, value.line) else { return value };
        let (unit, name, inner_scopes) = (&self.units[index], name.id.as_str(), &self.scopes[1..]);
        if inner_scopes.iter().all(|scope| scope.kind != ScopeKind::Function)
            || inner_scopes.iter().any(|scope| scope.symbols.contains_key(name))
        {
            return value;
        }
        match (unit.import_flags.get(name), unit.exported_variables.get(name)) {
            (Some(flag), _) => evaluate_after(flag.read_at(line), value),
            (_, Some((variable, statement))) if self.is_interruptible(index, statement) => variable.read_at(line),
            _ => value,
        }
    }
}
