//! Expressions other than literals, calls and comprehensions.

use meshvm_vm::bytecode::{BinaryOperator, Collection, CompareOperator, UnaryOperator};
use ruff_python_ast::{
    BoolOp, CmpOp, Expr, ExprBinOp, ExprCompare, ExprDict, ExprNamed, ExprSubscript, ExprUnaryOp, Operator, UnaryOp,
};
use ruff_text_size::{Ranged, TextRange};

use super::literal::convert_number;
use super::scope::{ScopeKind, Symbol};
use super::{Lowerer, hints};
use crate::fold::{FOLDED_BYTES_MAX, fold_operation, fold_tuple};
use crate::ir::{Constant, Expression, ExpressionKind, Index, Item, Subscript};
use crate::source::{Refusal, Result};

pub(super) fn convert_operator(operator: Operator, node: impl Ranged) -> Result<BinaryOperator> {
    Ok(match operator {
        Operator::Add => BinaryOperator::Add,
        Operator::Sub => BinaryOperator::Subtract,
        Operator::Mult => BinaryOperator::Multiply,
        Operator::Div => BinaryOperator::Divide,
        Operator::FloorDiv => BinaryOperator::FloorDivide,
        Operator::Mod => BinaryOperator::Modulo,
        Operator::Pow => BinaryOperator::Power,
        Operator::LShift => BinaryOperator::ShiftLeft,
        Operator::RShift => BinaryOperator::ShiftRight,
        Operator::BitAnd => BinaryOperator::And,
        Operator::BitOr => BinaryOperator::Or,
        Operator::BitXor => BinaryOperator::Xor,
        Operator::MatMult => return Err(Refusal::unsupported(node, "the operator `@`", "multiply with loops")),
    })
}

fn convert_comparison(operator: CmpOp) -> CompareOperator {
    match operator {
        CmpOp::Eq => CompareOperator::Equal,
        CmpOp::NotEq => CompareOperator::NotEqual,
        CmpOp::Lt => CompareOperator::Less,
        CmpOp::LtE => CompareOperator::LessEqual,
        CmpOp::Gt => CompareOperator::Greater,
        CmpOp::GtE => CompareOperator::GreaterEqual,
        CmpOp::Is => CompareOperator::Is,
        CmpOp::IsNot => CompareOperator::IsNot,
        CmpOp::In => CompareOperator::In,
        CmpOp::NotIn => CompareOperator::NotIn,
    }
}

pub(super) fn build_tuple(items: Vec<Item>) -> ExpressionKind {
    fold_tuple(&items).map_or(ExpressionKind::Collection(Collection::Tuple, items), ExpressionKind::Constant)
}

impl<'a> Lowerer<'a> {
    pub(super) fn lower_expressions(&mut self, nodes: impl IntoIterator<Item = &'a Expr>) -> Result<Vec<Expression>> {
        nodes.into_iter().map(|expression| self.lower_expression(expression)).collect()
    }

    /// Lowers `expression`, whose absence means `None`.
    pub(super) fn lower_optional(&mut self, expression: Option<&'a Expr>, line: u32) -> Result<Expression> {
        expression.map_or(Ok(Constant::None.at_line(line)), |expression| self.lower_expression(expression))
    }

    /// Lowers an expression that is only iterated or searched, so a constant tuple can replace a list.
    pub(super) fn lower_iterable(&mut self, expression: &'a Expr) -> Result<Expression> {
        let iterable = self.lower_expression(expression)?;
        if let ExpressionKind::Collection(Collection::List, items) = &iterable.kind
            && let Some(tuple) = fold_tuple(items)
        {
            return Ok(tuple.at_line(iterable.line));
        }
        Ok(iterable)
    }

    pub(super) fn lower_boxed(&mut self, expression: &'a Expr) -> Result<Box<Expression>> {
        self.lower_expression(expression).map(Box::new)
    }

    /// An invalid expression is recorded and becomes `None`, so that its siblings are checked too.
    pub(super) fn lower_expression(&mut self, expression: &'a Expr) -> Result<Expression> {
        let lowered = self.recover_from(|lowerer| lowerer.try_lower_expression(expression));
        Ok(lowered.unwrap_or(Constant::None.at_line(0)))
    }

    fn try_lower_expression(&mut self, expression: &'a Expr) -> Result<Expression> {
        let line = self.find_line(expression);
        if let Some(symbol) = self.resolve_path(expression)? {
            return self.lower_path(expression, symbol);
        }
        let refuse = |feature, alternative| Err(Refusal::unsupported(expression, feature, alternative));
        let kind = match expression {
            Expr::Name(_) => unreachable!("resolve_path resolves every name"),
            Expr::NoneLiteral(_) => ExpressionKind::Constant(Constant::None),
            Expr::BooleanLiteral(literal) => ExpressionKind::Constant(Constant::Bool(literal.value)),
            Expr::NumberLiteral(literal) => ExpressionKind::Constant(convert_number(literal, false)?),
            Expr::BytesLiteral(literal) => ExpressionKind::Constant(Constant::Bytes(literal.value.bytes().collect())),
            Expr::StringLiteral(literal) => {
                ExpressionKind::Constant(Constant::Str(self.check_text(literal.value.to_str(), literal.range)?.into()))
            }
            Expr::FString(string) => return self.lower_formatted_string(string),
            Expr::Lambda(lambda) => return self.lower_lambda(lambda),
            Expr::Call(call) => return self.lower_call(call),
            Expr::Generator(generator) => return self.lower_generator(generator),
            Expr::ListComp(_) | Expr::SetComp(_) | Expr::DictComp(_) => return self.lower_comprehension(expression),
            Expr::Named(assignment) => self.lower_inline_assignment(assignment)?,
            Expr::UnaryOp(operation) => self.lower_unary(operation)?,
            Expr::BinOp(operation) => self.lower_binary(operation)?,
            Expr::Compare(comparison) => self.lower_comparison(comparison)?,
            Expr::BoolOp(operation) => ExpressionKind::Logical {
                stop_at: operation.op == BoolOp::Or,
                operands: self.lower_expressions(&operation.values)?,
            },
            Expr::If(conditional) => ExpressionKind::Conditional {
                condition: self.lower_boxed(&conditional.test)?,
                if_true: self.lower_boxed(&conditional.body)?,
                if_false: self.lower_boxed(&conditional.orelse)?,
            },
            Expr::List(list) => ExpressionKind::Collection(Collection::List, self.lower_items(&list.elts)?),
            Expr::Set(set) => ExpressionKind::Collection(Collection::Set, self.lower_items(&set.elts)?),
            Expr::Tuple(tuple) => build_tuple(self.lower_items(&tuple.elts)?),
            Expr::Dict(dict) => self.lower_dict(dict)?,
            Expr::Subscript(subscript) => ExpressionKind::Subscript(self.lower_subscript(subscript)?),
            Expr::Attribute(attribute) => {
                match self.find_method_owner(attribute) {
                    Some(Constant::Builtin(owner)) => self.link_checked_method(&owner, &attribute.attr),
                    _ => self.link_method_of_unknown_type(attribute),
                }
                ExpressionKind::Attribute(self.lower_boxed(&attribute.value)?, self.link_attribute(&attribute.attr))
            }
            Expr::Starred(_) => return Err(Refusal::new(expression, "a starred expression is not allowed here")),
            Expr::Await(_) => return Err(hints::refuse_async(expression.range())),
            Expr::Yield(expression) => ExpressionKind::Yield(Box::new(self.lower_yield(expression)?)),
            Expr::YieldFrom(expression) => return self.lower_delegation(expression),
            Expr::Slice(_) => return refuse("a slice in a tuple", "index one dimension at a time"),
            Expr::EllipsisLiteral(_) => return refuse("`...` as a value", "use `None`"),
            Expr::TString(_) => return refuse("a t-string", "use an f-string"),
            Expr::IpyEscapeCommand(_) => return refuse("an IPython command", "remove it"),
        };
        Ok(kind.at_line(line))
    }

    /// Returns the value of a resolved name.
    pub(super) fn convert_symbol(symbol: Symbol, range: TextRange) -> Result<ExpressionKind> {
        let (feature, alternative) = match symbol {
            Symbol::Variable(variable) => return Ok(ExpressionKind::Variable(variable)),
            Symbol::Constant(constant) => return Ok(ExpressionKind::Constant(constant)),
            Symbol::Invalid => return Ok(ExpressionKind::Constant(Constant::None)),
            Symbol::Module(_) => ("a module as a value", "refer to its members, as in `math.sqrt`"),
            Symbol::Annotation => ("this name outside an annotation", "test types with `isinstance(value, dict)`"),
            Symbol::Cast => ("`cast` as a value", "call it as `cast(type, value)`"),
            Symbol::Atomic => (
                "`atomic` in this position",
                "write `@atomic`, without parentheses, above the only definition of `main`; it covers the whole program",
            ),
        };
        Err(Refusal::unsupported(range, feature, alternative))
    }

    fn lower_inline_assignment(&mut self, assignment: &'a ExprNamed) -> Result<ExpressionKind> {
        let Expr::Name(name) = &*assignment.target else {
            return Err(Refusal::new(assignment, "the target of `:=` must be a name"));
        };
        let mut comprehensions = self.scopes.iter().rev().take_while(|scope| scope.kind == ScopeKind::Comprehension);
        if comprehensions.any(|scope| scope.symbols.contains_key(name.id.as_str())) {
            return Err(Refusal::new(name, format!("`:=` cannot rebind the comprehension variable `{}`", name.id)));
        }
        if self.get_scope().kind == ScopeKind::Comprehension
            && self
                .scopes
                .iter()
                .rfind(|scope| scope.kind != ScopeKind::Comprehension)
                .is_some_and(|scope| scope.kind == ScopeKind::Class)
        {
            return Err(Refusal::new(name, "`:=` is not allowed in a comprehension of a class body"));
        }
        let (value, variable) = (self.lower_boxed(&assignment.value)?, self.resolve_target(&name.id, name)?);
        self.get_variable(variable).is_assigned_inline = true;
        Ok(ExpressionKind::Assign(variable, value))
    }

    fn lower_unary(&mut self, operation: &'a ExprUnaryOp) -> Result<ExpressionKind> {
        let operator = match (operation.op, &*operation.operand) {
            (UnaryOp::USub, Expr::NumberLiteral(literal)) => {
                return convert_number(literal, true).map(ExpressionKind::Constant);
            }
            (UnaryOp::USub, _) => UnaryOperator::Negate,
            (UnaryOp::UAdd, _) => UnaryOperator::Plus,
            (UnaryOp::Invert, _) => UnaryOperator::Invert,
            (UnaryOp::Not, _) => UnaryOperator::Not,
        };
        Ok(fold_operation(ExpressionKind::Unary(operator, self.lower_boxed(&operation.operand)?)))
    }

    fn lower_binary(&mut self, operation: &'a ExprBinOp) -> Result<ExpressionKind> {
        let operator = convert_operator(operation.op, operation)?;
        let (left, right) = (self.lower_boxed(&operation.left)?, self.lower_boxed(&operation.right)?);
        let result = fold_operation(ExpressionKind::Binary(operator, left, right));
        if let (ExpressionKind::Constant(Constant::Str(text)), false) = (&result, self.is_in_library()) {
            self.folded_bytes += text.len();
            if self.folded_bytes > FOLDED_BYTES_MAX {
                let message = format!("the concatenated constants exceed the limit of {FOLDED_BYTES_MAX} bytes");
                return Err(Refusal::new(operation, message).with_help("assign repeated concatenations to a variable"));
            }
        }
        Ok(result)
    }

    fn lower_comparison(&mut self, comparison: &'a ExprCompare) -> Result<ExpressionKind> {
        let first = self.lower_boxed(&comparison.left)?;
        let mut links = Vec::new();
        let mut left = &*comparison.left;
        for (operator, right) in comparison.ops.iter().zip(&comparison.comparators) {
            let is_literal = |operand: &Expr| {
                matches!(operand, Expr::NumberLiteral(_) | Expr::StringLiteral(_) | Expr::BytesLiteral(_))
            };
            if matches!(operator, CmpOp::Is | CmpOp::IsNot) && (is_literal(left) || is_literal(right)) {
                return Err(Refusal::unsupported(
                    comparison,
                    "`is` with a literal",
                    "compare values with `==` or `!=`",
                ));
            }
            let is_searched = matches!(operator, CmpOp::In | CmpOp::NotIn) && comparison.ops.len() == 1;
            let operand = if is_searched { self.lower_iterable(right)? } else { self.lower_expression(right)? };
            links.push((convert_comparison(*operator), operand));
            left = right;
        }
        Ok(ExpressionKind::Compare(first, links))
    }

    pub(super) fn lower_items(&mut self, items: &'a [Expr]) -> Result<Vec<Item>> {
        (items.iter())
            .map(|item| match item {
                Expr::Starred(starred) => self.lower_expression(&starred.value).map(Item::Spread),
                _ => self.lower_expression(item).map(Item::Single),
            })
            .collect()
    }

    fn lower_dict(&mut self, dict: &'a ExprDict) -> Result<ExpressionKind> {
        let items = dict.items.iter().map(|item| match &item.key {
            Some(key) => Ok(Item::Pair(self.lower_expression(key)?, self.lower_expression(&item.value)?)),
            None => self.lower_expression(&item.value).map(Item::Spread),
        });
        Ok(ExpressionKind::Collection(Collection::Dict, items.collect::<Result<_>>()?))
    }

    pub(super) fn lower_subscript(&mut self, subscript: &'a ExprSubscript) -> Result<Box<Subscript>> {
        let object = self.lower_expression(&subscript.value)?;
        if let Some(Constant::Builtin(name)) = object.as_constant() {
            let feature = format!("`{name}[...]` outside an annotation or a top-level type alias");
            return Err(Refusal::unsupported(subscript, &feature, format!("write `{name}` without the subscript")));
        }
        let index = match &*subscript.slice {
            Expr::Slice(slice) => Index::Slice(Box::new([
                self.lower_optional(slice.lower.as_deref(), object.line)?,
                self.lower_optional(slice.upper.as_deref(), object.line)?,
                self.lower_optional(slice.step.as_deref(), object.line)?,
            ])),
            // The parameters of a generic class, as in `Generic[T]`, have no value.
            key if self.is_type_alias(key)
                || key.as_tuple_expr().is_some_and(|tuple| tuple.iter().any(|item| self.is_type_alias(item))) =>
            {
                Index::Key(Constant::Builtin("object".into()).at_line(object.line))
            }
            key => Index::Key(self.lower_expression(key)?),
        };
        Ok(Box::new(Subscript { object, index }))
    }
}
