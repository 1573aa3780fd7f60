//! Restarts the process after a crash inside LMDB, so that the store is verified.
//!
//! LMDB trusts its page headers, and the kernel reports a truncated file or an unreadable block as `SIGBUS`. The
//! process cannot continue after either. A crash proves no damage, though: it may also be a bug, or a lack of memory.
//! So the signal handler only empties the file of page hashes and executes the program again, whose start then
//! checks every page.
#![allow(unsafe_code)]

use std::cell::Cell;
use std::ffi::{CString, OsStr, OsString, c_char, c_int, c_void};
use std::fs::File;
use std::os::fd::{AsRawFd, RawFd};
use std::os::unix::ffi::OsStringExt;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicBool, AtomicPtr, Ordering::SeqCst};
use std::{env, mem, ptr};

const SIGNALS: [c_int; 4] = [libc::SIGABRT, libc::SIGBUS, libc::SIGFPE, libc::SIGSEGV];
const MESSAGE: &str = "error: the node crashed while it used its store; its next start verifies the store\n";
/// Is set for the restarted process, which a second crash ends. A crash with another cause than damage may recur.
const RESTARTED_VARIABLE: &str = "MESHVM_RESTARTED_AFTER_CRASH";

static PREVIOUS_ACTIONS: OnceLock<[libc::sigaction; SIGNALS.len()]> = OnceLock::new();
static COMMAND: OnceLock<Option<Command>> = OnceLock::new();
static SHOULD_RESTART: AtomicBool = AtomicBool::new(false);

thread_local! {
    /// Of the store that the thread is using.
    static HASH_FILE: Cell<Option<RawFd>> = const { Cell::new(None) };
}

/// What follows a crash inside the store.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum FaultAction {
    /// The process executes its command line again, at most once, and keeps its id.
    Restart,
    /// The signal ends the process.
    Exit,
}

/// Sets the action for the whole process. Without a call, such a crash ends the process without a message.
pub fn handle_store_faults(action: FaultAction) {
    SHOULD_RESTART.store(action == FaultAction::Restart && env::var_os(RESTARTED_VARIABLE).is_none(), SeqCst);
    COMMAND.get_or_init(Command::capture);
    PREVIOUS_ACTIONS.get_or_init(|| SIGNALS.map(install_handler));
}

/// While it exists, a crash of the calling thread is attributed to the store of a hash file.
pub(super) struct FaultScope {
    outer_hash_file: Option<RawFd>,
}

impl FaultScope {
    pub(super) fn enter(hash_file: &File) -> Self {
        Self { outer_hash_file: HASH_FILE.replace(Some(hash_file.as_raw_fd())) }
    }
}

impl Drop for FaultScope {
    fn drop(&mut self) {
        HASH_FILE.set(self.outer_hash_file);
    }
}

/// The arguments of `execve`, prepared in advance because a signal handler cannot allocate.
struct Command {
    program: CString,
    arguments: Vec<AtomicPtr<c_char>>,
    environment: Vec<AtomicPtr<c_char>>,
}

impl Command {
    fn capture() -> Option<Self> {
        let program = CString::new(env::current_exe().ok()?.into_os_string().into_vec()).ok()?;
        let variables = env::vars_os().chain([(RESTARTED_VARIABLE.into(), "1".into())]);
        let environment = build_string_array(variables.map(|(name, value)| [name, value].join(OsStr::new("="))))?;
        Some(Self { program, arguments: build_string_array(env::args_os())?, environment })
    }
}

/// The array ends with null. Unlike raw pointers, atomic ones may be in a static.
fn build_string_array(strings: impl Iterator<Item = OsString>) -> Option<Vec<AtomicPtr<c_char>>> {
    let pointers = strings.map(|string| CString::new(string.into_vec()).ok().map(CString::into_raw));
    pointers.chain([Some(ptr::null_mut())]).map(|pointer| pointer.map(AtomicPtr::new)).collect()
}

/// Returns the previous action.
fn install_handler(signal: c_int) -> libc::sigaction {
    // SAFETY: zeros are a valid `sigaction`, and `handle_signal` has the signature that `SA_SIGINFO` selects.
    unsafe {
        let (mut action, mut previous): (libc::sigaction, libc::sigaction) = mem::zeroed();
        action.sa_sigaction = handle_signal as *const () as usize;
        // The signal mask survives `execve`, so the signal must not be blocked during the handler.
        action.sa_flags = libc::SA_SIGINFO | libc::SA_ONSTACK | libc::SA_NODEFER;
        libc::sigaction(signal, &action, &mut previous);
        previous
    }
}

extern "C" fn handle_signal(signal: c_int, information: *mut libc::siginfo_t, _: *mut c_void) {
    // SAFETY: every call is async-signal-safe. The kernel passes a valid `information`, and `AtomicPtr` has the layout
    // of a pointer.
    unsafe {
        let is_sent = (*information).si_code <= 0;
        let is_own_crash = !is_sent || (*information).si_pid() == libc::getpid();
        if let Some(hash_file) = HASH_FILE.get().filter(|_| is_own_crash) {
            libc::ftruncate(hash_file, 0);
            libc::write(libc::STDERR_FILENO, MESSAGE.as_ptr().cast(), MESSAGE.len());
            if let Some(Some(command)) = COMMAND.get().filter(|_| SHOULD_RESTART.load(SeqCst)) {
                libc::execve(
                    command.program.as_ptr(),
                    command.arguments.as_ptr().cast(),
                    command.environment.as_ptr().cast(),
                );
            }
        }
        // A faulting instruction raises the signal again when this returns, now for the previous action.
        match PREVIOUS_ACTIONS.get().zip(SIGNALS.iter().position(|&other| other == signal)) {
            Some((actions, index)) if !is_sent => _ = libc::sigaction(signal, &actions[index], ptr::null_mut()),
            _ => {
                libc::signal(signal, libc::SIG_DFL);
                libc::raise(signal);
            }
        }
    }
}
