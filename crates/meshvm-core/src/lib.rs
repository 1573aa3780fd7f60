//! The protocol core of meshvm: replication, custody transfer and fencing.
//!
//! The core has no clock, socket, file or thread. A driver (the real node or the simulator) opens a [`Node`] with
//! [`Recovery`], feeds it [`Input`]s and carries out its [`Effects`].
//!
//! | Module | Job |
//! |---|---|
//! | `store` | A shard's keys and values: memtables over the driver's checkpointed store. |
//! | `state` | The replicated state machine of a shard, and the commands that change it. |
//! | `replication` | Raft groups on the shared log, elections, rejoining after a start, snapshots. |
//! | `leader` | Everything volatile that only a leader does: admit, execute, propose, offer, rebuild. |
//! | `replica` | Joins the four for one shard. |
//! | `stop` | Runs one stop and builds its record. |
//! | `locks` | The locks and provisional writes of atomic programs. |
//! | `planner`, `delegate` | Choose between moving a state and fetching a partition, and carry out a fetch. |
//! | `membership` | Spreads the cluster map, creates and deletes replicas, and plans their moves. |
//! | `node` | Dispatches inputs to replicas and schedules their work. |

mod audit;
mod balancer;
mod checkpoint;
mod config;
mod context;
mod delegate;
mod elected_leader;
mod error;
mod finished_programs;
mod idle;
mod io;
mod leader;
mod liveness;
mod locks;
mod membership;
mod memory;
mod message;
mod metrics;
mod modules;
mod node;
mod pacing;
mod planner;
mod recovery;
mod replica;
mod replication;
mod routes;
mod shard_override;
mod state;
mod stop;
mod store;
mod throttle;
mod token;

pub use checkpoint::Checkpoint;
pub use config::{Config, Identity};
pub use error::FatalError;
pub use io::{Effects, Input, Log, LogPosition, LogReader, RequestId, StoreCursor, StoreView, StoreWrite, Timestamp};
pub use memory::MEMORY_PRESSURE_PERCENT;
pub use message::{Lane, PeerMessage};
pub use node::Node;
pub use recovery::Recovery;

/// The version of the log records, commands, keys and checkpoints that the core writes.
pub const DISK_FORMAT_VERSION: u32 = 1;
