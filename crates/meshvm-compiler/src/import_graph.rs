//! Finds the files whose names another file may read while their top level is still running.

use std::collections::BTreeMap;

use ruff_python_ast::visitor::{self, Visitor};
use ruff_python_ast::{Alias, Expr, Stmt};
use rustc_hash::FxHashSet;

use crate::bindings::{Bindings, get_bound_name};
use crate::files::{SourceFile, list_module_chain};

/// The members of modules that one file may read.
struct MemberReads<'a> {
    file: &'a SourceFile,
    /// The last two names of each attribute path, such as `shop` and `RATE`.
    attributes: FxHashSet<(&'a str, &'a str)>,
    /// The module and the name of each `from module import name`.
    imports: Vec<(String, &'a str)>,
    /// The names after `as`.
    aliases: Vec<&'a str>,
}

impl<'a> MemberReads<'a> {
    fn new(file: &'a SourceFile) -> Self {
        let mut reads = Self { file, attributes: FxHashSet::default(), imports: Vec::new(), aliases: Vec::new() };
        reads.visit_body(&file.statements);
        reads
    }

    /// Whether one of `names` of `package` may be read. `aliases` are those of all files.
    fn includes_any(&self, package: &str, names: &FxHashSet<&str>, aliases: &FxHashSet<&str>) -> bool {
        let may_be_package = |name: &str| aliases.contains(name) || package.rsplit('.').next() == Some(name);
        self.imports.iter().any(|(module, name)| module == package && names.contains(name))
            || self.attributes.iter().any(|(qualifier, name)| names.contains(name) && may_be_package(qualifier))
    }
}

impl<'a> Visitor<'a> for MemberReads<'a> {
    fn visit_stmt(&mut self, statement: &'a Stmt) {
        if let Stmt::ImportFrom(import) = statement
            && let Some(module) = self.file.resolve_module_name(import)
        {
            self.imports.extend(import.names.iter().map(|alias| (module.clone(), alias.name.as_str())));
        }
        visitor::walk_stmt(self, statement);
    }

    fn visit_expr(&mut self, expression: &'a Expr) {
        if let Expr::Attribute(attribute) = expression {
            let qualifier = match &*attribute.value {
                Expr::Name(name) => Some(name.id.as_str()),
                Expr::Attribute(parent) => Some(parent.attr.as_str()),
                _ => None,
            };
            self.attributes.extend(qualifier.map(|qualifier| (qualifier, attribute.attr.as_str())));
        }
        visitor::walk_expr(self, expression);
    }

    fn visit_alias(&mut self, alias: &'a Alias) {
        self.aliases.extend(alias.asname.as_deref());
    }

    fn visit_annotation(&mut self, _: &'a Expr) {}
}

/// Returns the names that `package` binds, except those that are only its submodule of the same name.
fn list_own_names<'a>(package: &'a SourceFile, indexes: &BTreeMap<&str, usize>) -> FxHashSet<&'a str> {
    let Bindings { mut binding_counts, imports, .. } = Bindings::of_statements(&package.statements);
    let imports = imports.into_iter().filter_map(Stmt::as_import_from_stmt);
    for import in imports.filter(|import| package.resolve_module_name(import).as_ref() == Some(&package.name)) {
        for alias in import.names.iter().filter(|alias| get_bound_name(alias) == alias.name.as_str()) {
            binding_counts[alias.name.as_str()] -=
                usize::from(indexes.contains_key(format!("{}.{}", package.name, alias.name).as_str()));
        }
    }
    binding_counts.into_iter().filter(|(_, count)| *count > 0).map(|(name, _)| name).collect()
}

/// Returns whether each file may be part of a cycle of imports: a cycle reaches it, and it reaches a cycle.
pub(crate) fn find_circular_files(files: &[SourceFile]) -> Vec<bool> {
    let indexes: BTreeMap<_, _> = files.iter().enumerate().map(|(index, file)| (file.name.as_str(), index)).collect();
    let member_reads: Vec<_> = files.iter().map(MemberReads::new).collect();
    let aliases = member_reads.iter().flat_map(|reads| reads.aliases.iter().copied()).collect();
    let own_names: Vec<_> = files.iter().map(|file| list_own_names(file, &indexes)).collect();
    let list_imports = |(index, file): (usize, &SourceFile)| {
        let packages: Vec<_> = list_module_chain(&file.name).collect();
        // A file's own packages have begun before it, so they count only if it reads one of their names.
        let is_read = |package: &&&str| {
            let names = indexes.get(**package).map(|index| &own_names[*index]);
            names.is_some_and(|names| member_reads[index].includes_any(package, names, &aliases))
        };
        let others = file.imported_names.iter().map(String::as_str).filter(|name| !packages.contains(name));
        let imports_itself = file.imported_names.contains(&file.name);
        let packages = packages.iter().filter(is_read).filter(|name| imports_itself || **name != file.name);
        others.chain(packages.copied()).filter_map(|name| indexes.get(name).copied()).collect()
    };
    let imports: Vec<Vec<_>> = files.iter().enumerate().map(list_imports).collect();
    let mut importers = vec![Vec::new(); files.len()];
    for (importer, indexes) in imports.iter().enumerate() {
        indexes.iter().for_each(|index| importers[*index].push(importer));
    }
    let [is_reached, reaches_cycle] = [imports, importers].map(|edges| find_nodes_below_cycles(&edges));
    is_reached.into_iter().zip(reaches_cycle).map(|(is_reached, reaches_cycle)| is_reached && reaches_cycle).collect()
}

/// Returns whether a cycle reaches each node of the graph that has the successors `edges[node]`.
fn find_nodes_below_cycles(edges: &[Vec<usize>]) -> Vec<bool> {
    let mut predecessor_counts = vec![0_usize; edges.len()];
    edges.iter().flatten().for_each(|node| predecessor_counts[*node] += 1);
    let mut pending: Vec<_> = (0..edges.len()).filter(|node| predecessor_counts[*node] == 0).collect();
    while let Some(predecessor) = pending.pop() {
        for &node in &edges[predecessor] {
            predecessor_counts[node] -= 1;
            pending.extend((predecessor_counts[node] == 0).then_some(node));
        }
    }
    predecessor_counts.into_iter().map(|count| count > 0).collect()
}
