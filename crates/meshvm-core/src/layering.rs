//! Checks that imports follow the module tables in `lib.rs` and `leader/mod.rs`, and so form no cycle.

use std::fs;
use std::path::{Path, PathBuf};

fn list_source_files(module: &Path) -> Vec<PathBuf> {
    let Ok(entries) = fs::read_dir(module) else { return vec![module.with_extension("rs")] };
    entries.flat_map(|entry| list_source_files(&entry.unwrap().path())).collect()
}

/// Returns the identifiers that follow `prefix` outside comments and test modules.
fn list_names_after(prefix: &str, file: &Path) -> Vec<String> {
    let source = fs::read_to_string(file).unwrap();
    let lines = source.lines().take_while(|&line| line != "mod tests {").filter(|line| !line.trim().starts_with("//"));
    let suffixes = lines.flat_map(|line| line.split(prefix).skip(1));
    suffixes
        .map(|suffix| suffix.chars().take_while(|&character| character.is_alphanumeric() || character == '_').collect())
        .collect()
}

#[test]
fn modules_import_only_from_earlier_layers() {
    for (root_file, prefix) in [("lib.rs", "crate::"), ("leader/mod.rs", "crate::leader::")] {
        let root_file = Path::new(env!("CARGO_MANIFEST_DIR")).join("src").join(root_file);
        let (directory, root_source) = (root_file.parent().unwrap(), fs::read_to_string(&root_file).unwrap());
        let cells = root_source.lines().filter_map(|line| line.strip_prefix("//! | ")?.split('|').next());
        let layers: Vec<_> = cells.flat_map(|cell| cell.split('`').skip(1).step_by(2)).collect();
        for module in list_names_after("mod ", &root_file) {
            assert!(layers.contains(&module.as_str()), "the table in {root_file:?} lacks {module}");
        }
        for (index, layer) in layers.iter().enumerate() {
            for file in list_source_files(&directory.join(layer)) {
                let mut imports = list_names_after(prefix, &file);
                if file.parent() == Some(directory) || file == directory.join(layer).join("mod.rs") {
                    imports.extend(list_names_after("super::", &file));
                }
                for import in imports {
                    let is_dispatch = import == "Leader" && ["messages", "requests"].contains(layer);
                    let is_allowed = import.is_empty() || is_dispatch || layers[..=index].contains(&import.as_str());
                    assert!(is_allowed, "{file:?} imports {import}, which does not precede {layer} in {root_file:?}");
                }
            }
        }
    }
}
