//! The options of a run, as the command line and the Python package parse them.

use std::num::NonZeroU32;

use meshvm_protocol::{JobSource, Priority};
use tokio::sync::SetOnce;

use crate::{
    Client, ClientError, DefinitionArguments, FileOptions, Inputs, Result, RetryOptions, RunOptions, SourceList,
    parse_variant,
};

#[derive(Clone, Debug, clap::Args)]
pub struct RunArguments {
    /// The input of a single program
    #[arg(long, conflicts_with = "partitions", value_name = "JSON", allow_negative_numbers = true)]
    input: Option<String>,
    /// One program for each stored partition that starts with PREFIX; its id is NAME, its input {"partition": NAME}
    #[arg(long, value_name = "PREFIX")]
    partitions: Option<String>,
    /// One program for each result of this job, all of which must have completed; the result's value is its input
    #[arg(long, conflicts_with = "id", value_name = "JOB")]
    inputs_from: Option<String>,
    /// Succeed with an empty job if --partitions or --inputs-from gives no input
    #[arg(long)]
    allow_empty: bool,
    /// The program id that goes with --input
    #[arg(long, conflicts_with = "partitions", default_value = "0")]
    id: String,
    /// Names the job [default: an interrupted job of this program and these inputs, else a new one]
    #[arg(long, value_name = "ID")]
    job_id: Option<String>,
    /// Start a new job although a running or interrupted one has some of the same inputs, which then run again
    #[arg(long, conflicts_with_all = ["job_id", "retry_failed", "dry_run"])]
    new_job: bool,
    /// Add the new ids of a table to a job whose ids may come from the same rows, as after an upgrade
    #[arg(long, conflicts_with_all = ["new_job", "dry_run"])]
    add_programs: bool,
    /// Launch only the inputs whose programs did not complete in this job [default inputs: the stored ones]
    #[arg(long, value_name = "JOB_ID")]
    pub(crate) retry_failed: Option<String>,
    /// Retry also if some of those programs had written; they start from the beginning, and so write again
    #[arg(long, requires = "retry_failed")]
    repeat_writes: bool,
    #[command(flatten)]
    pub(crate) definition: DefinitionArguments,
    /// Fold the programs' values with the file's combine(left, right), and write that one value instead of their results
    #[arg(long)]
    pub(crate) combine: bool,
    /// Launch at most this many programs per second
    #[arg(long, value_name = "N")]
    rate: Option<NonZeroU32>,
    /// The job's share of a busy cluster: high, normal or low [default: that of an existing job, else normal]
    #[arg(long, value_parser = parse_variant::<Priority>)]
    priority: Option<Priority>,
    /// Print the job id and return once every launch is acknowledged; see `meshvm job results`
    #[arg(long)]
    pub detach: bool,
    /// Run the programs in this process against the cluster's records, list their writes and apply none
    #[arg(long, conflicts_with_all = ["detach", "job_id", "rate", "priority"])]
    pub dry_run: bool,
}

impl RunArguments {
    pub(crate) fn create_options(&self, source: JobSource) -> RunOptions {
        let may_repeat_writes = self.repeat_writes || self.dry_run;
        RunOptions {
            job_id: self.job_id.clone(),
            is_new_job: self.new_job,
            may_add_programs: self.add_programs,
            source: Some(source),
            allows_empty: self.allow_empty,
            input_job: self.inputs_from.clone(),
            retry: self.retry_failed.clone().map(|job_id| RetryOptions { job_id, may_repeat_writes }),
            is_detached: self.detach,
            rate: self.rate,
            priority: self.priority,
            ..Default::default()
        }
    }

    /// Returns the inputs of `sources` or of the options. Only those that come from a job wait for `client`.
    pub(crate) async fn read_inputs(
        &self,
        sources: Option<SourceList>,
        file_options: &FileOptions,
        module: &[u8],
        client: &SetOnce<Client>,
    ) -> Result<Inputs> {
        match (sources, &self.input, &self.partitions, &self.inputs_from) {
            (Some(sources), None, None, None) => {
                let keeps_order = self.dry_run || self.rate.is_some();
                Inputs::read_for_launch(sources, file_options, Some(module).filter(|_| !keeps_order)).await
            }
            (None, Some(json), None, None) => Inputs::from_single(self.id.clone(), json),
            (None, None, Some(prefix), None) => Ok(Inputs::from_partitions(prefix)),
            (None, None, None, Some(job_id)) => client.wait().await.read_result_inputs(job_id, self.allow_empty).await,
            (None, None, None, None) if let Some(job_id) = &self.retry_failed => {
                Ok(Inputs::from_retained(&client.wait().await.get_job(job_id).await?))
            }
            _ => Err(ClientError::InvalidArgument(
                "exactly one of inputs, input, partitions and inputs_from must be given".into(),
            )),
        }
    }
}
