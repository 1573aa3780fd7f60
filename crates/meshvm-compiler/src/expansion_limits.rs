//! The limits that bound the memory of lowering. That copies a name for each construct that the name encloses or
//! qualifies, and expands some constructs of two bytes to kilobytes.

use meshvm_vm::limits::{NAME_BYTES_MAX, QUALIFIED_NAME_BYTES_MAX};
use ruff_python_ast::token::{TokenKind, Tokens};
use ruff_python_ast::visitor::{self, Visitor};
use ruff_python_ast::{Alias, Expr, Pattern, Stmt};
use ruff_text_size::Ranged;

use crate::source::{Refusal, Result};

/// Twice what the bytecode of a program can hold.
const TOTAL_NAME_BYTES_MAX: usize = 2 * meshvm_vm::bytecode::PROGRAM_BYTES_MAX;
const CONSTRUCT_COUNT_MAX: usize = 32 << 10;

fn check_length(node: impl Ranged, subject: &str, length: usize, limit: usize) -> Result<()> {
    if length > limit {
        let message = format!("{subject} {length} bytes, and the limit is {limit}");
        return Err(Refusal::new(node, message).with_help("use shorter names"));
    }
    Ok(())
}

fn check_name(name: impl Ranged) -> Result<()> {
    check_length(name.range(), "the name has", name.range().len().to_usize(), NAME_BYTES_MAX)
}

pub(crate) fn check_identifiers(tokens: &Tokens) -> Result<()> {
    tokens.iter().filter(|token| token.kind() == TokenKind::Name).try_for_each(check_name)
}

/// Checks the constructs, and the dotted and qualified names, of the files of one program.
#[derive(Default)]
pub(crate) struct ExpansionChecker {
    prefix_bytes: usize,
    total_bytes: usize,
    construct_count: usize,
    refusal: Option<Refusal>,
}

impl ExpansionChecker {
    pub(crate) fn check_file(&mut self, statements: &[Stmt]) -> Result<()> {
        self.visit_body(statements);
        self.refusal.take().map_or(Ok(()), Err)
    }

    fn record_outcome(&mut self, outcome: Result<()>) {
        self.refusal = self.refusal.take().or(outcome.err());
    }

    fn count_construct(&mut self, node: impl Ranged) {
        self.construct_count += 1;
        if self.construct_count == CONSTRUCT_COUNT_MAX + 1 {
            let message = format!(
                "the program has more than {CONSTRUCT_COUNT_MAX} functions, classes, `try` statements, `with` items and patterns"
            );
            self.record_outcome(Err(Refusal::new(node, message).with_help("replace repeated code with a table")));
        }
    }

    /// Counts the qualified name of `node`, which is `added_bytes` longer than that of its parent.
    fn enter_node(&mut self, node: impl Ranged, added_bytes: usize, walk: impl FnOnce(&mut Self)) {
        self.prefix_bytes += added_bytes;
        self.total_bytes += self.prefix_bytes;
        let range = node.range();
        self.count_construct(range);
        self.record_outcome(check_length(range, "the qualified name has", self.prefix_bytes, QUALIFIED_NAME_BYTES_MAX));
        self.record_outcome(check_length(range, "all qualified names have", self.total_bytes, TOTAL_NAME_BYTES_MAX));
        walk(self);
        self.prefix_bytes -= added_bytes;
    }
}

impl<'a> Visitor<'a> for ExpansionChecker {
    fn visit_stmt(&mut self, statement: &'a Stmt) {
        let added_bytes = match statement {
            Stmt::FunctionDef(function) => function.name.len() + ".<locals>.".len(),
            Stmt::ClassDef(class) => class.name.len() + ".".len(),
            // Around a `yield`, these name their function.
            Stmt::Try(_) => 0,
            Stmt::With(block) => {
                block.items.iter().skip(1).for_each(|item| self.count_construct(item));
                0
            }
            Stmt::ImportFrom(import) => return self.record_outcome(import.module.iter().try_for_each(check_name)),
            _ => return visitor::walk_stmt(self, statement),
        };
        self.enter_node(statement, added_bytes, |checker| visitor::walk_stmt(checker, statement));
    }

    fn visit_expr(&mut self, expression: &'a Expr) {
        let walk = |checker: &mut Self| visitor::walk_expr(checker, expression);
        if expression.is_lambda_expr() {
            self.enter_node(expression, "<lambda>.<locals>.".len(), walk)
        } else {
            walk(self)
        }
    }

    fn visit_pattern(&mut self, pattern: &'a Pattern) {
        if !matches!(pattern, Pattern::MatchValue(_) | Pattern::MatchSingleton(_)) {
            self.count_construct(pattern);
        }
        visitor::walk_pattern(self, pattern);
    }

    fn visit_alias(&mut self, alias: &'a Alias) {
        self.record_outcome(check_name(&alias.name));
    }
}
