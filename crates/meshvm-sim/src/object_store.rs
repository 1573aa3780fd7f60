//! The object storage that all simulated nodes share: one bucket in memory, whose requests are slow and can fail.

use std::fmt;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use futures::stream::BoxStream;
use futures::{FutureExt, StreamExt, TryFutureExt, TryStreamExt};
use meshvm_operations::StoreProvider;
use meshvm_protocol::StorageUrl;
use object_store::memory::InMemory;
use object_store::path::Path;
use object_store::{
    CopyOptions, Error, GetOptions, GetResult, ListResult, MultipartUpload, ObjectMeta, ObjectStore, ObjectStoreExt,
    PutMultipartOptions, PutOptions, PutPayload, PutResult, Result,
};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

const LATENCY_MAX: Duration = Duration::from_millis(10);
/// Within the margin that a coordinator allows for a request which has begun under a lease.
const STALL_DURATION_MAX: Duration = Duration::from_secs(2);
const STALL_PROBABILITY: f64 = 0.03;
/// Stands for a request whose repetitions by the library have all failed. Half of those have taken effect.
const FAILURE_PROBABILITY: f64 = 0.02;
/// The part of the message of an operation that such failures have ended.
pub(crate) const INJECTED_FAILURE: &str = "an injected failure";

#[derive(Debug)]
struct Faults {
    random: SmallRng,
    is_enabled: bool,
}

#[derive(Clone, Debug)]
pub(crate) struct SimulatedStore {
    objects: Arc<InMemory>,
    faults: Arc<Mutex<Faults>>,
}

impl SimulatedStore {
    pub(crate) fn new(seed: u64, has_faults: bool) -> Self {
        let faults = Faults { random: SmallRng::seed_from_u64(seed), is_enabled: has_faults };
        Self { objects: Arc::default(), faults: Arc::new(Mutex::new(faults)) }
    }

    pub(crate) fn heal_faults(&self) {
        self.faults.lock().unwrap().is_enabled = false;
    }

    /// Returns the names and contents of the objects in the directory `url`, at once and without faults.
    pub(crate) fn read_directory(&self, url: &StorageUrl) -> Vec<(String, Bytes)> {
        let read_object = async |meta: ObjectMeta| {
            let content = self.objects.get(&meta.location).await?.bytes().await?;
            Ok((meta.location.as_ref()[url.get_path().len() + 1..].to_owned(), content))
        };
        let objects = self.objects.list(Some(&url.get_path().into())).and_then(read_object).try_collect();
        objects.now_or_never().expect("memory does not wait").expect("a listed object exists")
    }

    /// Stores an object at once and without faults.
    pub(crate) fn write_object(&self, url: &StorageUrl, content: Bytes) {
        let outcome = self.objects.put(&url.get_path().into(), content.into()).now_or_never();
        outcome.expect("memory does not wait").expect("a write to memory succeeds");
    }

    pub(crate) fn delete_object(&self, url: &StorageUrl) {
        let outcome = self.objects.delete(&url.get_path().into()).now_or_never();
        outcome.expect("memory does not wait").expect("a deletion in memory succeeds");
    }

    /// If the worker is killed meanwhile, `request` may or may not have taken effect.
    async fn perform_request<T>(&self, request: impl Future<Output = Result<T>>) -> Result<T> {
        let ([request_delay, response_delay], [loses_request, loses_response]) = {
            let Faults { random, is_enabled } = &mut *self.faults.lock().unwrap();
            let delays = [(); 2].map(|()| {
                let is_stalled = *is_enabled && random.random_bool(STALL_PROBABILITY);
                if is_stalled { STALL_DURATION_MAX } else { LATENCY_MAX }.mul_f64(random.random())
            });
            (delays, [(); 2].map(|()| *is_enabled && random.random_bool(FAILURE_PROBABILITY / 2.0)))
        };
        let create_failure = || Error::Generic { store: "simulated", source: INJECTED_FAILURE.into() };
        tokio::time::sleep(request_delay).await;
        let outcome = if loses_request { Err(create_failure()) } else { request.await };
        tokio::time::sleep(response_delay).await;
        if loses_response { Err(create_failure()) } else { outcome }
    }
}

impl fmt::Display for SimulatedStore {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("SimulatedStore")
    }
}

impl StoreProvider for SimulatedStore {
    fn open_bucket(&self, _: &StorageUrl) -> Result<Arc<dyn ObjectStore>, String> {
        Ok(Arc::new(self.clone()))
    }
}

#[async_trait]
impl ObjectStore for SimulatedStore {
    async fn put_opts(&self, location: &Path, payload: PutPayload, options: PutOptions) -> Result<PutResult> {
        self.perform_request(self.objects.put_opts(location, payload, options)).await
    }

    async fn put_multipart_opts(&self, _: &Path, _: PutMultipartOptions) -> Result<Box<dyn MultipartUpload>> {
        Err(Error::NotSupported { source: "a failed node would leave the parts of its upload".into() })
    }

    async fn get_opts(&self, location: &Path, options: GetOptions) -> Result<GetResult> {
        self.perform_request(self.objects.get_opts(location, options)).await
    }

    fn delete_stream(&self, locations: BoxStream<'static, Result<Path>>) -> BoxStream<'static, Result<Path>> {
        let store = self.clone();
        let deletions = async move {
            let delete_objects = async { store.objects.delete_stream(locations).try_collect::<Vec<_>>().await };
            store.perform_request(delete_objects).await
        };
        deletions.map_ok(|paths| futures::stream::iter(paths).map(Ok)).try_flatten_stream().boxed()
    }

    fn list(&self, prefix: Option<&Path>) -> BoxStream<'static, Result<ObjectMeta>> {
        let (store, prefix) = (self.clone(), prefix.cloned());
        let listing = async move { store.perform_request(async { Ok(store.objects.list(prefix.as_ref())) }).await };
        listing.try_flatten_stream().boxed()
    }

    async fn list_with_delimiter(&self, prefix: Option<&Path>) -> Result<ListResult> {
        self.perform_request(self.objects.list_with_delimiter(prefix)).await
    }

    async fn copy_opts(&self, from: &Path, to: &Path, options: CopyOptions) -> Result<()> {
        self.perform_request(self.objects.copy_opts(from, to, options)).await
    }
}
