//! Sorts transactions by their dependencies: write-read, read-write, write-write, program order and real time.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::fmt;
use std::ops::Bound;

use petgraph::algo::{kosaraju_scc, toposort};
use petgraph::graph::{DiGraph, NodeIndex};
use serde_json::Value;

use crate::Export;
use crate::transaction::{Transaction, format_log_key};
use crate::workload::{ACCOUNT_PREFIX, Operation};

/// A partition and a key.
type Address<'a> = (&'a str, &'a str);

/// A write that happens at most once, so any read of its record shows whether it came first.
#[derive(Clone, Copy)]
enum Event {
    Insert,
    Remove,
    Add(i64),
}

impl Event {
    fn is_visible_in(self, record: &Value) -> bool {
        match self {
            Self::Insert => !record.is_null(),
            Self::Remove => record.is_null(),
            Self::Add(bit) => record["bits"].as_i64().is_some_and(|bits| bits & bit != 0),
        }
    }
}

/// The committed writes, by transaction index.
#[derive(Default)]
struct Writes<'a> {
    events: BTreeMap<Address<'a>, Vec<(usize, Event)>>,
    /// By account and version: who has written that version.
    versions: HashMap<(Address<'a>, i64), Vec<usize>>,
}

fn get_version(account: &Value) -> i64 {
    account["version"].as_i64().unwrap_or_default()
}

impl<'a> Writes<'a> {
    fn collect(transactions: &'a [Transaction<'a>]) -> Self {
        let mut writes = Self::default();
        for (index, transaction) in transactions.iter().enumerate().filter(|(_, transaction)| transaction.commits) {
            for (partition, operation, output) in transaction.iter_steps() {
                let (key, event) = match operation {
                    Operation::Insert { key } => (key, Event::Insert),
                    Operation::Remove { key } if !output.is_null() => (key, Event::Remove),
                    Operation::Add { key, amount } => (key, Event::Add(*amount)),
                    Operation::Change { key, .. } => {
                        writes.versions.entry(((partition, key), get_version(output) + 1)).or_default().push(index);
                        continue;
                    }
                    _ => continue,
                };
                writes.events.entry((partition, key)).or_default().push((index, event));
            }
        }
        writes
    }

    /// Returns the records that `operation` has read, including the absent ones that an event concerns.
    fn list_reads(&self, partition: &'a str, operation: &'a Operation, output: &'a Value) -> Vec<(&'a str, &'a Value)> {
        match operation {
            Operation::Read { key } | Operation::Change { key, .. } | Operation::Remove { key } => vec![(key, output)],
            Operation::Scan { prefix, start_after, limit } => {
                let pairs = output.as_array().into_iter().flatten();
                let mut records: Vec<_> = pairs.map(|pair| (pair[0].as_str().unwrap_or_default(), &pair[1])).collect();
                let last = records.last().map(|&(key, _)| key).filter(|_| Some(records.len()) == *limit);
                let later_events = self.events.range((Bound::Included((partition, prefix.as_str())), Bound::Unbounded));
                let addresses = later_events.map(|(&address, _)| address);
                let keys = addresses.take_while(|&(other, key)| other == partition && key.starts_with(prefix));
                let is_in_range = |key| Some(key) > start_after.as_deref() && last.is_none_or(|last| key <= last);
                records.extend(keys.filter(|&(_, key)| is_in_range(key)).map(|(_, key)| (key, &Value::Null)));
                records
            }
            _ => Vec::new(),
        }
    }

    /// Adds (earlier, later) pairs. Only the first read of a record counts: later ones can show own writes.
    fn find_dependencies(&self, reader: usize, transaction: &'a Transaction<'a>, edges: &mut Vec<(usize, usize)>) {
        let mut seen = HashSet::new();
        for (partition, operation, output) in transaction.iter_steps() {
            for (key, record) in self.list_reads(partition, operation, output) {
                let address = (partition, key);
                if !seen.insert(address) {
                    continue;
                }
                if key.starts_with(ACCOUNT_PREFIX) {
                    let get_writers = |version| self.versions.get(&(address, version)).into_iter().flatten();
                    edges.extend(get_writers(get_version(record)).map(|&writer| (writer, reader)));
                    edges.extend(get_writers(get_version(record) + 1).map(|&writer| (reader, writer)));
                }
                for &(writer, event) in self.events.get(&address).into_iter().flatten() {
                    edges.push(if event.is_visible_in(record) { (writer, reader) } else { (reader, writer) });
                }
            }
        }
    }
}

#[derive(Clone, Copy)]
pub(crate) enum Step<'a> {
    Transaction(&'a Transaction<'a>),
    Export(&'a Export),
}

impl fmt::Display for Step<'_> {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Transaction(transaction) => transaction.fmt(formatter),
            Self::Export(export) => write!(formatter, "the export at {:?}", export.sent_time),
        }
    }
}

/// Places the export after the transactions whose first log record it has, and before the other writers.
fn place_export(node: usize, export: &Export, transactions: &[Transaction<'_>], edges: &mut Vec<(usize, usize)>) {
    for (index, Transaction { program, first_index, stops, commits }) in transactions.iter().enumerate() {
        if *commits && !program.input.is_read_only {
            let address = (stops[0].0.partition.clone(), format_log_key(program.input.index, *first_index));
            edges.push(if export.records.contains_key(&address) { (index, node) } else { (node, index) });
        }
    }
}

/// Adds one node per request and response, in a chain, so that real time takes a linear number of edges.
fn add_real_time(steps: &[Step<'_>], edges: &mut Vec<(usize, usize)>) {
    let mut moments = Vec::new();
    for (index, step) in steps.iter().enumerate() {
        let (sent_time, received_time) = match step {
            Step::Transaction(Transaction { program, first_index, .. }) => {
                edges.extend((*first_index > 0).then(|| (index - 1, index)));
                (program.sent_time, program.ending.as_ref().map(|ending| ending.received_time))
            }
            Step::Export(export) => (export.sent_time, Some(export.received_time)),
        };
        moments.push((sent_time, false, index));
        moments.extend(received_time.map(|time| (time, true, index)));
    }
    moments.sort();
    for (node, (_, is_result, index)) in (steps.len()..).zip(moments) {
        edges.extend([(node, node + 1), if is_result { (index, node) } else { (node, index) }]);
    }
}

pub(crate) fn sort_steps<'a>(
    transactions: &'a [Transaction<'a>],
    exports: &'a [Export],
) -> Result<Vec<Step<'a>>, String> {
    let steps: Vec<_> = transactions.iter().map(Step::Transaction).chain(exports.iter().map(Step::Export)).collect();
    let (writes, mut edges) = (Writes::collect(transactions), Vec::new());
    for (index, step) in steps.iter().enumerate() {
        match step {
            Step::Transaction(transaction) => writes.find_dependencies(index, transaction, &mut edges),
            Step::Export(export) => place_export(index, export, transactions, &mut edges),
        }
    }
    add_real_time(&steps, &mut edges);
    let graph: DiGraph<(), (), usize> = DiGraph::from_edges(edges.into_iter().filter(|(from, to)| from != to));
    let select = |nodes: Vec<NodeIndex<usize>>| nodes.into_iter().filter_map(|node| steps.get(node.index()).copied());
    toposort(&graph, None).map(|nodes| select(nodes).collect()).map_err(|_| {
        let cycle = kosaraju_scc(&graph).into_iter().filter(|nodes| nodes.len() > 1).min_by_key(Vec::len);
        let mut cycle = cycle.unwrap_or_default();
        // Exports have the highest indexes, and must not be cut off.
        cycle.sort_by_key(|&node| std::cmp::Reverse(node));
        let names: Vec<_> = select(cycle).take(10).map(|step| step.to_string()).collect();
        format!("no serial order exists, because the dependencies form a cycle among {}", names.join(", "))
    })
}
