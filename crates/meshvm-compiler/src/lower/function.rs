//! Function definitions and lambdas.

use ruff_python_ast::{Expr, ExprLambda, Parameters, Stmt, StmtFunctionDef};
use ruff_text_size::TextRange;

use super::module::get_simple_assignment;
use super::scope::{Scope, ScopeKind, Symbol};
use super::{FunctionContext, Lowerer, hints};
use crate::bindings::Bindings;
use crate::ir::{
    Expression, ExpressionKind, Function, FunctionId, ParameterDefault, Signature, Statement, StatementKind,
};
use crate::source::{Refusal, Result};

impl<'a> Lowerer<'a> {
    pub(super) fn reserve_function(&mut self) -> FunctionId {
        self.module.functions.push(Function::default());
        FunctionId(self.module.functions.len() - 1)
    }

    pub(super) fn enter_function(&mut self, id: FunctionId, name: &str, range: TextRange, signature: Signature) {
        let (offset, line) = (range.start(), self.find_line(range));
        self.module.functions[id.0] =
            Function { name: name.to_owned(), offset, line, signature, ..Function::default() };
        self.contexts.push(FunctionContext { id, current_loop: None, current_exception: None });
    }

    /// Ends the current function and its scope.
    pub(super) fn leave_function(&mut self, body: Vec<Statement>) {
        let id = self.get_context().id;
        self.module.functions[id.0].body = body;
        self.contexts.pop();
        self.scopes.pop();
    }

    /// Returns the decorators of `definition`, without the `@atomic` of the program's `main`.
    pub(super) fn select_runtime_decorators(&mut self, definition: &'a StmtFunctionDef) -> Result<Vec<&'a Expr>> {
        let mut decorators = Vec::new();
        for decorator in definition.decorator_list.iter().map(|entry| &entry.expression) {
            if self.main_range == Some(definition.range) && self.resolve_path(decorator)? == Some(Symbol::Atomic) {
                self.module.is_atomic = true;
            } else {
                decorators.push(decorator);
            }
        }
        Ok(decorators)
    }

    /// Returns the value that `def` binds: the function, passed through its decorators.
    pub(super) fn lower_decorated_definition(&mut self, definition: &'a StmtFunctionDef) -> Result<Expression> {
        let decorators = self.select_runtime_decorators(definition)?;
        let decorators = self.lower_expressions(decorators)?;
        let id = self.reserve_function();
        let function = self.lower_definition(id, definition)?;
        Ok(decorators.into_iter().rfold(function, |function, decorator| decorator.call_with(vec![function])))
    }

    /// Lowers `definition` into the function `id`, and returns the expression that creates it.
    pub(super) fn lower_definition(&mut self, id: FunctionId, definition: &'a StmtFunctionDef) -> Result<Expression> {
        if definition.is_async {
            return Err(hints::refuse_async(definition.range));
        }
        let annotations = definition.parameters.iter().filter_map(|parameter| parameter.annotation());
        for annotation in annotations.chain(definition.returns.as_deref()) {
            self.check_annotation(annotation)?;
        }
        let bindings = Bindings::of_statements(&definition.body);
        let parameters = Some(&*definition.parameters);
        let closure = self.open_function(id, &definition.name, definition.name.range, parameters, &bindings)?;
        let mut body = Vec::new();
        for statement in &definition.body {
            self.lower_statement(statement, &mut body)?;
            self.mark_final_variable(statement, &bindings);
        }
        self.leave_function(body);
        Ok(closure)
    }

    pub(super) fn lower_lambda(&mut self, lambda: &'a ExprLambda) -> Result<Expression> {
        let id = self.reserve_function();
        let bindings = Bindings::of_expressions([&*lambda.body]);
        let closure = self.open_function(id, "<lambda>", lambda.range, lambda.parameters.as_deref(), &bindings)?;
        let result = self.lower_expression(&lambda.body)?;
        self.leave_function(vec![StatementKind::Return(result).at_line(closure.line)]);
        Ok(closure)
    }

    /// Lowers the defaults in the enclosing scope, enters the function and declares its variables. Returns the
    /// expression that creates the function.
    fn open_function(
        &mut self,
        id: FunctionId,
        name: &str,
        range: TextRange,
        parameters: Option<&'a Parameters>,
        bindings: &Bindings<'a>,
    ) -> Result<Expression> {
        let mut computed_defaults = Vec::new();
        let mut signature = Signature::default();
        let mut parameter_names = Vec::new();
        if let Some(parameters) = parameters {
            for parameter in parameters.iter_non_variadic_params() {
                parameter_names.push(parameter.name());
                signature.defaults.push(self.lower_default(parameter.default(), &mut computed_defaults)?);
            }
            parameter_names.extend(parameters.vararg.iter().chain(&parameters.kwarg).map(|variadic| &variadic.name));
            signature.positional_only_count = parameters.posonlyargs.len();
            signature.positional_count = parameters.posonlyargs.len() + parameters.args.len();
            signature.has_variadic_positional = parameters.vararg.is_some();
            signature.has_variadic_keyword = parameters.kwarg.is_some();
        }

        self.enter_function(id, name, range, signature);
        self.scopes.push(Scope::new(ScopeKind::Function));
        let mut locals = Vec::new();
        for name in parameter_names {
            if self.get_scope().symbols.contains_key(name.as_str()) {
                return Err(Refusal::new(name, format!("duplicate parameter `{name}`")));
            }
            let variable = self.declare_variable(name);
            self.get_variable(variable).is_final = !bindings.binding_counts.contains_key(name.as_str());
            locals.push(variable);
        }
        self.declare_outer_names(bindings)?;
        self.declare_imports(bindings)?;
        for name in bindings.binding_counts.keys() {
            if !self.get_scope().symbols.contains_key(name) {
                locals.push(self.declare_variable(name));
            }
        }
        self.module.functions[id.0].locals = locals;
        Ok(ExpressionKind::Closure { function: id, computed_defaults }.at_line(self.find_line(range)))
    }

    fn lower_default(&mut self, default: Option<&'a Expr>, computed: &mut Vec<Expression>) -> Result<ParameterDefault> {
        let Some(default) = default else { return Ok(ParameterDefault::Required) };
        let value = self.lower_expression(default)?;
        Ok(value.as_constant().cloned().map_or_else(
            || {
                computed.push(value);
                ParameterDefault::Computed
            },
            ParameterDefault::Constant,
        ))
    }

    /// Lets closures capture a variable by value if `statement`, which is not in a loop or branch, was its only
    /// assignment and no closure has captured it yet.
    fn mark_final_variable(&mut self, statement: &Stmt, bindings: &Bindings<'a>) {
        let function_name = statement.as_function_def_stmt().map(|function| function.name.as_str());
        if let Some(name) = function_name.or(get_simple_assignment(statement).map(|(name, _)| name))
            && bindings.binding_counts[name] == 1
            && let Some(&Symbol::Variable(variable)) = self.find_symbol(name)
        {
            let variable = self.get_variable(variable);
            variable.is_final = !variable.is_captured;
        }
    }
}
