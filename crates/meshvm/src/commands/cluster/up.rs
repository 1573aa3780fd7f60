//! `meshvm cluster up`.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use clap::Args;
use meshvm_admin::{ClusterOptions, LocalCluster, Machine, STARTUP_TIMEOUT, choose_node_count};

use super::open_cluster;
use crate::options::GlobalOptions;

#[derive(Args)]
pub(super) struct Arguments {
    /// Where the cluster keeps its data and logs
    #[arg(long = "data-dir", value_name = "DIR")]
    directory: PathBuf,
    /// The number of nodes of a new cluster [default: one per core and per GiB of available memory, at least 3]
    #[arg(long, value_name = "N")]
    nodes: Option<usize>,
    /// The number of data shards of a new cluster [default: 4 per node]
    #[arg(long, value_name = "N")]
    shards: Option<u32>,
    /// How long to wait until the nodes serve
    #[arg(long, value_name = "SECONDS", default_value_t = STARTUP_TIMEOUT.as_secs())]
    timeout: u64,
    /// Settings of `meshvm node start` for the nodes that are started now or later
    #[arg(last = true, value_name = "NODE_SETTINGS")]
    node_arguments: Vec<String>,
}

pub(super) fn start_cluster(arguments: Arguments, options: &GlobalOptions) -> Result<LocalCluster> {
    let Arguments { directory, nodes, shards, timeout, node_arguments } = arguments;
    meshvm_storage::create_directory(&directory)?;
    // Two concurrent commands must not both create the cluster.
    let directory_lock = fs_err::File::open(&directory)?;
    directory_lock.file().lock().with_context(|| format!("cannot lock {}", directory.display()))?;
    if !LocalCluster::exists(&directory) {
        let node_count = nodes.unwrap_or(choose_node_count(&Machine::measure(&directory)?));
        let credentials = options.credentials.clone();
        let cluster_options = ClusterOptions { shard_count: shards, credentials, ..ClusterOptions::new(node_count) };
        LocalCluster::create(&std::env::current_exe()?, &directory, cluster_options)?;
    }
    let mut cluster = open_cluster(&directory)?;
    let (node_count, shard_count) = (cluster.nodes().len(), cluster.map().data_shard_count());
    ensure!(
        nodes.is_none_or(|nodes| nodes == node_count) && shards.is_none_or(|shards| shards == shard_count),
        "the cluster in {} was created with {node_count} nodes and {shard_count} shards, which --nodes and --shards \
         cannot change; `meshvm cluster reshard` changes the shard count",
        directory.display()
    );
    ensure!(
        options.credentials.is_none() || cluster.options().credentials.is_some(),
        "the cluster in {} was created without credentials, which --credentials and MESHVM_CREDENTIALS cannot change",
        directory.display()
    );
    let previous_arguments = cluster.options().node_arguments.clone();
    if !node_arguments.is_empty() {
        cluster.set_node_arguments(node_arguments)?;
    }
    match cluster.start(Duration::from_secs(timeout)) {
        Ok(started_nodes) => eprintln!("started {} of {node_count} nodes", started_nodes.len()),
        // Mistyped settings must not make every later start fail.
        Err(error) => return cluster.set_node_arguments(previous_arguments).and(Err(error)),
    }
    Ok(cluster)
}
