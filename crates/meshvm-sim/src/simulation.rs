//! The event loop, and the phases of a run.

use std::collections::{BTreeMap, BTreeSet};
use std::hash::Hasher;
use std::pin::pin;
use std::sync::Arc;
use std::task::{self, Poll, Waker};
use std::time::Duration;

use futures::StreamExt;
use futures::future::LocalBoxFuture;
use futures::stream::FuturesUnordered;
use meshvm_core::{Effects, FatalError, Input, Lane, Node, PeerMessage, RequestId};
use meshvm_protocol::{
    ClusterId, ClusterMap, INSTALLED_CLUSTER_VERSION, NodeId, NodeStatus, ReplicaRole, RequestError, Response,
};
use rand::Rng;
use twox_hash::XxHash3_64;

use crate::clients::Context;
use crate::faults::Phase;
use crate::history::History;
use crate::machine::Machine;
use crate::move_faults::MoveFaultStage;
use crate::network::{ConnectionEnd, Partitions};
use crate::replacements::Replacement;
use crate::rollbacks::Rollbacks;
use crate::scheduler::{Event, Scheduler, WakeFlag};
use crate::violation::{require, violation};
use crate::{Fault, Promise, Scenario, Violation, checks};

/// After the healing, a cluster that commits no launch, stop or result for this long has stalled. While it holds no stop,
/// the output of a new task also counts. Each operation must have such an output of its own within the same timeout.
const STALL_TIMEOUT: Duration = Duration::from_secs(30);
const PROGRESS_COUNTERS: &[&str] = &["programs_launched", "stops_committed", "results_committed"];
const PENDING_STOP_GAUGES: &[&str] = &["inbox_bytes", "outbox_length", "blocked_stops"];
const PROGRESS_POLL_INTERVAL: Duration = Duration::from_secs(1);
/// How long after the healing the clients may take, whatever is committed.
const COMPLETION_TIMEOUT: Duration = Duration::from_secs(90);
/// The least `--memory-budget` of a node. In a scenario with a smaller budget, programs wait for many slow checkpoints,
/// so poll intervals with a checkpoint count neither toward `COMPLETION_TIMEOUT` nor toward the stall of one operation.
const NODE_MEMORY_BUDGET_BYTES_MIN: usize = 16 << 20;
/// The completion limit, including the intervals with a checkpoint.
const RUN_DURATION_MAX: Duration = Duration::from_secs(900);
/// How long after the deletion of all jobs the nodes may take to release what they hold.
const COLLECTION_TIMEOUT: Duration = Duration::from_secs(30);
const COLLECTION_POLL_INTERVAL: Duration = Duration::from_millis(500);
const RESTART_DELAY: Duration = Duration::from_millis(300);
const SILENCE_MAX: Duration = Duration::from_secs(2);
const RECOVERY_CRASH_PROBABILITY: f64 = 0.2;
const RECOVERY_CRASH_PERIOD: Duration = Duration::from_millis(1500);
const LEAK_GAUGES: &[&str] = &[
    "stored_footprints",
    "stored_cuts",
    "feed_shards",
    "lock_bytes",
    "blocked_stops",
    "ghost_bytes",
    "delegation_bytes",
    "inbox_bytes",
    "resident_input_bytes",
    "outbox_length",
    "waiting_tokens",
    "stored_links",
];

/// What happened in a run that upheld every promise.
#[derive(Debug, PartialEq, Eq)]
pub struct Report {
    /// The counters of all node processes, the injected faults, the messages by kind and the results by status.
    pub counters: BTreeMap<String, u64>,
    /// Every request of the production client, in its wire encoding.
    pub(crate) client_requests: Vec<Vec<u8>>,
    /// A hash of the time and the content of every message and response.
    pub trace_hash: u64,
    pub virtual_duration: Duration,
    /// The encoded size of all messages between nodes.
    pub peer_message_bytes: u64,
    /// The most bytes by which the log of a node has grown during one checkpoint.
    pub checkpoint_log_growth_max: u64,
    /// By program id: when its result first reached a client.
    pub result_times: BTreeMap<String, Duration>,
    /// Of the imports into the records of the transaction workload.
    pub import_duration_max: Duration,
}

/// Runs `scenario`. With `is_tracing`, prints every fault, message, request and response.
pub fn run_scenario(scenario: &Scenario, is_tracing: bool) -> Result<Report, Violation> {
    let (mut report, history, has_rollback) = run_cluster(scenario, is_tracing, |simulation| simulation.run_phases())?;
    // After a rollback without evidence, the backup may contradict what the clients have seen.
    if let Some(backup) = history.backup.as_ref().filter(|_| !has_rollback) {
        let restore = |simulation: &mut Simulation<'_>| simulation.run_restore(&history);
        let (restore_report, ..) =
            run_cluster(&scenario.derive_restore_scenario(backup), is_tracing, restore).map_err(|violation| {
                Violation { description: format!("in the restored cluster, {}", violation.description), ..violation }
            })?;
        restore_report
            .counters
            .into_iter()
            .for_each(|(name, count)| *report.counters.entry(name).or_default() += count);
        report.client_requests.extend(restore_report.client_requests);
        report.trace_hash ^= restore_report.trace_hash;
    }
    Ok(report)
}

/// Also returns the history, and whether a shard has had a rollback without evidence.
pub(crate) fn run_cluster(
    scenario: &Scenario,
    is_tracing: bool,
    run_phases: impl FnOnce(&mut Simulation<'_>) -> Result<(), Violation>,
) -> Result<(Report, History, bool), Violation> {
    let members = (1..=scenario.node_count).map(|index| scenario.build_founder(index));
    let map = ClusterMap::new(ClusterId(1), members.collect(), Some(scenario.data_shard_count));
    let mut map = map.expect("the scenario has a valid cluster");
    map.activated_version = if scenario.upgrade_time.is_some() { 0 } else { INSTALLED_CLUSTER_VERSION };
    let scheduler = Scheduler::new(scenario.seed, is_tracing);
    let context = Context::new(scheduler, scenario, map);
    let mut simulation = Simulation::new(scenario, &context);
    let result = run_phases(&mut simulation);
    for status in simulation.list_statuses() {
        let NodeStatus { node, replicas, counters, gauges, .. } = &status;
        let scheduler = context.get_scheduler();
        replicas.iter().for_each(|replica| scheduler.trace_event(format_args!("node {node}: {replica:?}")));
        scheduler.trace_event(format_args!("node {node}: {gauges:?} {counters:?}"));
        simulation.add_counters(status);
    }
    result.map_err(|violation| Violation {
        follows_undetectable_rollback: simulation.rollbacks.has_undetectable_rollback
            && violation.promise.depends_on_committed_entries(),
        ..violation
    })?;
    let mut counters = simulation.counters;
    // These guards repair nothing that a simulated fault can cause, so one that fires hides a defect.
    for name in ["fenced_commands", "fenced_states"] {
        require!(counters[name] == 0, NodesStayHealthy, "{name} is {}", counters[name]);
    }
    let merge_commit_count = simulation.machines.values().map(|machine| machine.merge_commit_count).sum();
    let sync_deferral_count = simulation.machines.values().map(|machine| machine.sync_deferral_count).sum();
    counters.insert("merges committed".to_owned(), merge_commit_count);
    counters.insert("syncs deferred".to_owned(), sync_deferral_count);
    counters.insert("undo rounds".to_owned(), context.history.borrow().undo_count);
    counters.insert("replayed requests".to_owned(), context.history.borrow().replayed_count);
    let statuses = checks::count_statuses(&context.history.borrow());
    counters.extend(statuses.into_iter().map(|(status, count)| (format!("result {status:?}"), count)));
    counters.append(&mut context.history.borrow_mut().counters);
    let client_requests = std::mem::take(&mut context.history.borrow_mut().client_requests);
    let history = context.history.take();
    let History { programs, import_periods, .. } = &history;
    let result_times = programs.iter().filter_map(|(id, program)| Some((id.clone(), program.results.first()?.time)));
    let report = Report {
        counters,
        client_requests,
        trace_hash: simulation.trace_hasher.finish(),
        virtual_duration: context.get_time(),
        peer_message_bytes: simulation.peer_message_bytes,
        checkpoint_log_growth_max: simulation
            .machines
            .values()
            .map(|machine| machine.checkpoint_log_growth_max)
            .max()
            .unwrap_or(0),
        result_times: result_times.collect(),
        import_duration_max: import_periods.iter().map(|period| period.end - period.start).max().unwrap_or_default(),
    };
    Ok((report, history, simulation.rollbacks.has_undetectable_rollback))
}

pub(crate) struct Simulation<'a> {
    pub(crate) scenario: &'a Scenario,
    pub(crate) context: &'a Context,
    pub(crate) machines: BTreeMap<NodeId, Machine>,
    pub(crate) partitions: Partitions,
    /// Selects further messages that are lost, by their content and their arrival time.
    pub(crate) is_message_lost: fn(&PeerMessage, Duration) -> bool,
    pub(crate) replacement: Option<Replacement>,
    /// The nodes that have had two processes at once.
    pub(crate) replaced_nodes: BTreeSet<NodeId>,
    /// The nodes that have had a `FaultKind::FullDisk`.
    pub(crate) filled_nodes: BTreeSet<NodeId>,
    /// The faults that wait for a message.
    pub(crate) armed_faults: Vec<Fault>,
    pub(crate) has_exceeded_promise: bool,
    /// A node has crashed or was down while another had not recovered from the loss of its disk.
    pub(crate) has_restart_during_loss: bool,
    pub(crate) has_had_outage: bool,
    /// The next cluster version has been activated.
    pub(crate) is_upgraded: bool,
    pub(crate) phase: Phase,
    pub(crate) rollbacks: Rollbacks,
    pub(crate) move_fault_stage: MoveFaultStage,
    counters: BTreeMap<String, u64>,
    wake_flag: Arc<WakeFlag>,
    workers: FuturesUnordered<LocalBoxFuture<'a, ()>>,
    worker_wake_flag: Arc<WakeFlag>,
    peer_message_bytes: u64,
    trace_hasher: XxHash3_64,
}

impl<'a> Simulation<'a> {
    fn new(scenario: &'a Scenario, context: &'a Context) -> Self {
        let mut scheduler = context.get_scheduler();
        for &node in context.map.members.keys() {
            scheduler.schedule_event(Duration::ZERO, Event::Start(node));
        }
        for (index, fault) in scenario.faults.iter().enumerate() {
            scheduler.schedule_event(fault.time, Event::FaultDue(index));
        }
        scheduler.schedule_event(scenario.heal_time, Event::Heal);
        Self {
            scenario,
            context,
            machines: context.map.members.keys().map(|&node| (node, Machine::new(node, context.map.clone()))).collect(),
            partitions: Partitions::default(),
            is_message_lost: |_, _| false,
            replacement: None,
            replaced_nodes: BTreeSet::new(),
            filled_nodes: BTreeSet::new(),
            armed_faults: Vec::new(),
            has_exceeded_promise: false,
            has_restart_during_loss: false,
            has_had_outage: false,
            is_upgraded: scenario.upgrade_time.is_none(),
            phase: Phase::Faulty,
            rollbacks: Rollbacks::default(),
            move_fault_stage: MoveFaultStage::AwaitingPromotion,
            counters: BTreeMap::new(),
            wake_flag: Arc::default(),
            workers: FuturesUnordered::new(),
            worker_wake_flag: Arc::default(),
            peer_message_bytes: 0,
            trace_hasher: XxHash3_64::new(),
        }
    }

    fn run_phases(&mut self) -> Result<(), Violation> {
        let (scenario, context) = (self.scenario, self.context);
        let workload = self.run_workload(context.run_workload(scenario))?;
        self.phase = Phase::Finished;
        checks::check_no_duplicates(scenario, &context.history.borrow())?;
        if self.has_exceeded_promise && workload.is_none() {
            self.count_event("beyond promise, stalled");
            return self.run_recovery();
        }
        workload.unwrap_or_else(|| Err(self.describe_stall()))?;
        if scenario.has_late_requests {
            self.finish_clients(context.check_late_requests())?;
        }
        self.wait_for_collection()?;
        let export = self.run_clients(context.export_records(), context.get_time() + STALL_TIMEOUT)?;
        export.unwrap_or_else(|| Err(self.describe_stall()))?;
        context.check_final_directories()?;
        checks::check_history(scenario, &context.history.borrow())?;
        self.run_catalog_loss()
    }

    /// The operator's override must bring the cluster back.
    pub(crate) fn recover_cluster(&mut self) -> Result<(), Violation> {
        let context = self.context;
        (self.has_had_outage, self.rollbacks.is_loss_accepted) = (false, true);
        for node in self.list_nodes() {
            let scheduler = &mut *context.get_scheduler();
            scheduler.schedule_event(Duration::ZERO, Event::Start(node));
            if scheduler.random.random_bool(RECOVERY_CRASH_PROBABILITY) {
                let delay = scheduler.draw_duration(RECOVERY_CRASH_PERIOD);
                scheduler.schedule_event(delay, Event::CrashDuringRecovery(node));
            }
        }
        let recovery = self.run_clients(context.recover_cluster(), context.get_time() + RUN_DURATION_MAX)?;
        let has_recovered = recovery.ok_or_else(|| violation!(NodesStayHealthy, "the recovery did not finish"))?;
        require!(has_recovered, NoProgramIsLost, "the cluster stalled, but no shard reports a loss");
        self.count_event(if context.history.borrow().has_forgotten_jobs {
            "recovered, forgetting jobs"
        } else {
            "recovered"
        });
        Ok(())
    }

    /// Nothing may run twice after a recovery.
    fn run_recovery(&mut self) -> Result<(), Violation> {
        let (scenario, context) = (self.scenario, self.context);
        self.recover_cluster()?;
        self.finish_clients(context.repeat_purges())?;
        let backup = context.history.borrow_mut().backup.take();
        if backup.is_some() {
            return self.restore_after_recovery(&History { backup, ..History::default() });
        }
        self.finish_clients(context.run_after_recovery(scenario))?;
        self.wait_for_collection()?;
        let export = self.run_clients(context.export_records(), context.get_time() + STALL_TIMEOUT)?;
        export.unwrap_or_else(|| Err(self.describe_stall()))?;
        checks::check_after_recovery(scenario, &context.history.borrow())
    }

    /// Returns `None` if the cluster stalls or exceeds a completion timeout.
    pub(crate) fn run_workload(
        &mut self,
        workload: impl Future<Output = Result<(), Violation>>,
    ) -> Result<Option<Result<(), Violation>>, Violation> {
        let (scenario, mut workload) = (self.scenario, pin!(workload));
        let mut now = scenario.heal_time;
        let (mut stall_deadline, mut completion_deadline) = (now + STALL_TIMEOUT, now + COMPLETION_TIMEOUT);
        let (mut last_commit_count, mut last_task_count, mut last_checkpoint_count) = (0, 0, 0);
        while now <= stall_deadline.min(completion_deadline).min(scenario.heal_time + RUN_DURATION_MAX) {
            match self.run_clients(workload.as_mut(), now)? {
                // The report stalls the shard, which the recovery then requires. Only old copies can make a shard serve
                // without its entries.
                Some(Err(violation))
                    if violation.promise == Promise::NoLossIsReported
                        && self.has_exceeded_promise
                        && scenario.mode == crate::Mode::Unrestricted =>
                {
                    self.count_event("losses reported by clients");
                    return self.run_clients(std::future::pending(), stall_deadline);
                }
                Some(result) => return Ok(Some(result)),
                None => {}
            }
            let statuses = self.list_statuses();
            let sum_counters = |names: &[&str]| -> u64 {
                statuses.iter().flat_map(|status| names.iter().map(|&name| status.counters[name])).sum()
            };
            let commit_count = sum_counters(PROGRESS_COUNTERS);
            let task_count = self.context.history.borrow().operations.count_finished_tasks();
            let has_pending_stops =
                statuses.iter().any(|status| PENDING_STOP_GAUGES.iter().any(|&name| status.gauges[name] > 0));
            let checkpoint_count = sum_counters(&["checkpoints_written"]);
            if commit_count != last_commit_count || (task_count != last_task_count && !has_pending_stops) {
                stall_deadline = now + STALL_TIMEOUT;
            }
            let operations = &mut self.context.history.borrow_mut().operations;
            if operations.find_stalled_operation(STALL_TIMEOUT).is_some() {
                break;
            }
            if checkpoint_count > last_checkpoint_count
                && scenario.config.memory_budget_bytes < NODE_MEMORY_BUDGET_BYTES_MIN
            {
                completion_deadline += PROGRESS_POLL_INTERVAL;
            } else {
                operations.record_interval(PROGRESS_POLL_INTERVAL);
            }
            (last_commit_count, last_task_count, last_checkpoint_count) = (commit_count, task_count, checkpoint_count);
            now += PROGRESS_POLL_INTERVAL;
        }
        Ok(None)
    }

    /// Runs events until `clients` finishes, or returns `None` at `deadline`.
    fn run_clients<T>(&mut self, clients: impl Future<Output = T>, deadline: Duration) -> Result<Option<T>, Violation> {
        let (mut clients, waker) = (pin!(clients), Waker::from(self.wake_flag.clone()));
        loop {
            if let Poll::Ready(output) = clients.as_mut().poll(&mut task::Context::from_waker(&waker)) {
                return Ok(Some(output));
            }
            while !self.wake_flag.take() {
                let Some(event) = self.context.get_scheduler().pop_event(deadline) else { return Ok(None) };
                self.handle_event(event)?;
                self.poll_workers();
            }
        }
    }

    fn poll_workers(&mut self) {
        let (context, new_workers) = (self.context, std::mem::take(&mut self.context.get_scheduler().new_workers));
        let mut is_due = !new_workers.is_empty();
        new_workers
            .into_iter()
            .for_each(|worker| self.workers.push(Box::pin(context.run_worker(worker, self.scenario.seed))));
        while std::mem::take(&mut is_due) | self.worker_wake_flag.take() {
            let waker = Waker::from(self.worker_wake_flag.clone());
            while let Poll::Ready(Some(())) = self.workers.poll_next_unpin(&mut task::Context::from_waker(&waker)) {}
        }
    }

    /// Runs events until `clients` finishes, which is a stall after `RUN_DURATION_MAX`.
    pub(crate) fn finish_clients<T>(
        &mut self,
        clients: impl Future<Output = Result<T, Violation>>,
    ) -> Result<T, Violation> {
        let outcome = self.run_clients(clients, self.context.get_time() + RUN_DURATION_MAX)?;
        outcome.unwrap_or_else(|| Err(self.describe_stall()))
    }

    pub(crate) fn describe_stall(&self) -> Violation {
        let (history, errors) = (self.context.history.borrow(), self.context.last_errors.borrow());
        if let Some(id) = history.operations.find_stalled_operation(STALL_TIMEOUT) {
            return violation!(NoProgramIsLost, "the operation {id} has stalled; last errors: {errors:?}");
        }
        let lost = checks::check_no_program_is_lost(self.scenario, &history);
        let stall =
            violation!(NoProgramIsLost, "the clients did not finish after the healing; last errors: {errors:?}");
        lost.err().unwrap_or(stall)
    }

    pub(crate) fn wait_for_collection(&mut self) -> Result<(), Violation> {
        let deadline = self.context.get_time() + COLLECTION_TIMEOUT;
        loop {
            self.complete_unanswered_join();
            self.run_clients(std::future::pending::<()>(), self.context.get_time() + COLLECTION_POLL_INTERVAL)?;
            match self.check_no_leak() {
                Err(_) if self.context.get_time() < deadline => {}
                result => return result,
            }
        }
    }

    fn check_no_leak(&self) -> Result<(), Violation> {
        self.check_placement()?;
        for (node, machine) in self.machines.iter().filter(|(node, _)| Some(**node) != self.get_dead_node()) {
            let status = machine.get_status().ok_or(violation!(NodesStayHealthy, "node {node} is down"))?;
            for &name in LEAK_GAUGES {
                let value = status.gauges.get(name);
                require!(value == Some(&0), NothingLeaks, "node {node} has {name} = {value:?}");
            }
            // Nobody can delete a job whose id is lost.
            if !self.context.history.borrow().has_forgotten_jobs {
                let key = machine.get_node().map(Node::find_temporary_key);
                require!(matches!(key, Some(Ok(None))), NothingLeaks, "node {node} stores {key:?}");
            }
            let request_count = machine.count_open_requests();
            require!(request_count == 0, NothingLeaks, "node {node} has not answered {request_count} requests");
            let replica = status.replicas.iter().find(|replica| replica.role == ReplicaRole::Recovering);
            require!(replica.is_none(), NodesStayHealthy, "node {node} has not recovered {replica:?}");
        }
        Ok(())
    }

    fn handle_event(&mut self, event: Event) -> Result<(), Violation> {
        let (scenario, context) = (self.scenario, self.context);
        match event {
            Event::Message { sender, recipient, is_from_old_machine, encoded } => {
                self.deliver_message(sender, recipient, is_from_old_machine, &encoded)
            }
            Event::Request { recipient, call_id, encoded, connection } => {
                self.deliver_request(recipient, call_id, &encoded, connection)
            }
            Event::Completion { call_id, response } => {
                context.get_scheduler().complete_call(call_id, response.map(|response| *response));
            }
            Event::ConnectionRefused { node, peer } => {
                self.get_machine(node).enqueue_input(&mut context.get_scheduler(), Input::PeerUnreachable(peer));
            }
            Event::Process { node, boot_id, event } if !self.machines[&node].has_process(boot_id) => {
                self.step_old_machine(boot_id, event)?
            }
            Event::Process { node, boot_id, event } => {
                let mut effects = Effects::default();
                let machine = self.get_machine(node);
                let result = machine.handle_event(&mut context.get_scheduler(), scenario, boot_id, event, &mut effects);
                if self.check_node(node, result)? {
                    self.check_serving_replicas(node)?;
                    self.observe_map(node)?;
                    self.check_upgrade(node)?;
                    self.perform_effects(node, false, effects)?;
                    self.advance_move_faults(node);
                }
            }
            Event::Start(node) if self.machines[&node].is_running() => {}
            Event::Start(node) if self.get_dead_node() == Some(node) => {}
            Event::Join { node, map } => {
                self.count_event("joins");
                self.machines.insert(node, Machine::new(node, *map));
                context.get_scheduler().schedule_event(Duration::ZERO, Event::Start(node));
            }
            Event::Start(node) => {
                context.get_scheduler().trace_event(format_args!("START node {node}"));
                self.observe_restart(node);
                let has_corrupt_log = self.machines[&node].log_damage.is_some();
                let result = self.get_machine(node).start_process(&mut context.get_scheduler(), scenario);
                self.check_node(node, result)?;
                if has_corrupt_log {
                    self.find_lost_entries();
                }
            }
            Event::FaultDue(index) => self.begin_fault(scenario.faults[index]),
            Event::Inject { node, .. } if self.phase != Phase::Faulty || !self.machines.contains_key(&node) => {}
            Event::RenewOutage => self.renew_outage(),
            Event::Inject { node, kind, duration } => self.inject_fault(node, kind, duration),
            Event::Heal => {
                context.object_store.heal_faults();
                self.heal_faults()
            }
            Event::AcceptDisks => self.accept_disks(),
            Event::CrashDuringRecovery(node) => self.crash_node(node, RESTART_DELAY),
            Event::RestartObservers { node, .. } if self.machines.contains_key(&node) => {}
            Event::RestartObservers { observers, .. } => {
                observers.into_iter().for_each(|observer| self.crash_node(observer, RESTART_DELAY))
            }
        }
        Ok(())
    }

    /// Returns whether the node goes on. It may stop only for an injected disk fault or a second process, and restarts.
    fn check_node(&mut self, node: NodeId, result: Result<(), FatalError>) -> Result<bool, Violation> {
        let disk = self.machines[&node].disk.0.borrow();
        require!(disk.misuse.is_none(), NodesStayHealthy, "node {node} misused its disk: {:?}", disk.misuse);
        let Err(error) = result else { return Ok(true) };
        let is_superseded = self.replaced_nodes.contains(&node) && matches!(error, FatalError::Superseded(_));
        let (is_expected, event_name) = match error {
            FatalError::Io(_) => (disk.reads.lock().has_injected_error, "stops after a disk error"),
            FatalError::Damaged(_) => (disk.reads.lock().has_injected_damage, "stops after a damaged read"),
            FatalError::Version(_) => {
                let is_activated = self.is_upgraded || self.machines[&node].has_applied_activation();
                (is_activated && disk.image.format_version == 0, "stops of an old release")
            }
            _ => (is_superseded, "new machines superseded"),
        };
        require!(is_expected, NodesStayHealthy, "node {node} stopped: {error:?}");
        drop(disk);
        self.context.get_scheduler().trace_event(format_args!("STOP node {node}: {error:?}"));
        self.count_event(event_name);
        self.get_machine(node).installation.is_outdated = matches!(error, FatalError::Version(_));
        self.crash_node(node, RESTART_DELAY);
        Ok(false)
    }

    fn deliver_message(&mut self, sender: NodeId, recipient: NodeId, is_from_old_machine: bool, encoded: &[u8]) {
        self.deliver_to_old_machine(sender, recipient, encoded);
        let scheduler = &mut *self.context.get_scheduler();
        let is_cut =
            |replacement: &Replacement| replacement.is_cut([sender, recipient], is_from_old_machine, scheduler.now);
        if self.replacement.as_ref().is_some_and(is_cut)
            || self.partitions.is_cut(sender, recipient, scheduler.now)
            || !self.machines.contains_key(&recipient)
        {
            return;
        }
        if self.machines[&recipient].is_running() {
            let message: PeerMessage = postcard::from_bytes(encoded).expect("a message survives its encoding");
            if (self.is_message_lost)(&message, scheduler.now) {
                return;
            }
            scheduler.trace_event(format_args!("{sender} -> {recipient}: {message:?}"));
            self.get_machine(recipient).enqueue_input(scheduler, Input::Message { sender, message });
        } else if scheduler.random.random_bool(0.2) {
            let delay = scheduler.draw_duration(self.scenario.network.latency_max);
            scheduler.schedule_event(delay, Event::ConnectionRefused { node: sender, peer: recipient });
        }
    }

    fn deliver_request(
        &mut self,
        recipient: NodeId,
        call_id: RequestId,
        encoded: &[u8],
        connection: Option<ConnectionEnd>,
    ) {
        let scheduler = &mut *self.context.get_scheduler();
        let boot_id = self.machines.get(&recipient).and_then(Machine::get_boot_id);
        if boot_id.is_some_and(|boot_id| connection.as_ref().is_none_or(|connection| connection.bind_process(boot_id)))
        {
            let request = postcard::from_bytes(encoded).expect("a request survives its encoding");
            scheduler.trace_event(format_args!("call {} -> {recipient}: {request:?}", call_id.0));
            self.get_machine(recipient).enqueue_request(scheduler, call_id, request);
        } else if connection.is_some() {
            // A machine without power resets no connection until it is back.
            let is_silent = boot_id.is_none() && scheduler.random.random();
            let delay =
                scheduler.draw_duration(if is_silent { SILENCE_MAX } else { self.scenario.network.latency_max });
            scheduler.schedule_event(delay, Event::Completion { call_id, response: None });
        }
    }

    pub(crate) fn perform_effects(
        &mut self,
        sender: NodeId,
        is_from_old_machine: bool,
        effects: Effects,
    ) -> Result<(), Violation> {
        let network = self.context.network.get();
        for (recipient, message) in effects.messages {
            let is_peer =
                recipient != sender && (NodeId(1)..=self.context.latest_map.borrow().last_node).contains(&recipient);
            require!(is_peer, NodesStayHealthy, "node {sender} sent {message:?} to node {recipient}");
            if !is_from_old_machine {
                self.check_message_version(sender, message.cluster_version)?;
            }
            if matches!(message.lane(), Lane::Transfer) {
                self.trigger_faults(sender, recipient, &message);
            }
            let encoded = self.encode_and_hash(&message);
            self.peer_message_bytes += encoded.len() as u64;
            let scheduler = &mut *self.context.get_scheduler();
            for delay in network.draw_delays(scheduler) {
                scheduler.schedule_event(
                    delay,
                    Event::Message { sender, recipient, is_from_old_machine, encoded: encoded.clone() },
                );
            }
            self.count_event(message.kind());
        }
        for (id, response) in effects.responses.into_iter().filter(|_| !is_from_old_machine) {
            let call_id = self.get_machine(sender).close_request(id);
            let call_id =
                call_id.ok_or_else(|| violation!(ResponsesAreValid, "node {sender} answered {id:?} twice"))?;
            if let Response::Error(RequestError::DiskFull(disk)) = &response {
                let is_full = self.filled_nodes.contains(&disk.node) && disk.free_bytes < disk.reserve_bytes;
                require!(is_full, ResponsesAreValid, "node {sender} refused a request for {disk:?}, which is not full");
            }
            self.encode_and_hash(&response);
            let scheduler = &mut *self.context.get_scheduler();
            scheduler.trace_event(format_args!("call {} <- {sender}: {response:?}", call_id.0));
            let delay = match scheduler.is_connection_call(call_id) {
                true => network.draw_connection_delays(scheduler, call_id).into_iter().min(),
                false => network.draw_delays(scheduler).next(),
            };
            if let Some(delay) = delay {
                scheduler.schedule_event(delay, Event::Completion { call_id, response: Some(Box::new(response)) });
            }
        }
        Ok(())
    }

    fn encode_and_hash(&mut self, message: &impl serde::Serialize) -> Vec<u8> {
        let encoded = postcard::to_stdvec(message).expect("a message is serializable");
        self.trace_hasher.write_u128(self.context.get_time().as_nanos());
        self.trace_hasher.write(&encoded);
        encoded
    }

    pub(crate) fn crash_node(&mut self, node: NodeId, downtime: Duration) {
        let scheduler = &mut *self.context.get_scheduler();
        scheduler.schedule_event(downtime, Event::Start(node));
        if let Some(status) = self.get_machine(node).lose_power(scheduler) {
            self.add_counters(status);
        }
        self.find_old_voters();
    }

    pub(crate) fn list_nodes(&self) -> impl Iterator<Item = NodeId> + use<> {
        Vec::from_iter(self.machines.keys().copied()).into_iter()
    }

    pub(crate) fn count_event(&mut self, name: &str) {
        match self.counters.get_mut(name) {
            Some(count) => *count += 1,
            None => drop(self.counters.insert(name.to_owned(), 1)),
        }
    }

    fn add_counters(&mut self, status: NodeStatus) {
        for (name, count) in status.counters {
            *self.counters.entry(name).or_default() += count;
        }
    }

    fn list_statuses(&self) -> Vec<NodeStatus> {
        self.machines.values().filter_map(Machine::get_status).collect()
    }

    pub(crate) fn get_machine(&mut self, node: NodeId) -> &mut Machine {
        self.machines.get_mut(&node).expect("the node exists")
    }
}
