//! Small jobs beside the launch, the run and the cancellation of a very large one, and beside a large import.

use std::io::{BufWriter, Write};
use std::time::{Duration, Instant};

use anyhow::Result;
use meshvm_client::find_percentile_ms;
use meshvm_workload::{DatasetOptions, bad_programs};
use serde_json::{Value, json};

use crate::benchmark::session::Session;
use crate::benchmark::{Report, Settings};

const LARGE_PROGRAMS_PER_PROGRAM: usize = 20_000;
const SMALL_JOB_INTERVAL: Duration = Duration::from_millis(100);
/// Makes as many hops as its input says.
const SOURCE: &str = "
from meshvm import hop
def main(request: dict[str, int]) -> None:
    for index in range(request['hop_count']):
        hop('large/' + str((request['start'] + index) % 100_000))
";

pub(super) fn run(settings: &Settings, options: &DatasetOptions) -> Result<Report> {
    let session = Session::start_loaded(settings, options, None)?;
    let (figures, ..) = session.measure_job(|_, _| Ok(()))?;
    let report = session.verify_job(figures)?;

    let (directory, large_count) = (session.scope.directory(), LARGE_PROGRAMS_PER_PROGRAM * options.program_count);
    let write_lines = |name: &str, line_count, create_line: &dyn Fn(usize) -> Value| -> Result<()> {
        let mut file = BufWriter::new(fs_err::File::create(directory.join(name))?);
        (0..line_count).try_for_each(|index| writeln!(file, "{}", create_line(index)))?;
        Ok(file.flush()?)
    };
    fs_err::write(directory.join("hops.py"), SOURCE)?;
    for (name, count, hop_count) in [
        ("small.jsonl", options.program_count, 1),
        ("large.jsonl", large_count, 1),
        ("endless.jsonl", large_count, u32::MAX),
    ] {
        write_lines(name, count, &|index| json!({"id": index, "input": {"start": index, "hop_count": hop_count}}))?;
    }
    write_lines(
        "large-records.jsonl",
        large_count,
        &|index| json!({"partition": format!("large/{}", index * 7919 % large_count), "key": "record", "value": index}),
    )?;

    let earlier_election_count = session.count_elections();
    let budgets = format!("--gas {} --max-hops {}", bad_programs::GAS, u32::MAX);
    let launch = format!("run hops.py --inputs endless.jsonl --job-id endless --detach {budgets}");
    let details = json!({
        "large_program_count": large_count,
        "beside_run": time_small_jobs(&session, &[("run hops.py --inputs large.jsonl --job-id large", 0)])?,
        "beside_launch": time_small_jobs(&session, &[(&launch, 0)])?,
        "beside_cancellation":
            time_small_jobs(&session, &[("job cancel endless", 0), ("job results endless --status completed", 1)])?,
        "beside_import": time_small_jobs(&session, &[("import large-records.jsonl", 0)])?,
        "election_count": session.count_elections().saturating_sub(earlier_election_count),
    });
    Ok(report.with_details(details))
}

/// Repeats the small job until `commands`, each with its expected exit status, have run in turn.
fn time_small_jobs(session: &Session, commands: &[(&str, i32)]) -> Result<Value> {
    eprintln!("timing small jobs beside `{}`", commands[0].0);
    let (start, mut durations) = (Instant::now(), Vec::new());
    std::thread::scope(|threads| {
        let neighbour =
            threads.spawn(|| commands.iter().try_for_each(|&(line, code)| session.run_line(line, code).map(drop)));
        while durations.is_empty() || !neighbour.is_finished() {
            let job_start = Instant::now();
            session.run_line(&format!("run hops.py --inputs small.jsonl --job-id {}", rand::random::<u64>()), 0)?;
            durations.push(job_start.elapsed());
            std::thread::sleep(SMALL_JOB_INTERVAL);
        }
        neighbour.join().expect("the neighbour's thread does not panic")
    })?;
    Ok(json!({
        "seconds": start.elapsed().as_secs_f64(),
        "small_job_p50_ms": find_percentile_ms(&mut durations, 50),
        "small_job_p99_ms": find_percentile_ms(&mut durations, 99),
        "small_job_max_ms": find_percentile_ms(&mut durations, 100),
    }))
}
