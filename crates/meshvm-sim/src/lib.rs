//! A deterministic simulator of a meshvm cluster.
//!
//! A seed selects a [`Scenario`]: a cluster, jobs and faults. [`run_scenario`] runs the production core and client in
//! virtual time, with simulated disks and network. It then heals every fault, requires that every program finishes
//! and that nothing leaks, and checks what the clients sent and received against each [`Promise`].

mod catalog_loss;
mod checks;
mod clients;
mod disk;
mod faults;
mod history;
#[cfg(test)]
mod lockstep_tests;
mod machine;
mod membership;
mod move_faults;
mod network;
mod object_store;
mod operation_monitor;
mod pause_monitor;
mod read_monitor;
mod replacements;
mod request_kinds;
mod restore_run;
mod rollback_evidence;
mod rollbacks;
mod scenario;
mod scheduler;
mod shared_files;
mod simulation;
mod store;
mod upgrades;
mod violation;
mod workload;

pub use faults::{Fault, FaultKind, Target};
pub use membership::Operation;
pub use network::NetworkConditions;
pub use scenario::{Mode, Scenario};
pub use simulation::{Report, run_scenario};
pub use violation::{Promise, Violation};
pub use workload::{JobEnding, JobPlan, ProgramInput, ProgramKind};
