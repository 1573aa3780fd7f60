//! A thread that reads ranges of files into the page cache, so that their readers need not wait for the disk.

use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::sync::{Arc, Mutex, PoisonError, mpsc};

use crate::files::request_read_ahead;

/// The device gets about this many reads at once. More would delay the syncs of the log.
pub(crate) const QUEUE_DEPTH: usize = 32;
const BUFFER_BYTES: usize = 128 << 10;

struct Load {
    sequence: u64,
    open_file: Box<dyn Fn() -> io::Result<Arc<File>> + Send>,
    ranges: Vec<Range<u64>>,
}

/// The thread ends when the last clone is dropped.
#[derive(Clone)]
pub struct PageLoader(Arc<Mutex<(u64, mpsc::Sender<Load>)>>);

impl PageLoader {
    /// Loads are numbered from 1 and finish in order. `report_load` gets the sequence number of the last finished one.
    pub fn start(report_load: impl FnMut(u64) + Send + 'static) -> io::Result<Self> {
        let (sender, receiver) = mpsc::channel();
        std::thread::Builder::new().name("page-loader".into()).spawn(move || run_loads(&receiver, report_load))?;
        Ok(Self(Arc::new(Mutex::new((0, sender)))))
    }

    /// Returns the sequence number of the load.
    pub(crate) fn submit(&self, file: Arc<File>, ranges: Vec<Range<u64>>) -> u64 {
        self.submit_lazily(move || Ok(file.clone()), ranges)
    }

    /// Like `submit`, for a file that takes no descriptor while its load is queued.
    pub fn submit_lazily(
        &self,
        open_file: impl Fn() -> io::Result<Arc<File>> + Send + 'static,
        ranges: Vec<Range<u64>>,
    ) -> u64 {
        let (sequence, sender) = &mut *self.0.lock().unwrap_or_else(PoisonError::into_inner);
        *sequence += 1;
        // The thread ends only when `sender` is dropped.
        let _ = sender.send(Load { sequence: *sequence, open_file: Box::new(open_file), ranges });
        *sequence
    }
}

fn run_loads(receiver: &mpsc::Receiver<Load>, mut report_load: impl FnMut(u64)) {
    let mut buffer = Vec::new();
    while let Ok(first_load) = receiver.recv() {
        buffer.resize(BUFFER_BYTES, 0);
        let (mut loads, mut range_count) = (Vec::new(), 0);
        for load in std::iter::once(first_load).chain(receiver.try_iter()) {
            if let Ok(file) = (load.open_file)() {
                load.ranges.iter().for_each(|range| request_read_ahead(&file, range.start, range.end - range.start));
            }
            range_count += load.ranges.len();
            loads.push(load);
            if range_count >= QUEUE_DEPTH {
                break;
            }
        }
        let mut last_sequence = 0;
        for Load { sequence, open_file, ranges } in loads {
            last_sequence = sequence;
            // The read that waits for this load reports any error.
            let Ok(file) = open_file() else { continue };
            for range in ranges {
                for offset in range.clone().step_by(BUFFER_BYTES) {
                    let _ = file.read_exact_at(&mut buffer[..BUFFER_BYTES.min((range.end - offset) as usize)], offset);
                }
            }
        }
        report_load(last_sequence);
    }
}
