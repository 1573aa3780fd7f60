//! Runs the `meshvm` executable as a user would, and records what it is asked and what it answers.

use std::fmt;
use std::fs::File;
use std::io::{BufRead, BufReader, BufWriter, Write};
use std::path::PathBuf;
use std::process::{Child, ChildStdout, Command, Stdio};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::mpsc::{self, Receiver, RecvTimeoutError};
use std::sync::{Mutex, MutexGuard};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail};
use meshvm_admin::TemporaryScope;
use meshvm_vm::Budget;
use rand::Rng;
use rand::rngs::SmallRng;
use serde::de::DeserializeOwned;

use crate::history::{CommandRun, HeadRead, History, Operation, ReceivedResult};
use crate::lines::Record;
use crate::reference::build_source;
use crate::workload::{Job, JobKind, WARM_PARTITION_COUNT, Workload};

const POLL_INTERVAL: Duration = Duration::from_millis(5);
const DEADLINE_CHECK_INTERVAL: Duration = Duration::from_secs(1);
pub(crate) const RETRY_DELAY: Duration = Duration::from_millis(200);
pub(crate) const READ_INTERVAL: Duration = Duration::from_millis(20);
/// A read that waits for an unavailable node is abandoned, so that the next can observe the failover.
pub(crate) const READ_TIMEOUT: Duration = Duration::from_secs(3);
const KILL_PROBABILITY: f64 = 0.2;
const KILL_DELAY_MAX: Duration = Duration::from_millis(300);

pub(crate) struct Clients<'a> {
    pub workload: &'a Workload,
    /// Each command runs with a random one of these releases.
    pub executables: Vec<PathBuf>,
    pub addresses: Vec<String>,
    pub credentials: Option<PathBuf>,
    /// Owns the client processes, the program file, the input files and the log.
    pub scope: &'a TemporaryScope,
    /// Starts the name of each `RepeatedCommand`.
    pub repeat_prefix: String,
    pub is_killing_enabled: bool,
    pub started_at: Instant,
    /// Once this has passed, commands are killed and not retried.
    pub deadline: Mutex<Option<Instant>>,
    pub history: Mutex<History>,
}

/// The parsed standard output of a process, with the arrival time of each line.
pub(crate) struct Execution<T> {
    pub started_at: Duration,
    pub ended_at: Duration,
    pub exit_code: Option<i32>,
    pub lines: Vec<(Duration, T)>,
}

fn get_program_file(is_atomic: bool) -> &'static str {
    if is_atomic { "atomic.py" } else { "plain.py" }
}

impl Clients<'_> {
    /// Writes the program files and imports the initial records, with those of the other workloads.
    pub(crate) fn prepare(&self, other_records: impl Iterator<Item = Record>, timeout: Duration) -> Result<()> {
        for is_atomic in [false, true] {
            std::fs::write(self.scope.directory().join(get_program_file(is_atomic)), build_source(is_atomic))?;
        }
        let records = self.workload.build_initial_records().chain(other_records);
        let lines = records.map(|record| serde_json::json!(record).to_string());
        self.write_lines("records.jsonl", lines)?;
        let execution = self.execute::<serde_json::Value>(&["import", "--json", "records.jsonl"], Some(timeout))?;
        if execution.exit_code != Some(0) {
            bail!("the import failed: {}", std::fs::read_to_string(self.get_log_path())?.trim());
        }
        Ok(())
    }

    /// Launches a job and reads its results, repeating each command until it succeeds. Sets `is_launched`, which
    /// triggers the round's fault, either when the launch command starts or when it has been acknowledged.
    pub(crate) fn run_job(&self, job_index: usize, mut rng: SmallRng, is_launched: &AtomicBool) -> Result<()> {
        let job = &self.workload.jobs[job_index];
        let format_line = |index| format!(r#"{{"id":"{index}","input":{}}}"#, self.workload.build_input(index));
        let input_file = format!("{}.jsonl", job.id);
        self.write_lines(&input_file, job.programs.clone().map(format_line))?;

        is_launched.store(!job.is_detached || rng.random_ratio(1, 4), Ordering::Relaxed);
        let operation = if job.is_detached { Operation::Launch } else { Operation::Run };
        let is_acknowledged = self.retry_operation(job_index, operation, Some(&mut rng))?;
        is_launched.store(true, Ordering::Relaxed);
        if !is_acknowledged {
            return Ok(());
        }
        std::fs::remove_file(self.scope.directory().join(input_file))?;
        if job.kind == JobKind::Cancelled {
            thread::sleep(rng.random_range(Duration::ZERO..KILL_DELAY_MAX));
            self.retry_operation(job_index, Operation::Cancel, Some(&mut rng))?;
        }
        if job.is_detached {
            self.retry_operation(job_index, Operation::ReadResults, Some(&mut rng))?;
        }
        Ok(())
    }

    /// Returns whether the operation succeeded before the deadline. With `kill_rng`, some attempts are killed.
    pub(crate) fn retry_operation(
        &self,
        job_index: usize,
        operation: Operation,
        mut kill_rng: Option<&mut SmallRng>,
    ) -> Result<bool> {
        let job = &self.workload.jobs[job_index];
        let Job { id, budget: Budget { gas, hops }, placement, .. } = job;
        let program = get_program_file(job.is_atomic());
        let launch = format!(
            "run {program} --inputs {id}.jsonl --job-id {id} --gas {gas} --max-hops {hops} --placement {placement}"
        );
        let command_line = match operation {
            Operation::Run => launch,
            Operation::Launch => format!("{launch} --detach --json"),
            Operation::Cancel => format!("job cancel {id} --json"),
            Operation::ReadResults | Operation::RereadResults => format!("job results {id}"),
        };
        let arguments: Vec<_> = command_line.split(' ').collect();
        while !self.is_past_deadline() {
            let kill_delay = kill_rng.as_mut().filter(|_| self.is_killing_enabled).and_then(|rng| {
                rng.random_bool(KILL_PROBABILITY).then(|| rng.random_range(Duration::ZERO..KILL_DELAY_MAX))
            });
            let Execution { started_at, ended_at, exit_code, lines } = self.execute(&arguments, kill_delay)?;
            let parse_result = |(received_at, line)| {
                let line = serde_json::from_value(line).with_context(|| format!("output of `{command_line}`"))?;
                Ok(ReceivedResult { received_at, line })
            };
            let results = lines.into_iter().filter(|_| operation.has_results()).map(parse_result);
            let results = results.collect::<Result<_>>()?;
            let command = CommandRun { job_index, operation, started_at, ended_at, exit_code, results };
            let is_successful = command.is_successful();
            self.lock_history().commands.push(command);
            if is_successful {
                return Ok(true);
            }
            if exit_code.is_some() {
                thread::sleep(RETRY_DELAY);
            }
        }
        Ok(false)
    }

    /// Reads the heads of the busiest partitions until `is_finished` is set.
    pub(crate) fn read_heads(&self, mut rng: SmallRng, is_finished: &AtomicBool) -> Result<()> {
        while !is_finished.load(Ordering::Relaxed) {
            let partition_index = if rng.random() { 0 } else { rng.random_range(0..WARM_PARTITION_COUNT) };
            let partition = self.workload.format_partition(partition_index);
            let Execution { started_at, ended_at, exit_code, mut lines } =
                self.execute::<Record>(&["scan", "--prefix=head", &partition], Some(READ_TIMEOUT))?;
            if exit_code == Some(0) {
                let head = lines.pop().and_then(|(_, record)| serde_json::from_value(record.value).ok());
                let read = HeadRead { partition_index, started_at, ended_at, head };
                self.lock_history().reads.push(read);
            }
            thread::sleep(READ_INTERVAL);
        }
        Ok(())
    }

    /// Returns the records of this run's partitions, or `None` if no export succeeds before the deadline.
    pub(crate) fn export_records(&self) -> Result<Option<Vec<Record>>> {
        while !self.is_past_deadline() {
            let execution = self.execute::<Record>(&["export"], None)?;
            if execution.exit_code == Some(0) {
                let records = execution.lines.into_iter().map(|(_, record)| record);
                let prefix = &self.workload.partition_prefix;
                return Ok(Some(records.filter(|record| record.partition.starts_with(prefix)).collect()));
            }
            thread::sleep(RETRY_DELAY);
        }
        Ok(None)
    }

    pub(crate) fn lock_history(&self) -> MutexGuard<'_, History> {
        self.history.lock().expect("no thread panics")
    }

    pub(crate) fn get_log_path(&self) -> PathBuf {
        self.scope.directory().join("clients.log")
    }

    pub(crate) fn set_timeout(&self, timeout: Duration) {
        *self.deadline.lock().expect("no thread panics") = Some(Instant::now() + timeout);
    }

    pub(crate) fn is_past_deadline(&self) -> bool {
        self.deadline.lock().expect("no thread panics").is_some_and(|deadline| Instant::now() > deadline)
    }

    pub(crate) fn write_lines(&self, file_name: &str, mut lines: impl Iterator<Item = String>) -> Result<()> {
        let path = self.scope.directory().join(file_name);
        let mut file = BufWriter::new(File::create(&path)?);
        let outcome = lines.try_for_each(|line| writeln!(file, "{line}")).and_then(|()| file.flush());
        outcome.with_context(|| format!("cannot write {}", path.display()))
    }

    pub(crate) fn open_log(&self) -> std::io::Result<File> {
        File::options().create(true).append(true).open(self.get_log_path())
    }

    pub(crate) fn build_command(&self, arguments: &[&str]) -> Result<Command> {
        let mut command = Command::new(&self.executables[rand::random_range(0..self.executables.len())]);
        command
            .args(arguments)
            .current_dir(self.scope.directory())
            .env("MESHVM_ADDRESS", self.addresses.join(","))
            .envs(self.credentials.iter().map(|directory| ("MESHVM_CREDENTIALS", directory)))
            .stdin(Stdio::null())
            .stdout(Stdio::piped())
            .stderr(self.open_log()?);
        Ok(command)
    }

    /// Runs `meshvm ARGUMENTS`, and kills it after `kill_delay` or at the deadline.
    pub(crate) fn execute<T>(&self, arguments: &[&str], kill_delay: Option<Duration>) -> Result<Execution<T>>
    where
        T: DeserializeOwned + Send,
    {
        let mut command = self.build_command(arguments)?;
        let started_at = self.started_at.elapsed();
        let mut process = self.scope.spawn_process(&mut command)?;
        let stdout = process.stdout.take().expect("stdout is piped");
        let (sender, output_end) = mpsc::channel();
        thread::scope(|scope| {
            let reader = scope.spawn(|| {
                let _sender = sender;
                self.read_lines(stdout)
            });
            self.wait_for_process(&mut process, &output_end, kill_delay.map(|delay| started_at + delay))?;
            let (ended_at, exit_code) = (self.started_at.elapsed(), process.wait()?.code());
            let lines = reader.join().expect("no thread panics");
            let lines = lines.with_context(|| format!("output of `meshvm {}`", arguments.join(" ")))?;
            Ok(Execution { started_at, ended_at, exit_code, lines })
        })
    }

    /// Returns once `process` has exited, and kills it at `kill_time` after `started_at` or at the deadline.
    ///
    /// It polls only once the sender of `output_end` is dropped. During a stall, polling hundreds of clients would take
    /// the CPU time that the nodes need to recover.
    pub(crate) fn wait_for_process(
        &self,
        process: &mut Child,
        output_end: &Receiver<()>,
        kill_time: Option<Duration>,
    ) -> Result<()> {
        while process.try_wait()?.is_none() {
            let kill_delay = kill_time.map_or(Duration::MAX, |time| time.saturating_sub(self.started_at.elapsed()));
            if kill_delay.is_zero() || self.is_past_deadline() {
                process.kill()?;
            }
            let timeout = kill_delay.clamp(POLL_INTERVAL, DEADLINE_CHECK_INTERVAL);
            if output_end.recv_timeout(timeout) == Err(RecvTimeoutError::Disconnected) {
                thread::sleep(POLL_INTERVAL);
            }
        }
        Ok(())
    }

    /// Ignores an incomplete last line, which a killed process can leave.
    fn read_lines<T: DeserializeOwned>(&self, stdout: ChildStdout) -> Result<Vec<(Duration, T)>> {
        let (mut reader, mut line, mut lines) = (BufReader::new(stdout), Vec::new(), Vec::new());
        while reader.read_until(b'\n', &mut line)? > 0 && line.ends_with(b"\n") {
            let value = serde_json::from_slice(&line).with_context(|| String::from_utf8_lossy(&line).into_owned())?;
            lines.push((self.started_at.elapsed(), value));
            line.clear();
        }
        Ok(lines)
    }
}

/// The command with this command line has not succeeded before the deadline, so its output is incomplete.
#[derive(Debug)]
pub(crate) struct CommandTimeout(String);

impl fmt::Display for CommandTimeout {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "`meshvm {}` has not succeeded within --timeout", self.0)
    }
}

impl std::error::Error for CommandTimeout {}

/// Moves a [`CommandTimeout`] to `problems`, so that the other workloads are still checked, and returns any other error.
pub(crate) fn record_timeout(outcome: Result<()>, problems: &mut Vec<String>) -> Result<()> {
    outcome.or_else(|error| error.downcast::<CommandTimeout>().map(|timeout| problems.push(timeout.to_string())))
}

/// Repeats a command until its exit code is at most `exit_code_max`. Fails with [`CommandTimeout`] at the deadline.
pub(crate) fn retry_command<T: DeserializeOwned + Send>(
    clients: &Clients<'_>,
    command_line: &str,
    exit_code_max: i32,
    mut receive: impl FnMut(Vec<(Duration, T)>),
) -> Result<()> {
    while !clients.is_past_deadline() {
        let Execution { exit_code, lines, .. } =
            clients.execute(&Vec::from_iter(command_line.split_whitespace()), None)?;
        receive(lines);
        if exit_code.is_some_and(|code| code <= exit_code_max) {
            return Ok(());
        }
        thread::sleep(RETRY_DELAY);
    }
    Err(CommandTimeout(command_line.to_owned()).into())
}
