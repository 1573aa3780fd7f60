//! Prepares the process for many sockets: a command may connect to every node, and a node has up to two per peer and lane.

use rustix::io::fcntl_dupfd_cloexec;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

/// Takes 64 KiB of kernel memory.
const TABLE_LENGTH: u64 = 8192;

/// Raises the soft limit, which is usually 1,024, and grows the descriptor table. Call it before the first thread starts.
///
/// Linux doubles the table from 64 entries on. In a process with several threads, each doubling blocks the caller for an
/// RCU grace period, which is tens of milliseconds (journal/regressions.md).
pub(crate) fn reserve_descriptors() {
    let limit = getrlimit(Resource::Nofile);
    let _ = setrlimit(Resource::Nofile, Rlimit { current: limit.maximum, ..limit });
    let length = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX).min(TABLE_LENGTH);
    // The table never shrinks.
    drop(fcntl_dupfd_cloexec(std::io::stderr(), length as i32 - 1));
}

#[test]
#[cfg(target_os = "linux")]
fn descriptor_table_grows_in_advance() {
    reserve_descriptors();
    let status = fs_err::read_to_string("/proc/self/status").unwrap();
    let length: u64 = status.lines().find_map(|line| line.strip_prefix("FDSize:")).unwrap().trim().parse().unwrap();
    assert!(length >= getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX).min(TABLE_LENGTH), "FDSize is {length}");
}
