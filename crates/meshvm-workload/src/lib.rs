//! The workloads of the demo, the benchmarks and the tests: their programs, generated data, and native checks of a
//! run's answers.

pub mod bad_programs;
mod digest;
mod generator;
mod invoice;
mod json_lines;
mod large_invoice;
mod model;
mod parcel_sweep;
mod permutation;
mod python;
mod replay;
mod routes;
mod shapes;
mod shared_partitions;
mod sparse_replay;
mod store;
mod sweep;
mod transfers;
mod verdict;

pub use digest::{DatasetDigests, RecordDigest};
pub use generator::{Dataset, DatasetOptions, DatasetPart, Generator, generate_dataset};
pub use invoice::InvoiceFormat;
pub use large_invoice::LargeInvoice;
pub use parcel_sweep::{PARCEL_SWEEP_SOURCE, ParcelTotals};
pub use permutation::NUMBER_LIMIT as MANIFEST_COUNT_MAX;
pub use python::{get_workload_directory, run_python_script};
pub use replay::{Replay, Requests, verify_run};
pub use shapes::Shape;
pub use shared_partitions::SharedPartitions;
pub use sparse_replay::SparseReplay;
pub use sweep::{SWEEP_SOURCE, verify_sweep};
pub use transfers::{Transfer, TransferLedger, TransferOptions};
pub use verdict::Verdict;

/// The source of `workload/reconcile.py`.
pub const RECONCILE_SOURCE: &str = include_str!("../workload/reconcile.py");
