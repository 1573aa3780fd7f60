//! The worker that carries out persisted operations on a node. It is a client of the cluster that can also reach object
//! storage and its own node's core. See `docs/architecture/operations.md`.
//!
//! It has no threads or clocks of its own, so the simulator runs it too, under the same rules as `meshvm-client`. A
//! module imports only from those before it in this table, which `meshvm-layering` tests.
//!
//! | Module | Job |
//! |---|---|
//! | `error`, `blocking`, `local_node`, `memory_pool` | What every layer uses |
//! | `lease` | The permission to change files, which expires without the metadata shard |
//! | `store` | The objects below an operation's URL |
//! | `scratch` | Temporary files, and the rows that an import has staged on this node |
//! | `upload_notes` | The uploads that were in progress when this node ended |
//! | `context`, `task` | What coordinators and tasks can use |
//! | `pinned_shard` | Reads a cut from the record files of a replica |
//! | `coordinator` | Stored steps, the scheduling of tasks, and cuts |
//! | `kinds` | The logic of each kind of operation |
//! | `executor` | Runs the tasks that coordinators send to this node |
//! | `supervisor` | Takes one operation from its stored state to its end |
//! | `worker` | Dispatch |

mod blocking;
mod context;
mod coordinator;
mod error;
mod executor;
mod kinds;
mod lease;
mod local_node;
mod memory_pool;
mod pinned_shard;
mod scratch;
mod store;
mod supervisor;
mod task;
mod upload_notes;
mod worker;

pub use meshvm_client::ClientOptions;

pub use self::context::{ImportSizes, WorkerOptions};
pub use self::store::{EnvironmentStores, StoreProvider};
pub use self::upload_notes::list_upload_notes;
pub use self::worker::run_worker;
pub use meshvm_client::ScratchDirectory;
