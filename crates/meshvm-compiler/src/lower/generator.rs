//! `yield` and `yield from`.
//!
//! CPython closes a generator when its last reference goes away, which runs the cleanup code around its `yield`. The VM
//! counts no references. So a `for` loop closes a generator that only it can refer to, and the generators that are
//! inside such code are counted: a program that leaves one there ends with an error instead of another answer.

use ruff_python_ast::visitor::{self, Visitor};
use ruff_python_ast::{ExceptHandler, Expr, ExprYield, ExprYieldFrom, Stmt};
use ruff_text_size::Ranged;

use super::Lowerer;
use super::scope::{ScopeKind, Symbol};
use crate::bindings::collect_expression_names;
use crate::ir::{Constant, Expression, ExpressionKind, Statement, StatementKind, Target};
use crate::source::{Refusal, Result};

/// Searches one function, without those that it defines.
#[derive(Default)]
struct YieldFinder {
    cleanup_depth: usize,
    is_found: bool,
}

/// Returns the blocks of `statement` from which a `GeneratorExit` reaches cleanup code of that statement.
fn list_protected_blocks(statement: &Stmt) -> Vec<&[Stmt]> {
    let catches_exit = |ExceptHandler::ExceptHandler(clause): &ExceptHandler| {
        clause.type_.as_ref().is_none_or(|classes| {
            collect_expression_names(classes).iter().any(|name| matches!(*name, "BaseException" | "GeneratorExit"))
        })
    };
    match statement {
        Stmt::With(statement) => vec![&statement.body],
        Stmt::Try(statement) if !statement.finalbody.is_empty() => {
            let handlers = statement.handlers.iter().map(|ExceptHandler::ExceptHandler(clause)| &clause.body[..]);
            handlers.chain([&statement.body[..], &statement.orelse[..]]).collect()
        }
        Stmt::Try(statement) if statement.handlers.iter().any(catches_exit) => vec![&statement.body],
        _ => Vec::new(),
    }
}

impl Visitor<'_> for YieldFinder {
    fn visit_stmt(&mut self, statement: &Stmt) {
        if !statement.is_function_def_stmt() {
            let increment = usize::from(!list_protected_blocks(statement).is_empty());
            self.cleanup_depth += increment;
            visitor::walk_stmt(self, statement);
            self.cleanup_depth -= increment;
        }
    }

    fn visit_expr(&mut self, expression: &Expr) {
        match expression {
            Expr::Yield(_) | Expr::YieldFrom(_) => self.is_found |= self.cleanup_depth > 0,
            Expr::Lambda(_) => {}
            _ => visitor::walk_expr(self, expression),
        }
    }
}

/// Whether a function with `body` is a generator that closing may have an effect on.
pub(super) fn has_cleanup_around_yield(body: &[Stmt]) -> bool {
    let mut finder = YieldFinder::default();
    finder.visit_body(body);
    finder.is_found
}

impl<'a> Lowerer<'a> {
    fn mark_generator(&mut self, node: impl Ranged) -> Result<()> {
        if self.get_scope().kind != ScopeKind::Function {
            return Err(Refusal::new(node, "`yield` is not directly in a function"));
        }
        let function = self.get_context().id;
        self.module.functions[function.0].is_generator = true;
        // `items += generator` uses the fallback of `list.extend`.
        self.link_method_fallbacks("extend");
        Ok(())
    }

    /// Returns the item of `expression`.
    pub(super) fn lower_yield(&mut self, expression: &'a ExprYield) -> Result<Expression> {
        self.mark_generator(expression)?;
        self.lower_optional(expression.value.as_deref(), self.find_line(expression))
    }

    /// Lowers a `yield from` whose value is not used.
    pub(super) fn lower_delegation_statement(&mut self, expression: &'a ExprYieldFrom) -> Result<StatementKind> {
        if !self.is_in_library()
            && self.survey.mentions_any(&["send", "throw", "close", "closing", "contextmanager", "getattr"])
        {
            return self.lower_delegation(expression).map(StatementKind::Evaluate);
        }
        self.mark_generator(expression)?;
        let (line, item) = (self.find_line(expression), self.create_temporary("item"));
        let (id, iterable) = (self.create_loop(), self.lower_iterable(&expression.value)?);
        let body = vec![StatementKind::Yield(item.read_at(line)).at_line(line)];
        let forwarding =
            StatementKind::For { id, target: Target::Variable(item), iterable, body, otherwise: Vec::new() };
        Ok(StatementKind::Scope { locals: vec![item], body: vec![forwarding.at_line(line)] })
    }

    /// Lowers `yield from` to a loop that passes on what is sent to or thrown into the current generator.
    pub(super) fn lower_delegation(&mut self, expression: &'a ExprYieldFrom) -> Result<Expression> {
        self.mark_generator(expression)?;
        let (line, id) = (self.find_line(expression), self.create_loop());
        let locals = ["iterator", "value", "error", "is_done"].map(|name| self.create_temporary(name));
        let ([iterator, value, error, is_done], exception) = (locals, self.create_temporary("exception"));
        let clear = |variable| Statement::assign(variable, Constant::None.at_line(line));
        let iterable = self.lower_expression(&expression.value)?;
        let step = self.call_library(
            "_generators",
            "resume_delegate",
            [iterator, value, error].map(|id| id.read_at(line)).into(),
            line,
        );
        let targets = vec![Target::Unpack { targets: [is_done, value].map(Target::Variable).into(), starred: None }];
        let received = ExpressionKind::Yield(Box::new(value.read_at(line))).at_line(line);
        let iteration = vec![
            StatementKind::Assign { targets, value: step }.at_line(line),
            Statement::run_if(is_done.read_at(line), vec![StatementKind::Break(id).at_line(line)]),
            StatementKind::Try {
                // The exception gets this frame's traceback entry when it comes back from the delegate.
                body: vec![Statement::assign(value, Expression { line: 0, ..received })],
                exception,
                handler: vec![Statement::assign(error, exception.read_at(line))],
                otherwise: vec![clear(error)],
            }
            .at_line(line),
        ];
        let condition = Constant::Bool(true).at_line(line);
        let body = vec![
            Statement::assign(iterator, Constant::Builtin("iter".into()).at_line(line).call_with(vec![iterable])),
            clear(value),
            clear(error),
            StatementKind::While { id, condition, body: iteration, otherwise: Vec::new() }.at_line(line),
        ];
        Ok(ExpressionKind::Block { locals: locals.into(), body, result: value }.at_line(line))
    }

    /// Returns `body`, the lowered `try` or `with` of `statement`, with the counting that a `yield` in it needs.
    pub(super) fn count_pending_cleanup(&mut self, statement: &Stmt, body: Vec<Statement>) -> StatementKind {
        let mut finder = YieldFinder { cleanup_depth: 1, is_found: false };
        list_protected_blocks(statement).into_iter().for_each(|block| finder.visit_body(block));
        if !finder.is_found {
            return StatementKind::Scope { locals: Vec::new(), body };
        }
        let (line, function) = (self.find_line(statement), self.get_context().id);
        let location = Constant::Str(format!("{} at line {line}", self.module.functions[function.0].name).into());
        let [increment, decrement] = [1, -1].map(|change| {
            let arguments = vec![location.clone().at_line(line), Constant::Int(change).at_line(line)];
            Statement::evaluate(self.call_library("_generators", "count_pending_cleanup", arguments, line))
        });
        self.cleanup_generators.insert(function);
        let body = vec![increment, StatementKind::Finally { body, finalizer: vec![decrement] }.at_line(line)];
        StatementKind::Scope { locals: Vec::new(), body }
    }

    /// Whether a call of `callee` that does not raise returns a new generator with cleanup code.
    fn creates_cleanup_generator(&self, callee: &Expression) -> bool {
        match &callee.kind {
            ExpressionKind::Constant(constant) => self.is_cleanup_generator(&Symbol::Constant(constant.clone())),
            ExpressionKind::Variable(variable) => self.is_cleanup_generator(&Symbol::Variable(*variable)),
            // The result of `evaluate_after`.
            ExpressionKind::Conditional { if_true, if_false, .. } => {
                if_false.as_constant() == Some(&Constant::None) && self.creates_cleanup_generator(if_true)
            }
            _ => false,
        }
    }

    /// Makes the `for` loop that `build_loop` returns close its iterable, if that is a new generator with cleanup code.
    pub(super) fn close_after_loop(
        &mut self,
        iterable: Expression,
        build_loop: impl FnOnce(Expression) -> Statement,
    ) -> StatementKind {
        if !matches!(&iterable.kind, ExpressionKind::Call(callee, _) if self.creates_cleanup_generator(callee)) {
            return build_loop(iterable).kind;
        }
        let (line, generator) = (iterable.line, self.create_temporary("generator"));
        let finalizer =
            vec![Statement::evaluate(self.call_library("_generators", "close", vec![generator.read_at(line)], line))];
        let guarded_loop = StatementKind::Finally { body: vec![build_loop(generator.read_at(line))], finalizer };
        StatementKind::Scope {
            locals: vec![generator],
            body: vec![Statement::assign(generator, iterable), guarded_loop.at_line(line)],
        }
    }
}
