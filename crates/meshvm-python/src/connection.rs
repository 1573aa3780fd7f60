//! The connections that the calls of one Python client share.

use std::num::NonZeroU32;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, ensure};
use meshvm_client::{Client, ClientOptions, Credentials};
use pyo3::prelude::*;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tokio::sync::OnceCell;

/// Two sockets, and as many descriptors again for the application.
const DESCRIPTORS_PER_NODE: u64 = 4;

#[derive(Clone, PartialEq, FromPyObject)]
#[pyo3(from_item_all)]
pub(crate) struct Settings {
    addresses: Vec<String>,
    credentials: Option<PathBuf>,
    token: Option<String>,
    request_timeout: Option<NonZeroU32>,
    gateways: Option<usize>,
}

/// Connects at its first use.
pub(crate) struct Connection {
    pub(crate) settings: Settings,
    client: arc_swap::ArcSwap<OnceCell<Client>>,
}

impl Connection {
    pub(crate) fn new(settings: Settings) -> Self {
        Self { settings, client: Default::default() }
    }

    pub(crate) async fn get_client(&self) -> Result<Client> {
        self.client.load_full().get_or_try_init(|| self.connect()).await.cloned()
    }

    /// Makes the next call read the credentials and discover the cluster again, in case either was replaced.
    pub(crate) fn reset(&self) {
        self.client.store(Arc::default());
    }

    async fn connect(&self) -> Result<Client> {
        let Settings { addresses, credentials, token, request_timeout, gateways } = &self.settings;
        ensure!(
            !addresses.is_empty(),
            "no cluster is named: pass address=\"HOST:PORT\" or set MESHVM_ADDRESS (`meshvm cluster up` prints it)"
        );
        let load_credentials = |directory| Credentials::load_with_token(directory, token.as_deref());
        let credentials = credentials.as_deref().map(load_credentials).transpose()?;
        let mut options = ClientOptions { credentials, gateway_count: *gateways, ..Default::default() };
        if let Some(seconds) = request_timeout {
            options.request_timeout = Duration::from_secs(seconds.get().into());
        }
        let client = Client::connect(addresses, options).await?;
        let limit = getrlimit(Resource::Nofile);
        if limit.current.is_some_and(|count| count < DESCRIPTORS_PER_NODE * client.map().members.len() as u64) {
            let _ = setrlimit(Resource::Nofile, Rlimit { current: limit.maximum, ..limit });
        }
        Ok(client)
    }
}
