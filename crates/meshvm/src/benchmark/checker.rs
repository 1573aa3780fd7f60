//! Checks the results of overlapping jobs in the background, so that a long run keeps few of them.

use std::path::{Path, PathBuf};
use std::sync::{Arc, mpsc};
use std::thread::JoinHandle;

use anyhow::Result;
use meshvm_workload::{Replay, Requests, Verdict};

pub(super) struct Checker {
    sender: mpsc::Sender<(Arc<Requests>, PathBuf)>,
    thread: JoinHandle<Result<Replay>>,
}

impl Checker {
    pub(super) fn start(records_paths: &[&Path]) -> Result<Self> {
        let mut replay = Replay::new(records_paths)?;
        let (sender, receiver) = mpsc::channel::<(Arc<Requests>, PathBuf)>();
        let thread = std::thread::spawn(move || {
            for (requests, results_path) in receiver {
                replay.add_job(&requests, &results_path)?;
                fs_err::remove_file(results_path)?;
            }
            Ok(replay)
        });
        Ok(Self { sender, thread })
    }

    /// Queues a finished job. Its results file is removed once it is read.
    pub(super) fn add_job(&self, requests: Arc<Requests>, results_path: PathBuf) {
        // The receiver is gone only after an error, which `finish` returns.
        let _ = self.sender.send((requests, results_path));
    }

    pub(super) fn finish(self, export_path: &Path) -> Result<Verdict> {
        drop(self.sender);
        self.thread.join().expect("the checker does not panic")?.finish(export_path)
    }
}
