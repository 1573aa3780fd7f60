//! Operates clusters from outside: starts local node processes, initializes a cluster and monitors its health. Every
//! function blocks, so call it outside an async runtime.

mod catch_up;
mod cluster;
mod failure_domains;
mod files;
mod health;
mod initializer;
mod machine;
mod monitor;
mod polling;
mod scope;

pub use catch_up::CatchUpTracker;
pub use cluster::{
    ClusterOptions, LocalCluster, LocalNode, STARTUP_TIMEOUT, bind_probe, choose_node_count, find_private_addresses,
};
pub use failure_domains::FailureDomainHealth;
pub use files::{flush_file_system, replace_file};
pub use health::{ClusterHealth, NodeHealth, ShardHealth};
pub use initializer::{Initializer, InitializerProgress};
pub use machine::Machine;
pub use monitor::{Monitor, QUERY_TIMEOUT};
pub use polling::wait_until;
pub use scope::{TemporaryScope, clean_up_on_signal, clean_up_on_signals};
