//! The secrets of one cluster, and the TLS sessions that use them.
//!
//! A credentials directory has four files. A client needs `ca.pem` and `token`; a node also needs `node.pem` and
//! `node.key`. All nodes share one certificate, because they trust each other equally.

use std::fs::{self, DirBuilder, OpenOptions};
use std::io::{self, Write};
use std::os::unix::fs::{DirBuilderExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::{error, fmt};

use rcgen::{
    BasicConstraints, CertificateParams, DnType, ExtendedKeyUsagePurpose, IsCa, Issuer, KeyPair, KeyUsagePurpose,
};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer, ServerName};
use rustls::server::WebPkiClientVerifier;
use rustls::{ClientConfig, RootCertStore, ServerConfig};
use subtle::ConstantTimeEq;
use tokio::io::BufReader;
use tokio::net::TcpStream;
use tokio_rustls::{TlsAcceptor, TlsConnector, client, server};

const AUTHORITY_FILE: &str = "ca.pem";
const CERTIFICATE_FILE: &str = "node.pem";
const KEY_FILE: &str = "node.key";
const TOKEN_FILE: &str = "token";
/// The name that the binary protocol verifies. The cluster's own authority is the only one trusted.
const NODE_NAME: &str = "node.meshvm.invalid";
const TOKEN_LENGTH_MIN: usize = 16;
/// Without a buffer below it, rustls makes a system call for each 4 KiB.
const READ_BUFFER_BYTES: usize = 32 << 10;

type Cause = Box<dyn error::Error + Send + Sync>;

#[derive(Debug, thiserror::Error)]
#[error("credentials at {path}: {cause}")]
pub struct CredentialsError {
    path: PathBuf,
    cause: Cause,
}

fn attach_path<T>(path: &Path, operation: impl FnOnce(&Path) -> Result<T, Cause>) -> Result<T, CredentialsError> {
    operation(path).map_err(|cause| CredentialsError { path: path.to_owned(), cause })
}

/// A loaded credentials directory. Cloning is cheap.
#[derive(Clone)]
pub struct Credentials {
    token: Arc<str>,
    connector: TlsConnector,
    acceptor: Option<TlsAcceptor>,
}

impl fmt::Debug for Credentials {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("Credentials").finish_non_exhaustive()
    }
}

impl Credentials {
    /// Reads `ca.pem` and `token` from `directory`.
    pub fn load_for_client(directory: &Path) -> Result<Self, CredentialsError> {
        Self::load(directory, None)
    }

    /// Reads all four files from `directory`. The result also works for client connections.
    pub fn load_for_node(directory: &Path) -> Result<Self, CredentialsError> {
        let certificate = read_pem(&directory.join(CERTIFICATE_FILE))?;
        Self::load(directory, Some((certificate, read_pem(&directory.join(KEY_FILE))?)))
    }

    fn load(
        directory: &Path,
        node_identity: Option<(CertificateDer<'static>, PrivateKeyDer<'static>)>,
    ) -> Result<Self, CredentialsError> {
        let authority = read_pem(&directory.join(AUTHORITY_FILE))?;
        let token = attach_path(&directory.join(TOKEN_FILE), |path| match fs::read_to_string(path)?.trim() {
            token if token.len() >= TOKEN_LENGTH_MIN => Ok(Arc::from(token)),
            _ => Err(format!("the token must have at least {TOKEN_LENGTH_MIN} characters").into()),
        })?;
        attach_path(directory, |_| {
            let mut roots = RootCertStore::empty();
            roots.add(authority)?;
            let roots = Arc::new(roots);
            #[allow(
                deprecated,
                reason = "ring lacks post-quantum key exchange, but builds in seconds with any C compiler"
            )]
            let provider = Arc::new(rustls::crypto::ring::default_provider());
            let client_builder = ClientConfig::builder_with_provider(provider.clone())
                .with_safe_default_protocol_versions()?
                .with_root_certificates(roots.clone());
            let Some((certificate, key)) = node_identity else {
                return Ok(Self {
                    token,
                    connector: Arc::new(client_builder.with_no_client_auth()).into(),
                    acceptor: None,
                });
            };
            let client_config = client_builder.with_client_auth_cert(vec![certificate.clone()], key.clone_key())?;
            // Clients have no certificate. The handshake demands one of peers.
            let verifier = WebPkiClientVerifier::builder_with_provider(roots, provider.clone()).allow_unauthenticated();
            let mut server_config = ServerConfig::builder_with_provider(provider)
                .with_safe_default_protocol_versions()?
                .with_client_cert_verifier(verifier.build()?)
                .with_single_cert(vec![certificate], key)?;
            server_config.send_tls13_tickets = 0;
            Ok(Self {
                token,
                connector: Arc::new(client_config).into(),
                acceptor: Some(Arc::new(server_config).into()),
            })
        })
    }

    pub fn token(&self) -> &str {
        &self.token
    }

    /// Compares in constant time.
    pub fn is_token_valid(&self, token: &str) -> bool {
        self.token.as_bytes().ct_eq(token.as_bytes()).into()
    }

    pub fn has_node_certificate(&self) -> bool {
        self.acceptor.is_some()
    }

    pub(crate) async fn connect(&self, socket: TcpStream) -> io::Result<client::TlsStream<BufReader<TcpStream>>> {
        let socket = BufReader::with_capacity(READ_BUFFER_BYTES, socket);
        self.connector.connect(ServerName::try_from(NODE_NAME).expect("NODE_NAME is a DNS name"), socket).await
    }

    pub(crate) async fn accept(&self, socket: TcpStream) -> io::Result<server::TlsStream<BufReader<TcpStream>>> {
        let acceptor = self.acceptor.as_ref().ok_or_else(|| io::Error::other("the node certificate is not loaded"))?;
        acceptor.accept(BufReader::with_capacity(READ_BUFFER_BYTES, socket)).await
    }
}

fn read_pem<T: PemObject>(path: &Path) -> Result<T, CredentialsError> {
    attach_path(path, |path| Ok(T::from_pem_slice(&fs::read(path)?)?))
}

/// Writes new credentials, readable only by the owner, to `directory`, which must be missing or empty.
///
/// `host_names` are the DNS names and IP addresses at which HTTPS clients reach the nodes; `localhost` and
/// `127.0.0.1` are always included. The authority's key is discarded, so no other certificate can be issued.
pub fn create_credentials(directory: &Path, host_names: &[String]) -> Result<(), CredentialsError> {
    attach_path(directory, |directory| {
        let files = generate_files(host_names)?;
        DirBuilder::new().recursive(true).mode(0o700).create(directory)?;
        if fs::read_dir(directory)?.next().is_some() {
            return Err("the directory is not empty".into());
        }
        for (name, content) in files {
            let mut file = OpenOptions::new().write(true).create_new(true).mode(0o600).open(directory.join(name))?;
            file.write_all(content.as_bytes())?;
            file.sync_all()?;
        }
        Ok(fs::File::open(directory)?.sync_all()?)
    })
}

fn generate_files(host_names: &[String]) -> Result<[(&'static str, String); 4], rcgen::Error> {
    let authority_key = KeyPair::generate()?;
    let mut authority = CertificateParams::default();
    authority.distinguished_name.push(DnType::CommonName, "meshvm cluster authority");
    authority.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
    authority.key_usages = vec![KeyUsagePurpose::KeyCertSign];
    let authority_pem = authority.self_signed(&authority_key)?.pem();

    let node_key = KeyPair::generate()?;
    let default_names = [NODE_NAME, "localhost", "127.0.0.1"].map(str::to_owned);
    let mut node = CertificateParams::new([&default_names, host_names].concat())?;
    node.distinguished_name.push(DnType::CommonName, "meshvm node");
    node.extended_key_usages = vec![ExtendedKeyUsagePurpose::ServerAuth, ExtendedKeyUsagePurpose::ClientAuth];
    node.use_authority_key_identifier_extension = true;
    let node_pem = node.signed_by(&node_key, &Issuer::new(authority, authority_key))?.pem();

    Ok([
        (AUTHORITY_FILE, authority_pem),
        (CERTIFICATE_FILE, node_pem),
        (KEY_FILE, node_key.serialize_pem()),
        // The thread's generator is cryptographically secure and seeded by the operating system.
        (TOKEN_FILE, hex::encode(rand::random::<[u8; 32]>()) + "\n"),
    ])
}
