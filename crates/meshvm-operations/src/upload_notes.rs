//! A node that is killed during an upload cannot delete the file if that arrives after its operation has discarded it. So
//! it notes each upload of an export in its data directory, and checks the remaining notes at its next start.

use std::fs::{self, DirBuilder};
use std::io::{self, Write};
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};

#[derive(Serialize, Deserialize)]
pub(crate) struct UploadNote {
    pub operation_id: String,
    pub nonce: u64,
    /// Relative to the URL of the operation.
    pub name: String,
}

impl UploadNote {
    /// Returns the path of the note. It is not synced, so only a power cut can lose it.
    pub(crate) fn write(&self, directory: &Path) -> io::Result<PathBuf> {
        DirBuilder::new().recursive(true).mode(0o700).create(directory)?;
        let mut file = tempfile::NamedTempFile::with_prefix_in("upload-", directory)?;
        file.write_all(&serde_json::to_vec(self)?)?;
        Ok(file.keep()?.1)
    }

    /// Returns `None` for an incomplete note, whose upload has not begun.
    pub(crate) fn read(path: &Path) -> Option<Self> {
        serde_json::from_slice(&fs::read(path).ok()?).ok()
    }
}

/// Returns the paths of the notes in `directory`.
pub fn list_upload_notes(directory: &Path) -> Vec<PathBuf> {
    directory.read_dir().into_iter().flatten().flatten().map(|entry| entry.path()).collect()
}
