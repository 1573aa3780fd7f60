//! After any damage, the log replays a prefix of its records and continues from there.

use std::fs;
use std::path::{Path, PathBuf};
use std::sync::mpsc;

use bytes::Bytes;
use meshvm_storage::{LogAppender, LogReplay, is_corruption};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use tempfile::TempDir;

const SEGMENT_BYTES: u64 = 100;

type Records = Vec<(u64, Bytes)>;

struct TestLog {
    appender: LogAppender,
    syncs: mpsc::Receiver<std::io::Result<u64>>,
    records: Records,
}

impl TestLog {
    fn open(directory: &Path, position: u64) -> Self {
        let mut replay = LogReplay::open(directory, position).unwrap();
        let records = std::iter::from_fn(|| replay.read_record().unwrap()).collect();
        let (sender, syncs) = mpsc::channel();
        Self { appender: replay.finish(SEGMENT_BYTES, move |sync| drop(sender.send(sync))).unwrap(), syncs, records }
    }

    fn append(&mut self, content: Bytes) {
        let header_length = content.len() / 3;
        self.records.push((self.appender.append(&content[..header_length], content.slice(header_length..)), content));
    }

    fn sync(&mut self) {
        self.appender.submit();
        while self.syncs.recv().unwrap().unwrap() < self.appender.end() {}
    }

    /// Appends `count` random records, syncing after every `batch_length`.
    fn fill(&mut self, count: usize, batch_length: usize) {
        let mut random = StdRng::seed_from_u64(count as u64);
        for index in 1..=count {
            self.append((0..random.random_range(0..30)).map(|_| random.random::<u8>()).collect());
            if index % batch_length == 0 {
                self.sync();
            }
        }
    }
}

fn list_segments(directory: &Path) -> Vec<PathBuf> {
    let mut paths: Vec<_> = fs::read_dir(directory).unwrap().map(|entry| entry.unwrap().path()).collect();
    paths.sort();
    paths
}

fn parse_start(path: &Path) -> u64 {
    path.file_stem().unwrap().to_str().unwrap().parse().unwrap()
}

#[test]
fn inline_and_background_syncs_keep_the_order_of_records_and_reports() {
    let directory = TempDir::new().unwrap();
    let mut log = TestLog::open(directory.path(), 0);
    log.append(Bytes::from_static(b"a new log is idle"));
    assert!(log.appender.can_submit_inline());
    log.appender.submit_inline();
    assert_eq!(log.syncs.try_recv().unwrap().unwrap(), log.appender.end());

    let mut random = StdRng::seed_from_u64(1);
    for index in 0..200 {
        log.append(vec![index; 20].into());
        if random.random() {
            log.appender.submit_inline()
        } else {
            log.appender.submit()
        }
        std::thread::sleep(std::time::Duration::from_micros(random.random_range(0..1500)));
    }
    log.append(vec![0; 1 << 20].into());
    assert!(!log.appender.can_submit_inline());
    log.appender.submit_inline();
    let end = log.appender.end();
    drop(log.appender);
    let positions: Vec<_> = log.syncs.iter().map(Result::unwrap).collect();
    assert!(positions.is_sorted() && positions.last() == Some(&end), "{positions:?}");
    assert!(TestLog::open(directory.path(), 0).records == log.records);
}

/// Damages a log of several segments at each offset in turn.
fn check_every_offset(damage: impl Fn(&mut Vec<u8>, usize)) {
    let original = TempDir::new().unwrap();
    let mut log = TestLog::open(original.path(), 0);
    log.fill(12, 2);
    let segments = list_segments(original.path());
    assert!(segments.len() >= 2);
    for position in 0..log.appender.end() {
        let directory = TempDir::new().unwrap();
        let damaged_path = segments.iter().rfind(|path| parse_start(path) <= position).unwrap();
        for path in &segments {
            let mut content = fs::read(path).unwrap();
            if path == damaged_path {
                damage(&mut content, (position - parse_start(path)) as usize);
            }
            fs::write(directory.path().join(path.file_name().unwrap()), content).unwrap();
        }
        let intact_count = log.records.iter().filter(|(start, data)| start + data.len() as u64 <= position).count();
        let mut recovered = TestLog::open(directory.path(), 0);
        assert_eq!(recovered.records, log.records[..intact_count], "position {position}");

        // The same record again ends exactly where its old successor starts, which must not reappear.
        recovered.append(log.records[intact_count].1.clone());
        recovered.sync();
        drop(recovered);
        assert_eq!(TestLog::open(directory.path(), 0).records, log.records[..=intact_count], "position {position}");
    }
}

#[test]
fn truncation_at_every_offset_leaves_the_records_before_it() {
    check_every_offset(Vec::truncate);
}

#[test]
fn a_bit_flip_at_every_offset_leaves_the_records_before_it() {
    check_every_offset(|content, offset| content[offset] ^= 1 << (offset % 8));
}

#[test]
fn records_are_readable_by_position_and_replayed() {
    let directory = TempDir::new().unwrap();
    let mut log = TestLog::open(directory.path(), 0);
    log.fill(6000, 2000);
    for (position, content) in &log.records {
        assert_eq!(log.appender.reader().read(*position, content.len()).unwrap(), content);
    }
    drop(log.appender);
    assert_eq!(TestLog::open(directory.path(), 0).records, log.records);
}

#[test]
fn replay_needs_its_first_segment() {
    let directory = TempDir::new().unwrap();
    let mut log = TestLog::open(directory.path(), 0);
    log.fill(20, 1);
    let position = log.appender.end();
    log.fill(10, 1);
    log.appender.discard_before(position);
    drop(log.appender);
    assert_eq!(TestLog::open(directory.path(), position).records, log.records[20..]);
    assert!(is_corruption(&LogReplay::open(directory.path(), 0).err().unwrap()));
    assert!(is_corruption(&LogReplay::open(TempDir::new().unwrap().path(), position).err().unwrap()));
}

#[test]
fn positions_continue_after_a_replay_position_that_was_never_synced() {
    let directory = TempDir::new().unwrap();
    TestLog::open(directory.path(), 0).fill(2, 1);
    let mut log = TestLog::open(directory.path(), 5000);
    assert_eq!(log.appender.end(), 5000);
    log.fill(3, 1);
    drop(log.appender);
    assert_eq!(TestLog::open(directory.path(), 5000).records, log.records);
}

#[test]
fn a_write_error_is_reported_and_nothing_is_synced_after_it() {
    let directory = TempDir::new().unwrap();
    let mut log = TestLog::open(directory.path(), 0);
    log.fill(20, 20);
    fs::remove_dir_all(directory.path()).unwrap();
    for _ in 0..2 {
        log.append("record".into());
        log.appender.submit();
    }
    assert!(log.syncs.recv().unwrap().unwrap_err().to_string().contains(".log"));
    assert!(log.syncs.recv().is_err());
}
