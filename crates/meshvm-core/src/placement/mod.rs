//! Where a stop runs: at the leader of its partition, on a copy at a delegate (journal/decisions/delegates.md), or on a
//! cache at another shard (journal/decisions/read-caches.md).
//!
//! | Module | Job |
//! |---|---|
//! | `planner`, `load` | The cost model, and every decision that follows from it |
//! | `offers` | Sends a state to the leader or to a delegate |
//! | `record_cache`, `copy_run`, `read_set` | A copy of a partition, one run on it, and what that has read |
//! | `read_caches` | Refreshes the node's copies of read-mostly partitions |
//! | `holdings` | A delegate's states |
//! | `partition`, `runs` | Its requests and its runs for one partition |
//! | `delegate` | Its messages and timeouts |
//! | `run_ahead` | Trial runs at the home, which find the parts of an input that later stops will read |

mod copy_run;
mod delegate;
mod holdings;
mod load;
mod offers;
mod partition;
mod planner;
mod read_caches;
mod read_set;
mod record_cache;
mod run_ahead;
mod runs;

pub(crate) use self::copy_run::{CopyRun, RunOutcome};
pub(crate) use self::delegate::Delegate;
pub(crate) use self::load::{LOAD_INTERVAL, NodeLoad, ShardLoad};
pub(crate) use self::offers::{Destination, divert_offer, offer_state, pack_state, send_state};
pub(crate) use self::planner::{
    Outcome, PartitionLoad, choose_input_range, estimate_input_request_cost, estimate_stop_cost, get_copy_bytes_max,
};
pub(crate) use self::read_caches::{CacheKey, ReadCache};
pub(crate) use self::read_set::ReadSet;
pub(crate) use self::run_ahead::{RECORD_BYTES_MAX, RunAhead, encode_records};
