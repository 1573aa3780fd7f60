//! The stops that write nothing have a position in one serial order too, and each export is a prefix of such an order.
//!
//! Such a stop prints its hop index, its partition and the next ticket, which is its position among the partition's writes.

use std::collections::BTreeMap;

use super::trail::{Trails, count_tickets};
use crate::Violation;
use crate::history::{History, PartitionRecords};
use crate::violation::require;
use crate::workload::FIRST_TICKET;

#[derive(Clone, Debug)]
pub(super) struct OrderedStop {
    pub partition: String,
    /// The writing stops that precede it on its partition.
    pub ticket_count: usize,
    pub has_writes: bool,
}

/// By program id and hop index. A program without a result lacks its read-only stops.
pub(super) type Programs<'a> = BTreeMap<&'a str, BTreeMap<i64, OrderedStop>>;

pub(super) fn list_stops<'a>(history: &'a History, trails: &Trails<'a>) -> Programs<'a> {
    let mut programs = Programs::new();
    for (&partition, trail) in trails {
        for (ticket_count, stop) in trail.iter().enumerate() {
            let ordered = OrderedStop { partition: partition.to_owned(), ticket_count, has_writes: true };
            programs.entry(stop.program_id).or_default().insert(stop.hop_index, ordered);
        }
    }
    for (id, program) in &history.programs {
        for line in program.results.iter().take(1).flat_map(|result| result.outcome.output.lines()) {
            let numbers: Vec<i64> = line.split(' ').map(|word| word.parse().expect("walk.py prints numbers")).collect();
            let (partition, ticket_count) = (format!("p{}", numbers[1]), (numbers[2] - FIRST_TICKET) as usize);
            programs
                .entry(id)
                .or_default()
                .insert(numbers[0], OrderedStop { partition, ticket_count, has_writes: false });
        }
    }
    programs
}

/// Takes stops in an order that agrees with the tickets and with each program's order, but no more writing stops of a
/// partition than `get_limit` allows. Returns the remaining stops of each program, the last one first.
fn take_stops<'a>(
    programs: &'a Programs<'_>,
    get_limit: impl Fn(&str) -> usize,
) -> Vec<(&'a str, Vec<&'a OrderedStop>)> {
    let mut reader_counts = BTreeMap::<_, usize>::new();
    for stop in programs.values().flat_map(BTreeMap::values).filter(|stop| !stop.has_writes) {
        *reader_counts.entry((&stop.partition, stop.ticket_count)).or_default() += 1;
    }
    let mut remainders = Vec::from_iter(programs.iter().map(|(&id, stops)| (id, Vec::from_iter(stops.values().rev()))));
    let (mut ticket_counts, mut has_progressed) = (BTreeMap::<_, usize>::new(), true);
    while std::mem::take(&mut has_progressed) {
        for (_, stops) in &mut remainders {
            while let Some(&stop) = stops.last() {
                let ticket_count = ticket_counts.entry(&stop.partition).or_default();
                let reader_count = reader_counts.entry((&stop.partition, stop.ticket_count)).or_default();
                let may_write = *reader_count == 0 && *ticket_count < get_limit(&stop.partition);
                if stop.ticket_count != *ticket_count || stop.has_writes && !may_write {
                    break;
                }
                if stop.has_writes {
                    *ticket_count += 1
                } else {
                    *reader_count -= 1
                }
                (_, has_progressed) = (stops.pop(), true);
            }
        }
        remainders.retain(|(_, stops)| !stops.is_empty());
    }
    remainders
}

pub(super) fn check_order(history: &History, programs: &Programs<'_>) -> Result<(), Violation> {
    let remainders = take_stops(programs, |_| usize::MAX);
    let blocked = Vec::from_iter(remainders.iter().take(8).map(|(id, stops)| (id, stops.last())));
    require!(blocked.is_empty(), ReadsAreFresh, "no serial order continues with any of {blocked:?}");
    for export in &history.exports {
        let mut partitions = BTreeMap::<&str, PartitionRecords>::new();
        for record in &export.records {
            partitions.entry(&record.partition).or_default().insert(record.key.clone(), record.value.clone());
        }
        let counts: BTreeMap<_, _> =
            partitions.iter().map(|(&name, records)| (name, count_tickets(name, records).unwrap_or(0))).collect();
        let get_limit = |name: &str| counts.get(name).copied().unwrap_or(0);
        for (id, stops) in take_stops(programs, get_limit) {
            let stop = stops.iter().find(|stop| stop.has_writes && stop.ticket_count < get_limit(&stop.partition));
            require!(
                stop.is_none(),
                ReadsAreFresh,
                "the export at {:?} has {stop:?} of {id}, but lacks a stop that precedes it",
                export.sent_time
            );
        }
    }
    Ok(())
}
