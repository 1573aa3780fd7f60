//! Measured and verified runs on a temporary cluster, for `meshvm bench` and `meshvm demo`.

mod balance;
mod cases;
mod checker;
mod client_process;
mod load;
mod meter;
mod remote;
mod report;
mod session;
mod target;

use std::num::{NonZeroU32, NonZeroUsize};
use std::path::PathBuf;
use std::time::Duration;

use clap::Args;
use meshvm_client::parse_variant;
use meshvm_protocol::Placement;

pub(crate) use self::cases::{Case, FullSizeSettings, load_reported_files};
pub(crate) use self::report::Report;

/// What may differ from a case's definition.
#[derive(Args, Clone, Default)]
pub(crate) struct Settings {
    /// The number of node processes [default: as for `cluster up`; pauses: 40; dense: 400]
    #[arg(long = "nodes", value_name = "N")]
    pub(crate) node_count: Option<usize>,
    /// The number of data shards [default: 4 per node]
    #[arg(long = "shards", value_name = "N")]
    pub(crate) shard_count: Option<u32>,
    /// The seed of the data and the faults [default: random]
    #[arg(long)]
    pub(crate) seed: Option<u64>,
    /// The number of programs in the job, or in flight [default: by case, mostly 50000; full-size: 125 per node]
    #[arg(long = "programs", value_name = "N")]
    pub(crate) program_count: Option<NonZeroUsize>,
    /// The length of the load (sustained: 1800, pauses: 120, failover: 60, atomic-conflict: 3 per level), pause
    /// (memory: 5) or idle time (dense: 10)
    #[arg(long = "duration", value_name = "SECONDS")]
    pub(crate) duration_seconds: Option<NonZeroU32>,
    /// Launch the job at this many programs per second instead of all at once
    #[arg(long, value_name = "N")]
    pub(crate) rate: Option<NonZeroU32>,
    /// Whether a stop moves the state to the data or fetches the data
    #[arg(long, default_value = "auto", value_name = "auto|move|fetch", value_parser = parse_variant::<Placement>)]
    pub(crate) placement: Placement,
    /// Use records.jsonl and inputs.jsonl in DIR, and generate them there if they are missing
    #[arg(long, value_name = "DIR")]
    pub(crate) data_directory: Option<PathBuf>,
    /// Only generate the files of --data-directory
    #[arg(long = "generate-only", requires = "data_directory")]
    pub(crate) is_generation_only: bool,
    /// Create the temporary cluster in DIR [default: $TMPDIR or /tmp]
    #[arg(long, value_name = "DIR")]
    pub(crate) work_directory: Option<PathBuf>,
    /// Append the nodes' logs to files in DIR, which are kept
    #[arg(long, value_name = "DIR")]
    pub(crate) log_directory: Option<PathBuf>,
    /// The number of partitions, each with 16 or 256 records [default: by case, mostly 2 per program]
    #[arg(long = "manifests", value_name = "N")]
    pub(crate) manifest_count: Option<usize>,
    /// The skew of the partitions; 0 is uniform [default: by case, mostly 0.8]
    #[arg(long, value_name = "EXPONENT")]
    pub(crate) zipf_exponent: Option<f64>,
    /// The number of partitions that all programs share [default: shared-partition: 1; reference-table: 4]
    #[arg(long = "shared-partitions", value_name = "N", value_parser = clap::value_parser!(u16).range(1..=10_000))]
    pub(crate) shared_partition_count: Option<u16>,
    /// Use the running cluster at --address instead of a temporary one; the generated records stay in it
    #[arg(long = "remote", conflicts_with_all = ["node_count", "shard_count", "data_directory", "log_directory", "tls", "node_arguments"])]
    pub(crate) is_remote: bool,
    /// Start the job at this Unix time, to load a cluster from several machines at once
    #[arg(long = "start-at", value_name = "SECONDS", requires = "is_remote")]
    pub(crate) start_time: Option<u32>,
    /// Encrypt all connections
    #[arg(long)]
    pub(crate) tls: bool,
    /// Settings of `meshvm node start`, such as --memory-budget 256MiB
    #[arg(last = true, value_name = "NODE_SETTINGS")]
    pub(crate) node_arguments: Vec<String>,
    #[command(flatten)]
    pub(crate) full_size: FullSizeSettings,
}

impl Settings {
    pub(crate) fn get_work_directory(&self) -> PathBuf {
        self.work_directory.clone().unwrap_or_else(std::env::temp_dir)
    }

    fn get_duration(&self, default_seconds: u32) -> Duration {
        Duration::from_secs(self.duration_seconds.map_or(default_seconds, u32::from).into())
    }
}
