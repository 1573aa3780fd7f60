//! Finds the names that a block of code binds, declares and reads.

use indexmap::IndexMap;
use ruff_python_ast::visitor::{self, Visitor};
use ruff_python_ast::{
    Alias, CmpOp, Comprehension, ExceptHandler, Expr, ExprContext, Identifier, Pattern, Stmt, StmtFunctionDef,
    StmtImport, StmtImportFrom,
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

/// Returns the condition of an `if` without `elif` and `else`.
fn get_sole_condition(statement: &Stmt) -> Option<&Expr> {
    statement.as_if_stmt().filter(|guard| guard.elif_else_clauses.is_empty()).map(|guard| &*guard.test)
}

/// Whether `statement` is `if __name__ == "__main__":`, which never runs in a launched program.
pub(crate) fn is_script_guard(statement: &Stmt) -> bool {
    let Some(Expr::Compare(test)) = get_sole_condition(statement) else { return false };
    test.left.as_name_expr().is_some_and(|name| name.id == "__name__")
        && matches!((&*test.ops, &*test.comparators), ([CmpOp::Eq], [Expr::StringLiteral(s)]) if s.value == *"__main__")
}

/// Whether `statement` is `if TYPE_CHECKING:`, whose names exist only for annotations.
pub(crate) fn is_type_checking_block(statement: &Stmt) -> bool {
    match get_sole_condition(statement) {
        Some(Expr::Name(name)) => name.id == "TYPE_CHECKING",
        Some(Expr::Attribute(attribute)) => attribute.attr.as_str() == "TYPE_CHECKING",
        _ => false,
    }
}

/// The names of one function or module body, without those of nested scopes.
#[derive(Default)]
pub(crate) struct Bindings<'a> {
    pub(crate) statements: Vec<&'a Stmt>,
    /// The number of assignments and deletions of each name, in the order of first appearance.
    pub(crate) binding_counts: IndexMap<&'a str, usize>,
    pub(crate) imports: Vec<&'a Stmt>,
    /// The names that `if TYPE_CHECKING:` blocks bind.
    pub(crate) annotation_names: Vec<&'a str>,
    pub(crate) globals: Vec<&'a Identifier>,
    pub(crate) nonlocals: Vec<&'a Identifier>,
    /// The bodies of the functions and classes that this scope defines.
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
            Stmt::ClassDef(class) => {
                self.bind_name(&class.name);
                self.function_bodies.push(&class.body);
                class.decorator_list.iter().for_each(|decorator| self.visit_decorator(decorator));
                class.arguments.iter().for_each(|arguments| self.visit_arguments(arguments));
            }
            Stmt::If(block) if is_type_checking_block(statement) => {
                self.annotation_names.extend(Self::of_statements(&block.body).binding_counts.keys())
            }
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

    fn visit_pattern(&mut self, pattern: &'a Pattern) {
        let name = match pattern {
            Pattern::MatchAs(pattern) => &pattern.name,
            Pattern::MatchStar(pattern) => &pattern.name,
            Pattern::MatchMapping(pattern) => &pattern.rest,
            _ => &None,
        };
        name.iter().for_each(|name| self.bind_name(name));
        visitor::walk_pattern(self, pattern);
    }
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
fn collect_statement_names(statement: &Stmt) -> Vec<&str> {
    let mut collector = NameCollector::default();
    collector.visit_stmt(statement);
    collector.names
}

/// Returns every name that `expression` reads, in nested scopes too.
pub(crate) fn collect_expression_names(expression: &Expr) -> Vec<&str> {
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
}
