//! Clients' reads of records.
//!
//! A read takes no lock. It waits only while an atomic program that may have committed still holds a change to its
//! records.

use std::collections::BTreeSet;
use std::ops::ControlFlow;
use std::time::Duration;

use bytes::Bytes;
use meshvm_protocol::{
    BATCH_BYTES, Epoch, KEY_BYTES_MAX, PARTITION_BYTES_MAX, Record, RecordCursor, RecordQuery, Response,
};

use super::partition_list::list_partitions;
use crate::context::Context;
use crate::error::{Result, create_busy_error};
use crate::flow::Reservation;
use crate::io::{RequestId, Timestamp};
use crate::leader::failure::{Failure, check_length};
use crate::leader::tail::Tail;
use crate::locks::LockTable;
use crate::state::Shard;
use crate::stop::scan_partition;
use crate::store::keys;
use crate::token::{AttemptId, QueueKey};
use crate::wire::{CommitQuery, CustodyMessage};

/// After this, a blocked read is refused with the reason, and its client tries again.
const READ_TIMEOUT: Duration = Duration::from_secs(4);
/// Most locks end sooner. After this, the homes are asked whether their holders have committed, and again as often.
const COMMIT_QUERY_INTERVAL: Duration = Duration::from_millis(50);
/// The limit on the queries of one interval.
const COMMIT_QUERY_COUNT_MAX: usize = 256;

/// A client's read that must not miss the commit of an attempt that held locks when it arrived.
struct BlockedRead {
    request: RequestId,
    query: RecordQuery,
    attempts: Vec<AttemptId>,
    serial: u64,
    arrival_time: Timestamp,
    _reservation: Reservation,
}

#[derive(Default)]
pub(crate) struct Reads {
    reads: Vec<BlockedRead>,
    last_serial: u64,
    next_queries: Timestamp,
}

impl Reads {
    pub(crate) fn get_deadline(&self) -> Option<Timestamp> {
        self.reads.first().map(|read| self.next_queries.max(read.arrival_time + COMMIT_QUERY_INTERVAL))
    }

    /// Nobody can have seen the attempt's writes before the reads that preceded `query` began, so they may omit them.
    pub(crate) fn unblock_reads(&mut self, query: CommitQuery, epoch: Epoch) {
        for read in self.reads.iter_mut().filter(|read| query.epoch == epoch && read.serial <= query.read_serial) {
            read.attempts.retain(|&attempt| attempt != query.attempt);
        }
    }

    pub(crate) fn into_requests(self) -> impl Iterator<Item = RequestId> {
        self.reads.into_iter().map(|read| read.request)
    }

    pub(crate) fn handle_read(
        &mut self,
        id: RequestId,
        query: RecordQuery,
        locks: &mut LockTable,
        tail: &mut Tail,
        shard: &Shard,
        context: &Context,
    ) -> Result<(), Failure> {
        check_query(&query)?;
        if let Some(query) = self.defer_read(id, query, locks, context)? {
            answer_read(id, &query, tail, shard, context)?;
        }
        Ok(())
    }

    /// Defers `query` if an attempt may have committed a change to its records, and otherwise returns it.
    fn defer_read(
        &mut self,
        request: RequestId,
        query: RecordQuery,
        locks: &mut LockTable,
        context: &Context,
    ) -> Result<Option<RecordQuery>> {
        let partition = query.partition.as_ref().map(|partition| QueueKey::hash(partition.as_bytes()));
        match partition {
            Some(partition) if !locks.index_partition(partition)? => return Ok(Some(query)),
            Some(_) => {}
            None => locks.index_all_partitions()?,
        }
        let prefix = query
            .partition
            .as_ref()
            .map_or_else(keys::get_record_prefix, |name| keys::encode_record(name, &query.key_prefix));
        let modifiers = locks
            .iter_holders()
            .filter(|holder| holder.get_modifications().is_some_and(|footprint| footprint.modifies_prefix(&prefix)));
        let attempts: Vec<_> = modifiers.map(|holder| holder.owner.id).collect();
        if attempts.is_empty() {
            return Ok(Some(query));
        }
        let bytes = size_of::<BlockedRead>() + prefix.len() + size_of_val(&attempts[..]);
        let reservation = context.memory.uncommitted_requests.reserve(bytes);
        self.last_serial += 1;
        self.reads.push(BlockedRead {
            request,
            query,
            attempts,
            serial: self.last_serial,
            arrival_time: context.now,
            _reservation: reservation,
        });
        Ok(None)
    }

    /// Answers the blocked reads whose attempts have released their locks.
    pub(crate) fn resume_reads(
        &mut self,
        locks: &LockTable,
        tail: &mut Tail,
        shard: &Shard,
        context: &Context,
    ) -> Result<()> {
        let is_unblocked = |read: &mut BlockedRead| {
            while read.attempts.pop_if(|id| locks.get_holder(*id).is_none()).is_some() {}
            read.attempts.is_empty()
        };
        let reads: Vec<_> = self.reads.extract_if(.., is_unblocked).collect();
        reads.into_iter().try_for_each(|read| answer_read(read.request, &read.query, tail, shard, context))
    }

    pub(crate) fn handle_timeouts(&mut self, locks: &LockTable, tail: &Tail, context: &mut Context) {
        let now = context.now;
        for read in self.reads.extract_if(.., |read| now - read.arrival_time >= READ_TIMEOUT) {
            let reason = "an atomic program has locked records of this read, and its home shard has not answered";
            context.refuse(read.request, create_busy_error(reason));
        }
        if now < self.next_queries {
            return;
        }
        let reads = self.reads.iter().filter(|read| now - read.arrival_time >= COMMIT_QUERY_INTERVAL);
        let attempts = reads.flat_map(|read| &read.attempts).filter(|&&id| locks.get_holder(id).is_some());
        for &attempt in attempts.take(COMMIT_QUERY_COUNT_MAX).collect::<BTreeSet<_>>() {
            let query = CommitQuery { attempt, read_serial: self.last_serial, epoch: tail.epoch };
            context.send_to_leader(attempt.home, CustodyMessage::CommitQuery { query, reply_to: tail.shard });
            self.next_queries = now + COMMIT_QUERY_INTERVAL;
        }
    }
}

fn check_query(query: &RecordQuery) -> Result<(), Failure> {
    if let Some(partition) = &query.partition {
        check_length("the partition name", partition.len(), PARTITION_BYTES_MAX)?;
    } else if let Some(cursor) = &query.start_after {
        check_cursor(cursor)?;
    }
    Ok(())
}

pub(crate) fn check_cursor(cursor: &RecordCursor) -> Result<(), Failure> {
    check_length("the cursor's partition name", cursor.partition.len(), PARTITION_BYTES_MAX)?;
    check_length("the cursor's key", cursor.key.len(), KEY_BYTES_MAX)
}

pub(crate) fn measure_record(record: &Record) -> usize {
    size_of::<u64>() + record.partition.len() + record.key.len() + record.value.len()
}

/// Answers with a page of records.
fn answer_read(id: RequestId, query: &RecordQuery, tail: &mut Tail, shard: &Shard, context: &Context) -> Result<()> {
    let (mut records, mut bytes, mut has_more) = (Vec::new(), 0, false);
    let mut add_record = |partition: &str, key: &str, value: &[u8]| {
        has_more = bytes >= BATCH_BYTES || query.limit.is_some_and(|limit| records.len() as u64 >= limit);
        if has_more {
            return ControlFlow::Break(());
        }
        let record =
            Record { partition: partition.to_owned(), key: key.to_owned(), value: Bytes::copy_from_slice(value) };
        bytes += measure_record(&record);
        records.push(record);
        ControlFlow::Continue(())
    };
    let reader = tail.read(shard);
    if let Some(partition) = &query.partition {
        let start_after = query.start_after.as_ref().map(|cursor| cursor.key.as_str());
        scan_partition(
            &reader,
            &keys::encode_record(partition, ""),
            &query.key_prefix,
            start_after,
            |key, value, _| add_record(partition, &String::from_utf8_lossy(key), value),
        )?;
    } else if let Some(prefix) = &query.partition_prefix {
        let start_after = query.start_after.as_ref().map(|cursor| cursor.partition.as_str());
        (records, has_more) = list_partitions(&reader, prefix, start_after, query.limit)?;
        bytes = records.iter().map(measure_record).sum();
    } else {
        let mut first_key = keys::get_record_prefix();
        if let Some(cursor) = &query.start_after {
            first_key = keys::get_successor(&keys::encode_record(&cursor.partition, &cursor.key));
        }
        let mut flow = ControlFlow::Continue(());
        for prefix in keys::iter_record_prefixes(&query.partition_filter, &first_key) {
            reader.scan(&prefix, &first_key, |key, value| {
                let names = keys::decode_record(key)?;
                flow = add_record(names.0, names.1, value.expect_inline());
                Ok(flow)
            })?;
            if flow.is_break() {
                break;
            }
        }
    }
    drop(reader);
    tail.respond_after_commit(id, Response::Records { records, has_more }, bytes, context);
    Ok(())
}
