//! The settings of one node. They are kept in its data directory, so that a restart needs no other argument.

use std::io::ErrorKind;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use bytesize::ByteSize;
use clap::Args;
use meshvm_node::NodeOptions;
use meshvm_protocol::NAME_BYTES_MAX;
use meshvm_transport::Credentials;
use serde::{Deserialize, Serialize};
use serde_json::{Map, Value};

const SETTINGS_FILE: &str = "settings.json";
const MEMORY_BUDGET_MIN: ByteSize = ByteSize::mib(16);
/// Nodes that start within this time of each other cause one reshard.
const AUTOMATIC_RESHARD_DELAY_SECONDS: u32 = 30;
const REBUILD_RATE_MIN: ByteSize = ByteSize::mib(1);
/// With 0, even an idle node would write checkpoints without pause.
const CHECKPOINT_LOG_SIZE_MIN: ByteSize = ByteSize::kib(16);

#[derive(Args, Serialize, Deserialize)]
#[command(next_help_heading = "Settings (reused by a start without --peers, --members-file or --join)")]
pub(super) struct Settings {
    /// The address to bind, if it differs from this node's address among the members
    #[arg(long, value_name = "HOST:PORT")]
    pub(super) listen: Option<String>,
    /// This node's zone; a change moves replicas [default: the current one, and at first the host]
    #[arg(long, value_name = "NAME", value_parser = parse_failure_domain)]
    pub(super) failure_domain: Option<String>,
    /// The memory for queues and caches [default: 512MiB]
    #[arg(long = "memory-budget", value_name = "SIZE", value_parser = parse_byte_count)]
    pub(super) memory_budget_bytes: Option<u64>,
    /// The growth of the log that triggers a checkpoint [default: 1GiB]
    #[arg(long = "checkpoint-log-size", value_name = "SIZE", value_parser = parse_byte_count)]
    pub(super) checkpoint_log_bytes: Option<u64>,
    /// How long a follower waits for its leader before it starts an election [default: 250]
    #[arg(long, value_name = "MS", value_parser = clap::value_parser!(u32).range(20..=60_000))]
    pub(super) election_timeout_ms: Option<u32>,
    /// How long a peer may be silent before its replicas are rebuilt on other nodes [default: 60]
    #[arg(long = "rebuild-timeout", value_name = "SECONDS", value_parser = clap::value_parser!(u32).range(1..))]
    pub(super) rebuild_timeout_seconds: Option<u32>,
    /// While this node runs, the cluster does not reshard itself when it has grown to fewer than 2 shards per node
    // Off by default, because a cluster with fewer shards than nodes leaves nodes without stops. Turn it on to avoid the CPU
    // time and the disk space of an unplanned copy, and then run `cluster reshard` (journal/decisions/resharding.md).
    #[arg(long = "no-auto-reshard", value_name = "BOOL", num_args = 0..=1, default_missing_value = "true")]
    pub(super) has_fixed_shard_count: Option<bool>,
    /// How long all nodes must have answered since the last join before the cluster reshards itself [default: 30]
    #[arg(long = "auto-reshard-delay", value_name = "SECONDS")]
    pub(super) automatic_reshard_delay_seconds: Option<u32>,
    /// How long a replica may be silent before the other two prepare to restart without it [default: 2]
    #[arg(long = "pin-delay", value_name = "SECONDS")]
    pub(super) pin_delay_seconds: Option<u32>,
    /// Has no effect. Start scripts of release 0.1.0 may pass it.
    #[arg(long, hide = true)]
    pub(super) hot_stop_rate: Option<u32>,
    /// The percentage of a core that a hot partition takes on each of its delegates; 10000 turns them off [default: 30;
    /// within one host, only for partitions that are rarely written]
    #[arg(long = "delegate-load", value_name = "PERCENT", value_parser = clap::value_parser!(u32).range(1..))]
    pub(super) delegate_load_percent: Option<u32>,
    /// The bytes per second at which this node copies shards from other nodes [default: 64MiB]
    #[arg(long = "rebuild-rate", value_name = "SIZE", value_parser = parse_byte_count)]
    pub(super) rebuild_bytes_per_second: Option<u64>,
    /// With 1 or more, one thread takes over network I/O while the main thread is busy; with 0, none does [default: by
    /// cores per node]
    #[arg(long = "io-threads", value_name = "N")]
    pub(super) io_thread_count: Option<u8>,
    /// In a cluster of more nodes than this, hops use relays even on an idle cluster or one host [default: 128]
    #[arg(long, value_name = "NODES")]
    pub(super) relay_threshold: Option<usize>,
    /// Off by default, because it slows a cluster of one host down. Turn it on to measure the rounds, relays and
    /// compression of many hosts on one (journal/decisions/cost-between-hosts.md).
    #[arg(long = "spans-hosts", hide = true, value_name = "BOOL", num_args = 0..=1, default_missing_value = "true")]
    pub(super) spans_hosts: Option<bool>,
    /// Do not compress the states that are relayed between hosts; this saves CPU time on a fast network
    // Off by default, because a state then has 3.2 KB instead of 2.0 KB. It saves 6 µs per hop, so turn it on if sending 1.2 KB
    // costs less CPU time than that, and the network has bandwidth to spare (journal/decisions/cpu-per-stop.md).
    #[arg(long = "no-compression", value_name = "BOOL", num_args = 0..=1, default_missing_value = "true")]
    pub(super) is_uncompressed: Option<bool>,
    /// Do not accept a Unix socket in place of loopback TCP, for example to apply firewall rules or delays
    #[arg(long = "tcp-only", value_name = "BOOL", num_args = 0..=1, default_missing_value = "true")]
    pub(super) is_tcp_only: Option<bool>,
    /// Trust the data directory on another host; only for volumes that move between hosts and are never cloned
    #[arg(long = "exclusive-volumes", value_name = "BOOL", num_args = 0..=1, default_missing_value = "true")]
    pub(super) has_exclusive_volumes: Option<bool>,
    #[arg(skip)]
    pub(super) credentials_directory: Option<PathBuf>,
}

fn parse_byte_count(text: &str) -> Result<u64, String> {
    text.parse::<ByteSize>().map(|size| size.as_u64())
}

fn parse_failure_domain(name: &str) -> Result<String> {
    ensure!((1..=NAME_BYTES_MAX).contains(&name.len()), "a failure domain must have 1 to {NAME_BYTES_MAX} bytes");
    Ok(name.to_owned())
}

fn check_size(option: &str, byte_count: u64, size_min: ByteSize) -> Result<()> {
    let size = ByteSize(byte_count);
    ensure!(size >= size_min, "{option} is {size}, but the minimum is {size_min}");
    Ok(())
}

impl Settings {
    /// Takes each setting that was not given from the previous start in `data_directory`.
    pub(super) fn merge_with_stored(self, data_directory: &Path) -> Result<Self> {
        let path = data_directory.join(SETTINGS_FILE);
        let content = match fs_err::read(&path) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(self),
            content => content?,
        };
        let describe = || format!("{} is damaged: pass the members and the node's settings again", path.display());
        let mut merged: Map<_, _> = serde_json::from_slice(&content).with_context(describe)?;
        if let Value::Object(given) = serde_json::to_value(&self)? {
            merged.extend(given.into_iter().filter(|(_, value)| !value.is_null()));
        }
        serde_json::from_value(merged.into()).with_context(describe)
    }

    /// Writes only a change, so that a node can restart on a full disk.
    pub(super) fn store(&self, data_directory: &Path) -> Result<()> {
        let content = serde_json::to_string_pretty(self)?;
        if fs_err::read_to_string(data_directory.join(SETTINGS_FILE)).is_ok_and(|stored| stored.trim() == content) {
            return Ok(());
        }
        meshvm_admin::replace_file(data_directory, SETTINGS_FILE, &content)
    }

    pub(super) fn apply(&self, options: &mut NodeOptions) -> Result<()> {
        options.listen_address = self.listen.clone();
        options.config.relay_threshold = self.relay_threshold.unwrap_or(options.config.relay_threshold);
        options.config.compresses_transfers = !self.is_uncompressed.unwrap_or_default();
        options.config.spans_hosts = self.spans_hosts.unwrap_or_default();
        options.is_tcp_only = self.is_tcp_only.unwrap_or_default();
        options.has_exclusive_volumes = self.has_exclusive_volumes.unwrap_or_default();
        options.has_io_thread = self.io_thread_count.map(|count| count > 0);
        options.credentials = self.credentials_directory.as_deref().map(Credentials::load_for_node).transpose()?;
        let config = &mut options.config;
        config.failure_domain = self.failure_domain.clone();
        let delay_seconds = self.automatic_reshard_delay_seconds.unwrap_or(AUTOMATIC_RESHARD_DELAY_SECONDS);
        config.automatic_reshard_delay =
            (self.has_fixed_shard_count != Some(true)).then_some(Duration::from_secs(delay_seconds.into()));
        if let Some(byte_count) = self.memory_budget_bytes {
            check_size("--memory-budget", byte_count, MEMORY_BUDGET_MIN)?;
            config.memory_budget_bytes = byte_count.try_into()?;
        }
        if let Some(percent) = self.delegate_load_percent {
            config.delegate_core_share = f64::from(percent) / 100.0;
            config.delegates_writes_within_host = true;
        }
        if let Some(seconds) = self.pin_delay_seconds {
            config.pin_delay = Duration::from_secs(seconds.into());
        }
        if let Some(seconds) = self.rebuild_timeout_seconds {
            config.rebuild_timeout = Duration::from_secs(seconds.into());
        }
        if let Some(byte_count) = self.rebuild_bytes_per_second {
            check_size("--rebuild-rate", byte_count, REBUILD_RATE_MIN)?;
            config.snapshot_bytes_per_second = byte_count.try_into()?;
        }
        if let Some(byte_count) = self.checkpoint_log_bytes {
            check_size("--checkpoint-log-size", byte_count, CHECKPOINT_LOG_SIZE_MIN)?;
            config.checkpoint_log_bytes = byte_count;
            config.retained_log_bytes = config.retained_log_bytes.min(byte_count);
        }
        if let Some(timeout) = self.election_timeout_ms.map(|milliseconds| Duration::from_millis(milliseconds.into())) {
            config.heartbeat_interval = config.heartbeat_interval.min(timeout / 3);
            config.election_timeout = timeout;
        }
        Ok(())
    }
}

/// B1100. Any other value would replace the stored one.
#[test]
fn setting_that_is_not_given_is_null() {
    use clap::{Args, FromArgMatches};

    let matches = Settings::augment_args(clap::Command::new("start")).get_matches_from(["start"]);
    let settings = serde_json::to_value(Settings::from_arg_matches(&matches).unwrap()).unwrap();
    assert!(settings.as_object().unwrap().values().all(Value::is_null), "{settings}");
}
