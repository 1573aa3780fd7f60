//! The committed stops, read from the journal entries that the programs stored.

use std::collections::VecDeque;
use std::fmt;

use serde::Deserialize;

use crate::history::Record;
use crate::workload::Workload;

pub(super) struct Stop {
    pub program_index: usize,
    pub stop_index: usize,
    pub partition_index: usize,
    pub ticket: u64,
    /// The digest that the stop read from the partition's head.
    pub previous_digest: u64,
    pub digest: u64,
}

impl fmt::Display for Stop {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { program_index, stop_index, partition_index, ticket, .. } = self;
        write!(formatter, "stop {stop_index} of program {program_index} (partition {partition_index}, ticket {ticket})")
    }
}

/// All lists hold indices into `stops`.
pub(super) struct Journal {
    pub stops: Vec<Stop>,
    /// Per partition, in ticket order.
    pub partition_stops: Vec<Vec<usize>>,
    /// Per program, in execution order.
    pub program_stops: Vec<Vec<usize>>,
    /// An order that agrees with that of every partition and program. It omits the stops on and behind a cycle.
    pub serial_order: Vec<usize>,
}

impl Journal {
    /// Skips malformed entries; the comparison with the replayed data reports them.
    pub(super) fn build(workload: &Workload, records: &[Record]) -> Self {
        let stops: Vec<_> = records.iter().filter_map(|record| parse_stop(workload, record)).collect();
        let mut partition_stops = vec![Vec::new(); workload.partition_count];
        let mut program_stops = vec![Vec::new(); workload.programs.len()];
        for (index, stop) in stops.iter().enumerate() {
            partition_stops[stop.partition_index].push(index);
            program_stops[stop.program_index].push(index);
        }
        partition_stops.iter_mut().for_each(|list| list.sort_by_key(|&index| stops[index].ticket));
        for list in &mut program_stops {
            list.sort_by_key(|&index| (stops[index].stop_index, stops[index].ticket));
        }
        let serial_order = sort_topologically(stops.len(), [&partition_stops, &program_stops]);
        Self { stops, partition_stops, program_stops, serial_order }
    }

    pub(super) fn get_stops<'a>(&'a self, list: &'a [usize]) -> impl Iterator<Item = &'a Stop> {
        list.iter().map(|&index| &self.stops[index])
    }
}

fn parse_stop(workload: &Workload, record: &Record) -> Option<Stop> {
    let (program_id, ticket) = record.key.strip_prefix("stop/")?.split_once('/')?;
    let (stop_index, previous_digest, digest) = Deserialize::deserialize(&record.value).ok()?;
    Some(Stop {
        program_index: program_id.parse().ok().filter(|&index| index < workload.programs.len())?,
        stop_index,
        partition_index: workload.parse_partition(&record.partition)?,
        ticket: ticket.parse().ok()?,
        previous_digest,
        digest,
    })
}

/// Kahn's algorithm for a graph in which each stop is on one list of each of two groupings.
fn sort_topologically(stop_count: usize, groupings: [&[Vec<usize>]; 2]) -> Vec<usize> {
    let mut successors = vec![[None; 2]; stop_count];
    let mut predecessor_counts = vec![0u8; stop_count];
    for (grouping_index, lists) in groupings.into_iter().enumerate() {
        for pair in lists.iter().flat_map(|list| list.windows(2)) {
            successors[pair[0]][grouping_index] = Some(pair[1]);
            predecessor_counts[pair[1]] += 1;
        }
    }
    let mut ready: VecDeque<_> = (0..stop_count).filter(|&index| predecessor_counts[index] == 0).collect();
    let mut order = Vec::with_capacity(stop_count);
    while let Some(index) = ready.pop_front() {
        order.push(index);
        for successor in successors[index].into_iter().flatten() {
            predecessor_counts[successor] -= 1;
            if predecessor_counts[successor] == 0 {
                ready.push_back(successor);
            }
        }
    }
    order
}
