//! Everything that uses the history which `tail` records: `job changes`, `job undo`, backups and purges.
//!
//! The history is one sequence of all writes to the shard's records since the first write of its oldest job. Programs'
//! writes have their old and new values. Those of imports, undos and deleted jobs have only their keys,
//! unless a feed retains them.

mod incomplete_jobs;
mod pages;
mod plan;
mod plan_entry;
mod purge;
mod record_plan;
mod restore;
mod scan;
mod undo;

pub(crate) use self::incomplete_jobs::{list_incomplete_jobs, mark_incomplete_jobs, read_marked_jobs};
pub(crate) use self::pages::{decode_id_block, read_backup_blocks, read_program_ids, read_writes};
pub(crate) use self::purge::{HistoryNeeds, purge_history};
pub(crate) use self::restore::load_history;
pub(crate) use self::scan::check_decisions_arrived;
pub(crate) use self::undo::Undos;
