//! What a whole program mentions. Lowering uses it to keep the cost of a feature out of programs that lack it.

use ruff_python_ast::visitor::{self, Visitor};
use ruff_python_ast::{Alias, CmpOp, Expr, ExprContext, Keyword, Stmt};
use ruff_text_size::{Ranged, TextRange};
use rustc_hash::{FxHashMap, FxHashSet};

use crate::bindings::{Bindings, is_script_guard};
use crate::files::list_module_chain;
use crate::lower::get_simple_assignment;

/// With one of these, any attribute name can be valid or intended.
const DYNAMIC_ATTRIBUTE_NAMES: [&str; 6] =
    ["setattr", "vars", "__dict__", "__getattr__", "__setattr__", "AttributeError"];
/// The functions that create a class whose attributes are named by strs.
const CLASS_FACTORIES: [&str; 7] = ["namedtuple", "NamedTuple", "Enum", "IntEnum", "StrEnum", "Flag", "IntFlag"];
/// The annotations that `dataclass` interprets.
const FIELD_ANNOTATIONS: [&str; 3] = ["ClassVar", "InitVar", "KW_ONLY"];

/// Returns the outermost name of `annotation`, such as `ClassVar` for `typing.ClassVar[int]`.
pub(crate) fn get_annotation_head(annotation: &Expr) -> &str {
    match annotation {
        Expr::Name(name) => &name.id,
        Expr::Attribute(attribute) => &attribute.attr,
        Expr::Subscript(subscript) => get_annotation_head(&subscript.value),
        Expr::StringLiteral(text) => {
            text.value.to_str().split('[').next().and_then(|path| path.rsplit('.').next()).unwrap_or_default()
        }
        _ => "",
    }
}

#[derive(Default)]
pub(crate) struct Survey<'a> {
    /// Other names of `FIELD_ANNOTATIONS`, with the original ones.
    pub(crate) field_annotation_aliases: FxHashMap<&'a str, &'a str>,
    /// The names of variables, attributes, functions and imports.
    mentioned_names: FxHashSet<&'a str>,
    /// The variables that are read other than to call them.
    pub(crate) value_names: FxHashSet<&'a str>,
    defined_attributes: FxHashSet<&'a str>,
    /// The attributes that are assigned or deleted on an object other than `self`.
    pub(crate) foreign_attributes: FxHashSet<&'a str>,
    /// The names that an import binds with `as`, and their packages.
    pub(crate) aliased_names: FxHashSet<&'a str>,
    /// The str literals that may name a special method.
    pub(crate) special_name_literals: Vec<&'a str>,
    calls_class_factory: bool,
    /// Whether `slots` is the name of a keyword argument, or a str literal.
    has_slots_option: bool,
    /// The callees of the calls whose result is dropped, or compared for equality with that of another call.
    pub(crate) unobserved_callees: FxHashSet<TextRange>,
}

impl<'a> Survey<'a> {
    fn record_alias(&mut self, name: &'a str, original: &'a str) {
        let original = self.field_annotation_aliases.get(original).copied().unwrap_or(original);
        if FIELD_ANNOTATIONS.contains(&original) {
            self.field_annotation_aliases.insert(name, original);
        }
    }

    pub(crate) fn mentions_any(&self, names: &[&str]) -> bool {
        names.iter().any(|name| self.mentioned_names.contains(name))
    }

    pub(crate) fn may_define_attribute(&self, name: &str) -> bool {
        self.defines_attribute(name) || self.calls_class_factory || self.mentions_any(&DYNAMIC_ATTRIBUTE_NAMES)
    }

    pub(crate) fn may_declare_slots(&self) -> bool {
        self.has_slots_option || self.mentions_any(&["__slots__"]) || self.special_name_literals.contains(&"__slots__")
    }

    pub(crate) fn defines_attribute(&self, name: &str) -> bool {
        self.defined_attributes.contains(name)
    }

    pub(crate) fn list_defined_attributes(&self) -> impl Iterator<Item = &str> {
        self.defined_attributes.iter().copied()
    }

    pub(crate) fn may_set_function_attributes(&self) -> bool {
        !self.foreign_attributes.is_empty()
            || self.mentions_any(&["setattr", "wraps", "update_wrapper", "abstractmethod"])
    }
}

impl<'a> Visitor<'a> for Survey<'a> {
    fn visit_stmt(&mut self, statement: &'a Stmt) {
        match statement {
            Stmt::ClassDef(class) => {
                self.defined_attributes.extend(Bindings::of_statements(&class.body).binding_counts.keys())
            }
            Stmt::FunctionDef(function) => drop(self.mentioned_names.insert(&function.name)),
            Stmt::Expr(statement) => {
                self.unobserved_callees.extend(statement.value.as_call_expr().map(|call| call.func.range()))
            }
            _ if let Some((name, value)) = get_simple_assignment(statement)
                && !value.is_string_literal_expr() =>
            {
                self.record_alias(name, get_annotation_head(value))
            }
            _ if is_script_guard(statement) => return,
            _ => {}
        }
        visitor::walk_stmt(self, statement);
    }

    fn visit_expr(&mut self, expression: &'a Expr) {
        match expression {
            Expr::Name(name) => {
                self.mentioned_names.insert(&name.id);
                self.value_names.insert(&name.id);
            }
            Expr::Attribute(attribute) => {
                self.mentioned_names.insert(&attribute.attr);
                if attribute.ctx != ExprContext::Load {
                    self.defined_attributes.insert(&attribute.attr);
                    if attribute.value.as_name_expr().is_none_or(|name| name.id != "self") {
                        self.foreign_attributes.insert(&attribute.attr);
                    }
                }
            }
            Expr::StringLiteral(text) if text.value.to_str().starts_with("__") => {
                self.special_name_literals.push(text.value.to_str());
            }
            Expr::StringLiteral(text) => self.has_slots_option |= text.value == *"slots",
            Expr::Compare(comparison)
                if let (Expr::Call(left), [CmpOp::Eq | CmpOp::NotEq], [Expr::Call(right)]) =
                    (&*comparison.left, &*comparison.ops, &*comparison.comparators) =>
            {
                self.unobserved_callees.extend([left.func.range(), right.func.range()]);
            }
            Expr::Call(call) => match &*call.func {
                Expr::Name(name) => {
                    self.calls_class_factory |= CLASS_FACTORIES.contains(&name.id.as_str());
                    self.mentioned_names.insert(&name.id);
                    return self.visit_arguments(&call.arguments);
                }
                Expr::Attribute(attribute) => {
                    self.calls_class_factory |= CLASS_FACTORIES.contains(&attribute.attr.as_str())
                }
                _ => {}
            },
            _ => {}
        }
        visitor::walk_expr(self, expression);
    }

    fn visit_keyword(&mut self, keyword: &'a Keyword) {
        self.has_slots_option |= keyword.arg.as_ref().is_some_and(|name| name == "slots");
        visitor::walk_keyword(self, keyword);
    }

    fn visit_alias(&mut self, alias: &'a Alias) {
        self.mentioned_names.insert(&alias.name);
        self.aliased_names.extend(alias.asname.iter().flat_map(|_| list_module_chain(&alias.name)));
        alias.asname.iter().for_each(|name| self.record_alias(name, &alias.name));
        self.calls_class_factory |= alias.asname.is_some() && CLASS_FACTORIES.contains(&alias.name.as_str());
    }

    fn visit_annotation(&mut self, _: &'a Expr) {}
}
