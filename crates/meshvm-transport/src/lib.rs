//! The connections of meshvm: framing, handshake, TLS and multiplexed client calls.
//!
//! A connection starts with [`connect`] on one side and [`accept`] on the other, and then carries checksummed
//! postcard frames. A client sends `(call id, Request)` and receives `(call id, Response)`; see [`Connection`].

mod client;
mod credentials;
mod descriptors;
mod error;
mod frame;
mod handshake;
mod local;
mod read_wait;
mod resolver;
mod sessions;
mod silence_reports;
mod transfer;
mod versions;

pub use client::{CallId, Connection, InMemoryServer};
pub use credentials::{Credentials, CredentialsError, create_credentials};
pub use descriptors::{DescriptorRequest, serve_descriptor};
pub use error::TransportError;
pub use frame::{FRAME_BYTES_MAX, FrameReader, FrameWriter, ReadHalf, WriteHalf};
pub use handshake::{
    Accepted, HttpStream, PeerHello, Role, ServerIdentity, accept, accept_local, connect, connect_to_peer,
};
pub use local::listen_locally;
pub use read_wait::ReadWaitClock;
pub use resolver::resolve_address;
pub use sessions::{Authenticator, REVOKED_TOKEN_REFUSAL, Session, format_token, generate_token, hash_token};
pub use silence_reports::{SILENT_NODE_TIMEOUT, SilenceReports};
