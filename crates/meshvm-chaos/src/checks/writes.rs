//! Each write that a program executes is applied exactly once, or not at all if the program is reported aborted.

use std::collections::HashMap;

use super::journal::Journal;
use super::lost_updates::check_balances;
use super::{DataEvidence, Evidence, Promise, Verdict};
use crate::lines::Record;

pub(super) fn check_writes(
    evidence: &Evidence<'_>,
    DataEvidence { journal, replay }: &DataEvidence,
    records: &[Record],
) -> Verdict {
    let mut verdict = Verdict::new(Promise::WritesAppliedOnce);
    check_repeated_stops(journal, &mut verdict);
    for list in &journal.program_stops {
        if let Some((index, stop)) = journal.get_stops(list).enumerate().find(|(index, stop)| stop.stop_index > *index)
        {
            verdict.report(format!("stop {index} is missing before {stop}"));
        }
    }

    let aborted_programs: Vec<_> = evidence.results().filter(|(_, result)| result.line.aborted).collect();
    for &(program_index, _) in &aborted_programs {
        if let Some(stop) = journal.get_stops(&journal.program_stops[program_index]).next() {
            verdict.report(format!("{stop} is applied, but its program is reported aborted"));
        }
    }

    let mut expected_values: HashMap<_, _> =
        replay.records.iter().map(|record| ((&record.partition, &record.key), &record.value)).collect();
    for Record { partition, key, value } in records {
        match expected_values.remove(&(partition, key)) {
            Some(expected) if expected == value => {}
            Some(expected) => verdict.report(format!("{partition:?} {key:?} is {value}, expected {expected}")),
            None => verdict.report(format!("{partition:?} {key:?} is unexpected or exported twice, with {value}")),
        }
    }
    for ((partition, key), expected) in expected_values {
        verdict.report(format!("{partition:?} {key:?} is missing, expected {expected}"));
    }
    let deposit_count = check_balances(records, &mut verdict);
    verdict.evidence = format!(
        "{} stops, {} exported records, {} aborted programs, {deposit_count} updates from an earlier read",
        journal.stops.len(),
        records.len(),
        aborted_programs.len()
    );
    verdict
}

pub(super) fn check_repeated_stops(journal: &Journal, verdict: &mut Verdict) {
    for pair in journal.program_stops.iter().flat_map(|list| list.windows(2)) {
        let (first, second) = (&journal.stops[pair[0]], &journal.stops[pair[1]]);
        if first.stop_index == second.stop_index {
            verdict.report(format!("{second} is a second execution of {first}"));
        }
    }
}
