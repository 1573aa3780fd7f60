//! `meshvm feed`.

use std::fmt;
use std::process::ExitCode;

use anyhow::Result;
use clap::{Args, Subcommand};
use indicatif::HumanBytes;
use meshvm_client::{FeedCreateArguments, FeedDeletion, FeedList, FeedListing, FeedReadArguments};
use serde::Serialize;

use super::block_on;
use crate::data_output::{DataOutput, create_spinner};
use crate::options::GlobalOptions;
use crate::text::write_table;

/// Delivers every committed change of the records to other systems, exactly once
#[derive(Args)]
pub(crate) struct Arguments {
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {
    /// Starts to keep the changes of jobs, imports and undos
    #[command(after_help = "Examples:\n  meshvm feed create warehouse --snapshot\n  \
        meshvm feed create billing --partitions invoice/ --retention 30d")]
    Create(FeedCreateArguments),
    /// Lists the feeds, with their size and lag
    List,
    /// Writes changes as JSON Lines; each batch ends with a line {"cursor": "..."}
    #[command(after_help = "Examples:\n  meshvm feed read warehouse > changes.jsonl\n  \
        meshvm feed read warehouse --after \"$(tail -n 1 changes.jsonl | jq -r .cursor)\" --follow")]
    Read(FeedReadArguments),
    /// Deletes a feed, and frees the space of its changes
    Delete { name: String },
}

#[derive(Serialize)]
#[serde(untagged)]
enum Report {
    Created(FeedListing),
    List(FeedList),
    Deleted(FeedDeletion),
}

fn format_row(feed: &FeedListing) -> [String; 7] {
    [
        feed.name.clone(),
        if feed.is_ready { "ready" } else { "starting" }.to_owned(),
        format!("{}*", feed.partitions.escape_debug()),
        if feed.snapshot { "yes" } else { "no" }.to_owned(),
        format!("{:#}", jiff::SignedDuration::from_secs(feed.retention_seconds as i64)),
        HumanBytes(feed.retained_bytes).to_string(),
        format!("{:.1} s", feed.lag_seconds),
    ]
}

impl fmt::Display for Report {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Created(FeedListing { name, .. }) => {
                write!(formatter, "Feed {name} is ready. Read it with `meshvm feed read {name}`.")
            }
            Self::List(FeedList { feeds }) => {
                let header = ["NAME", "STATE", "PARTITIONS", "SNAPSHOT", "RETENTION", "RETAINED", "LAG"];
                write_table(formatter, header, feeds.iter().map(format_row))
            }
            Self::Deleted(FeedDeletion { deleted }) => write!(formatter, "Deleted feed {deleted}."),
        }
    }
}

pub(crate) fn execute(arguments: Arguments, options: &GlobalOptions) -> Result<ExitCode> {
    block_on(async {
        let client = options.connect().await?;
        let report = match arguments.command {
            Command::Create(arguments) => {
                let _spinner = create_spinner("starting the feed");
                Report::Created(client.create_feed(arguments.into()).await?)
            }
            Command::List => Report::List(client.list_feeds().await?),
            Command::Delete { name } => Report::Deleted(client.delete_feed(name).await?),
            Command::Read(arguments) => {
                let blocks = arguments.start_read(&client).await?;
                DataOutput::open(None)?.write_lines(blocks, "lines").await?;
                return Ok(ExitCode::SUCCESS);
            }
        };
        options.print_report(&report)?;
        Ok(ExitCode::SUCCESS)
    })
}
