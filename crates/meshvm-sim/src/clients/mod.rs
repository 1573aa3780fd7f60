//! The simulated users. They are futures that the simulation polls when a completed call has woken them.
//!
//! They run commands of the production client (`command`). `call_shard` bypasses it, for the requests that it would not
//! send, or not at that time or to that node.

mod calls;
mod combined_jobs;
mod command;
mod exports;
mod feeds;
mod id_lists;
mod import_rounds;
mod installations;
mod job_commands;
mod job_inspection;
mod job_rounds;
mod jobs;
mod late_claims;
mod late_requests;
mod lost_operations;
mod lost_retries;
mod operations;
mod operator;
mod process;
mod records;
mod recovery;
mod restores;
#[cfg(test)]
mod sequence_tests;
mod settings;
mod transactions;
mod trees;
mod undo;
mod undo_pipelines;
mod upgrades;
mod url_backups;
mod url_exports;
mod url_imports;
mod workers;
mod writers;

use std::cell::{Cell, RefCell, RefMut};
use std::collections::BTreeMap;
use std::time::Duration;

use futures::TryStreamExt;
use futures::future::{LocalBoxFuture, try_join_all};
use futures::stream::FuturesUnordered;
use meshvm_protocol::{ClusterMap, NodeId, Request, RequestError, Response, ShardId, ShardRequest};
use rand::Rng;
use rand::seq::{IndexedRandom, IteratorRandom};

pub(crate) use self::combined_jobs::CombinedRound;
pub(crate) use self::job_rounds::JobRound;
pub(crate) use self::trees::TreeRound;
pub(crate) use self::workers::NewWorker;
use crate::history::History;
use crate::object_store::SimulatedStore;
use crate::scheduler::{Event, Scheduler};
use crate::violation::violation;
use crate::workload::list_partitions;
use crate::{NetworkConditions, Scenario, Violation};

const CALL_TIMEOUT: Duration = Duration::from_millis(700);
const RETRY_DELAY_MAX: Duration = Duration::from_millis(100);

/// What the clients share with the simulation.
pub(crate) struct Context {
    scheduler: RefCell<Scheduler>,
    pub(crate) network: Cell<NetworkConditions>,
    pub(crate) history: RefCell<History>,
    pub(crate) object_store: SimulatedStore,
    /// Numbers the ids of persisted operations.
    operation_count: Cell<u32>,
    /// As the cluster was created.
    pub(crate) map: ClusterMap,
    pub(crate) latest_map: RefCell<ClusterMap>,
    /// How often a request goes to the known leader. A scenario without faults has no zombie to ask instead.
    hint_probability: f64,
    has_client_faults: bool,
    uses_gateways: bool,
    /// The last one that did not answer. As in the real client, it is replaced, and says nothing about the leader.
    silent_gateway: Cell<Option<NodeId>>,
    planned_count: u64,
    leader_hints: RefCell<BTreeMap<ShardId, NodeId>>,
    /// The last error of each shard, for the report of a stall.
    pub(crate) last_errors: RefCell<BTreeMap<ShardId, RequestError>>,
    /// The answered requests, if the scenario has late copies of them.
    late_requests: Option<RefCell<Vec<(ShardId, ShardRequest)>>>,
}

impl Context {
    pub(crate) fn new(scheduler: Scheduler, scenario: &Scenario, map: ClusterMap) -> Self {
        Self {
            hint_probability: if scenario.is_faultless() { 1.0 } else { 0.7 },
            scheduler: RefCell::new(scheduler),
            network: Cell::new(scenario.network),
            history: RefCell::default(),
            object_store: SimulatedStore::new(scenario.seed, !scenario.is_faultless()),
            operation_count: Cell::default(),
            latest_map: RefCell::new(map.clone()),
            map,
            planned_count: scenario.planned_count,
            silent_gateway: Cell::default(),
            has_client_faults: scenario.has_client_rounds,
            uses_gateways: scenario.uses_gateways,
            leader_hints: RefCell::default(),
            last_errors: RefCell::default(),
            late_requests: scenario.has_late_requests.then(RefCell::default),
        }
    }

    pub(crate) fn get_scheduler(&self) -> RefMut<'_, Scheduler> {
        self.scheduler.borrow_mut()
    }

    pub(crate) fn get_time(&self) -> Duration {
        self.scheduler.borrow().now
    }

    /// Imports the records, runs every job beside the readers and importers, and deletes the jobs.
    pub(crate) async fn run_workload(&self, scenario: &Scenario) -> Result<(), Violation> {
        self.import_partitions(list_partitions(scenario.partition_count)).await?;
        self.import_transaction_records(scenario).await?;
        let mut workloads: Vec<LocalBoxFuture<'_, _>> = vec![
            Box::pin(self.run_job_rounds(scenario)),
            Box::pin(self.run_import_rounds(scenario)),
            Box::pin(self.run_installation_rounds(scenario)),
            Box::pin(self.run_undo_rounds(scenario)),
            Box::pin(self.run_tree_rounds(scenario)),
            Box::pin(self.run_combined_rounds(scenario)),
            Box::pin(self.run_call_rounds(scenario)),
            Box::pin(self.send_late_requests(scenario)),
            Box::pin(self.change_settings(scenario)),
            Box::pin(self.send_late_claims(scenario)),
            Box::pin(self.write_backup(scenario)),
            Box::pin(self.record_long_id_list(scenario)),
            Box::pin(self.change_membership(scenario)),
            Box::pin(self.upgrade_cluster(scenario)),
            Box::pin(self.read_partitions(scenario)),
            Box::pin(self.import_versions(scenario)),
            Box::pin(self.restart_writer(scenario)),
            Box::pin(self.access_transaction_records(scenario)),
        ];
        workloads.extend(scenario.jobs.iter().map(|plan| Box::pin(self.run_job(plan)) as _));
        let workload = async {
            run_concurrently(workloads).await?;
            try_join_all(scenario.jobs.iter().map(|plan| self.retire_job(plan))).await.map(drop)
        };
        Box::pin(self.run_beside_feeds(scenario, workload)).await
    }

    /// Yields the indexes of the rounds of a workload: at least one if it `is_enabled`, and more until the faults end.
    fn iter_rounds(&self, scenario: &Scenario, is_enabled: bool) -> impl Iterator<Item = u32> {
        (0..).take_while(move |&index| is_enabled && (index == 0 || self.get_time() < scenario.heal_time))
    }

    fn count_event(&self, name: &str) {
        *self.history.borrow_mut().counters.entry(name.to_owned()).or_default() += 1;
    }

    fn draw_bool(&self, probability: f64) -> bool {
        self.get_scheduler().random.random_bool(probability)
    }

    pub(crate) async fn sleep_until(&self, time: Duration) {
        let delay = time.saturating_sub(self.get_time());
        let (_, completion) = self.get_scheduler().open_call(delay);
        completion.await.ok();
    }

    async fn sleep_randomly(&self, duration_max: Duration) {
        let duration = self.get_scheduler().draw_duration(duration_max);
        self.sleep_until(self.get_time() + duration).await;
    }

    /// Repeats `request` until a leader answers it.
    async fn call_shard(&self, shard: ShardId, request: ShardRequest) -> Response {
        loop {
            let recipient = self.choose_replica(shard);
            let (first_node, node_request) = match self.choose_gateway() {
                Some(gateway) => (gateway, Request::Forward(recipient, shard, request.clone())),
                None => (recipient, Request::Shard(shard, request.clone())),
            };
            let encoded = postcard::to_stdvec(&node_request).expect("a request is serializable");
            match self.call_node(first_node, &encoded).await {
                None if first_node != recipient => self.silent_gateway.set(Some(first_node)),
                None | Some(Response::Error(RequestError::Unreachable(_))) => {
                    self.leader_hints.borrow_mut().remove(&shard);
                }
                Some(Response::Error(
                    error @ (RequestError::NotLeader { .. } | RequestError::Busy { .. } | RequestError::DiskFull(_)),
                )) => {
                    if let RequestError::NotLeader { leader: Some(leader), .. } = error {
                        self.leader_hints.borrow_mut().insert(shard, leader);
                    }
                    self.last_errors.borrow_mut().insert(shard, error);
                    self.sleep_randomly(RETRY_DELAY_MAX).await;
                }
                Some(response) => {
                    self.leader_hints.borrow_mut().insert(shard, recipient);
                    self.delay_request(shard, &request);
                    return response;
                }
            }
        }
    }

    fn choose_gateway(&self) -> Option<NodeId> {
        let random = &mut self.get_scheduler().random;
        let is_forwarded = self.uses_gateways && random.random_bool(0.5);
        let is_candidate = |node: &NodeId| self.silent_gateway.get() != Some(*node);
        is_forwarded.then(|| self.latest_map.borrow().members.keys().copied().filter(is_candidate).choose(random))?
    }

    /// Often ignores the known leader, so that zombies get requests too.
    fn choose_replica(&self, shard: ShardId) -> NodeId {
        let random = &mut self.get_scheduler().random;
        let hint =
            self.leader_hints.borrow().get(&shard).copied().filter(|_| random.random_bool(self.hint_probability));
        let latest_map = self.latest_map.borrow();
        let map = if latest_map.version > 0 && random.random_bool(0.1) { &self.map } else { &latest_map };
        hint.unwrap_or_else(|| *map.get_replicas(shard).choose(random).expect("a shard has replicas"))
    }

    async fn call_node(&self, recipient: NodeId, encoded: &[u8]) -> Option<Response> {
        let completion = {
            let scheduler = &mut *self.get_scheduler();
            let (call_id, completion) = scheduler.open_call(CALL_TIMEOUT);
            for delay in self.network.get().draw_delays(scheduler) {
                scheduler.schedule_event(
                    delay,
                    Event::Request { recipient, call_id, encoded: encoded.to_vec(), connection: None },
                );
            }
            completion
        };
        completion.await.ok()?
    }
}

/// Like `try_join_all`, but polls only the futures that a completed call has woken, and fails with the first error.
async fn run_concurrently(
    futures: impl IntoIterator<Item = impl Future<Output = Result<(), Violation>>>,
) -> Result<(), Violation> {
    FuturesUnordered::from_iter(futures).try_collect().await
}

fn reject_response(request_name: &str, response: &Response) -> Violation {
    violation!(ResponsesAreValid, "{request_name} was answered with {response:?}")
}
