//! Statements and assignment targets.

use ruff_python_ast::{Expr, Stmt, StmtAnnAssign, StmtIf};
use ruff_text_size::Ranged;

use super::expression::convert_operator;
use super::{Lowerer, hints};
use crate::ir::{Constant, LoopId, Statement, StatementKind, Target};
use crate::source::{Refusal, Result};

impl<'a> Lowerer<'a> {
    pub(super) fn lower_block(&mut self, statements: &'a [Stmt]) -> Result<Vec<Statement>> {
        let mut output = Vec::new();
        statements.iter().try_for_each(|statement| self.lower_statement(statement, &mut output))?;
        Ok(output)
    }

    pub(super) fn lower_statement(&mut self, statement: &'a Stmt, output: &mut Vec<Statement>) -> Result<()> {
        let line = self.find_line(statement);
        let refuse = |feature, alternative| Err(Refusal::unsupported(statement, feature, alternative));
        let kind = match statement {
            Stmt::Pass(_) => return Ok(()),
            Stmt::Global(declaration) => return self.check_declarations_precede_uses(&declaration.names),
            Stmt::Nonlocal(declaration) => return self.check_declarations_precede_uses(&declaration.names),
            Stmt::Import(_) | Stmt::ImportFrom(_) => return self.lower_import(statement, output),
            Stmt::Delete(deletion) => return self.lower_deletions(&deletion.targets, output),
            Stmt::Try(statement) => return self.lower_try(statement, output),
            Stmt::AnnAssign(assignment) => return self.lower_annotated_assignment(assignment, output),
            Stmt::Expr(statement) => match &*statement.value {
                Expr::EllipsisLiteral(_) | Expr::StringLiteral(_) => return Ok(()),
                Expr::Yield(expression) if self.is_in_prelude() => {
                    let function = self.get_context().id;
                    self.module.functions[function.0].is_generator = true;
                    StatementKind::Yield(self.lower_optional(expression.value.as_deref(), line)?)
                }
                expression => StatementKind::Evaluate(self.lower_expression(expression)?),
            },
            Stmt::FunctionDef(definition) => {
                let value = self.lower_decorated_definition(definition)?;
                Statement::assign(self.resolve_target(&definition.name, &definition.name)?, value).kind
            }
            Stmt::Assign(assignment) => StatementKind::Assign {
                targets: assignment.targets.iter().map(|target| self.lower_target(target)).collect::<Result<_>>()?,
                value: self.lower_expression(&assignment.value)?,
            },
            Stmt::AugAssign(assignment) => StatementKind::Augment {
                target: self.lower_target(&assignment.target)?,
                operator: convert_operator(assignment.op, assignment)?,
                value: self.lower_expression(&assignment.value)?,
            },
            Stmt::If(statement) => self.lower_if(statement)?,
            Stmt::While(statement) => {
                let condition = self.lower_expression(&statement.test)?;
                let (id, body) = self.lower_loop_body(&statement.body)?;
                StatementKind::While { id, condition, body, otherwise: self.lower_block(&statement.orelse)? }
            }
            Stmt::For(statement) if statement.is_async => return Err(hints::refuse_async(statement.range)),
            Stmt::For(statement) => {
                let target = self.lower_target(&statement.target)?;
                let iterable = self.lower_iterable(&statement.iter)?;
                let (id, body) = self.lower_loop_body(&statement.body)?;
                StatementKind::For { id, target, iterable, body, otherwise: self.lower_block(&statement.orelse)? }
            }
            Stmt::Break(_) => StatementKind::Break(self.get_current_loop(statement, "break")?),
            Stmt::Continue(_) => StatementKind::Continue(self.get_current_loop(statement, "continue")?),
            Stmt::Return(_) if self.scopes.len() == 1 => {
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
            Stmt::ClassDef(class) => return Err(hints::refuse_class(class.name.range)),
            Stmt::With(_) => return refuse("`with`", "use `try` and `finally`"),
            Stmt::Match(_) => return refuse("`match`", "use `if` and `elif`"),
            Stmt::TypeAlias(_) => return refuse("the `type` statement", "write `Name = ...` at the top level"),
            Stmt::IpyEscapeCommand(_) => return refuse("an IPython command", "remove it"),
        };
        output.push(kind.at_line(line));
        Ok(())
    }

    fn lower_annotated_assignment(&mut self, assignment: &'a StmtAnnAssign, output: &mut Vec<Statement>) -> Result<()> {
        // CPython does not evaluate the annotations of local variables.
        if self.scopes.len() == 1 {
            self.check_annotation(&assignment.annotation)?;
        }
        let targets = vec![self.lower_target(&assignment.target)?];
        if let Some(value) = &assignment.value {
            let value = self.lower_expression(value)?;
            output.push(StatementKind::Assign { targets, value }.at_line(self.find_line(assignment)));
        } else if !assignment.target.is_name_expr() {
            return Err(Refusal::unsupported(assignment, "annotating an item without a value", "remove the statement"));
        }
        Ok(())
    }

    fn lower_if(&mut self, statement: &'a StmtIf) -> Result<StatementKind> {
        let clauses = statement.elif_else_clauses.iter().map(|clause| (clause.test.as_ref(), &clause.body));
        let (mut branches, mut otherwise) = (Vec::new(), Vec::new());
        for (test, body) in std::iter::once((Some(&*statement.test), &statement.body)).chain(clauses) {
            match test {
                Some(test) => branches.push((self.lower_expression(test)?, self.lower_block(body)?)),
                None => otherwise = self.lower_block(body)?,
            }
        }
        Ok(StatementKind::If { branches, otherwise })
    }

    fn lower_loop_body(&mut self, statements: &'a [Stmt]) -> Result<(LoopId, Vec<Statement>)> {
        let id = self.create_loop();
        let enclosing_loop = self.get_context().current_loop.replace(id);
        let body = self.lower_block(statements)?;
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
            let mut restoration = None;
            if let Target::Variable(id) = target {
                let variable = self.get_variable(id);
                variable.is_deleted = true;
                // Deleting a global uncovers the builtin of the same name.
                let global_name = variable.owner.is_none().then(|| variable.name.clone());
                let builtin: Option<Constant> = global_name.and_then(|name| self.link_builtin(&name));
                restoration = builtin.map(|builtin| Statement::assign(id, builtin.at_line(line)));
            }
            output.push(StatementKind::Delete(target).at_line(line));
            output.extend(restoration);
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
            Expr::Attribute(attribute) => Err(Refusal::unsupported(
                &attribute.attr,
                "changing an attribute",
                format!("use a dict: `record[\"{}\"]`", attribute.attr),
            )),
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
