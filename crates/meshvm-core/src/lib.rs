//! The protocol core of meshvm: replication, custody transfer and fencing.
//!
//! The core has no clock, socket, file or thread. A driver (the real node or the simulator) opens a [`Node`] with
//! [`Startup`], feeds it [`Input`]s and carries out its [`Effects`].
//!
//! The main modules, from the outside in:
//!
//! | Module | Job |
//! |---|---|
//! | `node` | Dispatches inputs to replicas and schedules their work. |
//! | `context` | What the replicas of a node share, and their outgoing messages. |
//! | `replica` | Joins the next four for one shard. |
//! | `leader` | Everything volatile that only a leader does: admit, execute, propose, offer, rebuild. |
//! | `replication` | Raft groups on the shared log, elections, rejoining after a start, snapshots. |
//! | `state` | The replicated state machine of a shard, and the commands that change it. |
//! | `store` | A shard's keys and values: memtables over the driver's checkpointed store. |
//! | `stop` | Runs one stop and builds its record. |
//! | `locks` | The locks and provisional writes of atomic programs. |
//! | `routing` | The leaders of all shards, and the relays on the way to them. |
//! | `membership` | Spreads the cluster map, creates and deletes replicas, and plans their moves. |
//!
//! The others, by topic:
//!
//! | Topic | Modules |
//! |---|---|
//! | The driver's interface | `io`, `config`, `error`, `metrics` |
//! | Shared types | `message`, `token`, `codec` |
//! | Durability | `checkpoint` writes the store, and `startup` reads it and the log |
//! | Failover | `liveness`, `idle`, `elected_leader`, `failover_priority` |
//! | Lost entries | `audit` detects them, and `shard_override` restarts the shard |
//! | Move or fetch | `planner` chooses, and `delegate` carries out a fetch |
//! | Load | `memory`, `pacing`, `balancer`, `throttle` |
//! | A node's caches | `modules`, `finished_programs` |

mod codec;
mod config;
mod context;
mod error;
mod flow;
mod io;
mod leader;
mod locks;
mod membership;
mod metrics;
mod node;
mod placement;
mod raft;
mod recovery;
mod replica;
mod routing;
mod state;
mod stop;
mod store;
mod token;
mod wire;

pub use self::config::{Config, Identity};
pub use self::error::FatalError;
pub use self::flow::MEMORY_PRESSURE_PERCENT;
pub use self::io::{Log, LogPosition, LogReader, RequestId, StoreCursor, StoreView, StoreWrite, Timestamp};
pub use self::node::{Checkpoint, Effects, Input, Node, Startup};
pub use self::wire::{Lane, PeerMessage};

/// The version of the log records, commands, keys and checkpoints that the core writes. It reads all earlier ones.
pub const DISK_FORMAT_VERSION: u32 = 2;
