//! The benchmark cases: their data, and which module measures them.

mod atomic;
mod bad_programs;
mod dense;
mod failover;
mod full_size;
mod isolation;
mod large_invoice;
mod large_job;
mod lone;
mod memory;
mod sustained;
mod sweep;

use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use clap::ValueEnum;
use meshvm_workload::{DatasetOptions, InvoiceFormat, Shape, SharedPartitions};
use serde::Serialize;

pub(crate) use self::full_size::{FullSizeSettings, load_reported_files};
use super::balance::describe_balance;
use super::remote::RemoteCluster;
use super::session::{DataFiles, Session, prepare_dataset};
use super::{Report, Settings};
use crate::options::GlobalOptions;

const INVOICE_LINE_BYTES: usize = 32;
/// Skewed enough that every parcel leads to the same manifest.
const SINGLE_PARTITION_EXPONENT: f64 = 64.0;

#[derive(Clone, Copy, PartialEq, Eq, ValueEnum, Serialize)]
#[serde(rename_all = "kebab-case")]
pub(crate) enum Case {
    /// 50,000 reconciliation programs at once: 5 to 40 stops, 4 to 64 KB of state, Zipf-skewed partitions
    Main,
    /// 20 consecutive `main` jobs on 7.5 million records per node, with 125 programs per node and job
    FullSize,
    /// 10,000 programs that scan 256 records at each stop
    Scan,
    /// `main` with a fifth of the stops on one partition
    Hot,
    /// One program of 20 hops at a time on an idle cluster
    Lone,
    /// 50,000 programs in flight for 30 minutes, finished jobs deleted
    Sustained,
    /// `sustained` on 40 nodes, one of them paused for 0.2 to 2 s every 3 s, against the same without pauses
    Pauses,
    /// Kills, pauses and cuts off the busiest leader under full load
    Failover,
    /// The latency of other programs during `hot`, against the same without a hot partition
    Isolation,
    /// 100 programs beside 3,000 endless ones on their partitions, and the cancellation of those
    BadPrograms,
    /// Jobs of 100 programs beside the run, launch and cancellation of 2 million, and beside an import of as many records
    LargeJob,
    /// 50,000 programs of 64 KB through one partition, with its leader paused and without
    Memory,
    /// `main` on 400 nodes, against the default node count, and the cost of an idle node
    Dense,
    /// The state is 400 small dicts
    SmallObjects,
    /// The state grows by 16 tuples at each stop
    GrowingState,
    /// Each stop rewrites 1,024 integers
    RewrittenState,
    /// Each stop scans 256 records, and only the last one writes
    ReadMostly,
    /// 4 to 64 KB of state go back and forth between two partitions
    PingPong,
    /// 4,000 reconciliation programs with 512 KB of state, which is far more than a partition
    LargeState,
    /// The state is two values
    TinyState,
    /// The input is 64 to 1,024 small dicts, which are grouped and changed in place
    GroupedRows,
    /// Each stop scans a range of 100 to 200 records in one of 64 partitions, and inserts and deletes one
    RangeScans,
    /// A recursive walk whose tree of small objects grows by 16 nodes at each stop
    GraphWalk,
    /// Each stop parses and formats lines of a text of up to 64 KB that is not ASCII
    TextReport,
    /// Each stop reads a module-level dict of 20,000 rates
    RateTable,
    /// Every fourth stop reads three of 100,000 records of one partition, updates a counter there and inserts a record
    SharedPartition,
    /// Half the stops only read one of four tables of 64 records, which are amended at one visit in 2,000
    ReferenceTable,
    /// 200,000 @atomic transfers between accounts of their own, against the same as plain programs
    Atomic,
    /// `atomic`, where each transfer also adds to one shared counter
    AtomicCounter,
    /// @atomic transfers among 16 accounts, with 1 to 50,000 in flight
    AtomicConflict,
    /// One invoice with lines in 2,000 manifests and one child for each, against the same invoice split by the client
    LargeInvoice,
    /// The totals and the top 100 of 50,000 partitions with --combine, against the same with one result per partition
    Sweep,
}

impl Case {
    pub(crate) fn validate_settings(self, settings: &Settings) -> Result<()> {
        if self == Self::FullSize {
            ensure!(settings.data_directory.is_none(), "full-size has no data files, so it takes no --data-directory");
        } else {
            let is_unset = settings.full_size == FullSizeSettings::default();
            ensure!(
                is_unset,
                "--records-per-node, --jobs and the other options in their group apply only to full-size"
            );
        }
        settings.full_size.validate_operations(settings.is_remote)
    }

    pub(crate) fn generate_dataset(self, settings: &Settings, directory: &Path) -> Result<()> {
        prepare_dataset(&self.choose_dataset(settings), directory).map(drop)
    }

    /// Runs the case on the cluster that `global_options` name.
    pub(crate) fn run_remotely(self, settings: &Settings, global_options: &GlobalOptions) -> Result<Report> {
        let is_single_job = matches!(self, Self::Main | Self::Scan | Self::Hot | Self::LargeState);
        ensure!(
            is_single_job || self.get_shape().is_some() || self == Self::FullSize,
            "--remote needs full-size or a case that is one job, such as main"
        );
        let cluster = RemoteCluster::connect(global_options)?;
        let options =
            DatasetOptions { partition_prefix: cluster.partition_prefix.clone(), ..self.choose_dataset(settings) };
        let settings = Settings { tls: global_options.credentials.is_some(), ..settings.clone() };
        if self == Self::FullSize {
            let files = DataFiles::Omitted { seed: options.seed };
            let session = Session::prepare(&settings, files, None, |_, _| Ok(cluster))?;
            return Ok(Report { case: Some(self), ..full_size::run(session, &options)? });
        }
        let files = DataFiles::Generated(&options);
        let mut session = Session::prepare(&settings, files, self.get_shape(), |_, _| Ok(cluster))?;
        session.import_records()?;
        session.wait_for_start_time()?;
        let (figures, nodes, ()) = session.measure_job(|_, _| Ok(()))?;
        Ok(Report { case: Some(self), ..session.verify_job(figures)? }.with_details(describe_balance(&nodes)))
    }

    pub(crate) fn run(self, settings: &Settings) -> Result<Report> {
        let options = self.choose_dataset(settings);
        let report = match self {
            Self::FullSize => full_size::run_locally(settings, &options),
            Self::Lone => lone::run(settings, &options),
            Self::Sustained => sustained::run(settings, &options),
            Self::Pauses => sustained::run_with_pauses(settings, &options),
            Self::Failover => failover::run(settings, &options),
            Self::Isolation => isolation::run(settings, &options),
            Self::LargeJob => large_job::run(settings, &options),
            Self::BadPrograms => bad_programs::run(settings, &options),
            Self::Memory => memory::run(settings, &options),
            Self::Dense => dense::run(settings, &options),
            Self::Atomic | Self::AtomicCounter => {
                atomic::compare_with_plain(settings, options.seed, options.program_count, self == Self::AtomicCounter)
            }
            Self::AtomicConflict => atomic::measure_conflict(settings, options.seed, options.program_count),
            Self::LargeInvoice => large_invoice::compare_with_split(settings, options.seed, options.program_count),
            Self::Sweep => sweep::compare_with_results(settings, options.seed, options.program_count),
            _ => run_single_job(settings, &options, self.get_shape()),
        };
        Ok(Report { case: Some(self), ..report? })
    }

    fn get_shape(self) -> Option<Shape> {
        Some(match self {
            Self::SmallObjects => Shape::SmallObjects,
            Self::GrowingState => Shape::GrowingState,
            Self::RewrittenState => Shape::RewrittenState,
            Self::ReadMostly => Shape::ReadMostly,
            Self::PingPong => Shape::PingPong,
            Self::TinyState => Shape::TinyState,
            Self::GroupedRows => Shape::GroupedRows,
            Self::RangeScans => Shape::RangeScans,
            Self::GraphWalk => Shape::GraphWalk,
            Self::TextReport => Shape::TextReport,
            Self::RateTable => Shape::RateTable,
            Self::SharedPartition => Shape::SharedPartition,
            Self::ReferenceTable => Shape::ReferenceTable,
            _ => return None,
        })
    }

    fn choose_dataset(self, settings: &Settings) -> DatasetOptions {
        let default_program_count = match self {
            Self::Lone => 200,
            Self::BadPrograms | Self::LargeJob => 100,
            Self::Atomic | Self::AtomicCounter => 200_000,
            Self::LargeState => 4_000,
            Self::LargeInvoice => 2_000,
            Self::SharedPartition => 30_000,
            Self::Scan | Self::ReadMostly | Self::RewrittenState => 10_000,
            Self::GroupedRows | Self::RangeScans | Self::GraphWalk | Self::TextReport | Self::RateTable => 10_000,
            _ => 50_000,
        };
        let program_count = settings.program_count.map_or(default_program_count, usize::from);
        let seed = settings.seed.unwrap_or_else(|| rand::random::<u32>().into());
        let mut options = DatasetOptions::new(seed, program_count);
        if self.get_shape().is_some_and(|shape| !matches!(shape, Shape::PingPong | Shape::ReferenceTable)) {
            options.invoice_bytes = INVOICE_LINE_BYTES..=INVOICE_LINE_BYTES;
        }
        let options = match self {
            Self::Scan | Self::ReadMostly => {
                DatasetOptions { manifest_count: program_count.div_ceil(2), parcels_per_manifest: 256, ..options }
            }
            Self::RangeScans => DatasetOptions { manifest_count: 64, parcels_per_manifest: 256, ..options },
            Self::GroupedRows => DatasetOptions {
                invoice_format: InvoiceFormat::Rows,
                invoice_bytes: 2048..=32768,
                zipf_exponent: 1.2,
                ..options
            },
            Self::SharedPartition => {
                let partition_count = settings.shared_partition_count.map_or(1, usize::from);
                DatasetOptions {
                    invoice_format: InvoiceFormat::Rows,
                    invoice_bytes: 100 * INVOICE_LINE_BYTES..=500 * INVOICE_LINE_BYTES,
                    shared_partitions: Some(SharedPartitions {
                        partition_count,
                        record_count: 100_000 / partition_count,
                    }),
                    ..options
                }
            }
            Self::ReferenceTable => {
                let partition_count = settings.shared_partition_count.map_or(4, usize::from);
                DatasetOptions {
                    shared_partitions: Some(SharedPartitions { partition_count, record_count: 64 }),
                    ..options
                }
            }
            Self::TextReport => {
                DatasetOptions { invoice_format: InvoiceFormat::Text, invoice_bytes: 2048..=40960, ..options }
            }
            Self::LargeState => DatasetOptions { invoice_bytes: 512 << 10..=512 << 10, ..options },
            Self::Hot | Self::Isolation => DatasetOptions { zipf_exponent: 1.2, ..options },
            Self::Lone => {
                DatasetOptions { stop_counts: lone::HOP_COUNT..=lone::HOP_COUNT, manifest_count: 2000, ..options }
            }
            // The first stop is on a random partition, so that every shard is a sender; two on the hot one follow.
            Self::Memory => DatasetOptions {
                zipf_exponent: SINGLE_PARTITION_EXPONENT,
                manifest_count: 2000,
                stop_counts: 3..=3,
                invoice_bytes: 65536..=65536,
                ..options
            },
            _ => options,
        };
        DatasetOptions {
            manifest_count: settings.manifest_count.unwrap_or(options.manifest_count),
            zipf_exponent: settings.zipf_exponent.unwrap_or(options.zipf_exponent),
            ..options
        }
    }
}

fn run_single_job(settings: &Settings, options: &DatasetOptions, shape: Option<Shape>) -> Result<Report> {
    let session = Session::start_loaded(settings, options, shape)?;
    let (figures, ..) = session.measure_job(|_, _| Ok(()))?;
    session.verify_job(figures)
}

/// Sleeps until `deadline`, and returns `false` if the load ends first.
fn sleep_until(deadline: Instant, has_ended: &dyn Fn() -> bool) -> bool {
    while let Some(remaining) = deadline.checked_duration_since(Instant::now()).filter(|_| !has_ended()) {
        std::thread::sleep(remaining.min(Duration::from_millis(100)));
    }
    !has_ended()
}
