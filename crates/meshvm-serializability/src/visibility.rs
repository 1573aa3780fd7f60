//! Clients' reads see only committed writes, and once anyone has seen an atomic program, they see all of it.

use std::collections::HashMap;
use std::time::Duration;

use crate::History;
use crate::transaction::{format_log_key, read_logs};

pub(crate) fn check_reads(history: &History<'_>) -> Result<(), String> {
    let mut first_seen: HashMap<&str, Duration> = HashMap::new();
    for read in history.reads {
        for key in &read.keys {
            let time = first_seen.entry(key).or_insert(Duration::MAX);
            *time = read.received_time.min(*time);
        }
    }
    // By partition: each committed log record, and the time from which it must be visible.
    let mut committed: HashMap<&str, Vec<(String, Duration)>> = HashMap::new();
    for program in &history.programs {
        let log_count = read_logs(program, &history.final_records).len();
        let keys: Vec<_> = (0..log_count).map(|index| format_log_key(program.input.index, index)).collect();
        let seen_times = keys.iter().filter_map(|key| first_seen.remove(key.as_str())).filter(|_| program.is_atomic);
        let result_time = program.ending.as_ref().map_or(Duration::MAX, |ending| ending.received_time);
        let time = seen_times.fold(result_time, Duration::min);
        for (stop, key) in program.input.stops.iter().zip(keys) {
            committed.entry(&stop.partition).or_default().push((key, time));
        }
    }
    if let Some(key) = first_seen.keys().min() {
        return Err(format!("a client has read {key}, which no committed transaction wrote"));
    }
    for read in history.reads {
        let mut due = committed.get(read.partition.as_str()).into_iter().flatten();
        if let Some((key, time)) =
            due.find(|(key, time)| *time < read.sent_time && read.keys.binary_search(key).is_err())
        {
            let (partition, sent_time) = (&read.partition, read.sent_time);
            return Err(format!(
                "a read of {partition} at {sent_time:?} lacks {key}, whose program was seen at {time:?}"
            ));
        }
    }
    Ok(())
}
