//! Comprehensions and generator expressions. All become loops in the enclosing frame, except a generator expression
//! that escapes, which becomes a generator function.

use meshvm_vm::bytecode::{BinaryOperator, Collection, CompareOperator};
use ruff_python_ast::helpers::any_over_expr;
use ruff_python_ast::{Comprehension, Expr, ExprGenerator};

use super::scope::{Scope, ScopeKind};
use super::{Lowerer, hints};
use crate::bindings::{Bindings, get_clauses};
use crate::ir::{Constant, Expression, ExpressionKind, Item, LoopId, Signature, Statement, StatementKind, VariableId};
use crate::source::{Refusal, Result};

/// How a builtin consumes a generator expression.
pub(super) enum Reduction {
    List,
    Set,
    Sum,
    /// `any` stops at a true item, and `all` at a false one.
    Search {
        stop_at: bool,
    },
    /// `min` or `max`.
    Extreme {
        is_max: bool,
        default: Option<Expression>,
    },
    /// `next`, with its default.
    First(Expression),
}

impl<'a> Lowerer<'a> {
    /// Enters the scope of a comprehension and returns its variables.
    fn open_comprehension(&mut self, clauses: &'a [Comprehension]) -> Vec<VariableId> {
        self.scopes.push(Scope::new(ScopeKind::Comprehension));
        let bindings = Bindings::of_expressions(clauses.iter().map(|clause| &clause.target));
        bindings.binding_counts.keys().map(|name| self.declare_variable(name)).collect()
    }

    /// Nests `body` in the loops and conditions of `clauses`. The outermost loop is `id` and runs over `iterable`.
    fn lower_clauses(
        &mut self,
        clauses: &'a [Comprehension],
        id: LoopId,
        iterable: Expression,
        mut body: Vec<Statement>,
    ) -> Result<Statement> {
        let (clause, inner_clauses) = clauses.split_first().expect("a comprehension has a clause");
        if clause.is_async {
            return Err(hints::refuse_async(clause.range));
        }
        if any_over_expr(&clause.iter, Expr::is_named_expr) {
            return Err(Refusal::new(&clause.iter, "`:=` is not allowed in the iterable of a comprehension"));
        }
        let target = self.lower_target(&clause.target)?;
        let conditions = self.lower_expressions(&clause.ifs)?;
        if let Some(inner_clause) = inner_clauses.first() {
            let (inner_id, inner_iterable) = (self.create_loop(), self.lower_iterable(&inner_clause.iter)?);
            body = vec![self.lower_clauses(inner_clauses, inner_id, inner_iterable, body)?];
        }
        let line = iterable.line;
        if !conditions.is_empty() {
            let condition = ExpressionKind::Logical { stop_at: false, operands: conditions }.at_line(line);
            body = vec![Statement::run_if(condition, body)];
        }
        Ok(StatementKind::For { id, target, iterable, body, otherwise: Vec::new() }.at_line(line))
    }

    pub(super) fn lower_comprehension(&mut self, comprehension: &'a Expr) -> Result<Expression> {
        let line = self.find_line(comprehension);
        let clauses = get_clauses(comprehension);
        // The first iterable belongs to the enclosing scope.
        let iterable = self.lower_iterable(&clauses[0].iter)?;
        let mut locals = self.open_comprehension(clauses);
        let (collection, item) = match comprehension {
            Expr::ListComp(list) => (Collection::List, Item::Single(self.lower_expression(&list.elt)?)),
            Expr::SetComp(set) => (Collection::Set, Item::Single(self.lower_expression(&set.elt)?)),
            Expr::DictComp(dict) if let Some(key) = &dict.key => {
                (Collection::Dict, Item::Pair(self.lower_expression(key)?, self.lower_expression(&dict.value)?))
            }
            _ => return Err(Refusal::unsupported(comprehension, "unpacking in a comprehension", "add a `for` clause")),
        };
        let (result, id) = (self.create_temporary("result"), self.create_loop());
        locals.push(result);
        let append = StatementKind::Append { collection: result, item }.at_line(line);
        let body = vec![
            Statement::assign(result, ExpressionKind::Collection(collection, Vec::new()).at_line(line)),
            self.lower_clauses(clauses, id, iterable, vec![append])?,
        ];
        self.scopes.pop();
        Ok(ExpressionKind::Block { locals, body, result }.at_line(line))
    }

    pub(super) fn lower_generator(&mut self, generator: &'a ExprGenerator) -> Result<Expression> {
        let line = self.find_line(generator);
        let iterator = ExpressionKind::Iterator(Box::new(self.lower_iterable(&generator.generators[0].iter)?));
        let function = self.reserve_function();
        self.enter_function(function, "<genexpr>", generator.range, Signature::unary());
        let (parameter, id) = (self.create_temporary("iterator"), self.create_loop());
        let locals = std::iter::once(parameter).chain(self.open_comprehension(&generator.generators)).collect();
        let output = StatementKind::Yield(self.lower_expression(&generator.elt)?).at_line(line);
        let body = self.lower_clauses(&generator.generators, id, parameter.read_at(line), vec![output])?;
        self.leave_function(vec![body]);
        // `items += generator` uses the fallback of `list.extend`.
        self.link_method_fallbacks("extend");

        let definition = &mut self.module.functions[function.0];
        definition.locals = locals;
        definition.is_generator = true;
        let callee = if definition.captures.is_empty() {
            ExpressionKind::Constant(Constant::Function(function))
        } else {
            ExpressionKind::Closure { function, computed_defaults: Vec::new() }
        };
        Ok(callee.at_line(line).call_with(vec![iterator.at_line(line)]))
    }

    /// Lowers a call such as `sum(generator)` to a loop.
    pub(super) fn lower_reduction(&mut self, generator: &'a ExprGenerator, reduction: Reduction) -> Result<Expression> {
        let line = self.find_line(generator);
        let mut iterable = self.lower_iterable(&generator.generators[0].iter)?;
        let mut locals = self.open_comprehension(&generator.generators);
        let item = self.lower_expression(&generator.elt)?;
        let (result, id) = (self.create_temporary("result"), self.create_loop());
        locals.push(result);

        let mut body = Vec::new();
        let may_raise_stop_iteration =
            !self.is_in_library() && self.survey.mentions_any(&["next", "__next__", "send", "StopIteration"]);
        if may_raise_stop_iteration {
            // The first iterable is evaluated outside the generator, and so outside the guard.
            let source = self.create_temporary("iterable");
            locals.push(source);
            body.push(Statement::assign(source, std::mem::replace(&mut iterable, source.read_at(line))));
        }
        let mut epilogue = None;
        let assign_bool = |variable, value| Statement::assign(variable, Constant::Bool(value).at_line(line));
        let exit = StatementKind::Break(id).at_line(line);
        let (initial_value, step) = match reduction {
            Reduction::List | Reduction::Set => {
                let collection = if matches!(reduction, Reduction::List) { Collection::List } else { Collection::Set };
                let append = StatementKind::Append { collection: result, item: Item::Single(item) };
                (ExpressionKind::Collection(collection, Vec::new()).at_line(line), vec![append.at_line(line)])
            }
            Reduction::Sum => {
                let total = ExpressionKind::Binary(BinaryOperator::Add, Box::new(result.read_at(line)), Box::new(item));
                (Constant::Int(0).at_line(line), vec![Statement::assign(result, total.at_line(line))])
            }
            Reduction::Search { stop_at } => {
                let condition = if stop_at { item } else { item.negate() };
                let step = Statement::run_if(condition, vec![assign_bool(result, stop_at), exit]);
                (Constant::Bool(!stop_at).at_line(line), vec![step])
            }
            Reduction::First(default) => (default, vec![Statement::assign(result, item), exit]),
            Reduction::Extreme { is_max, default } => {
                let (candidate, is_empty) = (self.create_temporary("item"), self.create_temporary("is_empty"));
                locals.extend([candidate, is_empty]);
                body.push(assign_bool(is_empty, true));
                if default.is_none() {
                    let message = format!("{}() arg is an empty sequence", if is_max { "max" } else { "min" });
                    let message = Constant::Str(message.into()).at_line(line);
                    let failure = Statement::raise_builtin("ValueError", vec![message], line);
                    epilogue = Some(Statement::run_if(is_empty.read_at(line), vec![failure]));
                }
                let operator = if is_max { CompareOperator::Greater } else { CompareOperator::Less };
                let is_better =
                    ExpressionKind::Compare(Box::new(candidate.read_at(line)), vec![(operator, result.read_at(line))]);
                let operands = vec![is_empty.read_at(line), is_better.at_line(line)];
                let replacement = Statement::run_if(
                    ExpressionKind::Logical { stop_at: true, operands }.at_line(line),
                    vec![Statement::assign(result, candidate.read_at(line)), assign_bool(is_empty, false)],
                );
                (default.unwrap_or(Constant::None.at_line(line)), vec![Statement::assign(candidate, item), replacement])
            }
        };
        body.push(Statement::assign(result, initial_value));
        let loops = self.lower_clauses(&generator.generators, id, iterable, step)?;
        body.push(if may_raise_stop_iteration { self.guard_inlined_generator(vec![loops], line) } else { loops });
        body.extend(epilogue);
        self.scopes.pop();
        Ok(ExpressionKind::Block { locals, body, result }.at_line(line))
    }
}
