//! Jobs at their home shards, from `launches` and `launcher` to `results` and `purge`, and the metadata shard's
//! `catalog`.

mod backlog;
mod calls;
mod cancellations;
mod catalog;
mod combined_values;
mod delays;
mod id_blocks;
mod launch_queries;
mod launcher;
mod launches;
mod purge;
mod results;
mod retained_inputs;
mod retry_origins;
mod trace_requests;

pub(crate) use self::calls::{Calls, WaitingCall};
pub(crate) use self::catalog::{
    LeaderProcess, check_job_value, decide_catalog_request, decide_definition_request, decode_job, read_last_job,
};
pub(crate) use self::combined_values::{read_combined_values, read_unfolded_results};
pub(crate) use self::delays::{DelayMonitor, announce_delay};
pub(crate) use self::id_blocks::{decode_shard_id_block, read_id_block, store_id_block};
pub(crate) use self::launch_queries::{read_definition, read_launches};
pub(crate) use self::launcher::Launcher;
pub(crate) use self::launches::{LaunchBatch, LaunchOrigin};
pub(crate) use self::purge::Purger;
pub(crate) use self::results::{ResultReaders, find_result_end};
pub(crate) use self::retained_inputs::{read_retained_input, read_retained_launches};
pub(crate) use self::retry_origins::{list_all_retry_origins, list_retry_origins, store_retry_origins};
pub(crate) use self::trace_requests::answer_trace_request;
