//! `meshvm cluster accept-disks`.

use std::collections::BTreeSet;
use std::fmt;
use std::time::Duration;

use anyhow::{Result, ensure};
use clap::Args;
use meshvm_client::RecoveryClient;
use meshvm_protocol::{NodeId, ShardId, accept_disks};
use serde::Serialize;

use crate::commands::block_on;
use crate::options::GlobalOptions;
use crate::text::format_count;

#[derive(Args)]
pub(super) struct Arguments {
    /// Also accept the shards that wait for a stalled shard, although its nodes may have proof of an old disk
    #[arg(long)]
    force: bool,
    /// Let restarted replicas that wait only for this dead node go on, because their disks are no old copies
    #[arg(long, value_name = "ID")]
    without_node: Option<u32>,
    /// With --without-node, also accept logs that end in an incomplete group commit, as after a power cut
    #[arg(long, requires = "without_node")]
    accept_uncertain: bool,
    /// How long to wait for the shards
    #[arg(long, value_name = "SECONDS", default_value_t = 60)]
    timeout: u32,
}

#[derive(Serialize)]
struct Report {
    accepted_shards: BTreeSet<ShardId>,
}

impl fmt::Display for Report {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.accepted_shards.len() {
            0 => write!(formatter, "No shard is unconfirmed, so nothing was changed."),
            count => {
                write!(formatter, "Accepted the disks of {}. All programs continue.", format_count(count, "shard"))
            }
        }
    }
}

pub(super) fn execute(arguments: Arguments, options: &GlobalOptions) -> Result<()> {
    block_on(async {
        let deadline = tokio::time::Instant::now() + Duration::from_secs(arguments.timeout.into());
        let transport = RecoveryClient { client: options.connect().await?, deadline };
        let map = transport.client.map().clone();
        let absent_node = arguments.without_node.map(NodeId);
        if let Some(node) = absent_node {
            ensure!(map.members.contains_key(&node), "--without-node is {node}, which is not a member of the cluster");
        }
        options.print_report(&Report {
            accepted_shards: accept_disks(&transport, &map, arguments.force, absent_node, arguments.accept_uncertain)
                .await?,
        })
    })
}
