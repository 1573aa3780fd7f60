//! Answers the client requests that concern the node as a whole, and passes the others to their shard's replica.

use std::collections::BTreeSet;

use meshvm_protocol::{
    ClusterRequest, ClusterResponse, FeedUsage, HotPartition, Initialization, NodeRecoveryState, NodeStatus,
    ReplicaRole, ReplicaStatus, Request, RequestError, Response, ShardId, ShardRequest,
};

use super::Node;
use super::prefetch::Delivery;
use crate::error::FatalError;
use crate::io::RequestId;
use crate::leader::Leader;
use crate::membership::prepare_version;
use crate::metrics::Distributions;
use crate::recovery::accept_disks;
use crate::replica::Replica;

impl Node {
    pub(super) fn handle_request(&mut self, id: RequestId, request: Request) -> Result<(), FatalError> {
        self.deliver_when_resident(Delivery::Request(id, request), 0)
    }

    pub(super) fn dispatch_request(&mut self, id: RequestId, request: Request) -> Result<(), FatalError> {
        let response = match request {
            Request::Ping => Response::Done,
            Request::PrepareVersion(version) => prepare_version(version, &self.context)?,
            Request::Forward(node, shard, request) => return self.forward_request(id, node, shard, request),
            Request::GetClusterMap => Response::Cluster(ClusterResponse::ClusterMap(self.context.map.clone())),
            Request::GetNodeStatus => Response::Cluster(ClusterResponse::NodeStatus(self.get_status())),
            Request::GetReplicaStatuses => {
                Response::Cluster(ClusterResponse::ReplicaStatuses(self.get_replica_statuses()))
            }
            Request::GetLeaders => {
                let (context, map) = (&self.context, &self.context.map);
                let leaders = map.all_shards().map(|shard| (shard, context.get_presumed_leader(shard)));
                let leaders = leaders.filter(|&(shard, leader)| leader != map.get_replicas(shard)[0]);
                Response::Cluster(ClusterResponse::Leaders(leaders.collect()))
            }
            Request::GetInitialization => Response::Cluster(ClusterResponse::Initialization(self.get_initialization())),
            Request::Initialize { boot_id, founding } => {
                // A delayed request must not reach a later process, whose disk may have been emptied.
                if boot_id == self.context.boot_id {
                    self.initialize_founding(founding);
                }
                Response::Cluster(ClusterResponse::Initialization(self.get_initialization()))
            }
            Request::GetRecoveryState => Response::Cluster(ClusterResponse::RecoveryState(self.get_recovery_state()?)),
            Request::OverrideShard(request)
                if self.context.boot_id == request.boot_id && !self.adopt_founding(request.founding) =>
            {
                Response::Error(RequestError::Invalid(format!(
                    "node {} has joined another founding",
                    self.context.node
                )))
            }
            Request::OverrideShard(request) => match self.replicas.get_mut(&request.shard) {
                Some(replica) => replica.override_shard(request, &mut self.raft_services, &mut self.context)?,
                None => Response::Error(RequestError::Invalid(format!("the node has no shard {}", request.shard))),
            },
            Request::AcceptDisks(request) => {
                accept_disks(request, &mut self.replicas, &self.raft_services, &mut self.context)
            }
            // The driver compacts the store before it passes on the response.
            Request::CompactStore => {
                self.checkpointer.force_checkpoint(id);
                return Ok(());
            }
            Request::Task(request) => {
                self.worker_queue.events.push(super::WorkerEvent::Request(id, request));
                return Ok(());
            }
            Request::Checkpoint => {
                self.checkpointer.request(id);
                return Ok(());
            }
            Request::Shard(
                ShardId::METADATA,
                request @ (ShardRequest::Cluster(ClusterRequest::ChangeMembership(..))
                | ShardRequest::Cluster(ClusterRequest::Tokens(_) | ClusterRequest::ActivateVersion { .. })),
            ) if self.replicas.get(&ShardId::METADATA).is_some_and(|replica| replica.leader.is_some()) => {
                let replica = self.replicas.get_mut(&ShardId::METADATA).expect("the node leads the shard");
                let (authority, context) = (&mut self.membership.authority, &mut self.context);
                let response = match request {
                    ShardRequest::Cluster(ClusterRequest::ChangeMembership(change, version)) => {
                        authority.handle_request(change, version, replica, context)
                    }
                    ShardRequest::Cluster(ClusterRequest::Tokens(request)) => {
                        authority.handle_token_request(request, replica, context)
                    }
                    ShardRequest::Cluster(ClusterRequest::ActivateVersion { version, last_node }) => {
                        authority.activate_version(version, last_node, replica, context)
                    }
                    _ => unreachable!("the pattern has only these requests"),
                };
                // A deposed leader may lack a later state of the node, or the token that the request revokes or lists.
                if let Some(leader) = &mut replica.leader
                    && !matches!(response, Response::Error(RequestError::Busy { .. }))
                {
                    leader.respond_after_commit(id, response, &self.context);
                    return Ok(());
                }
                response
            }
            Request::Shard(shard, request) => match self.replicas.get_mut(&shard) {
                Some(replica) => match request {
                    ShardRequest::Cluster(ClusterRequest::ReportLostResults { job, boot_id }) => {
                        if self.context.boot_id == boot_id {
                            replica.report_lost_results(job, &self.raft_services, &mut self.context);
                        }
                        Response::Done
                    }
                    ShardRequest::Cluster(ClusterRequest::VerifyReceipts(receipts)) => {
                        let response = replica.verify_receipts(&receipts, &self.raft_services, &mut self.context);
                        // A deposed leader does not know what its successors have lost.
                        if let (Response::Done, Some(leader)) = (&response, &mut replica.leader) {
                            leader.respond_after_commit(id, response, &self.context);
                            return Ok(());
                        }
                        response
                    }
                    ShardRequest::Cluster(ClusterRequest::Recover { incarnation, step })
                        if replica.needs_audit() || replica.get_working_leader().is_some() =>
                    {
                        replica.commit_recovery_step(incarnation, step, &self.raft_services, &mut self.context)?
                    }
                    _ => {
                        return replica.handle_request(
                            id,
                            request,
                            &self.raft_services,
                            &mut self.services,
                            &mut self.context,
                        );
                    }
                },
                None if self.context.has_shard(shard) => {
                    let map = &self.context.map;
                    let leader = Some(self.context.get_presumed_leader(shard))
                        .filter(|&leader| map.get_replica_set(shard).has_node(leader))
                        .or(Some(map.get_replicas(shard)[0]));
                    Response::Error(RequestError::NotLeader { shard, leader })
                }
                None => Response::Error(RequestError::Invalid(format!("the cluster has no shard {shard}"))),
            },
        };
        self.context.respond(id, response);
        Ok(())
    }

    pub fn get_recovery_state(&self) -> Result<NodeRecoveryState, FatalError> {
        let (replicas, context) = (self.replicas.values(), &self.context);
        Ok(NodeRecoveryState {
            boot_id: context.boot_id,
            founding: self.get_founding_state(),
            map_version: context.map.version,
            history: context.recovery_history.clone(),
            start_time: context.config.clock_origin + context.start_time.0,
            last_observed_node: self.membership.last_observed_node,
            replicas: replicas.map(|replica| replica.get_recovery_state(context)).collect::<Result<_, _>>()?,
        })
    }

    fn get_replica_statuses(&self) -> Vec<ReplicaStatus> {
        self.replicas.values().map(|replica| replica.get_status(&self.raft_services, &self.context)).collect()
    }

    pub fn get_status(&self) -> NodeStatus {
        let (context, memory) = (&self.context, &self.context.memory);
        let sum = |measure: fn(&Replica) -> u64| self.replicas.values().map(measure).sum::<u64>();
        let is_unreachable = |node| node != context.node && !self.raft_services.liveness.is_alive(node, context.now);
        let iter_unreachable_voters = |shard| {
            context.map.get_replica_set(shard).configuration.iter_voters().filter(move |&node| is_unreachable(node))
        };
        let unreachable_peers = BTreeSet::from_iter(self.replicas.keys().copied().flat_map(iter_unreachable_voters));
        let replicas = self.get_replica_statuses();
        let under_replicated_shards = replicas.iter().filter(|replica| {
            replica.role == ReplicaRole::Leader && iter_unreachable_voters(replica.shard).next().is_some()
        });
        let is_paused = |replica: &&Replica| replica.leader.is_some() && context.space.is_paused(replica.shard.id);
        let (full_disk, shards_without_space) =
            (context.find_full_disk(), self.membership.authority.shards_without_space.clone());
        let gauges = [
            (
                "ghost_bytes",
                (memory.moving_ghosts.used() + memory.waiting_ghosts.used() + memory.delegated_states.used()) as u64,
            ),
            ("delegation_bytes", (memory.diverted_states.used() + memory.copy_versions.used()) as u64),
            ("inbox_bytes", (memory.inbox.used() + memory.requested_states.used()) as u64),
            ("uncommitted_bytes", (memory.uncommitted_stops.used() + memory.uncommitted_requests.used()) as u64),
            ("resident_input_bytes", memory.resident_inputs.used() as u64),
            ("suspended_stop_bytes", memory.long_stops.used() as u64),
            ("busy_workers", self.services.workers.count_tasks() as u64),
            ("memtable_bytes", memory.memtable_bytes as u64),
            ("unsynced_log_bytes", context.disk.log.end() - context.disk.synced_position),
            ("outbox_length", sum(|replica| replica.shard.ledger.count_unacknowledged())),
            ("stored_links", sum(|replica| replica.shard.ledger.count_links())),
            (
                "waiting_tokens",
                sum(|replica| replica.leader.as_ref().map_or(0, |leader| leader.count_waiting_tokens() as u64)),
            ),
            ("resident_jobs", sum(|replica| replica.shard.ledger.jobs.len() as u64)),
            ("stored_footprints", sum(|replica| replica.shard.ledger.footprint_count)),
            ("lock_bytes", (memory.locks.used() + memory.blocked_states.used()) as u64),
            ("blocked_stops", sum(|replica| replica.leader.as_ref().map_or(0, Leader::count_blocked_stops))),
            ("feed_shards", sum(|replica| replica.leader.as_ref().is_some_and(|leader| leader.has_feed_data()).into())),
            ("stored_cuts", sum(|replica| replica.leader.as_ref().map_or(0, Leader::count_stored_cuts))),
            (
                "restoring_shards",
                sum(|replica| {
                    replica.leader.as_ref().is_some_and(|leader| leader.has_incomplete_restore(&replica.shard)).into()
                }),
            ),
            ("unix_time_seconds", context.get_unix_time().as_secs()),
            ("map_version", context.map.version),
            ("cluster_version", context.cluster_version.into()),
            ("installed_version", context.config.installed_version.into()),
            ("is_removed", (!context.map.members.contains_key(&context.node)).into()),
            ("cluster_nodes", context.map.members.len() as u64),
            ("cluster_dead_nodes", context.map.dead_nodes.len() as u64),
            ("cluster_shards", u64::from(context.map.data_shard_count()) + 1),
            ("unreachable_peers", unreachable_peers.len() as u64),
            ("is_slow", self.raft_services.health.is_slow().into()),
            ("is_disk_full", full_disk.is_some().into()),
            ("disk_reserve_bytes", context.estimate_disk_space().map_or(0, |estimate| estimate.current.reserve_bytes)),
            ("paused_shards", self.replicas.values().filter(is_paused).count() as u64),
            ("shards_without_space", shards_without_space.len() as u64),
            ("loop_delay_microseconds", self.raft_services.health.get_loop_delay().as_micros() as u64),
            ("leaderless_shards", replicas.iter().filter(|replica| replica.leader.is_none()).count() as u64),
            ("under_replicated_shards", under_replicated_shards.count() as u64),
            ("memory_budget_bytes", context.config.memory_budget_bytes as u64),
            ("led_shards", sum(|replica| replica.leader.is_some().into())),
            ("held_pins", sum(|replica| replica.group.count_held_pins())),
        ];
        let Distributions { partitions, commit_duration, program_duration } = &context.distributions;
        let histograms = [("commit_duration", commit_duration), ("program_duration", program_duration)];
        let (stops_per_second, rates) = partitions.compute_rates(context.now);
        let rates = rates.map(|(partition, rate)| ((partition, context.map.locate_partition(partition)), rate));
        let leaders = self.replicas.values().filter_map(|replica| replica.leader.as_ref());
        NodeStatus {
            node: context.node,
            replicas,
            histograms: histograms.map(|(name, histogram)| (name.to_owned(), histogram.clone())).into(),
            unreachable_peers: unreachable_peers.into_iter().collect(),
            slowness: self.raft_services.health.describe_slowness(context.now),
            full_disk,
            shards_without_space,
            requested_failure_domain: context.config.failure_domain.clone(),
            stops_per_second,
            hot_partitions: HotPartition::select_hottest(rates, stops_per_second),
            feeds: FeedUsage::merge_usages(leaders.flat_map(Leader::get_feed_usages).cloned()),
            counters: context.counters.to_map(),
            gauges: gauges.into_iter().map(|(name, value)| (name.to_owned(), value)).collect(),
        }
    }

    /// The disk space that checkpoints are about to take, and that merges and compactions must therefore leave.
    pub fn estimate_pending_disk_bytes(&self) -> u64 {
        self.context.estimate_disk_space().map_or(0, |estimate| estimate.pending_bytes)
    }

    fn get_initialization(&self) -> Initialization {
        let context = &self.context;
        let has_data =
            |replica: &Replica| replica.shard.ledger.has_data() || replica.group.entries().has_unapplied_data();
        Initialization {
            cluster_id: context.map.cluster_id,
            boot_id: context.boot_id,
            founding: self.get_founding_state(),
            is_complete: self.replicas.values().all(|replica| replica.group.has_durable_vote(context)),
            has_data: context.map.version > 0 || self.replicas.values().any(has_data),
            // The driver sets this.
            has_quarantined_data: false,
        }
    }
}
