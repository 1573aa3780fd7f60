//! Imports and annotations. Modules and types exist only at compile time.

use std::cell::LazyCell;
use std::collections::BTreeSet;

use ruff_python_ast::helpers::any_over_expr;
use ruff_python_ast::{Alias, Expr, Identifier, Operator, Stmt};
use ruff_text_size::Ranged;

use super::scope::Symbol;
use super::{Lowerer, hints};
use crate::bindings::{Bindings, find_first_reads, get_bound_name};
use crate::ir::{Constant, Statement};
use crate::source::{Refusal, Result};

/// The modules whose members have no value at run time.
const ANNOTATION_MODULES: [&str; 3] = ["typing", "collections.abc", "__future__"];

/// Builtin names that are valid in annotations even if the VM has no such value.
const ANNOTATION_BUILTINS: [&str; 3] = ["bytearray", "complex", "slice"];
const TYPE_NAMES: [&str; 11] =
    ["list", "dict", "set", "frozenset", "type", "tuple", "int", "float", "str", "bytes", "bool"];

/// Returns the names of the modules that a program can import.
pub(super) fn list_modules() -> Vec<&'static str> {
    let native_modules = meshvm_vm::builtin_names().filter_map(|builtin| Some(builtin.split_once('.')?.0));
    native_modules.chain(ANNOTATION_MODULES).collect::<BTreeSet<_>>().into_iter().collect()
}

fn find_module(name: &str, node: impl Ranged) -> Result<&'static str> {
    list_modules().into_iter().find(|module| *module == name).ok_or_else(|| hints::refuse_module(name, node.range()))
}

impl<'a> Lowerer<'a> {
    /// Returns what each alias of the import `statement` refers to.
    pub(super) fn resolve_import(&mut self, statement: &'a Stmt) -> Result<Vec<(&'a Alias, Symbol)>> {
        match statement {
            Stmt::Import(import) => (import.names.iter())
                .map(|alias| match find_module(&alias.name, alias)? {
                    module if module.contains('.') => {
                        Err(Refusal::unsupported(alias, "a dotted import", format!("use `from {module} import ...`")))
                    }
                    module => Ok((alias, Symbol::Module(module))),
                })
                .collect(),
            Stmt::ImportFrom(import) => {
                let dots = ".".repeat(import.level as usize);
                let name = format!("{dots}{}", import.module.as_ref().map_or("", Identifier::as_str));
                let module = find_module(&name, import.module.as_ref().map_or(import.range, Ranged::range))?;
                import.names.iter().map(|alias| Ok((alias, self.resolve_member(module, &alias.name)?))).collect()
            }
            _ => Ok(Vec::new()),
        }
    }

    pub(super) fn resolve_member(&mut self, module: &str, name: &Identifier) -> Result<Symbol> {
        match (module, name.as_str()) {
            (_, "*") => Err(Refusal::unsupported(name, "`import *`", "list the names to import")),
            ("__future__", "annotations") => {
                self.evaluates_annotations = false;
                Ok(Symbol::Annotation)
            }
            ("typing", "TYPE_CHECKING") => Ok(Symbol::Constant(Constant::Bool(false))),
            ("typing", "cast") => Ok(Symbol::Cast),
            ("typing" | "collections.abc", _) => Ok(Symbol::Annotation),
            ("meshvm", "atomic") => Ok(Symbol::Atomic),
            _ => (self.link_builtin(&format!("{module}.{name}")).map(Symbol::Constant))
                .ok_or_else(|| hints::refuse_module_member(module, name)),
        }
    }

    /// Binds the modules and types that `bindings` imports in the current scope. Imported values are variables.
    pub(super) fn declare_imports(&mut self, bindings: &Bindings<'a>) -> Result<()> {
        let body = &bindings.statements;
        let first_reads = LazyCell::new(|| find_first_reads(body));
        for statement in &bindings.imports {
            for (alias, symbol) in self.resolve_import(statement)? {
                let name = get_bound_name(alias);
                let previous_symbol = self.get_scope().symbols.get(name);
                if matches!(symbol, Symbol::Constant(_)) || previous_symbol == Some(&symbol) {
                    continue;
                }
                if previous_symbol.is_some() {
                    return Err(Refusal::unsupported(alias, &format!("rebinding `{name}`"), "use another name"));
                }
                if let Symbol::Module(_) = symbol
                    && let Some(&first_read) = first_reads.get(name)
                    && !body[..first_read].iter().any(|earlier| std::ptr::eq(*earlier, *statement))
                {
                    let feature = "an import that may not run before its use";
                    return Err(Refusal::unsupported(alias, feature, "move it to the start of the file"));
                }
                self.get_scope().symbols.insert(name, symbol);
            }
        }
        Ok(())
    }

    pub(super) fn lower_import(&mut self, statement: &'a Stmt, output: &mut Vec<Statement>) -> Result<()> {
        for (alias, symbol) in self.resolve_import(statement)? {
            let name = get_bound_name(alias);
            if let Symbol::Constant(constant) = &symbol
                && self.find_symbol(name) != Some(&symbol)
            {
                let value = constant.clone().at_line(self.find_line(alias));
                output.push(Statement::assign(self.resolve_target(name, alias)?, value));
            }
        }
        Ok(())
    }

    /// Returns what a name or a member of a module refers to, and `None` for any other expression.
    pub(super) fn resolve_path(&mut self, expression: &'a Expr) -> Result<Option<Symbol>> {
        match expression {
            Expr::Name(name) => self.resolve_name(&name.id, name.range).map(Some),
            Expr::Attribute(attribute) => match attribute.value.as_name_expr().and_then(|n| self.find_symbol(&n.id)) {
                Some(&Symbol::Module(module)) => self.resolve_member(module, &attribute.attr).map(Some),
                _ => Ok(None),
            },
            _ => Ok(None),
        }
    }

    /// Checks that skipping `annotation`, which CPython evaluates, hides neither an effect nor an undefined name.
    pub(super) fn check_annotation(&mut self, annotation: &Expr) -> Result<()> {
        if !self.evaluates_annotations {
            return Ok(());
        }
        let mut refusal = None;
        any_over_expr(annotation, |expression| {
            refusal = match expression {
                Expr::Call(_) | Expr::Named(_) => Some(Refusal::unsupported(
                    expression,
                    "a call or an assignment in an annotation",
                    "put the annotation in quotes",
                )),
                Expr::Name(name)
                    if self.find_symbol(&name.id).is_none()
                        && !meshvm_vm::is_builtin(&name.id)
                        && !ANNOTATION_BUILTINS.contains(&name.id.as_str()) =>
                {
                    Some(self.refuse_undefined_name(&name.id, name.range))
                }
                _ => None,
            };
            refusal.is_some()
        });
        refusal.map_or(Ok(()), Err)
    }

    /// Whether assigning `value` defines a type alias, such as `dict[str, int]`, `int | None` or `TypeVar("T")`.
    pub(super) fn is_type_alias(&self, value: &Expr) -> bool {
        let is_type = |expression: &Expr| match expression {
            Expr::Name(name) if self.find_symbol(&name.id).is_none() => TYPE_NAMES.contains(&name.id.as_str()),
            _ => self.is_type_alias(expression),
        };
        let find_symbol = |expression: &Expr| self.find_symbol(&expression.as_name_expr()?.id);
        match value {
            Expr::Name(_) => find_symbol(value) == Some(&Symbol::Annotation),
            Expr::Attribute(attribute) => {
                find_symbol(&attribute.value) == Some(&Symbol::Module("typing"))
                    && attribute.attr.starts_with(char::is_uppercase)
                    && attribute.attr.as_str() != "TYPE_CHECKING"
            }
            Expr::Subscript(subscript) => is_type(&subscript.value),
            Expr::BinOp(union) => union.op == Operator::BitOr && (is_type(&union.left) || is_type(&union.right)),
            Expr::Call(call) => {
                call.func.as_name_expr().is_some_and(|name| name.id == "TypeVar") && self.is_type_alias(&call.func)
            }
            _ => false,
        }
    }
}
