//! The options of a run, as the command line and the Python package parse them.

use std::num::NonZeroU32;
use std::path::Path;

use bytes::Bytes;
use meshvm_protocol::{Budget, JobDefinition, Placement};

use crate::{ClientError, FileOptions, Inputs, Result, RetryOptions, RunOptions, Source, parse_variant};

#[derive(Clone, Debug, clap::Args)]
pub struct RunArguments {
    /// The input of a single program
    #[arg(long, conflicts_with = "partitions", value_name = "JSON", allow_negative_numbers = true)]
    input: Option<String>,
    /// One program for each stored partition that starts with PREFIX; its id is NAME, its input {"partition": NAME}
    #[arg(long, value_name = "PREFIX")]
    partitions: Option<String>,
    /// The program id that goes with --input
    #[arg(long, conflicts_with = "partitions", default_value = "0")]
    id: String,
    /// Names the job [default: an interrupted job of this program and these inputs, else a new one]
    #[arg(long, value_name = "ID")]
    job_id: Option<String>,
    /// Start a new job although a running or interrupted one has some of the same inputs, which then run again
    #[arg(long, conflicts_with_all = ["job_id", "retry_failed", "dry_run"])]
    new_job: bool,
    /// Launch only the inputs whose programs did not complete in this job
    #[arg(long, value_name = "JOB_ID")]
    retry_failed: Option<String>,
    /// Retry also if some of those programs had written; they start from the beginning, and so write again
    #[arg(long, requires = "retry_failed")]
    repeat_writes: bool,
    /// The gas budget of each program
    #[arg(long, value_name = "N", default_value_t = Budget::default().gas)]
    gas: u64,
    /// The hop budget of each program
    #[arg(long, value_name = "N", default_value_t = Budget::default().hops)]
    max_hops: u32,
    /// End an @atomic program with the status `conflict` once it has lost N attempts [default: unlimited]
    #[arg(long, value_name = "N")]
    max_attempts: Option<NonZeroU32>,
    /// Where stops run: move the state to the data, fetch the data to the state, or auto; results are the same
    #[arg(long, default_value = "auto", value_name = "auto|move|fetch", value_parser = parse_variant::<Placement>)]
    placement: Placement,
    /// Launch at most this many programs per second
    #[arg(long, value_name = "N")]
    rate: Option<NonZeroU32>,
    /// Print the job id and return once every launch is acknowledged; see `meshvm job results`
    #[arg(long)]
    pub detach: bool,
    /// Run the programs in this process against the cluster's records, list their writes and apply none
    #[arg(long, conflicts_with_all = ["detach", "job_id", "rate"])]
    pub dry_run: bool,
}

impl RunArguments {
    pub fn create_definition(&self, module: impl Into<Bytes>) -> JobDefinition {
        JobDefinition {
            module: module.into(),
            budget: Budget { gas: self.gas, hops: self.max_hops },
            placement: self.placement,
            max_attempts: self.max_attempts,
        }
    }

    pub fn create_options(&self, program_path: Option<&Path>) -> RunOptions {
        let may_repeat_writes = self.repeat_writes || self.dry_run;
        RunOptions {
            job_id: self.job_id.clone(),
            is_new_job: self.new_job,
            program_name: program_path.and_then(Path::file_name).map(|name| name.to_string_lossy().into_owned()),
            retry: self.retry_failed.clone().map(|job_id| RetryOptions { job_id, may_repeat_writes }),
            is_detached: self.detach,
            rate: self.rate,
        }
    }

    /// Returns the inputs of `source`, of `--input` or of `--partitions`, of which exactly one must be given.
    pub async fn read_inputs(&self, source: Option<Source>, file_options: &FileOptions) -> Result<Inputs> {
        match (source, &self.input, &self.partitions) {
            (Some(source), None, None) => Inputs::read(source, file_options).await,
            (None, Some(json), None) => Inputs::from_single(self.id.clone(), json),
            (None, None, Some(prefix)) => Ok(Inputs::from_partitions(prefix)),
            _ => Err(ClientError::InvalidArgument("exactly one of inputs, input and partitions must be given".into())),
        }
    }
}
