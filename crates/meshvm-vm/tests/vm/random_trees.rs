//! Random trees of `get`, `scan`, `put` and `delete`, beside a second writer: no parent or child overwrites a version that
//! it has not read. The children of a call run in a random order, and each write stores a new number.

use std::collections::{BTreeMap, BTreeSet};

use meshvm_vm::{Fork, Join, Outcome, State, Step, read_output, read_summary};
use rand::rngs::StdRng;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{Rng, SeedableRng};

use crate::support::{Runner, get_seed_count, parse_json};

/// Executes the operations of each stop, and prints whether each has conflicted.
const SOURCE: &str = "
from meshvm import ConflictError, delete, get, hop, map_parallel, put, scan
def main(stops):
    for operations, children in stops:
        hop('a')
        for name, key, number in operations:
            try:
                put(key, number) if name == 'put' else {'get': get, 'scan': scan, 'delete': delete}[name](key)
                print(end='+')
            except ConflictError:
                print(end='-')
        if children:
            map_parallel(main, children)
    hop('a')
";
const KEYS: [&str; 3] = ["a", "a/1", "b"];
const PREFIXES: [&str; 4] = ["", "a", "a/", "b"];

/// The name of the function, the key or the prefix, and the value of a `put`.
type Operation = (&'static str, &'static str, u64);
/// The value of a record, if it exists.
type Version = Option<u64>;

struct Stop {
    operations: Vec<Operation>,
    /// The stops of each child of the call that ends this stop.
    children: Vec<Vec<Stop>>,
}

fn draw_stops(rng: &mut StdRng, depth: usize, do_children_write: bool) -> Vec<Stop> {
    let names = &["get", "scan", "scan", "put", "delete"][..if depth == 0 || do_children_write { 5 } else { 3 }];
    let draw_stop = |rng: &mut StdRng| {
        let draw_operation = |rng: &mut StdRng| {
            let name = *names.choose(rng).unwrap();
            let keys = if name == "scan" { &PREFIXES[..] } else { &KEYS[..] };
            (name, *keys.choose(rng).unwrap(), rng.random_range(1..1 << 40))
        };
        let operations = (0..rng.random_range(0..3)).map(|_| draw_operation(rng)).collect();
        let child_count = if depth < 2 && rng.random_ratio(1, 3) { rng.random_range(1..4) } else { 0 };
        Stop { operations, children: (0..child_count).map(|_| draw_stops(rng, depth + 1, do_children_write)).collect() }
    };
    (0..if depth == 0 { 8 } else { rng.random_range(1..3) }).map(|_| draw_stop(rng)).collect()
}

fn format_stops(stops: &[Stop]) -> String {
    let format_stop = |Stop { operations, children }: &Stop| {
        let operations = operations.iter().map(|(name, key, number)| format!("[{name:?}, {key:?}, {number}]"));
        let children = children.iter().map(|stops| format_stops(stops));
        format!("[[{}], [{}]]", Vec::from_iter(operations).join(","), Vec::from_iter(children).join(","))
    };
    format!("[{}]", Vec::from_iter(stops.iter().map(format_stop)).join(","))
}

/// What a program knows about one record.
#[derive(Clone, Default, PartialEq)]
struct Knowledge {
    /// What its last read has returned, or the last reads of its children, unless it has replaced that itself.
    versions: BTreeSet<Version>,
    has_get: bool,
    /// Whether the read is not inherited from its parent.
    is_own: bool,
}

type Knowledges = BTreeMap<&'static str, Knowledge>;

fn merge_knowledges(parent: &mut Knowledges, children: &[Knowledges]) {
    for key in KEYS {
        let inherited = parent.remove(key);
        let entries = children.iter().map(|child| child.get(key));
        let own_entries: Vec<_> = entries.clone().flatten().filter(|knowledge| knowledge.is_own).collect();
        let merged = if own_entries.is_empty() {
            let mut changed =
                entries.filter(|entry| entry.map(|own| &own.versions) != inherited.as_ref().map(|own| &own.versions));
            match (changed.next(), changed.next()) {
                (None, _) => inherited,
                (Some(entry), None) => entry
                    .zip(inherited)
                    .map(|(own, inherited)| Knowledge { versions: own.versions.clone(), ..inherited }),
                // The writes of several children can add up to the stored version, so no conflict is required.
                _ => None,
            }
        } else {
            Some(Knowledge {
                versions: own_entries.iter().flat_map(|knowledge| &knowledge.versions).copied().collect(),
                has_get: own_entries.iter().any(|knowledge| knowledge.has_get),
                is_own: true,
            })
        };
        parent.extend(merged.map(|knowledge| (key, knowledge)));
    }
}

struct Simulation {
    runner: Runner,
    /// A second program, which writes one record.
    writer: Runner,
    rng: StdRng,
    has_writer: bool,
    records: BTreeMap<&'static str, u64>,
    /// The values that the tree has written.
    own_numbers: BTreeSet<u64>,
    conflict_count: usize,
    prevented_loss_count: usize,
}

impl Simulation {
    fn run_stop(&mut self) -> Step {
        if self.has_writer && self.rng.random_ratio(1, 4) {
            let (key, number) = (*KEYS.choose(&mut self.rng).unwrap(), self.rng.random_range(1..1 << 40));
            std::mem::swap(&mut self.writer.partitions, &mut self.runner.partitions);
            self.writer.run(&format!("[{key:?}, {number}]"));
            std::mem::swap(&mut self.writer.partitions, &mut self.runner.partitions);
            self.records.insert(key, number);
        }
        self.runner.machine.run(self.runner.partitions.entry("a".to_owned()).or_default(), u64::MAX)
    }

    fn resume_stop(&mut self, state: &State) -> Step {
        self.runner.machine.resume(&self.runner.module, self.runner.budget, state).unwrap();
        self.run_stop()
    }

    /// Runs the program with `stops`, which has been started.
    fn run_program(&mut self, stops: &[Stop], knowledges: &mut Knowledges) -> Result<Outcome, String> {
        let expect_state = |step| match step {
            Step::Hopped(state) => state,
            step => panic!("{step:?}"),
        };
        let mut state = expect_state(self.run_stop());
        for Stop { operations, children } in stops {
            state = expect_state(self.resume_stop(&state));
            let output = read_output(&state.image).unwrap();
            for (operation, mark) in operations.iter().zip(output[output.len() - operations.len()..].chars()) {
                self.check_operation(*operation, mark == '-', knowledges)?;
            }
            if read_summary(&state.image).unwrap().child_count.is_some() {
                let Fork { parent, child_start, items } = Fork::split(&state.image).unwrap();
                let (mut indexes, mut outcomes, mut child_knowledges) =
                    (Vec::from_iter(0..items.len()), BTreeMap::new(), Vec::new());
                indexes.shuffle(&mut self.rng);
                for index in indexes {
                    let mut inherited = knowledges.clone();
                    inherited.values_mut().for_each(|knowledge| knowledge.is_own = false);
                    self.runner.machine.start_child(&self.runner.module, &child_start, items[index].clone()).unwrap();
                    outcomes.insert(index, self.run_program(&children[index], &mut inherited)?);
                    child_knowledges.push(inherited);
                }
                merge_knowledges(knowledges, &child_knowledges);
                let mut join = Join::new(parent).unwrap();
                outcomes.into_values().for_each(|outcome| join.add_outcome(outcome));
                state = expect_state(self.resume_stop(&State { image: join.finish(), ..state }));
            }
        }
        match self.resume_stop(&state) {
            Step::Finished(outcome) if outcome.error.is_none() => Ok(outcome),
            step => panic!("{step:?}"),
        }
    }

    fn check_operation(
        &mut self,
        (name, key, number): Operation,
        has_conflicted: bool,
        knowledges: &mut Knowledges,
    ) -> Result<(), String> {
        if name == "get" || name == "scan" {
            for other in KEYS.into_iter().filter(|other| *other == key || (name == "scan" && other.starts_with(key))) {
                let knowledge = knowledges.entry(other).or_default();
                (knowledge.versions, knowledge.is_own) = ([self.records.get(other).copied()].into(), true);
                knowledge.has_get |= name == "get";
            }
            return Ok(());
        }
        let (stored, knowledge) = (self.records.get(key).copied(), knowledges.get_mut(key));
        let would_lose_update = knowledge.as_ref().is_some_and(|Knowledge { versions, has_get, .. }| match name {
            "put" => versions.iter().any(|version| *version != stored),
            _ if versions.is_empty() => false,
            _ => {
                *has_get
                    && stored.is_some_and(|number| !self.own_numbers.contains(&number))
                    && !versions.contains(&stored)
            }
        });
        if has_conflicted {
            self.conflict_count += 1;
            self.prevented_loss_count += usize::from(would_lose_update);
            return Ok(());
        } else if would_lose_update {
            return Err(format!("{name}({key:?}) has lost the version {stored:?}"));
        }
        let written = (name == "put").then_some(number);
        self.own_numbers.extend(written);
        self.records.remove(key);
        self.records.extend(written.map(|number| (key, number)));
        if let Some(knowledge) = knowledge {
            // An unchecked `delete` of a sibling's version can make the writes of the tree add up to the stored version.
            knowledge.versions = BTreeSet::from_iter(knowledge.versions.contains(&stored).then_some(written));
        }
        Ok(())
    }
}

/// Returns the number of conflicts, and of those that have prevented a lost update.
fn run_seeds(has_writer: bool, do_children_write: bool) -> (usize, usize) {
    let mut simulation = Simulation {
        runner: Runner::new(SOURCE),
        writer: crate::new_runner("hop('a'); put(*request)"),
        rng: StdRng::seed_from_u64(0),
        has_writer,
        records: BTreeMap::new(),
        own_numbers: BTreeSet::new(),
        conflict_count: 0,
        prevented_loss_count: 0,
    };
    for seed in 0..get_seed_count(1000) {
        simulation.rng = StdRng::seed_from_u64(seed);
        simulation.records.clear();
        simulation.runner.partitions.clear();
        let stops = draw_stops(&mut simulation.rng, 0, do_children_write);
        simulation.runner.start(&format_stops(&stops));
        if let Err(error) = simulation.run_program(&stops, &mut Knowledges::new()) {
            panic!("{error} in seed {seed}: {}", format_stops(&stops));
        }
        let encode = |(key, number): (&&str, &u64)| (key.to_string(), parse_json(&number.to_string()).into());
        assert_eq!(simulation.runner.partitions["a"], simulation.records.iter().map(encode).collect(), "seed {seed}");
    }
    (simulation.conflict_count, simulation.prevented_loss_count)
}

#[test]
fn tree_loses_no_update_of_another_program_or_of_a_sibling() {
    for (has_writer, do_children_write) in [(true, true), (true, false), (false, true)] {
        let (_, prevented_loss_count) = run_seeds(has_writer, do_children_write);
        assert!(prevented_loss_count > 100, "only {prevented_loss_count} losses were prevented");
    }
}

#[test]
fn parent_of_children_that_only_read_has_no_conflict_without_another_writer() {
    assert_eq!(run_seeds(false, false), (0, 0));
}
