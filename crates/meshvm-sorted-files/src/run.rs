use std::sync::Arc;

use crate::error::{Error, Result};
use crate::file::{FileReference, SortedFile};
use crate::file_store::FileStore;

/// Files with ascending, disjoint key ranges. A clone is cheap, and keeps the files from being removed.
#[derive(Clone, Default)]
pub struct Run {
    pub(crate) files: Arc<[Arc<SortedFile>]>,
}

impl Run {
    pub fn from_files(files: Vec<Arc<SortedFile>>) -> Result<Self> {
        if let Some(pair) = files.windows(2).find(|pair| pair[0].index.end_key > pair[1].first_key) {
            let [first, second] = [0, 1].map(|index| pair[index].get_reference().get_name());
            return Err(Error::InvalidInput(format!("the keys of {first} are not less than those of {second}")));
        }
        Ok(Self { files: files.into() })
    }

    pub fn open(store: &FileStore, references: &[FileReference]) -> Result<Self> {
        Self::from_files(references.iter().map(|&reference| store.open_file(reference)).collect::<Result<_>>()?)
    }

    pub fn get_files(&self) -> &[Arc<SortedFile>] {
        &self.files
    }

    pub fn list_references(&self) -> Vec<FileReference> {
        self.files.iter().map(|file| file.get_reference()).collect()
    }

    pub fn get_byte_count(&self) -> u64 {
        self.files.iter().map(|file| file.get_reference().byte_count).sum()
    }

    /// Returns the index of the first file that is not wholly below `key`, or the number of files.
    pub(crate) fn find_file(&self, key: &[u8]) -> usize {
        self.files.partition_point(|file| &file.index.end_key[..] <= key)
    }

    pub(crate) fn get_covering_file(&self, key: &[u8]) -> Option<&SortedFile> {
        self.files.get(self.find_file(key)).map(|file| &**file).filter(|file| &file.first_key[..] <= key)
    }
}

impl PartialEq for Run {
    fn eq(&self, other: &Self) -> bool {
        self.list_references() == other.list_references()
    }
}
