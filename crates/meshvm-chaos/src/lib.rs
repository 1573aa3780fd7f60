//! Checks meshvm's promises from outside. It runs the `meshvm` executable as a user would while nodes fail, records
//! what the clients sent and received, and checks that history against each promise.
//!
//! It knows nothing of the protocol. The only code that the checkers share with a node is the compiler and the VM,
//! which define the uninterrupted run.
//!
//! A module imports only from those before it in this table, which `meshvm-layering` tests.
//!
//! | Module | Job |
//! |---|---|
//! | `peer_blocker`, `full_disk`, `faults`, `upgrade`, `counters`, `options` | The cluster under test, and its faults |
//! | `lines`, `reference` | The lines that commands print, and the uninterrupted run that predicts them |
//! | `workload`, `history`, `checks` | The main workload, what its clients received, and its checkers |
//! | `clients` | Runs commands, and records them in the history |
//! | `url_exports` | Exports that the nodes write, for the checker of `transactions` |
//! | `backups`, `bad_programs`, `feeds`, `repeats`, `transactions`, `undo`, `url_imports`, `writers` | The other workloads, each with its checker |
//! | `trees` | The workload with children, which it also undoes |
//! | `combining`, `calls` | The workloads with `--combine` and with start timeouts |
//! | `sorted_imports`, `url_inputs` | Large imports through a client, and jobs with `--inputs URL` |
//! | `recoveries` | A recovery and a restore in a cluster of their own |
//! | `report`, `load` | The outcome of a run, and the rounds that start the workloads |

mod backups;
mod bad_programs;
mod calls;
mod checks;
mod clients;
mod combining;
mod counters;
mod faults;
mod feeds;
mod full_disk;
mod history;
mod lines;
mod load;
mod options;
mod peer_blocker;
mod recoveries;
mod reference;
mod repeats;
mod report;
mod sorted_imports;
mod transactions;
mod trees;
mod undo;
mod upgrade;
mod url_exports;
mod url_imports;
mod url_inputs;
mod workload;
mod writers;

use std::io::{BufWriter, Write};
use std::path::{Path, PathBuf};
use std::time::Instant;

use anyhow::Result;
use meshvm_admin::{ClusterOptions, LocalCluster, Monitor, TemporaryScope};
use meshvm_protocol::ClusterMap;
use meshvm_transport::Credentials;
use rand::SeedableRng;
use rand::rngs::SmallRng;

use crate::checks::check_loop_outcome;
pub use crate::checks::{Promise, Verdict};
use crate::clients::{Clients, record_timeout};
use crate::counters::sample_counters_during;
pub use crate::faults::FaultKind;
use crate::faults::Injector;
pub use crate::full_disk::DiskFiller;
pub use crate::options::{ChaosOptions, Target};
pub use crate::peer_blocker::PeerBlocker;
pub use crate::report::Report;
use crate::transactions::Transactions;
use crate::workload::Workload;

/// A cluster has zones if each gets two nodes.
const ZONE_COUNT: usize = 3;
const RECOVERY_SHARD_COUNT: u32 = 4;
const CHECKPOINT_OPTION: &str = "--checkpoint-log-size";
/// With a node's default, a run would end before its first checkpoint, and so before any merge of record files.
const CHECKPOINT_LOG_SIZE: &str = "4MiB";

/// Runs the load and the checks. Whatever fails once the cluster answers is part of the report.
pub fn run_chaos(options: &ChaosOptions) -> Result<Report> {
    let run_id = format!("chaos-{:08x}", rand::random::<u32>());
    let workload = Workload::generate(&run_id, options.seed, options.program_count, options.round_count)?;
    let transactions = Transactions::generate(&run_id, options.seed, options.program_count, options.round_count);
    let scope = TemporaryScope::new()?;
    let (cluster, addresses, credentials) = match &options.target {
        Target::Local { node_count, node_arguments } => {
            let mut node_arguments = [
                &node_arguments[..],
                &[
                    PeerBlocker::new(scope.directory()).format_node_argument(),
                    DiskFiller::new(scope.directory()).format_node_argument(),
                ],
            ]
            .concat();
            if !node_arguments.iter().any(|argument| argument.starts_with(CHECKPOINT_OPTION)) {
                node_arguments.push(format!("{CHECKPOINT_OPTION}={CHECKPOINT_LOG_SIZE}"));
            }
            let zone_count = if *node_count >= 2 * ZONE_COUNT { ZONE_COUNT } else { 0 };
            let cluster_options = ClusterOptions { node_arguments, zone_count, ..ClusterOptions::new(*node_count) };
            let cluster = LocalCluster::start_temporary(&options.executable, &scope, cluster_options)?;
            let addresses = cluster.nodes().iter().map(|node| node.address.clone()).collect();
            (Some(cluster), addresses, None)
        }
        Target::Existing { addresses, credentials } => {
            (None, addresses.clone(), credentials.as_ref().map(fs_err::canonicalize).transpose()?)
        }
    };
    let monitor =
        Monitor::new(addresses.clone(), credentials.as_deref().map(Credentials::load_for_client).transpose()?)?;
    let clients = Clients {
        workload: &workload,
        executables: Vec::from_iter([&options.executable].into_iter().chain(&options.next_executable).cloned()),
        addresses,
        credentials,
        scope: &scope,
        repeat_prefix: format!("{run_id}-repeat-"),
        is_killing_enabled: options.faults.contains(&FaultKind::ClientKill),
        started_at: Instant::now(),
        deadline: Default::default(),
        history: Default::default(),
    };
    let map = monitor.get_cluster_map()?;
    let mut report = Report {
        seed: options.seed,
        node_count: map.members.len(),
        program_count: options.program_count,
        job_count: workload.jobs.len(),
        ..Report::default()
    };
    let outcome = record_history(options, &clients, &transactions, cluster.as_ref(), (&monitor, &map), &mut report)
        .and_then(|()| check_promises(options, &clients, &transactions, &mut report));
    report.problems.extend(outcome.err().map(|error| format!("the promises were not checked: {error:#}")));
    report.summarize_failures();
    report.log_directory = options.log_directory.clone();
    if !report.passed && report.log_directory.is_none() {
        report.log_directory = Some(tempfile::Builder::new().prefix("meshvm-chaos-").tempdir()?.keep());
    }
    if let Some(directory) = &report.log_directory {
        let node_logs = cluster.iter().flat_map(LocalCluster::nodes).map(|node| node.log_path.clone());
        let history = (&workload, &*clients.lock_history(), &transactions);
        if let Err(error) = save_logs(directory, node_logs.chain([clients.get_log_path()]), &history) {
            report.problems.push(format!("the logs were not saved: {error:#}"));
            report.summarize_failures();
        }
    }
    Ok(report)
}

fn check_promises(
    options: &ChaosOptions,
    clients: &Clients<'_>,
    transactions: &Transactions,
    report: &mut Report,
) -> Result<()> {
    (options.print_progress)("restoring the backups");
    record_timeout(backups::restore_backups(clients, options), &mut report.problems)?;

    let mut recovery_outcome = None;
    if matches!(options.target, Target::Local { .. }) {
        (options.print_progress)("recovering another cluster");
        let (cluster, target) = backups::start_small_cluster(Some(RECOVERY_SHARD_COUNT), clients, options)?;
        let rng = load::derive_rng(options.seed, "recovery");
        let outcome = recoveries::run_recovery(&cluster, &target, options.timeout, rng);
        recovery_outcome = Some(outcome.map_err(|error| format!("{error:#}")));
        cluster.kill()?;
    }

    (options.print_progress)("checking the history");
    let history = clients.lock_history();
    report.summarize_history(clients.workload, &history);
    report.verdicts = checks::check_history(clients.workload, &history)?;
    clients.set_timeout(options.timeout);
    report.verdicts.push(transactions.check(clients));
    report.verdicts.push(repeats::check_commands(&history.repeated_commands));
    report
        .verdicts
        .push(bad_programs::check_bad_jobs(&history.bad_jobs, history.final_records.as_deref().unwrap_or_default()));
    report.verdicts.push(undo::check_undo_rounds(&history.undo_rounds, &history.pipeline_undos));
    report.verdicts.push(writers::check_fenced_feeds(&history.fenced_feeds));
    report.verdicts.extend([
        check_loop_outcome(Promise::UrlImportsAreExact, history.url_import_outcome.as_ref(), "imports"),
        check_loop_outcome(Promise::SortedImportsAreExact, history.sorted_import_outcome.as_ref(), "imports"),
        check_loop_outcome(Promise::UrlInputsRunOnce, history.url_job_outcome.as_ref(), "jobs"),
        check_loop_outcome(Promise::RecoveryRevivesNothing, recovery_outcome.as_ref(), "operations ended"),
    ]);
    report.verdicts.push(backups::check_backup_rounds(&history.backup_rounds));
    report.verdicts.push(trees::check_tree_rounds(&history.tree_rounds));
    report.verdicts.push(combining::check_combined_rounds(&history.combined_rounds));
    report.verdicts.push(calls::check_call_rounds(&history.call_rounds));
    report.verdicts.push(feeds::check_feed(history.feed_outcome.as_ref()));
    Ok(())
}

fn record_history(
    options: &ChaosOptions,
    clients: &Clients<'_>,
    transactions: &Transactions,
    cluster: Option<&LocalCluster>,
    (monitor, map): (&Monitor, &ClusterMap),
    report: &mut Report,
) -> Result<()> {
    fs_err::write(clients.scope.directory().join(repeats::PROGRAM_FILE), repeats::SOURCE)?;
    clients.prepare(transactions.prepare(clients)?, options.timeout)?;
    let injector = cluster.map(|cluster| Injector {
        cluster,
        peer_blocker: PeerBlocker::new(clients.scope.directory()),
        directory: clients.scope.directory(),
        hot_shard: map.locate_partition(&clients.workload.format_partition(0)),
        recovery_timeout: options.timeout,
        rng: SmallRng::seed_from_u64(options.seed.rotate_left(32) ^ 1),
    });
    report.counters =
        sample_counters_during(monitor, map, || load::run_load(clients, transactions, injector, options, report))?;

    (options.print_progress)("reading all results and records");
    if clients.lock_history().find_first_results(clients.workload).iter().all(Option::is_some) {
        clients.set_timeout(options.timeout);
        load::read_all_results(clients, &mut report.problems)?;
    }
    clients.set_timeout(options.timeout);
    let final_records = clients.export_records()?;
    clients.lock_history().final_records = final_records;
    clients.set_timeout(options.timeout);
    record_timeout(repeats::read_run_counts(clients), &mut report.problems)?;
    if let Some(cluster) = cluster {
        report.problems.extend(cluster.wait_until_healthy(options.timeout).err().map(|error| format!("{error:#}")));
        let is_unlocked =
            || Ok(cluster.get_health().nodes.iter().all(|node| node.gauges.get("stored_footprints") == Some(&0)));
        let outcome = meshvm_admin::wait_until("every lock is released", options.timeout, is_unlocked);
        report.problems.extend(outcome.err().map(|error| format!("{error:#}")));
    }
    Ok(())
}

fn save_logs(
    directory: &Path,
    log_paths: impl Iterator<Item = PathBuf>,
    history: &impl serde::Serialize,
) -> Result<()> {
    fs_err::create_dir_all(directory)?;
    for path in log_paths.filter(|path| path.exists()) {
        fs_err::copy(&path, directory.join(path.file_name().expect("a log is a file")))?;
    }
    let mut file = BufWriter::new(fs_err::File::create(directory.join("history.json"))?);
    serde_json::to_writer(&mut file, history)?;
    Ok(file.flush()?)
}
