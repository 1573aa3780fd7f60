//! A job of random trees of `map_parallel` (`trees.py`), and its checker.
//!
//! The checker computes each value, hop count and write count from the tree alone, and takes the gas and the errors of
//! exhausted budgets from a dry run. Further programs increment one counter across a fork, and must lose no update.

use std::collections::BTreeMap;

use rand::Rng;
use serde::Serialize;
use serde_json::{Value, json};

use crate::undo::RecordName;

pub const SOURCE: &str = include_str!("trees.py");
const PARTITION_COUNT: u32 = 5;
const DEPTH_MAX: u32 = 3;
const CHILD_COUNT_MAX: usize = 3;
/// Only the root makes such a call, and its children make none.
const WIDE_CHILD_COUNT: usize = 24;
const INCREMENT_COUNT: usize = 6;
/// Large enough to stay at the home.
const LARGE_PADDING_BYTES: usize = 70_000;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
enum Ending {
    Return,
    Raise,
    Loop,
}

#[derive(Clone, Debug, Serialize)]
struct Node {
    /// As traces and changes name the program.
    id: String,
    partition: String,
    starts_with_hop: bool,
    calls: Vec<Vec<Node>>,
    returns_exceptions: bool,
    idle_hop_count: u32,
    spin_count: u32,
    ending: Ending,
    padding: String,
}

/// What a node and its descendants do, unless one of them loops.
#[derive(Default)]
struct Expectation {
    value: Value,
    hop_count: u32,
    keys: Vec<String>,
    output: String,
}

#[derive(Clone, Debug, Serialize)]
pub struct TreeJob {
    /// The job's id, and the beginning of its partitions and of its programs' ids.
    pub name: String,
    /// Enough for every node that does not loop.
    pub gas_budget: u64,
    roots: Vec<Node>,
}

fn generate_node(id: String, depth: u32, (name, spin_count): (&str, u32), random: &mut impl Rng) -> Node {
    let call_count =
        if depth == 0 || (depth < DEPTH_MAX && random.random_bool(0.3)) { random.random_range(1..=2) } else { 0 };
    let generate_call = |call_index| {
        let (child_count, depth) = match depth == 0 && random.random_bool(0.1) {
            true => (WIDE_CHILD_COUNT, DEPTH_MAX),
            false => (random.random_range(0..=CHILD_COUNT_MAX), depth + 1),
        };
        let ids = (0..child_count).map(|index| format!("{id}/{call_index}.{index}"));
        ids.map(|id| generate_node(id, depth, (name, spin_count), random)).collect()
    };
    let calls = (0..call_count).map(generate_call).collect();
    let padding_bytes = if random.random_bool(if depth == 0 { 0.2 } else { 0.02 }) { LARGE_PADDING_BYTES } else { 4 };
    Node {
        id,
        partition: format!("{name}/{}", random.random_range(0..PARTITION_COUNT)),
        starts_with_hop: random.random(),
        calls,
        returns_exceptions: random.random_bool(0.7),
        idle_hop_count: [0, 0, 1, 8][random.random_range(0..4)],
        spin_count: if random.random_bool(0.05) { spin_count } else { 0 },
        ending: match random.random_range(0..100) {
            0 => Ending::Loop,
            1..10 => Ending::Raise,
            _ => Ending::Return,
        },
        padding: (0..padding_bytes).map(|index| char::from(b'a' + (index % 23) as u8)).collect(),
    }
}

impl Node {
    fn list_nodes(&self) -> Vec<&Self> {
        [self].into_iter().chain(self.calls.iter().flatten().flat_map(Self::list_nodes)).collect()
    }

    fn compute_expectation(&self) -> Expectation {
        let (id, mut values) = (&self.id, Vec::new());
        let mut expected = Expectation { hop_count: self.idle_hop_count + 1, ..Expectation::default() };
        if self.starts_with_hop {
            expected.hop_count += 1;
            expected.keys.push(format!("{id} start"));
        }
        for (call_index, children) in self.calls.iter().enumerate() {
            let (mut results, mut first_error, mut longest_hop_count) = (Vec::new(), None, 0);
            for (index, child) in children.iter().enumerate() {
                let Expectation { mut value, hop_count, keys, output } = child.compute_expectation();
                if child.ending == Ending::Raise {
                    value = json!(format!("{index} ValueError {}", child.id));
                    first_error.get_or_insert_with(|| vec![value.clone()]);
                }
                results.push(value);
                longest_hop_count = longest_hop_count.max(hop_count);
                expected.keys.extend(keys);
                expected.output += &output;
            }
            expected.hop_count += 1 + longest_hop_count;
            values.push(json!(first_error.filter(|_| !self.returns_exceptions).unwrap_or(results)));
            expected.keys.extend(self.starts_with_hop.then(|| format!("{id} join {call_index}")));
            if self.starts_with_hop && !children.is_empty() {
                expected.hop_count += 2;
                values.push(json!({"count": 1}));
            }
        }
        expected.keys.push(format!("{id} end"));
        expected.output += &format!("{id}\n");
        if self.ending == Ending::Return {
            expected.value = json!([self.padding[self.padding.len() - 3..], values]);
        }
        expected
    }
}

impl TreeJob {
    /// Some stops loop `spin_count` times.
    pub fn generate(name: &str, root_count: usize, spin_count: u32, random: &mut impl Rng) -> Self {
        let roots =
            (0..root_count).map(|index| generate_node(format!("{name}-{index}"), 0, (name, spin_count), random));
        let gas_budget = CHILD_COUNT_MAX.pow(DEPTH_MAX) as u64 * (100_000 + 4 * u64::from(spin_count));
        Self { name: name.to_owned(), gas_budget, roots: roots.collect() }
    }

    /// Yields the id and the input of each program.
    pub fn iter_inputs(&self) -> impl Iterator<Item = (String, Value)> {
        let increments = (0..INCREMENT_COUNT).map(|index| {
            let input = json!({"partition": format!("{}/counter", self.name), "is_read_by_child": index % 2 == 0});
            (format!("{}-increment{index}", self.name), input)
        });
        self.roots.iter().map(|root| (root.id.clone(), json!(root))).chain(increments)
    }

    /// Returns the id of each node, with those of its children.
    pub fn list_nodes(&self) -> Vec<(&str, Vec<&str>)> {
        let nodes = self.roots.iter().flat_map(Node::list_nodes);
        nodes.map(|node| (&node.id[..], node.calls.iter().flatten().map(|child| &child.id[..]).collect())).collect()
    }

    /// Checks the lines of a run, and the records that it has left. `predictions` are the lines of a dry run before it.
    pub fn check_outcome(
        &self,
        may_be_cancelled: bool,
        predictions: &[Value],
        results: &[Value],
        records: &BTreeMap<RecordName, Value>,
    ) -> Result<(), String> {
        check_records(records)?;
        let find_line =
            |lines: &'_ [Value], id: &str| match Vec::from_iter(lines.iter().filter(|line| line["id"] == id))[..] {
                [line] => Ok(line.clone()),
                ref lines => Err(format!("{id} has the lines {lines:?}")),
            };
        if results.len() != self.iter_inputs().count() {
            return Err(format!("{} has the results {results:?}", self.name));
        }
        for root in &self.roots {
            let (id, result, prediction) = (&root.id, find_line(results, &root.id)?, find_line(predictions, &root.id)?);
            let is_own = |key: &&String| key.strip_prefix(id).is_some_and(|rest| rest.starts_with([' ', '/']));
            let mut keys = Vec::from_iter(records.keys().map(|name| &name.key).filter(is_own).cloned());
            if result["write_count"] != keys.len() {
                return Err(format!("{id} has written {keys:?}, and reports {result}"));
            }
            if may_be_cancelled && result["status"] == "cancelled" {
                continue;
            }
            let fields = ["status", "value", "error", "gas_used", "hop_count", "write_count", "output"];
            if let Some(field) = fields.into_iter().find(|field| result[field] != prediction[field]) {
                return Err(format!(
                    "the {field} of {id} is {}, and {} in a dry run",
                    result[field], prediction[field]
                ));
            }
            let has_loop = root.list_nodes().iter().any(|node| node.ending == Ending::Loop);
            let mut expected = root.compute_expectation();
            [&mut keys, &mut expected.keys].into_iter().for_each(|keys| keys.sort());
            let is_correct = if has_loop {
                result["status"] == "gas_exhausted" && result["gas_used"].as_u64() <= Some(self.gas_budget)
            } else {
                result["status"] == if root.ending == Ending::Raise { "failed" } else { "completed" }
                    && [&result["value"], &result["hop_count"], &result["output"]]
                        == [&expected.value, &json!(expected.hop_count), &json!(expected.output)]
                    && keys == expected.keys
            };
            if !is_correct {
                let Expectation { value, hop_count, keys: expected_keys, .. } = expected;
                return Err(format!(
                    "{result} has written {keys:?}; expected {value}, {hop_count} hops, {expected_keys:?}"
                ));
            }
        }
        Ok(())
    }
}

/// Checks what holds for the records of one job at any time: no stop has run twice, and no increment is lost.
pub fn check_records(records: &BTreeMap<RecordName, Value>) -> Result<(), String> {
    let find_value = |key: &str| records.iter().find_map(|(name, value)| (name.key == key).then_some(value));
    let (count, expected) = (find_value("counter").map(|counter| &counter["count"]), find_value("increment_count"));
    if count != expected {
        return Err(format!("the counter is {count:?} after {expected:?} increments"));
    }
    let repeated = records.iter().find(|(name, value)| name.key.contains(' ') && **value != json!({"count": 1}));
    repeated.map_or(Ok(()), |(name, value)| Err(format!("{name:?} is {value}")))
}

/// Checks that the lines of `job changes` name the program of each of `records`.
pub fn check_changes(changes: &[Value], records: &BTreeMap<RecordName, Value>) -> Result<(), String> {
    let describe_change = |change: &Value| {
        let key = change["key"].as_str().filter(|key| key.contains(' '))?;
        let root_id = change["id"].as_str()?;
        let id = change["child"].as_str().unwrap_or(root_id);
        Some((key.to_owned(), id.split('/').next() == Some(root_id) && key.split(' ').next() == Some(id)))
    };
    let mut listed = Vec::from_iter(changes.iter().filter_map(describe_change));
    let mut expected =
        Vec::from_iter(records.keys().filter(|name| name.key.contains(' ')).map(|name| (name.key.clone(), true)));
    [&mut listed, &mut expected].into_iter().for_each(|keys| keys.sort());
    if listed == expected { Ok(()) } else { Err(format!("the changes are {changes:?}, expected {expected:?}")) }
}
