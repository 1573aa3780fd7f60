//! The objects below an operation's URL.

mod directory;
mod file_versions;
mod inputs;
mod listings;
mod providers;

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::io::Read;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::rc::Rc;
use std::sync::Arc;

use bytes::Bytes;
use futures_util::{StreamExt, TryStreamExt, stream};
use meshvm_protocol::{ErrorKind, Scheme, StorageUrl};
use object_store::path::Path;
use object_store::{GetOptions, ObjectMeta, ObjectStore, ObjectStoreExt};
use serde::{Deserialize, Serialize};

use self::directory::{LocalLocation, convert_file_error};
use self::file_versions::{FileId, FileState};
pub(crate) use self::inputs::InputFile;
pub use self::providers::{EnvironmentStores, StoreProvider};
use crate::blocking::run_blocking;
use crate::error::{Error, Result};
use crate::lease::Lease;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct ObjectInfo {
    pub name: String,
    pub byte_count: u64,
    /// Changes with the content.
    pub version: String,
}

/// Names are relative to the URL, and the empty name is the URL itself. No name leads out of the location.
#[derive(Clone)]
pub(crate) struct Store {
    backend: Arc<dyn ObjectStore>,
    url: StorageUrl,
    location: StorageUrl,
    lease: Rc<Lease>,
    /// By name, the first `FileState::file_id` of each input that this store has read or checked.
    file_ids: Rc<RefCell<BTreeMap<String, FileId>>>,
}

impl Store {
    pub(crate) fn open(
        provider: &dyn StoreProvider,
        url: StorageUrl,
        location: StorageUrl,
        lease: Rc<Lease>,
    ) -> Result<Self> {
        let backend =
            provider.open_bucket(&url).map_err(|cause| Error::permanent(format!("cannot use {url}: {cause}")))?;
        Ok(Self { backend, url, location, lease, file_ids: Rc::default() })
    }

    /// Returns the store of the objects below `directory`.
    pub(crate) fn open_directory(&self, directory: &str) -> Result<Self> {
        Ok(Self { url: self.url.join(directory).map_err(Error::permanent)?, file_ids: Rc::default(), ..self.clone() })
    }

    /// Returns the URL of `name`, for messages.
    pub(crate) fn describe_object(&self, name: &str) -> String {
        self.url.join(name).map_or_else(|_| format!("{name:?} in {}", self.url), |url| url.to_string())
    }

    /// Returns all objects below the directory `prefix`, in the order of their names.
    pub(crate) async fn list(&self, prefix: &str) -> Result<Vec<ObjectInfo>> {
        self.list_some(prefix, usize::MAX).await
    }

    /// The same for any `count_max` of them.
    pub(crate) async fn list_some(&self, prefix: &str, count_max: usize) -> Result<Vec<ObjectInfo>> {
        self.list_if_permitted(prefix, count_max).await?
    }

    /// The inner error is that of a missing permission.
    async fn list_if_permitted(&self, prefix: &str, count_max: usize) -> Result<Result<Vec<ObjectInfo>>> {
        let (path, root) = (self.resolve_name(prefix).await?, self.url.get_path());
        let describe = |meta: ObjectMeta| {
            let name = meta.location.as_ref().strip_prefix(&root).unwrap_or_default();
            self.describe_meta(name.trim_start_matches('/'), &meta)
        };
        // The console of S3 creates a directory as an empty object, whose name ends with a slash.
        let is_member = |meta: &ObjectMeta| std::future::ready(meta.location != path);
        let listing = self
            .backend
            .list(Some(&path))
            .try_filter(is_member)
            .take(count_max)
            .map_ok(describe)
            .try_collect::<Vec<_>>()
            .await;
        let mut objects = match listing {
            Ok(objects) => objects,
            Err(error) => return self.classify_error("list", prefix, error),
        };
        objects.sort_by(|left, right| left.name.cmp(&right.name));
        self.resolve_names(objects.iter().map(|object| &object.name[..])).await?;
        Ok(Ok(objects))
    }

    pub(crate) async fn find(&self, name: &str) -> Result<Option<ObjectInfo>> {
        match self.url.get_scheme() {
            Scheme::File => Ok(self.find_file_state(name).await?.map(|state| state.describe(name))),
            _ => self.find_if_permitted(name).await?,
        }
    }

    /// For a bucket. The inner error is that of a missing permission.
    async fn find_if_permitted(&self, name: &str) -> Result<Result<Option<ObjectInfo>>> {
        let path = self.resolve_name(name).await?;
        // The root of a bucket is no object.
        if path.as_ref().is_empty() {
            return Ok(Ok(None));
        }
        match self.backend.head(&path).await {
            Ok(meta) => Ok(Ok(Some(self.describe_meta(name, &meta)))),
            Err(object_store::Error::NotFound { .. }) => Ok(Ok(None)),
            Err(error) => self.classify_error("read", name, error),
        }
    }

    async fn find_file_state(&self, name: &str) -> Result<Option<FileState>> {
        Ok(self.read_file(name, |_| Ok(())).await?.map(|(state, ())| state))
    }

    /// For `file://`. Returns the state that the file has after `read`, or `None` if it does not exist.
    async fn read_file<T: Send + 'static>(
        &self,
        name: &str,
        read: impl FnOnce(&std::fs::File) -> std::io::Result<T> + Send + 'static,
    ) -> Result<Option<(FileState, T)>> {
        let url = self.url.join(name).map_err(Error::permanent)?;
        self.access_location(move |location| {
            let read_state = |file| read(&file).and_then(|output| Ok((FileState::read(&file)?, output)));
            location
                .find_file(&url)?
                .map(read_state)
                .transpose()
                .map_err(|cause| convert_file_error("read", &url, cause))
        })
        .await
    }

    fn access_location<T: Send + 'static, F: FnOnce(&LocalLocation) -> Result<T> + Send + 'static>(
        &self,
        access: F,
    ) -> impl Future<Output = Result<T>> + use<T, F> {
        let location = self.location.clone();
        run_blocking(move || access(&LocalLocation::open(&location)?))
    }

    pub(crate) async fn read(&self, name: &str) -> Result<Bytes> {
        if self.url.get_scheme() == Scheme::File {
            let read_content = |mut file: &std::fs::File| {
                let mut content = Vec::new();
                file.read_to_end(&mut content).map(|_| content)
            };
            let (_, content) =
                self.read_file(name, read_content).await?.ok_or_else(|| self.create_absence_error(name))?;
            return Ok(content.into());
        }
        let path = self.resolve_name(name).await?;
        let content = async { self.backend.get(&path).await?.bytes().await };
        content.await.map_err(|error| self.convert_error("read", name, error))
    }

    /// Fails if `object` has changed. `range` must be within it.
    pub(crate) async fn read_range(&self, object: &ObjectInfo, range: Range<u64>) -> Result<Bytes> {
        if range.is_empty() {
            return Ok(Bytes::new());
        } else if self.url.get_scheme() == Scheme::File {
            return self.read_file_range(object, range).await;
        }
        let (name, options) = (&object.name, GetOptions::new().with_range(Some(range)));
        let content = match self.backend.get_opts(&self.resolve_name(name).await?, options).await {
            Ok(result) if self.describe_meta(name, &result.meta) == *object => result.bytes().await.map(Some),
            outcome => outcome.map(|_| None),
        };
        match content {
            Ok(Some(content)) => Ok(content),
            // A truncated object fails the request for its range.
            Err(error) if self.find(name).await?.is_none_or(|current| current == *object) => {
                Err(self.convert_error("read", name, error))
            }
            _ => Err(self.create_change_error(name)),
        }
    }

    async fn read_file_range(&self, object: &ObjectInfo, range: Range<u64>) -> Result<Bytes> {
        let (name, url) = (&object.name, self.url.join(&object.name).map_err(Error::permanent)?);
        // A truncated file fails the read, and has another state.
        let read_content = move |file: &std::fs::File| {
            let mut content = vec![0; (range.end - range.start) as usize];
            Ok(file.read_exact_at(&mut content, range.start).map(|()| content))
        };
        let (state, content) =
            self.read_file(name, read_content).await?.ok_or_else(|| self.create_absence_error(name))?;
        self.check_file_state(object, &state)?;
        content.map(Bytes::from).map_err(|cause| convert_file_error("read", &url, cause))
    }

    /// Fails unless `state` is that of `object`, and has the first id that this store has seen for it.
    fn check_file_state(&self, object: &ObjectInfo, state: &FileState) -> Result<()> {
        let first_id = *self.file_ids.borrow_mut().entry(object.name.clone()).or_insert(state.file_id);
        if state.describe(&object.name) != *object || state.file_id != first_id {
            return Err(self.create_change_error(&object.name));
        }
        Ok(())
    }

    fn create_change_error(&self, name: &str) -> Error {
        Error::permanent(format!("{} has changed during the operation", self.describe_object(name)))
    }

    /// Creates or replaces an object, atomically and durably. Unlike a multipart upload, it leaves nothing in a bucket if
    /// the node fails.
    pub(crate) async fn write(&self, name: &str, content: Bytes) -> Result<()> {
        self.put_object(name, content, false).await
    }

    /// The same for an object whose name only this operation uses. If the write ends after the coordinator has discarded
    /// such files, as on a node that was paused, the object is deleted again.
    pub(crate) async fn write_staged(&self, name: &str, content: Bytes) -> Result<()> {
        self.put_object(name, content, true).await
    }

    async fn put_object(&self, name: &str, content: Bytes, is_staged: bool) -> Result<()> {
        let (path, store, name) = (self.resolve_name(name).await?, self.clone(), name.to_owned());
        let url = self.url.join(&name).map_err(Error::permanent)?;
        let change = async move {
            let outcome = if url.get_scheme() == Scheme::File {
                store.access_location(move |location| location.write_file(&url, &content)).await
            } else {
                let outcome = store.backend.put(&path, content.into()).await;
                outcome.map(drop).map_err(|error| store.convert_error("write", &name, error))
            };
            if is_staged && store.lease.wait_until_valid().await == Err(true) {
                store.delete_objects(&[name]).await?;
            }
            outcome
        };
        self.run_change(change).await?
    }

    /// Deletes durably. Objects that do not exist are no error.
    pub(crate) async fn delete(&self, names: &[String]) -> Result<()> {
        /// S3 deletes this many with one request.
        const BATCH_LENGTH: usize = 1000;
        for names in names.chunks(BATCH_LENGTH) {
            let (store, names) = (self.clone(), names.to_vec());
            self.run_change(async move { store.delete_objects(&names).await }).await??;
        }
        Ok(())
    }

    /// Tries each of `names`, and returns the first error.
    async fn delete_objects(&self, names: &[String]) -> Result<()> {
        if self.url.get_scheme() == Scheme::File {
            let urls = self.join_names(names.iter().map(String::as_str))?;
            return self.access_location(move |location| location.delete_files(&urls)).await;
        }
        let paths = self.resolve_names(names.iter().map(String::as_str)).await?;
        let outcomes = self.backend.delete_stream(stream::iter(paths).map(Ok).boxed()).collect::<Vec<_>>().await;
        let mut errors = outcomes.into_iter().filter_map(Result::err);
        let error = errors.find(|error| !matches!(error, object_store::Error::NotFound { .. }));
        error.map_or(Ok(()), |error| Err(self.convert_error("delete files in", "", error)))
    }

    /// Deletes what interrupted writes have left in a `file://` directory, which `list` omits. No task may be writing.
    /// `is_own_name` gets the names that the writes would have created.
    pub(crate) async fn remove_partial_files(&self, is_own_name: impl Fn(&str) -> bool + Send + 'static) -> Result<()> {
        if self.url.get_scheme() != Scheme::File {
            return Ok(());
        }
        let url = self.url.clone();
        self.run_change(self.access_location(move |location| location.remove_partial_files(&url, is_own_name))).await?
    }

    /// `change` goes on if the caller is dropped, because the store may still carry out a request that was sent.
    async fn run_change<T: 'static>(&self, change: impl Future<Output = T> + 'static) -> Result<T> {
        let guard = self.lease.begin_change().await?;
        let task = tokio::task::spawn_local(async move { (change.await, guard).0 });
        task.await.map_err(Error::unavailable)
    }

    async fn resolve_name(&self, name: &str) -> Result<Path> {
        Ok(self.resolve_names([name].into_iter()).await?.remove(0))
    }

    fn join_names<'a>(&self, names: impl Iterator<Item = &'a str>) -> Result<Vec<StorageUrl>> {
        names.map(|name| self.url.join(name)).collect::<Result<_, _>>().map_err(Error::permanent)
    }

    async fn resolve_names(&self, names: impl Iterator<Item = &str>) -> Result<Vec<Path>> {
        let urls = self.join_names(names)?;
        let paths = urls.iter().map(|url| Path::parse(url.get_path()).map_err(Error::permanent)).collect();
        if self.url.get_scheme() == Scheme::File {
            self.access_location(move |location| urls.iter().try_for_each(|url| location.resolve_url(url).map(drop)))
                .await?;
        }
        paths
    }

    fn describe_meta(&self, name: &str, meta: &ObjectMeta) -> ObjectInfo {
        // The tag of a file has its inode number, which may differ between mounts. Azure quotes tags only in headers.
        let version = match meta.e_tag.as_ref().filter(|_| self.url.get_scheme() != Scheme::File) {
            Some(tag) => tag.trim_matches('"').to_owned(),
            None => meta.last_modified.timestamp_micros().to_string(),
        };
        ObjectInfo { name: name.to_owned(), byte_count: meta.size, version }
    }

    /// Returns a missing permission as the inner error.
    fn classify_error<T>(&self, verb: &str, name: &str, error: object_store::Error) -> Result<Result<T>> {
        let is_denied = matches!(error, object_store::Error::PermissionDenied { .. });
        let error = self.convert_error(verb, name, error);
        if is_denied { Ok(Err(error)) } else { Err(error) }
    }

    fn convert_error(&self, verb: &str, name: &str, error: object_store::Error) -> Error {
        use object_store::Error::{Generic, JoinError};
        let kind =
            if matches!(error, Generic { .. } | JoinError { .. }) { ErrorKind::Storage } else { ErrorKind::Permanent };
        let mut message = format!("cannot {verb} {}: {error}", self.describe_object(name));
        // The text of an HTTP error omits its cause, such as a timeout or a refused connection.
        let cause = std::iter::successors(Some(&error as &dyn std::error::Error), |error| error.source()).last();
        if let Some(cause) = cause.map(ToString::to_string).filter(|cause| !message.contains(cause)) {
            message = format!("{message}: {cause}");
        }
        Error::new(kind, message)
    }
}

#[cfg(test)]
mod tests;
