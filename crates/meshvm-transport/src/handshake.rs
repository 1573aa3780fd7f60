//! Opens and accepts connections.
//!
//! The initiator sends [`MAGIC`], its wire versions and a [`Hello`] frame, inside TLS if it has credentials. The node
//! answers with a `Result<u16, String>` frame, which has the chosen version. Later versions must not change these.

use std::io::{self, Cursor};
use std::time::Duration;

use meshvm_protocol::{ClusterId, NodeId};
use serde::{Deserialize, Serialize};
use socket2::{SockRef, Socket, TcpKeepalive};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, Join};
use tokio::net::{TcpStream, UnixStream};
use tokio::time::timeout;

use crate::frame::PEER_FRAME_BYTES_MAX;
use crate::local::{connect_locally, split_local_socket};
use crate::transfer::{ObservedSocket, TransferClock};
use crate::versions::{ExecutionVersion, WireVersions};
use crate::{Credentials, FRAME_BYTES_MAX, FrameReader, FrameWriter, ReadHalf, Session, TransportError, WriteHalf};

/// The first byte starts neither an HTTP request nor a TLS record.
const MAGIC: [u8; 4] = *b"\x89MVM";
const TLS_HANDSHAKE_BYTE: u8 = 0x16;
const HELLO_BYTES_MAX: usize = 4096;
/// The most that one system call writes. Each write can end in a short packet.
const CLIENT_TLS_BUFFER_BYTES: usize = 512 << 10;
/// Allows one retransmitted SYN. A fresh attempt then notices a healed partition sooner than TCP's backoff does.
const TCP_CONNECT_TIMEOUT: Duration = Duration::from_millis(1500);
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(10);
/// How long data may stay unacknowledged on a connection that a peer has opened.
const ACCEPTED_PEER_TIMEOUT: Duration = Duration::from_secs(5);
const KEEPALIVE_INTERVAL: Duration = Duration::from_secs(20);
const REFUSAL_LINGER_TIMEOUT: Duration = Duration::from_secs(1);
const PLAINTEXT_HTTP_REFUSAL: &[u8] =
    b"HTTP/1.1 400 Bad Request\r\nconnection: close\r\n\r\nThis node requires HTTPS and a bearer token.\n";

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PeerHello {
    pub cluster_id: ClusterId,
    pub source: NodeId,
    pub destination: NodeId,
    pub lane: u8,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Role {
    Client,
    Peer(PeerHello),
}

#[derive(Serialize, Deserialize)]
enum Hello {
    Client { token: Option<String>, cluster_id: Option<ClusterId>, token_map_version: Option<u64> },
    Peer { peer: PeerHello, execution: ExecutionVersion },
}

impl From<PeerHello> for Hello {
    fn from(peer: PeerHello) -> Self {
        Self::Peer { peer, execution: ExecutionVersion::get_own() }
    }
}

/// What [`accept`] checks a connection against.
#[derive(Clone, Debug)]
pub struct ServerIdentity {
    pub cluster_id: ClusterId,
    pub node: NodeId,
    pub credentials: Option<Credentials>,
}

pub type HttpStream = Join<ReadHalf, WriteHalf>;

pub enum Accepted {
    /// A client of a node with credentials has a session.
    Frames(Role, FrameReader, FrameWriter, Option<Box<Session>>),
    /// No byte of the request is consumed. The caller checks the bearer token.
    Http(HttpStream),
}

/// Connects to the node at `address` (`HOST:PORT`) and completes the handshake, or times out.
pub async fn connect(
    address: &str,
    role: Role,
    credentials: Option<&Credentials>,
) -> Result<(FrameReader, FrameWriter), TransportError> {
    connect_to_cluster(address, role, None, credentials).await
}

/// A client's connection is refused unless the node belongs to `cluster_id`, if that is given.
pub(crate) async fn connect_to_cluster(
    address: &str,
    role: Role,
    cluster_id: Option<ClusterId>,
    credentials: Option<&Credentials>,
) -> Result<(FrameReader, FrameWriter), TransportError> {
    let hello = match role {
        Role::Client => Hello::Client {
            token: credentials.map(Credentials::get_token),
            cluster_id,
            token_map_version: get_token_map_version(credentials),
        },
        Role::Peer(hello) => hello.into(),
    };
    open_connection(address, hello, None, credentials).await
}

pub(crate) fn get_token_map_version(credentials: Option<&Credentials>) -> Option<u64> {
    credentials?.get_authenticator().get_map_version()
}

/// Like [`connect`]. On Linux, the connection fails when data stays unacknowledged for `acknowledgement_timeout`.
pub async fn connect_to_peer(
    address: &str,
    hello: PeerHello,
    acknowledgement_timeout: Duration,
    credentials: Option<&Credentials>,
) -> Result<(FrameReader, FrameWriter), TransportError> {
    open_connection(address, hello.into(), Some(acknowledgement_timeout), credentials).await
}

async fn open_connection(
    address: &str,
    hello: Hello,
    acknowledgement_timeout: Option<Duration>,
    credentials: Option<&Credentials>,
) -> Result<(FrameReader, FrameWriter), TransportError> {
    if credentials.is_none()
        && let Some(halves) = connect_locally(address).await
    {
        return run_with_timeout(HANDSHAKE_TIMEOUT, "the handshake", send_hello(halves, hello)).await?;
    }
    let socket = connect_socket(address).await?;
    configure_socket(&socket)?;
    set_acknowledgement_timeout(&SockRef::from(&socket), acknowledgement_timeout)?;
    let handshake = async {
        let clock = TransferClock::default();
        let halves = match credentials {
            // Boxing keeps the TLS state out of every caller's future.
            Some(credentials) => {
                let mut stream = Box::pin(credentials.connect(ObservedSocket { socket, clock: clock.clone() })).await?;
                if matches!(hello, Hello::Client { .. }) {
                    stream.get_mut().1.set_buffer_limit(Some(CLIENT_TLS_BUFFER_BYTES));
                }
                split_stream(stream)
            }
            None => split_socket(socket),
        };
        let (reader, mut writer) = send_hello(halves, hello).await?;
        writer.transfer_clock = clock;
        Ok((reader, writer))
    };
    run_with_timeout(HANDSHAKE_TIMEOUT, "the handshake", handshake).await?
}

async fn connect_socket(address: &str) -> Result<TcpStream, TransportError> {
    let mut last_error = io::ErrorKind::AddrNotAvailable.into();
    for candidate in crate::resolve_address(address).await? {
        match run_with_timeout(TCP_CONNECT_TIMEOUT, "connecting", TcpStream::connect(candidate)).await {
            Ok(Ok(socket)) => return Ok(socket),
            Ok(Err(error)) | Err(error) => last_error = error,
        }
    }
    Err(last_error.into())
}

async fn send_hello(
    (read_half, write_half): (ReadHalf, WriteHalf),
    hello: Hello,
) -> Result<(FrameReader, FrameWriter), TransportError> {
    let (mut reader, mut writer) = (FrameReader::new(read_half), FrameWriter::new(write_half));
    writer.push_unframed(&[MAGIC, WireVersions::OWN.to_bytes()].concat());
    writer.send(&hello).await?;
    match reader.read::<Result<u16, String>>().await {
        Ok(answer) => {
            answer.map_err(TransportError::Refused)?;
            if !matches!(hello, Hello::Client { .. }) {
                (reader.length_max, writer.length_max) = (PEER_FRAME_BYTES_MAX, PEER_FRAME_BYTES_MAX);
            }
            Ok((reader, writer))
        }
        Err(TransportError::FrameTooLarge { .. } | TransportError::ChecksumMismatch { .. }) => {
            Err(TransportError::Refused("the server is not a meshvm node".to_owned()))
        }
        Err(error) => Err(error),
    }
}

/// Identifies the protocol on `socket` and completes the handshake, or times out.
pub async fn accept(socket: TcpStream, identity: &ServerIdentity) -> Result<Accepted, TransportError> {
    configure_socket(&socket)?;
    run_with_timeout(HANDSHAKE_TIMEOUT, "the handshake", accept_tcp(socket, identity)).await?
}

/// Like [`accept`], for a connection from [`crate::listen_locally`]. A node with credentials accepts none.
pub async fn accept_local(socket: UnixStream, identity: &ServerIdentity) -> Result<Accepted, TransportError> {
    if identity.credentials.is_some() {
        return Err(TransportError::Refused("a node with credentials accepts only TLS over TCP".to_owned()));
    }
    let handshake = receive_hello(split_local_socket(socket)?, identity, false);
    run_with_timeout(HANDSHAKE_TIMEOUT, "the handshake", handshake).await?
}

async fn accept_tcp(socket: TcpStream, identity: &ServerIdentity) -> Result<Accepted, TransportError> {
    let mut first_byte = [0];
    if socket.peek(&mut first_byte).await? == 0 {
        return Err(TransportError::Closed);
    }
    let Some(credentials) = &identity.credentials else {
        // Only the hello identifies a peer, and reading it consumes `socket`.
        let duplicate = (first_byte[0] == MAGIC[0]).then(|| SockRef::from(&socket).try_clone()).transpose()?;
        let accepted = receive_hello(split_socket(socket), identity, false).await?;
        if let (Accepted::Frames(Role::Peer(_), ..), Some(socket)) = (&accepted, duplicate) {
            set_acknowledgement_timeout(&socket, Some(ACCEPTED_PEER_TIMEOUT))?;
        }
        return Ok(accepted);
    };
    if first_byte != [TLS_HANDSHAKE_BYTE] {
        return Err(refuse_plaintext(socket, first_byte[0]).await);
    }
    let stream = Box::pin(credentials.accept(socket)).await?;
    let has_node_certificate = stream.get_ref().1.peer_certificates().is_some();
    let acknowledgement_timeout = has_node_certificate.then_some(ACCEPTED_PEER_TIMEOUT);
    set_acknowledgement_timeout(&SockRef::from(stream.get_ref().0.get_ref()), acknowledgement_timeout)?;
    receive_hello(split_stream(stream), identity, has_node_certificate).await
}

#[cfg_attr(not(target_os = "linux"), expect(unused_variables))]
fn set_acknowledgement_timeout(socket: &Socket, timeout: Option<Duration>) -> io::Result<()> {
    #[cfg(target_os = "linux")]
    socket.set_tcp_user_timeout(timeout)?;
    Ok(())
}

async fn receive_hello(
    (mut read_half, write_half): (ReadHalf, WriteHalf),
    identity: &ServerIdentity,
    has_node_certificate: bool,
) -> Result<Accepted, TransportError> {
    let first_byte = read_half.read_u8().await?;
    if first_byte.is_ascii_uppercase() {
        let read_half: ReadHalf = Box::new(Cursor::new([first_byte]).chain(read_half));
        return Ok(Accepted::Http(tokio::io::join(read_half, write_half)));
    }
    let mut preamble = [first_byte; 8];
    read_half.read_exact(&mut preamble[1..]).await?;
    if !preamble.starts_with(&MAGIC) {
        let reason = match first_byte {
            TLS_HANDSHAKE_BYTE => "the other side uses TLS, but this node has no credentials".to_owned(),
            _ => format!("the first bytes, {preamble:02x?}, are neither the meshvm protocol nor HTTP"),
        };
        return Err(refuse(read_half, write_half, reason).await);
    }
    let versions = WireVersions::from_bytes(*preamble.last_chunk().expect("the preamble has 8 bytes"));
    let Some(wire_version) = WireVersions::OWN.negotiate_version(versions) else {
        let reason =
            format!("node {} has wire version {}, but the other side {versions}", identity.node, WireVersions::OWN);
        return Err(refuse(read_half, write_half, reason).await);
    };

    let mut reader = FrameReader::new(read_half);
    reader.length_max = HELLO_BYTES_MAX;
    let hello = reader.read().await?;
    reader.length_max = FRAME_BYTES_MAX;
    let verdict = check_hello(hello, identity, has_node_certificate);
    let mut writer = FrameWriter::new(write_half);
    writer.send(&verdict.as_ref().map(|_| wire_version)).await?;
    let (role, session) = verdict.map_err(TransportError::Refused)?;
    if let Role::Peer(_) = role {
        (reader.length_max, writer.length_max) = (PEER_FRAME_BYTES_MAX, PEER_FRAME_BYTES_MAX);
    }
    Ok(Accepted::Frames(role, reader, writer, session.map(Box::new)))
}

fn check_hello(
    hello: Hello,
    identity: &ServerIdentity,
    has_node_certificate: bool,
) -> Result<(Role, Option<Session>), String> {
    let ServerIdentity { cluster_id, node, credentials } = identity;
    match hello {
        Hello::Peer { .. } if credentials.is_some() && !has_node_certificate => {
            Err("a peer must present the cluster's node certificate".to_owned())
        }
        Hello::Client { cluster_id: Some(expected), .. }
        | Hello::Peer { peer: PeerHello { cluster_id: expected, .. }, .. }
            if expected != *cluster_id =>
        {
            Err(format!("node {node} belongs to cluster {cluster_id}, not to cluster {expected}"))
        }
        Hello::Client { token, token_map_version, .. } => {
            let Some(credentials) = credentials else { return Ok((Role::Client, None)) };
            let (authenticator, token) = (credentials.get_authenticator(), token.unwrap_or_default());
            let mut session =
                authenticator.open_session(&token).ok_or_else(|| authenticator.describe_refusal(&token))?;
            session.client_map_version = token_map_version;
            Ok((Role::Client, Some(session)))
        }
        Hello::Peer { peer, .. } if peer.destination != *node => {
            Err(format!("this address belongs to node {node}, not to node {}", peer.destination))
        }
        Hello::Peer { peer, execution } => match ExecutionVersion::get_own().find_difference(&execution) {
            Some(difference) => Err(format!(
                "nodes {node} and {} {difference}, so their results or gas could differ; install the same build on both",
                peer.source
            )),
            None => Ok((Role::Peer(peer), None)),
        },
    }
}

async fn refuse_plaintext(socket: TcpStream, first_byte: u8) -> TransportError {
    let reason = "this node requires TLS; use the cluster's credentials".to_owned();
    let (read_half, mut write_half) = split_socket(socket);
    if !first_byte.is_ascii_uppercase() {
        return refuse(read_half, write_half, reason).await;
    }
    let _ = write_half.write_all(PLAINTEXT_HTTP_REFUSAL).await;
    drop(write_half);
    discard_input(read_half).await;
    TransportError::Refused(reason)
}

/// Sends `reason`, if the other side still listens.
async fn refuse(read_half: ReadHalf, write_half: WriteHalf, reason: String) -> TransportError {
    let _ = FrameWriter::new(write_half).send(&Err::<(), _>(&reason)).await;
    discard_input(read_half).await;
    TransportError::Refused(reason)
}

/// Closing a socket with unread input sends a reset, which can destroy the refusal before it is read.
async fn discard_input(mut read_half: ReadHalf) {
    let _ = timeout(REFUSAL_LINGER_TIMEOUT, tokio::io::copy(&mut read_half, &mut tokio::io::sink())).await;
}

fn configure_socket(socket: &TcpStream) -> io::Result<()> {
    socket.set_nodelay(true)?;
    // Loopback has no link to congest, and a default of BBR would pace it with timers (journal/decisions/transport.md).
    #[cfg(target_os = "linux")]
    if socket.peer_addr()?.ip().is_loopback() {
        let _ = SockRef::from(socket).set_tcp_congestion(b"reno");
    }
    let keepalive = TcpKeepalive::new().with_time(KEEPALIVE_INTERVAL).with_interval(KEEPALIVE_INTERVAL / 4);
    SockRef::from(socket).set_tcp_keepalive(&keepalive)
}

async fn run_with_timeout<T>(duration: Duration, activity: &str, future: impl Future<Output = T>) -> io::Result<T> {
    let describe = |_| io::Error::new(io::ErrorKind::TimedOut, format!("{activity} timed out after {duration:?}"));
    timeout(duration, future).await.map_err(describe)
}

fn split_socket(socket: TcpStream) -> (ReadHalf, WriteHalf) {
    let (read_half, write_half) = socket.into_split();
    (Box::new(read_half), Box::new(write_half))
}

fn split_stream(stream: impl AsyncRead + AsyncWrite + Send + 'static) -> (ReadHalf, WriteHalf) {
    let (read_half, write_half) = tokio::io::split(stream);
    (Box::new(read_half), Box::new(write_half))
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the answer of node 1 to node 2.
    async fn exchange_hello(versions: WireVersions, execution: ExecutionVersion) -> Result<u16, String> {
        let identity = ServerIdentity { cluster_id: ClusterId(9), node: NodeId(1), credentials: None };
        let peer = PeerHello { cluster_id: ClusterId(9), source: NodeId(2), destination: NodeId(1), lane: 0 };
        let (initiator, acceptor) = tokio::io::duplex(HELLO_BYTES_MAX);
        let (read_half, write_half) = split_stream(initiator);
        let mut writer = FrameWriter::new(write_half);
        writer.push_unframed(&[MAGIC, versions.to_bytes()].concat());
        writer.send(&Hello::Peer { peer, execution }).await.unwrap();
        let is_accepted = receive_hello(split_stream(acceptor), &identity, false).await.is_ok();
        let answer: Result<u16, String> = FrameReader::new(read_half).read().await.unwrap();
        assert_eq!(is_accepted, answer.is_ok());
        answer
    }

    #[tokio::test]
    async fn later_release_is_accepted_if_it_supports_this_version_with_the_same_vm() {
        let newest = WireVersions::OWN.newest;
        for (earlier_count, expected) in [(1, None), (2, Some(newest)), (3, Some(newest))] {
            let mut execution = ExecutionVersion::get_own();
            execution.vm_versions.push((u32::from(newest) + 1, 99));
            let versions = WireVersions { newest: newest + 2, earlier_count };
            assert_eq!(exchange_hello(versions, execution).await.ok(), expected);
        }
    }

    #[tokio::test]
    async fn peer_with_another_vm_or_unicode_version_is_refused() {
        let (mut other_vm, mut other_unicode) = (ExecutionVersion::get_own(), ExecutionVersion::get_own());
        (other_vm.vm_versions[0].1, other_unicode.unicode_version) = (99, (1, 2, 3));
        for (execution, expected) in [(other_vm, "and 99 in cluster version"), (other_unicode, "and (1, 2, 3)")] {
            let refusal = exchange_hello(WireVersions::OWN, execution).await.unwrap_err();
            assert!(refusal.starts_with("nodes 1 and 2") && refusal.contains(expected), "{refusal}");
        }
    }
}
