//! The trails that stops leave in the records: which stop took each ticket of a partition.

use std::collections::BTreeMap;

use meshvm_document::{Reader, read_int};

use crate::Violation;
use crate::history::{History, PartitionRecords};
use crate::violation::{require, violation};
use crate::workload::{FIRST_TICKET, TICKET_KEY, TRAIL_PREFIX};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Stop<'a> {
    pub(super) program_id: &'a str,
    pub(super) hop_index: i64,
}

/// By partition: the stops that wrote, in the order of their tickets.
pub(super) type Trails<'a> = BTreeMap<&'a str, Vec<Stop<'a>>>;

pub(super) fn read_final_trails(history: &History) -> Result<Trails<'_>, Violation> {
    let partitions = history.final_records.iter();
    partitions.map(|(name, records)| Ok((name.as_str(), list_stops(records).collect::<Result<_, _>>()?))).collect()
}

/// Returns the number of tickets that had been taken when `records` were read.
pub(super) fn count_tickets(partition: &str, records: &PartitionRecords) -> Result<usize, Violation> {
    let ticket = records.get(TICKET_KEY).and_then(|value| read_int(value).ok());
    let count = ticket.and_then(|ticket| usize::try_from(ticket - FIRST_TICKET).ok());
    count.ok_or_else(|| violation!(ReadsAreFresh, "a read of {partition} lacks the imported ticket counter"))
}

/// Checks that no client ever saw one stop with two tickets.
pub(super) fn check_stops_ran_once(history: &History) -> Result<(), Violation> {
    let reads = history.reads.iter().map(|read| (&read.partition, &read.records));
    let mut positions = BTreeMap::new();
    for (partition, records) in reads.chain(&history.final_records) {
        for (index, stop) in list_stops(records).enumerate() {
            let (stop, position) = (stop?, (partition, index));
            let earlier = *positions.entry(stop).or_insert(position);
            require!(earlier == position, WritesApplyOnce, "{stop:?} took the tickets {earlier:?} and {position:?}");
        }
    }
    Ok(())
}

fn list_stops(records: &PartitionRecords) -> impl Iterator<Item = Result<Stop<'_>, Violation>> {
    records.iter().filter(|(key, _)| key.starts_with(TRAIL_PREFIX)).map(|(key, value)| {
        decode_stop(value).ok_or_else(|| violation!(WritesApplyOnce, "no program wrote {value:?} to {key}"))
    })
}

pub(super) fn decode_stop(document: &[u8]) -> Option<Stop<'_>> {
    let mut reader = Reader::new(document);
    reader.read_item().ok()?;
    Some(Stop { program_id: reader.read_str().ok()?, hop_index: read_int(reader.read_value().ok()?).ok()? })
}
