//! A program sees its own earlier writes and every write committed before its hop arrived.

use std::collections::HashMap;
use std::time::Duration;

use meshvm_vm::Status;

use super::journal::Journal;
use super::{Evidence, Promise, Verdict};
use crate::history::HeadRead;
use crate::lines::Head;
use crate::workload::Workload;

pub(super) fn check_freshness(evidence: &Evidence<'_>, journal: &Journal) -> Verdict {
    let mut verdict = Verdict::new(Promise::FreshReads);
    check_partition_chains(journal, &mut verdict);
    let revisit_count = check_own_writes(evidence, journal, &mut verdict);
    check_real_time_order(evidence, journal, &mut verdict);
    verdict.evidence = format!(
        "{} stops and {} client reads in real-time order, {revisit_count} returns to own writes",
        journal.stops.len(),
        evidence.history.reads.len(),
    );
    verdict
}

/// Each stop must have read the head that its predecessor on the partition wrote.
fn check_partition_chains(journal: &Journal, verdict: &mut Verdict) {
    for (partition_index, list) in journal.partition_stops.iter().enumerate() {
        let mut expected = Workload::get_initial_head(partition_index);
        for stop in journal.get_stops(list) {
            let seen = Head(stop.ticket.wrapping_sub(1), stop.previous_digest);
            if seen != expected {
                verdict.report(format!("{stop} read {seen:?}, but the last committed write was {expected:?}"));
            }
            expected = Head(stop.ticket, stop.digest);
        }
    }
}

/// After its write, each stop scanned its program's entries in the partition. Returns the number of return visits.
fn check_own_writes(evidence: &Evidence<'_>, journal: &Journal, verdict: &mut Verdict) -> usize {
    let mut revisit_count = 0;
    for (program_index, result) in evidence.results().filter(|(_, result)| result.line.status == Status::Completed) {
        let mut visit_counts = HashMap::<_, u64>::new();
        for stop in journal.get_stops(&journal.program_stops[program_index]) {
            let expected = *visit_counts.entry(stop.partition_index).and_modify(|count| *count += 1).or_insert(1);
            revisit_count += usize::from(expected > 1);
            let seen = &result.line.value["own_entry_counts"][stop.stop_index];
            if *seen != expected {
                verdict.report(format!("{stop} saw {seen} of its own {expected} entries"));
            }
        }
    }
    revisit_count
}

/// Checks linearizability: every stop needs a commit time that agrees with the order of its partition and its
/// program, lies between its program's launch and result, and agrees with what client reads saw.
fn check_real_time_order(evidence: &Evidence<'_>, journal: &Journal, verdict: &mut Verdict) {
    if journal.serial_order.len() < journal.stops.len() {
        let stop_count = journal.stops.len() - journal.serial_order.len();
        verdict.report(format!(
            "the orders of partitions, programs and transactions form a cycle, before {stop_count} stops"
        ));
    }
    let mut bounds: Vec<_> = journal
        .stops
        .iter()
        .map(|stop| CommitBounds {
            earliest: evidence.launch_times[evidence.workload.programs[stop.program_index].job_index],
            latest: evidence.first_results[stop.program_index].map_or(Duration::MAX, |result| result.received_at),
        })
        .collect();
    for read in &evidence.history.reads {
        if !narrow_bounds(journal, read, &mut bounds) {
            verdict.report(format!("a client read a head that no committed stop wrote: {read:?}"));
        }
    }

    let mut partition_times = vec![Duration::ZERO; journal.partition_stops.len()];
    let mut program_times = vec![Duration::ZERO; journal.program_stops.len()];
    for &index in &journal.serial_order {
        let (stop, CommitBounds { earliest, latest }) = (&journal.stops[index], bounds[index]);
        let time = earliest.max(partition_times[stop.partition_index]).max(program_times[stop.program_index]);
        if time > latest {
            verdict.report(format!("{stop} was visible at {latest:?}, but follows an event not before {time:?}"));
        }
        partition_times[stop.partition_index] = time;
        program_times[stop.program_index] = time;
    }
}

#[derive(Clone, Copy)]
struct CommitBounds {
    earliest: Duration,
    latest: Duration,
}

/// The stop that `read` saw committed before the read ended, and the next one after it started. Returns whether the
/// journal has the head that was read.
fn narrow_bounds(journal: &Journal, read: &HeadRead, bounds: &mut [CommitBounds]) -> bool {
    let Some(head @ Head(ticket, _)) = read.head else { return false };
    let list = &journal.partition_stops[read.partition_index];
    let (seen, unseen) = list.split_at(list.partition_point(|&index| journal.stops[index].ticket <= ticket));
    if let Some(&next) = unseen.first() {
        bounds[next].earliest = bounds[next].earliest.max(read.started_at);
    }
    let Some(&last) = seen.last() else { return head == Workload::get_initial_head(read.partition_index) };
    bounds[last].latest = bounds[last].latest.min(read.ended_at);
    head == Head(journal.stops[last].ticket, journal.stops[last].digest)
}
