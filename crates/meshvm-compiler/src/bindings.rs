//! Finds the names that a block of code binds, declares and reads.

use indexmap::IndexMap;
use ruff_python_ast::visitor::{self, Visitor};
use ruff_python_ast::{
    Alias, Comprehension, ExceptHandler, Expr, ExprContext, Identifier, Pattern, Stmt, StmtFunctionDef, StmtImport,
    StmtImportFrom,
};
use rustc_hash::FxHashMap;

/// Returns the `for` clauses of a comprehension or generator expression, and none for any other expression.
pub(crate) fn get_clauses(expression: &Expr) -> &[Comprehension] {
    match expression {
        Expr::ListComp(comprehension) => &comprehension.generators,
        Expr::SetComp(comprehension) => &comprehension.generators,
        Expr::DictComp(comprehension) => &comprehension.generators,
        Expr::Generator(generator) => &generator.generators,
        _ => &[],
    }
}

/// Returns the name that `import` binds for `alias`.
pub(crate) fn get_bound_name(alias: &Alias) -> &str {
    let name = alias.asname.as_ref().unwrap_or(&alias.name).as_str();
    name.split('.').next().unwrap_or(name)
}

/// The names of one function or module body, without those of nested scopes.
#[derive(Default)]
pub(crate) struct Bindings<'a> {
    pub(crate) statements: Vec<&'a Stmt>,
    /// The number of assignments and deletions of each name, in the order of first appearance.
    pub(crate) binding_counts: IndexMap<&'a str, usize>,
    pub(crate) imports: Vec<&'a Stmt>,
    pub(crate) globals: Vec<&'a Identifier>,
    pub(crate) nonlocals: Vec<&'a Identifier>,
    /// The bodies of the functions that this scope defines.
    pub(crate) function_bodies: Vec<&'a [Stmt]>,
}

impl<'a> Bindings<'a> {
    pub(crate) fn of_statements(statements: impl IntoIterator<Item = &'a Stmt>) -> Self {
        let mut bindings = Self::default();
        for statement in statements {
            bindings.statements.push(statement);
            bindings.visit_stmt(statement);
        }
        bindings
    }

    pub(crate) fn of_expressions(expressions: impl IntoIterator<Item = &'a Expr>) -> Self {
        let mut bindings = Self::default();
        expressions.into_iter().for_each(|expression| bindings.visit_expr(expression));
        bindings
    }

    fn bind_name(&mut self, name: &'a str) {
        *self.binding_counts.entry(name).or_default() += 1;
    }
}

impl<'a> Visitor<'a> for Bindings<'a> {
    fn visit_stmt(&mut self, statement: &'a Stmt) {
        match statement {
            Stmt::FunctionDef(function) => {
                self.bind_name(&function.name);
                self.function_bodies.push(&function.body);
                function.decorator_list.iter().for_each(|decorator| self.visit_decorator(decorator));
                self.visit_parameters(&function.parameters);
            }
            Stmt::ClassDef(class) => self.bind_name(&class.name),
            Stmt::Import(StmtImport { names, .. }) | Stmt::ImportFrom(StmtImportFrom { names, .. }) => {
                names.iter().for_each(|alias| self.bind_name(get_bound_name(alias)));
                self.imports.push(statement);
            }
            Stmt::Global(declaration) => self.globals.extend(&declaration.names),
            Stmt::Nonlocal(declaration) => self.nonlocals.extend(&declaration.names),
            _ => visitor::walk_stmt(self, statement),
        }
    }

    fn visit_expr(&mut self, expression: &'a Expr) {
        match expression {
            Expr::Name(name) if name.ctx != ExprContext::Load => self.bind_name(&name.id),
            Expr::Lambda(lambda) => lambda.parameters.iter().for_each(|parameters| self.visit_parameters(parameters)),
            _ => visitor::walk_expr(self, expression),
        }
    }

    // The target belongs to the comprehension, but `:=` binds in the enclosing function.
    fn visit_comprehension(&mut self, clause: &'a Comprehension) {
        self.visit_expr(&clause.iter);
        clause.ifs.iter().for_each(|condition| self.visit_expr(condition));
    }

    fn visit_except_handler(&mut self, handler: &'a ExceptHandler) {
        let ExceptHandler::ExceptHandler(clause) = handler;
        if let Some(name) = &clause.name {
            self.bind_name(name);
        }
        visitor::walk_except_handler(self, handler);
    }

    fn visit_pattern(&mut self, _: &'a Pattern) {}
}

/// Returns, for each name, the index of the first of `statements` that may read it, directly or through calls.
pub(crate) fn find_first_reads<'a>(statements: &[&'a Stmt]) -> FxHashMap<&'a str, usize> {
    let mut first_reads = FxHashMap::default();
    let mut names_by_unread_function: FxHashMap<&str, Vec<&str>> = FxHashMap::default();
    for (index, statement) in statements.iter().enumerate() {
        let mut pending_names = match statement {
            Stmt::FunctionDef(function)
                if function.decorator_list.is_empty() && !first_reads.contains_key(function.name.as_str()) =>
            {
                names_by_unread_function.entry(&function.name).or_default().extend(collect_statement_names(statement));
                get_defaults(function).flat_map(collect_expression_names).collect()
            }
            _ => collect_statement_names(statement),
        };
        while let Some(name) = pending_names.pop() {
            first_reads.entry(name).or_insert(index);
            pending_names.extend(names_by_unread_function.remove(name).unwrap_or_default());
        }
    }
    first_reads
}

pub(crate) fn get_defaults(function: &StmtFunctionDef) -> impl Iterator<Item = &Expr> {
    function.parameters.iter_non_variadic_params().filter_map(|parameter| parameter.default())
}

/// Returns every name that `statement` reads outside annotations, in nested scopes too.
pub(crate) fn collect_statement_names(statement: &Stmt) -> Vec<&str> {
    let mut collector = NameCollector::default();
    collector.visit_stmt(statement);
    collector.names
}

/// Returns every name that `expression` reads, in nested scopes too.
fn collect_expression_names(expression: &Expr) -> Vec<&str> {
    let mut collector = NameCollector::default();
    collector.visit_expr(expression);
    collector.names
}

#[derive(Default)]
struct NameCollector<'a> {
    names: Vec<&'a str>,
}

impl<'a> Visitor<'a> for NameCollector<'a> {
    fn visit_expr(&mut self, expression: &'a Expr) {
        match expression {
            Expr::Name(name) if name.ctx == ExprContext::Load => self.names.push(&name.id),
            _ => visitor::walk_expr(self, expression),
        }
    }

    fn visit_annotation(&mut self, _: &'a Expr) {}

    fn visit_pattern(&mut self, _: &'a Pattern) {}
}
