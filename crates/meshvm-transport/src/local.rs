//! Unix domain sockets that replace plaintext loopback TCP between processes of one user, at half the CPU time per
//! message (journal/decisions/transport.md).
//!
//! The socket has an abstract name, derived from the TCP address. Such a name has no permissions, so both sides check
//! the other's user id. An initiator that cannot use the socket, for any reason, uses TCP.

use std::io::{self, Write};
use std::net::{Shutdown, SocketAddr};
use std::os::fd::AsFd;
use std::os::unix::net::UnixStream as Socket;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};

use rustix::net::sockopt::socket_peercred;
use socket2::SockRef;
use tokio::io::unix::AsyncFd;
use tokio::io::{AsyncRead, AsyncWrite, Interest, ReadBuf};
use tokio::net::{UnixListener, UnixStream};

use crate::{ReadHalf, WriteHalf};

/// Holds a full buffer of frames. The kernel may grant less.
const SEND_BUFFER_BYTES: usize = 512 << 10;

fn format_socket_name(address: SocketAddr) -> String {
    format!("\0meshvm/{address}")
}

/// Listens on the Unix socket that corresponds to the loopback `address`, which the caller has bound.
pub fn listen_locally(address: SocketAddr) -> io::Result<UnixListener> {
    UnixListener::bind(format_socket_name(address))
}

/// Returns `None` unless `address` is a numeric loopback address for which a process of this user listens locally.
pub(crate) async fn connect_locally(address: &str) -> Option<(ReadHalf, WriteHalf)> {
    let address = address.parse::<SocketAddr>().ok().filter(|address| address.ip().is_loopback())?;
    split_local_socket(UnixStream::connect(format_socket_name(address)).await.ok()?).ok()
}

/// Fails if the other side of the Unix `socket` belongs to another user.
pub(crate) fn check_peer_user(socket: impl AsFd) -> io::Result<()> {
    let (expected, actual) = (rustix::process::geteuid().as_raw(), socket_peercred(socket)?.uid.as_raw());
    if actual != expected {
        let message = format!("the other side of the Unix socket has user id {actual}, not {expected}");
        return Err(io::Error::new(io::ErrorKind::PermissionDenied, message));
    }
    Ok(())
}

/// Fails if the other side belongs to another user.
pub(crate) fn split_local_socket(socket: UnixStream) -> io::Result<(ReadHalf, WriteHalf)> {
    check_peer_user(&socket)?;
    SockRef::from(&socket).set_send_buffer_size(SEND_BUFFER_BYTES)?;
    let socket = Arc::new(socket.into_std()?);
    let reader = LocalReader(register_socket(socket.clone(), Interest::READABLE)?);
    Ok((Box::new(reader), Box::new(LocalWriter { socket, write_readiness: None })))
}

#[allow(unsafe_code)]
fn register_socket(socket: Arc<Socket>, interest: Interest) -> io::Result<AsyncFd<Arc<Socket>>> {
    // SAFETY: the `Arc` keeps the descriptor open, and nothing can replace a shared socket's descriptor.
    Ok(unsafe { AsyncFd::register_with_interest(socket, interest) }?)
}

struct LocalReader(AsyncFd<Arc<Socket>>);

impl AsyncRead for LocalReader {
    fn poll_read(self: Pin<&mut Self>, context: &mut Context<'_>, buffer: &mut ReadBuf<'_>) -> Poll<io::Result<()>> {
        loop {
            let mut readiness = ready!(self.0.poll_read_ready(context))?;
            let Ok(result) = readiness.try_io(|socket| receive_bytes(socket.get_ref(), buffer)) else { continue };
            // A short read has emptied the socket, so the next read would block.
            if result? > 0 && buffer.remaining() > 0 {
                readiness.clear_ready();
            }
            return Poll::Ready(Ok(()));
        }
    }
}

/// Reads into `buffer` without zeroing it first.
#[allow(unsafe_code)]
fn receive_bytes(socket: &Socket, buffer: &mut ReadBuf<'_>) -> io::Result<usize> {
    // SAFETY: `recv` writes only initialized bytes.
    let length = SockRef::from(socket).recv(unsafe { buffer.unfilled_mut() })?;
    // SAFETY: `recv` has written the first `length` unfilled bytes.
    unsafe { buffer.assume_init(length) };
    buffer.advance(length);
    Ok(length)
}

/// Unlike TCP, a Unix socket reports writability after every read by the other side. Tokio's stream always subscribes
/// to that, which would wake the sender once per message, so this writer subscribes only while the socket is full.
struct LocalWriter {
    socket: Arc<Socket>,
    /// A duplicate of `socket`, because a descriptor can be registered only once.
    write_readiness: Option<AsyncFd<Arc<Socket>>>,
}

impl AsyncWrite for LocalWriter {
    fn poll_write(mut self: Pin<&mut Self>, context: &mut Context<'_>, bytes: &[u8]) -> Poll<io::Result<usize>> {
        loop {
            match (&*self.socket).write(bytes) {
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => {}
                result => {
                    self.write_readiness = None;
                    return Poll::Ready(result);
                }
            }
            match &self.write_readiness {
                Some(readiness) => ready!(readiness.poll_write_ready(context))?.clear_ready(),
                None => {
                    self.write_readiness = Some(register_socket(self.socket.try_clone()?.into(), Interest::WRITABLE)?);
                }
            }
        }
    }

    fn poll_flush(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(self.socket.shutdown(Shutdown::Write))
    }
}

impl Drop for LocalWriter {
    fn drop(&mut self) {
        let _ = self.socket.shutdown(Shutdown::Write);
    }
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use meshvm_protocol::{ClusterId, NodeId};
    use tokio::net::TcpSocket;

    use super::*;
    use crate::{Accepted, Role, ServerIdentity, TransportError, accept_local, connect};

    #[tokio::test]
    async fn local_connection_carries_frames_larger_than_its_buffer_and_reports_its_end() {
        // The port is reserved but refuses connections, so only the Unix socket can answer.
        let reservation = TcpSocket::new_v4().unwrap();
        reservation.bind("127.0.0.1:0".parse().unwrap()).unwrap();
        let address = reservation.local_addr().unwrap();
        let (listener, address) = (listen_locally(address).unwrap(), address.to_string());
        let identity = ServerIdentity { cluster_id: ClusterId(1), node: NodeId(1), credentials: None };
        let (accepted, (_reader, mut writer)) = tokio::try_join!(
            async { accept_local(listener.accept().await?.0, &identity).await },
            connect(&address, Role::Client, None),
        )
        .unwrap();
        let Accepted::Frames(Role::Client, mut reader, _writer, _) = accepted else { panic!("expected a client") };
        for length in [1, 16 * SEND_BUFFER_BYTES, 100, 4 * SEND_BUFFER_BYTES] {
            let expected: Vec<u8> = (0..length).map(|index| (index % 251) as u8).collect();
            let ((), actual) = tokio::try_join!(writer.send(&expected), reader.read::<Vec<u8>>()).unwrap();
            assert!(actual == expected, "the frame of {length} bytes differs");
        }
        drop(writer);
        assert!(matches!(reader.read::<u8>().await, Err(TransportError::Closed)));

        drop(listener);
        let result = connect(&address, Role::Client, None).await;
        assert!(matches!(result, Err(TransportError::Io(error)) if error.kind() == io::ErrorKind::ConnectionRefused));
    }
}
