//! No program overwrites a change that it has not read. The replay cannot check this, because it uses the same VM.

use std::collections::BTreeMap;

use super::Verdict;
use crate::lines::Record;

/// Each deposit has added 1 to the `balance` that an earlier stop read, and to the `deposit_count` that its own stop read.
/// Returns the number of deposits.
pub(super) fn check_balances(records: &[Record], verdict: &mut Verdict) -> u64 {
    let collect_values = |key: &str| -> BTreeMap<_, _> {
        records
            .iter()
            .filter(|record| record.key == key)
            .map(|record| (&record.partition, record.value.as_u64()))
            .collect()
    };
    let (balances, deposit_counts) = (collect_values("balance"), collect_values("deposit_count"));
    for (partition, deposit_count) in &deposit_counts {
        let balance = balances.get(partition).copied().flatten();
        if balance != *deposit_count {
            verdict.report(format!(
                "{partition:?} has lost an update: its balance is {balance:?} after {deposit_count:?} deposits"
            ));
        }
    }
    deposit_counts.into_values().flatten().sum()
}
