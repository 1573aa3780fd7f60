//! Each write that a program executes is applied exactly once.

use std::collections::HashMap;

use super::{DataEvidence, Promise, Verdict};
use crate::history::Record;

pub(super) fn check_writes(DataEvidence { journal, replay }: &DataEvidence, records: &[Record]) -> Verdict {
    let mut verdict = Verdict::new(Promise::WritesAppliedOnce);
    for list in &journal.program_stops {
        let mut stops = journal.get_stops(list).enumerate();
        match stops.find(|(expected_index, stop)| stop.stop_index != *expected_index) {
            Some((expected_index, stop)) if stop.stop_index < expected_index => {
                verdict.report(format!("{stop} is a second execution of that stop"));
            }
            Some((expected_index, stop)) => verdict.report(format!("stop {expected_index} is missing before {stop}")),
            None => {}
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
    verdict.evidence = format!("{} stops, {} exported records", journal.stops.len(), records.len());
    verdict
}
