//! The promises of the VM that a comparison with CPython cannot check: budgets, limits, images and invalid input.

mod budgets;
mod buffered_generators;
mod children;
mod classes;
mod conflicts;
mod copies;
mod hop_estimates;
mod images;
mod interleaving;
mod limits;
mod mutation;
mod random_copies;
mod random_heaps;
mod random_interleavings;
mod random_top_levels;
mod random_trees;
mod read_set_costs;
mod records;
mod resource_bounds;
mod snapshots;
mod submodule_aliases;
mod support;
mod unreadable_state;
mod unsupported;
mod verifier;
mod versions;

use std::sync::Arc;

use meshvm_vm::Module;
use support::{Runner, format_result};

impl Runner {
    /// `modules` are the paths and texts of the files that `source` can import.
    pub(crate) fn with_modules(source: &str, modules: &[(&str, &str)]) -> Self {
        let modules = modules.iter().map(|(path, text)| (path.to_string(), text.to_string())).collect();
        let bytes = meshvm_compiler::compile_with_modules(source, &modules).unwrap();
        Self { module: Arc::new(Module::load(&bytes).unwrap()), ..Self::new("def main(request): pass") }
    }
}

/// The source of a program whose `main(request)` has the statements of `body`, which is indented like Rust code.
fn wrap_in_main(body: &str) -> String {
    let indentation = body.lines().rfind(|line| line.trim().is_empty()).map_or(0, str::len);
    let statements: Vec<&str> =
        body.lines().filter(|line| !line.trim().is_empty()).map(|line| &line[indentation..]).collect();
    let header = "from meshvm import ConflictError, add, delete, get, get_many, hop, put, put_many, scan, update\ndef main(request):";
    format!("{header}\n{}{}\n", if indentation == 0 { "    " } else { "" }, statements.join("\n"))
}

fn new_runner(body: &str) -> Runner {
    Runner::new(&wrap_in_main(body))
}

/// The return value of `body` as JSON, or its error.
fn evaluate(body: &str) -> String {
    format_result(&new_runner(body).run("null"))
}
