//! The secrets of one cluster, and the TLS sessions that use them.
//!
//! A credentials directory has four files. A client needs `ca.pem` and `token`; a node also needs `node.pem` and
//! `node.key`. All nodes share one certificate, because they trust each other equally.
//! During a rotation, `ca.pem` has several authorities and `token` has several lines.

use std::fs::{self, DirBuilder, OpenOptions};
use std::io::{self, Write};
use std::os::unix::fs::{DirBuilderExt, MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, RwLock};
use std::{error, fmt};

use rcgen::{
    BasicConstraints, CertificateParams, DnType, ExtendedKeyUsagePurpose, IsCa, Issuer, KeyPair, KeyUsagePurpose,
};
use rustls::crypto::CryptoProvider;
use rustls::crypto::ring::kx_group::{SECP256R1, X25519};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer, ServerName};
use rustls::server::WebPkiClientVerifier;
use rustls::{ClientConfig, RootCertStore, ServerConfig};
use tokio::io::BufReader;
use tokio::net::TcpStream;
use tokio_rustls::{TlsAcceptor, TlsConnector, client, server};

use crate::transfer::ObservedSocket;
use crate::{Authenticator, generate_token};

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

/// A loaded credentials directory. Clones share their state.
#[derive(Clone)]
pub struct Credentials(Arc<SharedCredentials>);

struct SharedCredentials {
    directory: PathBuf,
    secrets: RwLock<Arc<Secrets>>,
    authenticator: Authenticator,
    /// Absent on a node, which reads its files again only at SIGHUP.
    client_files: Option<ClientFiles>,
}

/// A client follows its files, so that it outlives a rotation.
struct ClientFiles {
    explicit_token: Option<String>,
    loaded_versions: Mutex<FileVersions>,
}

/// The inode, length and modification time of each file.
type FileVersions = [Option<(u64, u64, i64, i64)>; 2];

fn read_file_versions(directory: &Path) -> FileVersions {
    let read_version = |name| {
        directory.join(name).metadata().ok().map(|file| (file.ino(), file.len(), file.mtime(), file.mtime_nsec()))
    };
    [AUTHORITY_FILE, TOKEN_FILE].map(read_version)
}

struct Secrets {
    /// The first is sent, and a node accepts all.
    tokens: Vec<String>,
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
        Self::load_with_token(directory, None)
    }

    /// Like [`Self::load_for_client`], but `token` replaces the file of that name unless it is blank.
    pub fn load_with_token(directory: &Path, token: Option<&str>) -> Result<Self, CredentialsError> {
        let token = token.map(str::trim).filter(|token| !token.is_empty());
        let files = ClientFiles {
            explicit_token: token.map(str::to_owned),
            loaded_versions: read_file_versions(directory).into(),
        };
        Ok(Self::new(directory, Secrets::load_files(directory, token, false)?, Some(files)))
    }

    /// Reads all four files from `directory`. The result also works for client connections.
    pub fn load_for_node(directory: &Path) -> Result<Self, CredentialsError> {
        Ok(Self::new(directory, Secrets::load_files(directory, None, true)?, None))
    }

    fn new(directory: &Path, secrets: Secrets, client_files: Option<ClientFiles>) -> Self {
        let authenticator = Authenticator::default();
        authenticator.set_cluster_tokens(&secrets.tokens);
        Self(Arc::new(SharedCredentials {
            directory: directory.to_owned(),
            secrets: Arc::new(secrets).into(),
            authenticator,
            client_files,
        }))
    }

    /// Reads a node's files again. Open connections keep their certificates. After an error, nothing has changed.
    /// Must not be called on a runtime.
    pub fn reload_files(&self) -> Result<(), CredentialsError> {
        let secrets = Secrets::load_files(&self.0.directory, None, true)?;
        attach_path(&self.0.directory, |_| secrets.check_own_certificate())?;
        self.0.authenticator.set_cluster_tokens(&secrets.tokens);
        *self.0.secrets.write().unwrap() = Arc::new(secrets);
        Ok(())
    }

    fn get_secrets(&self) -> Arc<Secrets> {
        if let Some(files) = &self.0.client_files {
            let (versions, mut loaded_versions) =
                (read_file_versions(&self.0.directory), files.loaded_versions.lock().unwrap());
            // Invalid files may be half written, and will then change again.
            if std::mem::replace(&mut *loaded_versions, versions) != versions
                && let Ok(secrets) = Secrets::load_files(&self.0.directory, files.explicit_token.as_deref(), false)
            {
                *self.0.secrets.write().unwrap() = Arc::new(secrets);
            }
        }
        self.0.secrets.read().unwrap().clone()
    }

    pub fn get_token(&self) -> String {
        self.get_secrets().tokens[0].clone()
    }

    pub fn get_authenticator(&self) -> &Authenticator {
        &self.0.authenticator
    }

    pub fn has_node_certificate(&self) -> bool {
        self.get_secrets().acceptor.is_some()
    }

    pub(crate) async fn connect(
        &self,
        socket: ObservedSocket,
    ) -> io::Result<client::TlsStream<BufReader<ObservedSocket>>> {
        let socket = BufReader::with_capacity(READ_BUFFER_BYTES, socket);
        self.get_secrets().connector.connect(get_node_name(), socket).await
    }

    pub(crate) async fn accept(&self, socket: TcpStream) -> io::Result<server::TlsStream<BufReader<TcpStream>>> {
        let socket = BufReader::with_capacity(READ_BUFFER_BYTES, socket);
        let acceptor = self.get_secrets().acceptor.clone();
        acceptor.ok_or_else(|| io::Error::other("the node certificate is not loaded"))?.accept(socket).await
    }
}

fn get_node_name() -> ServerName<'static> {
    ServerName::try_from(NODE_NAME).expect("NODE_NAME is a DNS name")
}

impl Secrets {
    /// Runs a handshake of the node with itself, in memory.
    fn check_own_certificate(&self) -> Result<(), Cause> {
        let acceptor = self.acceptor.as_ref().ok_or("the node certificate is not loaded")?;
        let (initiator_end, acceptor_end) = tokio::io::duplex(1 << 20);
        let handshake = async {
            tokio::try_join!(self.connector.connect(get_node_name(), initiator_end), acceptor.accept(acceptor_end))
        };
        let result = tokio::runtime::Builder::new_current_thread().build()?.block_on(handshake);
        Ok(result
            .map(drop)
            .map_err(|error| format!("{CERTIFICATE_FILE} is not valid under {AUTHORITY_FILE}: {error}"))?)
    }

    fn load_files(directory: &Path, token: Option<&str>, is_node: bool) -> Result<Self, CredentialsError> {
        let read_key = |path: &Path| Ok(PrivateKeyDer::from_pem_slice(&fs::read(path)?)?);
        let node_identity = if is_node {
            Some((
                attach_path(&directory.join(CERTIFICATE_FILE), read_certificates)?,
                attach_path(&directory.join(KEY_FILE), read_key)?,
            ))
        } else {
            None
        };
        let authorities = attach_path(&directory.join(AUTHORITY_FILE), read_certificates)?;
        let tokens = match token {
            Some(token) => vec![token.to_owned()],
            None => attach_path(&directory.join(TOKEN_FILE), read_tokens)?,
        };
        attach_path(directory, |_| {
            let mut roots = RootCertStore::empty();
            authorities.into_iter().try_for_each(|authority| roots.add(authority))?;
            let roots = Arc::new(roots);
            #[allow(
                deprecated,
                reason = "ring lacks post-quantum key exchange, but builds in seconds with any C compiler"
            )]
            let default_provider = rustls::crypto::ring::default_provider();
            // A server picks P-384 whenever both sides have it. That takes longer than the rest of a handshake, and most
            // HTTPS clients need another round trip for it. TLS 1.3 requires every client to support P-256.
            let provider = Arc::new(CryptoProvider { kx_groups: vec![X25519, SECP256R1], ..default_provider });
            let client_builder = ClientConfig::builder_with_provider(provider.clone())
                .with_safe_default_protocol_versions()?
                .with_root_certificates(roots.clone());
            let Some((chain, key)) = node_identity else {
                return Ok(Self {
                    tokens,
                    connector: Arc::new(client_builder.with_no_client_auth()).into(),
                    acceptor: None,
                });
            };
            let client_config = client_builder.with_client_auth_cert(chain.clone(), key.clone_key())?;
            // Clients have no certificate. The handshake demands one of peers.
            let verifier = WebPkiClientVerifier::builder_with_provider(roots, provider.clone()).allow_unauthenticated();
            let mut server_config = ServerConfig::builder_with_provider(provider)
                .with_safe_default_protocol_versions()?
                .with_client_cert_verifier(verifier.build()?)
                .with_single_cert(chain, key)?;
            server_config.send_tls13_tickets = 0;
            Ok(Self {
                tokens,
                connector: Arc::new(client_config).into(),
                acceptor: Some(Arc::new(server_config).into()),
            })
        })
    }
}

fn read_certificates(path: &Path) -> Result<Vec<CertificateDer<'static>>, Cause> {
    let certificates = CertificateDer::pem_slice_iter(&fs::read(path)?).collect::<Result<Vec<_>, _>>()?;
    if certificates.is_empty() { Err("the file has no certificate".into()) } else { Ok(certificates) }
}

fn read_tokens(path: &Path) -> Result<Vec<String>, Cause> {
    let text = fs::read_to_string(path)?;
    let lines = text.trim_start_matches('\u{feff}').lines().map(str::trim).filter(|line| !line.is_empty());
    let tokens = Vec::from_iter(lines.map(str::to_owned));
    if tokens.is_empty() || tokens.iter().any(|token| token.len() < TOKEN_LENGTH_MIN) {
        return Err(format!("the token must have at least {TOKEN_LENGTH_MIN} characters").into());
    }
    Ok(tokens)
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
    // With rcgen's default, P-384, a handshake takes several times as long (journal/decisions/cost-between-hosts.md).
    let generate_key = || KeyPair::generate_for(&rcgen::PKCS_ECDSA_P256_SHA256);
    let authority_key = generate_key()?;
    let mut authority = CertificateParams::default();
    authority.distinguished_name.push(DnType::CommonName, "meshvm cluster authority");
    authority.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
    authority.key_usages = vec![KeyUsagePurpose::KeyCertSign];
    let authority_pem = authority.self_signed(&authority_key)?.pem();

    let node_key = generate_key()?;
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
        (TOKEN_FILE, generate_token() + "\n"),
    ])
}

#[tokio::test]
async fn new_credentials_shake_hands_without_p384() {
    let directory = tempfile::tempdir().unwrap();
    create_credentials(directory.path(), &[]).unwrap();
    let secrets = Secrets::load_files(directory.path(), None, true).unwrap();
    let (initiator_end, acceptor_end) = tokio::io::duplex(1 << 20);
    let acceptance = secrets.acceptor.as_ref().unwrap().accept(acceptor_end);
    let (stream, _) = tokio::try_join!(secrets.connector.connect(get_node_name(), initiator_end), acceptance).unwrap();
    assert_eq!(stream.get_ref().1.negotiated_key_exchange_group().unwrap().name(), rustls::NamedGroup::X25519);
    let key = KeyPair::from_pem(&fs::read_to_string(directory.path().join(KEY_FILE)).unwrap()).unwrap();
    assert_eq!(key.algorithm(), &rcgen::PKCS_ECDSA_P256_SHA256);
}
