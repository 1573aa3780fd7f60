//! Applies the parts of a copy on a new shard.

use meshvm_protocol::{NodeId, RequestError, ShardId, SpaceUse};

use crate::codec::{decode, encode};
use crate::context::Context;
use crate::error::Result;
use crate::leader::failure::{Failure, check_disk_space};
use crate::leader::feeds::adopt_feeds;
use crate::leader::history::mark_incomplete_jobs;
use crate::leader::jobs::write_retry_origins;
use crate::leader::records::adopt_writers;
use crate::leader::tail::{Completion, Tail, read_span};
use crate::state::history::{HistorySpan, StoredBlock};
use crate::state::{Command, Shard};
use crate::store::{Key, Memtable, TableReader, decode_writes, keys};
use crate::wire::{
    Body, CopyAcknowledgement, CopyPart, CopyPosition, CustodyMessage, MembershipMessage, ReshardReport, ShardSettings,
};

pub(crate) fn apply_part(
    sender: NodeId,
    CopyPart { source, sequence, start, end, writes: encoded_writes, settings }: CopyPart,
    tail: &mut Tail,
    shard: &Shard,
    context: &mut Context,
) -> Result<()> {
    if !context.map.resharding.plan.is_some_and(|plan| plan.target.has_shard(shard.id)) {
        return Ok(());
    }
    let settings_version = settings.as_ref().map(|settings| settings.phase_version);
    let create_answer = |position| {
        let acknowledgement = CopyAcknowledgement { target: shard.id, sequence, position, settings_version };
        Body::Custody(source, CustodyMessage::CopyAcknowledgement(Box::new(acknowledgement)))
    };
    if !has_room(encoded_writes.len(), shard.id, context) {
        context.send(sender, create_answer(None));
        return Ok(());
    }
    let (position_key, mut writes) = (keys::encode_copy_position(source), Memtable::default());
    let mut position: CopyPosition =
        tail.read(shard).get_inline(&position_key)?.map(decode).transpose()?.unwrap_or_default();
    if start == position && start < end {
        (writes, position) = (decode_writes(&encoded_writes)?, end);
        extend_spans(&mut writes, &tail.read(shard))?;
        writes.put(position_key, encode(&position)[..].into());
    }
    if let Some(settings) = settings {
        merge_settings(settings, &mut writes, tail, shard, context)?;
    }
    tail.propose_relocation(writes, Completion::Send(sender, Box::new(create_answer(Some(position)))), context);
    Ok(())
}

/// A full disk ends the reshard, which frees that space again.
fn has_room(byte_count: usize, shard: ShardId, context: &mut Context) -> bool {
    let outcome = check_disk_space(shard, SpaceUse::NewData, context);
    if let Err(Failure::Confirmed(RequestError::DiskFull(disk))) = &outcome {
        let report = ReshardReport::DiskFull(shard, *disk);
        context.route(ShardId::METADATA, Body::Membership(MembershipMessage::Reshard(report)));
    }
    outcome.is_ok()
        && context.memory.uncommitted_requests.is_below_limit()
        && !context.memory.must_await_checkpoint()
        && context.memory.checkpoint_lag.try_record_import(shard.0.into(), byte_count)
}

/// Adds to `writes` the spans that cover its blocks of the history.
fn extend_spans(writes: &mut Memtable, reader: &TableReader<'_>) -> Result<()> {
    let mut spans = std::collections::BTreeMap::new();
    for (key, block) in writes.iter_from(&keys::get_history_prefix()) {
        for job in StoredBlock::parse(block.expect("a part deletes no block").expect_inline())?.jobs {
            let span = spans.remove(&job).map_or_else(|| read_span(job, reader), |span| Ok(Some(span)))?;
            spans.insert(job, HistorySpan::extend(span, Key::from_slice(key), Key::from_slice(key)));
        }
    }
    spans.into_iter().for_each(|(job, span)| writes.put(keys::encode_history_span(job), encode(&span)[..].into()));
    Ok(())
}

fn merge_settings(
    settings: ShardSettings,
    writes: &mut Memtable,
    tail: &mut Tail,
    shard: &Shard,
    context: &Context,
) -> Result<()> {
    tail.update_ledger(&Command::MergeJobFlags(Box::new(settings.job_flags)), Completion::Nothing);
    tail.update_ledger(&Command::RecordLastJob(settings.last_job), Completion::Nothing);
    tail.advance_cut_clock(settings.cut_clock, context);
    // The feeds are valid only with the restore of their generation.
    if let Some(restore) = settings.restore {
        let mut restore_writes = Memtable::default();
        restore_writes.put(keys::encode_restore(), restore[..].into());
        tail.propose_relocation(restore_writes, Completion::Nothing, context);
    }
    adopt_feeds(settings.feed_table, settings.feeds, tail, context);
    write_retry_origins(&settings.retry_origins, tail, writes);
    adopt_writers(settings.writers, writes, &tail.read(shard))?;
    mark_incomplete_jobs(settings.incomplete_jobs.into_iter().collect(), writes, &tail.read(shard))
}
