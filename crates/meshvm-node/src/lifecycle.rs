//! Starts a node, restarts it if its disk is full or its data is damaged, and stops it.

use std::io;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr, ToSocketAddrs};
use std::path::PathBuf;
use std::sync::Arc;
use std::thread::{self, JoinHandle};
use std::time::Duration;

use meshvm_core::{FatalError, Supersession};
use meshvm_protocol::{
    FoundingConflict, NodeId, OLDEST_CLUSTER_VERSION, VersionError, choose_format_version, extract_host,
};
use meshvm_storage::{
    DataDirectory, DataDirectoryError, FaultAction, NodeMetadata, handle_store_faults, is_corruption,
    read_format_version, replace_file,
};
use tokio::net::TcpSocket;
use tokio::signal::unix::{SignalKind, signal};
use tokio::sync::{Notify, oneshot};

use crate::disk_meter::DiskMeter;
use crate::driver::Driver;
use crate::inbox::{Event, Inbox};
use crate::io_runtime::IoRuntime;
use crate::{NodeOptions, StopSignals, listener};

/// Keeps a service manager from restarting a replaced node until it meets a silence of its replacement.
const SUPERSEDED_FILE: &str = "superseded";
const FULL_DISK_RESTART_DELAY: Duration = Duration::from_secs(1);
const LISTEN_BACKLOG: u32 = 4096;
const HANDOVER_TIMEOUT: Duration = Duration::from_secs(3);
const HANDOVER_POLL_INTERVAL: Duration = Duration::from_millis(10);
/// What `/etc/hosts` may list for the host's own name. Debian uses the first.
const OWN_NAME_ADDRESSES: [IpAddr; 3] =
    [IpAddr::V4(Ipv4Addr::new(127, 0, 1, 1)), IpAddr::V4(Ipv4Addr::LOCALHOST), IpAddr::V6(Ipv6Addr::LOCALHOST)];

#[derive(Debug, thiserror::Error)]
pub enum NodeError {
    #[error("node {0} is not a member of the cluster")]
    UnknownNode(NodeId),
    #[error("{0} is not a loopback address, so listening on it requires credentials")]
    CredentialsRequired(SocketAddr),
    #[error("the credentials have no node certificate")]
    NodeCertificateRequired,
    #[error("cannot listen on {address}: {cause}")]
    Listen { address: String, cause: io::Error },
    #[error(transparent)]
    DataDirectory(DataDirectoryError),
    #[error("the node stopped after an I/O error: {0}")]
    Io(io::Error),
    #[error(
        "the node stopped because its disk is full: {0}; its data is intact, so free some space and start it again"
    )]
    DiskFull(io::Error),
    #[error("the node stopped and left its files unchanged, because an invariant is violated: {0}")]
    InvariantViolated(String),
    #[error("the node stopped because its data is damaged: {0}")]
    Damaged(String),
    #[error(
        "the node stopped because it is superseded: node {} has admitted another process with this node's id; if this \
         machine was replaced, delete its data directory, and otherwise stop the other process first", .0.peer
    )]
    Superseded(Supersession),
    #[error(
        "the node does not start because it is superseded; if this machine was replaced, delete its data directory, and \
         otherwise stop the other process and delete {0}"
    )]
    SupersededEarlier(PathBuf),
    #[error("the node stopped and kept its data, because {0}")]
    ForeignFounding(FoundingConflict),
    #[error("the node stopped and kept its data, because {0}")]
    Version(VersionError),
}

impl NodeError {
    /// Whether the data directory is marked as superseded, so that every later start fails until an operator acts.
    pub fn prevents_restart(&self) -> bool {
        matches!(self, Self::Superseded(Supersession { was_admitted: true, .. }) | Self::SupersededEarlier(_))
    }
}

impl From<DataDirectoryError> for NodeError {
    fn from(error: DataDirectoryError) -> Self {
        match error {
            DataDirectoryError::Io(error) => error.into(),
            error => Self::DataDirectory(error),
        }
    }
}

impl From<io::Error> for NodeError {
    fn from(error: io::Error) -> Self {
        match error.kind() {
            _ if is_corruption(&error) => Self::Damaged(error.to_string()),
            io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded => Self::DiskFull(error),
            _ => Self::Io(error),
        }
    }
}

impl From<FatalError> for NodeError {
    fn from(error: FatalError) -> Self {
        match error {
            FatalError::Io(error) => error.into(),
            FatalError::ViolatedInvariant(cause) => Self::InvariantViolated(cause),
            FatalError::Damaged(cause) => Self::Damaged(cause),
            FatalError::Superseded(supersession) => Self::Superseded(supersession),
            FatalError::ForeignFounding(conflict) => Self::ForeignFounding(conflict),
            FatalError::Version(error) => Self::Version(error),
        }
    }
}

/// Runs a node on the calling thread until SIGTERM, SIGINT or an error.
///
/// If a damaged store crashes the process, the process executes its command line again, and the node rebuilds its data.
pub fn run_node(options: NodeOptions, stop_signals: StopSignals) -> Result<(), NodeError> {
    handle_store_faults(FaultAction::Restart);
    run_until_stopped(&options, &StopSource::Signals(stop_signals))
}

enum StopSource {
    Signals(StopSignals),
    Handle(Arc<Notify>),
}

/// A node that runs on its own thread and ignores signals. Dropping the handle stops it.
pub struct NodeHandle {
    stop_request: Arc<Notify>,
    thread: Option<JoinHandle<Result<(), NodeError>>>,
}

impl NodeHandle {
    /// Returns at once. The node accepts connections when it has recovered.
    pub fn start(options: NodeOptions) -> Self {
        let stop_request = Arc::new(Notify::new());
        let stop_source = StopSource::Handle(stop_request.clone());
        let thread = thread::spawn(move || run_until_stopped(&options, &stop_source));
        Self { stop_request, thread: Some(thread) }
    }

    /// Waits until the node has released its port and its files, and returns its error, if it had one.
    pub fn stop(mut self) -> Result<(), NodeError> {
        self.stop_request.notify_one();
        let thread = self.thread.take().expect("only `stop` and `drop` take the thread");
        thread.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic))
    }
}

impl Drop for NodeHandle {
    fn drop(&mut self) {
        self.stop_request.notify_one();
        let _ = self.thread.take().map(JoinHandle::join);
    }
}

fn run_until_stopped(options: &NodeOptions, stop_source: &StopSource) -> Result<(), NodeError> {
    let own_address = &options.map.members.get(&options.node).ok_or(NodeError::UnknownNode(options.node))?.address;
    let address = options.resolve_listen_address(own_address)?;
    // `DataDirectory::open` reports or repairs a file that cannot be read.
    let stored_version = read_format_version(&options.data_directory).ok().flatten();
    let supported_versions = OLDEST_CLUSTER_VERSION..=options.config.installed_version;
    let format_version = choose_format_version(stored_version, supported_versions).map_err(NodeError::Version)?;
    let metadata = NodeMetadata { format_version, node: options.node, map: options.map.clone() };
    let directory = DataDirectory::open(&options.data_directory, metadata)?;

    let marker_path = options.data_directory.join(SUPERSEDED_FILE);
    if marker_path.exists() {
        return Err(NodeError::SupersededEarlier(marker_path));
    }
    let serve = || {
        let mut result = serve(options, &directory, address, stop_source);
        // Another program can take the space of a write that the node has admitted.
        while let (Err(NodeError::DiskFull(error)), StopSource::Signals(stop_signals)) = (&result, stop_source)
            && DiskMeter::new(options).is_full()
            && stop_signals.begin_restart()
        {
            tracing::error!("restarting, because the disk is full: {error}");
            DiskMeter::new(options).adjust_ballast();
            thread::sleep(FULL_DISK_RESTART_DELAY);
            result = serve(options, &directory, address, stop_source);
        }
        if result.as_ref().is_err_and(NodeError::prevents_restart) {
            replace_file(&options.data_directory, SUPERSEDED_FILE, "")?;
        }
        result
    };
    match serve() {
        // Only once: a disk that damages fresh data too needs an operator.
        Err(NodeError::Damaged(cause)) => {
            if let StopSource::Signals(stop_signals) = stop_source {
                if !stop_signals.begin_restart() {
                    return Err(NodeError::Damaged(cause));
                }
                handle_store_faults(FaultAction::Exit);
            }
            directory.quarantine(&cause)?;
            serve()
        }
        result => result,
    }
}

impl NodeOptions {
    /// Returns the address to bind for a member at `own_address`, unless the credentials do not permit it.
    pub fn resolve_listen_address(&self, own_address: &str) -> Result<SocketAddr, NodeError> {
        let address = self.listen_address.as_deref().unwrap_or(own_address);
        let resolved = address
            .to_socket_addrs()
            .and_then(|mut candidates| candidates.next().ok_or(io::ErrorKind::AddrNotAvailable.into()))
            .map_err(|cause| NodeError::Listen { address: address.to_owned(), cause })?;
        match &self.credentials {
            None if !resolved.ip().is_loopback() => Err(NodeError::CredentialsRequired(resolved)),
            Some(credentials) if !credentials.has_node_certificate() => Err(NodeError::NodeCertificateRequired),
            // Other hosts resolve the name to an address that this one cannot look up.
            Some(_)
                if self.listen_address.is_none()
                    && is_public_name(address)
                    && OWN_NAME_ADDRESSES.contains(&resolved.ip()) =>
            {
                let wildcard =
                    if resolved.is_ipv4() { Ipv4Addr::UNSPECIFIED.into() } else { Ipv6Addr::UNSPECIFIED.into() };
                Ok(SocketAddr::new(wildcard, resolved.port()))
            }
            _ => Ok(resolved),
        }
    }
}

/// Whether the host of `address` is neither numeric nor a name for loopback.
fn is_public_name(address: &str) -> bool {
    let host = extract_host(address);
    host.parse::<IpAddr>().is_err() && !host.split(['.', '-']).any(|label| label.eq_ignore_ascii_case("localhost"))
}

/// When this returns, the node's threads have ended and its log and store are closed.
fn serve(
    options: &NodeOptions,
    directory: &DataDirectory,
    address: SocketAddr,
    stop_source: &StopSource,
) -> Result<(), NodeError> {
    let runtime = IoRuntime::new(options.choose_offload_policy())?;
    let _runtime_guard = runtime.enter();
    let describe = |cause| NodeError::Listen { address: address.to_string(), cause };
    let socket = bind_socket(address).map_err(describe)?;

    let (inbox, mut events) = Inbox::new();
    let mut driver = Driver::recover(options, directory, &inbox)?;
    driver.publish_tokens();
    forward_stop_request(stop_source, inbox.clone())?;
    // Until here connections were refused, so that clients and peers turned to other replicas without a timeout.
    let listener = socket.listen(LISTEN_BACKLOG).map_err(describe)?;
    let report_fallback = |error| tracing::info!("local connections use TCP, because a Unix socket failed: {error}");
    let local_listener = (options.credentials.is_none() && !options.is_tcp_only)
        .then(|| listener.local_addr().and_then(meshvm_transport::listen_locally).map_err(report_fallback).ok())
        .flatten();
    tokio::spawn(listener::accept_connections(listener, local_listener, options.clone(), inbox, driver.metrics()));
    tracing::info!("node {} of cluster {} listens on {address}", options.node, options.map.cluster_id);
    driver.run(&runtime, &mut events)
}

fn bind_socket(address: SocketAddr) -> io::Result<TcpSocket> {
    let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    socket.set_reuseaddr(true)?;
    socket.bind(address)?;
    Ok(socket)
}

async fn hand_over_leaderships(inbox: &Inbox) {
    loop {
        let (answer, is_complete) = oneshot::channel();
        inbox.push(Event::HandOver(answer));
        if is_complete.await.unwrap_or(true) {
            return;
        }
        tokio::time::sleep(HANDOVER_POLL_INTERVAL).await;
    }
}

fn forward_stop_request(stop_source: &StopSource, inbox: Inbox) -> io::Result<()> {
    let stop_signals = match stop_source {
        StopSource::Signals(stop_signals) => stop_signals,
        StopSource::Handle(stop_request) => {
            let stop_request = stop_request.clone();
            tokio::spawn(async move {
                stop_request.notified().await;
                // A restart after damage must see the request too.
                stop_request.notify_one();
                inbox.push(Event::Stop);
            });
            return Ok(());
        }
    };
    for kind in [SignalKind::terminate(), SignalKind::interrupt()] {
        let (mut signals, inbox) = (signal(kind)?, inbox.clone());
        tokio::spawn(async move {
            signals.recv().await;
            if tokio::time::timeout(HANDOVER_TIMEOUT, hand_over_leaderships(&inbox)).await.is_err() {
                tracing::warn!("stopping as a leader, because the handover took more than {HANDOVER_TIMEOUT:?}");
            }
            inbox.push(Event::Stop);
        });
    }
    stop_signals.finish_start();
    Ok(())
}
