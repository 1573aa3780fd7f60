//! Reads the counters of Linux's `/proc`, as proc(5) defines them. A function returns `None` if its file or field is
//! absent, as on other systems.

use std::fmt::Display;
use std::fs::{File, read_to_string};
use std::os::unix::fs::FileExt;
use std::time::Duration;

/// Returns the number that follows `label` in `/proc/{file_name}`, for example `"rchar:"` in `"self/io"`.
pub fn read_counter(file_name: &str, label: &str) -> Option<u64> {
    let text = read_to_string(format!("/proc/{file_name}")).ok()?;
    text.split_whitespace().skip_while(|word| *word != label).nth(1)?.parse().ok()
}

/// Returns a memory size of `process`, a pid or `"self"`, in bytes. `label` is for example `"VmHWM:"`.
pub fn read_memory_bytes(process: impl Display, label: &str) -> Option<u64> {
    Some(read_counter(&format!("{process}/status"), label)? << 10)
}

/// Returns the bytes that all processes have written to block devices since boot.
pub fn read_device_written_bytes() -> Option<u64> {
    Some(read_counter("vmstat", "pgpgout")? << 10)
}

/// Returns the reads, bytes read, writes and bytes written that the host's disks have completed since boot, from
/// `/sys/block`. Partitions and virtual devices are omitted, because their disks count the same operations.
pub fn read_host_disk_counters() -> Option<[u64; 4]> {
    const SECTOR_BYTES: u64 = 512;
    let mut totals = [0; 4];
    let directories = std::fs::read_dir("/sys/block").ok()?.flatten().map(|entry| entry.path());
    let disks = directories.filter(|directory| directory.join("device").exists());
    for text in disks.filter_map(|directory| read_to_string(directory.join("stat")).ok()) {
        let fields: Vec<u64> = text.split_whitespace().map_while(|field| field.parse().ok()).collect();
        let [read_count, _, read_sectors, _, write_count, _, written_sectors] = *fields.first_chunk()?;
        let counters = [read_count, read_sectors * SECTOR_BYTES, write_count, written_sectors * SECTOR_BYTES];
        totals.iter_mut().zip(counters).for_each(|(total, counter)| *total += counter);
    }
    Some(totals)
}

/// Returns the bytes that the host's network interfaces, other than loopback, have received and sent.
pub fn read_host_network_bytes() -> Option<u64> {
    const SENT_BYTES_INDEX: usize = 8;
    let text = read_to_string("/proc/net/dev").ok()?;
    let interfaces = text.lines().filter_map(|line| line.split_once(':')).filter(|(name, _)| name.trim() != "lo");
    let fields = interfaces.flat_map(|(_, counters)| counters.split_whitespace().step_by(SENT_BYTES_INDEX));
    fields.map(|field| field.parse::<u64>().ok()).sum()
}

/// Returns the time that the host's cores have spent on any process or interrupt.
pub fn read_host_cpu_time() -> Option<Duration> {
    read_busy_and_stolen_time().map(|[busy_time, _]| busy_time)
}

/// Returns [`read_host_cpu_time`], and the time for which a hypervisor has not run the cores although they had work.
pub fn read_busy_and_stolen_time() -> Option<[Duration; 2]> {
    let text = read_to_string("/proc/stat").ok()?;
    let ticks: Vec<u64> = text.split_whitespace().skip(1).map_while(|field| field.parse().ok()).collect();
    let [user, nice, system, _idle, _io_wait, interrupts, soft_interrupts, steal] = ticks.first_chunk()?;
    Some([user + nice + system + interrupts + soft_interrupts, *steal].map(convert_ticks))
}

/// Returns the TCP segments that the host has sent and received.
pub fn count_host_tcp_segments() -> Option<u64> {
    let text = read_to_string("/proc/net/snmp").ok()?;
    let mut lines = text.lines().filter(|line| line.starts_with("Tcp:")).map(str::split_whitespace);
    let fields = lines.next()?.zip(lines.next()?).filter(|(name, _)| matches!(*name, "InSegs" | "OutSegs"));
    fields.map(|(_, value)| value.parse::<u64>().ok()).sum()
}

/// Fields of `/proc/{process}/stat`.
pub struct ProcessStatistics {
    pub parent_pid: u32,
    pub major_fault_count: u64,
    /// User and system time, including that of the children that the process has reaped.
    pub cpu_time: Duration,
}

impl ProcessStatistics {
    /// `process` is a pid, `"self"` or `"thread-self"`.
    pub fn read(process: impl Display) -> Option<Self> {
        Self::parse(&read_to_string(format!("/proc/{process}/stat")).ok()?)
    }

    fn parse(text: &str) -> Option<Self> {
        // Field 2, the command name, may contain spaces and parentheses.
        let (_, fields) = text.rsplit_once(')')?;
        let parse_field = |number: usize| fields.split_whitespace().nth(number - 3)?.parse::<u64>().ok();
        Some(Self {
            parent_pid: parse_field(4)?.try_into().ok()?,
            major_fault_count: parse_field(12)?,
            cpu_time: convert_ticks((14..=17).map(parse_field).sum::<Option<u64>>()?),
        })
    }
}

/// Samples this process's anonymous memory with one system call and no allocation.
pub struct AnonymousMemoryReader(File);

impl AnonymousMemoryReader {
    pub fn open() -> Option<Self> {
        File::open("/proc/self/statm").ok().map(Self)
    }

    pub fn read_bytes(&self) -> Option<usize> {
        let mut buffer = [0; 128];
        let length = self.0.read_at(&mut buffer, 0).ok()?;
        // The second field counts all resident pages, and the third those of files and shared memory.
        let mut page_counts = str::from_utf8(&buffer[..length]).ok()?.split(' ').map(str::parse::<usize>);
        let (resident_count, shared_count) = (page_counts.nth(1)?.ok()?, page_counts.next()?.ok()?);
        Some(resident_count.saturating_sub(shared_count) * rustix::param::page_size())
    }
}

fn convert_ticks(tick_count: u64) -> Duration {
    Duration::from_secs(tick_count) / rustix::param::clock_ticks_per_second() as u32
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn statistics_follow_a_command_name_with_parentheses() {
        let statistics = ProcessStatistics::parse("9 (a) 1 (b) S 4 5 6 7 -1 9 10 11 12 13 100 200 300 400 18").unwrap();
        assert_eq!((statistics.parent_pid, statistics.major_fault_count), (4, 12));
        assert_eq!(statistics.cpu_time, convert_ticks(1000));
    }

    #[test]
    #[cfg(target_os = "linux")]
    fn this_process_has_counters() {
        assert_eq!(ProcessStatistics::read("self").unwrap().parent_pid, std::os::unix::process::parent_id());
        assert_eq!(read_counter("self/status", "Pid:"), Some(std::process::id().into()));
        assert_eq!(read_memory_bytes("self", "Absent:"), None);
    }
}
