//! Imports. A module is not a value: its members are resolved at compile time.

use std::cell::LazyCell;
use std::collections::BTreeSet;

use ruff_python_ast::{Alias, Expr, Identifier, Stmt, StmtImportFrom};
use ruff_text_size::Ranged;

use super::library::list_public_modules;
use super::scope::{ScopeKind, Symbol};
use super::unit::{CodeSource, MAIN_FILE, Phase};
use super::{Lowerer, hints};
use crate::bindings::{Bindings, find_first_reads, get_bound_name};
use crate::files::{Reassignments, list_module_chain};
use crate::ir::{Constant, ExpressionKind, FunctionId, Statement, StatementKind};
use crate::source::{Refusal, Result};

/// The modules whose members have no value at run time.
const ANNOTATION_MODULES: [&str; 2] = ["collections.abc", "__future__"];

/// The module and the name of each member that only `resolve_member` knows.
pub(super) const COMPILED_MEMBERS: [(&str, &str); 5] = [
    ("__future__", "annotations"),
    ("collections", "abc"),
    ("meshvm", "atomic"),
    ("meshvm", "get_parameters"),
    ("meshvm", "map_parallel"),
];

/// Returns the names of the library modules that a program can import.
pub(super) fn list_modules() -> Vec<&'static str> {
    let native_modules = meshvm_vm::builtin_names().filter_map(|builtin| Some(builtin.split_once('.')?.0));
    let modules = native_modules.filter(|name| !name.starts_with('_')).chain(list_public_modules());
    modules.chain(ANNOTATION_MODULES).collect::<BTreeSet<_>>().into_iter().collect()
}

impl<'a> Lowerer<'a> {
    /// Returns the index of the file of the program's own module `name`.
    pub(super) fn find_file(&self, name: &str) -> Option<usize> {
        self.files.iter().position(|file| file.path.is_some() && file.name == name)
    }

    /// Whether `name` is a file of the program, or a directory with such a file.
    pub(super) fn is_own_module(&self, name: &str) -> bool {
        self.files.iter().any(|file| file.path.is_some() && list_module_chain(&file.name).any(|module| module == name))
    }

    fn check_module(&self, name: &str, node: impl Ranged) -> Result<()> {
        if self.is_own_module(name) || list_modules().contains(&name) {
            Ok(())
        } else {
            Err(hints::refuse_module(name, node.range()))
        }
    }

    fn resolve_source_module(&self, import: &StmtImportFrom) -> Result<String> {
        let range = import.module.as_ref().map_or(import.range, Ranged::range);
        let name = self.get_file().and_then(|file| file.resolve_module_name(import)).ok_or_else(|| {
            Refusal::new(range, "the relative import is outside a package")
                .with_help("name the module from the program's directory, without leading dots")
        })?;
        self.check_module(&name, range).map(|()| name)
    }

    /// Returns what each alias of the import `statement` refers to.
    pub(super) fn resolve_import(&mut self, statement: &'a Stmt) -> Vec<(&'a Alias, Symbol)> {
        let mut symbols = Vec::new();
        match statement {
            Stmt::Import(import) => {
                for alias in &import.names {
                    let symbol = self.recover_from(|lowerer| lowerer.resolve_module_alias(alias));
                    symbols.push((alias, symbol.unwrap_or(Symbol::Invalid)));
                }
            }
            Stmt::ImportFrom(import) => {
                let module = self.recover_from(|lowerer| lowerer.resolve_source_module(import));
                for alias in &import.names {
                    let symbol = module
                        .as_ref()
                        .and_then(|module| self.recover_from(|lowerer| lowerer.resolve_member(module, &alias.name)));
                    symbols.push((alias, symbol.unwrap_or(Symbol::Invalid)));
                }
            }
            _ => {}
        }
        symbols
    }

    /// In CPython, `import a.b as c` reads the attribute `b` of `a`, which the package may have reassigned by then.
    fn resolve_module_alias(&mut self, alias: &Alias) -> Result<Symbol> {
        self.check_module(&alias.name, alias)?;
        if alias.asname.is_none() {
            return Ok(Symbol::Module(get_bound_name(alias).into()));
        }
        match alias.name.rsplit_once('.') {
            Some((package, name)) if self.is_reassigned_before(package, name, alias) => {
                self.resolve_own_member(package, &Identifier::new(name, alias.name.range))
            }
            _ => Ok(Symbol::Module(alias.name.as_str().into())),
        }
    }

    /// Whether `package` certainly reassigns `name`, which is also its submodule, before the current scope imports `alias`.
    fn is_reassigned_before(&mut self, package: &str, name: &str, alias: &Alias) -> bool {
        let (Some(index), Some(reader)) = (self.find_file(package), self.get_file_index()) else { return false };
        let reader_name = &self.files[reader].name;
        let Reassignments { certain, import_offsets, .. } = self.get_reassignments(index);
        // The package may call any function that precedes the assignment.
        let earliest_offset =
            if reader == index { Some(alias.start()) } else { import_offsets.get(reader_name).copied() };
        certain.get(name).is_some_and(|statement| earliest_offset.is_none_or(|offset| offset >= statement.end()))
    }

    pub(super) fn get_reassignments(&mut self, index: usize) -> &Reassignments<'a> {
        self.units[index]
            .reassigned_submodules
            .get_or_insert_with(|| Reassignments::new(self.files, &self.files[index]))
    }

    pub(super) fn resolve_member(&mut self, module: &str, name: &Identifier) -> Result<Symbol> {
        match (module, name.as_str()) {
            (_, "*") => Err(Refusal::unsupported(name, "`import *`", "list the names to import")),
            (_, "__name__") => Ok(Symbol::Constant(Constant::Str(module.into()))),
            _ if self.is_own_module(module) => self.resolve_own_member(module, name),
            ("__future__", "annotations") if let Some(index) = self.get_file_index() => {
                self.units[index].evaluates_annotations = false;
                Ok(Symbol::Annotation)
            }
            ("typing", "cast") => Ok(Symbol::Cast),
            ("meshvm", "atomic") => Ok(Symbol::Atomic),
            ("meshvm", "get_parameters") if let Some(symbol) = self.link_definition("_parameters", name) => Ok(symbol),
            ("meshvm", "map_parallel") if let Some(symbol) = self.link_definition("_children", name) => {
                if self.code_source == CodeSource::File(MAIN_FILE) {
                    self.linker.fork_range.get_or_insert(name.range);
                }
                self.linker.has_children = true;
                Ok(symbol)
            }
            ("meshvm", "ChildError") if let Some(symbol) = self.link_member(module, name) => {
                self.linker.has_children = true;
                Ok(symbol)
            }
            ("collections", "abc") => Ok(Symbol::Module("collections.abc".into())),
            _ if let Some(symbol) = self.link_member(module, name) => Ok(symbol),
            ("typing" | "collections.abc", _) => Ok(Symbol::Annotation),
            _ => Err(hints::refuse_module_member(module, name)),
        }
    }

    fn resolve_own_member(&mut self, module: &str, name: &Identifier) -> Result<Symbol> {
        let (mut members, mut is_circular) = (Vec::new(), false);
        if let Some(index) = self.find_file(module) {
            self.declare_file(index);
            is_circular = self.units[index].phase == Phase::Declaring;
            let is_reader_circular = self.get_file_index().is_some_and(|reader| self.units[reader].is_circular);
            let export = self.units[index].exported_variables.get(name.as_str()).filter(|_| is_reader_circular);
            if let Some((variable, _)) = export {
                return Ok(Symbol::Variable(*variable));
            }
            if let Some(symbol) = self.enter_unit(CodeSource::File(index), |lowerer| lowerer.find_symbol(name).cloned())
            {
                self.units[index].is_read_early |= is_circular && matches!(symbol, Symbol::Variable(_));
                return Ok(symbol);
            }
            members = self
                .enter_unit(CodeSource::File(index), |lowerer| lowerer.get_scope().symbols.keys().copied().collect());
        }
        let submodule = format!("{module}.{name}");
        if self.is_own_module(&submodule) {
            return Ok(Symbol::Module(submodule.into()));
        }
        Err(hints::refuse_own_member(module, name, &members, is_circular))
    }

    /// Binds the modules and types that `bindings` imports in the current scope. Imported values are variables.
    pub(super) fn declare_imports(&mut self, bindings: &Bindings<'a>) {
        let body = &bindings.statements;
        let first_reads = LazyCell::new(|| find_first_reads(body));
        for name in bindings.annotation_names.iter().filter(|name| !bindings.binding_counts.contains_key(*name)) {
            self.get_scope().symbols.entry(name).or_insert(Symbol::Annotation);
        }
        for statement in &bindings.imports {
            for (alias, symbol) in self.resolve_import(statement) {
                let name = get_bound_name(alias);
                let previous_symbol = self.get_scope().symbols.get(name).cloned();
                match (&symbol, previous_symbol) {
                    // A later import may lead back to this module, and read the name.
                    (Symbol::Constant(_) | Symbol::Variable(_), None) if self.get_scope().kind == ScopeKind::Module => {
                        let variable = self.declare_variable(name);
                        self.get_variable(variable).is_class =
                            matches!(symbol, Symbol::Variable(id) if self.get_variable(id).is_class);
                    }
                    (Symbol::Constant(_) | Symbol::Variable(_), _) | (Symbol::Invalid, Some(_)) => {}
                    (_, Some(previous_symbol)) if previous_symbol == symbol => {}
                    (_, Some(_)) => self.record_refusal(Refusal::unsupported(
                        alias,
                        &format!("rebinding `{name}`"),
                        "use another name",
                    )),
                    (_, None) => {
                        if let Symbol::Module(_) = symbol
                            && let Some(&first_read) = first_reads.get(name)
                            && !body[..first_read].iter().any(|earlier| std::ptr::eq(*earlier, *statement))
                        {
                            let feature = "an import that may not run before its use";
                            self.record_refusal(Refusal::unsupported(
                                alias,
                                feature,
                                "move it to the start of the file",
                            ));
                        }
                        if let Symbol::Module(module) = &symbol {
                            self.declare_import_flag(name, module, statement);
                        }
                        self.get_scope().symbols.insert(name, symbol);
                    }
                }
            }
        }
    }

    /// CPython assigns `module` to a variable of its package, which is declared already. No variable can hold a module.
    fn check_submodule_binding(&mut self, module: &str, alias: &Alias) -> Result<()> {
        let Some((package, name)) = module.rsplit_once('.') else { return Ok(()) };
        let Some(index) = self.find_file(package) else { return Ok(()) };
        match self.enter_unit(CodeSource::File(index), |lowerer| lowerer.get_scope().symbols.get(name).cloned()) {
            None | Some(Symbol::Annotation | Symbol::Invalid) => return Ok(()),
            Some(symbol) if symbol == Symbol::Module(module.into()) || !self.is_own_module(module) => return Ok(()),
            Some(_) => {}
        }
        if self.get_reassignments(index).possible.contains_key(name) {
            return Ok(());
        }
        let message = format!("importing `{module}` would replace `{name}` in the package `{package}` with the module");
        Err(Refusal::new(alias, message).with_help("rename the module or that name"))
    }

    /// Appends the calls of the top levels that `alias` of the import `statement`, which refers to `symbol`, needs.
    pub(super) fn run_imported_modules(
        &mut self,
        statement: &Stmt,
        alias: &Alias,
        symbol: &Symbol,
        output: &mut Vec<Statement>,
    ) -> Result<()> {
        let line = self.find_line(statement);
        let module = match (statement, symbol) {
            (_, Symbol::Invalid) => return Ok(()),
            (Stmt::ImportFrom(import), Symbol::Module(_)) => {
                format!("{}.{}", self.resolve_source_module(import)?, alias.name)
            }
            (Stmt::ImportFrom(import), _) => self.resolve_source_module(import)?,
            _ => alias.name.to_string(),
        };
        for name in list_module_chain(&module) {
            self.check_submodule_binding(name, alias)?;
            if let Some(index) = self.find_file(name) {
                self.declare_file(index);
                let top_level = Constant::Function(FunctionId(index)).at_line(line);
                output.push(StatementKind::Evaluate(top_level.call_with(Vec::new())).at_line(line));
            }
        }
        Ok(())
    }

    pub(super) fn lower_import(&mut self, statement: &'a Stmt, output: &mut Vec<Statement>) -> Result<()> {
        let line = self.find_line(statement);
        for (alias, symbol) in self.resolve_import(statement) {
            self.run_imported_modules(statement, alias, &symbol, output)?;
            output.extend(self.check_submodule_alias(alias, &symbol, line)?);
            if let (Stmt::ImportFrom(import), Symbol::Module(imported)) = (statement, &symbol)
                && let module = self.resolve_source_module(import)?
                && **imported != format!("{module}.{}", alias.name)
            {
                output
                    .extend(self.check_import_flag(&module, &alias.name, "ImportError", line).map(Statement::evaluate));
            }
            let name = get_bound_name(alias);
            let is_copied = matches!(symbol, Symbol::Constant(_) | Symbol::Variable(_))
                && self
                    .find_symbol(name)
                    .is_none_or(|own| *own != symbol && *own != self.get_final_symbol(symbol.clone()));
            let target = if is_copied {
                Some(self.resolve_target(name, alias)?)
            } else {
                self.find_exported_variable(name, statement)
            };
            // A name that shares the variable of a class or a generator needs only the check.
            let is_shared = matches!(symbol, Symbol::Variable(_)) && statement.is_import_from_stmt();
            if target.is_some() || is_shared {
                let value = Self::convert_symbol(symbol, alias.range)?.at_line(line);
                let value = match statement {
                    Stmt::ImportFrom(import) => {
                        self.check_imported_value(&self.resolve_source_module(import)?, &alias.name, value)
                    }
                    _ => self.check_submodule_read(value),
                };
                match target {
                    Some(target) => output.push(Statement::assign(target, value)),
                    None if !matches!(value.kind, ExpressionKind::Variable(_)) => {
                        output.push(Statement::evaluate(value))
                    }
                    None => {}
                }
            }
            output.extend(self.set_import_flag(name, line));
        }
        Ok(())
    }

    /// Returns what a name or a member of a module refers to, and `None` for any other expression.
    pub(super) fn resolve_path(&mut self, expression: &'a Expr) -> Result<Option<Symbol>> {
        match expression {
            Expr::Name(name) => self.resolve_name(&name.id, name.range).map(Some),
            Expr::Attribute(attribute) => match self.resolve_path(&attribute.value)? {
                Some(Symbol::Module(module)) => self.resolve_member(&module, &attribute.attr).map(Some),
                Some(Symbol::Invalid) => Ok(Some(Symbol::Invalid)),
                _ => Ok(None),
            },
            _ => Ok(None),
        }
    }
}
