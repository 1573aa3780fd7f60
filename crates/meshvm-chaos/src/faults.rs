//! Injects faults into a local cluster. Each fault is undone before the next begins, but only a loss of data waits
//! for the cluster to recover, so the other faults also hit elections and recoveries.

use std::fmt;
use std::io::Write;
use std::path::Path;
use std::process::Command;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use clap::ValueEnum;
use meshvm_admin::{LocalCluster, LocalNode, QUERY_TIMEOUT, wait_until};
use meshvm_protocol::{AuditState, NodeId, REPLICA_COUNT, ShardId};
use rand::Rng;
use rand::rngs::SmallRng;
use rand::seq::{IndexedRandom, IteratorRandom};
use serde::Serialize;

use crate::{DiskFiller, PeerBlocker};

const FAULT_DURATION_MIN: Duration = Duration::from_millis(200);
const FAULT_DURATION_MAX: Duration = Duration::from_secs(2);
/// A node whose peers are hardly faster keeps its leaderships.
const SLOW_NODE_DURATION_MAX: Duration = Duration::from_secs(12);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, ValueEnum)]
#[serde(rename_all = "kebab-case")]
pub enum FaultKind {
    /// SIGKILL one node, then restart it
    Kill,
    /// SIGSTOP one node for 200 ms to 2 s
    Pause,
    /// Cut one node off from all or some peers
    Partition,
    /// Drop only what one node sends, or only what it receives
    OneWayPartition,
    /// Kill one node while another is paused
    KillAndPause,
    /// Restart one node with an empty data directory
    Wipe,
    /// Restart one node with an old copy of its data directory
    Rollback,
    /// The same while a peer restarts, so that the audit must judge both disks
    RollbackBesideRestart,
    /// SIGKILL all nodes at once, then restart them
    ClusterKill,
    /// The same, and tear the log's segment header on one node and on each other with probability one half
    PowerCut,
    /// Kill all nodes, and restart all but one until the shards wait for it; then restart it, or first run `cluster accept-disks`
    PowerCutWithoutNode,
    /// SIGTERM one node, then restart it
    Restart,
    /// Restart one node while another is dead, and end the stall with `cluster accept-disks --without-node`
    RestartBesideDead,
    /// The same once the survivors are pinned, without the operator, and half of the time from an old copy
    RestartWhilePinned,
    /// Let one node run a tenth of the time, until its leaderships have moved
    SlowNode,
    /// Let one node, or each node, measure less free disk space than its reserve
    FullDisk,
    /// SIGKILL, SIGTERM or SIGSTOP all nodes of a zone
    ZoneLoss,
    /// Cut the links between two zones
    ZonePartition,
    /// SIGKILL client commands and run them again
    ClientKill,
    /// SIGSTOP client commands for up to 3 s
    ClientPause,
    /// Run client commands twice at once
    ClientDuplicate,
    /// Run endless programs for a second, then cancel them
    BadPrograms,
}

impl FaultKind {
    pub fn is_node_fault(self) -> bool {
        !matches!(self, Self::ClientKill | Self::ClientPause | Self::ClientDuplicate | Self::BadPrograms)
    }
}

/// A fault that is ready to be injected.
#[derive(Clone, Copy, Debug, Serialize)]
pub(crate) struct Fault {
    pub kind: FaultKind,
    pub node: NodeId,
    pub duration: Duration,
}

impl fmt::Display for Fault {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let kind = self.kind.to_possible_value().expect("no kind is skipped");
        let target = if matches!(self.kind, FaultKind::ClusterKill | FaultKind::PowerCut) {
            "all nodes".into()
        } else if matches!(self.kind, FaultKind::ZoneLoss | FaultKind::ZonePartition) {
            format!("the zone of node {}", self.node)
        } else {
            format!("node {}", self.node)
        };
        write!(formatter, "{} of {target} for {} ms", kind.get_name(), self.duration.as_millis())
    }
}

pub(crate) struct Injector<'a> {
    pub cluster: &'a LocalCluster,
    pub peer_blocker: PeerBlocker,
    /// Holds the old copy of a data directory.
    pub directory: &'a Path,
    pub hot_shard: ShardId,
    pub recovery_timeout: Duration,
    pub rng: SmallRng,
}

impl<'a> Injector<'a> {
    /// Chooses the node, which is the hot shard's leader half of the time, and does what must precede the load.
    pub(crate) fn prepare_fault(&mut self, kind: FaultKind) -> Result<Fault> {
        let random_node = self.cluster.nodes().choose(&mut self.rng).expect("a cluster has nodes").id;
        let shards = self.cluster.monitor().get_health().map(|health| health.shards).unwrap_or_default();
        let hot_leader = shards.iter().find(|shard| shard.id == self.hot_shard).and_then(|shard| shard.leader);
        let node = if self.rng.random() { hot_leader.unwrap_or(random_node) } else { random_node };
        let has_old_copy = matches!(kind, FaultKind::Rollback | FaultKind::RollbackBesideRestart);
        if has_old_copy {
            self.cluster.wait_until_healthy(self.recovery_timeout)?;
            self.cluster.get_node(node).kill()?;
            copy_directory(&self.cluster.get_node(node).data_directory, &self.directory.join("old-copy"))?;
            self.cluster.start_node(node)?;
        }
        if has_old_copy
            || matches!(
                kind,
                FaultKind::Wipe
                    | FaultKind::RestartBesideDead
                    | FaultKind::RestartWhilePinned
                    | FaultKind::PowerCut
                    | FaultKind::PowerCutWithoutNode
            )
        {
            // A second loss of data before the first is repaired exceeds what three replicas cover.
            self.cluster.wait_until_healthy(self.recovery_timeout)?;
        }
        Ok(Fault { kind, node, duration: self.rng.random_range(FAULT_DURATION_MIN..=FAULT_DURATION_MAX) })
    }

    /// Injects `fault` and undoes it after its duration.
    pub(crate) fn inject_fault(&mut self, Fault { kind, node, duration }: Fault) -> Result<()> {
        let cluster = self.cluster;
        let target = cluster.get_node(node);
        let peers = || cluster.nodes().iter().filter(|peer| peer.id != node);
        match kind {
            FaultKind::Kill => self.restart_nodes([target], duration),
            FaultKind::Restart => {
                target.stop()?;
                self.restart_nodes([target], duration)
            }
            FaultKind::RestartBesideDead | FaultKind::RestartWhilePinned => {
                let map = cluster.monitor().get_cluster_map()?;
                let replicas = map.iter_shards_of(node).flat_map(|shard| map.get_replicas(shard)).copied();
                let Some(dead_node) = replicas.filter(|&peer| peer != node).choose(&mut self.rng) else {
                    return self.restart_nodes([target], duration);
                };
                cluster.get_node(dead_node).kill()?;
                let result = if kind == FaultKind::RestartWhilePinned {
                    self.restart_pinned_node(target, dead_node, duration)
                } else {
                    thread::sleep(duration);
                    if self.rng.random() { target.stop() } else { target.kill() }?;
                    cluster.start_node(node)?;
                    self.accept_disks(node, dead_node)
                };
                result.and(self.restart_nodes([cluster.get_node(dead_node)], duration))
            }
            FaultKind::Pause => pause_during(target, || self.restart_nodes([], duration)),
            FaultKind::KillAndPause => {
                let second_target = peers().choose(&mut self.rng).expect("a node has peers");
                pause_during(target, || self.restart_nodes([second_target], duration))
            }
            FaultKind::Partition | FaultKind::OneWayPartition => {
                let is_partial = self.rng.random_ratio(1, 3);
                let cut_peers: Vec<_> = peers().filter(|_| !is_partial || self.rng.random()).collect();
                let outbound = cut_peers.iter().map(|peer| (node, peer.id));
                let inbound = cut_peers.iter().map(|peer| (peer.id, node));
                let links: Vec<_> = match kind {
                    FaultKind::Partition => outbound.chain(inbound).collect(),
                    _ if self.rng.random() => outbound.collect(),
                    _ => inbound.collect(),
                };
                self.cut_links(&links, duration)
            }
            FaultKind::SlowNode => {
                let deadline = Instant::now() + SLOW_NODE_DURATION_MAX;
                let is_leading = || {
                    let status = cluster.monitor().get_node_status(&target.address, QUERY_TIMEOUT);
                    status.is_ok_and(|status| status.gauges.get("led_shards") > Some(&0))
                };
                target.throttle_during(|| {
                    while Instant::now() < deadline && is_leading() {
                        thread::sleep(FAULT_DURATION_MIN);
                    }
                    thread::sleep(duration);
                })
            }
            FaultKind::FullDisk => {
                let (filler, fills_all) = (DiskFiller::new(self.directory), self.rng.random_ratio(1, 3));
                let nodes = Vec::from_iter(peers().filter(|_| fills_all).chain([target]));
                let health = cluster.get_health();
                let reserves = health.nodes.iter().filter_map(|node| node.gauges.get("disk_reserve_bytes"));
                let reserve_bytes = *reserves.max().context("no node has reported its disk reserve")?;
                for node in &nodes {
                    filler.limit_free_bytes(node.id, Some(self.rng.random_range(0..reserve_bytes.max(1))))?;
                }
                thread::sleep(FAULT_DURATION_MIN + duration);
                nodes.iter().try_for_each(|node| filler.limit_free_bytes(node.id, None))
            }
            FaultKind::ZoneLoss => {
                let zone = self.list_zone(node);
                match self.rng.random_range(0..3) {
                    0 => {
                        zone.iter().try_for_each(|node| node.pause())?;
                        thread::sleep(duration);
                        return zone.iter().try_for_each(|node| node.resume());
                    }
                    1 => thread::scope(|threads| {
                        let stops = Vec::from_iter(zone.iter().map(|node| threads.spawn(|| node.stop())));
                        stops.into_iter().try_for_each(|stop| stop.join().expect("a stop does not panic").map(drop))
                    })?,
                    _ => {}
                }
                self.restart_nodes(zone, duration)
            }
            FaultKind::ZonePartition => {
                let zone = Vec::from_iter(self.list_zone(node).into_iter().map(|node| node.id));
                let peer = peers().filter(|peer| !zone.contains(&peer.id)).choose(&mut self.rng);
                let other_zone = self.list_zone(peer.expect("a cluster has several zones").id);
                let pairs = zone.iter().flat_map(|&node| other_zone.iter().map(move |peer| (node, peer.id)));
                let links = Vec::from_iter(pairs.flat_map(|(node, peer)| [(node, peer), (peer, node)]));
                self.cut_links(&links, duration)
            }
            FaultKind::Wipe | FaultKind::Rollback => {
                if kind == FaultKind::Wipe { target.wipe() } else { self.restore_old_copy(target) }?;
                self.restart_nodes([target], duration)?;
                // Without a shard on other disks, a restart beside the unrepaired disk would need the operator.
                if cluster.nodes().len() == REPLICA_COUNT {
                    cluster.wait_until_healthy(self.recovery_timeout)?;
                }
                Ok(())
            }
            FaultKind::RollbackBesideRestart => {
                let second_target = peers().choose(&mut self.rng).expect("a node has peers");
                self.restore_old_copy(target)?;
                self.restart_nodes([target, second_target], duration)?;
                self.wait_for_confirmation()
            }
            FaultKind::ClusterKill => {
                cluster.kill()?;
                self.restart_nodes(cluster.nodes(), duration)
            }
            FaultKind::PowerCut => {
                cluster.kill()?;
                peers().filter(|_| self.rng.random()).chain([target]).try_for_each(tear_segment_header)?;
                self.restart_nodes(cluster.nodes(), duration)
            }
            FaultKind::PowerCutWithoutNode => {
                cluster.kill()?;
                self.restart_nodes(peers(), duration)?;
                let result = wait_until("the shards stall and name the missing node", self.recovery_timeout, || {
                    let shards = cluster.get_health().shards;
                    let mut own_shards = shards.iter().filter(|shard| shard.replicas.contains(&node)).peekable();
                    // The audits wait only for shards, so a node without replicas stalls none.
                    Ok(own_shards.peek().is_none()
                        || (shards.iter().all(|shard| shard.leader.is_none())
                            && own_shards
                                .all(|shard| shard.problems.iter().any(|text| text.contains("--without-node")))))
                });
                thread::sleep(duration);
                let accepts_disks = self.rng.random();
                let result =
                    result.and_then(|()| if accepts_disks { self.run_accept_disks(Some(node)) } else { Ok(()) });
                result.and(self.restart_nodes([target], Duration::ZERO))
            }
            FaultKind::ClientKill | FaultKind::ClientPause | FaultKind::ClientDuplicate | FaultKind::BadPrograms => {
                unreachable!("clients inject their own faults")
            }
        }
    }

    /// In a cluster without zones, each node counts as one.
    fn list_zone(&self, node: NodeId) -> Vec<&'a LocalNode> {
        let domains = self.cluster.map().group_members_by_domain();
        let zone = domains.iter().find(|nodes| domains.len() > 1 && nodes.contains(&node));
        zone.unwrap_or(&vec![node]).iter().map(|&id| self.cluster.get_node(id)).collect()
    }

    fn cut_links(&self, links: &[(NodeId, NodeId)], duration: Duration) -> Result<()> {
        self.peer_blocker.block_peers(self.cluster, links)?;
        thread::sleep(duration);
        self.peer_blocker.block_peers(self.cluster, &[])
    }

    /// Returns once every shard serves again.
    fn restart_pinned_node(&mut self, node: &LocalNode, dead_node: NodeId, duration: Duration) -> Result<()> {
        let cluster = self.cluster;
        let wait_for_pins = || {
            wait_until(&format!("the peers of node {dead_node} are pinned"), self.recovery_timeout, || {
                // A move can take a replica from `dead_node` meanwhile, and no pin is for one that is moving to it.
                let health = cluster.get_health();
                let shard_count = health.shards.iter().filter(|shard| shard.replicas.contains(&dead_node)).count();
                let pin_count: u64 = health.nodes.iter().filter_map(|node| node.gauges.get("held_pins")).sum();
                Ok(pin_count >= 2 * shard_count as u64)
            })
        };
        let restart_node = || {
            cluster.start_node(node.id)?;
            wait_until("every shard serves", self.recovery_timeout, || {
                let health = cluster.get_health();
                Ok(health.is_available && has_used_pin(&health, node.id))
            })
        };
        wait_for_pins()?;
        node.kill()?;
        if self.rng.random() {
            copy_directory(&node.data_directory, &self.directory.join("old-copy"))?;
            restart_node()?;
            thread::sleep(duration);
            self.restore_old_copy(node)?;
        }
        restart_node()
    }

    fn restore_old_copy(&self, node: &LocalNode) -> Result<()> {
        node.wipe()?;
        Ok(fs_err::rename(self.directory.join("old-copy"), &node.data_directory)?)
    }

    /// Only a cluster without a shard on other disks asks the operator. Nothing is forced, because one disk is current.
    fn wait_for_confirmation(&self) -> Result<()> {
        let request = AuditState::AwaitingOperator.to_string();
        wait_until("the shards are confirmed", self.recovery_timeout, || {
            let health = self.cluster.get_health();
            if health.shards.iter().flat_map(|shard| &shard.problems).any(|problem| problem.contains(&request)) {
                self.run_accept_disks(None)?;
            }
            Ok(health.is_healthy)
        })
    }

    /// Returns once every shard serves without `dead_node`.
    fn accept_disks(&self, restarted_node: NodeId, dead_node: NodeId) -> Result<()> {
        // Until the restarted node is heard, the leaders that it has left without a quorum may still seem to serve.
        wait_until("a replica waits for the dead node, or has used its pin", self.recovery_timeout, || {
            let health = self.cluster.get_health();
            let mut problems = health.shards.iter().flat_map(|shard| &shard.problems);
            Ok(problems.any(|problem| problem.contains("--without-node")) || has_used_pin(&health, restarted_node))
        })?;
        self.run_accept_disks(Some(dead_node))
    }

    fn run_accept_disks(&self, dead_node: Option<NodeId>) -> Result<()> {
        let mut command = self.cluster.build_client_command();
        command.args(["cluster", "accept-disks"]).args(dead_node.map(|node| format!("--without-node={node}")));
        let output = command.arg(format!("--timeout={}", self.recovery_timeout.as_secs())).output()?;
        ensure!(output.status.success(), "{command:?} failed: {}", String::from_utf8_lossy(&output.stderr));
        Ok(())
    }

    fn restart_nodes(&self, nodes: impl IntoIterator<Item = &'a LocalNode> + Clone, delay: Duration) -> Result<()> {
        nodes.clone().into_iter().try_for_each(LocalNode::kill)?;
        thread::sleep(delay);
        nodes.into_iter().try_for_each(|node| self.cluster.start_node(node.id).map(drop))
    }
}

fn has_used_pin(health: &meshvm_admin::ClusterHealth, id: NodeId) -> bool {
    health.nodes.iter().any(|node| node.id == id && node.counters.get("pinned_rejoins") > Some(&0))
}

fn pause_during(node: &LocalNode, action: impl FnOnce() -> Result<()>) -> Result<()> {
    node.pause()?;
    action().and(node.resume())
}

/// Zeroes the first sector of the last segment, which makes the end of the log uncertain.
fn tear_segment_header(node: &LocalNode) -> Result<()> {
    let paths = fs_err::read_dir(node.data_directory.join("wal"))?.flatten().map(|entry| entry.path());
    let segment_path = paths.filter(|path| path.extension() == Some("log".as_ref())).max();
    let segment_path = segment_path.with_context(|| format!("node {} has no log segment", node.id))?;
    Ok(fs_err::OpenOptions::new().write(true).open(segment_path)?.write_all(&[0; 512])?)
}

fn copy_directory(source: &Path, destination: &Path) -> Result<()> {
    let status = Command::new("cp").arg("-R").arg(source).arg(destination).status()?;
    ensure!(status.success(), "cannot copy {} to {}: cp ended with {status}", source.display(), destination.display());
    Ok(())
}
