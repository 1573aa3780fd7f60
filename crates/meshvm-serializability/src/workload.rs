//! The records and the inputs.
//!
//! Every read shows which writes preceded it. An account has a version. A slot is inserted or removed at most once.
//! Each add sets another bit of a counter. And each stop logs what it has read in a record of its own.

use rand::Rng;
use serde::Serialize;
use serde_json::json;

use crate::Records;

pub const LOG_PREFIX: &str = "log/";
/// A client may import this record of the first partition at any time.
pub const IMPORTED_KEY: &str = "version";
pub(crate) const ACCOUNT_PREFIX: &str = "account/";
pub(crate) const INITIAL_CENTS: i64 = 100;
/// This many consecutive programs share their slots and counters: one for each bit.
const GROUP_SIZE: usize = 63;
const INITIAL_SLOT_COUNT: usize = 2;

pub fn build_source(is_atomic: bool) -> String {
    let source = include_str!("program.py");
    if is_atomic { source.to_owned() } else { source.replace("@atomic\n", "") }
}

#[derive(Clone, Debug, Serialize)]
#[serde(tag = "kind", rename_all = "snake_case")]
pub(crate) enum Operation {
    Read {
        key: String,
    },
    /// Reads an account and writes its next version.
    Change {
        key: String,
        cents: i64,
    },
    Scan {
        prefix: String,
        start_after: Option<String>,
        limit: Option<usize>,
    },
    Insert {
        key: String,
    },
    /// Reads a slot, and deletes it if it exists.
    Remove {
        key: String,
    },
    Add {
        key: String,
        amount: i64,
    },
    Spin {
        count: u32,
    },
    /// Fails unless [`IMPORTED_KEY`] has the value that the program read first.
    CheckImport,
}

#[derive(Clone, Debug, Serialize)]
pub(crate) struct Stop {
    pub partition: String,
    pub operations: Vec<Operation>,
    /// The program raises after the stop if this is set, or if what it has read so far is beyond a bound.
    pub fails: bool,
    pub cents_min: i64,
    pub record_count_max: i64,
}

/// The request of one program.
#[derive(Clone, Debug, Serialize)]
pub struct Input {
    /// Unique in the workload, and below its `program_count`.
    pub index: usize,
    pub(crate) stops: Vec<Stop>,
    pub(crate) is_read_only: bool,
    /// Whether the program scans every account once.
    pub(crate) is_audit: bool,
}

#[derive(Clone, Debug, Default, Serialize)]
pub struct Workload {
    pub partition_prefix: String,
    pub partition_count: usize,
    /// In each partition.
    pub account_count: usize,
    pub program_count: usize,
}

fn format_slot(group: usize, name: impl std::fmt::Display) -> String {
    format!("group/{group}/slot/{name}")
}

fn format_counter(group: usize) -> String {
    format!("group/{group}/counter")
}

impl Workload {
    pub fn format_partition(&self, index: usize) -> String {
        format!("{}{index}", self.partition_prefix)
    }

    pub fn build_initial_records(&self) -> Records {
        let account = json!({"version": 0, "cents": INITIAL_CENTS});
        let mut values: Vec<_> =
            (0..self.account_count).map(|index| (format!("{ACCOUNT_PREFIX}{index}"), account.clone())).collect();
        for group in 0..self.program_count.div_ceil(GROUP_SIZE) {
            values.extend((0..INITIAL_SLOT_COUNT).map(|index| (format_slot(group, format!("{index}i")), json!(true))));
            // The first add to another counter creates it, under the exclusive lock.
            values.extend((group % 3 != 2).then(|| (format_counter(group), json!({"bits": 0}))));
        }
        let partitions = (0..self.partition_count).map(|index| self.format_partition(index));
        let place_values = |partition: String| {
            values.iter().map(move |(key, value)| ((partition.clone(), key.clone()), value.clone()))
        };
        partitions.flat_map(place_values).collect()
    }

    /// Every transaction conserves the sum of the accounts.
    pub fn draw_input(&self, index: usize, is_atomic: bool, rng: &mut impl Rng) -> Input {
        let mut generator = Generator { workload: self, index, rng, added_partitions: Vec::new() };
        let kind = if is_atomic { generator.rng.random_range(0..16) } else { generator.rng.random_range(11..16) };
        let mut stops = match kind {
            0 => generator.draw_audit(),
            1..=4 => generator.draw_transfer(),
            5 | 6 => generator.draw_payment(1),
            7 | 8 => generator.draw_payment(2),
            9 | 10 => generator.draw_bounded_insert(),
            _ => (0..generator.rng.random_range(1..=5)).map(|_| generator.draw_stop(kind == 11)).collect(),
        };
        let (is_audit, is_read_only) = (kind == 0, kind == 0 || kind == 11);
        if is_atomic && rng.random_ratio(1, 8) {
            let stop = self.create_stop(0, [Operation::CheckImport]);
            stops = [vec![stop.clone()], stops, vec![stop]].concat();
        }
        if !is_audit && let Some(stop) = stops.get_mut(rng.random_range(0..24)) {
            stop.fails = true;
        }
        Input { index, stops, is_read_only, is_audit }
    }

    pub(crate) fn create_stop(&self, partition_index: usize, operations: impl Into<Vec<Operation>>) -> Stop {
        let (partition, operations) = (self.format_partition(partition_index), operations.into());
        Stop { partition, operations, fails: false, cents_min: i64::MIN, record_count_max: i64::MAX }
    }
}

struct Generator<'a, R> {
    workload: &'a Workload,
    index: usize,
    rng: &'a mut R,
    /// The program has one bit in the counter of each partition.
    added_partitions: Vec<usize>,
}

impl<R: Rng> Generator<'_, R> {
    fn draw_partition(&mut self) -> usize {
        self.rng.random_range(0..self.workload.partition_count)
    }

    fn draw_account(&mut self) -> String {
        format!("{ACCOUNT_PREFIX}{}", self.rng.random_range(0..self.workload.account_count))
    }

    fn draw_audit(&mut self) -> Vec<Stop> {
        let (first, count) = (self.draw_partition(), self.workload.partition_count);
        let scan = Operation::Scan { prefix: ACCOUNT_PREFIX.to_owned(), start_after: None, limit: None };
        (0..count).map(|offset| self.workload.create_stop((first + offset) % count, [scan.clone()])).collect()
    }

    fn draw_change(&mut self, cents: i64) -> Stop {
        let (partition, key) = (self.draw_partition(), self.draw_account());
        self.workload.create_stop(partition, [Operation::Change { key, cents }])
    }

    fn draw_transfer(&mut self) -> Vec<Stop> {
        let cents = self.rng.random_range(1..INITIAL_CENTS);
        let counting_stop = self.workload.create_stop(0, self.create_add(0));
        vec![self.draw_change(-cents), counting_stop, self.draw_change(cents)]
    }

    /// Checks the sum of `checked_count` accounts, and later pays from the last. With two, this invites write skew.
    fn draw_payment(&mut self, checked_count: usize) -> Vec<Stop> {
        let cents = self.rng.random_range(1..2 * INITIAL_CENTS);
        let accounts: Vec<_> = (0..checked_count).map(|_| (self.draw_partition(), self.draw_account())).collect();
        let read_account = |(partition, key)| self.workload.create_stop(partition, [Operation::Read { key }]);
        let mut stops: Vec<_> = accounts.iter().cloned().map(read_account).collect();
        stops[checked_count - 1].cents_min = cents;
        let (partition, key) = accounts[checked_count - 1].clone();
        stops.push(self.draw_change(cents));
        stops.push(self.workload.create_stop(partition, [Operation::Change { key, cents: -cents }]));
        stops
    }

    /// Counts the slots, and later inserts one if there were few. This invites phantoms.
    fn draw_bounded_insert(&mut self) -> Vec<Stop> {
        let (partition, group) = (self.draw_partition(), self.index / GROUP_SIZE);
        let scan = Operation::Scan { prefix: format_slot(group, ""), start_after: None, limit: None };
        let insert = Operation::Insert { key: format_slot(group, self.index) };
        let counting_stop = Stop { record_count_max: 6, ..self.workload.create_stop(partition, [scan]) };
        vec![counting_stop, self.draw_stop(true), self.workload.create_stop(partition, [insert])]
    }

    fn create_add(&mut self, partition: usize) -> Vec<Operation> {
        if self.added_partitions.contains(&partition) {
            return Vec::new();
        }
        self.added_partitions.push(partition);
        vec![Operation::Add { key: format_counter(self.index / GROUP_SIZE), amount: 1 << (self.index % GROUP_SIZE) }]
    }

    fn draw_stop(&mut self, is_read_only: bool) -> Stop {
        let (partition, group, mut operations) = (self.draw_partition(), self.index / GROUP_SIZE, Vec::new());
        for _ in 0..self.rng.random_range(1..=3) {
            let initial_slot = format_slot(group, format!("{}i", self.rng.random_range(0..INITIAL_SLOT_COUNT)));
            match self.rng.random_range(0..if is_read_only { 6 } else { 12 }) {
                0 => operations.push(Operation::Read { key: self.draw_account() }),
                1 => operations.push(Operation::Read { key: format_counter(group) }),
                2 => operations.push(Operation::Read { key: initial_slot }),
                3 => operations.push(Operation::Spin { count: self.rng.random_range(0..3000) }),
                4 | 5 => operations.push(Operation::Scan {
                    prefix: if self.rng.random() { format!("group/{group}/") } else { format_slot(group, "") },
                    start_after: self.rng.random_bool(0.3).then_some(initial_slot),
                    limit: self.rng.random_bool(0.5).then(|| self.rng.random_range(1..=3)),
                }),
                6 => operations.push(Operation::Remove { key: initial_slot }),
                7 => operations.push(Operation::Insert { key: format_slot(group, self.rng.random::<u64>()) }),
                8 => operations.extend([-7, 7].map(|cents| Operation::Change { key: self.draw_account(), cents })),
                _ => operations.extend(self.create_add(partition)),
            }
        }
        self.workload.create_stop(partition, operations)
    }
}
