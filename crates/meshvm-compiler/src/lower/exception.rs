//! `try`, `with` and `raise`.

use meshvm_vm::bytecode::CompareOperator;
use ruff_python_ast::{ExceptHandler, ExceptHandlerExceptHandler, StmtRaise, StmtTry, StmtWith};

use super::{Lowerer, hints};
use crate::ir::{Constant, Expression, ExpressionKind, Statement, StatementKind, Target, VariableId};
use crate::source::{Refusal, Result};

impl<'a> Lowerer<'a> {
    pub(super) fn lower_try(&mut self, statement: &'a StmtTry) -> Result<Vec<Statement>> {
        if statement.is_star {
            self.record_refusal(Refusal::unsupported(statement, "`except*`", "use `except`"));
        }
        let line = self.find_line(statement);
        let enclosing_exception = self.get_context().current_exception;
        let mut body = self.lower_block(&statement.body);
        if !statement.handlers.is_empty() {
            let exception = self.create_temporary("exception");
            self.get_context().current_exception = Some(exception);
            let handler = vec![self.lower_handlers(&statement.handlers, exception)?.at_line(line)];
            self.get_context().current_exception = enclosing_exception;
            let otherwise = self.lower_block(&statement.orelse);
            body = vec![StatementKind::Try { body, exception, handler, otherwise }.at_line(line)];
        }
        if !statement.finalbody.is_empty() {
            // What a bare `raise` refers to here depends on how the block was entered.
            self.get_context().current_exception = None;
            let finalizer = self.lower_block(&statement.finalbody);
            self.get_context().current_exception = enclosing_exception;
            body = vec![StatementKind::Finally { body, finalizer }.at_line(line)];
        }
        Ok(body)
    }

    pub(super) fn lower_with(&mut self, statement: &'a StmtWith) -> Result<Vec<Statement>> {
        if statement.is_async {
            self.record_refusal(hints::refuse_async(statement.range));
        }
        let mut managers = Vec::new();
        for item in &statement.items {
            let manager = self.lower_expression(&item.context_expr)?;
            managers.push((manager, item.optional_vars.as_ref().map(|target| self.lower_target(target)).transpose()?));
        }
        let (line, body) = (self.find_line(statement), self.lower_block(&statement.body));
        Ok(managers
            .into_iter()
            .rfold(body, |body, (manager, target)| vec![self.build_with(manager, target, body, line)]))
    }

    fn build_with(
        &mut self,
        manager: Expression,
        target: Option<Target>,
        mut body: Vec<Statement>,
        line: u32,
    ) -> Statement {
        // `exit` is the bound `__exit__` until an exception has been passed to it.
        let [exit, value, exception] = ["exit", "value", "exception"].map(|name| self.create_temporary(name));
        let build_none = || Constant::None.at_line(line);
        let targets = vec![Target::Unpack { targets: [exit, value].map(Target::Variable).into(), starred: None }];
        let entry = StatementKind::Assign {
            targets,
            value: self.call_library("_classes", "enter_context", vec![manager], line),
        };
        if let Some(target) = target {
            body.insert(0, StatementKind::Assign { targets: vec![target], value: value.read_at(line) }.at_line(line));
        }
        let is_suppressed =
            self.call_library("_classes", "exit_context", vec![value.read_at(line), exception.read_at(line)], line);
        let handler = vec![
            Statement::assign(value, exit.read_at(line)),
            Statement::assign(exit, build_none()),
            Statement::run_if(is_suppressed.negate(), vec![StatementKind::Reraise(exception).at_line(line)]),
        ];
        let body = vec![StatementKind::Try { body, exception, handler, otherwise: Vec::new() }.at_line(line)];
        let normal_exit =
            Statement::evaluate(exit.read_at(line).call_with(vec![build_none(), build_none(), build_none()]));
        let finalizer = vec![Statement::run_if(
            exit.read_at(line).compare_with(CompareOperator::IsNot, build_none()),
            vec![normal_exit],
        )];
        let body = vec![entry.at_line(line), StatementKind::Finally { body, finalizer }.at_line(line)];
        StatementKind::Scope { locals: vec![exit, value], body }.at_line(line)
    }

    /// Returns the statement that selects and runs the `except` clause for `exception`.
    fn lower_handlers(&mut self, handlers: &'a [ExceptHandler], exception: VariableId) -> Result<StatementKind> {
        let mut branches = Vec::new();
        let mut line = 0;
        for (index, ExceptHandler::ExceptHandler(clause)) in handlers.iter().enumerate() {
            line = self.find_line(clause);
            let condition = match &clause.type_ {
                Some(classes) => ExpressionKind::MatchException(exception, Box::new(self.lower_expression(classes)?)),
                None if index + 1 == handlers.len() => ExpressionKind::Constant(Constant::Bool(true)),
                None => return Err(Refusal::new(clause, "a bare `except:` must be the last clause")),
            };
            branches.push((condition.at_line(line), self.lower_handler_body(clause, exception)?));
        }
        Ok(StatementKind::If { branches, otherwise: vec![StatementKind::Reraise(exception).at_line(line)] })
    }

    fn lower_handler_body(
        &mut self,
        clause: &'a ExceptHandlerExceptHandler,
        exception: VariableId,
    ) -> Result<Vec<Statement>> {
        let body = self.lower_block(&clause.body);
        let Some(name) = &clause.name else { return Ok(body) };
        // The name is unbound on every exit from the clause.
        let line = self.find_line(clause);
        let variable = self.resolve_target(name, name)?;
        self.get_variable(variable).is_deleted = true;
        let finalizer = vec![StatementKind::Unbind(variable).at_line(line)];
        Ok(vec![
            Statement::assign(variable, exception.read_at(line)),
            StatementKind::Finally { body, finalizer }.at_line(line),
        ])
    }

    pub(super) fn lower_raise(&mut self, statement: &'a StmtRaise) -> Result<StatementKind> {
        let Some(exception) = &statement.exc else {
            return self.get_context().current_exception.map(StatementKind::Reraise).ok_or_else(|| {
                let alternative = "bind the exception with `except ... as error`, and write `raise error`";
                Refusal::unsupported(statement, "a bare `raise` outside an `except` clause", alternative)
            });
        };
        let line = self.find_line(statement);
        let mut exception = self.lower_expression(exception)?;
        let cause = self.lower_optional(statement.cause.as_deref(), line)?;
        let clears_cause = statement.cause.is_some() && self.survey.mentions_any(&["__cause__"]);
        if clears_cause || cause.as_constant() != Some(&Constant::None) {
            exception = self.call_library("_prelude", "helper_chain_exception", vec![exception, cause], line);
        }
        Ok(StatementKind::Raise(exception))
    }

    /// Converts a `StopIteration` of `body` to `RuntimeError`, as the generator that `body` replaces would.
    pub(super) fn guard_inlined_generator(&mut self, body: Vec<Statement>, line: u32) -> Statement {
        let exception = self.create_temporary("exception");
        let classes = Box::new(Constant::Builtin("StopIteration".into()).at_line(line));
        let message = Constant::Str("generator raised StopIteration".into()).at_line(line);
        let handler = vec![
            Statement::run_if(
                ExpressionKind::MatchException(exception, classes).at_line(line),
                vec![Statement::raise_builtin("RuntimeError", vec![message], line)],
            ),
            StatementKind::Reraise(exception).at_line(line),
        ];
        StatementKind::Try { body, exception, handler, otherwise: Vec::new() }.at_line(line)
    }
}
