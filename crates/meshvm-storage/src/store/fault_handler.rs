//! Turns a crash inside LMDB into a report of corruption.
//!
//! LMDB trusts its page headers, and the kernel reports a truncated file or an unreadable block as `SIGBUS`. The
//! process cannot continue after either. So the signal handler leaves a marker file, with which the store refuses to
//! open, and executes the program again.
#![allow(unsafe_code)]

use std::cell::Cell;
use std::ffi::{CStr, CString, c_char, c_int, c_void};
use std::marker::PhantomData;
use std::os::unix::ffi::OsStringExt;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicBool, AtomicPtr, Ordering::SeqCst};
use std::{env, mem, ptr};

const SIGNALS: [c_int; 4] = [libc::SIGABRT, libc::SIGBUS, libc::SIGFPE, libc::SIGSEGV];
const MESSAGE: &str = "error: a damaged page of the store crashed the node; it rebuilds its data at its next start\n";

static PREVIOUS_ACTIONS: OnceLock<[libc::sigaction; SIGNALS.len()]> = OnceLock::new();
static COMMAND: OnceLock<Option<Command>> = OnceLock::new();
static SHOULD_RESTART: AtomicBool = AtomicBool::new(false);

thread_local! {
    /// The marker file of the store that this thread is using, or null.
    static FAULT_MARKER: Cell<*const c_char> = const { Cell::new(ptr::null()) };
}

/// What follows a crash inside the store, once the store is marked as damaged.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum FaultAction {
    /// The process executes its command line again, and keeps its id.
    Restart,
    /// The signal ends the process.
    Exit,
}

/// Sets the action for the whole process. Without a call, such a crash leaves no trace in the store.
pub fn handle_store_faults(action: FaultAction) {
    SHOULD_RESTART.store(action == FaultAction::Restart, SeqCst);
    COMMAND.get_or_init(Command::capture);
    PREVIOUS_ACTIONS.get_or_init(|| SIGNALS.map(install_handler));
}

/// While it exists, a crash of the calling thread is attributed to a store.
pub(super) struct FaultScope<'a> {
    outer_marker: *const c_char,
    _marker: PhantomData<&'a CStr>,
}

impl<'a> FaultScope<'a> {
    pub(super) fn enter(marker_path: &'a CStr) -> Self {
        Self { outer_marker: FAULT_MARKER.replace(marker_path.as_ptr()), _marker: PhantomData }
    }
}

impl Drop for FaultScope<'_> {
    fn drop(&mut self) {
        FAULT_MARKER.set(self.outer_marker);
    }
}

/// The arguments of `execv`, prepared in advance because a signal handler cannot allocate.
struct Command {
    program: CString,
    /// Ends with null. Unlike raw pointers, atomic ones may be in a static.
    arguments: Vec<AtomicPtr<c_char>>,
}

impl Command {
    fn capture() -> Option<Self> {
        let program = CString::new(env::current_exe().ok()?.into_os_string().into_vec()).ok()?;
        let arguments = env::args_os().map(|argument| CString::new(argument.into_vec()).ok().map(CString::into_raw));
        let arguments = arguments.chain([Some(ptr::null_mut())]).map(|pointer| pointer.map(AtomicPtr::new));
        Some(Self { program, arguments: arguments.collect::<Option<_>>()? })
    }
}

/// Returns the previous action.
fn install_handler(signal: c_int) -> libc::sigaction {
    // SAFETY: zeros are a valid `sigaction`, and `handle_signal` has the signature that `SA_SIGINFO` selects.
    unsafe {
        let (mut action, mut previous): (libc::sigaction, libc::sigaction) = mem::zeroed();
        action.sa_sigaction = handle_signal as *const () as usize;
        // The signal mask survives `execv`, so the signal must not be blocked during the handler.
        action.sa_flags = libc::SA_SIGINFO | libc::SA_ONSTACK | libc::SA_NODEFER;
        libc::sigaction(signal, &action, &mut previous);
        previous
    }
}

extern "C" fn handle_signal(signal: c_int, information: *mut libc::siginfo_t, _: *mut c_void) {
    // SAFETY: every call is async-signal-safe. The kernel passes a valid `information`, a `FaultScope` of this thread
    // keeps `marker_path` alive, and `AtomicPtr` has the layout of a pointer.
    unsafe {
        let (marker_path, is_sent) = (FAULT_MARKER.get(), (*information).si_code <= 0);
        let is_own_crash = !is_sent || (*information).si_pid() == libc::getpid();
        if !marker_path.is_null()
            && is_own_crash
            && libc::open(marker_path, libc::O_CREAT | libc::O_WRONLY | libc::O_CLOEXEC, 0o644) >= 0
        {
            libc::write(libc::STDERR_FILENO, MESSAGE.as_ptr().cast(), MESSAGE.len());
            if let Some(Some(command)) = COMMAND.get().filter(|_| SHOULD_RESTART.load(SeqCst)) {
                libc::execv(command.program.as_ptr(), command.arguments.as_ptr().cast());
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
