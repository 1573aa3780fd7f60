//! A variable of a package that has the name of a submodule, where only a run shows which of them the name refers to.
//!
//! CPython assigns a submodule to that variable at the end of its first import. No variable can hold a module, so it gets
//! a marker instead. The program ends with `UnsupportedError` if it finds the other of the two than the compiler chose.

use meshvm_vm::bytecode::CompareOperator;
use ruff_python_ast::Alias;

use super::Lowerer;
use super::scope::Symbol;
use super::unit::CodeSource;
use crate::files::{Reassignments, list_module_chain};
use crate::ir::{Constant, Expression, ExpressionKind, Statement, StatementKind, VariableId};
use crate::source::{Refusal, Result};

/// A value that no program can name.
fn get_marker(line: u32) -> Expression {
    Constant::Builtin("_native.refuse".into()).at_line(line)
}

pub(super) fn build_refusal(message: String, line: u32) -> Expression {
    Constant::Builtin("_native.refuse".into())
        .at_line(line)
        .call_with(vec![Constant::Str(message.into()).at_line(line)])
}

impl Lowerer<'_> {
    /// Registers the variable `name` of the current file `index`, unless it is no submodule or the order of its
    /// `binding_count` assignments and the imports is certain.
    pub(super) fn declare_submodule_variable(&mut self, index: usize, name: &str, binding_count: usize) {
        let Some(&Symbol::Variable(variable)) = self.find_symbol(name) else { return };
        let module = format!("{}.{name}", self.get_module_name());
        let is_aliased = self.survey.aliased_names.contains(module.as_str());
        let Reassignments { possible, certain, .. } = self.get_reassignments(index);
        let is_certain = certain.contains_key(name) && binding_count == 1;
        if possible.contains_key(name) && (!is_certain || is_aliased) && self.is_own_module(&module) {
            let variables = if is_certain { &mut self.aliased_variables } else { &mut self.submodule_variables };
            variables.insert(variable, module);
        }
    }

    fn find_submodule_variable(&mut self, module: &str) -> Option<VariableId> {
        let (package, name) = module.rsplit_once('.')?;
        let index = self.find_file(package)?;
        self.get_reassignments(index).possible.get(name)?;
        self.declare_file(index);
        let mut variables = self.submodule_variables.iter().chain(&self.aliased_variables);
        variables.find(|(_, other)| *other == module).map(|(variable, _)| *variable)
    }

    /// Returns the last statement of the top level of the current file, if its package has a variable of its name.
    pub(super) fn bind_submodule(&mut self) -> Option<Statement> {
        let variable = self.find_submodule_variable(self.get_module_name())?;
        self.submodule_variables.contains_key(&variable).then(|| Statement::assign(variable, get_marker(0)))
    }

    /// Returns `value`, with a check if it is a variable that may stand for a submodule.
    pub(super) fn check_submodule_read(&self, value: Expression) -> Expression {
        let (&ExpressionKind::Variable(variable), line) = (&value.kind, value.line) else { return value };
        let Some(module) = self.submodule_variables.get(&variable) else { return value };
        let message = format!("importing `{module}` has replaced the variable of that name; rename one of them");
        ExpressionKind::Conditional {
            condition: variable.read_at(line).compare_with(CompareOperator::Is, get_marker(line)).into(),
            if_true: build_refusal(message, line).into(),
            if_false: value.into(),
        }
        .at_line(line)
    }

    /// Returns the checks that follow `import package.module as alias`, for each part of that name for which the compiler has
    /// chosen the module.
    pub(super) fn check_submodule_alias(
        &mut self,
        alias: &Alias,
        symbol: &Symbol,
        line: u32,
    ) -> Result<Vec<Statement>> {
        let Some((package, name)) = alias.name.rsplit_once('.').filter(|_| alias.asname.is_some()) else {
            return Ok(Vec::new());
        };
        let mut checks = Vec::new();
        for module in list_module_chain(package) {
            let message = format!("`{module}` is not that package here; write `from {package} import {name}`");
            if self.is_bound_to_other_module(module) {
                return Err(Refusal::new(alias, message));
            }
            checks.extend(self.check_submodule_variable(module, message, line));
        }
        if let Symbol::Module(_) = symbol {
            let message =
                format!("`{}` is a variable here, not the module; write `from {package} import {name}`", alias.name);
            checks.extend(self.check_submodule_variable(&alias.name, message, line));
        }
        Ok(checks)
    }

    /// Whether the package of `module` imports another module under its name.
    fn is_bound_to_other_module(&mut self, module: &str) -> bool {
        let Some((package, name)) = module.rsplit_once('.') else { return false };
        let symbol = (self.find_file(package))
            .and_then(|index| self.enter_unit(CodeSource::File(index), |lowerer| lowerer.find_symbol(name).cloned()));
        matches!(symbol, Some(Symbol::Module(other)) if *other != *module)
    }

    /// Returns the statement that refuses with `message` if a variable has replaced `module` in its package.
    fn check_submodule_variable(&mut self, module: &str, message: String, line: u32) -> Option<Statement> {
        let variable = self.find_submodule_variable(module)?;
        let is_replaced = variable.read_at(line).compare_with(CompareOperator::IsNot, get_marker(line));
        let body = vec![Statement::run_if(is_replaced, vec![Statement::evaluate(build_refusal(message, line))])];
        // The variable can be unassigned during the import of the module, which CPython then binds too.
        let exception = self.create_temporary("exception");
        Some(StatementKind::Try { body, exception, handler: Vec::new(), otherwise: Vec::new() }.at_line(line))
    }
}
