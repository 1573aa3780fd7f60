//! A workload of atomic and plain programs, and a checker of its histories, for the simulator and for `meshvm chaos`.
//!
//! A transaction is an atomic program or one stop of a plain program. The checker derives the dependencies between
//! transactions from what they have read and from real time. It then runs them one at a time, in an order that respects
//! the dependencies, and requires the same reads and the same final records. So a history that passes is strictly
//! serializable, whatever the first step may have missed. Each export is a further transaction that reads all records.
//!
//! [`undo`], [`trees`], [`combining`] and [`sweeps`] are further workloads, each with its own checker. [`feeds`] checks a change feed.

pub mod calls;
pub mod combining;
pub mod feeds;
mod history;
mod order;
mod replay;
pub mod sweeps;
#[cfg(test)]
mod tests;
mod transaction;
pub mod trees;
pub mod undo;
pub mod undo_pipeline;
mod visibility;
mod workload;

pub use history::{Export, History, LogRead, Program, ProgramEnding, Records};
pub use workload::{IMPORTED_KEY, Input, LOG_PREFIX, Workload, build_source};

/// Returns the number of transactions, or describes the first violation.
pub fn check_history(workload: &Workload, history: &History<'_>) -> Result<usize, String> {
    let transactions = transaction::list_transactions(history)?;
    visibility::check_reads(history)?;
    let order = order::sort_steps(&transactions, history.exports)?;
    replay::check_replay(workload, &order, &history.final_records)?;
    Ok(transactions.len())
}
