//! Passes a file descriptor to the other processes of one user and host, through an abstract Unix socket.

use std::io::{self, IoSlice, IoSliceMut};
use std::mem::MaybeUninit;
use std::os::fd::{AsFd, OwnedFd};
use std::time::Duration;

use rustix::net::{
    AddressFamily, RecvAncillaryBuffer, RecvAncillaryMessage, RecvFlags, SendAncillaryBuffer, SendAncillaryMessage,
    SendFlags, SocketAddrUnix, SocketFlags, SocketType,
};
use tokio::net::UnixListener;

use crate::local::check_peer_user;

const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);

/// Binds `name`, and returns the task that sends `file` to each process of this user that connects.
pub fn serve_descriptor<F: AsFd>(name: &str, file: F) -> io::Result<impl Future<Output = ()> + use<F>> {
    let listener = UnixListener::bind(format!("\0{name}"))?;
    Ok(async move {
        loop {
            match listener.accept().await {
                // The other side reports a failure, as an answer without a descriptor.
                Ok((socket, _)) => drop(send_descriptor(&socket, &file)),
                Err(_) => tokio::time::sleep(ACCEPT_RETRY_DELAY).await,
            }
        }
    })
}

fn send_descriptor(socket: impl AsFd, file: impl AsFd) -> io::Result<()> {
    check_peer_user(&socket)?;
    let (descriptors, mut space) = ([file.as_fd()], [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(1))]);
    let mut control = SendAncillaryBuffer::new(&mut space);
    control.push(SendAncillaryMessage::ScmRights(&descriptors));
    rustix::net::sendmsg(socket, &[IoSlice::new(&[0])], &mut control, SendFlags::NOSIGNAL)?;
    Ok(())
}

/// The other side of [`serve_descriptor`]. It never blocks.
pub struct DescriptorRequest(OwnedFd);

impl DescriptorRequest {
    /// Fails unless a process of this user serves `name`.
    pub fn send(name: &str) -> io::Result<Self> {
        let flags = SocketFlags::NONBLOCK | SocketFlags::CLOEXEC;
        let socket = rustix::net::socket_with(AddressFamily::UNIX, SocketType::STREAM, flags, None)?;
        rustix::net::connect(&socket, &SocketAddrUnix::new_abstract_name(name.as_bytes())?)?;
        check_peer_user(&socket)?;
        Ok(Self(socket))
    }

    /// Fails with [`io::ErrorKind::WouldBlock`] until the answer has arrived.
    pub fn receive(&self) -> io::Result<OwnedFd> {
        let mut space = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(1))];
        let mut control = RecvAncillaryBuffer::new(&mut space);
        rustix::net::recvmsg(&self.0, &mut [IoSliceMut::new(&mut [0])], &mut control, RecvFlags::CMSG_CLOEXEC)?;
        let descriptor = control.drain().find_map(|message| match message {
            RecvAncillaryMessage::ScmRights(mut descriptors) => descriptors.next(),
            _ => None,
        });
        descriptor.ok_or_else(|| io::Error::other("the answer has no file descriptor"))
    }
}
