//! Commands that a scheduler repeats until one succeeds, while their clients are killed, suspended and run twice at once.
//!
//! A run without a job id rightly starts a new job once the previous run has ended. So no client may end before the others
//! of its attempt have their job: the results do not fit in a pipe, which is drained only then. Every program must
//! therefore run exactly once.

use std::collections::BTreeSet;
use std::io::{BufRead, BufReader, Read, Write};
use std::process::{Child, Stdio};
use std::sync::{Barrier, mpsc};
use std::thread;
use std::time::Duration;

use anyhow::Result;
use rand::Rng;
use rand::rngs::SmallRng;
use rand::seq::{IndexedRandom, SliceRandom};
use rustix::process::{Pid, Signal, kill_process};
use serde_json::{Value, json};

use crate::checks::{Promise, Verdict};
use crate::clients::{Clients, RETRY_DELAY, retry_command};
use crate::faults::FaultKind;
use crate::history::{CommandKind, RepeatedCommand};
use crate::lines::Record;

pub(crate) const PROGRAM_FILE: &str = "repeated.py";
/// It creates a partition under the prefix of its own.
pub(crate) const SOURCE: &str = "
from meshvm import add, hop

def main(request):
    hop(request['partition'] + '/runs')
    add('runs', 'count', 1)
    return 'x' * 30_000
";
const PROGRAM_COUNT: usize = 40;
const LAUNCH_RATE: u32 = 100;
const FAULTY_ATTEMPT_COUNT: usize = 3;
const FAULT_DELAY_MAX: Duration = Duration::from_millis(500);
/// Longer than the silence after which a run is taken over.
const PAUSE_DURATION_MAX: Duration = Duration::from_secs(3);

struct ClientExit {
    is_success: bool,
    stdout: String,
    stderr: String,
}

impl RepeatedCommand {
    pub(crate) fn new(name: String, kind: CommandKind) -> Self {
        let (faults, unnamed_success_count, outputs, run_counts) = Default::default();
        Self { name, kind, faults, unnamed_success_count, outputs, run_counts }
    }

    fn list_program_ids(&self) -> Vec<String> {
        (0..PROGRAM_COUNT).map(|index| format!("{}/{index}", self.name)).collect()
    }

    /// Repeats the command until it succeeds or the deadline passes, and adds it to the history.
    pub(crate) fn run(mut self, clients: &Clients<'_>, faults: &[FaultKind], mut rng: SmallRng) -> Result<()> {
        let (name, mut ids) = (self.name.clone(), self.list_program_ids());
        if self.kind == CommandKind::Partitions {
            let lines = ids.iter().map(|id| json!({"partition": id, "key": "seed", "value": {}}).to_string());
            clients.write_lines(&format!("{name}.jsonl"), lines)?;
            retry_command::<Value>(clients, &format!("import --json {name}.jsonl"), 0, drop)?;
        }
        let mut job_id = (self.kind != CommandKind::Unnamed).then(|| name.clone());
        for attempt_index in (0..).take_while(|_| !clients.is_past_deadline()) {
            ids.shuffle(&mut rng);
            let lines = ids.iter().map(|id| json!({"id": id, "input": {"partition": id}}).to_string());
            clients.write_lines(&format!("{name}.jsonl"), lines)?;
            let options = match self.kind {
                CommandKind::Unnamed => format!("--inputs {name}.jsonl"),
                CommandKind::SharedOutput => format!("--inputs {name}.jsonl --output {name}-results.jsonl"),
                CommandKind::Partitions => format!("--partitions {name}/"),
            };
            let job_option = job_id.as_ref().map_or(String::new(), |job_id| format!("--job-id {job_id}"));
            let command_line = format!("run {PROGRAM_FILE} --rate {LAUNCH_RATE} {options} {job_option}");
            let faults = if attempt_index < FAULTY_ATTEMPT_COUNT { faults } else { &[] };
            for exit in self.run_attempt(clients, &command_line, faults, &mut rng)? {
                clients.open_log()?.write_all(exit.stderr.as_bytes())?;
                if exit.is_success {
                    let output_path = clients.scope.directory().join(format!("{name}-results.jsonl"));
                    let has_file = self.kind == CommandKind::SharedOutput;
                    let output = if has_file { fs_err::read_to_string(output_path)? } else { exit.stdout };
                    let parse_id = |line| Some(serde_json::from_str::<Value>(line).ok()?["id"].as_str()?.to_owned());
                    self.outputs.push(output.lines().map(parse_id).collect());
                    self.unnamed_success_count += usize::from(job_option.is_empty());
                } else if let Some((_, advice)) = exit.stderr.split_once("--job-id ") {
                    job_id = advice.split(' ').next().map(str::to_owned);
                }
            }
            if !self.outputs.is_empty() {
                break;
            }
            thread::sleep(RETRY_DELAY);
        }
        clients.lock_history().repeated_commands.push(self);
        Ok(())
    }

    /// Runs one client or two, and may kill or suspend the first.
    fn run_attempt(
        &mut self,
        clients: &Clients<'_>,
        command_line: &str,
        faults: &[FaultKind],
        rng: &mut SmallRng,
    ) -> Result<Vec<ClientExit>> {
        let duplication = Some(FaultKind::ClientDuplicate).filter(|kind| faults.contains(kind) && rng.random());
        let fault = [FaultKind::ClientKill, FaultKind::ClientPause].choose(rng).filter(|kind| faults.contains(kind));
        self.faults.extend(duplication.iter().chain(fault));
        let spawn_client = || {
            let mut command = clients.build_command(&Vec::from_iter(command_line.split_whitespace()))?;
            clients.scope.spawn_process(command.stderr(Stdio::piped()))
        };
        let mut processes = vec![spawn_client()?];
        processes.extend(duplication.map(|_| spawn_client()).transpose()?);
        let send_signal = |signal| kill_process(Pid::from_child(&processes[0]), signal);
        thread::sleep(rng.random_range(Duration::ZERO..FAULT_DELAY_MAX));
        match fault {
            Some(FaultKind::ClientKill) => send_signal(Signal::KILL)?,
            Some(_) => {
                send_signal(Signal::STOP)?;
                thread::sleep(rng.random_range(Duration::ZERO..PAUSE_DURATION_MAX));
                send_signal(Signal::CONT)?;
            }
            None => {}
        }
        let barrier = &Barrier::new(processes.len());
        thread::scope(|scope| {
            let spawn_waiter = |process| scope.spawn(move || wait_for_exit(clients, process, barrier));
            let waiters: Vec<_> = processes.into_iter().map(spawn_waiter).collect();
            waiters.into_iter().map(|waiter| waiter.join().expect("no thread panics")).collect()
        })
    }
}

/// Drains stdout once every client at `barrier` has written to it or exited.
fn wait_for_exit(clients: &Clients<'_>, mut process: Child, barrier: &Barrier) -> Result<ClientExit> {
    let mut stdout = BufReader::new(process.stdout.take().expect("stdout is piped"));
    let stderr = process.stderr.take().expect("stderr is piped");
    let (sender, output_end) = mpsc::channel();
    thread::scope(|scope| {
        let stderr = scope.spawn(|| {
            let _sender = sender;
            std::io::read_to_string(stderr)
        });
        let stdout = scope.spawn(|| {
            let outcome = stdout.fill_buf().map(drop);
            barrier.wait();
            outcome.and_then(|()| std::io::read_to_string(stdout.by_ref()))
        });
        clients.wait_for_process(&mut process, &output_end, None)?;
        let [stdout, stderr] = [stdout, stderr].map(|reader| reader.join().expect("no thread panics"));
        Ok(ClientExit { is_success: process.wait()?.success(), stdout: stdout?, stderr: stderr? })
    })
}

/// Reads how often each program of the commands has written.
pub(crate) fn read_run_counts(clients: &Clients<'_>) -> Result<()> {
    let mut records: Vec<(Duration, Record)> = Vec::new();
    // Without their counts, the commands would seem to have run no program.
    retry_command(clients, &format!("export --partitions {}", clients.repeat_prefix), 0, |lines| records = lines)
        .inspect_err(|_| clients.lock_history().repeated_commands.clear())?;
    for command in &mut clients.lock_history().repeated_commands {
        let prefix = format!("{}/", command.name);
        let parse_count = |(_, record): &(Duration, Record)| {
            let id = record.partition.strip_suffix("/runs").filter(|id| id.starts_with(&prefix))?;
            Some((id.to_owned(), record.value["count"].as_u64()?))
        };
        command.run_counts = records.iter().filter_map(parse_count).collect();
    }
    Ok(())
}

pub(crate) fn check_commands(commands: &[RepeatedCommand]) -> Verdict {
    let mut verdict = Verdict::new(Promise::RepeatsRunOnce);
    for command @ RepeatedCommand { name, outputs, run_counts, .. } in commands {
        let ids = BTreeSet::from_iter(command.list_program_ids());
        if outputs.is_empty() {
            verdict.report(format!("{name} has not succeeded within --timeout"));
        }
        if command.unnamed_success_count > 1 {
            verdict.report(format!("{name}: two runs without a job id succeeded"));
        }
        for output in outputs {
            if output.len() != ids.len() || BTreeSet::from_iter(output.iter().flatten().cloned()) != ids {
                verdict.report(format!("{name}: an output of {} lines lacks or repeats results", output.len()));
            }
        }
        for id in BTreeSet::from_iter(ids.iter().chain(run_counts.keys())) {
            let (count, expected_count) = (run_counts.get(id).copied().unwrap_or(0), u64::from(ids.contains(id)));
            // A command that has timed out may not have launched every program.
            if count > expected_count || (count < expected_count && !outputs.is_empty()) {
                verdict.report(format!("program {id} ran {count} times instead of {expected_count}"));
            }
        }
    }
    let fault_count: usize = commands.iter().map(|command| command.faults.len()).sum();
    verdict.evidence = format!("{} commands, {fault_count} client faults", commands.len());
    verdict
}

#[test]
fn checker_reports_each_kind_of_violation() {
    let mut command = RepeatedCommand::new("a".to_owned(), CommandKind::Unnamed);
    command.outputs = vec![command.list_program_ids().into_iter().map(Some).collect()];
    command.run_counts = command.list_program_ids().into_iter().map(|id| (id, 1)).collect();
    assert_eq!(check_commands(&[command.clone()]).violation_count, 0);
    let corruptions: [fn(&mut RepeatedCommand); 7] = [
        |command| command.outputs.clear(),
        |command| command.unnamed_success_count = 2,
        |command| command.outputs[0][0] = None,
        |command| command.outputs[0].push(Some("a/0".to_owned())),
        |command| _ = command.run_counts.insert("a/0".to_owned(), 2),
        |command| _ = command.run_counts.insert("a/0/runs".to_owned(), 1),
        |command| _ = command.run_counts.remove("a/0"),
    ];
    for corrupt in corruptions {
        let mut command = command.clone();
        corrupt(&mut command);
        assert_eq!(check_commands(&[command]).violation_count, 1);
    }
}
