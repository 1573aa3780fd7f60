//! Scopes and name resolution.

use std::rc::Rc;

use indexmap::IndexMap;
use ruff_python_ast::Identifier;
use ruff_text_size::{Ranged, TextRange};
use rustc_hash::FxHashSet;

use super::unit::{CodeSource, MAIN_FILE};
use super::{Lowerer, hints};
use crate::bindings::Bindings;
use crate::ir::{Constant, FunctionId, Variable, VariableId};
use crate::source::{Refusal, Result};

/// What a name refers to.
#[derive(Clone, PartialEq)]
pub(super) enum Symbol {
    Variable(VariableId),
    /// A builtin, or a global that has one constant value whenever it can be read.
    Constant(Constant),
    /// A module or package, by its dotted name.
    Module(Rc<str>),
    /// A name from `typing`, or a type alias.
    Annotation,
    /// `typing.cast`.
    Cast,
    /// `meshvm.atomic`.
    Atomic,
    /// A name whose import was refused. Its uses cause no further errors.
    Invalid,
}

#[derive(Clone, Copy, PartialEq)]
pub(super) enum ScopeKind {
    Module,
    Function,
    /// Its variables exist from their first assignment on, and nested scopes do not see them.
    Class,
    Comprehension,
}

pub(super) struct Scope<'a> {
    pub(super) kind: ScopeKind,
    pub(super) symbols: IndexMap<&'a str, Symbol>,
    /// The names resolved so far, which a later `global` or `nonlocal` must not declare.
    used_names: FxHashSet<&'a str>,
}

impl Scope<'_> {
    pub(super) fn new(kind: ScopeKind) -> Self {
        Self { kind, symbols: IndexMap::new(), used_names: FxHashSet::default() }
    }
}

impl<'a> Lowerer<'a> {
    pub(super) fn get_scope(&mut self) -> &mut Scope<'a> {
        self.scopes.last_mut().expect("the module's scope is never removed")
    }

    pub(super) fn create_variable(&mut self, name: &str, owner: Option<FunctionId>) -> VariableId {
        self.module.variables.push(Variable { name: name.to_owned(), owner, ..Variable::default() });
        VariableId(self.module.variables.len() - 1)
    }

    pub(super) fn get_variable(&mut self, variable: VariableId) -> &mut Variable {
        &mut self.module.variables[variable.0]
    }

    /// Creates a variable of the current function that no name refers to.
    pub(super) fn create_temporary(&mut self, description: &str) -> VariableId {
        let owner = self.get_context().id;
        self.create_variable(description, Some(owner))
    }

    /// Creates a variable called `name` in the current scope.
    pub(super) fn declare_variable(&mut self, name: &'a str) -> VariableId {
        let owner = (self.get_scope().kind != ScopeKind::Module).then_some(self.get_context().id);
        let variable = self.create_variable(name, owner);
        self.get_scope().symbols.insert(name, Symbol::Variable(variable));
        variable
    }

    /// Makes the `global` and `nonlocal` names of `bindings` refer to outer variables in the current scope, which
    /// contains only the parameters so far.
    pub(super) fn declare_outer_names(&mut self, bindings: &Bindings<'a>) -> Result<()> {
        let mut declared = IndexMap::new();
        for &name in &bindings.globals {
            // An undefined global is refused where it is read.
            let symbol = self.scopes[0].symbols.get(name.as_str()).cloned();
            declared.insert(name.as_str(), (name, symbol.or_else(|| self.link_builtin(name))));
        }
        for &name in &bindings.nonlocals {
            if bindings.globals.iter().any(|global| global.id == name.id) {
                return Err(Refusal::new(name, format!("name `{name}` is both nonlocal and global")));
            }
            let enclosing_scopes = &self.scopes[1..self.scopes.len() - 1];
            match enclosing_scopes
                .iter()
                .rev()
                .filter(|scope| scope.kind != ScopeKind::Class)
                .find_map(|scope| scope.symbols.get(name.as_str()))
            {
                Some(&Symbol::Variable(variable)) if self.module.variables[variable.0].owner.is_some() => {
                    self.get_variable(variable).is_nonlocal = true;
                    declared.insert(name.as_str(), (name, Some(Symbol::Variable(variable))));
                }
                _ => {
                    return Err(Refusal::new(name, format!("no binding for nonlocal `{name}` found"))
                        .with_help("assign it in an enclosing function, or use `global` for a module-level variable"));
                }
            }
        }
        for (name, (identifier, symbol)) in declared {
            let symbol = symbol.ok_or_else(|| self.refuse_undefined_name(name, identifier.range))?;
            if self.get_scope().symbols.insert(name, symbol).is_some() {
                return Err(Refusal::new(identifier, format!("parameter `{name}` cannot be global or nonlocal")));
            }
        }
        Ok(())
    }

    pub(super) fn check_declarations_precede_uses(&mut self, names: &[Identifier]) -> Result<()> {
        match names.iter().find(|name| self.get_scope().used_names.contains(name.as_str())) {
            Some(name) => Err(Refusal::new(name, format!("name `{name}` is used before its declaration"))
                .with_help("move the declaration to the start of the function")),
            None => Ok(()),
        }
    }

    /// Returns what `name` refers to in the program, ignoring builtins and without capturing it.
    pub(super) fn find_symbol(&self, name: &str) -> Option<&Symbol> {
        let mut scopes = self.scopes.iter().rev().enumerate();
        scopes
            .find_map(|(depth, scope)| scope.symbols.get(name).filter(|_| depth == 0 || scope.kind != ScopeKind::Class))
    }

    pub(super) fn resolve_name(&mut self, name: &'a str, range: TextRange) -> Result<Symbol> {
        self.get_scope().used_names.insert(name);
        let symbol = self.find_symbol(name).cloned().or_else(|| match name {
            "__class__" => self.find_enclosing_class().map(Symbol::Variable),
            "__name__" if self.code_source != CodeSource::File(MAIN_FILE) => {
                Some(Symbol::Constant(Constant::Str(self.get_module_name().into())))
            }
            // Its values are not CPython's.
            "hash"
                if !self.is_in_library()
                    && !self.get_context().name_prefix.contains("__hash__.")
                    && !self.survey.unobserved_callees.contains(&range) =>
            {
                None
            }
            _ => self.link_builtin(name),
        });
        if let Some(Symbol::Variable(variable)) = symbol {
            self.capture_variable(variable);
        }
        symbol.ok_or_else(|| self.refuse_undefined_name(name, range))
    }

    /// Returns the variable that an assignment to `name` changes.
    pub(super) fn resolve_target(&mut self, name: &'a str, node: impl Ranged) -> Result<VariableId> {
        if self.get_scope().kind == ScopeKind::Class && !self.get_scope().symbols.contains_key(name) {
            // The earlier use refers to an outer variable, but the next iteration would have to read this one.
            if self.get_context().current_loop.is_some() && self.get_scope().used_names.contains(name) {
                let feature = format!("a loop in a class body that assigns `{name}` after a use of the outer `{name}`");
                return Err(Refusal::unsupported(node, &feature, "assign it before the loop, or use another name"));
            }
            let (variable, class_body) = (self.declare_variable(name), self.get_context().id);
            self.module.functions[class_body.0].locals.push(variable);
        }
        match self.resolve_name(name, node.range())? {
            Symbol::Variable(variable) => Ok(variable),
            Symbol::Invalid => Ok(self.create_temporary(name)),
            _ => Err(Refusal::unsupported(node, &format!("rebinding `{name}`"), "use another name")),
        }
    }

    /// Adds `variable` to the captures of each function between its owner and the current one.
    pub(super) fn capture_variable(&mut self, variable: VariableId) {
        let Some(owner) = self.module.variables[variable.0].owner else { return };
        for context in self.contexts.iter().rev().take_while(|context| context.id != owner) {
            self.module.functions[context.id.0].captures.insert(variable);
            self.module.variables[variable.0].is_captured = true;
        }
    }

    pub(super) fn refuse_undefined_name(&self, name: &str, range: TextRange) -> Refusal {
        let visible_names = self
            .scopes
            .iter()
            .rev()
            .filter(|_| self.is_below_refusal_limit())
            .flat_map(|scope| scope.symbols.keys().copied());
        hints::refuse_undefined_name(name, range, visible_names)
    }
}
