//! A small job beside endless programs on its partitions, and their cancellation.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use meshvm_workload::DatasetOptions;
use meshvm_workload::bad_programs;
use serde_json::{Value, json};

use crate::benchmark::session::Session;
use crate::benchmark::{Report, Settings};

const BAD_PROGRAMS_PER_PROGRAM: usize = 30;
/// The bad programs have queued for the workers by then.
const WARM_UP_DURATION: Duration = Duration::from_secs(1);

pub(super) fn run(settings: &Settings, options: &DatasetOptions) -> Result<Report> {
    let session = Session::start_loaded(settings, options, None)?;
    let parse_field =
        |line: &str, name: &str| Ok(serde_json::from_str::<Value>(line)?[name].as_str().unwrap_or_default().to_owned());
    let records = fs_err::read_to_string(&session.dataset.records_path)?;
    let partitions =
        Vec::from_iter(records.lines().map(|line| parse_field(line, "partition")).collect::<Result<BTreeSet<_>>>()?);
    let (directory, bad_count) = (session.scope.directory(), BAD_PROGRAMS_PER_PROGRAM * options.program_count);
    fs_err::write(directory.join("bad.py"), bad_programs::SOURCE)?;
    let inputs = bad_programs::format_inputs(bad_count, |index| partitions[index % partitions.len()].clone());
    fs_err::write(directory.join("bad.jsonl"), inputs)?;

    let earlier_election_count = session.count_elections();
    session.run_line(&format!("run bad.py --inputs bad.jsonl --job-id bad --detach --gas {}", bad_programs::GAS), 0)?;
    std::thread::sleep(WARM_UP_DURATION);
    let (figures, ..) = session.measure_job(|_, _| Ok(()))?;
    let cancellation_start = Instant::now();
    session.run_line("job cancel bad", 0)?;
    let results = session.run_line("job results bad --status cancelled", 1)?;
    let details = json!({
        "bad_program_count": bad_count,
        "cancellation_seconds": cancellation_start.elapsed().as_secs_f64(),
        "election_count": session.count_elections().saturating_sub(earlier_election_count),
    });
    ensure!(results.lines().count() == bad_count, "not all {bad_count} bad programs were cancelled");
    Ok(session.verify_job(figures)?.with_details(details))
}
