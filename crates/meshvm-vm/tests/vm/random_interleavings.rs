//! Random programs that share records: none overwrites a version that it has not read.
//!
//! The oracle knows nothing of digests. For each program, it keeps the records as that has last read or written them.

use std::collections::BTreeMap;

use meshvm_vm::{Budget, Machine, State, Step, read_output};
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

use crate::support::{Partition, get_seed_count, load_module, parse_json};

/// Executes the operations of each stop, and prints whether each has conflicted.
const SOURCE: &str = "
from meshvm import ConflictError, add, delete, get, hop, put, put_many, scan, update
def execute(name, key, number, prefix, start_after, limit, end_before):
    if name == 'get':
        get(key)
    elif name == 'scan':
        scan(prefix, start_after, limit, end_before)
    elif name == 'put':
        put(key, {'count': number})
    elif name == 'put_many':
        put_many({key: {'count': number}})
    elif name == 'add':
        add(key, 'count', number)
    elif name == 'update':
        update(key, {'count': number})
    elif name == 'delete':
        delete(key)
    else:
        for index in range(number):
            scan(f'filler/{index:01000}')
def main(stops):
    for partition, operations in stops:
        hop(partition)
        for operation in operations:
            try:
                execute(*operation)
                print(end='+')
            except ConflictError:
                print(end='-')
    hop('end')
";
const KEYS: [&str; 5] = ["a/1", "a/2", "a/3", "b", "b/1"];
const PARTITIONS: [&str; 3] = ["x", "y", "z"];
const STOP_COUNT: usize = 30;

struct Operation {
    name: &'static str,
    key: &'static str,
    number: i64,
    prefix: &'static str,
    start_after: Option<&'static str>,
    limit: Option<usize>,
    end_before: Option<&'static str>,
}

impl Operation {
    /// With `has_fillers`, some operations add up to 5 MB to the read set.
    fn draw(rng: &mut StdRng, has_fillers: bool) -> Self {
        let names = ["get", "get", "scan", "scan", "put", "put", "put", "put_many", "add", "update", "delete", "fill"];
        let name = *names[..names.len() - usize::from(!has_fillers)].choose(rng).unwrap();
        let draw_bound = |rng: &mut StdRng| KEYS.choose(rng).copied().filter(|_| rng.random_ratio(1, 4));
        Self {
            name,
            key: KEYS.choose(rng).unwrap(),
            number: if name == "fill" {
                *[500, 700, 1400, 5000].choose(rng).unwrap()
            } else {
                rng.random_range(1..1 << 40)
            },
            prefix: ["", "a/", "b"].choose(rng).unwrap(),
            start_after: draw_bound(rng),
            limit: *[None, None, Some(1), Some(2)].choose(rng).unwrap(),
            end_before: draw_bound(rng),
        }
    }

    fn format_json(&self) -> String {
        let Self { name, key, number, prefix, start_after, limit, end_before } = self;
        format!("[{name:?}, {key:?}, {number}, {prefix:?}, {start_after:?}, {limit:?}, {end_before:?}]")
            .replace("Some(", "")
            .replace(')', "")
            .replace("None", "null")
    }

    /// The keys whose record, or absence, the program learns.
    fn list_read_keys(&self, counts: &BTreeMap<&str, i64>) -> Vec<&'static str> {
        let mut record_count = 0;
        let is_below_limit = |key: &&str| {
            let is_read = self.limit.is_none_or(|limit| record_count < limit);
            record_count += usize::from(counts.contains_key(key));
            is_read
        };
        let is_in_range = |key: &&str| {
            key.starts_with(self.prefix) && self.start_after < Some(key) && self.end_before.is_none_or(|end| *key < end)
        };
        match self.name {
            "get" => vec![self.key],
            "scan" => KEYS.into_iter().filter(is_in_range).take_while(is_below_limit).collect(),
            _ => Vec::new(),
        }
    }
}

/// What a program knows about one record.
#[derive(Clone, Copy)]
struct Knowledge {
    /// `None` once the program has merged its own write with a version that it has not read.
    count: Option<Option<i64>>,
    is_from_get: bool,
    /// Whether any read of it, not only the last one, was a `get`.
    has_get: bool,
}

struct Program {
    stops: std::vec::IntoIter<(&'static str, Vec<Operation>)>,
    state: State,
    knowledge: BTreeMap<(&'static str, &'static str), Knowledge>,
}

#[derive(Debug, Default)]
struct Statistics {
    written_count: usize,
    prevented_loss_count: usize,
    /// Conflicts with a neighbor in a scanned range, or after an eviction.
    other_conflict_count: usize,
}

impl Program {
    /// Applies `operation` to `counts`, the oracle's records of `partition`.
    fn check_operation(
        &mut self,
        (partition, counts): (&'static str, &mut BTreeMap<&'static str, i64>),
        operation: &Operation,
        (has_conflicted, has_fillers): (bool, bool),
        statistics: &mut Statistics,
    ) -> Result<(), &'static str> {
        let Operation { name, key, number, .. } = *operation;
        for key in operation.list_read_keys(counts) {
            let has_get = name == "get" || self.knowledge.get(&(partition, key)).is_some_and(|earlier| earlier.has_get);
            let knowledge = Knowledge { count: Some(counts.get(key).copied()), is_from_get: name == "get", has_get };
            self.knowledge.insert((partition, key), knowledge);
        }
        let (stored, knowledge) = (counts.get(key).copied(), self.knowledge.get_mut(&(partition, key)));
        let is_stale = knowledge.as_ref().is_some_and(|knowledge| knowledge.count != Some(stored));
        let is_from_get = knowledge.as_ref().is_some_and(|knowledge| knowledge.is_from_get);
        let is_put = name.starts_with("put");
        let has_get = knowledge.as_ref().is_some_and(|knowledge| knowledge.has_get);
        let is_checked = is_put || (name == "delete" && has_get && stored.is_some());
        let would_lose_update = is_stale && is_checked;
        if has_conflicted {
            statistics.prevented_loss_count += usize::from(would_lose_update);
            statistics.other_conflict_count += usize::from(!would_lose_update);
            let is_allowed = would_lose_update
                || (is_checked && knowledge.is_some() && !is_from_get)
                || (has_fillers && (is_put || name == "delete"));
            return if is_allowed { Ok(()) } else { Err("false conflict") };
        }
        match name {
            _ if would_lose_update => return Err("lost update"),
            "put" | "put_many" | "update" => counts.insert(key, number),
            "add" => counts.insert(key, stored.unwrap_or(0) + number),
            "delete" => counts.remove(key),
            _ => return Ok(()),
        };
        statistics.written_count += usize::from(is_put);
        if let Some(knowledge) = knowledge.filter(|_| stored != counts.get(key).copied()) {
            knowledge.count = (!is_stale).then_some(counts.get(key).copied());
        }
        Ok(())
    }
}

fn run_seeds(
    default_seed_count: u64,
    program_count: usize,
    operation_count_max: usize,
    has_fillers: bool,
) -> Statistics {
    let seed_count = get_seed_count(default_seed_count);
    let (module, mut machine, mut statistics) = (load_module(SOURCE), Machine::new(), Statistics::default());
    let run_stop = |machine: &mut Machine, records: &mut Partition| match machine.run(records, u64::MAX) {
        Step::Hopped(state) => state,
        step => panic!("{step:?}"),
    };
    for seed in 0..seed_count {
        let rng = &mut StdRng::seed_from_u64(seed);
        let start_program = |_| {
            let draw_stop = |_| {
                let operations = (0..rng.random_range(1..operation_count_max + 1))
                    .map(|_| Operation::draw(rng, has_fillers))
                    .collect();
                (*PARTITIONS.choose(rng).unwrap(), operations)
            };
            let stops: Vec<(_, Vec<_>)> = (0..STOP_COUNT).map(draw_stop).collect();
            let format_stop = |(partition, operations): &(&str, Vec<Operation>)| {
                format!(
                    "[{partition:?}, [{}]]",
                    Vec::from_iter(operations.iter().map(Operation::format_json)).join(",")
                )
            };
            let input = format!("[{}]", Vec::from_iter(stops.iter().map(format_stop)).join(","));
            machine.start(&module, Budget::default(), parse_json(&input)).unwrap();
            let state = run_stop(&mut machine, &mut Partition::new());
            Program { stops: stops.into_iter(), state, knowledge: BTreeMap::new() }
        };
        let mut programs: Vec<_> = (0..program_count).map(start_program).collect();
        let mut partitions = BTreeMap::<_, (Partition, BTreeMap<_, _>)>::new();
        while let program = &mut programs[rng.random_range(0..program_count)]
            && let Some((partition, operations)) = program.stops.next()
        {
            let (records, counts) = partitions.entry(partition).or_default();
            machine.resume(&module, Budget::default(), &program.state).unwrap();
            program.state = run_stop(&mut machine, records);
            let output = read_output(&program.state.image).unwrap();
            for (operation, mark) in operations.iter().zip(output[output.len() - operations.len()..].chars()) {
                program
                    .check_operation((partition, counts), operation, (mark == '-', has_fillers), &mut statistics)
                    .unwrap_or_else(|error| panic!("{error} in seed {seed}: {}", operation.format_json()));
            }
            let encode =
                |(key, count): (&&str, &i64)| (key.to_string(), parse_json(&format!(r#"{{"count": {count}}}"#)).into());
            assert_eq!(*records, counts.iter().map(encode).collect(), "seed {seed}");
        }
    }
    println!("{statistics:?}");
    statistics
}

#[test]
fn interleaved_programs_lose_no_update() {
    let statistics = run_seeds(1000, 3, 3, false);
    assert!(statistics.prevented_loss_count > 1000 && statistics.written_count > 10_000, "{statistics:?}");
}

#[test]
fn interleaved_programs_lose_no_update_beyond_the_limit_of_the_read_set() {
    let statistics = run_seeds(12, 3, 3, true);
    assert!(statistics.prevented_loss_count > 20 && statistics.written_count > 100, "{statistics:?}");
}

#[test]
fn long_stops_lose_no_update_and_have_no_false_conflict() {
    assert!(run_seeds(100, 3, 40, false).prevented_loss_count > 1000);
    assert_eq!(run_seeds(100, 1, 40, false).other_conflict_count, 0);
}

#[test]
fn lone_program_conflicts_only_beyond_the_limit_of_the_read_set() {
    assert_eq!(run_seeds(1000, 1, 3, false).other_conflict_count, 0);
    assert!(run_seeds(3, 1, 3, true).other_conflict_count > 0);
}
