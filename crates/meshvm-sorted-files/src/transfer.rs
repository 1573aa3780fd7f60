//! Copies of files from another node or a backup.

use std::sync::Arc;

use crate::error::{Error, Result};
use crate::file::{FileReference, SortedFile};
use crate::file_store::{FileStore, TemporaryFile};

impl FileStore {
    /// Returns the file if this store has an intact copy, which is then durable. Reads the whole file.
    pub fn find_intact_file(&self, reference: FileReference) -> Result<Option<Arc<SortedFile>>> {
        match self.open_file(reference).and_then(|file| file.verify().map(|()| file)) {
            Ok(file) => {
                // The writer of the file may not have synced its name.
                self.shared.directory.sync()?;
                Ok(Some(file))
            }
            Err(Error::Damaged { .. }) => Ok(None),
            Err(error) => Err(error),
        }
    }

    pub fn receive_file(&self, reference: FileReference) -> Result<IncomingFile> {
        Ok(IncomingFile { store: self.clone(), reference, output: self.create_temporary_file()? })
    }
}

/// Takes the bytes of [`SortedFile::read_bytes`]. After an error, it must be dropped.
pub struct IncomingFile {
    store: FileStore,
    reference: FileReference,
    output: TemporaryFile,
}

impl IncomingFile {
    /// The number of bytes so far, at which an interrupted transfer resumes.
    pub fn get_offset(&self) -> u64 {
        self.output.byte_count
    }

    pub fn append(&mut self, bytes: &[u8]) -> Result<()> {
        if self.get_offset() + bytes.len() as u64 > self.reference.byte_count {
            let reason = format!("its copy has more than {} bytes", self.reference.byte_count);
            return Err(self.reference.create_damage_error(reason));
        }
        self.output.append(bytes)
    }

    /// Verifies every byte, and makes the file durable.
    pub fn finish(self) -> Result<Arc<SortedFile>> {
        self.output.verify(self.reference)?;
        let file = self.output.publish(self.reference)?;
        self.store.shared.directory.sync()?;
        Ok(file)
    }
}
