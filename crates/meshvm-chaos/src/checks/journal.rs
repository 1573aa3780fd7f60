//! The committed stops, read from the journal entries that the programs stored.

use std::collections::VecDeque;
use std::fmt;

use serde::Deserialize;

use crate::lines::Record;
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
    /// An order that agrees with that of every partition and program, and in which the stops of an atomic
    /// program are adjacent. It omits the stops on and behind a cycle.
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
        let mut journal = Self { stops, partition_stops, program_stops, serial_order: Vec::new() };
        journal.serial_order = journal.sort_topologically(workload);
        journal
    }

    /// Kahn's algorithm. All stops of an atomic program form one vertex, which its first stop names.
    fn sort_topologically(&self, workload: &Workload) -> Vec<usize> {
        let get_transaction = |index: usize| {
            let program_index = self.stops[index].program_index;
            workload.get_job(program_index).is_atomic().then(|| &self.program_stops[program_index])
        };
        let get_vertex = |index| get_transaction(index).map_or(index, |stops| stops[0]);
        let mut successors = vec![Vec::new(); self.stops.len()];
        let mut predecessor_counts = vec![0u32; self.stops.len()];
        for pair in self.partition_stops.iter().chain(&self.program_stops).flat_map(|list| list.windows(2)) {
            let (source, target) = (get_vertex(pair[0]), get_vertex(pair[1]));
            if source != target {
                successors[source].push(target);
                predecessor_counts[target] += 1;
            }
        }
        let is_ready = |&index: &usize| get_vertex(index) == index && predecessor_counts[index] == 0;
        let mut ready: VecDeque<_> = (0..self.stops.len()).filter(is_ready).collect();
        let mut order = Vec::with_capacity(self.stops.len());
        while let Some(vertex) = ready.pop_front() {
            order.extend(get_transaction(vertex).map_or(&[vertex][..], Vec::as_slice));
            for &successor in &successors[vertex] {
                predecessor_counts[successor] -= 1;
                if predecessor_counts[successor] == 0 {
                    ready.push_back(successor);
                }
            }
        }
        order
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
