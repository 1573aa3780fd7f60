//! A constant number of programs in flight, with and without pauses of random nodes.

use std::cell::Cell;
use std::os::unix::fs::MetadataExt;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use bytesize::ByteSize;
use meshvm_admin::Machine;
use meshvm_workload::DatasetOptions;
use rand::prelude::*;
use serde::Serialize;
use serde_json::json;

use super::sleep_until;
use crate::benchmark::checker::Checker;
use crate::benchmark::load::{Load, Pacing};
use crate::benchmark::meter::Meter;
use crate::benchmark::session::Session;
use crate::benchmark::{Report, Settings};

const WINDOW_COUNT: u32 = 10;
const WARM_UP_WINDOW_COUNT: usize = 2;
/// Leaves room for the programs in flight to finish.
const FREE_DISK_MIN: ByteSize = ByteSize::gib(2);
const PAUSE_INTERVAL: Duration = Duration::from_secs(3);

#[derive(Serialize)]
struct Window {
    end_seconds: f64,
    stops_per_second: u64,
    rss_bytes: u64,
    anonymous_bytes: u64,
    disk_used_bytes: u64,
}

pub(super) fn run(settings: &Settings, options: &DatasetOptions) -> Result<Report> {
    let duration = settings.get_duration(1800);
    let (report, windows) = run_closed_loop(settings, options, |session, meter, has_ended| {
        let (start, mut previous, mut windows) = (Instant::now(), meter.get_last_sample(), Vec::new());
        while windows.len() < WINDOW_COUNT as usize
            && sleep_until(start + duration * (windows.len() as u32 + 1) / WINDOW_COUNT, has_ended)
        {
            let sample = meter.get_last_sample();
            let window = Window {
                end_seconds: sample.seconds,
                stops_per_second: ((sample.stop_count - previous.stop_count) as f64
                    / (sample.seconds - previous.seconds)) as u64,
                rss_bytes: sample.rss_bytes,
                anonymous_bytes: sample.anonymous_bytes,
                disk_used_bytes: measure_disk_use(session),
            };
            eprintln!("{:.0} s: {} stops/s", window.end_seconds, window.stops_per_second);
            windows.push(window);
            previous = sample;
        }
        Ok(windows)
    })?;
    let steady_windows = windows.get(WARM_UP_WINDOW_COUNT..).unwrap_or_default();
    let (first_half, second_half) = steady_windows.split_at(steady_windows.len() / 2);
    let compute_drift = |get_value: fn(&Window) -> u64| {
        second_half.iter().map(get_value).sum::<u64>() as f64 / first_half.iter().map(get_value).sum::<u64>() as f64
    };
    Ok(report.with_details(json!({
        "windows": windows,
        "second_to_first_half_after_warm_up": {
            "throughput": compute_drift(|window| window.stops_per_second),
            "rss": compute_drift(|window| window.rss_bytes),
            "disk_use": compute_drift(|window| window.disk_used_bytes),
        },
    })))
}

pub(super) fn run_with_pauses(settings: &Settings, options: &DatasetOptions) -> Result<Report> {
    let settings = &Settings { node_count: settings.node_count.or(Some(40)), ..settings.clone() };
    let duration = settings.get_duration(120);
    let (reference, _) =
        run_closed_loop(settings, options, |_, _, has_ended| Ok(sleep_until(Instant::now() + duration, has_ended)))?;
    let (report, pause_count) = run_closed_loop(settings, options, |session, _, has_ended| {
        let (start, mut rng, mut pause_count) = (Instant::now(), StdRng::seed_from_u64(session.seed), 0);
        while PAUSE_INTERVAL * pause_count < duration && sleep_until(start + PAUSE_INTERVAL * pause_count, has_ended) {
            let node = session.cluster.nodes().choose(&mut rng).expect("a cluster has nodes");
            node.pause()?;
            std::thread::sleep(Duration::from_millis(rng.random_range(200..=2000)));
            node.resume()?;
            pause_count += 1;
        }
        sleep_until(start + duration, has_ended);
        Ok(pause_count)
    })?;
    let ratio = report.figures.stops_per_second / reference.figures.stops_per_second;
    let details = json!({ "pause_count": pause_count, "ratio_to_fault_free_throughput": ratio });
    Ok(report.with_details(details).with_reference(reference))
}

/// Keeps the dataset's number of programs in flight on a new cluster until `accompany` returns.
pub(super) fn run_closed_loop<T>(
    settings: &Settings,
    options: &DatasetOptions,
    accompany: impl FnOnce(&Session, &Meter, &dyn Fn() -> bool) -> Result<T>,
) -> Result<(Report, T)> {
    let session = Session::start_loaded(settings, options, None)?;
    let in_flight_count = options.program_count;
    let load = Load::prepare_closed_loop(&session, in_flight_count)?;
    let checker = Checker::start(&[&session.dataset.records_path])?;
    eprintln!("keeping {in_flight_count} programs in flight");
    let pacing = Pacing::ClosedLoop { in_flight_count };
    let is_disk_full = Cell::new(false);
    let (figures, _, output) = load.measure(pacing, &checker, |meter, has_ended| {
        accompany(&session, meter, &|| {
            if Machine::measure(session.scope.directory())
                .is_ok_and(|machine| machine.free_disk_bytes < FREE_DISK_MIN.0)
            {
                is_disk_full.set(true);
            }
            is_disk_full.get() || has_ended()
        })
    })?;
    ensure!(
        !is_disk_full.get(),
        "the load was stopped with less than {FREE_DISK_MIN} of free disk; use fewer --nodes, another --work-directory \
         or `-- --checkpoint-log-size SIZE`"
    );
    Ok((session.build_report(figures, |export_path| checker.finish(export_path))?, output))
}

/// Skips the files that nodes remove during the walk.
fn measure_disk_use(session: &Session) -> u64 {
    let entries = walkdir::WalkDir::new(session.cluster.directory()).into_iter().flatten();
    entries.filter_map(|entry| entry.metadata().ok()).map(|metadata| metadata.blocks() * 512).sum()
}
