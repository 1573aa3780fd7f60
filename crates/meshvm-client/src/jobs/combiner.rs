//! Calls a job's `combine` in this process, and writes the lines that end the output of such a job.

use std::sync::Arc;

use bytes::Bytes;
use meshvm_protocol::{
    Budget, CombineFailure, JobDefinition, ProgramTotals, Status, encode_operands, extract_combined_document,
};
use meshvm_vm::{Machine, Module, Step};

use crate::json::{write_document, write_member};
use crate::task_stream::run_blocking;
use crate::{ClientError, CombineError, Result, ResultBatch, ResultCounts};

/// The gas after which a call of `combine` checks whether its caller still waits.
const SLICE_GAS: u64 = 1_000_000;

/// The fold of the values that were added so far, in that order.
pub(crate) struct Combiner {
    module: Arc<Module>,
    budget: Budget,
    document: Option<Bytes>,
    /// Values that are added after a failure are ignored.
    pub(crate) failure: Option<CombineError>,
}

impl Combiner {
    /// Returns `None` unless `definition` has a combiner.
    pub(crate) fn load(definition: &JobDefinition) -> Result<Option<Self>> {
        let Some(module) = &definition.combiner else { return Ok(None) };
        let module = Module::load(module).map_err(|error| ClientError::InvalidArgument(error.to_string()))?.into();
        Ok(Some(Self { module, budget: definition.get_combiner_budget(), document: None, failure: None }))
    }

    pub(crate) async fn add_value(&mut self, program_id: &str, right: &Bytes) -> Result<()> {
        let input = match &self.document {
            _ if self.failure.is_some() => return Ok(()),
            Some(left) => encode_operands(left, right),
            None => {
                self.document = Some(right.clone());
                return Ok(());
            }
        };
        let (module, budget) = (self.module.clone(), self.budget);
        let caller = Arc::new(());
        let waiting_caller = Arc::downgrade(&caller);
        let call_combine = move || {
            let mut machine = Machine::new();
            machine.start(&module, budget, input)?;
            while waiting_caller.strong_count() > 0 {
                match machine.run(&mut std::collections::BTreeMap::new(), SLICE_GAS) {
                    Step::Finished(outcome) => return Ok(extract_combined_document(outcome)),
                    Step::Yielded => {}
                    Step::Hopped(_) => unreachable!("the budget of a combiner has no hop"),
                }
            }
            Err(ClientError::RuntimeShutdown)
        };
        match run_blocking(call_combine).await? {
            Ok(document) => self.document = Some(document),
            Err(error) => {
                self.failure = Some(CombineFailure { program_id: program_id.to_owned(), error: *error }.into())
            }
        }
        Ok(())
    }

    /// Returns the last line of the output: the failure, or else the value of `program_count` programs.
    pub(crate) fn finish(self, program_count: u64) -> Result<ResultBatch> {
        let mut line = Vec::new();
        if let Some(error) = &self.failure {
            write_member(br#"{"combine_error":"#, error, &mut line);
        } else {
            line.extend_from_slice(br#"{"combined":"#);
            write_document(self.document.as_deref().unwrap_or(meshvm_document::NIL), &mut line)?;
            write_member(br#","program_count":"#, &program_count, &mut line);
        }
        line.extend_from_slice(b"}\n");
        Ok(ResultBatch::from_counts(ResultCounts { combine_error: self.failure, ..Default::default() }, line))
    }
}

impl From<ProgramTotals> for ResultCounts {
    fn from(ProgramTotals { program_count, gas_used, hop_count, write_count, retry_count }: ProgramTotals) -> Self {
        let status_counts = (program_count > 0).then_some((Status::Completed, program_count)).into_iter().collect();
        Self {
            result_count: program_count,
            status_counts,
            gas_used,
            hop_count,
            write_count,
            retry_count,
            ..Default::default()
        }
    }
}
