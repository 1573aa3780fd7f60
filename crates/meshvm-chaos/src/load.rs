//! The course of a run: rounds of launches with one fault each, then the final reads.

use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::thread::{self, Scope, ScopedJoinHandle};
use std::time::{Duration, Instant};

use anyhow::Result;
use meshvm_admin::{LocalCluster, wait_until};
use rand::rngs::SmallRng;
use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};

use crate::backups::{BACKUP_PERIOD, run_backup_round};
use crate::bad_programs::run_bad_job;
use crate::calls::run_call_round;
use crate::clients::Clients;
use crate::combining::run_combined_round;
use crate::faults::{FaultKind, Injector};
use crate::feeds::{compare_with_export, run_consumers};
use crate::history::{CommandKind, FaultRun, Operation, RepeatedCommand};
use crate::transactions::Transactions;
use crate::trees::run_tree_round;
use crate::undo::run_undo_round;
use crate::upgrade::RollingUpgrade;
use crate::url_imports::run_url_imports;
use crate::writers::run_fenced_feed;
use crate::{ChaosOptions, Report};

/// The jobs of a round start at even intervals within this time. A long fault extends the round.
const ROUND_DURATION: Duration = Duration::from_secs(2);
/// The random delay between the burst's launch and the fault.
const FAULT_DELAY_MAX: Duration = Duration::from_millis(50);
const HEAD_READER_COUNT: usize = 2;
const RESULT_READER_COUNT: usize = 8;

type JobThread<'scope> = ScopedJoinHandle<'scope, Result<()>>;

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
            let rng = SmallRng::seed_from_u64(options.seed.rotate_left(48));
            readers.push(scope.spawn(move || transactions.run_url_exports(clients, rng, is_finished)));
            let rng = SmallRng::seed_from_u64(options.seed.rotate_left(40));
            readers.push(scope.spawn(move || {
                let outcome = run_url_imports(clients, rng, is_finished).map_err(|error| format!("{error:#}"));
                clients.lock_history().url_import_outcome = Some(outcome);
                Ok(())
            }));
            let rng = SmallRng::seed_from_u64(options.seed.rotate_left(8));
            readers.push(scope.spawn(move || {
                let outcome =
                    crate::reshards::run_reshards(clients, rng, is_finished).map_err(|error| format!("{error:#}"));
                clients.lock_history().reshard_outcome = Some(outcome);
                Ok(())
            }));
        }
        // The snapshot of an existing cluster could have any size.
        let feed_rng = SmallRng::seed_from_u64(options.seed.rotate_left(24));
        let consumers = injector.is_some().then(|| scope.spawn(move || run_consumers(clients, feed_rng, is_finished)));
        let started_at = Instant::now();
        let repeat_rng = SmallRng::seed_from_u64(options.seed.rotate_left(16));
        let jobs =
            Rounds { clients, transactions, options, launch_flags: &launch_flags, injector, rng, repeat_rng, report }
                .run(scope);
        let rounds_ended_at = Instant::now();
        clients.set_timeout(options.timeout);
        let outcome = join_threads(jobs);
        report.load_seconds = started_at.elapsed().as_secs_f64();
        report.drain_seconds = rounds_ended_at.elapsed().as_secs_f64();
        is_finished.store(true, Ordering::Relaxed);
        let outcome = outcome.and(join_threads(readers));
        if let Some(consumers) = consumers.map(|thread| thread.join().expect("no thread panics")) {
            clients.set_timeout(options.timeout);
            let counts = consumers.and_then(|consumers| compare_with_export(clients, consumers));
            clients.lock_history().feed_outcome = Some(counts.map_err(|error| format!("{error:#}")));
        }
        outcome
    })
}

/// Reads every job's results once more, so that a result that a later fault lost or changed is noticed.
pub(crate) fn read_all_results(clients: &Clients<'_>) -> Result<()> {
    let next_index = AtomicUsize::new(0);
    let read_results = || {
        std::iter::repeat_with(|| next_index.fetch_add(1, Ordering::Relaxed))
            .take_while(|&job_index| job_index < clients.workload.jobs.len())
            .try_for_each(|job_index| clients.retry_operation(job_index, Operation::RereadResults, None).map(drop))
    };
    thread::scope(|scope| join_threads((0..RESULT_READER_COUNT).map(|_| scope.spawn(read_results)).collect()))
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

/// Waits for all threads, and returns the first error.
fn join_threads(threads: Vec<JobThread<'_>>) -> Result<()> {
    let outcomes: Vec<_> = threads.into_iter().map(|thread| thread.join().expect("no thread panics")).collect();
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
                self.report.problems.push(format!("round {}: {error:#}", round_index + 1));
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

        let undo_prefix = format!("{}{round_index}-undo-", clients.repeat_prefix);
        let undo_rng = SmallRng::seed_from_u64(self.options.seed.rotate_left(48) ^ round_index as u64);
        threads.push(scope.spawn(move || run_undo_round(&undo_prefix, clients, undo_rng)));

        let tree_name = format!("{}{round_index}-tree", clients.repeat_prefix);
        let tree_rng = SmallRng::seed_from_u64(self.options.seed.rotate_left(40) ^ round_index as u64);
        threads.push(scope.spawn(move || run_tree_round(&tree_name, clients, tree_rng)));
        let combined_name = format!("{}{round_index}-combined", clients.repeat_prefix);
        let combined_rng = SmallRng::seed_from_u64(self.options.seed.rotate_left(48) ^ round_index as u64);
        threads.push(scope.spawn(move || run_combined_round(&combined_name, clients, combined_rng)));
        let call_name = format!("{}{round_index}-calls", clients.repeat_prefix);
        let call_rng = SmallRng::seed_from_u64(self.options.seed.rotate_left(24) ^ round_index as u64);
        threads.push(scope.spawn(move || run_call_round(&call_name, clients, call_rng)));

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
