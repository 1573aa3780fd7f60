//! `meshvm program`.

use std::fmt;
use std::process::ExitCode;

use anyhow::Result;
use clap::{Args, Subcommand};
use meshvm_client::{ProgramTrace, TracedChild, TracedFork, TracedStop};
use serde::Serialize;

use super::block_on;
use crate::options::GlobalOptions;
use crate::text::{format_count, format_variant};

const EXAMPLES: &str = "\
Examples:
  meshvm program trace nightly-0108 invoice-7
  meshvm program trace nightly-0108 invoice-7 --json";

/// Inspects one program of a job
#[derive(Args)]
#[command(after_help = EXAMPLES)]
pub(crate) struct Arguments {
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {
    /// Prints the program's stops and, if it has not finished, where it is and what it waits for
    #[command(after_help = EXAMPLES)]
    Trace {
        #[arg(value_name = "JOB")]
        job_id: String,
        /// The program's id, or that of a child of map_parallel, such as invoice-7/0.12
        #[arg(value_name = "ID")]
        program_id: String,
    },
}

pub(crate) fn execute(arguments: Arguments, options: &GlobalOptions) -> Result<ExitCode> {
    let Command::Trace { job_id, program_id } = arguments.command;
    let trace = block_on(async { Ok(options.connect().await?.trace_program(&job_id, &program_id).await?) })?;
    options.print_report(&TraceReport(trace))?;
    Ok(ExitCode::SUCCESS)
}

#[derive(Serialize)]
struct TraceReport(ProgramTrace);

fn write_children(children: &[TracedChild], depth: usize, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
    for TracedChild { id, status, error_type, usage, children } in children {
        let status = status.as_ref().map_or("not finished".to_owned(), format_variant);
        let counts = usage.map(|usage| [usage.gas_used, usage.hop_count.into(), usage.write_count]);
        let [gas_used, hop_count, write_count] =
            counts.map_or(["-"; 3].map(str::to_owned), |counts| counts.map(|count| count.to_string()));
        let (indentation, id) = ("  ".repeat(depth), id.escape_debug());
        let error = error_type.as_ref().map(|name| format!("  {name}")).unwrap_or_default();
        writeln!(
            formatter,
            "{status:<14}  {gas_used:>10}  {hop_count:>5}  {write_count:>6}  {indentation}{id}{error}"
        )?;
        write_children(children, depth + 1, formatter)?;
    }
    Ok(())
}

impl fmt::Display for TraceReport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let trace = &self.0;
        write!(formatter, "program {:?} of job {:?}, home shard {}", trace.program_id, trace.job_id, trace.home_shard)?;
        trace.attempt.map_or(Ok(()), |attempt| write!(formatter, ", attempt {attempt}"))?;
        let start_us = trace.stops.first().map_or(0, |stop| stop.time_us);
        let get_elapsed_ms = |time_us: u64| time_us.wrapping_sub(start_us) as i64 as f64 / 1e3;
        if !trace.stops.is_empty() {
            let start = jiff::Timestamp::from_microsecond(start_us as i64).unwrap_or_default();
            write!(
                formatter,
                ", started {start:.3}\n\nSTOP     TIME_MS  SHARD  EPOCH  NODE         GAS  WRITES  PARTITION"
            )?;
        }
        writeln!(formatter)?;
        let mut next_index = 0;
        for stop in &trace.stops {
            let TracedStop { index, shard, epoch, node, gas_used, write_count, .. } = *stop;
            let shard = shard.map_or("-".to_owned(), |shard| shard.to_string());
            if index > next_index {
                writeln!(formatter, "      ({} not recorded)", format_count(index - next_index, "stop"))?;
            }
            next_index = index + 1;
            let home_label = if index == 0 { "(launch)" } else { "(home)" };
            let partition = stop.partition.as_ref().map_or(home_label.to_owned(), |name| name.escape_debug().collect());
            let time_ms = get_elapsed_ms(stop.time_us);
            writeln!(
                formatter,
                "{index:>4}  {time_ms:>10.1}  {shard:>5}  {epoch:>5}  {node:>4}  {gas_used:>10}  {write_count:>6}  {partition}"
            )?;
            if let Some(epoch) = stop.revived_in_epoch {
                writeln!(formatter, "      (revived by the leader of shard {shard} in epoch {epoch})")?;
            }
            if let Some(TracedFork { call_index, child_count }) = stop.fork {
                writeln!(
                    formatter,
                    "      (call {call_index} of map_parallel, with {})",
                    format_count(child_count, "item")
                )?;
            }
        }
        writeln!(formatter)?;
        if !trace.children.is_empty() {
            writeln!(formatter, "STATUS                 GAS   HOPS  WRITES  CHILD")?;
            write_children(&trace.children, 0, formatter)?;
            let child_count: u32 = trace.stops.iter().filter_map(|stop| stop.fork).map(|fork| fork.child_count).sum();
            if let omitted_count @ 1.. = child_count.saturating_sub(trace.children.len() as u32) {
                writeln!(formatter, "      ({omitted_count} more; `meshvm program trace` takes the id of any child)")?;
            }
            writeln!(formatter)?;
        }
        if let Some(position) = &trace.position {
            let partition = position.partition.as_ref().map(|name| format!("partition {name:?} on "));
            let partition = partition.unwrap_or_default();
            writeln!(formatter, "not finished, at {partition}shard {}: {}", position.shard, position.description)?;
        }
        if let Some((status, time_us)) = trace.status.zip(trace.finished_at_us) {
            writeln!(formatter, "{} after {:.1} ms", format_variant(&status), get_elapsed_ms(time_us))?;
        }
        let Some(error) = &trace.error else { return Ok(()) };
        for frame in &error.traceback {
            writeln!(formatter, "  {}, in {}", frame.format_location(), frame.function)?;
        }
        writeln!(formatter, "{}: {}", error.type_name, error.message.replace(char::is_control, " "))
    }
}
