//! Annotations and type aliases, which exist only at compile time.

use ruff_python_ast::helpers::any_over_expr;
use ruff_python_ast::statement_visitor::{self, StatementVisitor};
use ruff_python_ast::{Expr, Operator, Stmt};

use super::Lowerer;
use super::library::list_public_members;
use super::scope::Symbol;
use crate::bindings::is_type_checking_block;
use crate::source::Refusal;
use crate::survey::get_annotation_head;

/// Builtin names that are valid in annotations even if the VM has no such value.
const ANNOTATION_BUILTINS: [&str; 2] = ["bytearray", "complex"];
pub(super) const TYPE_NAMES: [&str; 11] =
    ["list", "dict", "set", "frozenset", "type", "tuple", "int", "float", "str", "bytes", "bool"];
/// The library classes whose subscript is a type, unlike that of an enum.
const GENERIC_CLASSES: [&str; 4] = ["Counter", "OrderedDict", "defaultdict", "deque"];

/// Finds whether a statement annotates a variable of its own scope.
#[derive(Default)]
pub(super) struct AnnotationFinder {
    pub(super) is_found: bool,
}

impl StatementVisitor<'_> for AnnotationFinder {
    fn visit_stmt(&mut self, statement: &Stmt) {
        match statement {
            Stmt::AnnAssign(assignment) => self.is_found |= assignment.target.is_name_expr(),
            Stmt::FunctionDef(_) | Stmt::ClassDef(_) => {}
            _ if is_type_checking_block(statement) => {}
            _ => statement_visitor::walk_stmt(self, statement),
        }
    }
}

impl<'a> Lowerer<'a> {
    /// Like [`get_annotation_head`], but resolves an alias of one of the annotations that `dataclass` interprets.
    pub(super) fn resolve_annotation_head(&self, annotation: &'a Expr) -> &'a str {
        let head = get_annotation_head(annotation);
        // The survey covers all files, and this one may have a class of that name.
        let is_own_class = matches!(self.find_symbol(head), Some(Symbol::Variable(id))
            if self.module.variables[id.0].is_class && self.module.variables[id.0].name == head);
        self.survey.field_annotation_aliases.get(head).filter(|_| !is_own_class).map_or(head, |original| original)
    }

    /// Checks that skipping `annotation`, which CPython evaluates, hides neither an effect nor an undefined name.
    pub(super) fn check_annotation(&mut self, annotation: &Expr) {
        if !self.get_file_index().is_some_and(|index| self.units[index].evaluates_annotations) {
            return;
        }
        any_over_expr(annotation, |expression| {
            match expression {
                Expr::Call(_) | Expr::Named(_) => {
                    let feature = "a call or an assignment in an annotation";
                    self.record_refusal(Refusal::unsupported(expression, feature, "put the annotation in quotes"));
                }
                Expr::Name(name)
                    if self.find_symbol(&name.id).is_none()
                        && !meshvm_vm::is_builtin(&name.id)
                        && !list_public_members("builtins")
                            .chain(ANNOTATION_BUILTINS)
                            .any(|builtin| name.id == builtin) =>
                {
                    self.record_refusal(self.refuse_undefined_name(&name.id, name.range));
                }
                _ => {}
            }
            false
        });
    }

    /// Whether `value` is a type without a value, such as `dict[str, int]`, `int | None` or `TypeVar("T")`.
    pub(super) fn is_type_alias(&self, value: &Expr) -> bool {
        let find_symbol = |expression: &Expr| self.find_symbol(&expression.as_name_expr()?.id);
        let find_class_name = |expression: &Expr| match find_symbol(expression)? {
            Symbol::Variable(id) => Some(&self.module.variables[id.0])
                .filter(|variable| variable.is_class)
                .map(|variable| variable.name.as_str()),
            _ => None,
        };
        let is_type = |expression: &Expr| match expression {
            Expr::Name(name) if self.find_symbol(&name.id).is_none() => TYPE_NAMES.contains(&name.id.as_str()),
            _ => self.is_type_alias(expression),
        };
        match value {
            Expr::Name(_) => find_symbol(value) == Some(&Symbol::Annotation),
            Expr::Attribute(attribute) => {
                matches!(find_symbol(&attribute.value), Some(Symbol::Module(name)) if &**name == "typing")
                    && attribute.attr.starts_with(char::is_uppercase)
                    && !list_public_members("typing").any(|member| attribute.attr.as_str() == member)
            }
            Expr::Subscript(subscript) => {
                is_type(&subscript.value)
                    || find_class_name(&subscript.value).is_some_and(|name| GENERIC_CLASSES.contains(&name))
            }
            Expr::BinOp(union) => {
                union.op == Operator::BitOr
                    && [&union.left, &union.right]
                        .iter()
                        .any(|member| is_type(member) || find_class_name(member).is_some())
            }
            Expr::Call(call) => {
                matches!(get_annotation_head(&call.func), "TypeVar" | "ParamSpec") && self.is_type_alias(&call.func)
            }
            _ => false,
        }
    }
}
