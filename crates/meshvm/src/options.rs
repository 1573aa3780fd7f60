//! Options that every command accepts.

use std::io::Write;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Result, ensure};
use clap::Args;
use meshvm_admin::Monitor;
use meshvm_client::{Client, ClientOptions, Credentials};
use serde::Serialize;

#[derive(Args, Clone, Debug, Default)]
#[command(next_help_heading = "Global options")]
pub(crate) struct GlobalOptions {
    /// Any nodes of the cluster
    #[arg(long, global = true, env = "MESHVM_ADDRESS", value_delimiter = ',', value_name = "HOST:PORT[,...]")]
    pub(crate) address: Vec<String>,
    /// Directory written by `meshvm credentials create`; required unless the cluster listens on loopback only.
    /// MESHVM_TOKEN replaces its file `token`
    #[arg(long, global = true, env = "MESHVM_CREDENTIALS", value_name = "DIR")]
    pub(crate) credentials: Option<PathBuf>,
    /// Give up when a shard serves no request for this long [default: 120]
    #[arg(long, global = true, env = "MESHVM_REQUEST_TIMEOUT", value_name = "SECONDS")]
    pub(crate) request_timeout: Option<std::num::NonZeroU32>,
    /// Send large runs through this many nodes; 0 connects to every node [default: 20 to 50 from 80 hosts on, else 0]
    #[arg(long, global = true, env = "MESHVM_GATEWAYS", value_name = "N")]
    pub(crate) gateways: Option<usize>,
    /// Print JSON instead of text
    #[arg(long, global = true)]
    pub(crate) json: bool,
}

impl GlobalOptions {
    pub(crate) fn require_addresses(&self) -> Result<&[String]> {
        ensure!(
            self.address.iter().any(|address| !address.is_empty()),
            "no cluster is named: pass --address HOST:PORT or set MESHVM_ADDRESS (`meshvm cluster up` prints it)"
        );
        Ok(&self.address)
    }

    pub(crate) fn load_client_options(&self) -> Result<ClientOptions> {
        // Not an option, because other users can read a command line.
        let token = std::env::var("MESHVM_TOKEN").ok();
        let load_credentials = |directory| Credentials::load_with_token(directory, token.as_deref());
        let credentials = self.credentials.as_deref().map(load_credentials).transpose()?;
        let mut options = ClientOptions { credentials, gateway_count: self.gateways, ..Default::default() };
        if let Some(seconds) = self.request_timeout {
            options.request_timeout = Duration::from_secs(seconds.get().into());
        }
        Ok(options)
    }

    pub(crate) async fn connect(&self) -> Result<Client> {
        Ok(Client::connect(self.require_addresses()?, self.load_client_options()?).await?)
    }

    pub(crate) fn create_monitor(&self) -> Result<Monitor> {
        Monitor::new(self.require_addresses()?.to_vec(), self.load_client_options()?.credentials)
    }

    /// Prints `report` to stdout: as one line of JSON with `--json`, else as text.
    pub(crate) fn print_report(&self, report: &(impl Serialize + std::fmt::Display)) -> Result<()> {
        let text = if self.json { serde_json::to_string(report)? } else { report.to_string() };
        Ok(writeln!(std::io::stdout(), "{}", text.trim_end())?)
    }
}
