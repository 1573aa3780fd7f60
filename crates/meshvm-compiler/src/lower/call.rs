//! Calls, and the choice of those whose generator argument is inlined.

use meshvm_vm::find_unsupported_pattern_feature;
use ruff_python_ast::{self as ast, Expr, ExprCall, ExprGenerator, Operator};
use rustc_hash::FxHashSet;

use super::Lowerer;
use super::comprehension::Reduction;
use super::expression::build_tuple;
use super::scope::Symbol;
use crate::ir::{Arguments, Constant, Expression, ExpressionKind, Item};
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
        let mut lowered = self.lower_arguments(arguments, false)?;
        let is_object = owner == Constant::Builtin("object".into());
        match lowered.values.first().map(|receiver| &receiver.kind) {
            // The checked call takes more gas and a frame, so here it only raises the error.
            Some(&ExpressionKind::Variable(receiver)) if !is_object => {
                checked_arguments.values.push(receiver.read_at(line));
                let operands = vec![receiver.read_at(line), owner.clone().at_line(line)];
                lowered.values[0] = ExpressionKind::Conditional {
                    condition: Constant::Builtin("isinstance".into()).at_line(line).call_with(operands).into(),
                    if_true: receiver.read_at(line).into(),
                    if_false: checked_call.into(),
                }
                .at_line(line);
                Ok(ExpressionKind::CallMethod(owner.at_line(line).into(), name, lowered).at_line(line))
            }
            _ => {
                lowered.values.splice(..0, checked_arguments.values.drain(..));
                *checked_arguments = lowered;
                Ok(checked_call)
            }
        }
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
