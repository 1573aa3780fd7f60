//! Accepts connections on the node's one port and its Unix socket.

use std::io;
use std::os::fd::AsRawFd;
use std::sync::Arc;
use std::time::Duration;

use meshvm_transport::{Accepted, PeerHello, Role, ServerIdentity, TransportError, accept, accept_local};
use rustix::process::{Resource, getrlimit};
use tokio::net::{TcpListener, TcpStream, UnixListener, UnixStream};

use crate::NodeOptions;
use crate::clients::ClientServer;
use crate::http::serve_http;
use crate::inbox::{Event, Inbox};
use crate::io_runtime::Spawner;
use crate::metrics::Metrics;
use crate::peers::LANE_COUNT;

const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);
/// One in this many of the permitted file descriptors is kept for files and outgoing connections.
const RESERVED_DESCRIPTOR_DIVISOR: u64 = 4;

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
    http_router: axum::Router,
}

pub(crate) async fn accept_connections(
    listener: TcpListener,
    local_listener: Option<UnixListener>,
    options: NodeOptions,
    inbox: Inbox,
    metrics: Arc<Metrics>,
    spawner: Arc<Spawner>,
) {
    let server = Arc::new(Server {
        http_router: options.http_router.unwrap_or_default(),
        clients: ClientServer::new(options.config.memory_budget_bytes, inbox.clone(), metrics),
        identity: ServerIdentity {
            cluster_id: options.map.cluster_id,
            node: options.node,
            credentials: options.credentials,
        },
        inbox,
    });
    let descriptor_limit = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX);
    loop {
        let accepted = tokio::select! {
            result = listener.accept() => result.map(|(socket, address)| (Socket::Tcp(socket), address.to_string())),
            Some(result) = async { Some(local_listener.as_ref()?.accept().await) } => {
                result.map(|(socket, _)| (Socket::Local(socket), "a local process".to_owned()))
            }
        };
        match accepted.and_then(|accepted| accepted.0.check_descriptor(descriptor_limit).map(|()| accepted)) {
            Ok((socket, address)) => {
                let server = server.clone();
                spawner.spawn(async move {
                    match server.serve_connection(socket).await {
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
    async fn serve_connection(&self, socket: Socket) -> Result<(), TransportError> {
        let accepted = match socket {
            Socket::Tcp(socket) => Box::pin(accept(socket, &self.identity)).await?,
            Socket::Local(socket) => Box::pin(accept_local(socket, &self.identity)).await?,
        };
        match accepted {
            // The handshake has checked the cluster id. A sender that has joined may not be in this node's map yet.
            Accepted::Frames(Role::Peer(hello @ PeerHello { source, lane, .. }), reader, writer) => {
                if source == self.identity.node || usize::from(lane) >= LANE_COUNT {
                    return Err(TransportError::Refused(format!(
                        "node {source} on lane {lane} is not a peer of this node"
                    )));
                }
                self.inbox.push(Event::PeerConnected(hello, Box::new((reader, writer))));
                Ok(())
            }
            Accepted::Frames(Role::Client, reader, writer) => Box::pin(self.clients.serve(reader, writer)).await,
            Accepted::Http(stream) => Box::pin(serve_http(self.http_router.clone(), stream)).await,
        }
    }
}
