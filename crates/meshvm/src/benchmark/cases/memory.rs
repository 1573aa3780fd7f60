//! The memory of the nodes while every program passes through one partition, whose leader may be paused.

use std::time::{Duration, Instant};

use anyhow::Result;
use meshvm_admin::wait_until;
use meshvm_workload::DatasetOptions;
use serde_json::json;

use super::{run_single_job, sleep_until};
use crate::benchmark::session::Session;
use crate::benchmark::{Report, Settings};

pub(super) fn run(settings: &Settings, options: &DatasetOptions) -> Result<Report> {
    let reference = run_single_job(settings, options, None)?;
    let session = Session::start_loaded(settings, options, None)?;
    let (figures, _, is_job_unfinished) = session.measure_job(|meter, has_ended| {
        let stop_count = options.program_count as u64 / 4;
        let is_under_way = || Ok(has_ended() || meter.get_last_sample().stop_count > stop_count);
        wait_until("the job is under way", Duration::MAX, is_under_way)?;
        let (leader, shard) = session.find_hottest_leader()?;
        eprintln!("pausing node {leader}, which leads shard {shard}");
        session.cluster.get_node(leader).pause()?;
        let is_job_unfinished = !has_ended();
        sleep_until(Instant::now() + settings.get_duration(5), has_ended);
        session.cluster.get_node(leader).resume()?;
        Ok(is_job_unfinished)
    })?;
    let details = json!({
        "was_paused_during_job": is_job_unfinished,
        "largest_node_with_pause_anonymous_bytes": figures.peak_anonymous_bytes,
        "largest_node_without_pause_anonymous_bytes": reference.figures.peak_anonymous_bytes,
    });
    Ok(session.verify_job(figures)?.with_details(details).with_reference(reference))
}
