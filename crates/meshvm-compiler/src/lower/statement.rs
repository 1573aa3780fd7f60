//! Statements and assignment targets.

use ruff_python_ast::{Expr, Stmt, StmtAnnAssign, StmtIf};
use ruff_text_size::Ranged;

use super::expression::convert_operator;
use super::scope::{ScopeKind, Symbol};
use super::{Lowerer, hints};
use crate::bindings::is_type_checking_block;
use crate::ir::{Constant, LoopId, Statement, StatementKind, Target};
use crate::source::{Refusal, Result};

impl<'a> Lowerer<'a> {
    pub(super) fn lower_block(&mut self, statements: &'a [Stmt]) -> Vec<Statement> {
        let mut output = Vec::new();
        statements.iter().for_each(|statement| self.lower_statement(statement, &mut output));
        output
    }

    /// An invalid statement is recorded and skipped.
    pub(super) fn lower_statement(&mut self, statement: &'a Stmt, output: &mut Vec<Statement>) {
        self.recover_from(|lowerer| lowerer.try_lower_statement(statement, output));
    }

    fn try_lower_statement(&mut self, statement: &'a Stmt, output: &mut Vec<Statement>) -> Result<()> {
        let line = self.find_line(statement);
        let refuse = |feature, alternative| Err(Refusal::unsupported(statement, feature, alternative));
        let kind = match statement {
            Stmt::Pass(_) => return Ok(()),
            Stmt::Global(declaration) => return self.check_declarations_precede_uses(&declaration.names),
            Stmt::Nonlocal(declaration) => return self.check_declarations_precede_uses(&declaration.names),
            Stmt::Import(_) | Stmt::ImportFrom(_) => return self.lower_import(statement, output),
            Stmt::Delete(deletion) => return self.lower_deletions(&deletion.targets, output),
            Stmt::Try(block) => {
                let body = self.lower_try(block)?;
                self.count_pending_cleanup(statement, body)
            }
            Stmt::With(block) => {
                let body = self.lower_with(block)?;
                self.count_pending_cleanup(statement, body)
            }
            Stmt::AnnAssign(assignment) => return self.lower_annotated_assignment(assignment, output),
            Stmt::Expr(statement) => match &*statement.value {
                Expr::EllipsisLiteral(_) | Expr::StringLiteral(_) => return Ok(()),
                Expr::Yield(expression) => StatementKind::Yield(self.lower_yield(expression)?),
                Expr::YieldFrom(expression) => self.lower_delegation_statement(expression)?,
                expression => StatementKind::Evaluate(self.lower_expression(expression)?),
            },
            Stmt::FunctionDef(definition) => {
                let value = self.lower_decorated_definition(definition)?;
                Statement::assign(self.resolve_target(&definition.name, &definition.name)?, value).kind
            }
            // In a class body, the value does not see a variable that the target declares.
            Stmt::Assign(assignment) => StatementKind::Assign {
                value: self.lower_expression(&assignment.value)?,
                targets: assignment.targets.iter().map(|target| self.lower_target(target)).collect::<Result<_>>()?,
            },
            Stmt::AugAssign(assignment)
                if let Expr::Name(name) = &*assignment.target
                    && self.get_scope().kind == ScopeKind::Class
                    && !self.get_scope().symbols.contains_key(name.id.as_str()) =>
            {
                let outer_value = self.lower_expression(&assignment.target)?;
                output.push(Statement::assign(self.resolve_target(&name.id, name)?, outer_value));
                return self.try_lower_statement(statement, output);
            }
            Stmt::AugAssign(assignment) => {
                let target = self.lower_target(&assignment.target)?;
                if let Target::Variable(variable) = target {
                    output.extend(self.check_augmented_global(&assignment.target, variable)?);
                }
                let operator = convert_operator(assignment.op, assignment)?;
                StatementKind::Augment { target, operator, value: self.lower_expression(&assignment.value)? }
            }
            Stmt::If(block) if is_type_checking_block(statement) => {
                self.check_type_checking_flag(&block.test)?;
                Statement::run_if(Constant::Bool(false).at_line(line), Vec::new()).kind
            }
            Stmt::If(statement) => self.lower_if(statement)?,
            Stmt::While(statement) => {
                let condition = self.lower_expression(&statement.test)?;
                let (id, body) = self.lower_loop_body(&statement.body)?;
                StatementKind::While { id, condition, body, otherwise: self.lower_block(&statement.orelse) }
            }
            Stmt::For(statement) if statement.is_async => return Err(hints::refuse_async(statement.range)),
            Stmt::For(statement) => {
                let target = self.lower_target(&statement.target)?;
                let iterable = self.lower_iterable(&statement.iter)?;
                let (id, body) = self.lower_loop_body(&statement.body)?;
                let otherwise = self.lower_block(&statement.orelse);
                self.close_after_loop(iterable, |iterable| {
                    StatementKind::For { id, target, iterable, body, otherwise }.at_line(line)
                })
            }
            Stmt::Break(_) => StatementKind::Break(self.get_current_loop(statement, "break")?),
            Stmt::Continue(_) => StatementKind::Continue(self.get_current_loop(statement, "continue")?),
            Stmt::Return(_) if self.get_scope().kind != ScopeKind::Function => {
                return Err(Refusal::new(statement, "`return` is outside a function"));
            }
            Stmt::Return(statement) => StatementKind::Return(self.lower_optional(statement.value.as_deref(), line)?),
            Stmt::Raise(statement) => self.lower_raise(statement)?,
            Stmt::Assert(assertion) => {
                let failure_condition = self.lower_expression(&assertion.test)?.negate();
                let message = self.lower_expressions(assertion.msg.as_deref())?;
                Statement::run_if(failure_condition, vec![Statement::raise_builtin("AssertionError", message, line)])
                    .kind
            }
            Stmt::ClassDef(class) => {
                let value = self.lower_class(class)?;
                Statement::assign(self.resolve_target(&class.name, &class.name)?, value).kind
            }
            Stmt::Match(statement) => self.lower_match(statement)?,
            Stmt::TypeAlias(_) => return refuse("the `type` statement", "write `Name = ...` at the top level"),
            Stmt::IpyEscapeCommand(_) => return refuse("an IPython command", "remove it"),
        };
        output.push(kind.at_line(line));
        Ok(())
    }

    fn lower_annotated_assignment(&mut self, assignment: &'a StmtAnnAssign, output: &mut Vec<Statement>) -> Result<()> {
        // CPython does not evaluate the annotations of local variables.
        if self.get_scope().kind != ScopeKind::Function {
            self.check_annotation(&assignment.annotation);
        }
        match (&assignment.value, &*assignment.target) {
            (Some(value), target) => {
                let (value, targets) = (self.lower_expression(value)?, vec![self.lower_target(target)?]);
                output.push(StatementKind::Assign { targets, value }.at_line(self.find_line(assignment)));
            }
            (None, Expr::Name(_)) => {}
            (None, Expr::Attribute(attribute)) => {
                output.push(Statement::evaluate(self.lower_expression(&attribute.value)?))
            }
            (None, _) => {
                return Err(Refusal::unsupported(
                    assignment,
                    "annotating an item without a value",
                    "remove the statement",
                ));
            }
        }
        Ok(())
    }

    fn check_type_checking_flag(&mut self, flag: &'a Expr) -> Result<()> {
        let symbol = self.resolve_path(flag)?.map(|symbol| self.get_final_symbol(symbol));
        if matches!(symbol, Some(Symbol::Constant(Constant::Bool(false)) | Symbol::Invalid)) {
            return Ok(());
        }
        Err(Refusal::unsupported(
            flag,
            "a variable named `TYPE_CHECKING`",
            "import it from `typing` at the start of the file",
        ))
    }

    fn lower_if(&mut self, statement: &'a StmtIf) -> Result<StatementKind> {
        let clauses = statement.elif_else_clauses.iter().map(|clause| (clause.test.as_ref(), &clause.body));
        let (mut branches, mut otherwise) = (Vec::new(), Vec::new());
        for (test, body) in std::iter::once((Some(&*statement.test), &statement.body)).chain(clauses) {
            match test {
                Some(test) => branches.push((self.lower_expression(test)?, self.lower_block(body))),
                None => otherwise = self.lower_block(body),
            }
        }
        Ok(StatementKind::If { branches, otherwise })
    }

    fn lower_loop_body(&mut self, statements: &'a [Stmt]) -> Result<(LoopId, Vec<Statement>)> {
        let id = self.create_loop();
        let enclosing_loop = self.get_context().current_loop.replace(id);
        let body = self.lower_block(statements);
        self.get_context().current_loop = enclosing_loop;
        Ok((id, body))
    }

    fn get_current_loop(&mut self, statement: &Stmt, keyword: &str) -> Result<LoopId> {
        self.get_context().current_loop.ok_or_else(|| Refusal::new(statement, format!("`{keyword}` is outside a loop")))
    }

    fn lower_deletions(&mut self, targets: &'a [Expr], output: &mut Vec<Statement>) -> Result<()> {
        for expression in targets {
            if let Some(items) = get_sequence_items(expression) {
                self.lower_deletions(items, output)?;
                continue;
            }
            let line = self.find_line(expression);
            let target = self.lower_target(expression)?;
            if let Target::Variable(id) = target {
                self.get_variable(id).is_deleted = true;
            }
            output.push(StatementKind::Delete(target).at_line(line));
        }
        Ok(())
    }

    pub(super) fn lower_target(&mut self, target: &'a Expr) -> Result<Target> {
        if let Some(items) = get_sequence_items(target) {
            let (mut targets, mut starred) = (Vec::new(), None);
            for mut item in items {
                if let Expr::Starred(expression) = item {
                    if starred.replace(targets.len()).is_some() {
                        return Err(Refusal::new(item, "an assignment can have only one starred target"));
                    }
                    item = &expression.value;
                }
                targets.push(self.lower_target(item)?);
            }
            return Ok(Target::Unpack { targets, starred });
        }
        match target {
            Expr::Name(name) => self.resolve_target(&name.id, name).map(Target::Variable),
            Expr::Subscript(subscript) => self.lower_subscript(subscript).map(Target::Subscript),
            Expr::Attribute(attribute) => match (self.resolve_path(&attribute.value)?, self.resolve_path(target)?) {
                (Some(Symbol::Module(module)), Some(Symbol::Variable(variable))) if self.is_own_module(&module) => {
                    Ok(Target::Variable(variable))
                }
                (Some(Symbol::Module(_)), _) => {
                    Err(Refusal::unsupported(&attribute.attr, "changing this member of a module", "use a variable"))
                }
                _ => {
                    self.link_class_runtime();
                    Ok(Target::Attribute(self.lower_boxed(&attribute.value)?, self.link_attribute(&attribute.attr)))
                }
            },
            _ => Err(Refusal::new(target.range(), "a starred target must be in a list or tuple")),
        }
    }
}

fn get_sequence_items(expression: &Expr) -> Option<&[Expr]> {
    match expression {
        Expr::Tuple(tuple) => Some(&tuple.elts),
        Expr::List(list) => Some(&list.elts),
        _ => None,
    }
}
