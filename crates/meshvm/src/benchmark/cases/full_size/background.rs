//! The work beside the jobs: an import of new manifests at a fixed rate, and merges of all record files.

use std::io::Write;
use std::process::Stdio;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use meshvm_workload::{DatasetPart, Generator};
use serde::Serialize;

use super::phases::{PhaseFigures, import_part};
use crate::benchmark::client_process::run_streaming_client;
use crate::benchmark::session::Session;
use crate::benchmark::target::Target;

const WRITE_INTERVAL: Duration = Duration::from_millis(50);
/// With one more delta than this, a busy node does not postpone its merges.
const SMALL_DELTA_COUNT: usize = 4;
/// Enough that each shard gets them as a file.
const SMALL_DELTA_MANIFESTS_PER_SHARD: usize = 256;
/// Deltas with a quarter of the base's bytes are merged into it, and a record is three times as large in a delta.
const REWRITTEN_PERCENT: usize = 12;

#[derive(Serialize)]
pub(super) struct ImportFigures {
    pub(super) manifest_count: usize,
    row_count: usize,
    /// Until the last row was stored.
    rows_per_second: f64,
    /// From the end of the input until then.
    lag_seconds: f64,
}

/// Writes manifests again with their generated values, so that each replica must merge all its record files. No job may
/// have run. Returns the figures of the largest write.
pub(super) fn provoke_merges(session: &Session<impl Target>, generator: &Generator) -> Result<PhaseFigures> {
    let (options, shard_count) = (generator.options(), session.cluster.map().data_shard_count() as usize);
    let import_delta = |manifest_count: usize| {
        let manifests = 0..manifest_count.min(options.manifest_count);
        import_part(session, &DatasetPart { options: options.clone(), manifests })
    };
    for _ in 0..SMALL_DELTA_COUNT {
        import_delta(SMALL_DELTA_MANIFESTS_PER_SHARD * shard_count)?;
    }
    import_delta((options.manifest_count * REWRITTEN_PERCENT).div_ceil(100))
}

/// Runs `work` while one `meshvm import` stores the manifests that follow the dataset's, at `rows_per_second`.
pub(super) fn run_beside_import<T>(
    session: &Session<impl Target>,
    generator: &Generator,
    rows_per_second: usize,
    work: impl FnOnce() -> Result<T>,
) -> Result<(T, ImportFigures)> {
    let (first_index, parcel_count) = (generator.options().manifest_count, generator.options().parcels_per_manifest);
    let mut command = session.cluster.build_client_command()?;
    command.args(["import", "-", "--format", "jsonl"]).stdin(Stdio::piped()).stdout(Stdio::null());
    let start = Instant::now();
    let (output, manifest_count, input_duration) = run_streaming_client(&session.scope, &mut command, |child| {
        let (mut input, (stop_sender, stop_receiver)) =
            (child.stdin.take().context("no stdin")?, mpsc::channel::<()>());
        let write_manifests = move || {
            let mut written_count = 0;
            loop {
                let is_last = stop_receiver.recv_timeout(WRITE_INTERVAL) != Err(RecvTimeoutError::Timeout);
                let due_count = (start.elapsed().as_secs_f64() * rows_per_second as f64) as usize / parcel_count;
                let lines = generator.format_manifests(first_index + written_count..first_index + due_count);
                input.write_all(lines.as_bytes())?;
                written_count = due_count;
                if is_last {
                    return anyhow::Ok(written_count);
                }
            }
        };
        std::thread::scope(|threads| {
            let (writer, output) = (threads.spawn(write_manifests), work());
            drop(stop_sender);
            let input_duration = start.elapsed();
            Ok((output?, writer.join().expect("the writer does not panic")?, input_duration))
        })
    })?;
    let (row_count, duration) = (manifest_count * parcel_count, start.elapsed());
    let figures = ImportFigures {
        manifest_count,
        row_count,
        rows_per_second: row_count as f64 / duration.as_secs_f64(),
        lag_seconds: (duration - input_duration).as_secs_f64(),
    };
    Ok((output, figures))
}
