//! Atomic programs, and plain programs on the same records, beside the main load.

use std::collections::BTreeMap;
use std::sync::Mutex;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;
use std::time::Duration;

use anyhow::{Context, Result};
use meshvm_serializability::{Export, History, Input, LOG_PREFIX, LogRead, Program, ProgramEnding, Records, Workload};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

use crate::checks::{Promise, Verdict};
use crate::clients::{Clients, Execution, READ_INTERVAL, READ_TIMEOUT, retry_command};
use crate::lines::{Record, ResultLine};
use crate::url_exports::run_url_exports;

const ATOMIC_FILE: &str = "atomic_transactions.py";
const PLAIN_FILE: &str = "plain_transactions.py";
const PARTITION_INFIX: &str = "-atomic/";
const PARTITION_COUNT: usize = 12;
const ACCOUNT_COUNT: usize = 6;
/// The records are contended on purpose, so a larger load would only lengthen the run.
const ROUND_PROGRAM_COUNT_MAX: usize = 400;
const CANCEL_DELAY_MAX: Duration = Duration::from_millis(100);
const EXPORT_TIMEOUT: Duration = Duration::from_secs(15);
/// The pause after an export, beyond its own duration.
const EXPORT_INTERVAL: Duration = Duration::from_millis(500);
/// The jobs of a round: the program file, further options, and the share of the round's programs in eighths.
const ROUND_JOBS: [(&str, &str, usize); 5] = [
    (ATOMIC_FILE, "--rate=200", 3),
    (ATOMIC_FILE, "", 2),
    (ATOMIC_FILE, "--max-attempts=1 --max-hops=4", 1),
    (ATOMIC_FILE, "--detach --json", 1),
    (PLAIN_FILE, "--rate=100 --placement=fetch", 1),
];

#[derive(Serialize)]
pub(crate) struct TransactionJob {
    id: String,
    pub round_index: usize,
    program_file: &'static str,
    /// A detached job is cancelled.
    options: &'static str,
    inputs: Vec<Input>,
    sent_time: Mutex<Option<Duration>>,
    /// By program id: the first result, and when it arrived.
    results: Mutex<BTreeMap<String, (Duration, ResultLine)>>,
    /// The results that differ from the first of their program.
    conflicting_results: Mutex<Vec<ResultLine>>,
}

#[derive(Serialize)]
pub(crate) struct Transactions {
    workload: Workload,
    pub jobs: Vec<TransactionJob>,
    reads: Mutex<Vec<LogRead>>,
    #[serde(skip)]
    exports: Mutex<Vec<Export>>,
    /// The number of `exports` that the nodes have written, or the violation that has ended those.
    url_export_outcome: Mutex<Result<usize, String>>,
}

/// A line of an export. Records of other workloads are dropped at once, because there can be millions.
#[derive(Deserialize)]
#[serde(from = "Record")]
struct ExportLine(Option<Box<Record>>);

impl From<Record> for ExportLine {
    fn from(record: Record) -> Self {
        Self(record.partition.contains(PARTITION_INFIX).then(|| Box::new(record)))
    }
}

fn lock<T>(mutex: &Mutex<T>) -> std::sync::MutexGuard<'_, T> {
    mutex.lock().expect("no thread panics")
}

impl TransactionJob {
    fn is_atomic(&self) -> bool {
        self.program_file == ATOMIC_FILE
    }

    pub(crate) fn run(&self, clients: &Clients<'_>, mut rng: SmallRng) -> Result<()> {
        let Self { id, program_file, options, .. } = self;
        let lines = self.inputs.iter().map(|input| json!({"id": input.index.to_string(), "input": input}).to_string());
        clients.write_lines(&format!("{id}.jsonl"), lines)?;
        *lock(&self.sent_time) = Some(clients.started_at.elapsed());
        let mut command_line = format!("run {program_file} --inputs {id}.jsonl --job-id {id} {options}");
        if options.contains("--detach") {
            retry_command::<Value>(clients, &command_line, 0, drop)?;
            thread::sleep(rng.random_range(Duration::ZERO..CANCEL_DELAY_MAX));
            retry_command::<Value>(clients, &format!("job cancel {id} --json"), 0, drop)?;
            command_line = format!("job results {id}");
        }
        let store_results = |lines: Vec<(Duration, ResultLine)>| {
            for (time, line) in lines {
                if lock(&self.results).entry(line.id.clone()).or_insert((time, line.clone())).1 != line {
                    lock(&self.conflicting_results).push(line);
                }
            }
        };
        retry_command(clients, &command_line, 1, store_results)
    }

    fn describe_program<'a>(&self, input: &'a Input) -> Option<Program<'a>> {
        let (received_time, line) = lock(&self.results).get(&input.index.to_string())?.clone();
        let ResultLine { status, aborted, value, error, .. } = line;
        let error_message = error.map(|error| error.message);
        let ending = Some(ProgramEnding { received_time, status, is_aborted: aborted, value, error_message });
        Some(Program { input, is_atomic: self.is_atomic(), sent_time: (*lock(&self.sent_time))?, ending })
    }
}

impl Transactions {
    pub(crate) fn generate(run_id: &str, seed: u64, main_program_count: usize, round_count: usize) -> Self {
        let (mut rng, mut jobs) = (SmallRng::seed_from_u64(seed), Vec::new());
        let mut workload = Workload {
            partition_prefix: format!("{run_id}{PARTITION_INFIX}"),
            partition_count: PARTITION_COUNT,
            account_count: ACCOUNT_COUNT,
            program_count: 0,
        };
        let eighth = (main_program_count / round_count).min(ROUND_PROGRAM_COUNT_MAX).div_ceil(8).max(1);
        for round_index in 0..round_count {
            for (program_file, options, share) in ROUND_JOBS {
                let (id, indexes) = (format!("{run_id}-atomic-{}", jobs.len()), workload.program_count..);
                let (sent_time, results, conflicting_results, inputs) = Default::default();
                let mut job = TransactionJob {
                    id,
                    round_index,
                    program_file,
                    options,
                    inputs,
                    sent_time,
                    results,
                    conflicting_results,
                };
                job.inputs = indexes
                    .take(share * eighth)
                    .map(|index| workload.draw_input(index, job.is_atomic(), &mut rng))
                    .collect();
                workload.program_count += job.inputs.len();
                jobs.push(job);
            }
        }
        Self {
            workload,
            jobs,
            reads: Mutex::default(),
            exports: Mutex::default(),
            url_export_outcome: Mutex::new(Ok(0)),
        }
    }

    /// Writes the program files, and returns the records to import.
    pub(crate) fn prepare(&self, clients: &Clients<'_>) -> Result<impl Iterator<Item = Record>> {
        for (file_name, is_atomic) in [(ATOMIC_FILE, true), (PLAIN_FILE, false)] {
            fs_err::write(clients.scope.directory().join(file_name), meshvm_serializability::build_source(is_atomic))?;
        }
        let records = self.workload.build_initial_records().into_iter();
        Ok(records.map(|((partition, key), value)| Record { partition, key, value }))
    }

    /// Reads the logs of random partitions until `is_finished` is set.
    pub(crate) fn read_logs(&self, clients: &Clients<'_>, mut rng: SmallRng, is_finished: &AtomicBool) -> Result<()> {
        while !is_finished.load(Ordering::Relaxed) {
            let partition = self.workload.format_partition(rng.random_range(0..PARTITION_COUNT));
            let Execution { started_at, ended_at, exit_code, lines } =
                clients.execute::<Record>(&["scan", "--prefix", LOG_PREFIX, &partition], Some(READ_TIMEOUT))?;
            if exit_code == Some(0) {
                let keys = lines.into_iter().map(|(_, record)| record.key).collect();
                lock(&self.reads).push(LogRead { partition, sent_time: started_at, received_time: ended_at, keys });
            }
            thread::sleep(READ_INTERVAL);
        }
        Ok(())
    }

    /// Exports again and again until `is_finished` is set.
    pub(crate) fn run_exports(&self, clients: &Clients<'_>, is_finished: &AtomicBool) -> Result<()> {
        let mut next_time = Duration::ZERO;
        while !is_finished.load(Ordering::Relaxed) {
            if clients.started_at.elapsed() < next_time {
                thread::sleep(READ_INTERVAL);
                continue;
            }
            let Execution { started_at, ended_at, exit_code, lines } =
                clients.execute::<ExportLine>(&["export"], Some(EXPORT_TIMEOUT))?;
            if exit_code == Some(0) {
                let records = lines.into_iter().filter_map(|(_, line)| line.0);
                let records = records.filter(|record| record.partition.starts_with(&self.workload.partition_prefix));
                let records = records.map(|record| ((record.partition, record.key), record.value)).collect();
                lock(&self.exports).push(Export { sent_time: started_at, received_time: ended_at, records });
            }
            next_time = ended_at + (ended_at - started_at) + EXPORT_INTERVAL;
        }
        Ok(())
    }

    /// The same with a URL as the output.
    pub(crate) fn run_url_exports(&self, clients: &Clients<'_>, rng: SmallRng, is_finished: &AtomicBool) -> Result<()> {
        let exports = run_url_exports(clients, &self.workload.partition_prefix, rng, is_finished);
        *lock(&self.url_export_outcome) = exports.as_ref().map(Vec::len).map_err(|error| format!("{error:#}"));
        lock(&self.exports).extend(exports.into_iter().flatten());
        Ok(())
    }

    /// Reads the final records, and returns what was examined or the first violation.
    fn check_history(&self, clients: &Clients<'_>) -> Result<String> {
        if let Some(line) = self.jobs.iter().find_map(|job| lock(&job.conflicting_results).first().cloned()) {
            anyhow::bail!("program {} has a second, different result: {line:?}", line.id);
        }
        let url_export_count = lock(&self.url_export_outcome).clone().map_err(anyhow::Error::msg)?;
        let mut programs = Vec::new();
        for (job, input) in self.jobs.iter().flat_map(|job| job.inputs.iter().map(move |input| (job, input))) {
            let program = job.describe_program(input);
            programs.push(program.with_context(|| format!("program {} of job {} has no result", input.index, job.id))?);
        }
        let mut final_records = Records::new();
        for partition in (0..PARTITION_COUNT).map(|index| self.workload.format_partition(index)) {
            let store_records = |lines: Vec<(Duration, Record)>| {
                final_records
                    .extend(lines.into_iter().map(|(_, record)| ((record.partition, record.key), record.value)));
            };
            retry_command(clients, &format!("scan {partition}"), 0, store_records)
                .with_context(|| format!("{partition} could not be read, so it may still be locked"))?;
        }
        let aborted_count = programs.iter().flat_map(|program| &program.ending).filter(|end| end.is_aborted).count();
        let history = History { programs, reads: &lock(&self.reads), exports: &lock(&self.exports), final_records };
        let count = meshvm_serializability::check_history(&self.workload, &history).map_err(anyhow::Error::msg)?;
        let (read_count, export_count) = (history.reads.len(), history.exports.len());
        Ok(format!(
            "{count} transactions, {aborted_count} aborted programs, {read_count} reads, {export_count} exports \
             ({url_export_count} to a URL)"
        ))
    }

    pub(crate) fn check(&self, clients: &Clients<'_>) -> Verdict {
        let mut verdict = Verdict::new(Promise::SerializableTransactions);
        match self.check_history(clients) {
            Ok(evidence) => verdict.evidence = evidence,
            Err(error) => verdict.report(format!("{error:#}")),
        }
        verdict
    }
}
