//! The outcome of a run.

use std::collections::BTreeMap;
use std::fmt;
use std::path::PathBuf;
use std::time::Duration;

use meshvm_vm::Status;
use serde::Serialize;

use crate::checks::{Promise, Verdict};
use crate::faults::FaultKind;
use crate::history::History;
use crate::workload::Workload;

const SUMMARIZED_PROBLEM_COUNT_MAX: usize = 5;
const FAILURE_LENGTH_MAX: usize = 400;

#[derive(Clone, Debug, Default, Serialize)]
pub struct Report {
    /// Whether there is no violation and no problem.
    pub passed: bool,
    /// One short line for each of the first problems, and for each broken promise.
    pub failures: Vec<String>,
    pub seed: u64,
    pub node_count: usize,
    pub program_count: usize,
    pub job_count: usize,
    /// From the first launch to the last result.
    pub load_seconds: f64,
    /// From the end of the last round to the last result.
    pub drain_seconds: f64,
    pub status_counts: BTreeMap<Status, u64>,
    pub fault_counts: BTreeMap<FaultKind, usize>,
    /// For each node fault, the most programs that were launched and without a result while it lasted.
    pub in_flight_counts: Vec<usize>,
    /// Client commands that ended with an error and were run again.
    pub client_error_count: usize,
    /// The nodes' counters, summed. Those that start with `fenced_` count rejections of stale epochs.
    pub counters: BTreeMap<String, u64>,
    pub verdicts: Vec<Verdict>,
    /// Nodes that exited by themselves or did not recover, and commands that timed out.
    pub problems: Vec<String>,
    /// Where the logs and the history were saved.
    pub log_directory: Option<PathBuf>,
}

impl Report {
    /// Sets `passed` and `failures`. The problems come first, because a stall can make checks fail too.
    pub(crate) fn summarize_failures(&mut self) {
        let broken_promises = self.verdicts.iter().filter(|verdict| verdict.violation_count > 0).map(|verdict| {
            format!("{}: {}", describe_promise(verdict.promise), verdict.violations.first().map_or("", String::as_str))
        });
        let failures = self.problems.iter().take(SUMMARIZED_PROBLEM_COUNT_MAX).cloned().chain(broken_promises);
        let shorten = |failure: String| {
            Vec::from_iter(failure.split_whitespace()).join(" ").chars().take(FAILURE_LENGTH_MAX).collect()
        };
        self.failures = failures.map(shorten).collect();
        self.passed = self.failures.is_empty();
    }

    /// Fills in the fields that derive from `history`.
    pub(crate) fn summarize_history(&mut self, workload: &Workload, history: &History) {
        // Launches add programs, and first results remove them.
        let mut changes: Vec<(Duration, isize)> = Vec::new();
        for (job, launch_time) in workload.jobs.iter().zip(history.find_launch_times(workload)) {
            changes.push((launch_time, job.programs.len() as isize));
        }
        for result in history.find_first_results(workload).into_iter().flatten() {
            changes.push((result.received_at, -1));
            *self.status_counts.entry(result.line.status).or_default() += 1;
        }
        changes.sort();
        for fault in &history.faults {
            *self.fault_counts.entry(fault.fault.kind).or_default() += 1;
            let (mut count, mut count_max) = (0, 0);
            for &(time, change) in changes.iter().take_while(|(time, _)| *time <= fault.ended_at) {
                count += change;
                count_max = if time <= fault.started_at { count } else { count_max.max(count) };
            }
            self.in_flight_counts.push(count_max as usize);
        }
        let failed_commands = || history.commands.iter().filter(|command| !command.is_successful());
        let killed_count = failed_commands().filter(|command| command.exit_code.is_none()).count();
        self.fault_counts.extend((killed_count > 0).then_some((FaultKind::ClientKill, killed_count)));
        self.fault_counts
            .extend((!history.bad_jobs.is_empty()).then_some((FaultKind::BadPrograms, history.bad_jobs.len())));
        for &kind in history.repeated_commands.iter().flat_map(|command| &command.faults) {
            *self.fault_counts.entry(kind).or_default() += 1;
        }
        self.client_error_count = failed_commands().count() - killed_count;
    }
}

fn describe_promise(promise: Promise) -> &'static str {
    match promise {
        Promise::NoProgramLost => "No acknowledged program is lost",
        Promise::WritesAppliedOnce => "Each write is applied exactly once",
        Promise::OneCorrectResult => "One result, as in an uninterrupted run",
        Promise::FreshReads => "Own and committed writes are visible",
        Promise::BudgetsEnforced => "Gas and hop budgets hold",
        Promise::SerializableTransactions => "Atomic programs are serializable",
        Promise::BadProgramsAreCancelled => "Endless programs can be cancelled",
        Promise::UndoIsExact => "An undo reverts only its job, once",
        Promise::LowerEpochsStoreNothing => "A superseded import stores no row",
        Promise::UrlImportsAreExact => "A URL is imported whole or not at all",
        Promise::SortedImportsAreExact => "A sorted import stores each last row",
        Promise::RecoveryRevivesNothing => "A recovery revives no operation",
        Promise::UrlInputsRunOnce => "Each input at a URL runs once",
        Promise::RestoredProgramsContinueOnce => "Restored programs continue once",
        Promise::TreesRunOnce => "Each child runs exactly once",
        Promise::ValuesAreCombinedOnce => "Each value is combined exactly once",
        Promise::CallsRunOnceOrExpire => "A call runs once, or expires unstarted",
        Promise::FeedsAreExact => "A feed has each change once, in order",
        Promise::RepeatsRunOnce => "A repeated command runs programs once",
    }
}

/// Formats `name count` pairs, with each name as it appears in JSON.
fn format_counts<N: Serialize, C: fmt::Display>(counts: impl IntoIterator<Item = (N, C)>) -> String {
    let format_count = |(name, count)| format!("{} {count}", serde_json::json!(name).as_str().unwrap_or_default());
    let parts: Vec<_> = counts.into_iter().map(format_count).collect();
    if parts.is_empty() { "none".into() } else { parts.join(", ") }
}

impl fmt::Display for Report {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { seed, node_count, program_count, job_count, load_seconds, drain_seconds, .. } = self;
        self.failures.iter().try_for_each(|failure| writeln!(formatter, "Failure   {failure}"))?;
        writeln!(formatter, "Load      {program_count} programs in {job_count} jobs, {node_count} nodes, seed {seed}")?;
        writeln!(formatter, "Time      {load_seconds:.1} s, of which {drain_seconds:.1} s after the last round")?;
        writeln!(formatter, "Results   {}", format_counts(&self.status_counts))?;
        writeln!(formatter, "Faults    {}", format_counts(&self.fault_counts))?;
        if let Some((min, max)) = self.in_flight_counts.iter().min().zip(self.in_flight_counts.iter().max()) {
            writeln!(formatter, "          with {min} to {max} programs in flight")?;
        }
        let fencing_counters = self.counters.iter().filter(|(name, _)| name.starts_with("fenced_"));
        writeln!(formatter, "Fencing   {}", format_counts(fencing_counters))?;
        let storage_names = ["checkpoints_written", "record_merges", "snapshots_installed"];
        let storage_counters = self.counters.iter().filter(|(name, _)| storage_names.contains(&name.as_str()));
        writeln!(formatter, "Storage   {}", format_counts(storage_counters))?;
        writeln!(formatter, "Clients   {} commands ended with an error and were repeated\n", self.client_error_count)?;
        for Verdict { promise, evidence, violation_count, violations } in &self.verdicts {
            let label = if *violation_count == 0 { "PASS" } else { "FAIL" };
            writeln!(formatter, "{label}  {:40}{evidence}", describe_promise(*promise))?;
            violations.iter().try_for_each(|violation| writeln!(formatter, "        {violation}"))?;
            if *violation_count > violations.len() as u64 {
                writeln!(formatter, "        {violation_count} violations in all")?;
            }
        }
        self.problems.iter().try_for_each(|problem| writeln!(formatter, "FAIL  {problem}"))?;
        if let Some(directory) = &self.log_directory {
            writeln!(formatter, "\nThe logs and the history are in {}", directory.display())?;
        }
        Ok(())
    }
}

#[test]
fn failures_precede_the_rest_of_the_report_in_one_short_line_each() {
    let mut verdict = Verdict::new(Promise::FreshReads);
    verdict.report("a stale\nread".to_owned());
    let mut report = Report { verdicts: vec![Verdict::new(Promise::NoProgramLost)], ..Report::default() };
    report.summarize_failures();
    assert!(report.passed && report.to_string().starts_with("Load"));

    (report.verdicts, report.problems) = (vec![verdict], vec!["a line of a log\n".repeat(100); 30]);
    report.summarize_failures();
    let text = report.to_string();
    let lines = Vec::from_iter(text.lines().take_while(|line| line.starts_with("Failure")));
    assert!(!report.passed && lines.iter().all(|line| line.len() < 2 * FAILURE_LENGTH_MAX), "{lines:?}");
    assert_eq!(lines[SUMMARIZED_PROBLEM_COUNT_MAX..], ["Failure   Own and committed writes are visible: a stale read"]);
}
