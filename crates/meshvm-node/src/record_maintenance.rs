//! The store thread's work on record files between checkpoints: paced merges, removals and verification.

use std::io;
use std::path::PathBuf;
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use meshvm_core::{FatalError, RecordFiles, RecordWriter};
use meshvm_protocol::SpaceUse;
use meshvm_sorted_files::{ReadMode, SortedFile};
use meshvm_storage::check_space;

use crate::merge_pacing::{LoadSampler, MergePace, choose_pace, compute_urgent_duration, is_urgent};

const FULL_DISK_RETRY_INTERVAL: Duration = Duration::from_secs(30);
const POSTPONEMENT_INTERVAL: Duration = Duration::from_millis(250);
const REMOVAL_INTERVAL: Duration = Duration::from_millis(250);
/// Files up to this total size are verified before the node serves, and larger ones in steps.
const VERIFIED_BYTES_MAX: u64 = 16 << 20;

pub(crate) struct RecordMaintenance {
    directory: PathBuf,
    next_merge: Instant,
    load: LoadSampler,
    /// When the last checkpoint ended, and how long it took.
    last_checkpoint: (Instant, Duration),
    /// `None` if no file awaits its removal.
    next_removal: Option<Instant>,
    /// The files that have not been read since the start, and the offset in the last one.
    unverified_files: Vec<Weak<SortedFile>>,
    verified_offset: u64,
}

pub(crate) enum MergeProgress {
    Running,
    /// A part of a merge has replaced its input files.
    Merged,
    DiskFull(io::Error),
}

impl RecordMaintenance {
    pub(crate) fn new(directory: PathBuf, files: &RecordFiles) -> Result<Self, FatalError> {
        let (now, mut unverified_files) = (Instant::now(), Vec::new());
        if files.get_byte_count() <= VERIFIED_BYTES_MAX {
            files.iter_files().try_for_each(|file| file.verify())?;
        } else {
            unverified_files.extend(files.iter_files().map(Arc::downgrade));
        }
        Ok(Self {
            directory,
            next_merge: now,
            load: LoadSampler::new(),
            last_checkpoint: (now, Duration::ZERO),
            next_removal: Some(now),
            unverified_files,
            verified_offset: 0,
        })
    }

    pub(crate) fn request_full_merges(&mut self, writer: &mut RecordWriter) {
        writer.request_full_merges();
        self.next_merge = Instant::now();
    }

    pub(crate) fn is_merge_due(&self, writer: &RecordWriter) -> bool {
        Instant::now() >= self.next_merge && writer.has_merge_work()
    }

    pub(crate) fn record_checkpoint(&mut self, duration: Duration) {
        self.last_checkpoint = (Instant::now(), duration);
    }

    pub(crate) fn is_merge_urgent(&self, writer: &RecordWriter, now: Instant) -> bool {
        now - self.last_checkpoint.0 < compute_urgent_duration(self.last_checkpoint.1)
            && is_urgent(writer.measure_merge_backlog())
            && self.is_merge_due(writer)
    }

    pub(crate) fn run_merge_step(&mut self, writer: &mut RecordWriter) -> Result<MergeProgress, FatalError> {
        let (start, backlog) = (Instant::now(), writer.measure_merge_backlog());
        let pace = choose_pace(
            backlog,
            writer.has_unfinished_full_merge(),
            self.load.is_busy(),
            self.last_checkpoint.0.elapsed(),
        );
        let Some(MergePace { work_bytes, pause_factor }) = pace else {
            self.next_merge = start + POSTPONEMENT_INTERVAL;
            return Ok(MergeProgress::Running);
        };
        let result = check_space("a merge", &self.directory, SpaceUse::Reclamation, 0).map_err(FatalError::Io);
        let progress = match result.and_then(|()| writer.run_merge_step(work_bytes)) {
            Ok(true) => MergeProgress::Merged,
            Ok(false) => MergeProgress::Running,
            Err(FatalError::Io(error))
                if matches!(error.kind(), io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded) =>
            {
                writer.abandon_merges();
                (self.next_merge, self.next_removal) = (start + FULL_DISK_RETRY_INTERVAL, Some(start));
                return Ok(MergeProgress::DiskFull(error));
            }
            Err(error) => return Err(error),
        };
        self.next_merge = Instant::now() + start.elapsed() * pause_factor;
        Ok(progress)
    }

    /// Call after each commit, which may have made files unused.
    pub(crate) fn schedule_removal(&mut self) {
        self.next_removal.get_or_insert_with(Instant::now);
    }

    pub(crate) fn remove_files_if_due(&mut self, writer: &RecordWriter) -> Result<(), FatalError> {
        if self.next_removal.is_some_and(|time| Instant::now() >= time) {
            self.next_removal = writer.remove_unused_files()?.then(|| Instant::now() + REMOVAL_INTERVAL);
        }
        Ok(())
    }

    pub(crate) fn get_deadline(&self, writer: &RecordWriter) -> Option<Instant> {
        [writer.has_merge_work().then_some(self.next_merge), self.next_removal].into_iter().flatten().min()
    }

    pub(crate) fn is_verified(&self) -> bool {
        self.unverified_files.is_empty()
    }

    /// Reads about `bytes_max` more, so that damage does not wait for its first use.
    pub(crate) fn verify_files(&mut self, bytes_max: usize) -> Result<(), FatalError> {
        if let Some(file) = self.unverified_files.last().and_then(Weak::upgrade) {
            self.verified_offset +=
                file.read_bytes(self.verified_offset, bytes_max, ReadMode::Background)?.len() as u64;
            if self.verified_offset < file.get_reference().byte_count {
                return Ok(());
            }
        }
        self.unverified_files.pop();
        self.verified_offset = 0;
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use meshvm_core::{LoadSequence, StoreCursor, StoreView};
    use meshvm_sorted_files::{FileRange, FileReference, FileSet, FileStore, MemoryDirectory, Options, RunWriter};

    use super::*;

    /// Has only the list of the files of table 0.
    struct ListView(Vec<u8>);

    impl StoreView for ListView {
        fn get(&self, _: &[u8]) -> io::Result<Option<&[u8]>> {
            unreachable!("the lists are scanned")
        }

        fn scan(&self, _: &[u8]) -> io::Result<StoreCursor<'_>> {
            Ok(Box::new(std::iter::once(Ok((&b"files\0\0\0\0"[..], &self.0[..])))))
        }

        fn load_file_ranges(&self, _: Vec<FileRange>) -> LoadSequence {
            unreachable!("merges wait for the disk")
        }
    }

    fn create_writer(delta_count: u8) -> RecordWriter {
        let directory = Arc::new(MemoryDirectory::default());
        let store = FileStore::new(directory.clone(), Options::default());
        let set = (0..=delta_count).fold(FileSet::default(), |set, index| {
            let mut run = RunWriter::new(&store, true);
            run.push(&[index], Some(b"value")).unwrap();
            set.add_run(run.finish().unwrap())
        });
        let list = postcard::to_stdvec(&(set.to_list(), Vec::<FileReference>::new())).unwrap();
        RecordWriter::open(directory, Options::default(), &ListView(list)).unwrap()
    }

    #[test]
    fn merges_precede_the_next_checkpoint_only_above_16_deltas_and_for_a_limited_time() {
        for (delta_count, checkpoint_ms, age_ms, expected_count) in
            [(17, 500, 999, 0), (17, 500, 1000, 17), (17, 9000, 1999, 0), (17, 9000, 2000, 17), (16, 500, 0, 16)]
        {
            let mut writer = create_writer(delta_count);
            let mut maintenance = RecordMaintenance::new(".".into(), &writer.get_committed_files()).unwrap();
            maintenance.record_checkpoint(Duration::from_millis(checkpoint_ms));
            let now = maintenance.last_checkpoint.0 + Duration::from_millis(age_ms);
            while maintenance.is_merge_urgent(&writer, now) {
                maintenance.run_merge_step(&mut writer).unwrap();
            }
            let actual_count = writer.get_current_files().get_delta_count_max();
            assert_eq!(actual_count, expected_count, "{delta_count} deltas, {age_ms} ms after {checkpoint_ms} ms");
        }
    }
}
