//! Runs a `meshvm` client command and measures its process.

use std::io::Read;
use std::process::{Child, Command, Stdio};
use std::sync::mpsc::{self, RecvTimeoutError};
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use meshvm_admin::TemporaryScope;
use wait4::Wait4;

use crate::exit_code;

const MEMORY_SAMPLE_INTERVAL: Duration = Duration::from_millis(20);

#[derive(Default)]
pub(super) struct ClientUsage {
    pub(super) wall_time: Duration,
    pub(super) cpu_time: Duration,
    pub(super) peak_rss_bytes: u64,
    pub(super) stderr: String,
}

/// Times `command` from before its start to after its exit. Programs that did not complete are left to the verdict.
pub(super) fn run_client(scope: &TemporaryScope, command: &mut Command) -> Result<ClientUsage> {
    let start = Instant::now();
    let mut child = scope.spawn_process(command.stdin(Stdio::null()).stdout(Stdio::null()).stderr(Stdio::piped()))?;
    // `ru_maxrss` would include the memory of this process at the time of the fork.
    let (pid, (stop_sender, stop_receiver)) = (child.id(), mpsc::channel::<()>());
    let sampler = std::thread::spawn(move || {
        let mut peak_rss_bytes = 0;
        while stop_receiver.recv_timeout(MEMORY_SAMPLE_INTERVAL) == Err(RecvTimeoutError::Timeout) {
            peak_rss_bytes = peak_rss_bytes.max(read_peak_rss_bytes(pid));
        }
        peak_rss_bytes
    });
    let mut stderr = String::new();
    child.stderr.take().expect("stderr is piped").read_to_string(&mut stderr)?;
    drop(stop_sender);
    let exit = child.wait4()?;
    let wall_time = start.elapsed();
    ensure!(
        exit.status.code().is_some_and(|code| code <= exit_code::FAILURE.into()),
        "`meshvm {}` ended with {}: {stderr}",
        command.get_args().next().unwrap_or_default().display(),
        exit.status,
    );
    let peak_rss_bytes = sampler.join().expect("the sampler does not panic");
    Ok(ClientUsage { wall_time, cpu_time: exit.rusage.utime + exit.rusage.stime, peak_rss_bytes, stderr })
}

/// Runs `command` while `transfer` takes and uses its pipe. The command's messages go to this process's stderr.
pub(super) fn run_streaming_client<T>(
    scope: &TemporaryScope,
    command: &mut Command,
    transfer: impl FnOnce(&mut Child) -> Result<T>,
) -> Result<T> {
    let mut child = scope.spawn_process(command.stderr(Stdio::inherit()))?;
    let outcome = transfer(&mut child);
    let status = child.wait()?;
    let cause = outcome.as_ref().err().map(|error| format!(": {error:#}")).unwrap_or_default();
    let name = command.get_args().next().unwrap_or_default().display();
    ensure!(status.success(), "`meshvm {name}` ended with {status}{cause}");
    outcome
}

/// Measures `work` that this process does as a client.
pub(super) fn measure_own_usage<T>(work: impl FnOnce() -> Result<T>) -> Result<(T, ClientUsage)> {
    let read_cpu_time = || Duration::try_from(rustix::time::clock_gettime(rustix::time::ClockId::ProcessCPUTime));
    let (start, start_cpu_time) = (Instant::now(), read_cpu_time()?);
    let output = work()?;
    let (wall_time, cpu_time) = (start.elapsed(), read_cpu_time()? - start_cpu_time);
    let peak_rss_bytes = read_peak_rss_bytes(std::process::id());
    Ok((output, ClientUsage { wall_time, cpu_time, peak_rss_bytes, stderr: String::new() }))
}

fn read_peak_rss_bytes(pid: u32) -> u64 {
    meshvm_procfs::read_memory_bytes(pid, "VmHWM:").unwrap_or_default()
}
