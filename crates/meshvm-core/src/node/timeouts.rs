//! Connects the subsystems of a node to its timer queue.

use std::collections::BTreeMap;

use meshvm_protocol::ShardId;

use super::Node;
use super::timers::Timer;
use crate::error::Result;
use crate::io::NEXT_TICK;
use crate::placement::ShardLoad;
use crate::replica::Replica;
use crate::wire::Body;

fn iter_loads(replicas: &BTreeMap<ShardId, Replica>) -> impl Iterator<Item = ShardLoad> {
    replicas.values().map(|Replica { shard, leader, .. }| ShardLoad {
        shard: shard.id,
        stop_count: shard.stop_count,
        is_led: leader.is_some(),
    })
}

impl Node {
    pub(super) fn schedule_timers(&mut self) {
        let (timers, context) = (&mut self.timers, &self.context);
        let failover_tick = self.raft_services.failover_priority.get_start(context.now).map(|_| NEXT_TICK);
        for (&id, replica) in &self.replicas {
            timers.schedule_timer(Timer::Group(id), failover_tick.or_else(|| replica.get_group_deadline(context)));
            timers.schedule_timer(Timer::Audit, replica.needs_audit().then_some(NEXT_TICK));
            if let Some(leader) = &replica.leader {
                timers.schedule_timer(Timer::Leader(id), leader.get_deadline(&replica.shard, context));
            }
        }
        timers.schedule_timer(
            Timer::Routes,
            (context.routes.has_watches() || !context.congestion.is_empty()).then_some(NEXT_TICK),
        );
        timers.schedule_timer(Timer::Delegate, self.services.delegate.get_deadline());
        timers.schedule_timer(Timer::Receipts, context.has_receipts().then_some(NEXT_TICK));
    }

    pub(super) fn fire_timers(&mut self) -> Result<()> {
        let mut timers = self.timers.take_due_timers(self.context.now);
        if timers.contains(&Timer::Heartbeat) {
            timers.extend(self.replicas.keys().copied().map(Timer::Group).chain([Timer::Delegate, Timer::Audit]));
        }
        for timer in timers {
            let context = &mut self.context;
            self.services.node_load.update_counts(iter_loads(&self.replicas), &context.map, context.now);
            match timer {
                Timer::Group(id) => {
                    if let Some(replica) = self.replicas.get_mut(&id) {
                        replica.tick_group(&mut self.raft_services, context)?;
                    }
                }
                Timer::Leader(id) => {
                    if let Some(Replica { leader: Some(leader), shard, .. }) = self.replicas.get_mut(&id) {
                        leader.handle_timeouts(&mut self.services, shard, context)?;
                    }
                }
                Timer::Delegate => self.services.delegate.handle_timeouts(&mut self.services.runtime, context),
                Timer::Audit => self.auditor.tick(&mut self.replicas, &self.raft_services, context),
                Timer::Heartbeat => self.handle_heartbeat()?,
                Timer::Routes => {
                    for (shard, node) in context.routes.poll_watches(&context.map, context.now) {
                        context.send(node, Body::FindLeader(shard));
                    }
                    context.congestion.expire_queues(context.now);
                }
                Timer::Receipts => context.send_receipts(),
            }
        }
        Ok(())
    }

    fn handle_heartbeat(&mut self) -> Result<()> {
        self.update_health();
        let (now, context) = (self.context.now, &mut self.context);
        let next_heartbeat = context.router.choose_heartbeat_time(context.config.heartbeat_interval, now);
        self.timers.schedule_timer(Timer::Heartbeat, Some(next_heartbeat));
        if self.idle_detector.is_heartbeat_due(&self.replicas, &self.raft_services, context) {
            self.replicas.values_mut().for_each(|replica| replica.send_heartbeats(&self.raft_services, context));
        }
        for node in self.replicas.values().flat_map(|replica| replica.group.iter_backlogged_peers(now)) {
            context.record_backlog(node);
        }
        context.exchange_space_estimates(|| {
            self.replicas.values().flat_map(|replica| replica.group.iter_peers()).collect()
        });
        self.membership.tick(next_heartbeat - now, &mut self.replicas, &mut self.raft_services, context)?;
        context.routes.age_hop_latency();
        context.router.detect_lost_channels(context.get_detour_timeout(), now);
        context.memory.link_count = self.replicas.values().map(|replica| replica.shard.ledger.count_links()).sum();
        self.services.quotas.remove_unused();
        self.services.call_admission.remove_idle_jobs(now);
        self.services.runtime.modules.remove_unused(context.config.memory_budget_bytes);
        self.services.run_ahead.remove_expired(now);
        self.services.runtime.predicted_parts.remove_expired(context.routes.get_hop_latency(), now);
        self.services.workers.remove_idle_jobs(&self.services.quotas);
        let led_replicas = self.replicas.values().filter(|replica| replica.leader.is_some());
        let homes = led_replicas.flat_map(|replica| replica.shard.ledger.link_counts.keys().copied());
        let get_leader = |home| context.routes.get(home, &context.map).leader;
        for homes in self.services.finished_programs.poll(homes, get_leader, context.counters.stops_committed, now) {
            homes.iter().for_each(|&home| context.watch_leader(home));
            context.route(homes[0], Body::FindFinished(homes));
        }
        self.tick_gateway();
        self.publish_watermarks();
        self.announce_known_processes();
        self.send_mtu_probe();
        Ok(())
    }
}
