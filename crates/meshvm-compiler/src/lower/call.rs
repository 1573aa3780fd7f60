//! Calls, and the choice of those whose generator argument is inlined.

use meshvm_vm::find_unsupported_pattern_feature;
use ruff_python_ast::{self as ast, Expr, ExprCall, ExprGenerator, Operator};
use rustc_hash::FxHashSet;

use super::Lowerer;
use super::comprehension::Reduction;
use super::expression::build_tuple;
use super::scope::Symbol;
use crate::ir::{Arguments, Constant, Expression, ExpressionKind, Item, Statement};
use crate::source::{Refusal, Result};

const VERBOSE_FLAG: i64 = 64;

fn has_spread(arguments: &ast::Arguments) -> bool {
    arguments.args.iter().any(Expr::is_starred_expr) || arguments.keywords.iter().any(|keyword| keyword.arg.is_none())
}

/// Whether evaluating `expression` neither has nor observes effects, so that its order does not matter.
fn is_order_independent(expression: &Expr) -> bool {
    match expression {
        Expr::Lambda(lambda) => lambda.parameters.as_ref().is_none_or(|parameters| {
            parameters.iter_non_variadic_params().all(|parameter| parameter.default.is_none())
        }),
        _ => expression.is_literal_expr(),
    }
}

/// Returns a copy of `operand`, if that is a constant or a variable.
fn copy_operand(operand: &Expression) -> Option<Expression> {
    match &operand.kind {
        ExpressionKind::Constant(constant) => Some(constant.clone().at_line(operand.line)),
        ExpressionKind::Variable(variable) => Some(variable.read_at(operand.line)),
        _ => None,
    }
}

impl<'a> Lowerer<'a> {
    pub(super) fn lower_call(&mut self, call: &'a ExprCall) -> Result<Expression> {
        let line = self.find_line(call);
        let arguments = &call.arguments;
        let mut keyword_names = FxHashSet::default();
        let mut keywords = arguments.keywords.iter().filter_map(|keyword| keyword.arg.as_ref());
        if let Some(name) = keywords.find(|name| !keyword_names.insert(name.as_str())) {
            self.record_refusal(Refusal::new(name, format!("keyword argument `{name}` is repeated")));
        }
        if has_spread(arguments) {
            return Ok(self.lower_starred_call(call)?.at_line(line));
        }

        let mut materializes_first_argument = false;
        match (
            self.recover_from(|lowerer| lowerer.resolve_path(&call.func)).unwrap_or(Some(Symbol::Invalid)),
            &*call.func,
        ) {
            (Some(Symbol::Cast), _) if arguments.args.len() == 2 && arguments.keywords.is_empty() => {
                self.check_annotation(&arguments.args[0]);
                return self.lower_expression(&arguments.args[1]);
            }
            (Some(Symbol::Constant(Constant::Builtin(name))), _) => {
                if &*name == "super" && arguments.is_empty() {
                    return self.lower_implicit_super(call);
                }
                self.check_literal_pattern(&name, arguments);
                if let Some((generator, reduction)) = self.find_reduction(&name, arguments)? {
                    return self.lower_reduction(generator, reduction);
                }
                if let ("isinstance" | "issubclass", [value, classes], []) =
                    (&*name, &*arguments.args, &*arguments.keywords)
                {
                    let values = vec![self.lower_expression(value)?, self.lower_classes(classes)?];
                    return Ok(Constant::Builtin(name).at_line(line).call_with(values));
                }
                materializes_first_argument = matches!(&*name, "tuple" | "sorted");
            }
            (None, Expr::Attribute(method)) if let Some(owner) = self.find_method_owner(method) => {
                return self.lower_borrowed_call(owner, method, arguments, line);
            }
            (None, Expr::Attribute(method)) => {
                self.link_method_of_unknown_type(method);
                let receiver = self.lower_boxed(&method.value)?;
                let name = self.link_attribute(&method.attr);
                let is_join = &*name == "join" && matches!(receiver.as_constant(), Some(Constant::Str(_)));
                let arguments = self.lower_arguments(arguments, is_join)?;
                return Ok(ExpressionKind::CallMethod(receiver, name, arguments).at_line(self.find_line(&method.attr)));
            }
            _ => {}
        }
        let callee = self.lower_boxed(&call.func)?;
        Ok(ExpressionKind::Call(callee, self.lower_arguments(arguments, materializes_first_argument)?).at_line(line))
    }

    /// Lowers a call such as `dict.__getitem__(self, key)`, whose method does not check the type of its receiver.
    fn lower_borrowed_call(
        &mut self,
        owner: Constant,
        method: &'a ast::ExprAttribute,
        arguments: &'a ast::Arguments,
        line: u32,
    ) -> Result<Expression> {
        let name = self.link_attribute(&method.attr);
        let prefix = [owner.clone().at_line(line), Constant::Str(name.clone()).at_line(line)];
        let mut checked_call = self.call_library("_borrowed_methods", "call_borrowed_method", prefix.into(), line);
        let ExpressionKind::Call(_, checked_arguments) = &mut checked_call.kind else { return Ok(checked_call) };
        let Arguments { mut values, keywords } = self.lower_arguments(arguments, false)?;
        if arguments.args.is_empty() {
            checked_arguments.values.extend(values);
            checked_arguments.keywords = keywords;
            return Ok(checked_call);
        }
        // The check follows the evaluation of the arguments, so all up to the last computed one are stored first.
        let stored_count = values.iter().rposition(|value| copy_operand(value).is_none()).map_or(0, |index| index + 1);
        let (mut locals, mut body) = (Vec::new(), Vec::new());
        for value in values[..stored_count].iter_mut().filter(|value| value.as_constant().is_none()) {
            let variable = self.create_temporary("argument");
            locals.push(variable);
            body.push(Statement::assign(variable, std::mem::replace(value, variable.read_at(line))));
        }
        let read_receiver = || values.iter().take(1).filter_map(copy_operand);
        let select = |condition: Expression, if_true: Expression, if_false: Expression| {
            let (condition, if_true, if_false) = (condition.into(), if_true.into(), if_false.into());
            ExpressionKind::Conditional { condition, if_true, if_false }.at_line(line)
        };
        let call_method = |values, keywords| {
            ExpressionKind::CallMethod(owner.clone().at_line(line).into(), name, Arguments { values, keywords })
                .at_line(line)
        };
        // The checked call takes more gas and a frame, so it runs only for a wrapped value, or to raise the error.
        let call = if owner == Constant::Builtin("object".into()) {
            checked_arguments.values.extend(values.iter().filter_map(copy_operand));
            checked_arguments.keywords.clone_from(&keywords);
            let call_native = |name: &str, arguments| Constant::Builtin(name.into()).at_line(line).call_with(arguments);
            let is_plain =
                call_native("_native.is_object", vec![call_native("_native.unwrap", read_receiver().collect())]);
            select(is_plain, call_method(values, keywords), checked_call)
        } else {
            checked_arguments.values.extend(read_receiver());
            let operands = read_receiver().chain([owner.clone().at_line(line)]).collect();
            let is_instance = Constant::Builtin("isinstance".into()).at_line(line).call_with(operands);
            let receiver = select(is_instance, values.remove(0), checked_call);
            values.insert(0, receiver);
            call_method(values, keywords)
        };
        let Some(&result) = locals.first() else { return Ok(call) };
        body.push(Statement::assign(result, call));
        Ok(ExpressionKind::Block { locals, body, result }.at_line(line))
    }

    /// Refuses a call of the builtin `name` with a constant regular expression that the VM does not support.
    fn check_literal_pattern(&mut self, name: &str, arguments: &'a ast::Arguments) {
        let flags_index = match name {
            "re.compile" => 1,
            "re.search" | "re.match" | "re.fullmatch" | "re.findall" | "re.finditer" => 2,
            "re.split" => 3,
            "re.sub" | "re.subn" => 4,
            _ => return,
        };
        // Of the flags, which are not known here, only `VERBOSE` changes the syntax.
        let flags_max = if arguments.find_argument_value("flags", flags_index).is_some() { VERBOSE_FLAG } else { 0 };
        if let Some(argument) = arguments.find_argument_value("pattern", 0)
            && let Some(pattern) = self.evaluate_constant_of_any_size(argument)
            && let Some(reason) = match pattern {
                Constant::Str(pattern) => find_unsupported_pattern_feature(&pattern, 0)
                    .and_then(|_| find_unsupported_pattern_feature(&pattern, flags_max)),
                Constant::Bytes(_) => Some("a bytes pattern is not supported".to_owned()),
                _ => None,
            }
        {
            self.record_refusal(
                Refusal::new(argument, reason).with_help("docs/library.md lists the alternatives, under `re`"),
            );
        }
    }

    /// Lowers the second argument of `isinstance`, where a tuple replaces a union such as `int | None`.
    fn lower_classes(&mut self, classes: &'a Expr) -> Result<Expression> {
        let Some(union) = classes.as_bin_op_expr().filter(|union| union.op == Operator::BitOr) else {
            return self.lower_expression(classes);
        };
        let line = self.find_line(union);
        let members = [&union.left, &union.right].into_iter().map(|member| {
            let member = self.lower_classes(member)?;
            Ok(Item::Single(match member.as_constant() {
                Some(Constant::None) => Constant::Builtin("type".into()).at_line(line).call_with(vec![member]),
                _ => member,
            }))
        });
        Ok(build_tuple(members.collect::<Result<_>>()?).at_line(line))
    }

    /// Recognizes a builtin that folds a generator expression into one value.
    fn find_reduction(
        &mut self,
        name: &str,
        arguments: &'a ast::Arguments,
    ) -> Result<Option<(&'a ExprGenerator, Reduction)>> {
        let [Expr::Generator(generator), others @ ..] = &*arguments.args else { return Ok(None) };
        let reduction = match (name, others, &*arguments.keywords) {
            ("list", [], []) => Reduction::List,
            ("set", [], []) => Reduction::Set,
            ("sum", [], []) => Reduction::Sum,
            ("any", [], []) => Reduction::Search { stop_at: true },
            ("all", [], []) => Reduction::Search { stop_at: false },
            ("min" | "max", [], []) => Reduction::Extreme { is_max: name == "max", default: None },
            ("min" | "max", [], [keyword])
                if keyword.arg.as_deref() == Some("default") && is_order_independent(&keyword.value) =>
            {
                Reduction::Extreme { is_max: name == "max", default: Some(self.lower_expression(&keyword.value)?) }
            }
            ("next", [default], []) if is_order_independent(default) => {
                Reduction::First(self.lower_expression(default)?)
            }
            _ => return Ok(None),
        };
        Ok(Some((generator, reduction)))
    }

    /// With `materializes_first`, the callee begins by copying its first argument into a list, so a list
    /// comprehension can replace a generator expression there.
    fn lower_arguments(&mut self, arguments: &'a ast::Arguments, materializes_first: bool) -> Result<Arguments> {
        let keyword_values = arguments.keywords.iter().map(|keyword| &keyword.value);
        let mut values = match &*arguments.args {
            [Expr::Generator(generator)] if materializes_first && keyword_values.clone().all(is_order_independent) => {
                vec![self.lower_reduction(generator, Reduction::List)?]
            }
            positional => self.lower_expressions(positional)?,
        };
        values.extend(self.lower_expressions(keyword_values)?);
        let names = arguments.keywords.iter().filter_map(|keyword| keyword.arg.as_deref());
        Ok(Arguments { values, keywords: names.map(|name| Constant::Str(name.into())).collect() })
    }

    fn lower_starred_call(&mut self, call: &'a ExprCall) -> Result<ExpressionKind> {
        let callee = self.lower_boxed(&call.func)?;
        let positional = self.lower_items(&call.arguments.args)?;
        Ok(ExpressionKind::CallStarred { callee, positional, keywords: self.lower_keywords(&call.arguments.keywords)? })
    }

    pub(super) fn lower_keywords(&mut self, keywords: &'a [ast::Keyword]) -> Result<Vec<Item>> {
        let items = keywords.iter().map(|keyword| {
            let value = self.lower_expression(&keyword.value)?;
            Ok(match &keyword.arg {
                Some(name) => Item::Pair(Constant::Str(name.as_str().into()).at_line(value.line), value),
                None => Item::Spread(value),
            })
        });
        items.collect()
    }
}
