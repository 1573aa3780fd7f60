//! Inputs that come from another job: those that its homes have retained, or its results.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::Write;

use futures_util::{StreamExt, TryStreamExt, stream};
use meshvm_protocol::{
    JobNumber, JobRecord, JobRequest, JobResponse, LAUNCH_PAGE_LENGTH, Launch, RequestError, Response, ShardId,
    ShardRequest, Status,
};
use tokio::sync::mpsc;

use crate::jobs::catalog::refuse_deleted;
use crate::json::{write_document, write_member};
use crate::records::EXPORT_CONCURRENCY;
use crate::task_stream::run_blocking;
use crate::{Client, ClientError, FileFormat, FileOptions, Inputs, JobResults, Result, Source};

/// The reads of a job's results that its later calls may invalidate.
const RESULT_READ_COUNT_MAX: usize = 5;

fn refuse_results<T>(job_id: &str, reason: &str) -> Result<T> {
    Err(ClientError::InvalidArgument(format!("the results of job {job_id} cannot be inputs: {reason}")))
}

impl Client {
    pub(crate) async fn send_retained_inputs(
        self,
        job: JobNumber,
        job_name: String,
        ids: Vec<String>,
        output: mpsc::Sender<Vec<Launch>>,
    ) -> Result<()> {
        let mut missing_ids = self.send_job_inputs(job, ids, &output).await?;
        if !missing_ids.is_empty() {
            // A recovery may have lost the home of a program, but not that of its retry.
            let record = refuse_deleted(self.get_job(&job_name).await?)?;
            for retry in self.get_retries(&record).await? {
                missing_ids = self.send_job_inputs(retry.number, missing_ids, &output).await?;
            }
            self.refuse_new_deletion(&record).await?;
        }
        missing_ids.iter().min().map_or(Ok(()), |id| {
            Err(ClientError::InvalidArgument(format!(
                "the input of program {id:?} is not stored, because its job is of release 0.1.0 or a recovery has lost \
                 it; pass the inputs to `meshvm run --retry-failed`"
            )))
        })
    }

    /// Returns those of `ids` whose inputs `job` does not have.
    async fn send_job_inputs(
        &self,
        job: JobNumber,
        ids: Vec<String>,
        output: &mpsc::Sender<Vec<Launch>>,
    ) -> Result<Vec<String>> {
        let mut ids_by_shard: BTreeMap<_, Vec<_>> = BTreeMap::new();
        for id in ids {
            ids_by_shard.entry(self.map().locate_program(job, &id)).or_default().push(id);
        }
        let shards = stream::iter(ids_by_shard).map(|(shard, ids)| self.send_shard_inputs(shard, job, ids, output));
        shards.buffer_unordered(EXPORT_CONCURRENCY).try_concat().await
    }

    async fn send_shard_inputs(
        &self,
        shard: ShardId,
        job: JobNumber,
        ids: Vec<String>,
        output: &mpsc::Sender<Vec<Launch>>,
    ) -> Result<Vec<String>> {
        let (mut ids, mut missing_ids) = (&ids[..], Vec::new());
        while !ids.is_empty() {
            let program_ids = ids[..ids.len().min(LAUNCH_PAGE_LENGTH)].to_vec();
            let page = match self
                .send_request(shard, ShardRequest::Jobs(JobRequest::ReadRetainedInputs { job, program_ids }))
                .await?
            {
                Response::Jobs(JobResponse::Inputs(page)) if (1..=ids.len()).contains(&page.len()) => page,
                _ => return Err(ClientError::unexpected_response("retained inputs")),
            };
            missing_ids.extend(ids.iter().zip(&page).filter(|(_, input)| input.is_none()).map(|(id, _)| id.clone()));
            ids = &ids[page.len()..];
            if output.send(page.into_iter().flatten().collect()).await.is_err() {
                break;
            }
        }
        Ok(missing_ids)
    }

    /// Fails before a retry is recorded if `job` is of format version 1 and lacks some of `inputs`.
    pub(crate) async fn check_retained_inputs(&self, job: &JobRecord, inputs: &Inputs) -> Result<()> {
        if job.program.is_none() {
            let mut chunks = inputs.clone().into_launches(self);
            while chunks.next().await?.is_some() {}
        }
        Ok(())
    }

    /// Waits for the results of `job_id`, and returns their ids and values. Fails unless all programs have completed.
    /// A run that joins the job meanwhile is included as a whole.
    pub async fn read_result_inputs(&self, job_id: &str, allows_empty: bool) -> Result<Inputs> {
        let refuse = |reason: &str| refuse_results(job_id, reason);
        if self.get_job(job_id).await?.combines {
            return refuse("it has run with --combine, so it has not kept the values of its programs");
        }
        let mut read_count = 0;
        let (results, file) = loop {
            let (results, file) = self.spool_results(job_id).await?;
            if self.has_later_version(job_id, results.version).await? {
                continue;
            } else if results.counts.result_count <= results.program_count || !self.get_job(job_id).await?.accepts_calls
            {
                break (results, file);
            }
            read_count += 1;
            if read_count == RESULT_READ_COUNT_MAX {
                return refuse("it keeps receiving calls; repeat the command once they have ended");
            }
        };
        let program_count = results.counts.result_count + results.unknown_count;
        let unsuccessful_count = program_count - results.counts.status_counts.get(&Status::Completed).unwrap_or(&0);
        if unsuccessful_count > 0 {
            return refuse(&format!(
                "{unsuccessful_count} of {program_count} programs did not complete; see `meshvm job retry`"
            ));
        } else if program_count == 0 && !allows_empty {
            return refuse("it has no programs; pass --allow-empty if that is a success");
        }
        let options = FileOptions { format: Some(FileFormat::JsonLines), ..Default::default() };
        Inputs::read(Source::from_file(&format!("the results of job {job_id}"), file)?, &options).await
    }

    /// Writes the id and the value of each result of `job_id` to a temporary file, as lines of inputs.
    async fn spool_results(&self, job_id: &str) -> Result<(JobResults, File)> {
        let convert_error = |cause| ClientError::Read { file_name: "results into a temporary file".to_owned(), cause };
        let mut results = self.open_results(job_id).await?;
        // The catalog checks this again when it records the run.
        let job = self.get_retried_job(self.get_job(job_id).await?).await?;
        if job.is_closed_by_undo() {
            return Err(RequestError::InputJobUndone(job.name).into());
        } else if let Some(interruption) = results.interruption {
            return refuse_results(job_id, &interruption.describe_cause(job_id));
        }
        let mut file = tempfile::tempfile().map_err(convert_error)?;
        while let Some(batch) = results.next_batch().await? {
            let mut lines = Vec::new();
            for program in batch.programs {
                write_member(br#"{"id":"#, &program.program_id, &mut lines);
                lines.extend_from_slice(br#","input":"#);
                write_document(program.outcome.value.as_deref().unwrap_or(meshvm_document::NIL), &mut lines)?;
                lines.extend_from_slice(b"}\n");
            }
            file = run_blocking(move || file.write_all(&lines).map(|()| file).map_err(convert_error)).await?;
        }
        Ok((results, file))
    }
}
