//! Links the functions of `prelude.py` that a program can reach.

use std::sync::LazyLock;

use indexmap::IndexMap;
use ruff_python_ast::{Stmt, StmtFunctionDef, Suite};

use super::Lowerer;
use super::scope::{Scope, ScopeKind};
use crate::ir::{Constant, FunctionId};
use crate::source::Result;

static PRELUDE: LazyLock<Suite> =
    LazyLock::new(|| crate::parse::parse_program(include_str!("../prelude.py")).expect("prelude.py is valid"));

/// The types that have methods with fallbacks.
const RECEIVER_TYPES: [&str; 4] = ["list", "set", "dict", "re.Pattern"];

#[derive(Default)]
pub(super) struct Linker {
    /// By the name in `prelude.py`, in the order of first use.
    functions: IndexMap<&'static str, (FunctionId, &'static StmtFunctionDef)>,
}

impl Lowerer<'_> {
    /// Returns the builtin called `name`, native or from the prelude, and links its fallback if it has one.
    pub(super) fn link_builtin(&mut self, name: &str) -> Option<Constant> {
        if self.is_in_prelude() && name.starts_with("helper_") {
            return Some(self.link_helper(name));
        }
        if let Some(function) = self.link_function(&format!("builtin_{name}")) {
            return Some(Constant::Function(function));
        }
        if !meshvm_vm::is_builtin(name) || (name.starts_with('_') && !self.is_in_prelude()) {
            return None;
        }
        self.link_fallback(name);
        Some(Constant::Builtin(name.into()))
    }

    pub(super) fn link_helper(&mut self, name: &str) -> Constant {
        Constant::Function(self.link_function(name).expect("prelude.py defines the helper"))
    }

    pub(super) fn link_method_fallbacks(&mut self, method: &str) {
        for receiver_type in RECEIVER_TYPES {
            self.link_fallback(&format!("{receiver_type}.{method}"));
        }
    }

    fn link_fallback(&mut self, native_name: &str) {
        if let Some(function) =
            self.link_function(&format!("fallback_{}", native_name.replace('.', "_").to_lowercase()))
            && self.module.fallbacks.iter().all(|(_, linked)| *linked != function)
        {
            self.module.fallbacks.push((native_name.to_owned(), function));
        }
    }

    fn link_function(&mut self, name: &str) -> Option<FunctionId> {
        if let Some((function, _)) = self.linker.functions.get(name) {
            return Some(*function);
        }
        let definition = PRELUDE
            .iter()
            .filter_map(Stmt::as_function_def_stmt)
            .find(|definition| definition.name.as_str() == name)?;
        let function = self.reserve_function();
        self.linker.functions.insert(&definition.name, (function, definition));
        Some(function)
    }

    /// Lowers every linked function, including those that they link in turn.
    pub(super) fn lower_linked_functions(&mut self) -> Result<()> {
        self.source = None;
        self.evaluates_annotations = false;
        self.may_raise_stop_iteration = false;
        self.scopes = vec![Scope::new(ScopeKind::Module)];
        let mut index = 0;
        while let Some((name, &(function, definition))) = self.linker.functions.get_index(index) {
            let (_, public_name) = name.split_once('_').expect("prelude names have a prefix");
            self.lower_definition(function, definition)?;
            public_name.clone_into(&mut self.module.functions[function.0].name);
            index += 1;
        }
        Ok(())
    }
}
