//! The jobs, inputs and initial records of a run, all derived from its seed.

use std::ops::Range;

use anyhow::Result;
use meshvm_vm::Budget;
use rand::rngs::SmallRng;
use rand::seq::SliceRandom;
use rand::{Rng, RngCore, SeedableRng};
use serde::Serialize;
use serde_json::json;

use crate::lines::{Head, Record};
use crate::reference::Reference;

/// The partitions with these first indices get a fifth of all stops, and half of those go to partition 0.
pub(crate) const WARM_PARTITION_COUNT: usize = 16;
/// The median number of stops. Limited jobs get the budget for this many, so about half of their programs exhaust it.
const MEDIAN_STOP_COUNT: u32 = 22;
/// Atomic programs make 2 to 8 stops, since they hold their locks until the end. Those above this budget abort.
const ATOMIC_HOP_BUDGET: u32 = 6;
/// The jobs of one round and their shares of its programs. The first is the burst that the round's fault hits.
const ROUND_JOBS: [(JobKind, usize); 8] = [
    (JobKind::Plain, 32),
    (JobKind::Plain, 6),
    (JobKind::Plain, 6),
    (JobKind::Plain, 4),
    (JobKind::Atomic, 2),
    (JobKind::GasLimited, 6),
    (JobKind::HopLimited, 6),
    (JobKind::Cancelled, 2),
];

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub(crate) enum JobKind {
    Plain,
    GasLimited,
    HopLimited,
    Cancelled,
    Atomic,
}

#[derive(Clone, Debug, Serialize)]
pub(crate) struct Job {
    pub id: String,
    pub kind: JobKind,
    pub round_index: usize,
    pub budget: Budget,
    /// The value of `run --placement`.
    pub placement: &'static str,
    /// Indices into [`Workload::programs`], which are also the program ids.
    pub programs: Range<usize>,
    /// A detached job is never launched again after its acknowledgement, so no retry can hide a lost program.
    pub is_detached: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum Ending {
    Return,
    Raise,
    /// Loops until its gas runs out, then tries to write in a `finally` block.
    Spin,
}

#[derive(Clone, Debug, Serialize)]
pub(crate) struct Program {
    pub job_index: usize,
    pub stop_count: u32,
    pub ending: Ending,
    input_seed: u64,
}

#[derive(Clone, Debug, Serialize)]
pub(crate) struct Workload {
    /// Starts every partition name, so that runs can share a cluster.
    pub partition_prefix: String,
    pub partition_count: usize,
    pub jobs: Vec<Job>,
    pub programs: Vec<Program>,
}

impl Job {
    pub(crate) fn is_atomic(&self) -> bool {
        self.kind == JobKind::Atomic
    }
}

impl Workload {
    pub(crate) fn generate(run_id: &str, seed: u64, program_count: usize, round_count: usize) -> Result<Self> {
        let mut rng = SmallRng::seed_from_u64(seed);
        let mut workload = Self {
            partition_prefix: format!("{run_id}/"),
            partition_count: WARM_PARTITION_COUNT + program_count / 2,
            jobs: Vec::new(),
            programs: Vec::new(),
        };
        let median_gas = workload.measure_median_gas(seed)?;
        let share_total = round_count * ROUND_JOBS.iter().map(|(_, share)| share).sum::<usize>();
        let mut share_sum = 0;
        for round_index in 0..round_count {
            let mut round_jobs = ROUND_JOBS;
            round_jobs[1..].shuffle(&mut rng);
            for (kind, share) in round_jobs {
                share_sum += share;
                let programs = workload.programs.len()..program_count * share_sum / share_total;
                if programs.is_empty() {
                    continue;
                }
                let job_index = workload.jobs.len();
                workload.programs.extend(programs.clone().map(|_| draw_program(&mut rng, job_index, kind)));
                let budget = match kind {
                    JobKind::GasLimited => Budget { gas: median_gas, ..Budget::default() },
                    JobKind::HopLimited => Budget { hops: MEDIAN_STOP_COUNT, ..Budget::default() },
                    JobKind::Atomic => Budget { hops: ATOMIC_HOP_BUDGET, ..Budget::default() },
                    JobKind::Plain | JobKind::Cancelled => Budget::default(),
                };
                let is_detached = kind == JobKind::Cancelled || rng.random_ratio(3, 4);
                let placement = ["auto", "move", "fetch"][rng.random_range(0..3)];
                let id = format!("{run_id}-{job_index}");
                workload.jobs.push(Job { id, kind, round_index, budget, placement, programs, is_detached });
            }
        }
        Ok(workload)
    }

    fn measure_median_gas(&self, input_seed: u64) -> Result<u64> {
        let program = Program { job_index: 0, stop_count: MEDIAN_STOP_COUNT, ending: Ending::Return, input_seed };
        let outcome = Reference::new(self.build_initial_records())?.run_alone(
            &self.format_input(0, &program),
            Budget::default(),
            false,
        )?;
        Ok(outcome.usage.gas_used)
    }

    pub(crate) fn get_job(&self, program_index: usize) -> &Job {
        &self.jobs[self.programs[program_index].job_index]
    }

    pub(crate) fn format_partition(&self, partition_index: usize) -> String {
        format!("{}{partition_index}", self.partition_prefix)
    }

    pub(crate) fn parse_partition(&self, partition: &str) -> Option<usize> {
        let partition_index = partition.strip_prefix(&self.partition_prefix)?.parse().ok()?;
        (partition_index < self.partition_count).then_some(partition_index)
    }

    pub(crate) fn get_initial_head(partition_index: usize) -> Head {
        Head(0, 1_000_000_000 + partition_index as u64)
    }

    pub(crate) fn build_initial_records(&self) -> impl Iterator<Item = Record> {
        (0..self.partition_count).map(|index| Record {
            partition: self.format_partition(index),
            key: "head".into(),
            value: json!(Self::get_initial_head(index)),
        })
    }

    /// Returns the JSON input of a program. It is generated on each call because all inputs may exceed memory.
    pub(crate) fn build_input(&self, program_index: usize) -> String {
        self.format_input(program_index, &self.programs[program_index])
    }

    fn format_input(&self, program_index: usize, program: &Program) -> String {
        let mut rng = SmallRng::seed_from_u64(program.input_seed);
        let mut payload = vec![0; rng.random_range(4 << 10..=64 << 10)];
        rng.fill_bytes(&mut payload);
        payload.iter_mut().for_each(|byte| *byte = b"0123456789ABCDEFGHJKMNPQRSTVWXYZ"[usize::from(*byte % 32)]);
        json!({
            "id": program_index.to_string(),
            "digest": rng.random_range(1..i32::MAX),
            "stop_count": program.stop_count,
            "ending": program.ending,
            "partition_prefix": self.partition_prefix,
            "partition_count": self.partition_count,
            "payload": String::from_utf8_lossy(&payload),
        })
        .to_string()
    }
}

fn draw_program(rng: &mut SmallRng, job_index: usize, kind: JobKind) -> Program {
    let stop_count = match kind {
        // Longer routes keep the programs in flight until the cancellation arrives.
        JobKind::Cancelled => 5 * rng.random_range(5..=40),
        JobKind::Atomic => rng.random_range(2..=8),
        JobKind::Plain | JobKind::GasLimited | JobKind::HopLimited => rng.random_range(5..=40),
    };
    let ending = match rng.random_range(0..100) {
        0..5 => Ending::Raise,
        5..25 if kind == JobKind::Atomic => Ending::Raise,
        5..25 if kind == JobKind::GasLimited => Ending::Spin,
        _ => Ending::Return,
    };
    Program { job_index, stop_count, ending, input_seed: rng.random() }
}
