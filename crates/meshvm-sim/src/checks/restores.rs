//! Checks a cluster into which a backup was restored, and on which the commands of its jobs were repeated.

use std::collections::BTreeMap;

use meshvm_protocol::Status;

use super::trail::read_final_trails;
use crate::history::History;
use crate::violation::require;
use crate::workload::TRAIL_PREFIX;
use crate::{Scenario, Violation};

/// `source` is the history of the cluster that has written the backup.
pub(crate) fn check_restore(scenario: &Scenario, source: &History, history: &History) -> Result<(), Violation> {
    super::check_no_duplicates(scenario, history)?;
    let Some(backup) = source.backup.as_ref().filter(|_| history.is_restore_complete) else { return Ok(()) };
    for read in source.reads.iter().filter(|read| read.received_time < backup.sent_time) {
        for (key, expected) in read.records.iter().filter(|(key, _)| key.starts_with(TRAIL_PREFIX)) {
            let value = history.final_records.get(&read.partition).and_then(|records| records.get(key));
            require!(
                value == Some(expected),
                WritesApplyOnce,
                "{} has {key} = {value:?} after a restore",
                read.partition
            );
        }
    }
    let mut stop_counts = BTreeMap::<_, usize>::new();
    for stop in read_final_trails(history)?.into_values().flatten() {
        *stop_counts.entry(stop.program_id).or_default() += 1;
    }
    for job in &scenario.jobs {
        let Some(results) = history.repeated_results.get(&job.name) else { continue };
        let outcomes = BTreeMap::from_iter(results.iter().map(|result| (&result.program_id, &result.outcome)));
        let result_count = results.len();
        require!(
            result_count == job.list_programs().count(),
            OneCorrectResult,
            "{} has {result_count} results",
            job.name
        );
        for program in job.list_programs() {
            let (id, outcome) = (&program.id, outcomes.get(&program.id).copied());
            let earlier = source.programs.get(id).and_then(|program| program.results.first());
            let earlier = earlier.filter(|result| result.time < backup.sent_time).map(|result| &result.outcome);
            let is_kept = outcome.is_some() && (earlier.is_none() || earlier == outcome);
            require!(is_kept, OneCorrectResult, "{id} has {outcome:?} after a restore, and had {earlier:?}");
            let stop_count = stop_counts.get(id.as_str()).copied().unwrap_or(0);
            let expected = (1..=program.stop_count).filter(|hop| !program.read_only_hops.contains(hop)).count();
            let is_complete =
                stop_count == expected || outcome.is_some_and(|outcome| outcome.status != Status::Completed);
            require!(
                is_complete,
                WritesApplyOnce,
                "{id} has completed with {stop_count} of {expected} stops after a restore"
            );
        }
    }
    Ok(())
}
