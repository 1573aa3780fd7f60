//! Reads the imports of a crate from its source text.

use std::collections::BTreeMap;
use std::fs;
use std::path::Path;

/// The segments of a path after `crate::`.
pub(crate) type ItemPath = Vec<String>;

/// Returns the text of each module below `directory`, without comment lines and tests.
pub(crate) fn read_modules(directory: &Path, parent: &[String]) -> BTreeMap<ItemPath, String> {
    let mut modules = BTreeMap::new();
    for path in fs::read_dir(directory).unwrap().map(|entry| entry.unwrap().path()) {
        let name = path.file_stem().unwrap().to_str().unwrap();
        let module = [parent, &[name.to_owned()]].concat();
        if path.is_dir() {
            modules.extend(read_modules(&path, &module));
        } else if path.extension().is_some_and(|extension| extension == "rs") && name != "tests" {
            let source = fs::read_to_string(&path).unwrap();
            let lines = source.lines().take_while(|&line| line != "mod tests {");
            let code: Vec<_> = lines.filter(|line| !line.trim().starts_with("//")).collect();
            modules.insert(if ["lib", "mod"].contains(&name) { parent.to_vec() } else { module }, code.join("\n"));
        }
    }
    modules
}

/// Appends the paths of the use tree at the start of `text`, and returns the text after it.
fn parse_use_tree<'a>(text: &'a str, mut path: ItemPath, paths: &mut Vec<ItemPath>) -> &'a str {
    if let Some(mut text) = text.strip_prefix('{') {
        while !text.trim_start().starts_with('}') {
            text = parse_use_tree(text.trim_start(), path.clone(), paths);
            text = text[text.find([',', '}']).unwrap()..].trim_start_matches(',');
        }
        return &text.trim_start()[1..];
    }
    let name_length = text.find(|character: char| !character.is_alphanumeric() && character != '_').unwrap();
    match &text[..name_length] {
        "crate" => path.clear(),
        "super" => drop(path.pop()),
        "self" | "" => {}
        name => path.push(name.to_owned()),
    }
    match text[name_length..].strip_prefix("::") {
        Some(text) => parse_use_tree(text, path, paths),
        None => {
            paths.push(path);
            &text[name_length..]
        }
    }
}

/// Returns the paths that each module names. An item that the crate's root exports has the path of its module.
pub(crate) fn read_imports(source_directory: &Path) -> BTreeMap<ItemPath, Vec<ItemPath>> {
    let modules = read_modules(source_directory, &[]);
    let mut exports = Vec::new();
    for text in modules[&Vec::new()].split("use ").skip(1) {
        parse_use_tree(text, Vec::new(), &mut exports);
    }
    let resolve_export = |path: ItemPath| match path.first() {
        Some(name) if !modules.contains_key(&path[..1]) => {
            exports.iter().find(|export| export.last() == Some(name)).cloned().unwrap_or(path)
        }
        _ => path,
    };
    let list_imports = |module: &ItemPath, code: &str| {
        let mut paths = Vec::new();
        for (offset, _) in code.match_indices("crate::").chain(code.match_indices("super::")) {
            if !code[..offset].ends_with(':') {
                parse_use_tree(&code[offset..], module.clone(), &mut paths);
            }
        }
        // The other names are those of other crates.
        let is_foreign =
            |path: &ItemPath| path.len() > 1 && exports.contains(path) && !modules.contains_key(&path[..1]);
        paths.into_iter().map(resolve_export).filter(|path| !is_foreign(path)).collect()
    };
    modules.iter().map(|(module, code)| (module.clone(), list_imports(module, code))).collect()
}
