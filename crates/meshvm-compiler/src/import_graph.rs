//! Properties of the files of a program that follow from their imports.

use std::collections::{BTreeMap, BTreeSet};

use crate::files::SourceFile;

/// Returns whether each file may be part of a cycle of imports: a cycle reaches it, and it imports such a file.
pub(crate) fn find_circular_files(files: &[SourceFile]) -> Vec<bool> {
    let indexes: BTreeMap<_, _> = files.iter().enumerate().map(|(index, file)| (&file.name, index)).collect();
    let list_imports = |index: usize| {
        let imports = files[index].imported_names.iter().filter_map(|name| indexes.get(name).copied());
        imports.filter(move |imported| *imported != index)
    };
    let mut importer_counts = vec![0_usize; files.len()];
    (0..files.len()).flat_map(list_imports).for_each(|index| importer_counts[index] += 1);
    let mut pending: Vec<_> = (0..files.len()).filter(|index| importer_counts[*index] == 0).collect();
    while let Some(importer) = pending.pop() {
        for index in list_imports(importer) {
            importer_counts[index] -= 1;
            pending.extend((importer_counts[index] == 0).then_some(index));
        }
    }
    let is_reached = |index: usize| importer_counts[index] > 0;
    (0..files.len()).map(|index| is_reached(index) && list_imports(index).any(is_reached)).collect()
}

/// Returns the files that a nested statement imports, and whose top level can run at any time, because it reaches no
/// object of another file.
pub(crate) fn list_independent_late_files(files: &[SourceFile]) -> Vec<usize> {
    let own_names: BTreeSet<_> = files.iter().map(|file| &file.name).collect();
    let late_names: BTreeSet<_> = files.iter().flat_map(SourceFile::list_nested_imports).collect();
    let is_independent = |file: &SourceFile| {
        !file.source.text().contains("get_parameters")
            && file.imported_names.iter().all(|name| *name == file.name || !own_names.contains(name))
    };
    (1..files.len())
        .filter(|index| late_names.contains(&files[*index].name) && is_independent(&files[*index]))
        .collect()
}
