//! The operator's recovery of lost shards, and the clients that come after it.

use std::cell::Cell;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures::future::{join_all, try_join_all};
use meshvm_client::{Client, RecoveryClient};
use meshvm_protocol::{
    ClusterMap, ClusterResponse, FoundingId, NodeId, RecoveryError, RecoveryPlan, RecoveryTransport, Request, Response,
    ShardId, ShardRequest,
};
use tokio::time::{Instant, sleep, timeout};

use super::Context;
use crate::scheduler::Event;
use crate::workload::list_partitions;
use crate::{JobPlan, ProgramKind, Scenario, Violation};

const RETRY_INTERVAL: Duration = Duration::from_millis(300);
/// A step reaches each shard up to this late, so that the others go on sending to the recovered ones.
const STEP_DELAY_MAX: Duration = Duration::from_secs(2);
/// After this, the operator interrupts the command and starts it again.
const ATTEMPT_TIMEOUT: Duration = Duration::from_secs(20);

/// The production transport, with a random delay for each shard.
struct DelayingTransport<'a> {
    context: &'a Context,
    transport: RecoveryClient,
}

impl RecoveryTransport for DelayingTransport<'_> {
    async fn call_nodes(
        &self,
        map: &ClusterMap,
        requests: Vec<(NodeId, Request)>,
    ) -> BTreeMap<NodeId, Result<Response, String>> {
        self.transport.call_nodes(map, requests).await
    }

    async fn call_shards(
        &self,
        shards: Vec<ShardId>,
        request: ShardRequest,
    ) -> Result<Vec<(ShardId, Response)>, String> {
        let calls = shards.into_iter().map(async |shard| {
            let delay = self.context.get_scheduler().draw_duration(STEP_DELAY_MAX);
            sleep(delay).await;
            self.transport.call_shards(vec![shard], request.clone()).await
        });
        Ok(try_join_all(calls).await?.concat())
    }

    async fn wait_before_retry(&self) -> Result<(), String> {
        self.transport.wait_before_retry().await
    }
}

impl Context {
    async fn call_nodes(&self, requests: Vec<(NodeId, Request)>) -> Vec<(NodeId, Option<Response>)> {
        let calls = requests.into_iter().map(async |(node, request)| {
            let encoded = postcard::to_stdvec(&request).expect("a request is serializable");
            (node, self.call_node(node, &encoded).await)
        });
        join_all(calls).await
    }

    /// The requests of a `cluster init` that has raced with the first writes. If each shard has an entry on one of its
    /// founding nodes, they must change nothing.
    async fn initialize_again(&self) {
        let requests = self.map.members.keys().map(|&node| (node, Request::GetRecoveryState)).collect();
        let (mut shards_with_entries, mut initializations) = (BTreeSet::new(), Vec::new());
        for (node, response) in self.call_nodes(requests).await {
            if let Some(Response::Cluster(ClusterResponse::RecoveryState(state))) = response {
                let shards =
                    state.replicas.iter().filter(|replica| replica.last_entry.1 > 0).map(|replica| replica.shard);
                shards_with_entries.extend(shards.filter(|&shard| self.map.get_replicas(shard).contains(&node)));
                initializations.push((node, Request::Initialize { boot_id: state.boot_id, founding: FoundingId(1) }));
            }
        }
        if self.map.all_shards().all(|shard| shards_with_entries.contains(&shard)) {
            self.call_nodes(initializations).await;
            self.sleep_randomly(STEP_DELAY_MAX).await;
        }
    }

    /// Repeats `cluster recover` until it has nothing left to do. Returns whether it has done anything.
    pub(crate) async fn recover_cluster(&self) -> bool {
        self.history.borrow_mut().has_recovery = true;
        self.initialize_again().await;
        let has_recovered = Cell::new(false);
        let recover = async |client: Client| {
            let (map, deadline) = (client.map().clone(), Instant::now() + ATTEMPT_TIMEOUT);
            let transport = DelayingTransport { context: self, transport: RecoveryClient { client, deadline } };
            let recovery = async {
                let plan = RecoveryPlan::create(&transport, map).await?;
                has_recovered.set(true);
                self.history.borrow_mut().restarted_shards.extend(plan.list_restarted_shards());
                let may_forget_jobs = self.history.borrow().has_forgotten_jobs;
                plan.execute(&transport, may_forget_jobs).await
            };
            Ok(timeout(ATTEMPT_TIMEOUT, recovery).await.ok())
        };
        loop {
            let result = self.prepare_command("cluster recover").attempt(&recover).await.ok().flatten().flatten();
            self.get_scheduler().trace_event(format_args!("RECOVER {result:?}"));
            match result {
                Some(Err(RecoveryError::NothingToRecover)) => return has_recovered.get(),
                Some(Err(RecoveryError::ForgottenJobs)) => self.history.borrow_mut().has_forgotten_jobs = true,
                // If that node has a machine, a later attempt has its address.
                Some(Err(RecoveryError::UnknownNode { node, observers })) => {
                    self.get_scheduler().schedule_event(Duration::ZERO, Event::RestartObservers { node, observers })
                }
                _ => {}
            }
            self.sleep_until(self.get_time() + RETRY_INTERVAL).await;
        }
    }

    /// The last step of `cluster recover`.
    pub(crate) async fn repeat_purges(&self) -> Result<(), Violation> {
        let shards = self.history.borrow().restarted_shards.clone();
        let command = self.prepare_command("purges after a recovery");
        Ok(command.repeat(async |client| client.repeat_purges(&shards).await).await?)
    }

    /// Retries every launch of the earlier jobs, runs a new job on new partitions, and deletes all jobs.
    pub(crate) async fn run_after_recovery(&self, scenario: &Scenario) -> Result<(), Violation> {
        if !self.history.borrow().has_forgotten_jobs {
            try_join_all(scenario.jobs.iter().map(|plan| self.retry_abandoned_job(plan))).await?;
            self.repeat_last_rounds().await;
        } else {
            self.retry_rounds_after_catalog_loss().await?;
        }
        self.delete_all_jobs().await?;
        let old_cursor = self.history.borrow().feed_cursor.clone();
        self.check_restarted_feeds(old_cursor).await?;
        let Some(template) = scenario.jobs.iter().find(|plan| plan.kind == ProgramKind::Walk) else { return Ok(()) };
        let mut plan =
            JobPlan { name: "after".to_owned(), client_crash_times: Vec::new(), ending: None, ..template.clone() };
        for program in plan.batches.iter_mut().flat_map(|(_, programs)| programs) {
            program.id.insert_str(0, "after-");
            program.first_partition += scenario.partition_count;
        }
        self.import_partitions(list_partitions(2 * scenario.partition_count).skip(scenario.partition_count as usize))
            .await?;
        self.run_job(&plan).await?;
        self.retire_job(&plan).await?;
        self.history.borrow_mut().job_after_recovery = Some(plan);
        Ok(())
    }
}
