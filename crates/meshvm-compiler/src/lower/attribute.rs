//! Attribute names. One that neither a builtin type nor a class of the program can have is refused.

use std::rc::Rc;

use ruff_python_ast::{Expr, ExprAttribute, Identifier};

use super::library::is_runtime_method;
use super::{Lowerer, hints};
use crate::source::Refusal;

/// The attributes of builtin objects that exist only with the class runtime.
const RUNTIME_ATTRIBUTES: [&str; 11] = [
    "__match_args__",
    "__class__",
    "__dict__",
    "__doc__",
    "__qualname__",
    "__module__",
    "__mro__",
    "__bases__",
    "__cause__",
    "__self__",
    "__func__",
];
/// The attributes that CPython gives to classes, functions or exceptions, and meshvm does not.
const MISSING_ATTRIBUTES: [&str; 9] = [
    "__annotations__",
    "__code__",
    "__context__",
    "__defaults__",
    "__globals__",
    "__closure__",
    "__subclasses__",
    "__suppress_context__",
    "__traceback__",
];

impl<'a> Lowerer<'a> {
    /// Returns the name under which the attribute `name` is stored.
    pub(super) fn link_attribute(&mut self, name: &'a Identifier) -> Rc<str> {
        self.link_method_fallbacks(name);
        if let Some(file) = self.get_file_index() {
            let is_native = meshvm_vm::is_attribute(name);
            if RUNTIME_ATTRIBUTES.contains(&name.as_str())
                || (name.as_str() == "value" && self.survey.mentions_any(&["StopIteration"]))
                || (!is_native && is_runtime_method(name))
            {
                self.link_class_runtime();
            } else if MISSING_ATTRIBUTES.contains(&name.as_str()) {
                self.record_refusal(Refusal::unsupported(
                    name,
                    &format!("the attribute `{name}`"),
                    "keep what you need in a variable or in an attribute of your own",
                ));
            } else if !is_native {
                self.unknown_attributes.push((file, name));
            }
        }
        self.mangle_name(name)
    }

    /// Makes `method` check its receiver if it is a special method of a builtin type, as in `type(text).__len__`.
    pub(super) fn link_method_of_unknown_type(&mut self, method: &ExprAttribute) {
        let is_name =
            |expression: &Expr, expected: &str| expression.as_name_expr().is_some_and(|name| name.id == expected);
        if !is_name(&method.value, "self")
            && !method.value.as_call_expr().is_some_and(|call| is_name(&call.func, "super"))
        {
            self.link_checked_methods(&method.attr);
        }
    }

    /// Within `class Parcel`, `__weight` stands for `_Parcel__weight`.
    pub(super) fn mangle_name(&self, name: &str) -> Rc<str> {
        let class = self.contexts.iter().rev().find_map(|context| context.class.as_ref());
        match class.map(|(class_name, _)| class_name.trim_start_matches('_')) {
            Some(prefix) if !prefix.is_empty() && name.starts_with("__") && !name.ends_with("__") => {
                format!("_{prefix}{name}").into()
            }
            _ => name.into(),
        }
    }

    /// Runs last, when it is known which classes of the library the program uses.
    pub(super) fn check_unknown_attributes(&mut self) {
        for (file, name) in std::mem::take(&mut self.unknown_attributes) {
            let private_name =
                name.find("__").filter(|_| name.starts_with('_')).map_or(name.as_str(), |index| &name[index..]);
            let is_defined = self.linker.has_class_runtime
                && (self.survey.may_define_attribute(name)
                    || self.survey.defines_attribute(private_name)
                    || self.linker.survey.defines_attribute(name));
            let is_defined =
                is_defined || (self.linker.has_children && meshvm_vm::CHILD_ERROR_ATTRIBUTES.contains(&name.as_str()));
            // A class that was refused may have left the class runtime unlinked.
            let is_consequence = !self.refusals.is_empty() && self.survey.defines_attribute(name);
            if !is_defined && !is_consequence && self.is_below_refusal_limit() {
                self.refusals.push(hints::refuse_attribute(name, self.survey.list_defined_attributes()).in_file(file));
            }
        }
    }
}
