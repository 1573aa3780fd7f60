//! The latency of a hop on an idle cluster, beside the hardware's limit.

use std::io::{Read, Write};
use std::net::{Ipv4Addr, TcpListener, TcpStream};
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::time::Instant;

use anyhow::Result;
use meshvm_workload::DatasetOptions;
use serde_json::json;

use crate::benchmark::checker::Checker;
use crate::benchmark::load::{Load, Pacing};
use crate::benchmark::report::compute_percentile_ms;
use crate::benchmark::session::Session;
use crate::benchmark::{Report, Settings};

pub(super) const HOP_COUNT: u32 = 20;
const PROBE_COUNT: usize = 500;
const BLOCK_BYTES: usize = 4096;

pub(super) fn run(settings: &Settings, options: &DatasetOptions) -> Result<Report> {
    let session = Session::start_loaded(settings, options, None)?;
    let load = Load::prepare(&session, &session.dataset.inputs_path, 1)?;
    let checker = Checker::start(&[&session.dataset.records_path])?;
    let (sync_ms, round_trip_ms) = (measure_sync_ms(session.scope.directory())?, measure_round_trip_ms()?);
    eprintln!("running one program at a time");
    let (figures, ..) = load.measure(Pacing::Sequential, &checker, |_, _| Ok(()))?;
    // The latency includes the commits of the launch and of the result.
    let hop_ms = figures.latency_p50_ms.unwrap_or(f64::NAN) * figures.program_count as f64 / figures.stop_count as f64;
    let limit_ms = sync_ms + 2.0 * round_trip_ms;
    Ok(session.build_report(figures, |export_path| checker.finish(export_path))?.with_details(json!({
        "hop_p50_ms": hop_ms,
        "fdatasync_p50_ms": sync_ms,
        "round_trip_p50_ms": round_trip_ms,
        "ratio_to_one_fdatasync_and_two_round_trips": hop_ms / limit_ms,
    })))
}

fn measure_median_ms(mut probe: impl FnMut(usize) -> std::io::Result<()>) -> Result<f64> {
    let durations = (0..PROBE_COUNT).map(|index| {
        let start = Instant::now();
        probe(index).map(|()| start.elapsed())
    });
    Ok(compute_percentile_ms(&mut durations.collect::<Result<Vec<_>, _>>()?, 50))
}

/// Overwrites allocated blocks, which is the cheapest durable write because it changes no metadata.
fn measure_sync_ms(directory: &Path) -> Result<f64> {
    let mut file = std::fs::File::create(directory.join("sync-probe"))?;
    file.write_all(&vec![0; PROBE_COUNT * BLOCK_BYTES])?;
    file.sync_all()?;
    measure_median_ms(|index| {
        file.write_all_at(&[1; BLOCK_BYTES], (index * BLOCK_BYTES) as u64)?;
        file.sync_data()
    })
}

fn measure_round_trip_ms() -> Result<f64> {
    let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0))?;
    let mut stream = TcpStream::connect(listener.local_addr()?)?;
    let (echo_stream, _) = listener.accept()?;
    stream.set_nodelay(true)?;
    echo_stream.set_nodelay(true)?;
    std::thread::spawn(move || {
        let mut message = [0; 64];
        while (&echo_stream).read_exact(&mut message).and_then(|()| (&echo_stream).write_all(&message)).is_ok() {}
    });
    let mut message = [0; 64];
    measure_median_ms(|_| stream.write_all(&message).and_then(|()| stream.read_exact(&mut message)))
}
