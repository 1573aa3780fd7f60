//! The store thread's work on record files between checkpoints: paced merges, removals and verification.

use std::io;
use std::path::PathBuf;
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use meshvm_core::{FatalError, RecordFiles, RecordWriter};
use meshvm_sorted_files::{ReadMode, SortedFile};
use meshvm_storage::check_merge_space;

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

    pub(crate) fn is_merge_urgent(&self, writer: &RecordWriter) -> bool {
        self.last_checkpoint.0.elapsed() < compute_urgent_duration(self.last_checkpoint.1)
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
        let result = check_merge_space(&self.directory).map_err(FatalError::Io);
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
