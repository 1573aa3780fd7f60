//! A directory and a process group that do not outlive this process, however it ends.
//!
//! No code of ours runs after SIGKILL, so two shell processes do the cleanup. The first leads the process group and
//! kills it when its stdin, a pipe from this process, closes. The second then removes the directory.

use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError, Weak};

use anyhow::{Context, Result};
use rustix::io::Errno;
use rustix::process::{Pid, WaitOptions, waitpgid};
use signal_hook::consts::{SIGHUP, SIGINT, SIGTERM};

/// The kernel sends SIGHUP to an orphaned process group that has a stopped member.
const KILL_GROUP_SCRIPT: &str = "trap '' HUP INT TERM; read -r _; kill -s KILL 0";
/// The first attempt can race with a killed process that is still creating a file.
const REMOVE_DIRECTORY_SCRIPT: &str =
    r#"trap '' HUP INT TERM; read -r _; rm -rf -- "$1" || { sleep 1; rm -rf -- "$1"; }"#;

static LIVE_SCOPES: Mutex<Vec<Weak<Mutex<Watchdogs>>>> = Mutex::new(Vec::new());

/// Dropping the last clone kills the scope's processes and removes its directory.
#[derive(Clone)]
pub struct TemporaryScope {
    directory: PathBuf,
    watchdogs: Arc<Mutex<Watchdogs>>,
}

struct Watchdogs {
    group_leader: Child,
    directory_remover: Child,
}

impl TemporaryScope {
    /// Creates a scope in the system's temporary directory.
    pub fn new() -> Result<Self> {
        Self::new_in(&std::env::temp_dir())
    }

    /// Creates a scope whose directory is a new child of `parent_directory`.
    pub fn new_in(parent_directory: &Path) -> Result<Self> {
        let mut live_scopes = lock(&LIVE_SCOPES);
        let directory = tempfile::Builder::new().prefix("meshvm-").tempdir_in(parent_directory)?;
        let mut group_leader = build_watchdog(KILL_GROUP_SCRIPT)
            .stdin(Stdio::piped())
            .stdout(Stdio::piped())
            .spawn()
            .context("cannot start /bin/sh")?;
        let directory_remover = build_watchdog(REMOVE_DIRECTORY_SCRIPT)
            .arg(directory.path())
            .stdin(group_leader.stdout.take().expect("stdout is piped"))
            .spawn()
            .context("cannot start /bin/sh")?;
        let watchdogs = Arc::new(Mutex::new(Watchdogs { group_leader, directory_remover }));
        live_scopes.retain(|scope| scope.strong_count() > 0);
        live_scopes.push(Arc::downgrade(&watchdogs));
        Ok(Self { directory: directory.keep(), watchdogs })
    }

    pub fn directory(&self) -> &Path {
        &self.directory
    }

    pub fn get_process_group(&self) -> Pid {
        Pid::from_child(&lock(&self.watchdogs).group_leader)
    }

    /// Starts `command` in the scope's process group, which cannot read from the terminal.
    pub fn spawn_process(&self, command: &mut Command) -> Result<Child> {
        let watchdogs = lock(&self.watchdogs);
        let child = command.process_group(watchdogs.group_leader.id() as i32).spawn();
        child.with_context(|| format!("cannot start {}", command.get_program().display()))
    }
}

impl Watchdogs {
    fn clean_up(&mut self) {
        if self.group_leader.stdin.take().is_some() {
            let group = Pid::from_child(&self.group_leader);
            while matches!(waitpgid(group, WaitOptions::empty()), Ok(_) | Err(Errno::INTR)) {}
            // The only possible error is that the process has been reaped already.
            let _ = self.directory_remover.wait();
        }
    }
}

impl Drop for Watchdogs {
    fn drop(&mut self) {
        self.clean_up();
    }
}

/// Makes SIGINT, SIGTERM and SIGHUP finish the cleanup of every scope before this process exits, instead of after it.
pub fn clean_up_on_signal() -> Result<()> {
    clean_up_on_signals(&[SIGINT, SIGTERM, SIGHUP])
}

/// Like [`clean_up_on_signal`], for `signals` only.
pub fn clean_up_on_signals(signals: &[i32]) -> Result<()> {
    let mut signals = signal_hook::iterator::Signals::new(signals)?;
    std::thread::spawn(move || {
        let Some(signal) = signals.forever().next() else { return };
        // The locks are held until the exit, so that no other thread starts a process or a scope.
        let live_scopes = lock(&LIVE_SCOPES);
        let scopes: Vec<_> = live_scopes.iter().filter_map(Weak::upgrade).collect();
        let mut guards: Vec<_> = scopes.iter().map(|scope| lock(scope)).collect();
        guards.iter_mut().for_each(|watchdogs| watchdogs.clean_up());
        std::process::exit(128 + signal);
    });
    Ok(())
}

/// Blocks until the exit if a signal is being handled, so that an error caused by the cleanup is never reported.
impl Drop for TemporaryScope {
    fn drop(&mut self) {
        drop(lock(&LIVE_SCOPES));
    }
}

fn build_watchdog(script: &str) -> Command {
    let mut command = Command::new("/bin/sh");
    command.args(["-c", script, "meshvm-watchdog"]).stdout(Stdio::null()).stderr(Stdio::null()).process_group(0);
    command
}

pub(crate) fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}
