//! The files of `meshvm job source`.

use std::fs::File;
use std::io::Write;
use std::path::{Component, Path};

use anyhow::{Context, Result, ensure};
use meshvm_client::DEFAULT_FILE_NAME;
use meshvm_protocol::JobSource;

/// Returns the relative path and the text of each file, the main file first.
pub(super) fn list_files(source: &JobSource) -> Vec<(&str, &str)> {
    let main_file = (source.file_name.as_deref().unwrap_or(DEFAULT_FILE_NAME), source.source.as_str());
    let modules = source.modules.iter().map(|(path, text)| (path.as_str(), text.as_str()));
    [main_file]
        .into_iter()
        .chain(modules)
        .chain(source.parameters.as_deref().map(|json| ("parameters.json", json)))
        .collect()
}

/// Overwrites no file that has other content.
pub(super) fn write_files(source: &JobSource, output_directory: &Path) -> Result<()> {
    for (relative_path, text) in list_files(source) {
        let is_inside = Path::new(relative_path).components().all(|part| matches!(part, Component::Normal(_)));
        ensure!(is_inside, "the stored path {relative_path:?} is outside the output directory");
        let path = output_directory.join(relative_path);
        if std::fs::read(&path).is_ok_and(|content| content == text.as_bytes()) {
            continue;
        }
        let file =
            std::fs::create_dir_all(path.parent().unwrap_or(output_directory)).and_then(|()| File::create_new(&path));
        file.and_then(|mut file| file.write_all(text.as_bytes()))
            .with_context(|| format!("cannot write {}", path.display()))?;
    }
    Ok(())
}
