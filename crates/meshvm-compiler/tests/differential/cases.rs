//! Reads the files of cases.

use std::fs;
use std::path::Path;

use meshvm_compiler::Modules;
use serde::{Deserialize, Serialize};

#[derive(Default, Serialize, Deserialize)]
#[serde(default)]
pub(crate) struct Case {
    pub(crate) name: String,
    pub(crate) source: String,
    /// JSON text.
    pub(crate) request: String,
    pub(crate) modules: Modules,
    /// If so, the hop count depends on how often containers call special methods, which Python leaves open.
    pub(crate) has_inserted_hops: bool,
}

pub(crate) fn load_directory(directory: &Path) -> Vec<Case> {
    let mut paths: Vec<_> = fs::read_dir(directory).unwrap().map(|entry| entry.unwrap().path()).collect();
    paths.sort();
    paths.iter().filter(|path| path.is_file()).flat_map(|path| load_file(path)).collect()
}

fn load_file(path: &Path) -> Vec<Case> {
    let file_name = path.file_name().unwrap().to_str().unwrap();
    let text = fs::read_to_string(path).unwrap();
    let modules = meshvm_compiler::read_modules(path, &text).unwrap();
    let build_case = |label: &str, source: String, request: &str| Case {
        name: format!("{file_name}: {label}"),
        source,
        request: request.to_owned(),
        modules: modules.clone(),
        has_inserted_hops: false,
    };
    let wrap_expression = |prefix: &str, expression: &str| {
        build_case(expression, format!("{prefix}\ndef main(request):\n    return repr((\n{expression}\n))\n"), "null")
    };
    let cases: Vec<_> = if file_name.ends_with(".txt") {
        let lines = text.lines().filter(|line| !line.is_empty() && !line.starts_with('#'));
        let (imports, expressions): (Vec<_>, Vec<_>) =
            lines.partition(|line| line.starts_with("import ") || line.starts_with("from "));
        expressions.iter().map(|expression| wrap_expression(&imports.join("\n"), expression)).collect()
    } else if text.lines().any(|line| line.starts_with("def main(")) {
        let mut requests: Vec<_> = text.lines().filter_map(|line| line.strip_prefix("# request: ")).collect();
        if requests.is_empty() {
            requests.push("null");
        }
        requests.iter().map(|request| build_case(request, text.clone(), request)).collect()
    } else {
        let names = text.lines().filter_map(|line| line.strip_prefix("def test_")?.split('(').next());
        names.map(|name| wrap_expression(&text, &format!("test_{name}()"))).collect()
    };
    assert!(!cases.is_empty(), "{file_name} has no cases");
    cases
}
