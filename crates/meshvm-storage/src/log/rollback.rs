//! Finds a log that cannot show that it has every sync that it has reported. Its data directory counts as a copy.

use std::io;
use std::path::Path;

use super::LogReader;
use super::segment_header::SegmentHeader;
use super::write_stamp::list_stamps;

/// Returns why the log in `directory` may be old. Call before it is replayed, which rewrites the evidence.
pub(crate) fn find_rollback_cause(directory: &Path) -> io::Result<Option<&'static str>> {
    if !directory.exists() {
        return Ok(None);
    }
    let Some(segment) = LogReader::open(directory)?.find_segment(u64::MAX) else { return Ok(None) };
    let stamps = list_stamps(directory)?;
    let stamped_end = stamps.iter().filter_map(|stamp| stamp.synced_end).max();
    let [header, spare] = SegmentHeader::read_both(&segment)?;
    // A node whose stamps have no position leaves the spare header as it was.
    Ok(match header.or(spare.filter(|_| stamped_end.is_some())) {
        None => Some("the header of its last log segment is damaged"),
        Some(header) if Some(header.intended_end) < stamped_end => Some("its log ends before its write stamp"),
        // The stamp is durable before the first group commit of a process.
        Some(header) if stamps.is_empty() && header.intended_end > segment.start => Some("its log has no write stamp"),
        Some(_) => None,
    })
}
