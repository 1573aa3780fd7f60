//! Sorts transactions by their dependencies: write-read, read-write, write-write, program order and real time.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::ops::Bound;

use petgraph::algo::{kosaraju_scc, toposort};
use petgraph::graph::{DiGraph, NodeIndex};
use serde_json::Value;

use crate::transaction::Transaction;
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

/// Adds one node per launch and result, in a chain, so that real time takes a linear number of edges.
fn add_real_time(transactions: &[Transaction<'_>], edges: &mut Vec<(usize, usize)>) {
    let mut moments = Vec::new();
    for (index, Transaction { program, first_index, .. }) in transactions.iter().enumerate() {
        moments.push((program.sent_time, false, index));
        moments.extend(program.ending.as_ref().map(|ending| (ending.received_time, true, index)));
        edges.extend((*first_index > 0).then(|| (index - 1, index)));
    }
    moments.sort();
    for (node, (_, is_result, index)) in (transactions.len()..).zip(moments) {
        edges.extend([(node, node + 1), if is_result { (index, node) } else { (node, index) }]);
    }
}

pub(crate) fn sort_transactions<'a>(transactions: &'a [Transaction<'a>]) -> Result<Vec<&'a Transaction<'a>>, String> {
    let (writes, mut edges) = (Writes::collect(transactions), Vec::new());
    for (index, transaction) in transactions.iter().enumerate() {
        writes.find_dependencies(index, transaction, &mut edges);
    }
    add_real_time(transactions, &mut edges);
    let graph: DiGraph<(), (), usize> = DiGraph::from_edges(edges.into_iter().filter(|(from, to)| from != to));
    let select = |nodes: Vec<NodeIndex<usize>>| nodes.into_iter().filter_map(|node| transactions.get(node.index()));
    toposort(&graph, None).map(|nodes| select(nodes).collect()).map_err(|_| {
        let cycle = kosaraju_scc(&graph).into_iter().filter(|nodes| nodes.len() > 1).min_by_key(Vec::len);
        let names: Vec<_> = select(cycle.unwrap_or_default()).take(10).map(ToString::to_string).collect();
        format!("no serial order exists, because the dependencies form a cycle among {}", names.join(", "))
    })
}
