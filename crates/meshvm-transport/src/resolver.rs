//! Resolves host names so that a slow or failed name server delays only the first connection to each host.
//!
//! Every connection asks the system again, so a changed address is noticed at once. A lookup continues when its caller
//! times out, and serves the next attempt.

use std::collections::BTreeMap;
use std::io;
use std::net::{SocketAddr, ToSocketAddrs};
use std::sync::{Mutex, PoisonError};
use std::time::{Duration, Instant};

use tokio::sync::watch;
use tokio::time::timeout;

use crate::TransportError;

/// How long a lookup may take before the result of the previous one is used.
const REFRESH_TIMEOUT: Duration = Duration::from_millis(100);

/// By process id and address, because a forked process lacks the threads of its parent's lookups.
static LOOKUPS: Mutex<BTreeMap<(u32, String), Lookup>> = Mutex::new(BTreeMap::new());

#[derive(Clone)]
struct Lookup {
    started_at: Instant,
    result: watch::Receiver<Option<Result<Vec<SocketAddr>, TransportError>>>,
    previous_addresses: Option<Vec<SocketAddr>>,
}

/// Returns the unfinished lookup of `address`, or starts one.
fn start_lookup(address: &str) -> io::Result<Lookup> {
    let mut lookups = LOOKUPS.lock().unwrap_or_else(PoisonError::into_inner);
    let key = (std::process::id(), address.to_owned());
    let mut previous_addresses = None;
    if let Some(lookup) = lookups.get(&key) {
        let Some(result) = lookup.result.borrow().clone() else { return Ok(lookup.clone()) };
        previous_addresses = result.ok().or_else(|| lookup.previous_addresses.clone());
    }
    let ((sender, result), address) = (watch::channel(None), address.to_owned());
    // A runtime would wait for its blocking threads when it shuts down.
    std::thread::Builder::new().name("resolver".to_owned()).spawn(move || {
        sender.send_replace(Some(address.to_socket_addrs().map(Vec::from_iter).map_err(Into::into)));
    })?;
    let lookup = Lookup { started_at: Instant::now(), result, previous_addresses };
    lookups.insert(key, lookup.clone());
    Ok(lookup)
}

/// Resolves `address` (`HOST:PORT`). Only the system's resolver limits the time of the first call for a name.
pub async fn resolve_address(address: &str) -> Result<Vec<SocketAddr>, TransportError> {
    if let Ok(numeric_address) = address.parse() {
        return Ok(vec![numeric_address]);
    }
    let Lookup { started_at, mut result, previous_addresses } = start_lookup(address)?;
    let addresses = async {
        let result = result.wait_for(Option::is_some).await;
        result.ok().and_then(|result| result.clone()).unwrap_or(Err(TransportError::Closed))
    };
    let Some(previous_addresses) = previous_addresses else { return addresses.await };
    let result = timeout(REFRESH_TIMEOUT.saturating_sub(started_at.elapsed()), addresses).await;
    Ok(result.ok().and_then(Result::ok).unwrap_or(previous_addresses))
}
