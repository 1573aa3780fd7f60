//! The files with rows at a URL.

use futures_util::{StreamExt, TryStreamExt, stream};
use meshvm_formats::{DirectoryFile, DirectoryListing};
use meshvm_protocol::Scheme;
use serde::{Deserialize, Serialize};

use super::{ObjectInfo, Store, directory};
use crate::blocking::run_blocking;
use crate::error::{Error, Result};

const LOOKUP_CONCURRENCY: usize = 16;

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct InputFile {
    pub object: ObjectInfo,
    /// For `verify_checksum`, if the file belongs to an export.
    pub checksum: Option<u64>,
}

impl Store {
    /// Returns the files that an import of a local copy of the URL would read, in that order, and its warnings.
    pub(crate) async fn list_input_files(&self) -> Result<(Vec<InputFile>, Vec<String>)> {
        if let Some(object) = self.find("").await? {
            return Ok((vec![InputFile { object, checksum: None }], Vec::new()));
        }
        if self.url.get_scheme() == Scheme::File {
            let (location, url) = (self.location.clone(), self.url.clone());
            let listing = run_blocking(move || directory::list_input_files(&location, &url)).await?;
            let find_object = async |file: DirectoryFile<()>| {
                let name = directory::convert_path(&file.path)?;
                self.find(name).await?.ok_or_else(|| self.create_absence_error(name))
            };
            return self.check_listing(listing.ok_or_else(|| self.create_absence_error(""))?, find_object).await;
        }
        let files = Vec::from_iter(self.list("").await?.into_iter().map(|object| DirectoryFile {
            path: object.name.clone().into(),
            length: object.byte_count,
            checksum: None,
            handle: object,
        }));
        if files.is_empty() {
            return Err(self.create_absence_error(""));
        }
        let listing = DirectoryListing::select_files(self.describe_object("").as_ref(), files)?;
        self.check_listing(listing, async |file| Ok(file.handle)).await
    }

    /// Returns the path of `name` within its bucket or file system, without the escapes of a URL.
    pub(crate) fn get_object_path(&self, name: &str) -> String {
        format!("{}/{name}", self.url.get_path())
    }

    async fn check_listing<T>(
        &self,
        mut listing: DirectoryListing<T>,
        find_object: impl AsyncFn(DirectoryFile<T>) -> Result<ObjectInfo>,
    ) -> Result<(Vec<InputFile>, Vec<String>)> {
        for manifest in std::mem::take(&mut listing.manifests) {
            let (path, object) = (manifest.path.clone(), find_object(manifest).await?);
            listing.apply_manifest(&path, &self.read_range(&object, 0..object.byte_count).await?)?;
        }
        let describe_file = async |file: DirectoryFile<T>| {
            Result::<_>::Ok(InputFile { checksum: file.checksum, object: find_object(file).await? })
        };
        let warnings = std::mem::take(&mut listing.warnings);
        let files = stream::iter(listing.into_data_files()?).map(describe_file).buffered(LOOKUP_CONCURRENCY);
        Ok((files.try_collect().await?, warnings))
    }

    fn create_absence_error(&self, name: &str) -> Error {
        Error::permanent(format!("cannot read {}: there is no such file or directory", self.describe_object(name)))
    }
}
