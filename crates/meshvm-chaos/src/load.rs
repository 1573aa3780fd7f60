//! The course of a run: rounds of launches with one fault each, then the final reads.

use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher, Hash};
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::thread::{self, Scope, ScopedJoinHandle};
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use meshvm_admin::{LocalCluster, wait_until};
use rand::rngs::SmallRng;
use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};

use crate::backups::{BACKUP_PERIOD, run_backup_round};
use crate::bad_programs::run_bad_job;
use crate::calls::run_call_round;
use crate::clients::{Clients, record_timeout};
use crate::combining::run_combined_round;
use crate::faults::{FaultKind, Injector};
use crate::feeds::{compare_with_export, run_consumers};
use crate::history::{CommandKind, FaultRun, History, Operation, RepeatedCommand};
use crate::sorted_imports::run_sorted_imports;
use crate::transactions::Transactions;
use crate::trees::run_tree_round;
use crate::undo::run_undo_round;
use crate::upgrade::RollingUpgrade;
use crate::url_imports::run_url_imports;
use crate::url_inputs::run_url_jobs;
use crate::writers::run_fenced_feed;
use crate::{ChaosOptions, Report};

/// The jobs of a round start at even intervals within this time. A long fault extends the round.
const ROUND_DURATION: Duration = Duration::from_secs(2);
/// The random delay between the burst's launch and the fault.
const FAULT_DELAY_MAX: Duration = Duration::from_millis(50);
const HEAD_READER_COUNT: usize = 2;
const RESULT_READER_COUNT: usize = 8;

type JobThread<'scope> = ScopedJoinHandle<'scope, Result<()>>;
type RunLoop = fn(&Clients<'_>, SmallRng, &AtomicBool) -> Result<usize>;
type SelectOutcome = fn(&mut History) -> &mut Option<Result<usize, String>>;
type RunRound = fn(&str, &Clients<'_>, SmallRng) -> Result<()>;

/// The workloads that repeat and check one command throughout the load of a temporary cluster.
const LOOPS: [(&str, RunLoop, SelectOutcome); 3] = [
    ("url-imports", run_url_imports, |history| &mut history.url_import_outcome),
    ("sorted-imports", run_sorted_imports, |history| &mut history.sorted_import_outcome),
    ("url-inputs", run_url_jobs, |history| &mut history.url_job_outcome),
];
/// The workloads that start once in each round, with the suffixes of their names.
const ROUND_WORKLOADS: [(&str, RunRound); 4] =
    [("undo-", run_undo_round), ("tree", run_tree_round), ("combined", run_combined_round), ("calls", run_call_round)];

/// Returns an independent generator for each `stream`.
pub(crate) fn derive_rng(seed: u64, stream: impl Hash) -> SmallRng {
    SmallRng::seed_from_u64(BuildHasherDefault::<DefaultHasher>::new().hash_one((seed, stream)))
}

/// Runs the whole workload, with faults if there is an `injector`, until every job has finished or timed out.
pub(crate) fn run_load(
    clients: &Clients<'_>,
    transactions: &Transactions,
    injector: Option<Injector<'_>>,
    options: &ChaosOptions,
    report: &mut Report,
) -> Result<()> {
    let mut rng = SmallRng::seed_from_u64(!options.seed);
    let is_finished = AtomicBool::new(false);
    let launch_flags: Vec<_> = clients.workload.jobs.iter().map(|_| AtomicBool::new(false)).collect();
    thread::scope(|scope| {
        let mut readers: Vec<_> = (0..HEAD_READER_COUNT)
            .map(|_| (SmallRng::from_rng(&mut rng), &is_finished))
            .map(|(rng, is_finished)| scope.spawn(move || clients.read_heads(rng, is_finished)))
            .collect();
        let (log_rng, is_finished) = (SmallRng::from_rng(&mut rng), &is_finished);
        readers.push(scope.spawn(move || transactions.read_logs(clients, log_rng, is_finished)));
        readers.push(scope.spawn(move || transactions.run_exports(clients, is_finished)));
        // The nodes of an existing cluster may not see this machine's directories.
        if injector.is_some() {
            let rng = derive_rng(options.seed, "url-exports");
            readers.push(scope.spawn(move || transactions.run_url_exports(clients, rng, is_finished)));
            for (name, run_loop, select_outcome) in LOOPS {
                let rng = derive_rng(options.seed, name);
                readers.push(scope.spawn(move || {
                    let outcome = run_loop(clients, rng, is_finished).map_err(|error| format!("{error:#}"));
                    *select_outcome(&mut clients.lock_history()) = Some(outcome);
                    Ok(())
                }));
            }
        }
        // The snapshot of an existing cluster could have any size.
        let feed_rng = derive_rng(options.seed, "feed");
        let consumers = injector.is_some().then(|| scope.spawn(move || run_consumers(clients, feed_rng, is_finished)));
        let started_at = Instant::now();
        let repeat_rng = SmallRng::seed_from_u64(options.seed.rotate_left(16));
        let jobs =
            Rounds { clients, transactions, options, launch_flags: &launch_flags, injector, rng, repeat_rng, report }
                .run(scope);
        let rounds_ended_at = Instant::now();
        clients.set_timeout(options.timeout);
        let outcome = join_threads(jobs, &mut report.problems);
        report.load_seconds = started_at.elapsed().as_secs_f64();
        report.drain_seconds = rounds_ended_at.elapsed().as_secs_f64();
        is_finished.store(true, Ordering::Relaxed);
        let outcome = outcome.and(join_threads(readers, &mut report.problems));
        if let Some(consumers) = consumers.map(|thread| thread.join().expect("no thread panics")) {
            let has_timed_out = clients.is_past_deadline();
            clients.set_timeout(options.timeout);
            let counts = consumers.and_then(|consumers| {
                ensure!(
                    !has_timed_out,
                    "the feed was not compared, because the writes have not ended within --timeout"
                );
                compare_with_export(clients, consumers)
            });
            clients.lock_history().feed_outcome = Some(counts.map_err(|error| format!("{error:#}")));
        }
        outcome
    })
}

/// Reads every job's results once more, so that a result that a later fault lost or changed is noticed.
pub(crate) fn read_all_results(clients: &Clients<'_>, problems: &mut Vec<String>) -> Result<()> {
    let next_index = AtomicUsize::new(0);
    let read_results = || {
        std::iter::repeat_with(|| next_index.fetch_add(1, Ordering::Relaxed))
            .take_while(|&job_index| job_index < clients.workload.jobs.len())
            .try_for_each(|job_index| clients.retry_operation(job_index, Operation::RereadResults, None).map(drop))
    };
    thread::scope(|scope| join_threads((0..RESULT_READER_COUNT).map(|_| scope.spawn(read_results)).collect(), problems))
}

/// Reports and restarts the nodes that exited by themselves.
fn restart_exited_nodes(cluster: &LocalCluster, problems: &mut Vec<String>) -> Result<()> {
    for node in cluster.nodes() {
        if node.get_pid()?.is_none() {
            problems.push(format!("node {} exited by itself:\n{}", node.id, node.read_log_tail()));
            cluster.start_node(node.id)?;
        }
    }
    Ok(())
}

/// Waits for all threads, adds their timeouts to `problems`, and returns the first other error.
fn join_threads(threads: Vec<JobThread<'_>>, problems: &mut Vec<String>) -> Result<()> {
    let outcomes = threads.into_iter().map(|thread| thread.join().expect("no thread panics"));
    let outcomes: Vec<_> = outcomes.map(|outcome| record_timeout(outcome, problems)).collect();
    outcomes.into_iter().collect()
}

struct Rounds<'a, 'b> {
    clients: &'a Clients<'a>,
    transactions: &'a Transactions,
    options: &'b ChaosOptions,
    /// Per job; see [`Clients::run_job`].
    launch_flags: &'a [AtomicBool],
    injector: Option<Injector<'b>>,
    rng: SmallRng,
    repeat_rng: SmallRng,
    report: &'b mut Report,
}

impl<'a> Rounds<'a, '_> {
    fn run<'scope>(mut self, scope: &'scope Scope<'scope, 'a>) -> Vec<JobThread<'scope>> {
        let mut threads = Vec::new();
        let mut pending_kinds = Vec::new();
        for round_index in 0..self.options.round_count {
            // Every kind of fault occurs once before any occurs again.
            if pending_kinds.is_empty() {
                pending_kinds.extend(self.options.faults.iter().filter(|kind| kind.is_node_fault()));
                pending_kinds.shuffle(&mut self.rng);
            }
            let kind = pending_kinds.pop();
            if let Err(error) = self.run_round(scope, round_index, kind, &mut threads) {
                let health = self.injector.as_ref().map(|injector| injector.cluster.get_health().to_string());
                self.report.problems.push(format!(
                    "round {}: {error:#}\n{}",
                    round_index + 1,
                    health.unwrap_or_default()
                ));
                // The remaining load runs without faults, which could now exceed what the promises cover.
                self.injector = None;
            }
        }
        threads
    }

    fn run_round<'scope>(
        &mut self,
        scope: &'scope Scope<'scope, 'a>,
        round_index: usize,
        kind: Option<FaultKind>,
        threads: &mut Vec<JobThread<'scope>>,
    ) -> Result<()> {
        let Self { clients, launch_flags, .. } = *self;
        let fault = self.injector.as_mut().zip(kind).map(|(injector, kind)| {
            restart_exited_nodes(injector.cluster, &mut self.report.problems)?;
            injector.prepare_fault(kind)
        });

        let started_at = Instant::now();
        let jobs = &clients.workload.jobs;
        let job_indices: Vec<_> = (0..jobs.len()).filter(|&index| jobs[index].round_index == round_index).collect();
        for (position, &job_index) in job_indices.iter().enumerate() {
            let delay = ROUND_DURATION.mul_f64(position as f64 / job_indices.len() as f64);
            let rng = SmallRng::from_rng(&mut self.rng);
            threads.push(scope.spawn(move || {
                thread::sleep(delay);
                clients.run_job(job_index, rng, &launch_flags[job_index])
            }));
        }
        for job in self.transactions.jobs.iter().filter(|job| job.round_index == round_index) {
            let rng = SmallRng::from_rng(&mut self.rng);
            threads.push(scope.spawn(move || job.run(clients, rng)));
        }
        for kind in [CommandKind::Unnamed, CommandKind::SharedOutput, CommandKind::Partitions] {
            let command = RepeatedCommand::new(format!("{}{round_index}-{kind:?}", clients.repeat_prefix), kind);
            let (faults, rng) = (self.options.faults.clone(), SmallRng::from_rng(&mut self.repeat_rng));
            threads.push(scope.spawn(move || command.run(clients, &faults, rng)));
        }

        for (suffix, run_workload) in ROUND_WORKLOADS {
            let name = format!("{}{round_index}-{suffix}", clients.repeat_prefix);
            let rng = derive_rng(self.options.seed, (suffix, round_index));
            threads.push(scope.spawn(move || run_workload(&name, clients, rng)));
        }

        let writer = format!("{}{round_index}-feed-", clients.repeat_prefix);
        threads.push(scope.spawn(move || run_fenced_feed(writer, clients)));

        // The backup of an existing cluster could have any size.
        if self.injector.is_some() && round_index % BACKUP_PERIOD == 1 {
            let name = format!("{}{round_index}-backup", clients.repeat_prefix);
            let uses_url = (round_index / BACKUP_PERIOD) as u64 % 2 != self.options.seed % 2;
            threads.push(scope.spawn(move || run_backup_round(name, uses_url, clients)));
        }

        if self.options.faults.contains(&FaultKind::BadPrograms) {
            let job_id = format!("{}{round_index}-bad", clients.repeat_prefix);
            threads.push(scope.spawn(move || run_bad_job(job_id, clients)));
        }

        let title = format!("round {} of {}", round_index + 1, self.options.round_count);
        if let Some((fault, injector)) = fault.transpose()?.zip(self.injector.as_mut()) {
            let is_launched = || Ok(job_indices.first().is_none_or(|&job| launch_flags[job].load(Ordering::Relaxed)));
            // If the cluster is still recovering from the last fault, this one hits the recovery.
            let _ = wait_until("the burst is launched", ROUND_DURATION, is_launched);
            thread::sleep(self.rng.random_range(Duration::ZERO..FAULT_DELAY_MAX));
            (self.options.print_progress)(&format!("{title}: {fault}"));
            restart_exited_nodes(injector.cluster, &mut self.report.problems)?;
            let started_at = clients.started_at.elapsed();
            injector.inject_fault(fault)?;
            let run = FaultRun { fault, started_at, ended_at: clients.started_at.elapsed() };
            clients.lock_history().faults.push(run);
        } else {
            (self.options.print_progress)(&title);
        }
        if let Some((injector, new_executable)) = self.injector.as_ref().zip(self.options.next_executable.as_ref()) {
            let &ChaosOptions { executable: ref old_executable, timeout, print_progress, round_count, .. } =
                self.options;
            RollingUpgrade { cluster: injector.cluster, old_executable, new_executable, timeout, print_progress }
                .run_steps(round_index, round_count)?;
        }
        thread::sleep(ROUND_DURATION.saturating_sub(started_at.elapsed()));
        Ok(())
    }
}

#[test]
fn each_workload_and_round_has_its_own_random_stream() {
    let rounds =
        ROUND_WORKLOADS.iter().flat_map(|(suffix, _)| (0..4_usize).map(move |index| derive_rng(1, (suffix, index))));
    let generators = rounds.chain(LOOPS.map(|(name, ..)| derive_rng(1, name)));
    let first_numbers = std::collections::BTreeSet::from_iter(generators.map(|mut rng| rng.random::<u64>()));
    assert_eq!(first_numbers.len(), 4 * ROUND_WORKLOADS.len() + LOOPS.len());
}

#[test]
fn workloads_report_a_timeout_and_record_no_incomplete_output() {
    let clients = Clients {
        workload: &crate::workload::Workload::generate("test", 1, 10, 1).unwrap(),
        executables: Vec::new(),
        addresses: Vec::new(),
        credentials: None,
        scope: &meshvm_admin::TemporaryScope::new().unwrap(),
        repeat_prefix: String::new(),
        is_killing_enabled: false,
        started_at: Instant::now(),
        deadline: Some(Instant::now() - Duration::from_millis(1)).into(),
        history: Default::default(),
    };
    let (clients, mut problems) = (&clients, Vec::new());
    thread::scope(|scope| {
        let rounds = ROUND_WORKLOADS.map(|(name, run)| scope.spawn(move || run(name, clients, derive_rng(1, name))));
        let mut threads = Vec::from(rounds);
        threads.push(scope.spawn(|| run_bad_job("bad".to_owned(), clients)));
        threads.push(scope.spawn(|| run_backup_round("backup".to_owned(), false, clients)));
        join_threads(threads, &mut problems).unwrap();
    });
    assert_eq!(problems.len(), ROUND_WORKLOADS.len() + 2);
    assert!(problems.iter().all(|problem| problem.ends_with("within --timeout")), "{problems:?}");
    assert_eq!(serde_json::json!(*clients.lock_history()), serde_json::json!(History::default()));
}
