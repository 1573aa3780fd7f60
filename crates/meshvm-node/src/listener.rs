//! Accepts connections on the node's one port and its Unix socket.
//!
//! Handshakes, clients and HTTP connections each have a share of the file descriptors, and together half of them. Peers
//! need no share. HTTP has its own because its handlers are clients, and so must not wait for their own callers.

use std::io;
use std::os::fd::AsRawFd;
use std::sync::Arc;
use std::time::Duration;

use meshvm_transport::{Accepted, PeerHello, Role, ServerIdentity, TransportError, accept, accept_local};
use rustix::process::{Resource, getrlimit};
use tokio::net::{TcpListener, TcpStream, UnixListener, UnixStream};

use crate::NodeOptions;
use crate::clients::ClientServer;
use crate::connection_slots::{ConnectionSlots, Slot};
use crate::http::HttpServer;
use crate::inbox::{Event, Inbox};
use crate::metrics::Metrics;
use crate::peers::LANE_COUNT;

const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);
/// One in this many of the permitted file descriptors is kept for files and outgoing connections.
const RESERVED_DESCRIPTOR_DIVISOR: u64 = 4;
/// The descriptors of the node's store, log and runtimes, which are subtracted before the shares are computed. With a
/// low limit, connections within their share would otherwise get reserved descriptors, and be closed.
const FIXED_DESCRIPTOR_COUNT: u64 = 32;
/// For clients, and again for HTTP.
const CLIENT_DESCRIPTOR_DIVISOR: u64 = 5;
const HANDSHAKE_DESCRIPTOR_DIVISOR: u64 = 10;
/// How long a connection keeps its descriptor although others wait.
const CLIENT_AGE_MIN: Duration = Duration::from_millis(250);
const HANDSHAKE_AGE_MIN: Duration = Duration::from_secs(1);

enum Socket {
    Tcp(TcpStream),
    Local(UnixStream),
}

impl Socket {
    /// Fails if the socket has taken a reserved descriptor, because a node that cannot open its next log segment stops.
    /// The system assigns the lowest free descriptor, so all lower ones are in use.
    fn check_descriptor(&self, descriptor_limit: u64) -> io::Result<()> {
        let descriptor = match self {
            Self::Tcp(socket) => socket.as_raw_fd(),
            Self::Local(socket) => socket.as_raw_fd(),
        };
        if descriptor as u64 >= descriptor_limit - descriptor_limit / RESERVED_DESCRIPTOR_DIVISOR {
            return Err(io::Error::other(format!("{descriptor} files are open, and the limit is {descriptor_limit}")));
        }
        Ok(())
    }
}

struct Server {
    identity: ServerIdentity,
    inbox: Inbox,
    clients: ClientServer,
    http: HttpServer,
    client_slots: Arc<ConnectionSlots>,
    http_slots: Arc<ConnectionSlots>,
}

pub(crate) async fn accept_connections(
    listener: TcpListener,
    local_listener: Option<UnixListener>,
    options: NodeOptions,
    inbox: Inbox,
    metrics: Arc<Metrics>,
) {
    let descriptor_limit = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX);
    let available_count = descriptor_limit.saturating_sub(FIXED_DESCRIPTOR_COUNT);
    let client_count = (available_count / CLIENT_DESCRIPTOR_DIVISOR) as usize;
    let handshake_slots =
        ConnectionSlots::new((available_count / HANDSHAKE_DESCRIPTOR_DIVISOR) as usize, HANDSHAKE_AGE_MIN);
    let server = Arc::new(Server {
        client_slots: ConnectionSlots::new(client_count, CLIENT_AGE_MIN),
        http_slots: ConnectionSlots::new(client_count, CLIENT_AGE_MIN),
        http: HttpServer::new(
            options.http_router.unwrap_or_default(),
            options.config.memory_budget_bytes,
            client_count,
        ),
        clients: ClientServer::new(options.config.memory_budget_bytes, inbox.clone(), metrics),
        identity: ServerIdentity {
            cluster_id: options.map.cluster_id,
            node: options.node,
            credentials: options.credentials,
        },
        inbox,
    });
    loop {
        let accepted = tokio::select! {
            result = listener.accept() => result.map(|(socket, address)| (Socket::Tcp(socket), address.to_string())),
            Some(result) = async { Some(local_listener.as_ref()?.accept().await) } => {
                result.map(|(socket, _)| (Socket::Local(socket), "a local process".to_owned()))
            }
        };
        match accepted.and_then(|accepted| accepted.0.check_descriptor(descriptor_limit).map(|()| accepted)) {
            Ok((socket, address)) => {
                let (server, handshake_slot) = (server.clone(), handshake_slots.acquire_slot().await);
                tokio::spawn(async move {
                    match server.serve_connection(socket, handshake_slot).await {
                        Err(error) if error.is_protocol_violation() => {
                            tracing::warn!("closed the connection from {address}: {error}");
                        }
                        Err(error) => tracing::debug!("the connection from {address} ended: {error}"),
                        Ok(()) => {}
                    }
                });
            }
            Err(error) => {
                tracing::warn!("cannot accept a connection: {error}");
                tokio::time::sleep(ACCEPT_RETRY_DELAY).await;
            }
        }
    }
}

impl Server {
    // The futures are boxed so that the task of a peer's connection, of which there are thousands, stays small.
    async fn serve_connection(&self, socket: Socket, handshake_slot: Slot) -> Result<(), TransportError> {
        let accepted = match socket {
            Socket::Tcp(socket) => {
                run_until_eviction(&handshake_slot, Box::pin(accept(socket, &self.identity))).await??
            }
            Socket::Local(socket) => {
                run_until_eviction(&handshake_slot, Box::pin(accept_local(socket, &self.identity))).await??
            }
        };
        match accepted {
            // The handshake has checked the cluster id. A sender that has joined may not be in this node's map yet.
            Accepted::Frames(Role::Peer(hello @ PeerHello { source, lane, .. }), reader, writer, _) => {
                if source == self.identity.node || usize::from(lane) >= LANE_COUNT {
                    return Err(TransportError::Refused(format!(
                        "node {source} on lane {lane} is not a peer of this node"
                    )));
                }
                self.inbox.push(Event::PeerConnected(hello, Box::new((reader, writer))));
                Ok(())
            }
            Accepted::Frames(Role::Client, reader, writer, session) => {
                let slot = exchange_slot(handshake_slot, &self.client_slots).await?;
                Box::pin(self.clients.serve(reader, writer, session.as_deref(), &slot)).await
            }
            Accepted::Http(stream) => {
                let slot = exchange_slot(handshake_slot, &self.http_slots).await?;
                Box::pin(self.http.serve(stream, slot)).await
            }
        }
    }
}

async fn exchange_slot(handshake_slot: Slot, slots: &Arc<ConnectionSlots>) -> io::Result<Slot> {
    run_until_eviction(&handshake_slot, Box::pin(slots.acquire_slot())).await
}

async fn run_until_eviction<T>(slot: &Slot, future: impl Future<Output = T>) -> io::Result<T> {
    tokio::select! {
        biased;
        output = future => Ok(output),
        () = slot.wait_for_eviction() => Err(io::Error::other("a new connection needs its file descriptor")),
    }
}
