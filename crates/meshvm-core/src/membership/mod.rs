//! A node's part in membership changes: it keeps its cluster map current, creates and deletes replicas to match it,
//! and reports to the metadata shard's leader, which is the only author of maps (`authority`, `placement`).
//!
//! Every map that a node holds is committed, so an old one only misdirects messages. An idle cluster whose map
//! has never changed sends nothing here, except from nodes that have no working replica.

mod authority;
mod capacity;
mod founders;
mod outages;
mod placement;
mod readiness;
mod resharding;
mod versions;
mod weights;

use std::collections::{BTreeMap, BTreeSet};
use std::mem;
use std::time::Duration;

use meshvm_protocol::format::decode_as_version;
use meshvm_protocol::{ClusterMap, NodeId, ShardId};

use self::authority::Authority;
pub(crate) use self::versions::{adopt_version, prepare_version};
use crate::codec::{decode, decode_next, encode};
use crate::context::Context;
use crate::error::Result;
use crate::io::Timestamp;
use crate::raft::{Group, LogRecord, RaftLog, RaftServices};
use crate::replica::Replica;
use crate::state::{EncodedMap, Shard};
use crate::wire::{Body, MembershipMessage, NodeReadiness, Report};

/// The least time between two copies of one map to one node.
const MAP_RESEND_INTERVAL: Duration = Duration::from_secs(1);
/// For how long a node asks for an announced map at every heartbeat interval.
const ANNOUNCEMENT_TIMEOUT: Duration = Duration::from_secs(10);
/// How often a node asks a random member for a later map.
const MAP_POLL_INTERVAL: Duration = Duration::from_secs(2);
/// How often per rebuild timeout a node reports its silent peers.
const SILENCE_REPORT_COUNT: u32 = 20;

type Replicas = BTreeMap<ShardId, Replica>;

#[derive(Clone, Copy, Default)]
struct Silence {
    duration: Duration,
    /// The last part of `duration`, in which this node has led a shard of the peer.
    duration_as_leader: Duration,
}

#[derive(Default)]
pub(crate) struct Membership {
    pub authority: Authority,
    sampler: weights::ShardSampler,
    /// The current map, once it has been needed.
    encoded_map: Option<EncodedMap>,
    /// The nodes that got the current map recently, and when.
    map_recipients: BTreeMap<NodeId, Timestamp>,
    silences: BTreeMap<NodeId, Silence>,
    disk_stall_duration: Duration,
    next_silence_report: Timestamp,
    is_report_requested: bool,
    next_poll: Option<Timestamp>,
    /// A message has named a node that joined after the current map.
    is_outdated: bool,
    /// The latest version that a peer has announced.
    peer_map_version: u64,
    /// The last announced version, and until when the node asks for it.
    announcement: (u64, Timestamp),
    /// The highest id that any message has named.
    pub last_observed_node: NodeId,
    /// The peers that were told the cluster version in this heartbeat interval.
    version_recipients: BTreeSet<NodeId>,
}

impl Membership {
    pub(crate) fn handle_message(
        &mut self,
        sender: NodeId,
        message: MembershipMessage,
        replicas: &mut Replicas,
        raft_services: &mut RaftServices,
        context: &mut Context,
    ) -> Result<()> {
        match message {
            MembershipMessage::Map(map, _) => self.adopt_map(map, replicas, raft_services, context)?,
            MembershipMessage::MapRequest(version) => self.compare_versions(sender, version, context),
            MembershipMessage::MapAnnouncement(version) => {
                self.announcement = self.announcement.max((version, context.now + ANNOUNCEMENT_TIMEOUT))
            }
            MembershipMessage::PathProbeRequest(node) => {
                if context.map.members.contains_key(&node) {
                    context.send(node, Body::Membership(MembershipMessage::PathProbe));
                }
            }
            MembershipMessage::PathProbe => {
                context.route(ShardId::METADATA, Body::Membership(MembershipMessage::PathRepaired(sender)))
            }
            MembershipMessage::PathRepaired(node) => {
                _ = self.authority.outage_detector.cut_paths.remove(&(sender, node))
            }
            MembershipMessage::SpaceRequest => {
                if let Some(report) = capacity::create_report(replicas, context) {
                    context.send(sender, Body::Membership(MembershipMessage::Space(report)));
                }
            }
            MembershipMessage::Space(report) => self.authority.survey.capacity.record_report(sender, report),
            MembershipMessage::Outliers { leader_weights, has_large_shard } => {
                if self.redirect_unless_author(sender, replicas, raft_services, context) {
                    self.authority.weight_changes.record_outliers(leader_weights, has_large_shard);
                }
            }
            MembershipMessage::Reshard(report) => {
                if self.redirect_unless_author(sender, replicas, raft_services, context) {
                    self.authority.reshard_driver.record_report(report, context);
                    if self.authority.reshard_driver.has_all_reports(&context.map) {
                        self.authority.advance_reshard(replicas.get_mut(&ShardId::METADATA), context)?;
                    }
                }
            }
            MembershipMessage::LostMap(version) => {
                if self.redirect_unless_author(sender, replicas, raft_services, context)
                    && let Some(replica) = replicas.get_mut(&ShardId::METADATA)
                {
                    replica.check_map_version(version, raft_services, context);
                }
            }
            MembershipMessage::ReadinessRequest if self.is_disk_stalled(context) => {}
            MembershipMessage::ReadinessRequest => {
                context.surveyed_map_version.get_or_insert(context.map.version);
                let answer = NodeReadiness {
                    space: capacity::create_report(replicas, context),
                    automatic_reshard_delay: context.config.automatic_reshard_delay,
                    installed_version: context.config.installed_version,
                };
                context.send(sender, Body::Membership(MembershipMessage::Readiness(Box::new(answer))));
            }
            MembershipMessage::Readiness(answer) => self.authority.reshard_driver.survey.record_answer(sender, *answer),
            MembershipMessage::ReportRequest => self.is_report_requested = true,
            MembershipMessage::Report(report) => {
                self.compare_versions(sender, report.map_version, context);
                if self.redirect_unless_author(sender, replicas, raft_services, context) {
                    self.authority.record_report(sender, report, context);
                }
            }
        }
        Ok(())
    }

    /// Returns whether this node leads the metadata shard.
    fn redirect_unless_author(
        &mut self,
        sender: NodeId,
        replicas: &Replicas,
        raft_services: &RaftServices,
        context: &mut Context,
    ) -> bool {
        match replicas.get(&ShardId::METADATA) {
            Some(replica) if replica.leader.is_some() => return true,
            Some(replica) => context.send(sender, replica.create_redirect(raft_services, context)),
            None => self.redirect_sender(sender, ShardId::METADATA, context),
        }
        false
    }

    /// Sends the map to `peer` if its `version` is older. A peer with a later one does the same when it hears this
    /// node.
    pub(crate) fn compare_versions(&mut self, peer: NodeId, version: u64, context: &mut Context) {
        if version < context.map.version {
            self.send_map(peer, context);
        }
        self.peer_map_version = self.peer_map_version.max(version);
    }

    /// Takes the cluster version in a message from the connection to `peer`.
    pub(crate) fn compare_cluster_versions(&mut self, peer: NodeId, version: u32, context: &mut Context) -> Result<()> {
        // An earlier release may be unable to decode any other message.
        if (1..context.cluster_version).contains(&version) && self.version_recipients.insert(peer) {
            context.send(peer, Body::VersionNotice);
        }
        adopt_version(version, context)
    }

    pub(crate) fn has_seen_later_map(&self, context: &Context) -> bool {
        self.peer_map_version > context.map.version
    }

    /// Takes note of a node id in a message.
    pub(crate) fn observe_node(&mut self, node: NodeId, context: &Context) {
        self.last_observed_node = self.last_observed_node.max(node);
        self.is_outdated |= node > context.map.last_node;
    }

    /// Answers a message for a shard of which this node has no replica.
    pub(crate) fn redirect_sender(&mut self, sender: NodeId, shard: ShardId, context: &mut Context) {
        self.send_map(sender, context);
        context.send(sender, Body::Redirect { shard, epoch: Default::default(), leader: None });
    }

    pub(crate) fn send_map(&mut self, node: NodeId, context: &mut Context) {
        if context.map.version == 0 || node == context.node || self.map_recipients.contains_key(&node) {
            return;
        }
        self.map_recipients.insert(node, context.now);
        let map = self.encoded_map.get_or_insert_with(|| encode_map(&context.map));
        context.send(node, Body::Membership(MembershipMessage::Map(map.clone(), context.recovery_lineage.clone())));
    }

    fn adopt_map(
        &mut self,
        encoded: EncodedMap,
        replicas: &mut Replicas,
        raft_services: &mut RaftServices,
        context: &mut Context,
    ) -> Result<()> {
        if encoded.version <= context.map.version {
            return Ok(());
        }
        let map = decode_map(&encoded.data)?;
        adopt_version(map.activated_version, context)?;
        let old = replace_map(&mut context.map, map, &mut context.lost_map_version);
        LogRecord::Map.append_to(&context.disk.log, encoded.data.clone());
        self.encoded_map = Some(encoded);
        self.map_recipients.clear();
        reconcile_replicas(replicas, raft_services, context);
        // Heartbeats spread the map to all nodes. Those that must act on it get it directly from its author.
        if replicas.get(&ShardId::METADATA).is_some_and(|replica| replica.leader.is_some()) {
            if old.tokens != context.map.tokens || old.activated_version != context.map.activated_version {
                for node in Vec::from_iter(context.map.members.keys().copied()) {
                    context.send(node, Body::Membership(MembershipMessage::MapAnnouncement(context.map.version)));
                }
            }
            for node in list_affected_nodes(&old, &context.map) {
                self.send_map(node, context);
            }
        }
        Ok(())
    }

    /// Call after the replicas have applied entries, so that the metadata shard's leader never acts on an earlier map.
    pub(crate) fn adopt_applied_map(
        &mut self,
        replicas: &mut Replicas,
        raft_services: &mut RaftServices,
        context: &mut Context,
    ) -> Result<()> {
        let applied_map = replicas.get(&ShardId::METADATA).and_then(|replica| replica.shard.ledger.map.as_ref());
        match applied_map.filter(|map| map.version > context.map.version) {
            Some(map) => self.adopt_map(map.clone(), replicas, raft_services, context),
            None => Ok(()),
        }
    }

    /// Call at each heartbeat, with the `interval` until the next.
    pub(crate) fn tick(
        &mut self,
        interval: Duration,
        replicas: &mut Replicas,
        raft_services: &mut RaftServices,
        context: &mut Context,
    ) -> Result<()> {
        let now = context.now;
        self.map_recipients.retain(|_, sent| now - *sent < MAP_RESEND_INTERVAL);
        self.version_recipients.clear();
        self.adopt_applied_map(replicas, raft_services, context)?;
        self.authority.advance_reshard(replicas.get_mut(&ShardId::METADATA), context)?;
        self.authority.tick(replicas.get_mut(&ShardId::METADATA), context);
        self.watch_peers(interval, replicas, raft_services, context);
        self.send_report(interval, replicas, context);
        // The last round of an audit need not hear this node.
        if let Some(version) = context.lost_map_version {
            context.route(ShardId::METADATA, Body::Membership(MembershipMessage::LostMap(version)));
        }
        self.sampler.tick(replicas, context);
        self.is_outdated |= self.announcement.0 > context.map.version && now < self.announcement.1;
        if self.is_outdated || now >= *self.next_poll.get_or_insert(now + MAP_POLL_INTERVAL) {
            self.next_poll = None;
            // Heartbeats do not connect all nodes: some may share their shards only with one another.
            let may_be_outdated = mem::take(&mut self.is_outdated)
                || context.map.version > 0
                || context.routes.has_watches()
                || replicas.is_empty()
                || replicas.values().any(|replica| replica.group.is_rejoining());
            if may_be_outdated {
                let index = context.draw_random() as usize % context.map.members.len();
                let node = *context.map.members.keys().nth(index).expect("the index is below the member count");
                context.send(node, Body::Membership(MembershipMessage::MapRequest(context.map.version)));
                // After disk losses this may be the only copy, and no node asks a member that its own map lacks.
                // Nor does a node without replicas get heartbeats, and its map may name no current member.
                if replicas.is_empty() || context.map.iter_shards_of(node).next().is_none() {
                    self.send_map(node, context);
                }
            }
        }
        Ok(())
    }

    /// Counts heartbeat intervals instead of reading the clock, so that a pause of this node adds nothing.
    fn watch_peers(
        &mut self,
        interval: Duration,
        replicas: &Replicas,
        raft_services: &RaftServices,
        context: &mut Context,
    ) {
        let mut silences = BTreeMap::<_, Silence>::new();
        for (&shard, replica) in replicas {
            for node in context.map.get_replica_set(shard).iter_nodes() {
                if node == context.node || raft_services.liveness.is_alive(node, context.now) {
                    continue;
                }
                // The peer may have an old map, in which it does not know this node.
                self.send_map(node, context);
                if !context.map.dead_nodes.contains(&node) {
                    let (old, new) =
                        (self.silences.get(&node).copied().unwrap_or_default(), silences.entry(node).or_default());
                    new.duration = old.duration + interval;
                    if replica.leader.is_some() {
                        new.duration_as_leader = old.duration_as_leader + interval;
                    }
                }
            }
        }
        self.silences = silences;
    }

    fn is_disk_stalled(&self, context: &Context) -> bool {
        self.disk_stall_duration >= context.config.rebuild_timeout / 2
    }

    fn send_report(&mut self, interval: Duration, replicas: &Replicas, context: &mut Context) {
        let committed = replicas.iter().map(|(&shard, replica)| (shard, *replica.group.get_committed_configuration()));
        let configurations: Vec<_> = committed
            .filter(|(shard, committed)| committed.version > context.map.get_replica_set(*shard).configuration.version)
            .collect();
        let timeout = context.config.rebuild_timeout;
        let list_nodes = |is_listed: &dyn Fn(&Silence) -> bool| -> Vec<_> {
            self.silences.iter().filter(|(_, silence)| is_listed(silence)).map(|(&node, _)| node).collect()
        };
        let silent_nodes = list_nodes(&|silence| silence.duration >= timeout / 2);
        let dead_nodes = list_nodes(&|silence| silence.duration_as_leader >= timeout);
        self.disk_stall_duration = match context.is_disk_stalled() || context.memory.is_checkpoint_overdue(context.now)
        {
            true => self.disk_stall_duration + interval,
            false => Duration::ZERO,
        };
        let is_disk_stalled = self.is_disk_stalled(context);
        let is_silence_due = (is_disk_stalled || !silent_nodes.is_empty()) && context.now >= self.next_silence_report;
        let is_suspected = mem::take(&mut self.is_report_requested) || context.map.dead_nodes.contains(&context.node);
        let member = context.map.members.get(&context.node);
        let failure_domain = context.config.failure_domain.as_ref();
        let failure_domain =
            failure_domain.filter(|&name| member.is_some_and(|own| own.failure_domain != *name)).cloned();
        if !configurations.is_empty() || is_silence_due || is_suspected || failure_domain.is_some() {
            self.next_silence_report = context.now + timeout / SILENCE_REPORT_COUNT;
            let report = Report {
                map_version: context.map.version,
                configurations,
                silent_nodes,
                dead_nodes,
                is_disk_stalled,
                failure_domain,
            };
            context.route(ShardId::METADATA, Body::Membership(MembershipMessage::Report(report)));
        }
    }
}

/// Returns the old map. Its version remains as evidence for as long as the later maps have skipped it.
pub(crate) fn replace_map(map: &mut ClusterMap, new_map: ClusterMap, lost_version: &mut Option<u64>) -> ClusterMap {
    *lost_version =
        lost_version.iter().copied().chain([map.version]).find(|&version| new_map.has_skipped_version(version));
    mem::replace(map, new_map)
}

pub(crate) fn encode_map(map: &ClusterMap) -> EncodedMap {
    EncodedMap { version: map.version, data: encode(map).into() }
}

/// An encoded map does not name its format version. One of version 1 ends before the tokens, one of version 2 before
/// the founding, and one of version 3 before the activated version.
pub(crate) fn decode_map(data: &[u8]) -> Result<ClusterMap> {
    let decode_version = |version| {
        let mut rest = data;
        decode_as_version(version, || decode_next(&mut rest)).ok().filter(|_| rest.is_empty())
    };
    decode(data).or_else(|error| [3, 2, 1].into_iter().find_map(decode_version).ok_or(error))
}

fn list_affected_nodes(old: &ClusterMap, new: &ClusterMap) -> BTreeSet<NodeId> {
    if old.resharding.plan != new.resharding.plan {
        return new.members.keys().copied().collect();
    }
    let pairs = new.all_shards().map(|shard| (old.get_replica_set(shard), new.get_replica_set(shard)));
    let nodes = pairs.filter(|(old, new)| old != new).flat_map(|(old, new)| old.iter_nodes().chain(new.iter_nodes()));
    nodes.chain(old.members.keys().copied().filter(|node| !new.members.contains_key(node))).collect()
}

fn delete_replica(replica: &mut Replica, raft_services: &mut RaftServices, context: &mut Context) {
    let shard = replica.shard.id;
    tracing::info!(%shard, "deleting the replica");
    context.counters.replicas_deleted += 1;
    LogRecord::Removal { shard }.append_to(&context.disk.log, Default::default());
    replica.snapshots.cancel_download(raft_services, context);
    context.disk.tables.dropped.push(replica.shard.table.id);
}

/// Creates the replicas that the map assigns to this node, and deletes those that it shows to be removed.
pub(crate) fn reconcile_replicas(replicas: &mut Replicas, raft_services: &mut RaftServices, context: &mut Context) {
    if !context.map.members.contains_key(&context.node) {
        tracing::warn!("node {} was removed from the cluster; stop it and delete its data directory", context.node);
    }
    context.routes.update_node_count(&context.map);
    context.router.update_members(&context.map, &context.config);
    replicas.retain(|&shard, replica| {
        // The shards of a plan that has ended without a switch have never served.
        if !context.has_shard(shard) {
            replica.dismiss_leader(raft_services, context);
            delete_replica(replica, raft_services, context);
            return false;
        }
        let published = *context.map.get_replica_set(shard);
        replica.group.learn_configuration(&published.configuration);
        replica.check_leadership(raft_services, context);
        // From now on the map answers rejoin queries in place of the replica, so it must know as much. A
        // replica that its own log adds again stays, because its acknowledgements may lead to its promotion.
        let is_removed = !published.has_node(context.node)
            && !replica.group.is_member(context.node)
            && replica.group.get_committed_configuration().version == published.configuration.version;
        if is_removed {
            delete_replica(replica, raft_services, context);
        }
        !is_removed
    });
    // A process that has started after the survey may have an old map and an old disk, while the new shards have records.
    let is_surveyed = context
        .surveyed_map_version
        .is_some_and(|version| context.map.resharding.plan.is_some_and(|plan| version < plan.phase_version));
    for shard in context.map.iter_shards_of(context.node).collect::<Vec<_>>() {
        let replica = replicas.entry(shard).or_insert_with(|| {
            let state = Shard::create_initial(shard, context.disk.tables.create(), &context.map);
            Replica::new(Group::new(shard, RaftLog::new(state.applied), None, context), state)
        });
        if context.map.find_layout(shard).is_some_and(|layout| layout.first_shard.0 > 1) {
            replica.group.set_initialization_permit(is_surveyed && context.map.is_founding(shard));
        }
    }
}

#[test]
fn map_of_format_version_1_is_decoded() {
    let members =
        ["a", "b", "c"].map(|name| meshvm_protocol::Member { address: name.into(), failure_domain: name.into() });
    let map = ClusterMap::new(Default::default(), members.into(), None).unwrap();
    let data = encode(&map);
    let fields = [
        encode(&map.tokens),
        encode(&map.founding),
        encode(&(map.activated_version, &map.weights, &map.resharding, &map.skipped_versions)),
    ];
    let prefixes = [0, 1, 2].map(|index| data.strip_suffix(&fields[index..].concat()[..]).unwrap());
    for prefix in (0..data.len()).map(|length| &data[..length]) {
        assert_eq!(decode_map(prefix).ok().as_ref(), prefixes.contains(&prefix).then_some(&map), "{prefix:?}");
    }
}
