//! Tests that imports follow the module tables of the crates, and form no cycle.
#![cfg(test)]

mod imports;

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::path::{Path, PathBuf};

use self::imports::{ItemPath, read_imports, read_modules};

/// The crates and modules whose documentation has a table of their submodules, lowest layer first.
const LAYERED_MODULES: [(&str, &[&str]); 5] = [
    ("meshvm-chaos", &[]),
    ("meshvm-client", &[]),
    ("meshvm-core", &[]),
    ("meshvm-core", &["leader"]),
    ("meshvm-operations", &[]),
];

/// The crates in which the modules of every directory form no cycle. A module may use the items of its parent.
const ACYCLIC_CRATES: [&str; 2] = ["meshvm-client", "meshvm-chaos"];

fn get_source_directory(crate_name: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).with_file_name(crate_name).join("src")
}

/// Returns the segment of `path` that follows `parent`.
fn find_child<'a>(path: &'a [String], parent: &[&str]) -> Option<&'a str> {
    path.get(parent.len()).filter(|_| path[..parent.len()] == *parent).map(String::as_str)
}

#[test]
fn modules_import_only_from_earlier_layers() {
    let mut violations = BTreeSet::new();
    for (crate_name, parent) in LAYERED_MODULES {
        let directory = get_source_directory(crate_name);
        let table_file = directory.join(parent.join("/")).join(if parent.is_empty() { "lib.rs" } else { "mod.rs" });
        let source = fs::read_to_string(&table_file).unwrap();
        let cells = source.lines().filter_map(|line| line.strip_prefix("//! | ")?.split('|').next());
        let layers: Vec<_> = cells.flat_map(|cell| cell.split('`').skip(1).step_by(2)).collect();
        for (module, imports) in read_imports(&directory) {
            let Some(layer) = find_child(&module, parent) else { continue };
            let Some(index) = layers.iter().position(|&name| name == layer) else {
                violations.insert(format!("the table in {table_file:?} lacks {layer}"));
                continue;
            };
            for import in imports.iter().filter_map(|import| find_child(import, parent)) {
                let is_dispatch = import == "Leader" && ["messages", "requests"].contains(&layer);
                if !is_dispatch && !layers[..=index].contains(&import) {
                    let module = module.join("::");
                    violations.insert(format!("{module} imports {import}, which follows {layer} in {table_file:?}"));
                }
            }
        }
    }
    assert!(violations.is_empty(), "{violations:#?}");
}

/// Returns the edges between sibling modules that are on a cycle, or between two cycles.
fn find_cyclic_edges(imports: &BTreeMap<ItemPath, Vec<ItemPath>>) -> BTreeSet<(String, String)> {
    let mut edges = BTreeSet::new();
    for (module, import) in imports.iter().flat_map(|(module, paths)| paths.iter().map(move |path| (module, path))) {
        if let Some(depth) = module.iter().zip(import).position(|(left, right)| left != right) {
            edges.insert((module[..=depth].join("::"), import[..=depth].join("::")));
        }
    }
    loop {
        let (sources, targets): (BTreeSet<_>, BTreeSet<_>) = edges.iter().cloned().unzip();
        let edge_count = edges.len();
        edges.retain(|(source, target)| targets.contains(source) && sources.contains(target));
        if edges.len() == edge_count {
            return edges;
        }
    }
}

#[test]
fn sibling_modules_form_no_cycle() {
    for crate_name in ACYCLIC_CRATES {
        let edges = find_cyclic_edges(&read_imports(&get_source_directory(crate_name)));
        let edges: Vec<_> = edges.iter().map(|(source, target)| format!("{source} imports {target}")).collect();
        assert!(edges.is_empty(), "{crate_name} has an import cycle: {edges:#?}");
    }
}

/// An unbiased `select!` draws from a generator that the simulator cannot seed.
#[test]
fn every_select_of_the_client_and_the_worker_is_biased() {
    for (module, code) in ["meshvm-client", "meshvm-operations"]
        .map(|name| read_modules(&get_source_directory(name), &[]))
        .into_iter()
        .flatten()
    {
        let is_biased = |branches: &str| branches.trim_start().starts_with("biased;");
        assert!(code.split("select! {").skip(1).all(is_biased), "{} has an unbiased select!", module.join("::"));
    }
}
