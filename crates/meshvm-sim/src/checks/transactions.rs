//! Passes the history of the transaction workload to its checker.

use meshvm_protocol::Status;
use meshvm_serializability::{Export, IMPORTED_KEY, Program, ProgramEnding};

use crate::history::{ExportHistory, History, ReceivedResult};
use crate::violation::{require, violation};
use crate::workload::decode_document;
use crate::{JobPlan, Scenario, Violation};

fn check_attempts(job: &JobPlan, id: &str, result: &ReceivedResult, history: &History) -> Result<(), Violation> {
    let outcome = &result.outcome;
    let attempt_count_max = job.max_attempts.map_or(u32::MAX, Into::into);
    let is_plausible = outcome.attempts.is_none_or(|attempts| {
        let gas_max = outcome.usage.gas_used + u64::from(attempts.attempt_count - 1) * job.budget.gas;
        (outcome.usage.gas_used..=gas_max).contains(&attempts.total_gas_used)
            && attempts.attempt_count <= attempt_count_max
            && (outcome.status != Status::Conflict || attempts.attempt_count == attempt_count_max)
    });
    require!(is_plausible && outcome.attempts.is_some() == job.is_atomic(), BudgetsHold, "{id} reported {outcome:?}");
    let may_be_cancelled = history.cancelled_jobs.contains(&job.name);
    require!(outcome.status != Status::Cancelled || may_be_cancelled, OneCorrectResult, "no client cancelled {id}");
    Ok(())
}

/// An export has the imports that were acknowledged before it began, and none that was sent after its cut.
fn check_exported_imports(scenario: &Scenario, history: &History) -> Result<(), Violation> {
    let (partition, periods) = (scenario.transactions.format_partition(0), &history.import_periods);
    for ExportHistory { sent_time, opened_time, records, .. } in &history.exports {
        let record = records.iter().find(|record| record.partition == partition && record.key == IMPORTED_KEY);
        let batch_index = record.and_then(|record| decode_document(&record.value).as_u64());
        let count = batch_index.map_or(0, |index| index as usize + 1);
        let expected = periods.partition_point(|period| period.end < *sent_time)
            ..=periods.partition_point(|period| period.start <= *opened_time);
        require!(
            expected.contains(&count),
            ReadsAreFresh,
            "the export at {sent_time:?} has {count} import batches, expected {expected:?}"
        );
    }
    Ok(())
}

pub(super) fn check_transactions(scenario: &Scenario, history: &History) -> Result<(), Violation> {
    check_exported_imports(scenario, history)?;
    let mut programs = Vec::new();
    for job in &scenario.jobs {
        for input in job.list_programs() {
            let Some((transaction, program)) = input.transaction.as_ref().zip(history.programs.get(&input.id)) else {
                continue;
            };
            program.results.iter().try_for_each(|result| check_attempts(job, &input.id, result, history))?;
            let ending = program.results.first().map(|ReceivedResult { time, outcome, .. }| ProgramEnding {
                received_time: *time,
                status: outcome.status,
                is_aborted: outcome.is_aborted(),
                value: outcome.value.as_deref().map(decode_document).unwrap_or_default(),
                error_message: outcome.error.as_ref().map(|error| error.message.clone()),
            });
            let (is_atomic, sent_time) = (job.is_atomic(), program.first_sent_time);
            programs.push(Program { input: transaction, is_atomic, sent_time, ending });
        }
    }
    let workload = &scenario.transactions;
    let mut final_records = meshvm_serializability::Records::new();
    for partition in (0..workload.partition_count).map(|index| workload.format_partition(index)) {
        for (key, value) in history.final_records.get(&partition).into_iter().flatten() {
            final_records.insert((partition.clone(), key.clone()), decode_document(value));
        }
    }
    let exports = history.exports.iter().map(|export| {
        let records = export.records.iter().filter(|record| record.partition.starts_with(&workload.partition_prefix));
        let records =
            records.map(|record| ((record.partition.clone(), record.key.clone()), decode_document(&record.value)));
        Export { sent_time: export.sent_time, received_time: export.received_time, records: records.collect() }
    });
    let exports = &Vec::from_iter(exports);
    let history = meshvm_serializability::History { programs, reads: &history.log_reads, exports, final_records };
    let result = meshvm_serializability::check_history(workload, &history);
    result.map(drop).map_err(|description| violation!(TransactionsAreSerializable, "{description}"))
}
