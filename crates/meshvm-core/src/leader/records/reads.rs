//! Clients' reads of records.
//!
//! A read returns the page that the tail had at one moment. That page is valid unless an atomic program had committed by
//! then, and still held a change to it. So the read keeps the page until the home of each such holder has answered that it
//! has not committed. If one ends first, the read takes a new page, and claims its keys, so that it runs out of holders.

use std::collections::BTreeSet;
use std::ops::ControlFlow;
use std::time::Duration;

use bytes::Bytes;
use meshvm_protocol::{
    BATCH_BYTES, Epoch, KEY_BYTES_MAX, PARTITION_BYTES_MAX, Record, RecordCursor, RecordQuery, RecordResponse,
    Response, ShardId,
};

use super::partition_list::list_partitions;
use crate::context::Context;
use crate::error::{Result, create_busy_error};
use crate::flow::Reservation;
use crate::io::{RequestId, Timestamp};
use crate::leader::atomic::Participant;
use crate::leader::custody::Inbox;
use crate::leader::failure::{Failure, check_length};
use crate::leader::tail::Tail;
use crate::locks::{Access, KeyRange, LockTable, Owner};
use crate::state::Shard;
use crate::stop::scan_partition;
use crate::store::{TableReader, keys};
use crate::token::{AttemptId, QueueKey};
use crate::wire::{CommitQuery, CustodyMessage};

/// If one page stays unconfirmed for this long, the read is refused with the reason, and its client tries again.
const READ_TIMEOUT: Duration = Duration::from_secs(4);
/// Most locks end sooner. After this, the homes are asked whether their holders have committed, and again as often.
const COMMIT_QUERY_INTERVAL: Duration = Duration::from_millis(50);
/// The limit on the queries of one interval. Each answer since the previous one adds two, so it grows while homes respond.
const COMMIT_QUERY_COUNT_MAX: usize = 256;

#[derive(Default)]
struct Page {
    records: Vec<Record>,
    has_more: bool,
    bytes: usize,
}

struct BlockedRead {
    request: RequestId,
    query: RecordQuery,
    page: Page,
    /// The attempts that held a change to `page` when it was read, and may have committed before.
    attempts: BTreeSet<AttemptId>,
    /// One of them has ended before its home answered.
    is_outdated: bool,
    /// Orders the read of `page` among the queries.
    serial: u64,
    page_time: Timestamp,
    claim_id: AttemptId,
    claim: Option<(Access, Owner)>,
    reservation: Reservation,
}

impl BlockedRead {
    /// A claim delays writers, so its read queries the homes at once.
    fn get_query_time(&self) -> Timestamp {
        if self.claim.is_some() { self.page_time } else { self.page_time + COMMIT_QUERY_INTERVAL }
    }

    fn replace_page(
        &mut self,
        serial: u64,
        locks: &mut LockTable,
        reader: &TableReader<'_>,
        now: Timestamp,
    ) -> Result<()> {
        (self.page, self.serial, self.page_time) = (read_page(&self.query, reader)?, serial, now);
        let scan = create_scan(&self.query, self.page.records.last().filter(|_| self.page.has_more));
        let holders = list_modifiers(&self.query, &scan, locks)?;
        self.attempts = holders.iter().map(|holder| holder.id).collect();
        let attempt_bytes = self.attempts.len() * size_of::<AttemptId>();
        self.reservation.resize(size_of::<Self>() + scan.memory_bytes() + self.page.bytes + attempt_bytes);
        self.remove_claim(locks);
        if std::mem::take(&mut self.is_outdated)
            && let Some(&oldest) = holders.iter().min()
        {
            let owner = Owner::follow(oldest, self.claim_id);
            locks.add_read_claim(scan.clone(), owner);
            self.claim = Some((scan, owner));
        }
        Ok(())
    }

    fn remove_claim(&mut self, locks: &mut LockTable) {
        if let Some((scan, owner)) = self.claim.take() {
            locks.remove_read_claim(scan, owner);
        }
    }
}

#[derive(Default)]
pub(crate) struct Reads {
    reads: Vec<BlockedRead>,
    last_serial: u64,
    next_queries: Timestamp,
    /// The answers that have unblocked a read since the last queries.
    answer_count: usize,
}

impl Reads {
    pub(crate) fn get_deadline(&self) -> Option<Timestamp> {
        self.reads.iter().map(|read| self.next_queries.max(read.get_query_time())).min()
    }

    /// Nobody can have seen the attempt's writes before the pages that preceded `query` were read, so they may omit them.
    pub(crate) fn unblock_reads(&mut self, query: CommitQuery, epoch: Epoch) {
        let mut is_new = false;
        for read in self.reads.iter_mut().filter(|read| query.epoch == epoch && read.serial <= query.read_serial) {
            is_new |= read.attempts.remove(&query.attempt);
        }
        self.answer_count += usize::from(is_new);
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
        let attempts = list_modifiers(&query, &create_scan(&query, None), locks)?;
        if attempts.is_empty() {
            return Ok(answer_read(id, &query, tail, shard, context)?);
        }
        self.last_serial += 1;
        let mut read = BlockedRead {
            request: id,
            query,
            page: Page::default(),
            attempts: BTreeSet::new(),
            is_outdated: false,
            serial: self.last_serial,
            page_time: context.now,
            // No program has the metadata shard as its home. Imports count their serials up from 0, and undos down.
            claim_id: AttemptId { home: ShardId::METADATA, serial: u64::MAX / 2 + self.last_serial, number: 0 },
            claim: None,
            reservation: context.memory.uncommitted_requests.reserve(0),
        };
        read.replace_page(self.last_serial, locks, &tail.read(shard), context.now)?;
        if !context.memory.has_room_for_waiting_request() {
            (read.page, read.is_outdated) = (Page::default(), true);
            read.reservation.resize(size_of::<BlockedRead>());
        }
        self.reads.push(read);
        Ok(())
    }

    /// Answers the blocked reads whose page is confirmed, and repeats those whose page is outdated.
    pub(crate) fn resume_reads(
        &mut self,
        participant: &mut Participant,
        tail: &mut Tail,
        inbox: &mut Inbox,
        shard: &Shard,
        context: &mut Context,
    ) -> Result<()> {
        for mut read in std::mem::take(&mut self.reads) {
            let locks = &mut participant.locks;
            self.update_read(&mut read, locks, tail, shard, context)?;
            if !read.attempts.is_empty() && context.now - read.page_time < READ_TIMEOUT {
                self.reads.push(read);
                continue;
            }
            read.remove_claim(locks);
            participant.notify_dependents(read.claim_id, inbox, tail, context);
            if read.attempts.is_empty() {
                let Page { records, has_more, bytes } = read.page;
                tail.respond_after_commit(
                    read.request,
                    Response::Records(RecordResponse::Records { records, has_more }),
                    bytes,
                    context,
                );
            } else {
                let reason = "an atomic program has locked records of this read, and its home shard has not answered";
                context.refuse(read.request, create_busy_error(reason));
            }
        }
        Ok(())
    }

    /// Afterwards, the page of `read` is valid if it has no `attempts`.
    fn update_read(
        &mut self,
        read: &mut BlockedRead,
        locks: &mut LockTable,
        tail: &Tail,
        shard: &Shard,
        context: &Context,
    ) -> Result<()> {
        while read.attempts.last().is_some_and(|&id| locks.get_holder(id).is_none()) {
            read.attempts.pop_last();
            read.is_outdated = true;
        }
        if read.attempts.is_empty() && read.is_outdated {
            self.last_serial += 1;
            read.replace_page(self.last_serial, locks, &tail.read(shard), context.now)?;
            if read.claim.is_some() {
                self.next_queries = context.now;
            }
        }
        Ok(())
    }

    pub(crate) fn handle_timeouts(&mut self, locks: &LockTable, tail: &Tail, context: &mut Context) {
        let now = context.now;
        if now < self.next_queries {
            return;
        }
        let reads = self.reads.iter().filter(|read| now >= read.get_query_time());
        let attempts = reads.flat_map(|read| &read.attempts).filter(|&&id| locks.get_holder(id).is_some());
        let query_count = COMMIT_QUERY_COUNT_MAX + 2 * std::mem::take(&mut self.answer_count);
        for &attempt in attempts.take(query_count).collect::<BTreeSet<_>>() {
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

/// Returns a scan that covers the records of `query`, up to `last_record` if there is one.
fn create_scan(query: &RecordQuery, last_record: Option<&Record>) -> Access {
    let (partition, cursor) = (query.partition.as_ref(), query.start_after.as_ref());
    if partition.is_none() && query.partition_prefix.is_some() {
        return Access::from_prefix(&keys::get_record_prefix());
    }
    let cursor_key = cursor.map(|cursor| keys::encode_record(partition.unwrap_or(&cursor.partition), &cursor.key));
    Access::Scan(Box::new(KeyRange {
        prefix: partition.map_or_else(keys::get_record_prefix, |name| keys::encode_record(name, &query.key_prefix)),
        first: cursor_key.map(|key| keys::get_successor(&key)).unwrap_or_default(),
        last: last_record.map(|record| keys::encode_record(&record.partition, &record.key)),
    }))
}

/// Returns the holders whose commit would change a record within the `scan` of `query`.
fn list_modifiers(query: &RecordQuery, scan: &Access, locks: &mut LockTable) -> Result<Vec<Owner>> {
    match &query.partition {
        Some(partition) if !locks.index_partition(QueueKey::hash(partition.as_bytes()))? => return Ok(Vec::new()),
        Some(_) => {}
        None => locks.index_all_partitions()?,
    }
    let range = scan.to_key_range();
    let modifiers = locks
        .iter_holders()
        .filter(|holder| holder.get_modifications().is_some_and(|footprint| footprint.modifies_range(&range)));
    Ok(modifiers.map(|holder| holder.owner).collect())
}

fn answer_read(id: RequestId, query: &RecordQuery, tail: &mut Tail, shard: &Shard, context: &Context) -> Result<()> {
    let Page { records, has_more, bytes } = read_page(query, &tail.read(shard))?;
    tail.respond_after_commit(id, Response::Records(RecordResponse::Records { records, has_more }), bytes, context);
    Ok(())
}

fn read_page(query: &RecordQuery, reader: &TableReader<'_>) -> Result<Page> {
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
    if let Some(partition) = &query.partition {
        let start_after = query.start_after.as_ref().map(|cursor| cursor.key.as_str());
        scan_partition(reader, &keys::encode_record(partition, ""), &query.key_prefix, start_after, |key, value| {
            add_record(partition, &String::from_utf8_lossy(key), value)
        })?;
    } else if let Some(prefix) = &query.partition_prefix {
        let start_after = query.start_after.as_ref().map(|cursor| cursor.partition.as_str());
        (records, has_more) = list_partitions(reader, prefix, start_after, query.limit)?;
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
    Ok(Page { records, has_more, bytes })
}
