//! One node process of a local cluster.
//!
//! The process holds an exclusive lock on its pid file, which it inherits as stdin. A pid is therefore signalled only
//! while it belongs to the node, also after a reboot or in a copy of the cluster's directory.

use std::fs::TryLockError;
use std::io::{ErrorKind, Write};
use std::os::unix::fs::PermissionsExt;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::sync::Mutex;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::thread;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use fs_err::{File, OpenOptions};
use meshvm_protocol::NodeId;
use rustix::io::Errno;
use rustix::process::{Pid, Signal, kill_process};

use crate::scope::lock;
use crate::{TemporaryScope, wait_until};

const KILL_TIMEOUT: Duration = Duration::from_secs(60);
const THROTTLED_RUN_DURATION: Duration = Duration::from_millis(20);
const LOG_TAIL_LINE_COUNT: usize = 10;

pub struct LocalNode {
    pub id: NodeId,
    pub address: String,
    pub data_directory: PathBuf,
    /// The node's stderr, appended across restarts.
    pub log_path: PathBuf,
    pid_path: PathBuf,
    /// The process if it is our child, to be reaped.
    child: Mutex<Option<Child>>,
}

impl LocalNode {
    pub(super) fn new(cluster_directory: &Path, log_directory: &Path, id: NodeId, address: String) -> Self {
        let data_directory = cluster_directory.join(format!("node-{id}"));
        let (log_path, pid_path) = (log_directory.join(format!("node-{id}.log")), data_directory.with_extension("pid"));
        Self { id, address, data_directory, log_path, pid_path, child: Mutex::new(None) }
    }

    /// Returns the pid of the node's process, running or paused, or `None` if there is none.
    pub fn get_pid(&self) -> Result<Option<u32>> {
        let file = match File::open(&self.pid_path) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
            file => file?,
        };
        match file.file().try_lock_shared() {
            Ok(()) => Ok(None),
            // The file is empty between the lock and the start of the process.
            Err(TryLockError::WouldBlock) => Ok(std::io::read_to_string(file)?.trim().parse().ok()),
            Err(TryLockError::Error(error)) => Err(error).context(format!("cannot lock {}", self.pid_path.display())),
        }
    }

    /// Sends SIGKILL if the node is running.
    pub fn send_kill(&self) -> Result<()> {
        self.send_signal(Signal::KILL).map(drop)
    }

    /// Sends SIGKILL if the node is running, and waits for its exit.
    pub fn kill(&self) -> Result<()> {
        self.send_kill()?;
        self.wait_for_exit(KILL_TIMEOUT)
    }

    /// Sends SIGTERM if the node is running, and waits for its exit.
    pub fn stop(&self) -> Result<()> {
        self.send_signal(Signal::TERM)?;
        self.wait_for_exit(KILL_TIMEOUT)
    }

    /// Sends SIGSTOP.
    pub fn pause(&self) -> Result<()> {
        ensure!(self.send_signal(Signal::STOP)?, "cannot pause node {}: it is not running", self.id);
        Ok(())
    }

    /// Lets the node run only a tenth of the time while `action` runs.
    pub fn throttle_during<T>(&self, action: impl FnOnce() -> T) -> Result<T> {
        thread::scope(|threads| {
            let (stop_sender, stop_receiver) = mpsc::channel::<()>();
            let throttler = threads.spawn(move || {
                while stop_receiver.recv_timeout(THROTTLED_RUN_DURATION) == Err(RecvTimeoutError::Timeout) {
                    self.pause()?;
                    thread::sleep(9 * THROTTLED_RUN_DURATION);
                    self.resume()?;
                }
                anyhow::Ok(())
            });
            let output = action();
            drop(stop_sender);
            throttler.join().expect("the throttler does not panic").map(|()| output)
        })
    }

    /// Sends SIGCONT.
    pub fn resume(&self) -> Result<()> {
        ensure!(self.send_signal(Signal::CONT)?, "cannot resume node {}: it is not running", self.id);
        Ok(())
    }

    /// Kills the node and removes its data directory.
    pub fn wipe(&self) -> Result<()> {
        self.kill()?;
        if self.data_directory.exists() {
            fs_err::remove_dir_all(&self.data_directory)?;
        }
        Ok(())
    }

    pub fn read_log_tail(&self) -> String {
        let log = fs_err::read(&self.log_path).unwrap_or_else(|error| error.to_string().into_bytes());
        let log = String::from_utf8_lossy(&log);
        let lines: Vec<_> = log.lines().collect();
        lines[lines.len().saturating_sub(LOG_TAIL_LINE_COUNT)..].join("\n")
    }

    /// Starts `command` as the node's process. Returns `false` if the node is running already.
    pub(super) fn spawn_process(&self, mut command: Command, scope: Option<&TemporaryScope>) -> Result<bool> {
        let mut child = lock(&self.child);
        if self.get_pid()?.is_some() {
            return Ok(false);
        }
        let mut pid_file = OpenOptions::new().create(true).read(true).write(true).open(&self.pid_path)?;
        // A concurrent `get_pid` holds a shared lock for a moment.
        wait_until(&format!("{} is unlocked", self.pid_path.display()), Duration::from_secs(5), || {
            Ok(pid_file.file().try_lock().is_ok())
        })?;
        pid_file.set_len(0)?;
        let log_file = OpenOptions::new().create(true).append(true).open(&self.log_path)?;
        // Messages may quote keys.
        log_file.set_permissions(PermissionsExt::from_mode(0o600))?;
        command.stdin(pid_file.file().try_clone()?).stdout(Stdio::null()).stderr(log_file.into_file());
        let new_child = match scope {
            Some(scope) => scope.spawn_process(&mut command)?,
            None => command.process_group(0).spawn().with_context(|| format!("cannot start node {}", self.id))?,
        };
        pid_file.write_all(format!("{}\n", new_child.id()).as_bytes())?;
        if let Some(mut previous_child) = child.replace(new_child) {
            previous_child.wait()?;
        }
        Ok(true)
    }

    /// Returns whether the node was running.
    pub fn send_signal(&self, signal: Signal) -> Result<bool> {
        let Some(pid) = self.get_pid()?.and_then(|pid| Pid::from_raw(i32::try_from(pid).ok()?)) else {
            return Ok(false);
        };
        match kill_process(pid, signal) {
            Ok(()) => Ok(true),
            Err(Errno::SRCH) => Ok(false),
            Err(error) => Err(error).context(format!("cannot signal node {} (pid {})", self.id, pid.as_raw_nonzero())),
        }
    }

    pub(super) fn wait_for_exit(&self, timeout: Duration) -> Result<()> {
        let mut child = lock(&self.child);
        wait_until(&format!("node {} has exited", self.id), timeout, || Ok(self.get_pid()?.is_none()))?;
        if let Some(mut child) = child.take() {
            child.wait()?;
        }
        Ok(())
    }
}
