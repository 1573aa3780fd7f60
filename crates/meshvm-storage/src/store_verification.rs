//! Reads a whole store before the node relies on it.
//!
//! LMDB trusts its page headers and crashes on a damaged one, so a child process does the reading.

use std::io;

use rustix::process::{Pid, WaitOptions, WaitStatus, waitpid};

use crate::StoreSnapshot;
use crate::files::report_corruption;

pub(crate) fn verify_snapshot(snapshot: &StoreSnapshot) -> io::Result<()> {
    if snapshot.count_entries()? == 0 {
        return Ok(());
    }
    let status = check_in_child_process(snapshot)?;
    match status.terminating_signal() {
        Some(signal @ (libc::SIGABRT | libc::SIGBUS | libc::SIGSEGV)) => {
            Err(report_corruption(format!("a page is damaged: reading it raised signal {signal}")))
        }
        Some(signal) => Err(io::Error::other(format!("the verification was interrupted by signal {signal}"))),
        None if status.exit_status() == Some(0) => Ok(()),
        // The check fails without crashing, so repeating it here yields its message.
        None => check_entries(snapshot),
    }
}

#[allow(unsafe_code)]
fn check_in_child_process(snapshot: &StoreSnapshot) -> io::Result<WaitStatus> {
    // SAFETY: the child only reads mapped pages, which the parent's snapshot keeps unchanged. It takes no lock except
    // the allocator's, which a node's other threads, all idle at start, do not hold.
    let child = match unsafe { libc::fork() } {
        -1 => return Err(io::Error::last_os_error()),
        // SAFETY: `_exit` runs no destructor, so the parent's reader slot and files stay untouched.
        0 => unsafe { libc::_exit(check_entries(snapshot).is_err().into()) },
        child => Pid::from_raw(child),
    };
    let exit = rustix::io::retry_on_intr(|| waitpid(child, WaitOptions::empty()))?;
    Ok(exit.expect("a blocking wait returns a status").1)
}

/// Checks every checksum, the key order and the entry count.
fn check_entries(snapshot: &StoreSnapshot) -> io::Result<()> {
    let (mut previous_key, mut count) = (&[][..], 0);
    for entry in snapshot.scan(&[])? {
        let (key, _) = entry?;
        // The lookup follows the keys of the branch pages, which a scan does not read.
        if key <= previous_key || snapshot.get(key)?.is_none() {
            return Err(report_corruption(format!("entry {count} is out of order")));
        }
        (previous_key, count) = (key, count + 1);
    }
    match snapshot.count_entries()? {
        expected_count if expected_count == count => Ok(()),
        expected_count => Err(report_corruption(format!("{count} of {expected_count} entries are readable"))),
    }
}
