//! `class`. The body becomes a function that returns its variables, from which `_classes.py` builds the class.

use meshvm_vm::bytecode::Collection;
use ruff_python_ast::statement_visitor::StatementVisitor;
use ruff_python_ast::{Expr, ExprAttribute, ExprCall, Stmt, StmtClassDef};

use super::Lowerer;
use super::annotation::AnnotationFinder;
use super::function::get_docstring;
use super::library::find_shared_method;
use super::module::get_simple_assignment;
use super::scope::{Scope, ScopeKind, Symbol};
use crate::bindings::Bindings;
use crate::ir::{Constant, Expression, ExpressionKind, Item, Signature, Statement, StatementKind, VariableId};
use crate::source::{Refusal, Result};

/// The special methods that the VM would never call, with their alternatives.
const REFUSED_METHODS: [(&str, &str); 8] = [
    ("__class__", "use a subclass"),
    ("__subclasshook__", "inherit from the class"),
    ("__del__", "release the resource in `__exit__`, and use `with`"),
    ("__getattribute__", "use `__getattr__` or a property"),
    ("__getstate__", "define `__copy__` and `__deepcopy__`"),
    ("__setstate__", "define `__copy__` and `__deepcopy__`"),
    ("__reduce__", "define `__copy__` and `__deepcopy__`"),
    ("__reduce_ex__", "define `__copy__` and `__deepcopy__`"),
];
const SUBCLASSABLE_TYPES: [&str; 9] = ["object", "dict", "list", "set", "frozenset", "tuple", "str", "int", "float"];

/// Whether `statement` is `pass`, `...` or a docstring.
fn is_placeholder(statement: &Stmt) -> bool {
    statement.is_pass_stmt() || statement.as_expr_stmt().is_some_and(|statement| statement.value.is_literal_expr())
}

fn is_exception_class(constant: &Constant) -> bool {
    match constant {
        Constant::Builtin(name) => meshvm_vm::is_exception_class(name),
        _ => matches!(constant, Constant::ExceptionClass { .. }),
    }
}

impl<'a> Lowerer<'a> {
    /// Returns the constant for `class Name(SomeError): pass`, which needs no class runtime.
    pub(super) fn evaluate_exception_class(&mut self, class: &'a StmtClassDef) -> Option<Constant> {
        let ([base], [], []) = (class.bases(), class.keywords(), &*class.decorator_list) else { return None };
        if !class.body.iter().all(is_placeholder) || self.survey.mentions_any(&["__doc__"]) {
            return None;
        }
        let base = self.evaluate_constant(base).filter(is_exception_class)?.into();
        Some(Constant::ExceptionClass { name: self.qualify_name(&class.name).into(), base })
    }

    /// Returns the value that `class` binds.
    pub(super) fn lower_class(&mut self, class: &'a StmtClassDef) -> Result<Expression> {
        self.link_class_runtime();
        let line = self.find_line(&class.name);
        let decorators = self.lower_expressions(class.decorator_list.iter().map(|decorator| &decorator.expression))?;
        let bases = self.lower_bases(class.bases())?;
        let keywords = self.lower_keywords(class.keywords())?;
        let (variable, options) = (self.create_temporary("__class__"), self.create_temporary("options"));
        let arguments = vec![
            Constant::Str(class.name.as_str().into()).at_line(line),
            ExpressionKind::Collection(Collection::Tuple, bases).at_line(line),
            ExpressionKind::Assign(
                options,
                Box::new(ExpressionKind::Collection(Collection::Dict, keywords).at_line(line)),
            )
            .at_line(line),
            self.lower_class_body(class, variable)?.at_line(line).call_with(Vec::new()),
        ];
        // Methods that the second step calls may already use `super()`.
        let creation = self.call_library("_classes", "create_class", arguments, line);
        let initialization = self.call_library(
            "_classes",
            "initialize_class",
            vec![variable.read_at(line), options.read_at(line)],
            line,
        );
        let mut body = vec![Statement::assign(variable, creation)];
        for (member_name, value) in class.body.iter().filter_map(get_simple_assignment) {
            if let Expr::Attribute(method) = value
                && let Some(owner) = self.find_method_owner(method)
            {
                let constants =
                    [Constant::Str(self.mangle_name(member_name)), owner, Constant::Str(method.attr.as_str().into())];
                let arguments = [variable.read_at(line)].into_iter().chain(constants.map(|value| value.at_line(line)));
                let guard = self.call_library("_borrowed_methods", "guard_borrowed_method", arguments.collect(), line);
                body.push(Statement::evaluate(guard));
            }
        }
        body.push(Statement::evaluate(initialization));
        let value = ExpressionKind::Block { locals: vec![variable, options], body, result: variable }.at_line(line);
        Ok(decorators.into_iter().rfold(value, |value, decorator| decorator.call_with(vec![value])))
    }

    /// Returns `str` for `str.__eq__`, and likewise for each special method that does not check its receiver.
    pub(super) fn find_method_owner(&mut self, method: &'a ExprAttribute) -> Option<Constant> {
        let name = method.value.as_name_expr()?.id.as_str();
        let is_type = SUBCLASSABLE_TYPES.contains(&name) || matches!(name, "bytes" | "range");
        if self.is_in_library() || !is_type || find_shared_method(name, &method.attr).is_none() {
            return None;
        }
        let owner = Constant::Builtin(name.into());
        (self.resolve_path(&method.value).ok()?? == Symbol::Constant(owner.clone())).then_some(owner)
    }

    fn lower_bases(&mut self, bases: &'a [Expr]) -> Result<Vec<Item>> {
        let items = self.lower_items(bases)?;
        for (item, base) in items.iter().zip(bases) {
            if let Some(constant @ Constant::Builtin(name)) = item.as_single().and_then(Expression::as_constant)
                && !(self.is_in_library() || is_exception_class(constant) || SUBCLASSABLE_TYPES.contains(&&**name))
            {
                let alternative = if &**name == "type" {
                    "use `__init_subclass__` or a class decorator"
                } else {
                    "keep such a value in an attribute"
                };
                self.record_refusal(Refusal::unsupported(base, &format!("a subclass of `{name}`"), alternative));
            }
        }
        Ok(items)
    }

    fn lower_class_body(&mut self, class: &'a StmtClassDef, variable: VariableId) -> Result<ExpressionKind> {
        let (id, line) = (self.reserve_function(), self.find_line(&class.name));
        let qualified_name = format!("{}{}", self.get_context().name_prefix, class.name);
        self.enter_function(id, &class.name, class.name.range, Signature::default());
        self.get_context().name_prefix = format!("{qualified_name}.");
        self.get_context().class = Some((class.name.to_string(), variable));
        self.scopes.push(Scope::new(ScopeKind::Class));
        let bindings = Bindings::of_statements(&class.body);
        self.declare_outer_names(&bindings)?;
        self.declare_imports(&bindings);

        let (mut body, mut annotations) = (Vec::new(), Vec::new());
        let mut nested_annotations = AnnotationFinder::default();
        for statement in &class.body {
            match statement {
                Stmt::FunctionDef(method)
                    if let Some((name, alternative)) =
                        REFUSED_METHODS.iter().find(|(name, _)| method.name.as_str() == *name) =>
                {
                    self.record_refusal(Refusal::unsupported(&method.name, &format!("`{name}`"), *alternative));
                }
                Stmt::AnnAssign(field) if let Expr::Name(name) = &*field.target => {
                    let pair = [self.mangle_name(&name.id), self.resolve_annotation_head(&field.annotation).into()];
                    annotations.push(Constant::Tuple(pair.map(Constant::Str).into()));
                }
                _ => nested_annotations.visit_stmt(statement),
            }
            self.lower_statement(statement, &mut body);
        }

        let mut entries = vec![
            ("__module__", Constant::Str(self.get_module_name().into())),
            ("<qualname>", Constant::Str(qualified_name.into())),
        ];
        entries.extend((!annotations.is_empty()).then(|| ("<annotations>", Constant::Tuple(annotations.into()))));
        entries.extend(nested_annotations.is_found.then_some(("<conditional annotations>", Constant::Bool(true))));
        // An enum refuses a member that is defined twice.
        let assignment_counts =
            Bindings::of_statements(class.body.iter().filter(|statement| statement.is_assign_stmt())).binding_counts;
        let repeated_names: Vec<_> = assignment_counts
            .iter()
            .filter(|(_, count)| **count > 1)
            .map(|(name, _)| Constant::Str((*name).into()))
            .collect();
        entries.extend((!repeated_names.is_empty()).then(|| ("<repeated>", Constant::Tuple(repeated_names.into()))));
        let docstring = get_docstring(&class.body).filter(|_| !self.is_in_library());
        entries.extend(docstring.map(|text| ("__doc__", Constant::Str(text.into()))));
        body.push(StatementKind::Return(self.build_namespace(entries, line)).at_line(line));
        self.leave_function(body);
        Ok(ExpressionKind::Closure { function: id, computed_defaults: Vec::new() })
    }

    /// Returns the dict of `entries` and of those variables of the current class body that are bound.
    fn build_namespace(&mut self, entries: Vec<(&str, Constant)>, line: u32) -> Expression {
        let build_pair = |name: &str, value| Item::Pair(Constant::Str(name.into()).at_line(line), value);
        let entries = entries.into_iter().map(|(name, value)| build_pair(name, value.at_line(line))).collect();
        let (namespace, function) = (self.create_temporary("namespace"), self.get_context().id);
        let mut body =
            vec![Statement::assign(namespace, ExpressionKind::Collection(Collection::Dict, entries).at_line(line))];
        for variable in self.module.functions[function.0].locals.clone() {
            let item = build_pair(&self.mangle_name(&self.module.variables[variable.0].name), variable.read_at(line));
            let append = vec![StatementKind::Append { collection: namespace, item }.at_line(line)];
            let exception = self.create_temporary("exception");
            body.push(
                StatementKind::Try { body: append, exception, handler: Vec::new(), otherwise: Vec::new() }
                    .at_line(line),
            );
        }
        ExpressionKind::Block { locals: vec![namespace], body, result: namespace }.at_line(line)
    }

    /// Returns the variable that `__class__` refers to in a method.
    pub(super) fn find_enclosing_class(&self) -> Option<VariableId> {
        self.contexts.iter().rev().skip(1).find_map(|context| Some(context.class.as_ref()?.1))
    }

    /// Lowers `super()` to `super(__class__, first_parameter)`.
    pub(super) fn lower_implicit_super(&mut self, call: &ExprCall) -> Result<Expression> {
        let (line, id) = (self.find_line(call), self.get_context().id);
        let function = &self.module.functions[id.0];
        let receiver = function.locals.first().copied().filter(|_| function.signature.positional_count > 0);
        let (Some(class), Some(receiver), ScopeKind::Function) =
            (self.find_enclosing_class(), receiver, self.get_scope().kind)
        else {
            return Err(
                Refusal::new(call, "`super()` is not directly in a method").with_help("write `super(Class, self)`")
            );
        };
        self.capture_variable(class);
        Ok(Constant::Builtin("super".into()).at_line(line).call_with(vec![class.read_at(line), receiver.read_at(line)]))
    }
}
