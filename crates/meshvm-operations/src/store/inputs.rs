//! The files with rows at a URL.

use std::path::{Path, PathBuf};

use futures_util::{StreamExt, TryStreamExt, stream};
use meshvm_formats::{DirectoryFile, DirectoryListing, FileTree, check_named_files, is_data_name};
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

/// The store of a whole location in a bucket. Its paths are URLs.
struct BucketTree(Store);

impl BucketTree {
    fn get_name<'a>(&self, path: &'a Path) -> Result<&'a str> {
        directory::convert_path(path.strip_prefix(self.0.describe_object("")).map_err(Error::permanent)?)
    }
}

impl FileTree for BucketTree {
    type Error = Error;

    fn list_ancestors(&self, directory: &Path) -> Vec<PathBuf> {
        directory.ancestors().take_while(|path| self.get_name(path).is_ok()).map(Path::to_owned).collect()
    }

    async fn list_files(&self, directory: &Path, count_max: usize) -> Result<Option<Vec<(String, u64)>>> {
        let prefix = self.get_name(directory)?;
        let objects = self.0.list_if_permitted(prefix, count_max).await?.unwrap_or_default();
        let describe = |object: ObjectInfo| (object.name[prefix.len() + 1..].to_owned(), object.byte_count);
        Ok((!objects.is_empty()).then(|| objects.into_iter().map(describe).collect()))
    }

    async fn has_file(&self, path: &Path) -> Result<bool> {
        Ok(matches!(self.0.find_if_permitted(self.get_name(path)?).await?, Ok(Some(_))))
    }

    async fn read_file(&self, path: &Path) -> Result<Vec<u8>> {
        Ok(self.0.read(self.get_name(path)?).await?.into())
    }
}

impl Store {
    /// Returns the files that an import of a local copy of the URL would read, in that order, and its warnings.
    pub(crate) async fn list_input_files(&self) -> Result<(Vec<InputFile>, Vec<String>)> {
        match self.url.get_scheme() {
            Scheme::File => self.list_local_inputs().await,
            _ => self.list_bucket_inputs().await,
        }
    }

    /// Whether the version of an object changes with every replacement. Otherwise, use `check_local_files`.
    pub(crate) fn has_unique_versions(&self) -> bool {
        self.url.get_scheme() != Scheme::File
    }

    /// For `file://`. Fails if one of `objects` has changed since its listing, or was replaced since the first call.
    pub(crate) async fn check_local_files(&self, objects: &[&ObjectInfo]) -> Result<()> {
        let check_file = async |object: &&ObjectInfo| {
            let state = self.find_file_state(&object.name).await?;
            self.check_file_state(object, &state.ok_or_else(|| self.create_absence_error(&object.name))?)
        };
        stream::iter(objects).map(check_file).buffered(LOOKUP_CONCURRENCY).try_collect().await
    }

    /// Returns the path of `name` within its bucket or file system, without the escapes of a URL.
    pub(crate) fn get_object_path(&self, name: &str) -> String {
        format!("{}/{name}", self.url.get_path())
    }

    /// Whether a listed `object` only stands for a directory. `object_store` removes the slash that ends such a key, and
    /// some tools write none.
    pub(crate) async fn is_directory_marker(&self, object: &ObjectInfo) -> Result<bool> {
        if object.byte_count > 0 || self.url.get_scheme() == Scheme::File {
            return Ok(false);
        }
        let path = self.describe_object(&object.name);
        if Path::new(&object.name).iter().any(meshvm_formats::is_marker) {
            return Ok(false);
        }
        Ok(!is_data_name(&path) || self.find(&object.name).await?.is_none())
    }

    async fn list_local_inputs(&self) -> Result<(Vec<InputFile>, Vec<String>)> {
        let (location, url) = (self.location.clone(), self.url.clone());
        let (files, warnings) = run_blocking(move || directory::list_input_files(&location, &url)).await?;
        let describe_file = async |file: DirectoryFile<()>| {
            let name = directory::convert_path(&file.path)?;
            let state = self.find_file_state(name).await?.ok_or_else(|| self.create_absence_error(name))?;
            Result::<_>::Ok(InputFile { checksum: file.checksum, object: state.describe(name) })
        };
        Ok((stream::iter(files).map(describe_file).buffered(LOOKUP_CONCURRENCY).try_collect().await?, warnings))
    }

    /// The keys `a` and `a/b` are independent, and the permission for either may be missing.
    async fn list_bucket_inputs(&self) -> Result<(Vec<InputFile>, Vec<String>)> {
        let (tree, url) = (BucketTree(Self { url: self.location.clone(), ..self.clone() }), self.describe_object(""));
        let own_object = self.find_if_permitted("").await?;
        let has_content = matches!(&own_object, Ok(Some(object)) if object.byte_count > 0);
        let listing = self.list_if_permitted("", if has_content { 1 } else { usize::MAX }).await?;
        let objects = match (own_object, listing) {
            (_, Ok(objects)) if !objects.is_empty() && !has_content => objects,
            (_, Ok(objects)) if !objects.is_empty() => {
                let message = "is both an object with content and a directory; rename one of them";
                return Err(Error::permanent(format!("{url} {message}")));
            }
            (Ok(Some(object)), _) if has_content || is_data_name(&url) => {
                check_named_files(&tree, &[url.into()]).await?;
                return Ok((vec![InputFile { object, checksum: None }], Vec::new()));
            }
            (Err(refusal), _) | (_, Err(refusal)) => return Err(refusal),
            (Ok(Some(_)), Ok(objects)) => objects,
            (Ok(None), Ok(_)) => return Err(self.create_absence_error("")),
        };
        let describe_file = async |object: ObjectInfo| {
            // `select_files` ignores the other markers by itself.
            let is_marker = is_data_name(&object.name) && self.is_directory_marker(&object).await?;
            let (path, length) = (object.name.clone().into(), object.byte_count);
            Result::<_>::Ok((!is_marker).then_some(DirectoryFile { path, length, checksum: None, handle: object }))
        };
        let files: Vec<_> = stream::iter(objects).map(describe_file).buffered(LOOKUP_CONCURRENCY).try_collect().await?;
        let mut listing = DirectoryListing::select_files(url.as_ref(), files.into_iter().flatten().collect())?;
        listing.check_files(&tree).await?;
        let warnings = std::mem::take(&mut listing.warnings);
        let files = listing.into_data_files()?.into_iter();
        Ok((files.map(|file| InputFile { object: file.handle, checksum: file.checksum }).collect(), warnings))
    }

    pub(super) fn create_absence_error(&self, name: &str) -> Error {
        Error::permanent(format!("cannot read {}: there is no such file or directory", self.describe_object(name)))
    }
}
