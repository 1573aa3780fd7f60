//! What the coordinators and tasks of a node share, and what each has of its operation.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;
use std::sync::{Arc, Weak};
use std::time::Duration;

use meshvm_client::{Client, ClientOptions};
use meshvm_protocol::{CUT_TIMEOUT_MAX, NodeId, Operation};
use serde::de::DeserializeOwned;
use tokio::sync::{OnceCell, RwLock};

use crate::error::{Error, Result};
use crate::lease::{ChangeLock, Lease};
use crate::local_node::LocalNode;
use crate::store::{Store, StoreProvider};

/// The delay before work that has failed is repeated.
pub(crate) const RETRY_DELAY: Duration = Duration::from_millis(500);
/// How often work may fail with `ErrorKind::Storage`.
pub(crate) const STORAGE_ATTEMPT_COUNT: u32 = 3;
/// Tasks get this part of the node's memory budget.
const MEMORY_DIVISOR: usize = 8;

#[derive(Clone)]
pub struct WorkerOptions {
    pub node: NodeId,
    /// That of the node.
    pub address: String,
    pub client_options: ClientOptions,
    /// For all tasks together.
    pub memory_bytes: usize,
    pub stores: Arc<dyn StoreProvider>,
}

impl WorkerOptions {
    pub fn new(
        node: NodeId,
        address: String,
        client_options: ClientOptions,
        memory_budget_bytes: usize,
        stores: Arc<dyn StoreProvider>,
    ) -> Self {
        // A cut must outlast the failover of its coordinator.
        let client_options = ClientOptions { cut_timeout: CUT_TIMEOUT_MAX, ..client_options };
        Self { node, address, client_options, memory_bytes: memory_budget_bytes / MEMORY_DIVISOR, stores }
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
        OperationContext { operation, client, node: self.node.clone(), memory_bytes: self.options.memory_bytes, store }
    }
}

pub(crate) struct OperationContext {
    /// As it was when this context was created.
    pub operation: Operation,
    pub client: Client,
    pub node: LocalNode,
    /// For all tasks of this node together.
    pub memory_bytes: usize,
    store: Result<Store>,
}

impl OperationContext {
    pub(crate) fn parse_plan<P: DeserializeOwned>(&self) -> Result<P> {
        let plan = serde_json::from_str(&self.operation.definition.plan);
        plan.map_err(|error| Error::permanent(format!("the plan of the operation is invalid: {error}")))
    }

    pub(crate) fn get_store(&self) -> Result<&Store> {
        self.store.as_ref().map_err(Clone::clone)
    }
}
