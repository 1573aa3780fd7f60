//! Compares the inputs of a run with those that a job has, before the run changes anything. A home refuses another input
//! too, but by then the run has a submission that can never be closed, and other homes have launched its programs.

use meshvm_protocol::{JobNumber, JobRecord, Launch, Operation, OperationOutcome, OperationState, RequestError};

use super::overlap::Comparison;
use crate::jobs::input_hash::{read_input_hash, refuse_other_inputs};
use crate::jobs::inputs::{UrlInputs, create_partition_launches};
use crate::jobs::partitions::PartitionLister;
use crate::{Client, ClientError, InputHash, JobComparison, Result};

impl Client {
    /// Compares program ids, each with the hash of its input, with the launches of `job`.
    pub async fn compare_launches(&self, job: JobNumber, inputs: Vec<(String, [u8; 16])>) -> Result<JobComparison> {
        let launched = self.find_launches(job, inputs.iter().map(|(id, _)| id.clone()).collect()).await?;
        let is_conflicting = |(id, hash): &(String, _)| launched.get(id).is_some_and(|launched| launched != hash);
        let differing_id = inputs.into_iter().find(is_conflicting).map(|(id, _)| id);
        Ok(JobComparison { has_shared_ids: !launched.is_empty(), differing_id })
    }

    async fn find_conflicting_launch(&self, job: JobNumber, launches: Vec<Launch>) -> Result<Option<String>> {
        let inputs = launches.into_iter().map(|launch| (launch.program_id, launch.input_hash));
        Ok(self.compare_launches(job, inputs.collect()).await?.differing_id)
    }
}

impl Comparison<'_> {
    /// Returns the id of a program that `job` has launched with another input. Fails if the nodes are launching other inputs
    /// for the ids of the run.
    pub(super) async fn find_differing_input(&self, job: &JobRecord) -> Result<Option<String>> {
        if let Some(prefix) = self.inputs.partition_prefix() {
            return self.find_differing_partition(job, prefix).await;
        } else if let Some(inputs) = self.inputs.get_url_inputs() {
            return self.find_differing_row(job, inputs).await;
        }
        // First, because it may launch any id until it ends.
        let running = self.client.find_running_launch(job, self.opening.key).await?;
        let (mut chunks, mut input_hash) = (self.inputs.clone().into_launches(self.client), InputHash::default());
        while let Some(launches) = chunks.next().await? {
            let hashes = launches.iter().map(|launch| InputHash::from_launch(&launch.program_id, launch.input_hash));
            input_hash = hashes.chain([input_hash]).sum();
            if let Some(id) = self.client.find_conflicting_launch(job.number, launches).await? {
                return Ok(Some(id));
            }
        }
        running.map_or(Ok(()), |running| refuse_other_inputs(&running, Some(input_hash))).map(|()| None)
    }

    async fn find_differing_row(&self, job: &JobRecord, inputs: &UrlInputs) -> Result<Option<String>> {
        let UrlInputs { key, input_hash: input_hash @ Some(_), .. } = inputs else { return Ok(None) };
        if let Some(operation_id) = job.find_launch_operation(*key) {
            match self.client.read_operation(operation_id).await {
                Ok(operation) if covers_inputs(&operation, *input_hash)? => return Ok(None),
                Ok(_) | Err(ClientError::Refused(RequestError::OperationNotFound(_))) => {}
                Err(error) => return Err(error),
            }
        }
        Ok(self.client.compare_url_inputs(inputs, job, Vec::new()).await?.differing_id)
    }

    async fn find_differing_partition(&self, job: &JobRecord, prefix: &str) -> Result<Option<String>> {
        let mut may_have_other_inputs = job.accepts_calls;
        for is_closed in [false, true] {
            for submission in self.client.list_submissions(job, is_closed).await? {
                // A repeat has the partitions of its first listing.
                if submission.key == self.opening.key {
                    return Ok(None);
                }
                may_have_other_inputs |= submission.partition_prefix.is_none();
            }
        }
        let mut lister = PartitionLister::new(self.client, prefix);
        while may_have_other_inputs
            && let names = lister.read_names().await?
            && !names.is_empty()
        {
            if let Some(id) = self.client.find_conflicting_launch(job.number, create_partition_launches(names)?).await?
            {
                return Ok(Some(id));
            }
        }
        Ok(None)
    }
}

/// Whether `operation` is launching the inputs with `input_hash`, or has launched all of them. Fails if it is launching others.
fn covers_inputs(operation: &Operation, input_hash: Option<InputHash>) -> Result<bool> {
    match operation.state {
        OperationState::Running => refuse_other_inputs(operation, input_hash)?,
        OperationState::Ended(OperationOutcome::Succeeded(_)) => {}
        _ => return Ok(false),
    }
    Ok(read_input_hash(operation) == input_hash)
}
