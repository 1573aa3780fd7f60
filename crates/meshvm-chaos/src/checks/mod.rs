//! One checker per promise. Each reads only the workload and the recorded history.

mod budgets;
mod freshness;
mod journal;
mod launches;
mod lost_updates;
mod replay;
mod results;
#[cfg(test)]
mod tests;
mod writes;

use std::time::Duration;

use anyhow::Result;
use serde::Serialize;

use self::journal::Journal;
use self::replay::Replay;
use crate::history::{History, ReceivedResult};
use crate::workload::Workload;

const EXAMPLE_COUNT_MAX: usize = 5;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Promise {
    NoProgramLost,
    WritesAppliedOnce,
    OneCorrectResult,
    FreshReads,
    BudgetsEnforced,
    SerializableTransactions,
    RepeatsRunOnce,
    BadProgramsAreCancelled,
    UndoIsExact,
    LowerEpochsStoreNothing,
    UrlImportsAreExact,
    SortedImportsAreExact,
    UrlInputsRunOnce,
    RecoveryRevivesNothing,
    RestoredProgramsContinueOnce,
    TreesRunOnce,
    ValuesAreCombinedOnce,
    CallsRunOnceOrExpire,
    FeedsAreExact,
}

#[derive(Clone, Debug, Serialize)]
pub struct Verdict {
    pub promise: Promise,
    /// What the checker examined, with counts.
    pub evidence: String,
    pub violation_count: u64,
    /// The first violations.
    pub violations: Vec<String>,
}

impl Verdict {
    pub(crate) fn new(promise: Promise) -> Self {
        Self { promise, evidence: String::new(), violation_count: 0, violations: Vec::new() }
    }

    pub(crate) fn report(&mut self, violation: String) {
        self.violation_count += 1;
        if self.violations.len() < EXAMPLE_COUNT_MAX {
            self.violations.push(violation);
        }
    }
}

/// `outcome` is that of a workload that checks itself, if it has run: its number of `unit`, or its first violation.
pub(crate) fn check_loop_outcome(promise: Promise, outcome: Option<&Result<usize, String>>, unit: &str) -> Verdict {
    let mut verdict = Verdict::new(promise);
    match outcome.cloned().unwrap_or(Ok(0)) {
        Ok(count) => verdict.evidence = format!("{count} {unit}"),
        Err(violation) => verdict.report(violation),
    }
    verdict
}

/// The history, with the indexes that several checkers use.
struct Evidence<'a> {
    workload: &'a Workload,
    history: &'a History,
    /// Per program, the result that a client received first.
    first_results: Vec<Option<&'a ReceivedResult>>,
    /// Per job, when the first launch command started.
    launch_times: Vec<Duration>,
}

/// What the exported data adds to [`Evidence`].
struct DataEvidence {
    journal: Journal,
    replay: Replay,
}

impl<'a> Evidence<'a> {
    fn new(workload: &'a Workload, history: &'a History) -> Self {
        let (first_results, launch_times) = (history.find_first_results(workload), history.find_launch_times(workload));
        Self { workload, history, first_results, launch_times }
    }

    /// Iterates over the programs that have a result.
    fn results(&self) -> impl Iterator<Item = (usize, &'a ReceivedResult)> {
        self.first_results.iter().enumerate().filter_map(|(index, result)| Some((index, (*result)?)))
    }
}

/// Returns one verdict per promise about plain programs, in the order of [`Promise`].
pub(crate) fn check_history(workload: &Workload, history: &History) -> Result<Vec<Verdict>> {
    let evidence = Evidence::new(workload, history);
    let mut verdicts = vec![launches::check_launches(&evidence)];
    let records = history.final_records.as_deref().unwrap_or_default();
    let journal = Journal::build(workload, records);
    // While programs still run, an export is no snapshot. It can show a repeated stop, but not a missing one.
    if history.final_records.is_none() || evidence.first_results.iter().any(Option::is_none) {
        let mut writes = Verdict::new(Promise::WritesAppliedOnce);
        writes::check_repeated_stops(&journal, &mut writes);
        let others = [Promise::OneCorrectResult, Promise::FreshReads, Promise::BudgetsEnforced].map(Verdict::new);
        for mut verdict in [writes].into_iter().chain(others) {
            verdict.report("not fully checked, because some programs or the export did not finish".into());
            verdicts.push(verdict);
        }
        return Ok(verdicts);
    }
    let data = DataEvidence { replay: Replay::run(&evidence, &journal)?, journal };
    verdicts.extend([
        writes::check_writes(&evidence, &data, records),
        results::check_results(&evidence, &data),
        freshness::check_freshness(&evidence, &data.journal),
        budgets::check_budgets(&evidence, &data.journal, records),
    ]);
    Ok(verdicts)
}
