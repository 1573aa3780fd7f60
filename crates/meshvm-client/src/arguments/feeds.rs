//! The arguments of `feed create` and `feed read`.

use std::time::Duration;

use clap::Args;
use meshvm_protocol::{FeedDefinition, FeedPart};

use crate::{Client, FeedReadOptions, Result, TaskStream, parse_duration};

pub const DEFAULT_FEED_RETENTION: &str = "7d";

#[derive(Args)]
pub struct FeedCreateArguments {
    name: String,
    /// Only the partitions that start with PREFIX
    #[arg(long, value_name = "PREFIX", allow_hyphen_values = true)]
    partitions: Option<String>,
    /// How long the feed keeps a change, such as 12h or 30d
    #[arg(long, value_name = "DURATION", default_value = DEFAULT_FEED_RETENTION, value_parser = parse_duration)]
    retention: Duration,
    /// Begins with the records of one instant
    #[arg(long)]
    snapshot: bool,
}

impl From<FeedCreateArguments> for FeedDefinition {
    fn from(FeedCreateArguments { name, partitions, retention, snapshot }: FeedCreateArguments) -> Self {
        Self { name, partition_prefix: partitions.unwrap_or_default(), retention, has_snapshot: snapshot }
    }
}

#[derive(Args)]
pub struct FeedReadArguments {
    name: String,
    /// Continues after a cursor of an earlier read
    #[arg(long, value_name = "CURSOR")]
    after: Option<String>,
    /// Waits for further changes, and does not end
    #[arg(long)]
    follow: bool,
    /// Reads one of N parts of the partitions; I counts from 0
    #[arg(long, value_name = "I/N")]
    part: Option<FeedPart>,
}

impl FeedReadArguments {
    pub async fn start_read(self, client: &Client) -> Result<TaskStream<Vec<u8>>> {
        let Self { name, after, follow, part } = self;
        client.read_feed(&name, FeedReadOptions { after, follow, part }).await
    }
}
