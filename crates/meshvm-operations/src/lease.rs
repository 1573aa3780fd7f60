//! The permission of a coordinator or of a generation of tasks to change files.
//!
//! Object storage checks no fencing token. So a worker begins a change only within `LEASE_DURATION` after the metadata
//! shard has confirmed its work, and a coordinator waits for `SILENCE_TIMEOUT` before it disregards a silent node.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use tokio::sync::{Notify, OwnedRwLockReadGuard, RwLock};
use tokio::time::Instant;

use crate::error::{Error, Result};

const LEASE_DURATION: Duration = Duration::from_secs(6);
/// Includes the time for a request that has begun within the lease.
pub(crate) const SILENCE_TIMEOUT: Duration = Duration::from_secs(10);

/// Each change in flight has a read lock. All leases of one operation on a node share it.
pub(crate) type ChangeLock = std::sync::Arc<RwLock<()>>;

#[derive(Clone, Copy)]
enum State {
    ValidUntil(Instant),
    Revoked { discards_files: bool },
}

pub(crate) struct Lease {
    state: Cell<State>,
    changes: Notify,
    change_lock: ChangeLock,
}

impl Lease {
    /// The lease is not valid until its first renewal.
    pub(crate) fn new(change_lock: ChangeLock) -> Rc<Self> {
        Rc::new(Self { state: Cell::new(State::ValidUntil(Instant::now())), changes: Notify::new(), change_lock })
    }

    /// `request_time` is when the request that confirms the lease was first sent.
    pub(crate) fn renew(&self, request_time: Instant) {
        if let State::ValidUntil(_) = self.state.get() {
            self.set_state(State::ValidUntil(request_time + LEASE_DURATION));
        }
    }

    pub(crate) fn revoke(&self, discards_files: bool) {
        self.set_state(State::Revoked { discards_files });
    }

    fn set_state(&self, state: State) {
        self.state.set(state);
        self.changes.notify_waiters();
    }

    /// Waits while the lease has expired. After a revocation, the error says whether staged files are obsolete.
    pub(crate) async fn wait_until_valid(&self) -> Result<(), bool> {
        loop {
            match self.state.get() {
                State::ValidUntil(end) if Instant::now() < end => return Ok(()),
                State::ValidUntil(_) => self.changes.notified().await,
                State::Revoked { discards_files } => return Err(discards_files),
            }
        }
    }

    pub(crate) async fn wait_until_revoked(&self) -> Error {
        while let State::ValidUntil(_) = self.state.get() {
            self.changes.notified().await;
        }
        create_revocation_error()
    }

    /// Returns the guard to hold until a change of the store has ended.
    pub(crate) async fn begin_change(&self) -> Result<OwnedRwLockReadGuard<()>> {
        let guard = self.change_lock.clone().read_owned().await;
        self.wait_until_valid().await.map_err(|_| create_revocation_error())?;
        Ok(guard)
    }
}

/// Revokes a coordinator's lease when it is dropped. A change that outlasts the coordinator would otherwise wait for a renewal
/// for ever, and hold its lock.
pub(crate) struct RevocationGuard(pub Rc<Lease>);

impl Drop for RevocationGuard {
    fn drop(&mut self) {
        self.0.revoke(false);
    }
}

fn create_revocation_error() -> Error {
    Error::unavailable("the operation has stopped this work")
}
