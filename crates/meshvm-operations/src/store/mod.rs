//! The objects below an operation's URL.

mod directory;
mod inputs;
mod providers;

use std::ops::Range;
use std::rc::Rc;
use std::sync::Arc;

use bytes::Bytes;
use futures_util::{StreamExt, TryStreamExt, stream};
use meshvm_protocol::{ErrorKind, Scheme, StorageUrl};
use object_store::path::Path;
use object_store::{GetOptions, ObjectMeta, ObjectStore, ObjectStoreExt};
use serde::{Deserialize, Serialize};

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
        Ok(Self { backend, url, location, lease })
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
        let mut objects = listing.map_err(|error| self.convert_error("list", prefix, error))?;
        objects.sort_by(|left, right| left.name.cmp(&right.name));
        self.resolve_names(objects.iter().map(|object| &object.name[..])).await?;
        Ok(objects)
    }

    pub(crate) async fn find(&self, name: &str) -> Result<Option<ObjectInfo>> {
        let path = self.resolve_name(name).await?;
        // The root of a bucket is no object.
        if path.as_ref().is_empty() {
            return Ok(None);
        }
        match self.backend.head(&path).await {
            Ok(meta) => Ok(Some(self.describe_meta(name, &meta))),
            Err(object_store::Error::NotFound { .. }) => Ok(None),
            Err(error) => Err(self.convert_error("read", name, error)),
        }
    }

    pub(crate) async fn read(&self, name: &str) -> Result<Bytes> {
        let path = self.resolve_name(name).await?;
        let content = async { self.backend.get(&path).await?.bytes().await };
        content.await.map_err(|error| self.convert_error("read", name, error))
    }

    /// Fails if `object` has changed. `range` must be within it.
    pub(crate) async fn read_range(&self, object: &ObjectInfo, range: Range<u64>) -> Result<Bytes> {
        if range.is_empty() {
            return Ok(Bytes::new());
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
            _ => Err(Error::permanent(format!("{} has changed during the operation", self.describe_object(name)))),
        }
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
        let (path, backend, lease) = (self.resolve_name(name).await?, self.backend.clone(), self.lease.clone());
        let change = async move {
            let outcome = backend.put(&path, content.into()).await;
            if is_staged && lease.wait_until_valid().await == Err(true) {
                backend.delete(&path).await?;
            }
            outcome.map(drop)
        };
        self.run_change(change).await?.map_err(|error| self.convert_error("write", name, error))
    }

    /// Objects that do not exist are no error.
    pub(crate) async fn delete(&self, names: &[String]) -> Result<()> {
        /// S3 deletes this many with one request.
        const BATCH_LENGTH: usize = 1000;
        for names in names.chunks(BATCH_LENGTH) {
            let paths = self.resolve_names(names.iter().map(String::as_str)).await?;
            let outcomes = self.backend.delete_stream(stream::iter(paths).map(Ok).boxed()).collect::<Vec<_>>();
            let mut errors = self.run_change(outcomes).await?.into_iter().filter_map(Result::err);
            if let Some(error) = errors.find(|error| !matches!(error, object_store::Error::NotFound { .. })) {
                return Err(self.convert_error("delete files in", "", error));
            }
        }
        Ok(())
    }

    /// Deletes what interrupted writes have left in a `file://` directory, which `list` omits. No task may be writing.
    /// `is_own_name` gets file names without their directories.
    pub(crate) async fn remove_partial_files(&self, is_own_name: fn(&str) -> bool) -> Result<()> {
        if self.url.get_scheme() != Scheme::File {
            return Ok(());
        }
        let (_, url) = (self.resolve_name("").await?, self.url.clone());
        self.run_change(run_blocking(move || directory::remove_partial_files(&url, is_own_name))).await?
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

    async fn resolve_names(&self, names: impl Iterator<Item = &str>) -> Result<Vec<Path>> {
        let urls: Vec<_> = names.map(|name| self.url.join(name)).collect::<Result<_, _>>().map_err(Error::permanent)?;
        let paths = urls.iter().map(|url| Path::parse(url.get_path()).map_err(Error::permanent)).collect();
        if self.url.get_scheme() == Scheme::File {
            let location = self.location.clone();
            run_blocking(move || directory::check_links(&location, &urls)).await?;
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
