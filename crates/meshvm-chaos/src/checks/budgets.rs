//! No program exceeds its gas or hop budget, and one that runs out has an explicit exhaustion result.

use meshvm_vm::Status;

use super::journal::Journal;
use super::{Evidence, Promise, Verdict};
use crate::lines::Record;
use crate::workload::Ending;

pub(super) fn check_budgets(evidence: &Evidence<'_>, journal: &Journal, records: &[Record]) -> Verdict {
    let mut verdict = Verdict::new(Promise::BudgetsEnforced);
    for (program_index, result) in evidence.results() {
        let (line, program) = (&result.line, &evidence.workload.programs[program_index]);
        let budget = evidence.workload.get_job(program_index).budget;
        let committed_stop_count = journal.program_stops[program_index].len();
        let reported_limit = line.error.as_ref().and_then(|error| error.limit);
        let is_within_budget = line.usage.gas_used <= budget.gas
            && line.usage.hop_count <= budget.hops
            && committed_stop_count <= line.usage.hop_count as usize;
        let is_explicit = match line.status {
            Status::GasExhausted => reported_limit == Some(budget.gas),
            Status::HopsExhausted => reported_limit == Some(budget.hops.into()) && line.usage.hop_count == budget.hops,
            Status::Completed | Status::Failed => program.ending != Ending::Spin && program.stop_count <= budget.hops,
            Status::Cancelled => true,
            Status::Conflict | Status::Unknown | Status::Expired => false,
        };
        if !(is_within_budget && is_explicit) {
            verdict.report(format!("{program:?} with {budget:?} committed {committed_stop_count} stops: {line:?}"));
        }
    }
    for record in records.iter().filter(|record| record.key.starts_with("escaped/")) {
        verdict.report(format!("a finally block wrote {:?} after its gas had run out", record.key));
    }
    let count = |status| evidence.results().filter(|(_, result)| result.line.status == status).count();
    verdict.evidence =
        format!("{} programs out of gas, {} out of hops", count(Status::GasExhausted), count(Status::HopsExhausted));
    verdict
}
