//! Decides whether this node is too slow to lead (journal/decisions/slow-nodes.md). No safety rule depends on that.
//!
//! Only a comparison tells a fault from a saturated cluster, in which no other leader would be better. So a node whose own
//! estimate is high asks its peers for theirs, and is slow if it stays several times worse.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use itertools::Itertools;
use meshvm_protocol::{NodeId, ShardId, Slowness};

use super::lag::{LAG_MAX, NodeLag};
use super::speed_meter::{SpeedMeter, TOLERATED_INTERRUPTION};
use super::{Group, Liveness};
use crate::context::Context;
use crate::io::Timestamp;
use crate::wire::HealthReport;

const UPDATE_INTERVAL: Duration = Duration::from_millis(500);
/// Shorter than the evidence for a verdict takes, so that reports from before a general slowdown lead to none.
const REPORT_LIFETIME: Duration = Duration::from_millis(1800);
/// A slow node is at least this many times worse than its peers.
const SLOWNESS_FACTOR: u32 = 3;
/// A node with a shorter delay costs less than uneven leaders do.
const DELAY_MIN: Duration = Duration::from_millis(10);
/// From this share of stolen CPU time on, a node should not lead.
const STEAL_PERCENT_MIN: u32 = 40;
/// One of this many peers may be slow too. A node with two peers must be worse than both.
const PEERS_PER_EXCEPTION: usize = 4;
/// Late commits show a slow link only if some node has committed this many times as fast. Otherwise they show a hot shard.
const COMMIT_RATE_FACTOR: u64 = 2;
/// In bytes per second. Any link that carries the heartbeats has this rate.
const COMMIT_RATE_MIN: u64 = 4000;
/// A verdict needs this much evidence: 2.5 s, or 10 s during checkpoints, which slow the nodes down in turn.
const EVIDENCE_THRESHOLD: u32 = 20;
const EVIDENCE_PER_UPDATE: u32 = 4;
const EVIDENCE_PER_CHECKPOINT_UPDATE: u32 = 1;
/// A node counts as slow at present for this long after the last evidence.
const EVIDENCE_LIFETIME: Duration = Duration::from_secs(5);
/// A verdict outlasts its evidence by this, because a node without load or leaderships may seem to have recovered.
const BACKOFF_MIN: Duration = Duration::from_secs(60);
/// The backoff grows by this factor if the node is slow again within `BACKOFF_MAX`.
const BACKOFF_FACTOR: u32 = 4;
const BACKOFF_MAX: Duration = Duration::from_secs(960);
/// A node yields to a worse peer after this part of its backoff. The peer may be worse only because it has taken over the load.
const YIELD_BACKOFF_DIVISOR: u32 = 12;

#[derive(Clone, Copy, PartialEq, Eq)]
enum Symptom {
    SlowSyncs,
    LoopDelay,
    /// With the node's percentage, and that of its peers.
    StolenTime(u32, u32),
    InboundLag,
    OutboundLag,
}

#[derive(Clone, Copy)]
struct Evidence {
    symptom: Symptom,
    own_duration: Duration,
    peer_duration: Duration,
    time: Timestamp,
}

impl Evidence {
    fn describe_symptom(&self) -> String {
        let (subject, advice) = match self.symptom {
            Symptom::SlowSyncs => ("its log syncs take", "check its disk"),
            Symptom::LoopDelay => ("it waits for a CPU for", "check the load and the CPU limit of its machine"),
            Symptom::StolenTime(own, peer) => {
                return format!(
                    "its host takes {own}% of its CPU time, against {peer}% on its peers; replace its machine"
                );
            }
            Symptom::InboundLag => ("its replicas are behind by", "check its network and its disk"),
            Symptom::OutboundLag => ("its commits take", "check its network"),
        };
        format!("{subject} {:.1?}, against {:.1?} on its peers; {advice}", self.own_duration, self.peer_duration)
    }
}

/// Returns the worst of `reports` by `measure`, apart from the exceptions. A peer that avoids leaderships counts as worse than
/// any, however fast it is now.
fn find_reference<T: Ord>(reports: &[HealthReport], measure: impl Fn(&HealthReport) -> T) -> Option<&HealthReport> {
    let sorted_reports = reports.iter().sorted_by_key(|report| (report.is_slow, measure(report)));
    sorted_reports.rev().nth(reports.len() / PEERS_PER_EXCEPTION).filter(|report| !report.is_slow)
}

#[derive(Default)]
pub(crate) struct NodeHealth {
    meter: SpeedMeter,
    lag: NodeLag,
    next_update: Timestamp,
    /// Of the last window. The comparison uses it, while peers get the more cautious `report`.
    estimate: HealthReport,
    report: HealthReport,
    peer_reports: BTreeMap<NodeId, (Timestamp, HealthReport)>,
    evidence_score: u32,
    /// The latest evidence, while the node counts as slow.
    verdict: Option<Evidence>,
    backoff: Duration,
    last_verdict_end: Timestamp,
    /// Since when a peer has been much worse than this node, and waits for the end of its verdict.
    worse_peer_start: Option<Timestamp>,
    /// The node is slow or loses large packets, or has not caught up since.
    pub avoids_leadership: bool,
}

impl NodeHealth {
    pub(crate) fn record_sync(&mut self, duration: Duration) {
        self.meter.record_sync(duration);
    }

    /// The machine has not run the core's thread for `duration`, although it had work.
    pub(crate) fn record_interruption(&mut self, duration: Duration, now: Timestamp) {
        self.meter.record_interruption(duration, now);
    }

    pub(crate) fn record_steal(&mut self, percent: u32, now: Timestamp) {
        self.meter.steal_percent = (percent, now);
    }

    /// `byte_count` bytes of one message have arrived.
    pub(crate) fn record_progress(&mut self, byte_count: usize, now: Timestamp) {
        self.lag.record_progress(byte_count, now);
    }

    pub(crate) fn record_report(
        &mut self,
        peer: NodeId,
        report: HealthReport,
        liveness: &mut Liveness,
        now: Timestamp,
    ) {
        liveness.record_jitter(report.jitter.saturating_sub(TOLERATED_INTERRUPTION));
        self.peer_reports.insert(peer, (now, report));
    }

    pub(crate) fn create_report(&self, peer: NodeId, context: &Context) -> HealthReport {
        // Such a follower drops entries, which would make its leaders' commits late.
        let checkpoint_lag = if context.memory.must_await_checkpoint() { BACKOFF_MAX } else { Duration::ZERO };
        HealthReport {
            lag: self.lag.find_longest_lag(peer, context.now).max(checkpoint_lag),
            commit_rate_max: self.lag.commit_rate_max,
            is_slow: self.avoids_leadership,
            ..self.report
        }
    }

    pub(crate) fn is_slow(&self) -> bool {
        self.verdict.is_some()
    }

    /// Stolen time affects many machines at once, and the paths around all of them cost more than their delay does
    /// (journal/decisions/time-account.md).
    pub(crate) fn avoids_relaying(&self) -> bool {
        self.avoids_leadership && !matches!(self.verdict, Some(Evidence { symptom: Symptom::StolenTime(..), .. }))
    }

    pub(super) fn is_commit_late(&self, shard: ShardId, now: Timestamp) -> bool {
        self.lag.is_commit_late(shard, now)
    }

    /// Whether `peer` has reported a delay that makes it hardly a better leader than this node.
    pub(super) fn is_peer_slow(&self, peer: NodeId) -> bool {
        let delay_max = (self.estimate.get_delay() / SLOWNESS_FACTOR).max(DELAY_MIN);
        self.peer_reports
            .get(&peer)
            .is_some_and(|(_, report)| report.get_delay() > delay_max || report.steal_percent >= STEAL_PERCENT_MIN)
    }

    pub(crate) fn get_loop_delay(&self) -> Duration {
        self.estimate.loop_delay
    }

    pub(crate) fn describe_slowness(&self, now: Timestamp) -> Option<Slowness> {
        self.verdict.map(|evidence| Slowness {
            cause: evidence.describe_symptom(),
            is_current: now - evidence.time < EVIDENCE_LIFETIME,
        })
    }

    /// Call once per heartbeat interval. Returns whether the peers should get a report, and return theirs.
    pub(crate) fn update_state<'a>(
        &mut self,
        groups: impl Iterator<Item = &'a Group> + Clone,
        loses_large_packets: bool,
        liveness: &mut Liveness,
        context: &mut Context,
    ) -> bool {
        let (now, jitter) = (context.now, self.meter.measure_jitter(context.now));
        liveness.record_jitter(jitter.saturating_sub(TOLERATED_INTERRUPTION));
        // The peers need longer timeouts before the next interruption, which may be the longest.
        let has_jitter_grown = jitter > std::mem::replace(&mut self.report.jitter, jitter);
        if now < self.next_update {
            return has_jitter_grown;
        }
        self.next_update = now + UPDATE_INTERVAL;
        self.lag.update_lags(groups.clone(), liveness, context);
        self.update_estimate(context);
        self.peer_reports.retain(|_, (time, _)| now - *time < REPORT_LIFETIME);
        let peers = groups.flat_map(Group::iter_peers).filter(|&peer| liveness.is_alive(peer, now));
        // There is no evidence unless all of them have reported.
        let reports = BTreeSet::from_iter(peers).into_iter().map(|peer| Some(self.peer_reports.get(&peer)?.1));
        let reports = reports.collect::<Option<Vec<_>>>().unwrap_or_default();
        self.update_verdict(self.compare_with_peers(&reports, now), context);
        self.avoids_leadership =
            self.is_slow() || loses_large_packets || (self.avoids_leadership && self.lag.is_behind_in_any_shard);
        self.estimate.get_delay() >= DELAY_MIN
            || self.lag.inbound_lag.max(self.lag.outbound_lag) > LAG_MAX / 2
            || self.estimate.steal_percent >= STEAL_PERCENT_MIN
            || !jitter.is_zero()
    }

    fn update_estimate(&mut self, context: &Context) {
        let (finished_sync_duration, loop_delay) = self.meter.close_window(context.now);
        let sync_duration = finished_sync_duration.unwrap_or(context.disk.get_sync_delay(context.now));
        let (percent, time) = self.meter.steal_percent;
        let steal_percent = if context.now - time < 2 * UPDATE_INTERVAL { percent } else { 0 };
        let estimate = HealthReport { sync_duration, loop_delay, steal_percent, ..self.report };
        let previous = std::mem::replace(&mut self.estimate, estimate);
        // A disk without work is as fast as it last was.
        let earlier = if finished_sync_duration.is_some() { previous } else { self.report };
        self.report.sync_duration = sync_duration.max(earlier.sync_duration);
        self.report.loop_delay = loop_delay.max(previous.loop_delay);
        self.report.steal_percent = steal_percent.max(previous.steal_percent);
    }

    fn compare_steal(&self, reports: &[HealthReport]) -> Option<Symptom> {
        let (own, peer) =
            (self.estimate.steal_percent, find_reference(reports, |report| report.steal_percent)?.steal_percent);
        (own >= STEAL_PERCENT_MIN.max(SLOWNESS_FACTOR * peer)).then_some(Symptom::StolenTime(own, peer))
    }

    fn compare_with_peers(&self, reports: &[HealthReport], now: Timestamp) -> Option<Evidence> {
        let reference = find_reference(reports, HealthReport::get_delay)?;
        let HealthReport { sync_duration, loop_delay, .. } = self.estimate;
        let create_evidence =
            |symptom, own_duration, peer_duration| Some(Evidence { symptom, own_duration, peer_duration, time: now });
        if let Some(symptom) = self.compare_steal(reports) {
            return create_evidence(symptom, Duration::ZERO, Duration::ZERO);
        }
        if self.estimate.get_delay() >= DELAY_MIN.max(SLOWNESS_FACTOR * reference.get_delay()) {
            return match sync_duration > 2 * loop_delay {
                true => create_evidence(Symptom::SlowSyncs, sync_duration, reference.sync_duration),
                false => create_evidence(Symptom::LoopDelay, loop_delay, reference.loop_delay),
            };
        }
        let peer_lag = reports.iter().map(|report| report.lag + report.get_delay()).max()?;
        let lag_min = LAG_MAX.max(SLOWNESS_FACTOR * peer_lag);
        let rate_max = reports
            .iter()
            .map(|report| report.commit_rate_max)
            .fold(self.lag.commit_rate_max.max(COMMIT_RATE_MIN), u64::max);
        if reports.iter().any(|report| report.is_slow) {
            None
        } else if self.lag.outbound_lag > lag_min && COMMIT_RATE_FACTOR * self.lag.commit_rate_bound <= rate_max {
            create_evidence(Symptom::OutboundLag, self.lag.outbound_lag, peer_lag)
        } else if self.lag.inbound_lag > lag_min {
            create_evidence(Symptom::InboundLag, self.lag.inbound_lag, peer_lag)
        } else {
            None
        }
    }

    fn update_verdict(&mut self, evidence: Option<Evidence>, context: &mut Context) {
        let now = context.now;
        let weight = match context.memory.checkpoint_start {
            Some(_) => EVIDENCE_PER_CHECKPOINT_UPDATE,
            None => EVIDENCE_PER_UPDATE,
        };
        self.evidence_score = match evidence {
            Some(_) => (self.evidence_score + weight).min(EVIDENCE_THRESHOLD),
            None => self.evidence_score.saturating_sub(2 * EVIDENCE_PER_UPDATE),
        };
        if let Some(evidence) = evidence.filter(|_| self.evidence_score == EVIDENCE_THRESHOLD) {
            if self.verdict.replace(evidence).is_none() {
                tracing::warn!("this node is slow, and hands its shards over: {}", evidence.describe_symptom());
                context.counters.slow_periods += 1;
                let is_relapse = now - self.last_verdict_end < BACKOFF_MAX;
                self.backoff = (BACKOFF_FACTOR * u32::from(is_relapse) * self.backoff).min(BACKOFF_MAX);
            }
            // A follower sees by itself when it has caught up, as after a restart.
            let backoff_min = if evidence.symptom == Symptom::InboundLag { EVIDENCE_LIFETIME } else { BACKOFF_MIN };
            self.backoff = self.backoff.max(backoff_min);
        }
        let delay_min = DELAY_MIN.max(SLOWNESS_FACTOR * self.report.get_delay());
        let is_worse = |(_, report): &(_, HealthReport)| !report.is_slow && report.get_delay() >= delay_min;
        let has_worse_peer = self.peer_reports.values().any(is_worse);
        self.worse_peer_start = has_worse_peer.then(|| self.worse_peer_start.unwrap_or(now));
        let yield_delay = EVIDENCE_LIFETIME.max(self.backoff / YIELD_BACKOFF_DIVISOR);
        let must_yield = self.worse_peer_start.is_some_and(|time| now - time > yield_delay);
        let backoff = if must_yield { EVIDENCE_LIFETIME } else { self.backoff };
        if self.verdict.take_if(|evidence| now - evidence.time > backoff).is_some() {
            tracing::info!("this node is no longer slow, and takes its shards back");
            self.last_verdict_end = now;
        }
    }
}

#[test]
fn node_with_stolen_time_keeps_relaying() {
    for (symptom, expected) in [(Symptom::StolenTime(60, 5), false), (Symptom::SlowSyncs, true)] {
        let (own_duration, peer_duration, time) = Default::default();
        let verdict = Some(Evidence { symptom, own_duration, peer_duration, time });
        assert_eq!(NodeHealth { verdict, avoids_leadership: true, ..Default::default() }.avoids_relaying(), expected);
    }
}
