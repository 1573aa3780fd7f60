//! `meshvm location`.

use std::fmt;
use std::process::ExitCode;

use anyhow::Result;
use clap::{Args, Subcommand};
use meshvm_client::{Location, LocationList, StorageUrl};
use serde::Serialize;

use super::block_on;
use crate::options::GlobalOptions;
use crate::text::write_table;

/// Allows the nodes to read and write files in object storage or in a shared directory
#[derive(Args)]
pub(crate) struct Arguments {
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {
    /// Allows every URL below URL; credentials and endpoints come from the environment of the nodes
    #[command(
        after_help = "Examples:\n  meshvm location add lake s3://bucket/meshvm\n  meshvm location add shared file:///mnt/shared"
    )]
    Add {
        name: String,
        /// A prefix of s3://, gs:// or az://, or a file:// directory that all nodes mount
        url: StorageUrl,
    },
    /// Lists the names and URLs
    List,
    /// Forbids a location again, and leaves its files
    Remove { name: String },
}

#[derive(Serialize)]
#[serde(untagged)]
enum Report {
    Added(Location),
    Removed(Location),
    List(LocationList),
}

impl fmt::Display for Report {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Added(Location { name, url }) => write!(formatter, "Location {name} allows {url}."),
            Self::Removed(Location { name, .. }) => write!(formatter, "Removed location {name}."),
            Self::List(LocationList { locations }) => {
                let rows = locations.iter().map(|location| [location.name.clone(), location.url.to_string()]);
                write_table(formatter, ["NAME", "URL"], rows)
            }
        }
    }
}

pub(crate) fn execute(arguments: Arguments, options: &GlobalOptions) -> Result<ExitCode> {
    block_on(async {
        let client = options.connect().await?;
        options.print_report(&match arguments.command {
            Command::Add { name, url } => Report::Added(client.add_location(name, url).await?),
            Command::List => Report::List(client.list_locations().await?),
            Command::Remove { name } => Report::Removed(client.remove_location(name).await?),
        })?;
        Ok(ExitCode::SUCCESS)
    })
}
