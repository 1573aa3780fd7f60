//! The log cuts a torn end and continues from there, and reports any damage to its synced records.

use std::fs;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::atomic::Ordering::Relaxed;
use std::sync::mpsc;
use std::time::Duration;

use bytes::Bytes;
use meshvm_storage::{LogAppender, LogReplay, is_corruption};
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use tempfile::TempDir;

const SEGMENT_BYTES: u64 = 100;
const HEADER_BYTES: usize = 4096;
const SECTOR_BYTES: usize = 512;

type Records = Vec<(u64, Bytes)>;

struct TestLog {
    appender: LogAppender,
    syncs: mpsc::Receiver<std::io::Result<u64>>,
    records: Records,
}

impl TestLog {
    fn open(directory: &Path, position: u64) -> Self {
        Self::open_with_segment_size(directory, position, SEGMENT_BYTES)
    }

    fn open_with_segment_size(directory: &Path, position: u64, segment_bytes: u64) -> Self {
        let mut replay = LogReplay::open(directory, position).unwrap();
        let records = std::iter::from_fn(|| replay.read_record().unwrap()).collect();
        let (sender, syncs) = mpsc::channel();
        Self { appender: replay.finish(segment_bytes, move |sync| drop(sender.send(sync))).unwrap(), syncs, records }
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
    paths.retain(|path| path.extension().is_some_and(|extension| extension == "log"));
    paths.sort();
    paths
}

fn parse_start(path: &Path) -> u64 {
    path.file_name().unwrap().to_str().unwrap()[..20].parse().unwrap()
}

/// Gives `content` the header that its segment has on the disk from the sync of `group` until the next one.
fn write_open_header(content: &mut [u8], segment_start: u64, group: Range<u64>) {
    let fields = [group.start, group.end, 0].map(u64::to_le_bytes).concat();
    let checksum = crc32fast::hash(&[&segment_start.to_le_bytes(), &fields[..]].concat());
    content[..32].copy_from_slice(&[&fields[..], &32u32.to_le_bytes(), &checksum.to_le_bytes()].concat());
}

fn edit_last_segment(directory: &Path, edit: impl FnOnce(&mut Vec<u8>)) {
    let path = list_segments(directory).pop().unwrap();
    let mut content = fs::read(&path).unwrap();
    edit(&mut content);
    fs::write(path, content).unwrap();
}

/// Rewrites the segments as format versions 1 to 3 have them.
fn remove_headers(directory: &Path) {
    for path in list_segments(directory) {
        let content = fs::read(&path).unwrap();
        let legacy_path = directory.join(format!("{:020}.log", parse_start(&path)));
        fs::write(legacy_path, content.get(HEADER_BYTES..).unwrap_or_default()).unwrap();
        fs::remove_file(path).unwrap();
    }
}

#[track_caller]
fn wait_until(is_done: impl Fn() -> bool) {
    assert!((0..60_000).any(|_| {
        std::thread::sleep(Duration::from_millis(1));
        is_done()
    }));
}

#[test]
fn inline_and_background_syncs_keep_the_order_of_records_and_reports() {
    let directory = TempDir::new().unwrap();
    let mut log = TestLog::open(directory.path(), 0);
    log.append(Bytes::from_static(b"writes zeros"));
    assert!(!log.appender.can_submit_inline());
    log.sync();
    log.append(Bytes::from_static(b"overwrites zeros"));
    wait_until(|| log.appender.can_submit_inline());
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
        std::thread::sleep(Duration::from_micros(random.random_range(0..1500)));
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

fn copy_log(source: &Path) -> TempDir {
    let directory = TempDir::new().unwrap();
    for entry in fs::read_dir(source).unwrap().map(Result::unwrap) {
        fs::copy(entry.path(), directory.path().join(entry.file_name())).unwrap();
    }
    directory
}

fn is_reported_as_corrupt(directory: &Path, position: u64) -> bool {
    let result = LogReplay::open(directory, position).and_then(|replay| replay.finish(SEGMENT_BYTES, drop));
    result.is_err_and(|error| is_corruption(&error))
}

/// Damages a log of several segments at each offset in turn. The power has failed during the last sync.
fn check_every_offset(damage: impl Fn(&mut Vec<u8>, usize)) {
    let original = TempDir::new().unwrap();
    let mut log = TestLog::open(original.path(), 0);
    log.fill(12, 2);
    let (synced_end, synced_copy) = (log.appender.end(), copy_log(original.path()));
    log.fill(12, 12);
    let segments = list_segments(original.path());
    assert!(segments.len() >= 2);
    for position in 0..log.appender.end() {
        let directory = copy_log(synced_copy.path());
        let damaged_path = segments.iter().rfind(|path| parse_start(path) <= position).unwrap();
        for path in &segments {
            let mut content = fs::read(path).unwrap();
            if Some(path) == segments.last() {
                write_open_header(&mut content, parse_start(path), synced_end..log.appender.end());
            }
            if path == damaged_path {
                damage(&mut content, HEADER_BYTES + (position - parse_start(path)) as usize);
            }
            fs::write(directory.path().join(path.file_name().unwrap()), content).unwrap();
        }
        if position < synced_end {
            assert!(is_reported_as_corrupt(directory.path(), 0), "position {position}");
            assert_eq!(list_segments(directory.path()).len(), segments.len(), "position {position}");
            continue;
        }
        let intact_count = log.records.iter().filter(|(start, data)| start + data.len() as u64 <= position).count();
        let mut recovered = TestLog::open(directory.path(), 0);
        assert_eq!(recovered.records, log.records[..intact_count], "position {position}");
        assert!(recovered.appender.has_uncertain_tail(), "position {position}");

        // The same record again ends exactly where its old successor starts, which must not reappear.
        recovered.append(log.records[intact_count].1.clone());
        recovered.sync();
        drop(recovered);
        assert_eq!(TestLog::open(directory.path(), 0).records, log.records[..=intact_count], "position {position}");
    }
}

#[test]
fn truncation_at_every_offset_is_reported_or_cuts_unsynced_records() {
    check_every_offset(Vec::truncate);
}

#[test]
fn a_bit_flip_at_every_offset_is_reported_or_cuts_unsynced_records() {
    check_every_offset(|content, offset| content[offset] ^= 1 << (offset % 8));
}

#[test]
fn damage_to_the_last_synced_record_is_reported() {
    let directory = TempDir::new().unwrap();
    let mut log = TestLog::open(directory.path(), 0);
    log.fill(1, 1);
    log.append("confirmed".into());
    log.sync();
    drop(log.appender);

    // The header alone must show it.
    fs::remove_file(directory.path().join("synced")).unwrap();
    edit_last_segment(directory.path(), |content| content[HEADER_BYTES + log.records[1].0 as usize] ^= 1);
    assert!(is_reported_as_corrupt(directory.path(), 0));
}

/// Each sector of the last sync, that of the header included, has its old or its new content.
#[test]
fn power_cut_that_drops_any_sectors_of_a_sync_keeps_the_earlier_records() {
    let mut random = StdRng::seed_from_u64(3);
    // The short records overwrite zeroed blocks, and the long ones bypass the page cache.
    for record_bytes in [300, 400_000] {
        let original = TempDir::new().unwrap();
        let mut log = TestLog::open_with_segment_size(original.path(), 0, 64 << 20);
        let mut write_group = |log: &mut TestLog| {
            let start = log.appender.end();
            for _ in 0..3 {
                let record = Bytes::from(vec![random.random_range(1..=u8::MAX); record_bytes]);
                log.records.push((log.appender.append_uncached(&[], record.clone()), record));
            }
            log.sync();
            let mut content = fs::read(&list_segments(original.path())[0]).unwrap();
            write_open_header(&mut content, 0, start..log.appender.end());
            content
        };
        let mut old_content = write_group(&mut log);
        let old_copy = copy_log(original.path());
        let new_content = write_group(&mut log);
        old_content.resize(new_content.len(), 0);
        let sectors = old_content.chunks(SECTOR_BYTES).zip(new_content.chunks(SECTOR_BYTES));
        let changed_sectors = Vec::from_iter(sectors.enumerate().filter(|(_, (old, new))| old != new));
        let mut verdicts = std::collections::BTreeSet::new();
        for case in 0..24 {
            let (has_new_header, dropped_count) = (case % 2 == 0, case / 2 % 3);
            let record_sectors = changed_sectors[1..].choose_multiple(&mut random, dropped_count);
            let directory = copy_log(old_copy.path());
            edit_last_segment(directory.path(), |content| {
                content.clone_from(&new_content);
                for (index, (old, _)) in record_sectors.chain(changed_sectors.first().filter(|_| !has_new_header)) {
                    content[index * SECTOR_BYTES..][..old.len()].copy_from_slice(old);
                }
            });
            let recovered = TestLog::open(directory.path(), 0);
            assert!(recovered.records.len() >= 3 && log.records.starts_with(&recovered.records), "case {case}");
            assert_eq!(recovered.records.len() == log.records.len(), dropped_count == 0, "case {case}");
            assert_eq!(recovered.appender.has_uncertain_tail(), has_new_header && dropped_count > 0, "case {case}");
            verdicts.insert(recovered.appender.has_uncertain_tail());
        }
        assert_eq!(verdicts.len(), 2);
    }
}

#[test]
fn damaged_header_makes_the_tail_uncertain_and_loses_no_record() {
    let original = TempDir::new().unwrap();
    let mut log = TestLog::open(original.path(), 0);
    log.fill(20, 2);
    drop(log.appender);
    assert!(!TestLog::open(copy_log(original.path()).path(), 0).appender.has_uncertain_tail());
    for offset in (0..32).map(Some).chain([None]) {
        let directory = copy_log(original.path());
        edit_last_segment(directory.path(), |content| match offset {
            Some(offset) => content[offset] ^= 2,
            None => content[..HEADER_BYTES].fill(0),
        });
        let recovered = TestLog::open(directory.path(), 0);
        assert!(recovered.appender.has_uncertain_tail() && recovered.records == log.records, "offset {offset:?}");
    }
    let damages: [fn(&mut Vec<u8>); 2] = [|content| content.fill(0), Vec::clear];
    for damage in damages {
        let directory = copy_log(original.path());
        edit_last_segment(directory.path(), damage);
        assert!(is_reported_as_corrupt(directory.path(), 0));
    }
}

/// The sync marker on the disk is older than the checkpoint, from which the replay starts.
#[test]
fn zeroed_segment_is_reported_although_the_replay_starts_after_the_sync_marker() {
    let original = TempDir::new().unwrap();
    let mut log = TestLog::open_with_segment_size(original.path(), 0, 64 << 20);
    log.fill(1, 1);
    let durable_marker = fs::read(original.path().join("synced")).unwrap();
    log.fill(3, 1);
    let checkpoint_position = log.appender.end();
    log.fill(5, 1);
    drop(log.appender);
    fs::write(original.path().join("synced"), durable_marker).unwrap();

    edit_last_segment(original.path(), |content| content[..HEADER_BYTES].fill(0));
    assert_eq!(TestLog::open(copy_log(original.path()).path(), checkpoint_position).records, log.records[4..]);
    edit_last_segment(original.path(), |content| content.fill(0));
    assert!(is_reported_as_corrupt(original.path(), checkpoint_position));
}

/// Only the first write of the sync marker is durable.
#[test]
fn spare_header_proves_that_a_damaged_record_was_synced() {
    let directory = TempDir::new().unwrap();
    let mut log = TestLog::open_with_segment_size(directory.path(), 0, 64 << 20);
    log.fill(1, 1);
    let durable_marker = fs::read(directory.path().join("synced")).unwrap();
    log.fill(5, 1);
    drop(log.appender);
    fs::write(directory.path().join("synced"), durable_marker).unwrap();
    edit_last_segment(directory.path(), |content| {
        content[..SECTOR_BYTES].fill(0);
        content[HEADER_BYTES + log.records[3].0 as usize - 1] ^= 1;
    });
    assert!(is_reported_as_corrupt(directory.path(), 0));
}

#[test]
fn crash_during_the_creation_of_a_segment_leaves_no_uncertain_tail() {
    for (record_count, file_bytes) in [(20, 0), (20, 32), (20, HEADER_BYTES), (0, 0)] {
        let directory = TempDir::new().unwrap();
        let mut log = TestLog::open(directory.path(), 0);
        log.fill(record_count, 20);
        fs::write(directory.path().join(format!("{:020}.v4.log", log.appender.end())), vec![0; file_bytes]).unwrap();
        drop(log.appender);
        let mut recovered = TestLog::open(directory.path(), 0);
        assert_eq!(recovered.records, log.records);
        assert!(!recovered.appender.has_uncertain_tail(), "{record_count} records and {file_bytes} bytes");
        recovered.fill(3, 1);
        drop(recovered.appender);
        assert_eq!(TestLog::open(directory.path(), 0).records, recovered.records);
    }
}

#[test]
fn uncertain_verdict_outlasts_restarts_and_segments_until_it_is_cleared() {
    let directory = TempDir::new().unwrap();
    let mut log = TestLog::open(directory.path(), 0);
    log.fill(1, 1);
    let end = log.appender.end();
    drop(log);
    edit_last_segment(directory.path(), |content| write_open_header(content, 0, end..end + 50));
    for record_count in [0, 1, 20, 0] {
        let mut log = TestLog::open(directory.path(), 0);
        assert!(log.appender.has_uncertain_tail(), "before {record_count} records");
        log.fill(record_count, 1);
        // No record follows.
        log.appender.clear_uncertain_tail();
        log.appender.submit();
    }
    let mut log = TestLog::open(directory.path(), 0);
    log.appender.clear_uncertain_tail();
    assert!(!log.appender.has_uncertain_tail());
    log.fill(1, 1);
    drop(log);
    assert!(!TestLog::open(directory.path(), 0).appender.has_uncertain_tail());
}

#[test]
fn idle_log_syncs_its_header_once() {
    let directory = TempDir::new().unwrap();
    let mut log = TestLog::open_with_segment_size(directory.path(), 0, 64 << 20);
    for (is_inline, expected_count) in [(false, 2), (true, 4)] {
        log.append("record".into());
        if is_inline {
            wait_until(|| log.appender.can_submit_inline());
            log.appender.submit_inline();
        }
        log.sync();
        let count_syncs = || log.appender.statistics().sync_count.load(Relaxed);
        wait_until(|| count_syncs() >= expected_count);
        std::thread::sleep(Duration::from_millis(250));
        assert_eq!(count_syncs(), expected_count);
    }
}

#[test]
fn segments_without_a_header_are_read_and_followed_by_segments_with_one() {
    for (record_count, has_sync_marker) in [(0, true), (20, true), (20, false)] {
        let directory = TempDir::new().unwrap();
        let mut log = TestLog::open(directory.path(), 0);
        log.fill(record_count, 1);
        drop(log.appender);
        remove_headers(directory.path());
        if !has_sync_marker {
            fs::remove_file(directory.path().join("synced")).unwrap();
        }
        edit_last_segment(directory.path(), |content| content.extend(b"a torn record"));

        let mut upgraded = TestLog::open(directory.path(), 0);
        assert!(!upgraded.appender.has_uncertain_tail() && upgraded.records == log.records);
        upgraded.fill(30, 3);
        for (position, content) in &upgraded.records {
            assert_eq!(upgraded.appender.reader().read(*position, content.len()).unwrap(), content);
        }
        drop(upgraded.appender);
        assert_eq!(TestLog::open(directory.path(), 0).records, upgraded.records);
        assert!(list_segments(directory.path()).iter().all(|path| path.metadata().unwrap().len() > 0));
    }
}

#[test]
fn sync_marker_of_format_version_3_proves_that_a_damaged_record_was_synced() {
    let directory = TempDir::new().unwrap();
    let mut log = TestLog::open(directory.path(), 0);
    log.fill(3, 3);
    drop(log.appender);
    remove_headers(directory.path());
    edit_last_segment(directory.path(), |content| content[log.records[2].0 as usize - 1] ^= 1);
    assert!(is_reported_as_corrupt(directory.path(), 0));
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
fn log_that_ends_before_its_replay_position_is_corrupt() {
    let directory = TempDir::new().unwrap();
    TestLog::open(directory.path(), 0).fill(2, 1);
    assert!(is_reported_as_corrupt(directory.path(), 5000));
}

#[test]
fn any_missing_segment_is_reported() {
    let original = TempDir::new().unwrap();
    TestLog::open(original.path(), 0).fill(20, 1);
    for path in list_segments(original.path()) {
        let directory = copy_log(original.path());
        fs::remove_file(directory.path().join(path.file_name().unwrap())).unwrap();
        assert!(is_reported_as_corrupt(directory.path(), 0), "{path:?}");
    }
}

#[test]
fn missing_or_short_segment_before_the_replay_position_is_reported_if_it_is_needed() {
    let original = TempDir::new().unwrap();
    let mut log = TestLog::open(original.path(), 0);
    log.fill(30, 1);
    let damages: [fn(PathBuf) -> std::io::Result<()>; 2] = [fs::remove_file, |path| fs::write(path, [1])];
    for (paths, damage) in
        list_segments(original.path()).windows(2).flat_map(|paths| damages.map(|damage| (paths, damage)))
    {
        let directory = copy_log(original.path());
        damage(directory.path().join(paths[0].file_name().unwrap())).unwrap();
        let (replay, next_start) =
            (LogReplay::open(directory.path(), log.appender.end()).unwrap(), parse_start(&paths[1]));
        replay.check_segments(next_start).unwrap();
        assert!(is_corruption(&replay.check_segments(next_start - 1).unwrap_err()), "{paths:?}");
    }
}

/// Format versions 1 and 2 have only the segments.
#[test]
fn later_segment_proves_that_a_damaged_record_was_synced() {
    let (original, directory) = (TempDir::new().unwrap(), TempDir::new().unwrap());
    let mut log = TestLog::open(original.path(), 0);
    log.fill(20, 1);
    for path in list_segments(original.path()) {
        fs::copy(&path, directory.path().join(path.file_name().unwrap())).unwrap();
    }
    remove_headers(directory.path());
    assert_eq!(TestLog::open(copy_log(directory.path()).path(), 0).records, log.records);
    fs::write(&list_segments(directory.path())[0], []).unwrap();
    assert!(is_reported_as_corrupt(directory.path(), 0));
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

#[test]
fn small_syncs_zero_a_bounded_range_ahead_and_large_syncs_none() {
    for (record_bytes, expected_zero_bytes) in [(100, 1..=256 << 10), (28_000, 560_000..=2 << 20), (1 << 20, 0..=0)] {
        let directory = TempDir::new().unwrap();
        let mut log = TestLog::open_with_segment_size(directory.path(), 0, 64 << 20);
        for _ in 0..24 {
            log.append(vec![1; record_bytes].into());
            log.sync();
        }
        let zero_bytes = log.appender.statistics().zero_bytes_written.load(Relaxed);
        assert!(expected_zero_bytes.contains(&zero_bytes), "{zero_bytes} zeros for records of {record_bytes} bytes");
        let file_bytes = list_segments(directory.path())[0].metadata().unwrap().len();
        assert!(file_bytes <= HEADER_BYTES as u64 + 2 * log.appender.end() + (1 << 20), "{file_bytes}");
        drop(log.appender);
        assert!(TestLog::open(directory.path(), 0).records == log.records);
    }
}

#[test]
fn cached_and_uncached_records_of_any_length_are_read_and_replayed() {
    let (directory, mut random) = (TempDir::new().unwrap(), StdRng::seed_from_u64(2));
    let mut content = vec![0; 4 << 20];
    random.fill(&mut content[..]);
    let content = Bytes::from(content);
    let mut log = TestLog::open_with_segment_size(directory.path(), 0, 8 << 20);
    for round in 0..120 {
        // Phases of large and of small records switch zeroing off and on.
        let length_max = if round % 60 < 15 { 900_000 } else { 9000 };
        let first_index = log.records.len();
        for _ in 0..random.random_range(1..6) {
            let record = content.slice(random.random_range(0..3 << 20)..).slice(..random.random_range(0..length_max));
            let append = if random.random_ratio(1, 3) { LogAppender::append } else { LogAppender::append_uncached };
            log.records.push((append(&mut log.appender, &[], record.clone()), record));
        }
        log.sync();
        for (position, record) in &log.records[first_index..] {
            assert!(log.appender.reader().read(*position, record.len()).unwrap() == record, "position {position}");
        }
    }
    #[cfg(target_os = "linux")]
    {
        use std::os::unix::fs::OpenOptionsExt;
        let path = &list_segments(directory.path())[0];
        let supports_direct_io = fs::File::options().read(true).custom_flags(libc::O_DIRECT).open(path).is_ok();
        let direct_bytes = log.appender.statistics().direct_bytes_written.load(Relaxed);
        assert_eq!(direct_bytes > log.appender.end() / 3, supports_direct_io, "{direct_bytes}");
    }
    drop(log.appender);
    assert!(TestLog::open(directory.path(), 0).records == log.records);
}
