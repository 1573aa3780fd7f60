//! The metadata shard's `FeedTable`. Only the definitions, which have keys of their own, are in backups.

use std::ops::ControlFlow;
use std::time::Duration;

use meshvm_protocol::{
    FEED_COUNT_MAX, FEED_JOB_COUNT_MAX, Feed, FeedDefinition, FeedId, FeedTable, FeedTableRequest, JobNumber,
    PARTITION_BYTES_MAX, RequestError,
};

use super::membership::read_generation;
use crate::codec::{decode, encode};
use crate::context::Context;
use crate::error::Result;
use crate::leader::failure::{Failure, check_length, check_name, create_invalid_failure};
use crate::leader::jobs::decode_job;
use crate::leader::tail::{StoredRestore, refuse_during_restore};
use crate::state::Shard;
use crate::store::{Memtable, TableReader, keys};

fn start_feed(definition: FeedDefinition, context: &mut Context) -> Feed {
    Feed { id: FeedId(context.draw_random()), definition, cut: None, is_ready: false }
}

/// Restarts all feeds after a restore or a recovery, and starts those whose definitions a restore has loaded.
fn update_generation(
    table: &mut FeedTable,
    shard: &Shard,
    reader: &TableReader<'_>,
    context: &mut Context,
) -> Result<()> {
    let generation = read_generation(shard, reader)?;
    if table.generation != generation {
        (table.generation, table.feeds) = (generation, Vec::new());
    }
    // The data shards record all changes until they get a table of their incarnation, even an empty one.
    table.version = table.version.max(shard.ledger.incarnation.get_first_number());
    reader.scan(&keys::encode_feed_definition(""), &[], |_, value| {
        let definition: FeedDefinition = decode(value.expect_inline())?;
        if table.find_feed(&definition.name).is_none() {
            table.feeds.push(start_feed(definition, context));
            table.version += 1;
        }
        Ok(ControlFlow::Continue(()))
    })
}

fn check_definition(definition: &FeedDefinition, table: &FeedTable) -> Result<(), Failure> {
    check_name("a feed", &definition.name)?;
    check_length("the partition prefix", definition.partition_prefix.len(), PARTITION_BYTES_MAX)?;
    if definition.retention < Duration::from_secs(1) {
        return Err(create_invalid_failure(format!(
            "the retention is {:?}, but the minimum is 1s",
            definition.retention
        )));
    }
    let conflict = match table.find_feed(&definition.name) {
        Some(Feed { definition: FeedDefinition { name, partition_prefix, retention, has_snapshot }, .. })
            if (partition_prefix, retention, has_snapshot)
                != (&definition.partition_prefix, &definition.retention, &definition.has_snapshot) =>
        {
            format!(
                "feed {name:?} exists with the partition prefix {partition_prefix:?}, a retention of {} s and {} snapshot",
                retention.as_secs(),
                if *has_snapshot { "a" } else { "no" }
            )
        }
        None if table.feeds.len() >= FEED_COUNT_MAX => format!("the cluster has {FEED_COUNT_MAX} feeds, the limit"),
        _ => return Ok(()),
    };
    Err(Failure::Confirmed(RequestError::FeedConflict(conflict)))
}

fn apply_change(
    request: FeedTableRequest,
    table: &mut FeedTable,
    writes: &mut Memtable,
    context: &mut Context,
) -> Result<(), Failure> {
    let find_index = |id| table.feeds.iter().position(|feed| feed.id == id);
    match request {
        FeedTableRequest::Create { version, definition } => {
            check_definition(&definition, table)?;
            if version != table.version || table.find_feed(&definition.name).is_some() {
                return Ok(());
            }
            writes.put(keys::encode_feed_definition(&definition.name), encode(&definition)[..].into());
            table.feeds.push(start_feed(definition, context));
        }
        FeedTableRequest::Delete(id) if let Some(index) = find_index(id) => {
            writes.delete(keys::encode_feed_definition(&table.feeds.remove(index).definition.name));
        }
        FeedTableRequest::SetCut(id, cut)
            if let Some(index) = find_index(id)
                && table.feeds[index].cut.is_none() =>
        {
            table.feeds[index].cut = Some(cut)
        }
        FeedTableRequest::Restart(id)
            if let Some(index) = find_index(id)
                && !table.feeds[index].is_ready =>
        {
            table.feeds[index] = start_feed(table.feeds[index].definition.clone(), context)
        }
        FeedTableRequest::Confirm { generation, version, ready_feeds } if generation == table.generation => {
            table.installed_version = table.installed_version.max(version.min(table.version));
            table.feeds.iter_mut().for_each(|feed| feed.is_ready |= ready_feeds.contains(&feed.id));
            return Ok(());
        }
        _ => return Ok(()),
    }
    table.version += 1;
    Ok(())
}

/// Returns the table after `request`, and the writes that store it.
pub(crate) fn decide_table_request(
    request: Option<FeedTableRequest>,
    shard: &Shard,
    reader: &TableReader<'_>,
    context: &mut Context,
) -> Result<(FeedTable, Memtable), Failure> {
    refuse_during_restore(reader, StoredRestore::is_loading)?;
    let stored: FeedTable = reader.get_inline(&keys::encode_feed_table())?.map(decode).transpose()?.unwrap_or_default();
    let (mut table, mut writes) = (stored.clone(), Memtable::default());
    update_generation(&mut table, shard, reader, context)?;
    if let Some(request) = request {
        apply_change(request, &mut table, &mut writes, context)?;
    }
    if table != stored {
        writes.put(keys::encode_feed_table(), encode(&table)[..].into());
    }
    Ok((table, writes))
}

/// See `FeedRequest::GetJobIds`.
pub(crate) fn read_job_ids(jobs: &[JobNumber], reader: &TableReader<'_>) -> Result<Vec<Option<String>>, Failure> {
    if jobs.len() > FEED_JOB_COUNT_MAX {
        return Err(create_invalid_failure(format!("{} jobs exceed the limit of {FEED_JOB_COUNT_MAX}", jobs.len())));
    }
    let read_id = |&job| {
        let name = reader.get_inline(&keys::encode_undeleted_job(job))?;
        let Some(name) = name.or(reader.get_inline(&keys::encode_deleted_job(job))?) else { return Ok(None) };
        let record = reader.get_inline(&keys::extend(&keys::encode_catalog(""), name))?.map(decode_job).transpose()?;
        Ok(record.map(|record| record.retried_job.unwrap_or(record.name)))
    };
    jobs.iter().map(read_id).collect()
}
