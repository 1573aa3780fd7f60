//! Function definitions and lambdas.

use meshvm_vm::bytecode::Collection;
use ruff_python_ast::{Expr, ExprLambda, Parameters, Stmt, StmtFunctionDef};
use ruff_text_size::TextRange;

use super::module::get_simple_assignment;
use super::scope::{Scope, ScopeKind, Symbol};
use super::unit::{CodeSource, MAIN_FILE};
use super::{FunctionContext, Lowerer, hints};
use crate::bindings::Bindings;
use crate::ir::{
    Constant, Expression, ExpressionKind, Function, FunctionId, Item, ParameterDefault, Signature, Statement,
    StatementKind,
};
use crate::source::{Refusal, Result};

pub(super) fn get_docstring(body: &[Stmt]) -> Option<&str> {
    Some(body.first()?.as_expr_stmt()?.value.as_string_literal_expr()?.value.to_str())
}

impl<'a> Lowerer<'a> {
    pub(super) fn reserve_function(&mut self) -> FunctionId {
        self.module.functions.push(Function::default());
        FunctionId(self.module.functions.len() - 1)
    }

    /// Returns the name in the bytecode of a function or class `name` that is defined here: `file.py:Class.name`.
    pub(super) fn qualify_name(&mut self, name: &str) -> String {
        let path =
            self.get_file().and_then(|file| file.path.as_ref()).map_or_else(String::new, |path| format!("{path}:"));
        format!("{path}{}{name}", self.get_context().name_prefix)
    }

    pub(super) fn enter_function(&mut self, id: FunctionId, name: &str, range: TextRange, signature: Signature) {
        let (offset, line) = (range.start(), self.find_line(range));
        let (qualified_name, file) = (self.qualify_name(name), self.get_file_index().unwrap_or(MAIN_FILE));
        self.module.functions[id.0] =
            Function { name: qualified_name, file, offset, line, signature, ..Function::default() };
        let name_prefix = format!("{}{name}.<locals>.", self.get_context().name_prefix);
        self.contexts.push(FunctionContext::new(id, name_prefix));
    }

    /// Ends the current function and its scope.
    pub(super) fn leave_function(&mut self, body: Vec<Statement>) {
        let id = self.get_context().id;
        self.module.functions[id.0].body = body;
        self.contexts.pop();
        self.scopes.pop();
    }

    /// Returns the decorators of `definition`, without the `@atomic` of the program's `main`.
    pub(super) fn select_runtime_decorators(&mut self, definition: &'a StmtFunctionDef) -> Vec<&'a Expr> {
        let is_main = self.code_source == CodeSource::File(MAIN_FILE) && self.main_range == Some(definition.range);
        let mut decorators = Vec::new();
        for decorator in definition.decorator_list.iter().map(|entry| &entry.expression) {
            if is_main && self.resolve_path(decorator) == Ok(Some(Symbol::Atomic)) {
                self.module.is_atomic = true;
            } else {
                decorators.push(decorator);
            }
        }
        decorators
    }

    /// Returns the docstring of `definition` if the program can read it.
    fn select_docstring(&self, definition: &'a StmtFunctionDef) -> Option<&'a str> {
        get_docstring(&definition.body).filter(|_| !self.is_in_library() && self.survey.mentions_any(&["__doc__"]))
    }

    /// Whether the function of `definition`, which is in the current scope, needs room for attributes.
    pub(super) fn needs_attributes(&mut self, definition: &'a StmtFunctionDef) -> bool {
        let is_passed_on = !self.select_runtime_decorators(definition).is_empty()
            || self.survey.value_names.contains(definition.name.as_str());
        match self.code_source {
            CodeSource::Library(_) => self.get_scope().kind == ScopeKind::Function,
            CodeSource::File(_) => {
                (is_passed_on && self.survey.may_set_function_attributes())
                    || self.select_docstring(definition).is_some()
            }
        }
    }

    /// Gives the function `id`, which `closure` creates, a last capture that holds its attributes.
    fn attach_attributes(&mut self, id: FunctionId, closure: Expression, docstring: Option<&str>) -> Expression {
        let line = closure.line;
        let [attributes, result] = ["attributes", "function"].map(|name| self.create_temporary(name));
        self.module.functions[id.0].captures.insert(attributes);
        let build_text = |text: &str| Constant::Str(text.into()).at_line(line);
        let entries = docstring.map(|text| {
            ExpressionKind::Collection(Collection::Dict, vec![Item::Pair(build_text("__doc__"), build_text(text))])
                .at_line(line)
        });
        let creation = Constant::Builtin("_native.new_function_attributes".into())
            .at_line(line)
            .call_with(Vec::from_iter(entries));
        let body = vec![Statement::assign(attributes, creation), Statement::assign(result, closure)];
        ExpressionKind::Block { locals: vec![attributes, result], body, result }.at_line(line)
    }

    /// Returns the value that `def` binds: the function, passed through its decorators.
    pub(super) fn lower_decorated_definition(&mut self, definition: &'a StmtFunctionDef) -> Result<Expression> {
        let decorators = self.select_runtime_decorators(definition);
        let decorators = self.lower_expressions(decorators)?;
        let id = self.reserve_function();
        let mut function = self.lower_definition(id, definition)?;
        if self.needs_attributes(definition) {
            function = self.attach_attributes(id, function, self.select_docstring(definition));
        } else if self.scopes[1..].iter().all(|scope| scope.kind == ScopeKind::Class)
            && self.get_scope().kind == ScopeKind::Class
            && self.module.functions[id.0].captures.is_empty()
            && matches!(&function.kind, ExpressionKind::Closure { computed_defaults, .. } if computed_defaults.is_empty())
        {
            function = Constant::Function(id).at_line(function.line);
        }
        Ok(decorators.into_iter().rfold(function, |function, decorator| decorator.call_with(vec![function])))
    }

    /// Lowers `definition` into the function `id`, and returns the expression that creates it.
    pub(super) fn lower_definition(&mut self, id: FunctionId, definition: &'a StmtFunctionDef) -> Result<Expression> {
        if definition.is_async {
            self.record_refusal(hints::refuse_async(definition.range));
        }
        let annotations = definition.parameters.iter().filter_map(|parameter| parameter.annotation());
        for annotation in annotations.chain(definition.returns.as_deref()) {
            self.check_annotation(annotation);
        }
        let bindings = Bindings::of_statements(&definition.body);
        let parameters = Some(&*definition.parameters);
        let closure = self.open_function(id, &definition.name, definition.name.range, parameters, &bindings)?;
        let mut body = Vec::new();
        for statement in &definition.body {
            self.lower_statement(statement, &mut body);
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
        self.declare_imports(bindings);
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
