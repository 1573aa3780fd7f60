//! Real-time order: what began after a write was known to be committed sees that write.

use std::collections::BTreeMap;
use std::time::Duration;

use super::order::Programs;
use super::trail::count_tickets;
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

pub(super) fn check_freshness(history: &History, programs: &Programs<'_>) -> Result<(), Violation> {
    let mut partitions = BTreeMap::<&str, Vec<_>>::new();
    for read in &history.reads {
        let count = count_tickets(&read.partition, &read.records)?;
        partitions.entry(&read.partition).or_default().push(Operation {
            program_id: None,
            start_time: read.sent_time,
            end_time: read.received_time,
            tickets_before: count,
            tickets_after: count,
        });
    }
    for (&id, stops) in programs {
        let program =
            history.programs.get(id).ok_or_else(|| violation!(WritesApplyOnce, "{id} ran without a launch"))?;
        for stop in stops.values() {
            partitions.entry(&stop.partition).or_default().push(Operation {
                program_id: Some(id),
                start_time: program.first_sent_time,
                end_time: program.results.first().map_or(Duration::MAX, |result| result.time),
                tickets_before: stop.ticket_count,
                tickets_after: stop.ticket_count + usize::from(stop.has_writes),
            });
        }
    }
    for (partition, operations) in &partitions {
        for later in operations {
            let overlooked = operations
                .iter()
                .find(|earlier| earlier.end_time < later.start_time && earlier.tickets_after > later.tickets_before);
            require!(overlooked.is_none(), ReadsAreFresh, "on {partition}, {later:?} did not see {overlooked:?}");
        }
    }
    Ok(())
}
