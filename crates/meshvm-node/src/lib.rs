//! Drives the meshvm protocol core with real sockets, files and threads.
//!
//! One thread runs the core (`driver`). Tokio tasks encode, decode and do all socket I/O (`listener`, `peers`,
//! `clients`, `http`): on that thread while it has time to spare, otherwise on another (`io_runtime`). One thread
//! writes the log, one writes the store (`store_thread`), and one loads pages that the core would wait for (`disk`).
//! One sends keepalives while the core is late (`peers`). Long stops run on `workers`, and bulk operations on
//! `operation_worker`. They all reach the core through one channel of batched events (`inbox`), and
//! every queue between them is bounded in bytes (`quota`).

mod authorization;
mod clients;
mod connection_slots;
mod disk;
mod disk_meter;
mod driver;
mod fault_injection;
mod http;
mod http_disconnect;
mod inbox;
mod io_runtime;
mod lifecycle;
mod listener;
mod memory_monitor;
mod merge_pacing;
mod metric_descriptions;
mod metrics;
mod operation_worker;
mod options;
mod peers;
mod quota;
mod record_maintenance;
mod shared_files;
mod stop_signals;
mod store_files;
mod store_thread;
mod workers;

pub use lifecycle::{NodeError, NodeHandle, run_node};
pub use meshvm_core::{Config, install_panic_hook};
pub use metric_descriptions::describe_metric;
pub use options::NodeOptions;
pub use stop_signals::StopSignals;
