//! The arguments of `job retry` and `call`.

use std::num::{NonZeroU32, NonZeroUsize};
use std::path::PathBuf;
use std::time::Duration;

use meshvm_protocol::Priority;

use crate::jobs::duration::parse_start_timeout;
use crate::jobs::program_file::read_program;
use crate::{
    CallOptions, Client, DefinitionArguments, JobRetry, Result, ResultBatch, RunOptions, RunPlan, parse_variant,
};

#[derive(clap::Args)]
pub struct RetryArguments {
    pub id: String,
    /// New source for the retried programs
    #[arg(value_name = "PROGRAM.py")]
    pub program: Option<PathBuf>,
    /// Retry also if some of the programs had written; they start from the beginning, and so write again
    #[arg(long)]
    repeat_writes: bool,
    /// Begin or repeat the job's Nth retry, and no other [default: an interrupted one, else the next]
    #[arg(long, value_name = "N")]
    retry_number: Option<NonZeroUsize>,
    #[command(flatten)]
    definition: DefinitionArguments,
    /// Launch at most this many programs per second
    #[arg(long, value_name = "N")]
    rate: Option<NonZeroU32>,
    /// Leave running programs alone instead of waiting for them, and return once every launch is acknowledged
    #[arg(long)]
    pub detach: bool,
    /// For the latest result of every id: JSON Lines, or .parquet, .gz or .zst [default: standard output]
    #[arg(long, short, value_name = "FILE", conflicts_with = "detach")]
    pub output: Option<PathBuf>,
}

impl RetryArguments {
    pub async fn plan_retry(&self, client: &Client) -> Result<Option<RunPlan>> {
        let request = JobRetry {
            job_id: self.id.clone(),
            source: self.program.as_deref().map(read_program).transpose()?,
            source_path: self.program.clone(),
            definition: self.definition.clone(),
            may_repeat_writes: self.repeat_writes,
            number: self.retry_number,
            options: RunOptions { is_detached: self.detach, rate: self.rate, ..Default::default() },
        };
        Box::pin(client.plan_retry(&request)).await
    }
}

#[derive(clap::Args)]
pub struct CallArguments {
    #[arg(value_name = "JOB")]
    job_id: String,
    /// Needed only to create the job
    #[arg(value_name = "PROGRAM.py")]
    program: Option<PathBuf>,
    /// The program id; a call with the same id returns the same result
    #[arg(long)]
    id: String,
    /// The program's input
    #[arg(long, value_name = "JSON", allow_negative_numbers = true)]
    input: String,
    /// End the call as `expired` unless it starts within this time
    #[arg(long, value_name = "SECONDS", value_parser = parse_start_timeout, allow_negative_numbers = true)]
    start_timeout: Option<Duration>,
    /// Set the job's share of a busy cluster: high, normal or low
    #[arg(long, value_parser = parse_variant::<Priority>)]
    priority: Option<Priority>,
    #[command(flatten)]
    definition: DefinitionArguments,
}

impl CallArguments {
    pub async fn call_program(self, client: &Client) -> Result<ResultBatch> {
        let source = self.program.as_deref().map(read_program).transpose()?;
        let Self { job_id, definition, start_timeout, priority, .. } = self;
        let options = CallOptions { job_id, source, definition, start_timeout, priority, ..Default::default() };
        client.call_program(&options, self.id, self.input.as_bytes()).await
    }
}
