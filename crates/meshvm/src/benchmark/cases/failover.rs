//! The time from a fault of the busiest leader until all its shards commit stops again, under full load.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use meshvm_admin::{LocalCluster, STARTUP_TIMEOUT, TemporaryScope};
use meshvm_chaos::PeerBlocker;
use meshvm_protocol::{Epoch, NodeId, ReplicaRole, ShardId};
use meshvm_workload::DatasetOptions;
use serde::Serialize;
use serde_json::json;

use super::sleep_until;
use super::sustained::run_closed_loop;
use crate::benchmark::report::compute_percentile_ms;
use crate::benchmark::{Report, Settings};

const FAULTS: [Fault; 3] = [Fault::Kill, Fault::Pause, Fault::CutOff];
/// The load runs undisturbed for this long before each fault, which also shows which leader is the busiest.
const FAULT_FREE_DURATION: Duration = Duration::from_secs(2);
const FAILOVER_TIMEOUT: Duration = Duration::from_secs(60);
const STATUS_TIMEOUT: Duration = Duration::from_millis(100);

#[derive(Clone, Copy, Debug, Serialize)]
#[serde(rename_all = "snake_case")]
enum Fault {
    Kill,
    Pause,
    CutOff,
}

pub(super) fn run(settings: &Settings, options: &DatasetOptions) -> Result<Report> {
    let link_scope = TemporaryScope::new()?;
    let peer_blocker = &PeerBlocker::new(link_scope.directory());
    let mut settings = settings.clone();
    settings.node_arguments.push(peer_blocker.format_node_argument());
    let duration = settings.get_duration(60);
    let (report, rounds) = run_closed_loop(&settings, options, |session, _, has_ended| {
        let (cluster, start, mut rounds) = (&session.cluster, Instant::now(), Vec::new());
        for fault in FAULTS.into_iter().cycle() {
            if rounds.len() >= FAULTS.len() && start.elapsed() > duration {
                break;
            }
            let before = cluster.get_health().shards;
            if !sleep_until(Instant::now() + FAULT_FREE_DURATION, has_ended) {
                break;
            }
            let mut leaders = BTreeMap::<_, (u64, BTreeMap<_, _>)>::new();
            for (before, shard) in before.iter().zip(cluster.get_health().shards) {
                if let Some(leader) = shard.leader.filter(|_| shard.id != ShardId::METADATA) {
                    let (stop_count, epochs) = leaders.entry(leader).or_default();
                    *stop_count += if before.leader == shard.leader {
                        shard.stop_count.saturating_sub(before.stop_count)
                    } else {
                        0
                    };
                    epochs.insert(shard.id, shard.epoch);
                }
            }
            let busiest = leaders.into_iter().max_by_key(|(_, (stop_count, _))| *stop_count);
            let (node, (_, epochs)) = busiest.context("no data shard has a leader")?;
            tracing::debug!(?fault, %node, "injecting a fault");
            let fault_time = Instant::now();
            fault.inject(cluster, node, peer_blocker)?;
            let failover_time = wait_for_failover(cluster, node, epochs).map(|()| fault_time.elapsed());
            fault.repair(cluster, node, peer_blocker)?;
            let failover_time = failover_time.with_context(|| format!("{fault:?} of node {node}"))?;
            eprintln!("{fault:?} of node {node}: its shards committed stops again after {failover_time:.0?}");
            rounds.push((fault, node, failover_time));
            cluster.wait_until_healthy(STARTUP_TIMEOUT)?;
        }
        Ok(rounds)
    })?;
    let mut durations: Vec<_> = rounds.iter().map(|(_, _, duration)| *duration).collect();
    let rounds =
        rounds.iter().map(|(fault, node, time)| json!({ "fault": fault, "node": node, "ms": time.as_millis() }));
    Ok(report.with_details(json!({
        "faults": rounds.collect::<Vec<_>>(),
        "failover_p50_ms": compute_percentile_ms(&mut durations, 50),
        "failover_worst_ms": compute_percentile_ms(&mut durations, 100),
    })))
}

impl Fault {
    fn inject(self, cluster: &LocalCluster, node: NodeId, peer_blocker: &PeerBlocker) -> Result<()> {
        match self {
            Self::Kill => cluster.get_node(node).send_kill(),
            Self::Pause => cluster.get_node(node).pause(),
            Self::CutOff => {
                let peers = cluster.nodes().iter().filter(|peer| peer.id != node);
                peer_blocker
                    .block_peers(cluster, &Vec::from_iter(peers.flat_map(|peer| [(node, peer.id), (peer.id, node)])))
            }
        }
    }

    fn repair(self, cluster: &LocalCluster, node: NodeId, peer_blocker: &PeerBlocker) -> Result<()> {
        match self {
            Self::Kill => cluster.get_node(node).kill().and_then(|()| cluster.start_node(node).map(drop)),
            Self::Pause => cluster.get_node(node).resume(),
            Self::CutOff => peer_blocker.block_peers(cluster, &[]),
        }
    }
}

/// Waits until each shard in `epochs` has a leader of a later epoch that has applied a stop since it was first seen.
fn wait_for_failover(cluster: &LocalCluster, failed_node: NodeId, mut epochs: BTreeMap<ShardId, Epoch>) -> Result<()> {
    let start = Instant::now();
    let mut survivors = cluster.map().clone();
    let replicas: BTreeSet<_> = epochs.keys().flat_map(|&shard| cluster.map().get_replicas(shard)).collect();
    survivors.members.retain(|node, _| *node != failed_node && replicas.contains(node));
    let mut first_stop_counts = BTreeMap::new();
    while !epochs.is_empty() {
        anyhow::ensure!(start.elapsed() < FAILOVER_TIMEOUT, "{epochs:?} committed no stop within {FAILOVER_TIMEOUT:?}");
        std::thread::sleep(Duration::from_millis(5));
        for status in cluster.monitor().get_node_statuses(&survivors, STATUS_TIMEOUT).into_values().flatten() {
            for replica in status.replicas.iter().filter(|replica| replica.role == ReplicaRole::Leader) {
                if epochs.get(&replica.shard).is_some_and(|&epoch| replica.epoch > epoch)
                    && *first_stop_counts.entry((replica.shard, status.node)).or_insert(replica.stop_count)
                        < replica.stop_count
                {
                    tracing::debug!(shard = %replica.shard, "the shard commits stops again");
                    epochs.remove(&replica.shard);
                }
            }
        }
    }
    Ok(())
}
