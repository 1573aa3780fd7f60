//! Real-time order: what began after a write was known to be committed sees that write.

use std::time::Duration;

use super::trail::{Trails, count_tickets};
use crate::Violation;
use crate::history::History;
use crate::violation::{require, violation};

/// A read or a stop on one partition, within the times that its client can attest.
#[derive(Debug)]
struct Operation<'a> {
    /// `None` for a read.
    #[expect(dead_code, reason = "it identifies the operation in a violation")]
    program_id: Option<&'a str>,
    start_time: Duration,
    end_time: Duration,
    tickets_before: usize,
    tickets_after: usize,
}

pub(super) fn check_freshness(history: &History, trails: &Trails<'_>) -> Result<(), Violation> {
    for (&partition, trail) in trails {
        let mut operations = Vec::new();
        for read in history.reads.iter().filter(|read| read.partition == partition) {
            let count = count_tickets(partition, &read.records)?;
            let (start_time, end_time) = (read.sent_time, read.received_time);
            operations.push(Operation {
                program_id: None,
                start_time,
                end_time,
                tickets_before: count,
                tickets_after: count,
            });
        }
        for (index, stop) in trail.iter().enumerate() {
            let program = history.programs.get(stop.program_id);
            let program = program.ok_or_else(|| violation!(WritesApplyOnce, "{stop:?} ran without a launch"))?;
            operations.push(Operation {
                program_id: Some(stop.program_id),
                start_time: program.first_sent_time,
                end_time: program.results.first().map_or(Duration::MAX, |result| result.time),
                tickets_before: index,
                tickets_after: index + 1,
            });
        }
        for later in &operations {
            let overlooked = operations
                .iter()
                .find(|earlier| earlier.end_time < later.start_time && earlier.tickets_after > later.tickets_before);
            require!(overlooked.is_none(), ReadsAreFresh, "on {partition}, {later:?} did not see {overlooked:?}");
        }
    }
    Ok(())
}
