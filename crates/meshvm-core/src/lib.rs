//! The protocol core of meshvm: replication, custody transfer and fencing.
//!
//! The core has no clock, socket, file or thread. A driver (the real node or the simulator) opens a [`Node`] with
//! [`Startup`], feeds it [`Input`]s and carries out its [`Effects`].
//!
//! A module imports only from those before it in this table, which `meshvm-layering` tests.
//!
//! | Module | Job |
//! |---|---|
//! | `error`, `codec`, `io`, `config`, `metrics` | What the driver provides, and what every layer uses |
//! | `token` | The names of programs and transfers, and the fencing token |
//! | `store` | A shard's keys and values: memtables over the record files and the driver's store |
//! | `state` | The replicated state machine of a shard, and the commands that change it |
//! | `flow` | Memory pools, per-job quotas, congestion, the shares of the workers |
//! | `wire` | The messages between nodes |
//! | `routing` | The leaders of all shards, and the relays on the way to them |
//! | `context` | A node's clock, identity, map, disk, memory, outgoing messages and counters |
//! | `raft` | Groups on the shared log, elections, rejoining, snapshots, liveness; the only user of raft-rs |
//! | `locks` | The locks and provisional writes of atomic programs |
//! | `stop` | Runs one stop, inline or on a worker, and builds its record |
//! | `placement` | The planner, and the delegate that runs stops on copies of partitions |
//! | `leader` | Everything volatile that only a leader does: admit, execute, propose, offer, rebuild |
//! | `replica` | Joins the group, the state and the leader of one shard |
//! | `membership` | Spreads the cluster map, creates and deletes replicas, plans their moves, and activates versions |
//! | `recovery` | Detects lost entries, and restarts a shard |
//! | `node` | Startup, dispatch, the timer queue and checkpoints |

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

pub use self::config::{BalancingConfig, Config, Identity};
pub use self::error::{FatalError, Supersession};
pub use self::flow::{CHECKPOINT_STALL_TIMEOUT, MEMORY_PRESSURE_PERCENT};
pub use self::io::{
    LoadSequence, Log, LogPosition, LogReader, RequestId, SharedFile, SharedFiles, StoreCursor, StoreSink, StoreView,
    StoreWrite, Timestamp,
};
pub use self::metrics::COUNTER_DESCRIPTIONS;
pub use self::node::{
    Checkpoint, Effects, Input, LedgerContents, Node, NodeCall, PinStatus, Startup, WatermarkContents, WorkerEvent,
};
pub use self::stop::{PageRequest, StopTask, TaskResult, install_panic_hook};
pub use self::store::keys::list_record_prefixes;
pub use self::store::{LegacyRecords, RecordFiles, RecordPage, RecordWriter, StoreState};
pub use self::wire::{HostLocks, Lane, PeerMessage, STALL_TIMEOUT};
