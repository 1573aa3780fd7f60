//! The files of `meshvm job source`.

use std::fs::Permissions;
use std::io::Write;
use std::os::unix::fs::PermissionsExt;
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
        write_new_file(&path, text).with_context(|| format!("cannot write {}", path.display()))?;
    }
    Ok(())
}

/// A failure leaves no part of the file, which a repeat would refuse to overwrite.
fn write_new_file(path: &Path, text: &str) -> std::io::Result<()> {
    let directory = path.parent().unwrap_or(path);
    std::fs::create_dir_all(directory)?;
    let mut file = tempfile::Builder::new().permissions(Permissions::from_mode(0o666)).tempfile_in(directory)?;
    file.write_all(text.as_bytes())?;
    Ok(file.persist_noclobber(path).map(drop)?)
}
