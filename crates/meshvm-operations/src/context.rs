//! What the coordinators and tasks of a node share, and what each has of its operation.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::path::PathBuf;
use std::rc::Rc;
use std::sync::{Arc, Weak};
use std::time::Duration;

use meshvm_client::{Client, ClientOptions, ScratchDirectory};
use meshvm_protocol::{CUT_TIMEOUT_MAX, GenerationId, INSTALLED_FILE_BYTES, NodeId, Operation};
use meshvm_sorted_files::Options;
use serde::de::DeserializeOwned;
use tokio::sync::{OnceCell, RwLock};

use crate::error::{Error, Result};
use crate::lease::{ChangeLock, Lease};
use crate::local_node::LocalNode;
use crate::scratch::Staging;
use crate::store::{Store, StoreProvider};

/// The delay before work that has failed is repeated.
pub(crate) const RETRY_DELAY: Duration = Duration::from_millis(500);
/// How often work may fail with `ErrorKind::Storage`.
pub(crate) const STORAGE_ATTEMPT_COUNT: u32 = 3;
/// Tasks get this part of the node's memory budget.
const MEMORY_DIVISOR: usize = 8;

/// The sizes of an import's buffers and parts. No result depends on them.
#[derive(Clone, Copy, Debug)]
pub struct ImportSizes {
    /// The input of a task that parses.
    pub split_bytes_min: u64,
    /// The part of an object that is copied to a temporary file at a time.
    pub piece_bytes: u64,
    /// For the parsed rows of all shards.
    pub stage_buffer_bytes: usize,
    /// The staged rows that one request reads.
    pub page_bytes: u32,
    pub sort_buffer_bytes: usize,
    /// A shard with fewer bytes of rows gets them as records instead of a file.
    pub installed_bytes_min: u64,
    pub file_bytes: usize,
    pub file_block_bytes: usize,
}

impl ImportSizes {
    /// For the files of an installation.
    pub(crate) fn get_file_options(&self) -> Options {
        let (file_bytes, defaults) = (self.file_bytes, Options::default());
        let sample_bytes = defaults.sample_bytes.min(file_bytes);
        Options { file_bytes, block_bytes: self.file_block_bytes, sample_bytes, ..defaults }
    }

    pub fn new(memory_bytes: usize) -> Self {
        let memory_bytes = memory_bytes.min(64 << 20);
        Self {
            split_bytes_min: 1 << 20,
            piece_bytes: 64 << 20,
            stage_buffer_bytes: memory_bytes / 2,
            page_bytes: (memory_bytes / 256) as u32,
            sort_buffer_bytes: memory_bytes / 4,
            installed_bytes_min: 256 << 10,
            file_bytes: INSTALLED_FILE_BYTES.min(memory_bytes / 16),
            file_block_bytes: meshvm_sorted_files::Options::default().block_bytes,
        }
    }
}

#[derive(Clone)]
pub struct WorkerOptions {
    pub node: NodeId,
    /// That of the node.
    pub address: String,
    pub client_options: ClientOptions,
    /// For all tasks together.
    pub memory_bytes: usize,
    pub stores: Arc<dyn StoreProvider>,
    /// For temporary files.
    pub scratch_directory: ScratchDirectory,
    pub import_sizes: ImportSizes,
    /// For the notes of `upload_notes`. It must outlast the process.
    pub upload_note_directory: Option<PathBuf>,
}

impl WorkerOptions {
    pub fn new(
        node: NodeId,
        address: String,
        client_options: ClientOptions,
        memory_budget_bytes: usize,
        stores: Arc<dyn StoreProvider>,
        scratch_directory: ScratchDirectory,
    ) -> Self {
        // A cut must outlast the failover of its coordinator.
        let client_options = ClientOptions { cut_timeout: CUT_TIMEOUT_MAX, ..client_options };
        let memory_bytes = memory_budget_bytes / MEMORY_DIVISOR;
        let import_sizes = ImportSizes::new(memory_bytes);
        Self {
            node,
            address,
            client_options,
            memory_bytes,
            stores,
            scratch_directory,
            import_sizes,
            upload_note_directory: None,
        }
    }
}

pub(crate) struct WorkerContext {
    pub options: WorkerOptions,
    pub node: LocalNode,
    client: OnceCell<Client>,
    change_locks: RefCell<BTreeMap<String, Weak<RwLock<()>>>>,
}

impl WorkerContext {
    pub(crate) fn new(options: WorkerOptions, node: LocalNode) -> Self {
        Self { options, node, client: OnceCell::new(), change_locks: RefCell::default() }
    }

    pub(crate) async fn get_client(&self) -> Result<Client> {
        let WorkerOptions { address, client_options, .. } = &self.options;
        let connect = || Client::connect(std::slice::from_ref(address), client_options.clone());
        Ok(self.client.get_or_try_init(connect).await.map_err(Error::unavailable)?.follow_catalog())
    }

    pub(crate) fn get_change_lock(&self, operation_id: &str) -> ChangeLock {
        let locks = &mut *self.change_locks.borrow_mut();
        locks.retain(|_, lock| lock.strong_count() > 0);
        let lock = locks.get(operation_id).and_then(Weak::upgrade).unwrap_or_default();
        locks.insert(operation_id.to_owned(), Arc::downgrade(&lock));
        lock
    }

    pub(crate) fn open_operation(&self, operation: Operation, client: Client, lease: Rc<Lease>) -> OperationContext {
        let store = match operation.definition.url.clone().zip(operation.location.clone()) {
            Some((url, location)) => Store::open(&*self.options.stores, url, location, lease),
            None => Err(Error::permanent(format!("operation {:?} has no URL", operation.id))),
        };
        OperationContext {
            operation,
            client,
            node: self.node.clone(),
            memory_bytes: self.options.memory_bytes,
            scratch_directory: self.options.scratch_directory.clone(),
            import_sizes: self.options.import_sizes,
            upload_note_directory: self.options.upload_note_directory.clone(),
            staging: Staging::default(),
            store,
        }
    }
}

pub(crate) struct OperationContext {
    /// As it was when this context was created.
    pub operation: Operation,
    pub client: Client,
    pub node: LocalNode,
    /// For all tasks of this node together.
    pub memory_bytes: usize,
    pub scratch_directory: ScratchDirectory,
    pub import_sizes: ImportSizes,
    pub upload_note_directory: Option<PathBuf>,
    /// The tasks of one generation share it, and it ends with them.
    pub staging: Staging,
    store: Result<Store>,
}

impl OperationContext {
    pub(crate) fn get_generation_id(&self) -> GenerationId {
        let Operation { id, nonce, task_generation, .. } = &self.operation;
        GenerationId { operation_id: id.clone(), nonce: *nonce, generation: *task_generation }
    }

    pub(crate) fn parse_plan<P: DeserializeOwned>(&self) -> Result<P> {
        let plan = serde_json::from_str(&self.operation.definition.plan);
        plan.map_err(|error| Error::permanent(format!("the plan of the operation is invalid: {error}")))
    }

    pub(crate) fn get_store(&self) -> Result<&Store> {
        self.store.as_ref().map_err(Clone::clone)
    }
}
