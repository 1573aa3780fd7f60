//! Reading results from their home shards, and their JSON form.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use meshvm_protocol::{
    BATCH_BYTES, CombineFailure, JobNumber, JobRequest, JobResponse, Outcome, PageVersion, ProgramError, ProgramResult,
    Response, ShardId, ShardRequest, Status,
};
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::json::{write_document, write_member};
use crate::{Client, ClientError, Result};

#[derive(Clone, Debug)]
pub struct FinishedProgram {
    pub program_id: String,
    pub outcome: Outcome,
    /// From sending the launch to receiving the result; `None` if another client launched the program.
    pub latency: Option<Duration>,
}

impl FinishedProgram {
    /// Whether the program did not complete, but its writes up to that point are applied.
    pub(crate) fn has_partial_writes(&self) -> bool {
        self.outcome.status != Status::Completed && self.outcome.usage.write_count > 0 && !self.outcome.is_aborted()
    }
}

#[derive(Clone, Debug, Default)]
pub struct ResultBatch {
    pub programs: Vec<FinishedProgram>,
    /// One line of JSON for each of `programs`, in the same order.
    pub json_lines: Vec<u8>,
    /// In a stream of the latest results, the job or the retry that has run `programs`.
    pub(crate) job_id: Option<String>,
    /// In a job with a combiner, a batch can have these counts instead of `programs`, and any `json_lines`.
    pub(crate) counts: Option<Box<ResultCounts>>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize)]
pub struct ResultCounts {
    pub result_count: u64,
    pub status_counts: BTreeMap<Status, u64>,
    /// The programs that did not complete but whose writes up to that point are applied.
    pub partial_write_count: u64,
    /// The atomic programs that did not complete, and so have written nothing.
    pub aborted_count: u64,
    /// The attempts of atomic programs that were rolled back and started again.
    pub retry_count: u64,
    pub hop_count: u64,
    pub write_count: u64,
    pub gas_used: u64,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub combine_error: Option<CombineError>,
}

impl ResultCounts {
    pub fn is_all_completed(&self) -> bool {
        self.status_counts.keys().all(|&status| status == Status::Completed)
    }

    /// Whether all programs have completed, and `combine` has not failed.
    pub fn is_success(&self) -> bool {
        self.is_all_completed() && self.combine_error.is_none()
    }

    pub fn add_batch(&mut self, batch: &ResultBatch) {
        if let Some(counts) = &batch.counts {
            self.result_count += counts.result_count;
            for (&status, count) in &counts.status_counts {
                *self.status_counts.entry(status).or_default() += count;
            }
            self.retry_count += counts.retry_count;
            self.hop_count += counts.hop_count;
            self.write_count += counts.write_count;
            self.gas_used = self.gas_used.saturating_add(counts.gas_used);
            self.combine_error = self.combine_error.take().or_else(|| counts.combine_error.clone());
        }
        for program @ FinishedProgram { outcome: outcome @ Outcome { status, usage, .. }, .. } in &batch.programs {
            self.result_count += 1;
            *self.status_counts.entry(*status).or_default() += 1;
            self.partial_write_count += u64::from(program.has_partial_writes());
            self.aborted_count += u64::from(outcome.is_aborted());
            self.retry_count += outcome.attempts.map_or(0, |attempts| attempts.attempt_count.saturating_sub(1).into());
            self.hop_count += u64::from(usage.hop_count);
            self.write_count += usage.write_count;
            self.gas_used = self.gas_used.saturating_add(usage.gas_used);
        }
    }
}

/// Why a job has no combined value although its programs may have completed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct CombineError {
    /// The program whose value `combine` was adding, or the first of several.
    pub program_id: Option<String>,
    #[serde(flatten)]
    pub error: ProgramError,
}

impl From<CombineFailure> for CombineError {
    fn from(CombineFailure { program_id, error }: CombineFailure) -> Self {
        Self { program_id: Some(program_id), error }
    }
}

impl std::fmt::Display for CombineError {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let ProgramError { type_name, message, traceback, .. } = &self.error;
        let Some(program_id) = &self.program_id else { return formatter.write_str(message) };
        let location = traceback.last().map(|frame| format!(" at {}", frame.format_location())).unwrap_or_default();
        write!(
            formatter,
            "combine() failed{location}, with the value of program {program_id:?}: {type_name}: {message}"
        )
    }
}

#[derive(Serialize)]
struct LocatedError<'a> {
    #[serde(flatten)]
    error: &'a ProgramError,
    /// The number of hops before the error, which is the index of its stop in the trace.
    hop: u32,
}

impl ResultBatch {
    /// `counts` are those of completed programs.
    pub(crate) fn from_counts(counts: ResultCounts, json_lines: Vec<u8>) -> Self {
        Self { json_lines, counts: Some(counts.into()), ..Default::default() }
    }

    /// Drops the lines of completed programs, and keeps their counts.
    pub(crate) fn into_counts(self) -> Self {
        let mut counts = ResultCounts::default();
        counts.add_batch(&self);
        Self::from_counts(counts, Vec::new())
    }

    /// Returns the JSON lines of the programs that have one of `statuses`, or all lines if `statuses` is empty. A combined
    /// value counts as completed, and a failure of `combine` is always selected.
    pub fn select_lines(self, statuses: &[Status]) -> Vec<u8> {
        let is_selected =
            |counts: &ResultCounts| counts.combine_error.is_some() || statuses.contains(&Status::Completed);
        if statuses.is_empty() || self.counts.as_deref().is_some_and(is_selected) {
            return self.json_lines;
        }
        self.select_programs(|program| statuses.contains(&program.outcome.status)).json_lines
    }

    pub(crate) fn select_programs(self, mut is_selected: impl FnMut(&FinishedProgram) -> bool) -> Self {
        let lines = self.programs.into_iter().zip(self.json_lines.split_inclusive(|&byte| byte == b'\n'));
        let (programs, lines): (_, Vec<_>) = lines.filter(|(program, _)| is_selected(program)).unzip();
        Self { programs, json_lines: lines.concat(), job_id: self.job_id, counts: None }
    }

    /// Takes results, each with its latency, until the batch is full. They are compressed, so the results of one
    /// response can take thousands of times its size.
    pub(crate) fn unpack_from(results: &mut VecDeque<(ProgramResult, Option<Duration>)>) -> Result<Self> {
        Self::unpack_up_to(BATCH_BYTES, results)
    }

    pub(crate) fn unpack_up_to(
        byte_count: usize,
        results: &mut VecDeque<(ProgramResult, Option<Duration>)>,
    ) -> Result<Self> {
        let mut batch = Self::default();
        while batch.json_lines.len() + size_of_val(&batch.programs[..]) < byte_count
            && let Some((result, latency)) = results.pop_front()
        {
            let outcome = result.unpack_outcome().map_err(|error| ClientError::InvalidResponse(error.to_string()))?;
            batch.push_outcome(result.program_id, outcome, latency, &[])?;
        }
        Ok(batch)
    }

    /// `extra_members` is JSON text in which each member follows a comma.
    pub(crate) fn push_outcome(
        &mut self,
        program_id: String,
        outcome: Outcome,
        latency: Option<Duration>,
        extra_members: &[u8],
    ) -> Result<()> {
        let (line, hop) = (&mut self.json_lines, outcome.usage.hop_count);
        write_member(br#"{"id":"#, &program_id, line);
        write_member(br#","status":"#, &outcome.status, line);
        write_member(br#","aborted":"#, &outcome.is_aborted(), line);
        line.extend_from_slice(br#","value":"#);
        write_document(outcome.value.as_deref().unwrap_or(meshvm_document::NIL), line)?;
        write_member(br#","error":"#, &outcome.error.as_ref().map(|error| LocatedError { error, hop }), line);
        write_member(br#","gas_used":"#, &outcome.usage.gas_used, line);
        write_member(br#","hop_count":"#, &outcome.usage.hop_count, line);
        write_member(br#","write_count":"#, &outcome.usage.write_count, line);
        if let Some(attempts) = &outcome.attempts {
            write_member(br#","attempt_count":"#, &attempts.attempt_count, line);
            write_member(br#","total_gas_used":"#, &attempts.total_gas_used, line);
        }
        if !outcome.output.is_empty() {
            write_member(br#","output":"#, &outcome.output, line);
        }
        line.extend_from_slice(extra_members);
        line.extend_from_slice(b"}\n");
        self.programs.push(FinishedProgram { program_id, outcome, latency });
        Ok(())
    }
}

/// Parses the JSON name of a `Status` or a `Placement`, such as `gas_exhausted`.
pub fn parse_variant<T: DeserializeOwned>(name: &str) -> Result<T> {
    serde_json::from_value(name.into()).map_err(|error| ClientError::InvalidArgument(error.to_string()))
}

impl Client {
    /// Returns the results of `job` on `shard` from `first_index`; empty if none arrives within the poll timeout.
    pub async fn read_results(&self, shard: ShardId, job: JobNumber, first_index: u64) -> Result<Vec<ProgramResult>> {
        Ok(self.read_result_page(shard, job, first_index).await?.0)
    }

    pub(crate) async fn read_result_page(
        &self,
        shard: ShardId,
        job: JobNumber,
        first_index: u64,
    ) -> Result<(Vec<ProgramResult>, Option<PageVersion>)> {
        match self.send_request(shard, ShardRequest::Jobs(JobRequest::ReadResults { job, first_index })).await? {
            Response::Jobs(JobResponse::Results(results, origin)) => Ok((results, origin)),
            _ => Err(ClientError::unexpected_response("results")),
        }
    }
}
