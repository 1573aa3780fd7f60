//! Programs increment the `counter` of a partition from the value that an earlier stop has read, and count each such
//! write in `increment_count`, which they read in the same stop. The replay cannot check this, because it uses the same VM.

use meshvm_document::{find_field, read_int};

use crate::Violation;
use crate::history::History;
use crate::violation::require;

pub(super) fn check_counters(history: &History) -> Result<(), Violation> {
    for (partition, records) in &history.final_records {
        let count = records.get("counter").and_then(|counter| read_int(find_field(counter, "count").ok()??).ok());
        let expected = records.get("increment_count").and_then(|count| read_int(count).ok());
        require!(count == expected, NoUpdateIsLost, "the counter of {partition} is {count:?}, expected {expected:?}");
    }
    Ok(())
}
