//! `meshvm token`.

use std::fmt;
use std::process::ExitCode;

use anyhow::Result;
use clap::{Args, Subcommand};
use meshvm_client::{AccessRole, TokenChange, TokenList};
use serde::Serialize;

use super::block_on;
use crate::options::GlobalOptions;
use crate::text::{format_time, write_table};

/// Creates, lists and revokes the named tokens of clients
#[derive(Args)]
pub(crate) struct Arguments {
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {
    /// Prints a new token, once; a client reads it from MESHVM_TOKEN or from the file `token` of its credentials
    #[command(after_help = "Example:\n  meshvm token create prometheus --role reader")]
    Create {
        /// Recorded as the submitter of its jobs
        name: String,
        /// Readers may read and dry-run, writers may also import and run, admins may do everything
        #[arg(long, value_name = "reader|writer|admin")]
        role: AccessRole,
    },
    /// Lists the names and roles
    List,
    /// Makes every node refuse a token, also on open connections
    Revoke { name: String },
}

#[derive(Serialize)]
#[serde(untagged)]
enum Report {
    Change(TokenChange),
    List(TokenList),
}

impl fmt::Display for Report {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Change(TokenChange { token: Some(token), .. }) => formatter.write_str(token),
            Self::Change(TokenChange { name, .. }) => write!(formatter, "Revoked token {name}."),
            Self::List(TokenList { tokens }) => {
                let rows = tokens
                    .iter()
                    .map(|token| [token.name.clone(), token.role.to_string(), format_time(token.created_at_ms)]);
                write_table(formatter, ["NAME", "ROLE", "CREATED"], rows)
            }
        }
    }
}

pub(crate) fn execute(arguments: Arguments, options: &GlobalOptions) -> Result<ExitCode> {
    block_on(async {
        let client = options.connect().await?;
        let report = match arguments.command {
            Command::Create { name, role } => Report::Change(client.create_token(name, role).await?),
            Command::List => Report::List(client.list_tokens().await?),
            Command::Revoke { name } => Report::Change(client.revoke_token(name).await?),
        };
        if let Report::Change(TokenChange { pending_nodes, .. }) = &report
            && !pending_nodes.is_empty()
        {
            let nodes = Vec::from_iter(pending_nodes.iter().map(ToString::to_string)).join(", ");
            tracing::warn!("these nodes have not confirmed the change, and get it when they reach a peer: {nodes}");
        }
        options.print_report(&report)?;
        Ok(ExitCode::SUCCESS)
    })
}
