//! The text form of what `meshvm job` prints.

use std::fmt;

use meshvm_client::{JobList, JobProfile, JobStatus, ProgramProfile, Retention, StopTimes};
use meshvm_protocol::{JobSource, Status};
use serde::Serialize;

use super::source_files::list_files;
use crate::text::{describe_statuses, format_count, format_time, format_variant, write_table};

fn format_optional(value: Option<impl ToString>) -> String {
    value.map_or("-".to_owned(), |value| value.to_string())
}

fn format_milliseconds(microseconds: u64) -> String {
    format!("{:.1}", microseconds as f64 / 1e3)
}

#[derive(Serialize)]
pub(super) struct ListReport(pub(super) JobList);

impl fmt::Display for ListReport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let header = ["CREATED", "SECONDS", "OUTCOME", "COMPLETED", "FAILED", "PLANNED", "SUBMITTER", "PROGRAM", "ID"];
        let rows = self.0.jobs.iter().map(|job| {
            let counts = job.counts.as_ref();
            let completed_count = counts.map(|counts| *counts.status_counts.get(&Status::Completed).unwrap_or(&0));
            let ended_count = counts.map(|counts| counts.finished_count + counts.unknown_count);
            [
                format_time(job.created_at_ms),
                format_optional(
                    job.finished_at_ms.map(|time| format!("{:.1}", (time - job.created_at_ms) as f64 / 1e3)),
                ),
                format_variant(&job.outcome),
                format_optional(completed_count),
                format_optional(ended_count.zip(completed_count).map(|(ended, completed)| ended - completed)),
                format_optional(counts.and_then(|counts| counts.planned_count)),
                format_optional(job.submitter.as_ref()),
                format_optional(job.program.as_ref()),
                job.id.clone(),
            ]
        });
        write_table(formatter, header, rows)?;
        self.0
            .next_before
            .iter()
            .try_for_each(|id| writeln!(formatter, "older jobs follow with --before {}", id.escape_debug()))
    }
}

#[derive(Serialize)]
pub(super) struct StatusReport(pub(super) JobStatus);

impl fmt::Display for StatusReport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (status, counts) = (&self.0, &self.0.counts);
        let launch_note = if counts.is_launch_complete { "" } else { " (launching is not complete)" };
        writeln!(formatter, "job       {}", status.id)?;
        let pause_note = if status.is_paused { " (paused)" } else { "" };
        writeln!(formatter, "phase     {}{pause_note}", format_variant(&status.phase))?;
        writeln!(formatter, "priority  {}", format_variant(&status.priority))?;
        if !status.is_schedule_applied {
            writeln!(
                formatter,
                "warning   some shards may lack the last `job pause`, `resume` or `set-priority`; repeat it"
            )?;
        }
        writeln!(formatter, "history   {}", format_variant(&status.history))?;
        if let Some(undo) = status.undo {
            let (records, conflicts) =
                (format_count(undo.reverted_count, "record"), format_count(undo.conflict_count, "conflict"));
            writeln!(formatter, "undo      {records} reverted, {conflicts}")?;
        }
        writeln!(formatter, "created   {}", format_time(status.created_at_ms))?;
        writeln!(formatter, "launched  {}{launch_note}", counts.launched_count)?;
        writeln!(formatter, "queued    {}", counts.queued_count)?;
        writeln!(formatter, "running   {}", counts.running_count)?;
        writeln!(formatter, "finished  {} ({})", counts.finished_count, describe_statuses(&counts.status_counts))?;
        if counts.unknown_count > 0 {
            writeln!(
                formatter,
                "unknown   {} (abandoned by `meshvm cluster recover` or `meshvm restore`)",
                counts.unknown_count
            )?;
        }
        if counts.retry_count > 0 {
            writeln!(formatter, "retries   {}", counts.retry_count)?;
        }
        status.combine_error.iter().try_for_each(|error| writeln!(formatter, "error     {}", error.escape_debug()))?;
        status.retries.iter().try_for_each(|retry| writeln!(formatter, "retried   as {}", retry.escape_debug()))?;
        status.lock_waits.iter().try_for_each(|wait| {
            let (count, kind) = (wait.waiting_count, if wait.is_prefix { "prefix" } else { "key" });
            write!(formatter, "waiting   {count} for {kind} {:?} of partition {:?}", wait.key, wait.partition)?;
            match &wait.holder_jobs[..] {
                [] => writeln!(formatter, ", behind older programs"),
                jobs => writeln!(formatter, ", locked by job {}", jobs.join(", ").escape_debug()),
            }
        })
    }
}

#[derive(Serialize)]
#[serde(untagged)]
pub(super) enum DeleteReport {
    One { deleted: String },
    Expired { deleted: Vec<String>, is_dry_run: bool },
}

impl fmt::Display for DeleteReport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::One { deleted } => write!(formatter, "deleted job {deleted}"),
            Self::Expired { deleted, is_dry_run } => {
                let verb = if *is_dry_run { "would delete" } else { "deleted" };
                writeln!(formatter, "{verb} {}", format_count(deleted.len(), "job"))?;
                deleted.iter().try_for_each(|id| writeln!(formatter, "  {}", id.escape_debug()))
            }
        }
    }
}

#[derive(Serialize)]
pub(super) struct RetentionReport(pub(super) Retention);

impl fmt::Display for RetentionReport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.0.retention_seconds {
            None => write!(formatter, "jobs are kept until they are deleted"),
            Some(seconds) => {
                let duration = jiff::SignedDuration::from_secs(seconds.get().try_into().unwrap_or(i64::MAX));
                write!(formatter, "finished jobs are deleted {duration:#} after their last result")
            }
        }
    }
}

#[derive(Serialize)]
pub(super) struct SourceReport(pub(super) JobSource);

impl fmt::Display for SourceReport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match &list_files(&self.0)[..] {
            [(_, text)] => formatter.write_str(text),
            files => {
                files.iter().try_for_each(|(path, text)| writeln!(formatter, "==> {} <==\n{text}", path.escape_debug()))
            }
        }
    }
}

#[derive(Serialize)]
pub(super) struct ProfileReport(pub(super) JobProfile);

impl fmt::Display for ProfileReport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let JobProfile { id, finished_count, running_count, queued_count, .. } = &self.0;
        writeln!(formatter, "job {id}: {finished_count} finished, {running_count} running, {queued_count} queued")?;
        if let child_count @ 1.. = self.0.finished_child_count {
            writeln!(formatter, "finished children of map_parallel: {child_count}")?;
        }
        writeln!(formatter)?;
        let format_times = |times: &StopTimes, name: &str| {
            let [queueing, running] = [times.queueing_us, times.running_us].map(format_milliseconds);
            [times.stop_count.to_string(), queueing, running, times.gas_used.to_string(), name.to_owned()]
        };
        let partitions = self.0.partitions.iter().map(|partition| format_times(&partition.times, &partition.partition));
        let unrecorded = Some(&self.0.unrecorded).filter(|times| times.stop_count > 0);
        let unrecorded = unrecorded.map(|times| format_times(times, "(not recorded: the middle of long traces)"));
        let rows = [format_times(&self.0.times, "(all)")].into_iter().chain(unrecorded).chain(partitions);
        write_table(formatter, ["STOPS", "QUEUEING_MS", "RUNNING_MS", "GAS", "PARTITION"], rows)?;
        for (count, noun) in
            [(self.0.omitted_running_count, "running program"), (self.0.omitted_attempt_count, "rolled-back attempt")]
        {
            if count > 0 {
                writeln!(formatter, "these sums omit the stops of {}", format_count(count, noun))?;
            }
        }
        for (title, column, programs) in [
            ("slowest finished programs", "SLOWEST STOP", &self.0.slowest_programs),
            ("oldest running programs", "POSITION", &self.0.oldest_running_programs),
        ] {
            if !programs.is_empty() {
                writeln!(formatter, "\n{title}")?;
                write_table(formatter, ["ELAPSED_MS", "HOPS", "ID", column], programs.iter().map(format_program))?;
            }
        }
        Ok(())
    }
}

fn format_program(program: &ProgramProfile) -> [String; 4] {
    let detail = match (&program.position, &program.slowest_stop) {
        (Some(position), _) => {
            format!("{}: {}", position.partition.as_deref().unwrap_or("(home)"), position.description)
        }
        (None, stop) => format_optional(stop.as_ref().map(|stop| {
            let partition = stop.partition.as_deref().unwrap_or("(launch)");
            format!("{} ms in stop {} at {partition}", format_milliseconds(stop.elapsed_us), stop.index)
        })),
    };
    [format_milliseconds(program.elapsed_us), program.hop_count.to_string(), program.id.clone(), detail]
}
