//! Takes a data shard through the phases of a plan, and reports each that it has completed.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use meshvm_protocol::{ReshardPhase, ReshardPlan, ShardId};

use super::pages::{Page, PageReader, get_key_range, has_remainder};
use crate::context::Context;
use crate::error::Result;
use crate::io::{NEXT_TICK, Timestamp};
use crate::leader::history::read_marked_jobs;
use crate::leader::jobs::read_retry_origins;
use crate::leader::records::list_writers;
use crate::leader::tail::{Completion, Cuts, StoredRestore, Tail};
use crate::locks::LockTable;
use crate::state::{Command, Shard};
use crate::store::{LOAD_COUNT_MAX, Memtable};
use crate::wire::{
    Body, CopyAcknowledgement, CopyPart, CopyPosition, CustodyMessage, MembershipMessage, ReshardReport, ShardSettings,
};

/// How long a source that has caught up collects changes, and a target without room is left alone.
const COPY_INTERVAL: Duration = Duration::from_millis(50);
const REPORT_INTERVAL: Duration = Duration::from_millis(200);
/// Each source may use this part of its node's rate for snapshots, because a node leads about this many.
const RATE_DIVISOR: u64 = 4;

#[derive(Default)]
struct Target {
    /// The highest that it has acknowledged.
    position: CopyPosition,
    settings_version: u64,
    is_awaited: bool,
}

/// The progress of one plan.
#[derive(Default)]
struct Progress {
    /// Empty unless the shard owns partitions.
    targets: BTreeMap<ShardId, Target>,
    /// That of the last parts.
    sequence: u64,
    next_send_time: Timestamp,
    resend_time: Timestamp,
    load_count: u8,
    /// The phase in which a page has last reached the end of the history.
    caught_up_version: u64,
    next_report: (u64, Timestamp),
}

#[derive(Default)]
pub(crate) struct Source {
    proposed_fence: u64,
    /// With the first shard of the plan's target.
    progress: Option<(ShardId, Progress)>,
}

fn has_running_attempts(shard: &Shard) -> bool {
    let mut atomic_jobs =
        shard.ledger.jobs.iter().filter(|(number, job)| job.is_atomic && !shard.ledger.is_abandoned(**number));
    atomic_jobs.any(|(_, job)| job.progress.launched_count > job.progress.finished_count() + job.progress.queued_count)
}

/// Only a frozen shard's applied state is final.
fn read_settings(plan: ReshardPlan, tail: &Tail, shard: &Shard) -> Result<ShardSettings> {
    let (reader, feeds) = (shard.table.read(), tail.get_feeds());
    Ok(ShardSettings {
        phase_version: plan.phase_version,
        job_flags: shard.ledger.job_flags.clone(),
        last_job: shard.ledger.last_job,
        cut_clock: Cuts::read_committed_clock(shard)?,
        writers: list_writers(&reader)?,
        retry_origins: read_retry_origins(None, &reader)?,
        incomplete_jobs: read_marked_jobs(&reader)?,
        restore: StoredRestore::read(&reader)?.map(|restore| restore.encode().into()),
        feed_table: (feeds.generation, feeds.version),
        feeds: feeds.feeds.iter().map(|feed| (feed.id, feed.definition.clone())).collect(),
    })
}

/// Makes the history keep the keys of all writes while `target` needs them.
fn update_watermark(target: Option<ShardId>, tail: &mut Tail, shard: &Shard, context: &Context) -> Result<()> {
    if tail.get_feeds().reshard_watermark.map(|(first_shard, _)| first_shard) != target {
        let (mut feeds, position) = (tail.get_feeds().clone(), tail.allocate_boundary(shard, context)?);
        feeds.reshard_watermark = target.map(|first_shard| (first_shard, position));
        feeds.last_released_block.get_or_insert(position);
        tail.store_feeds(feeds, Memtable::default(), context);
    }
    Ok(())
}

impl Source {
    pub(crate) fn get_deadline(&self, tail: &Tail, context: &Context) -> Option<Timestamp> {
        let has_plan = context.map.resharding.plan.is_some() && tail.shard != ShardId::METADATA;
        (has_plan || tail.get_feeds().reshard_watermark.is_some()).then_some(NEXT_TICK)
    }

    pub(crate) fn record_acknowledgement(&mut self, acknowledgement: CopyAcknowledgement, context: &Context) {
        let CopyAcknowledgement { target, sequence, position, settings_version } = acknowledgement;
        let Some((_, progress)) = &mut self.progress else { return };
        let Some(target) = progress.targets.get_mut(&target) else { return };
        target.is_awaited &= sequence != progress.sequence;
        match position {
            Some(position) => {
                target.position = position.max(std::mem::take(&mut target.position));
                target.settings_version = target.settings_version.max(settings_version.unwrap_or(0));
            }
            None => progress.next_send_time = progress.next_send_time.max(context.now + COPY_INTERVAL),
        }
    }

    /// With `is_clean`, the previous reshard has left no work on this shard.
    pub(crate) fn advance_plan(
        &mut self,
        is_clean: bool,
        locks: &LockTable,
        tail: &mut Tail,
        shard: &Shard,
        context: &mut Context,
    ) -> Result<()> {
        let (layout, plan) = (context.map.get_layout(), context.map.resharding.plan);
        let is_target = plan.is_some_and(|plan| plan.target.has_shard(shard.id));
        let plan =
            plan.filter(|plan| shard.id != ShardId::METADATA && is_target == (plan.phase == ReshardPhase::Founding));
        let copied_target = plan.filter(|_| layout.has_shard(shard.id)).map(|plan| plan.target);
        update_watermark(copied_target.map(|target| target.first_shard), tail, shard, context)?;
        self.progress.take_if(|(first_shard, _)| plan.is_none_or(|plan| plan.target.first_shard != *first_shard));
        let Some(plan) = plan else { return Ok(()) };
        // No later leader may act on an earlier phase. The fence also follows all that this leader has admitted in one.
        if shard.ledger.map_fence < plan.phase_version {
            if std::mem::replace(&mut self.proposed_fence, plan.phase_version) < plan.phase_version {
                tail.update_ledger(&Command::FenceMap(plan.phase_version), Completion::Nothing);
            }
            return Ok(());
        }
        let (_, progress) = self.progress.get_or_insert_with(|| {
            let targets = copied_target.into_iter().flat_map(|target| layout.iter_successors(shard.id, target));
            let targets = targets.map(|target| (target, Target::default())).collect();
            (plan.target.first_shard, Progress { targets, ..Progress::default() })
        });
        progress.send_parts(plan, tail, shard, context)?;
        if is_clean && !tail.get_cuts().has_open_cuts() && progress.is_phase_complete(plan, locks, shard)? {
            progress.send_report(plan, shard, context);
        }
        Ok(())
    }
}

impl Progress {
    fn is_phase_complete(&self, plan: ReshardPlan, locks: &LockTable, shard: &Shard) -> Result<bool> {
        let has_locks = shard.ledger.footprint_count > 0 || locks.iter_holders().next().is_some();
        let has_caught_up = self.targets.is_empty() || self.caught_up_version == plan.phase_version;
        Ok(match plan.phase {
            ReshardPhase::Founding => true,
            ReshardPhase::Copying => has_caught_up,
            ReshardPhase::Draining => has_caught_up && !has_locks && !has_running_attempts(shard),
            ReshardPhase::Frozen => {
                let has_settings = self.targets.values().all(|target| target.settings_version == plan.phase_version);
                let position = self.targets.values().map(|target| &target.position).min();
                has_settings && !has_locks && !position.map_or(Ok(false), |position| has_remainder(position, shard))?
            }
        })
    }

    fn send_report(&mut self, ReshardPlan { phase_version, .. }: ReshardPlan, shard: &Shard, context: &mut Context) {
        if (phase_version, context.now) >= self.next_report {
            self.next_report = (phase_version, context.now + REPORT_INTERVAL);
            let report = ReshardReport::Ready { shard: shard.id, phase_version, incarnation: shard.ledger.incarnation };
            context.route(ShardId::METADATA, Body::Membership(MembershipMessage::Reshard(report)));
        }
    }

    /// Sends the next page to the targets that are furthest behind, once all have answered the last one.
    fn send_parts(&mut self, plan: ReshardPlan, tail: &Tail, shard: &Shard, context: &mut Context) -> Result<()> {
        let is_waiting = self.targets.values().any(|target| target.is_awaited) && context.now < self.resend_time;
        let is_early = context.now < self.next_send_time && plan.phase != ReshardPhase::Frozen;
        let (Some(start), Some((_, watermark)), false) = (
            self.targets.values().map(|target| target.position.clone()).min(),
            tail.get_feeds().reshard_watermark,
            is_waiting || is_early,
        ) else {
            return Ok(());
        };
        let (prefix, first_key) = get_key_range(&start);
        let bytes_max = context.config.snapshot_chunk_bytes;
        if self.load_count < LOAD_COUNT_MAX && shard.table.prefetch_range(&prefix, first_key, bytes_max).is_some() {
            self.load_count += 1;
            return Ok(());
        }
        let end = self.targets.values().map(|target| &target.position).filter(|&position| *position > start).min();
        let Page { end, mut writes, byte_count } =
            PageReader { shard, target: plan.target, watermark, end, bytes_max }.read_page(&start)?;
        let is_last_page = !has_remainder(&end, shard)?;
        if is_last_page {
            self.caught_up_version = plan.phase_version;
        }
        let rate = context.config.snapshot_bytes_per_second.get().div_ceil(RATE_DIVISOR);
        self.next_send_time = context.now
            + match start {
                CopyPosition::Records(_) => Duration::from_secs_f64(byte_count as f64 / rate as f64),
                CopyPosition::History(..) if is_last_page && plan.phase == ReshardPhase::Copying => COPY_INTERVAL,
                // It must outrun the writers.
                CopyPosition::History(..) => Duration::ZERO,
            };
        (self.sequence, self.load_count) = (context.allocate_sequence(), 0);
        self.resend_time = context.now + context.routes.get_timeout();
        for (&id, target) in &mut self.targets {
            let needs_settings = plan.phase == ReshardPhase::Frozen && target.settings_version < plan.phase_version;
            let settings = needs_settings.then(|| read_settings(plan, tail, shard)).transpose()?;
            let mut part = CopyPart { source: shard.id, sequence: self.sequence, settings, ..CopyPart::default() };
            if target.position == start {
                (part.start, part.end) = (start.clone(), end.clone());
                part.writes = writes.remove(&id).map(Bytes::from).unwrap_or_default();
            }
            target.is_awaited = needs_settings || part.start < part.end;
            if target.is_awaited {
                context.counters.reshard_bytes_sent += part.writes.len() as u64;
                context.send_to_leader(id, CustodyMessage::CopyPart(Box::new(part)));
            }
        }
        Ok(())
    }
}
