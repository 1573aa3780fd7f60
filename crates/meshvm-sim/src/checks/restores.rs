//! Checks a cluster into which a backup was restored, and on which the commands of its jobs were repeated.

use std::collections::BTreeMap;
use std::time::Duration;

use super::trail::read_final_trails;
use crate::history::{History, ProgramHistory, ReceivedResult};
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
    super::backups::check_backups_after_restore(scenario, history)?;
    let mut programs = BTreeMap::new();
    for job in &scenario.jobs {
        programs.extend(job.list_programs().map(|program| (program.id.clone(), ProgramHistory::default())));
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
            let result =
                outcome.map(|outcome| ReceivedResult { time: Duration::MAX, index: 0, outcome: outcome.clone() });
            programs.insert(id.clone(), ProgramHistory { results: result.into_iter().collect(), ..Default::default() });
        }
    }
    // Each program has its result, its gas and its writes as if one cluster had run it without interruption.
    let (final_records, cancelled_jobs) = (history.final_records.clone(), source.cancelled_jobs.clone());
    let history = History { programs, final_records, cancelled_jobs, ..History::default() };
    super::check_budgets(scenario, &history)?;
    super::transactions::check_transactions(scenario, &history)?;
    super::lost_updates::check_counters(&history)?;
    super::replay::check_against_replay(scenario, &history, &read_final_trails(&history)?)
}
