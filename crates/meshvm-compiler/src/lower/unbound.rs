//! Reads of globals and of the members of modules, which may be unbound when they run.
//!
//! The compiler resolves each such name once. CPython looks it up at every read, and then finds a builtin or raises an error.

use ruff_python_ast::{Expr, ExprAttribute};
use ruff_text_size::{Ranged, TextSize};

use super::Lowerer;
use super::scope::Symbol;
use super::submodules::build_refusal;
use super::unit::CodeSource;
use crate::files::list_module_chain;
use crate::ir::{Constant, Expression, ExpressionKind, Statement, StatementKind, VariableId};
use crate::source::Result;

/// Returns an expression that evaluates `check`, which is true or raises, and then `value`.
pub(super) fn evaluate_after(check: Expression, value: Expression) -> Expression {
    let (line, if_false) = (value.line, Constant::None.at_line(value.line).into());
    ExpressionKind::Conditional { condition: check.into(), if_true: value.into(), if_false }.at_line(line)
}

impl<'a> Lowerer<'a> {
    /// Returns the value of the name or module member `path`, which refers to `symbol`.
    pub(super) fn lower_path(&mut self, path: &'a Expr, symbol: Symbol) -> Result<Expression> {
        let (is_variable, is_generator) = (matches!(symbol, Symbol::Variable(_)), self.is_cleanup_generator(&symbol));
        let mut value =
            self.check_submodule_read(Self::convert_symbol(symbol, path.range())?.at_line(self.find_line(path)));
        let Expr::Attribute(attribute) = path else {
            return Ok(self.add_builtin_fallback(path, self.check_early_read(path, value), is_variable));
        };
        if is_variable
            && let Some(Symbol::Module(module)) = self.resolve_path(&attribute.value)?
            && self
                .find_file(&module)
                .is_some_and(|index| !self.units[index].final_names.contains(attribute.attr.as_str()))
        {
            // A loop recognizes the generator only by its variable.
            let copy = if let ExpressionKind::Variable(variable) = value.kind { Some(variable) } else { None };
            value = self.replace_name_error(&module, &attribute.attr, value, "AttributeError");
            if let Some(variable) = copy.filter(|_| is_generator) {
                let line = value.line;
                value = evaluate_after(value, variable.read_at(line));
            }
        }
        let mut parent = &*attribute.value;
        while let Expr::Attribute(step) = parent {
            if let Some(check) = self.check_module_attribute(step, value.line)? {
                value = evaluate_after(check, value);
            }
            parent = &step.value;
        }
        Ok(self.check_early_read(path, value))
    }

    /// Returns `value`, the read of `name`. An unassigned global gives the builtin of its name, as in `max = max(limits)`.
    fn add_builtin_fallback(&mut self, name: &Expr, value: Expression, is_variable: bool) -> Expression {
        let (Expr::Name(name), Some(index), line) = (name, self.get_file_index(), value.line) else { return value };
        let variable = match (&value.kind, self.find_symbol(&name.id)) {
            (ExpressionKind::Variable(variable), _) => variable,
            (_, Some(Symbol::Variable(variable))) if is_variable => variable,
            _ => return value,
        };
        let (id, variable) = (*variable, &self.module.variables[variable.0]);
        let is_generator = variable.is_cleanup_generator;
        let may_be_unassigned = variable.owner.is_none()
            && variable.name == name.id.as_str()
            && self.scopes[0].symbols.contains_key(name.id.as_str())
            && !self.units[index].final_names.contains(name.id.as_str());
        let builtin = may_be_unassigned.then(|| self.link_builtin(&name.id)).flatten();
        match builtin.and_then(|symbol| Self::convert_symbol(symbol, name.range).ok()) {
            // A loop recognizes the generator only by its variable.
            Some(_) if is_generator => {
                let message = format!("`{}` is unassigned, and hides a builtin; rename the generator", name.id);
                let check = self.handle_name_error(value, |_| Statement::evaluate(build_refusal(message, line)));
                evaluate_after(check, id.read_at(line))
            }
            Some(builtin) => self.handle_name_error(value, |result| Statement::assign(result, builtin.at_line(line))),
            None => value,
        }
    }

    /// Returns the statement that precedes an augmented assignment to `target`, if its `variable` may be unassigned.
    pub(super) fn check_augmented_global(
        &mut self,
        target: &'a Expr,
        variable: VariableId,
    ) -> Result<Option<Statement>> {
        let value = self.lower_path(target, Symbol::Variable(variable))?;
        Ok((!matches!(value.kind, ExpressionKind::Variable(_))).then(|| Statement::assign(variable, value)))
    }

    /// Returns `value`, a read of variables. If one is unassigned, it runs the statement that `build_handler` returns for the
    /// variable of the result.
    fn handle_name_error(
        &mut self,
        value: Expression,
        build_handler: impl FnOnce(VariableId) -> Statement,
    ) -> Expression {
        let (line, [result, exception]) = (value.line, ["value", "exception"].map(|name| self.create_temporary(name)));
        let (body, handler) = (vec![Statement::assign(result, value)], vec![build_handler(result)]);
        let body = vec![StatementKind::Try { body, exception, handler, otherwise: Vec::new() }.at_line(line)];
        ExpressionKind::Block { locals: vec![result], body, result }.at_line(line)
    }

    /// Returns `value`, the read of the variable `name` of `module`. If that is unassigned, the result raises `class`, unless
    /// CPython may find the name elsewhere.
    fn replace_name_error(&mut self, module: &str, name: &str, value: Expression, class: &str) -> Expression {
        let hides_submodule = self.is_own_module(&format!("{module}.{name}"));
        let failure = self.build_member_error(module, name, class, hides_submodule, value.line);
        self.handle_name_error(value, |_| failure)
    }

    fn build_member_error(
        &mut self,
        module: &str,
        name: &str,
        class: &str,
        hides_submodule: bool,
        line: u32,
    ) -> Statement {
        let has_fallback = self.find_file(module).is_some_and(|index| {
            self.enter_unit(CodeSource::File(index), |lowerer| lowerer.find_symbol("__getattr__").is_some())
        });
        if has_fallback || hides_submodule {
            let message =
                format!("`{module}.{name}` is unassigned, and hides a submodule or `__getattr__`; assign it first");
            return Statement::evaluate(build_refusal(message, line));
        }
        let message = match class {
            "ImportError" => format!("cannot import name '{name}' from '{module}'"),
            _ => format!("module '{module}' has no attribute '{name}'"),
        };
        Statement::raise_builtin(class, vec![Constant::Str(message.into()).at_line(line)], line)
    }

    /// Returns `value`, which `from module import name` reads. An unassigned variable then raises `ImportError`.
    pub(super) fn check_imported_value(&mut self, module: &str, name: &str, value: Expression) -> Expression {
        if !matches!(value.kind, ExpressionKind::Variable(_)) || !self.is_own_module(module) {
            return value;
        }
        self.replace_name_error(module, name, self.check_submodule_read(value), "ImportError")
    }

    /// Returns the check that raises `class` until `module` has bound `name`, which is no value, if that can be.
    pub(super) fn check_import_flag(&mut self, module: &str, name: &str, class: &str, line: u32) -> Option<Expression> {
        let flag = *self.units[self.find_file(module)?].import_flags.get(name)?;
        Some(self.replace_name_error(module, name, flag.read_at(line), class))
    }

    /// Returns the check that raises `AttributeError` until the module `step` is an attribute of its parent, if that can be.
    fn check_module_attribute(&mut self, step: &'a ExprAttribute, line: u32) -> Result<Option<Expression>> {
        let Some(Symbol::Module(parent)) = self.resolve_path(&step.value)? else { return Ok(None) };
        let submodule = format!("{parent}.{}", step.attr);
        if self.resolve_member(&parent, &step.attr)? != Symbol::Module(submodule.as_str().into()) {
            return Ok(self.check_import_flag(&parent, &step.attr, "AttributeError", line));
        }
        // A directory is bound before its files are.
        let Some(index) = self.find_file(&submodule) else { return Ok(None) };
        if self.is_certainly_bound(&parent, index, step.start()) {
            return Ok(None);
        }
        let flag = self.units[index].completion_flag.unwrap_or_else(|| self.create_variable(&submodule, None));
        self.units[index].completion_flag = Some(flag);
        // `from . import name` binds a submodule that is still running.
        let early_flag =
            self.find_file(&parent).and_then(|index| self.units[index].import_flags.get(step.attr.as_str()));
        let mut check = flag.read_at(line);
        if let Some(&early_flag) = early_flag {
            check = self.handle_name_error(check, |result| Statement::assign(result, early_flag.read_at(line)));
        }
        let failure = self.build_member_error(&parent, &step.attr, "AttributeError", false, line);
        Ok(Some(self.handle_name_error(check, |_| failure)))
    }

    /// Whether the file `index` of `package` has run to its end whenever the code at `offset` of the current file runs.
    fn is_certainly_bound(&mut self, package: &str, index: usize, offset: TextSize) -> bool {
        let (Some(reader), name) = (self.get_file(), &self.files[index].name) else { return true };
        let is_imported_by_package = self.find_file(package).is_some_and(|package_index| {
            self.files[package_index].import_ends.contains_key(name) && !self.may_be_running(package_index)
        });
        (is_imported_by_package || reader.import_ends.get(name).is_some_and(|end| *end <= offset))
            && !self.may_be_running(index)
    }

    /// Whether the top level of the file `index`, which the current file imports, may be running when that file does.
    fn may_be_running(&mut self, index: usize) -> bool {
        let Some(reader) = self.get_file_index() else { return false };
        let reader_name = &self.files[reader].name;
        let is_own_package = list_module_chain(reader_name).any(|name| name == self.files[index].name);
        reader == index
            || (self.units[reader].is_circular && self.units[index].is_circular)
            || (is_own_package && self.get_reassignments(index).import_offsets.contains_key(reader_name))
    }
}
