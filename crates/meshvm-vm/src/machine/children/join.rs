//! Collects the outcomes of children, and returns them from the parent's call of `map_parallel`.
//!
//! The outcomes are added in the order of their items, so nothing here depends on the order in which they have arrived.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::{CATCHABLE_MARKER, Suspension, Trailer, encode};
use crate::fault::{Fault, Result, exception, new_corruption_error};
use crate::limits::{CHILD_DOCUMENTS_BYTES_MAX, OUTPUT_BYTES_MAX};
use crate::machine::image::Image;
use crate::machine::{Interpreter, StateError};
use crate::module::Module;
use crate::objects::ExceptionClass;
use crate::read_set::ChildLogs;
use crate::value::Value;
use crate::{Outcome, ProgramError, Status, Usage};

/// The cost of taking the result of one child, besides its bytes.
const RESULT_GAS: usize = 20;

#[derive(Serialize, Deserialize)]
enum ChildResult {
    Value(Bytes),
    Error { type_name: String, message: String },
}

/// What the call does. Each variant takes precedence over those before it.
#[derive(Serialize, Deserialize)]
enum Verdict {
    Return(Vec<ChildResult>),
    RaiseSizeError,
    Raise {
        index: usize,
        error: ChildResult,
    },
    /// A child has exhausted a budget, or has failed with an error that no program can catch.
    Exhaust {
        status: Status,
        error: ProgramError,
    },
    Cancel,
}

#[derive(Serialize, Deserialize)]
struct Payload {
    verdict: Verdict,
    output: String,
    reads: ChildLogs,
}

/// Takes bounded memory, whatever the children have returned.
pub struct Join {
    parent: Bytes,
    vm_version: u32,
    child_count: usize,
    returns_exceptions: bool,
    added_count: usize,
    result_bytes: usize,
    /// The sums over the children, but the hops of the longest.
    usage: Usage,
    payload: Payload,
}

impl Join {
    /// `parent` is a [`super::Fork::parent`].
    pub fn new(parent: Bytes) -> Result<Self, StateError> {
        let image = Image::parse(&parent)?;
        let Suspension::Fork { child_count, returns_exceptions } = image.trailer.suspension else {
            return Err(StateError::Corrupt { part: "fork" });
        };
        Ok(Self {
            vm_version: image.get_vm_version(),
            parent,
            child_count: child_count as usize,
            returns_exceptions,
            added_count: 0,
            result_bytes: 0,
            usage: Usage::default(),
            payload: Payload {
                verdict: Verdict::Return(Vec::new()),
                output: String::new(),
                reads: ChildLogs::default(),
            },
        })
    }

    /// The index of the child whose outcome must be added next; `None` once all are.
    pub fn get_next_index(&self) -> Option<usize> {
        (self.added_count < self.child_count).then_some(self.added_count)
    }

    pub fn add_outcome(&mut self, Outcome { status, value, error, usage, output, mut reads, .. }: Outcome) {
        let (index, Payload { verdict, output: all_output, reads: all_reads }) = (self.added_count, &mut self.payload);
        self.added_count += 1;
        self.usage.gas_used = self.usage.gas_used.saturating_add(usage.gas_used);
        self.usage.write_count = self.usage.write_count.saturating_add(usage.write_count);
        self.usage.hop_count = self.usage.hop_count.max(usage.hop_count);
        if all_output.len() <= OUTPUT_BYTES_MAX {
            all_output.push_str(&output);
        }
        let is_catchable = match self.vm_version {
            1 => !matches!(status, Status::GasExhausted | Status::HopsExhausted),
            _ if error.is_some() && reads.starts_with(CATCHABLE_MARKER) => {
                reads = reads.slice(CATCHABLE_MARKER.len()..);
                true
            }
            _ => false,
        };
        all_reads.push(reads);
        let result = match (value, error) {
            (Some(value), _) => ChildResult::Value(value),
            (None, Some(error)) if !is_catchable => {
                if !matches!(verdict, Verdict::Exhaust { .. } | Verdict::Cancel) {
                    let message = format!("child {index} of {}: {}", self.child_count, error.message);
                    *verdict = Verdict::Exhaust { status, error: ProgramError { message, ..error } };
                }
                return;
            }
            (None, Some(ProgramError { type_name, message, .. })) => ChildResult::Error { type_name, message },
            (None, None) => return *verdict = Verdict::Cancel,
        };
        self.result_bytes += result.count_bytes();
        match verdict {
            Verdict::Return(_) | Verdict::RaiseSizeError
                if matches!(result, ChildResult::Error { .. }) && !self.returns_exceptions =>
            {
                *verdict = Verdict::Raise { index, error: result }
            }
            Verdict::Return(_) if self.result_bytes > CHILD_DOCUMENTS_BYTES_MAX => *verdict = Verdict::RaiseSizeError,
            Verdict::Return(results) => results.push(result),
            _ => {}
        }
    }

    /// Returns the image from which the parent resumes. Its usage includes that of the children.
    ///
    /// # Panics
    /// If an outcome is missing.
    pub fn finish(self) -> Bytes {
        assert_eq!(self.added_count, self.child_count, "a join needs the outcome of each child");
        let parent = Image::parse(&self.parent).expect("`new` has parsed the image");
        let Usage { gas_used, hop_count, write_count } = parent.get_usage();
        let usage = Usage {
            gas_used: gas_used.saturating_add(self.usage.gas_used),
            hop_count: hop_count.saturating_add(self.usage.hop_count),
            write_count: write_count.saturating_add(self.usage.write_count),
        };
        parent.replace_trailer(
            usage,
            Trailer { suspension: Suspension::Join, ..parent.trailer },
            &encode(&self.payload),
        )
    }
}

/// Returns what the children have printed, from the `payload` of a join.
pub(in crate::machine) fn read_child_output(payload: &[u8]) -> Result<String, StateError> {
    let payload = postcard::from_bytes::<Payload>(payload).map_err(|_| StateError::Corrupt { part: "join" })?;
    Ok(payload.output)
}

impl ChildResult {
    fn count_bytes(&self) -> usize {
        match self {
            Self::Value(document) => document.len(),
            Self::Error { type_name, message } => type_name.len() + message.len(),
        }
    }
}

impl Interpreter {
    /// Ends the call of `map_parallel` with the `payload` of its join. Returns an outcome if that ends the program.
    #[cold]
    pub(in crate::machine) fn complete_join(&mut self, module: &Module, payload: &[u8]) -> Result<Option<Outcome>> {
        let Payload { verdict, output, reads } = postcard::from_bytes(payload).map_err(|_| new_corruption_error())?;
        self.stop.append_output(&output);
        self.stop.child_output_bytes = self.stop.output.len();
        match verdict {
            Verdict::Cancel => return Ok(Some(self.build_outcome(Status::Cancelled))),
            Verdict::Exhaust { status, error } => return Ok(Some(self.build_exhaustion(module, status, error))),
            _ => {}
        }
        if self.stop.read_set.merge_children(&self.heap, &reads)? {
            self.lineage.record_compaction();
        }
        // The segments of the previous image lack the merged reads.
        self.packer.reset();
        match verdict {
            Verdict::Return(results) => {
                let values = results.iter().enumerate().map(|(index, result)| self.decode_child_result(index, result));
                let values = values.collect::<Result<Vec<_>>>()?;
                let list = self.heap.new_list(&values)?;
                self.complete_call(list);
                Ok(None)
            }
            Verdict::Raise { index, error } => Err(Fault::Raised(self.decode_child_result(index, &error)?).into()),
            _ => Err(exception!(
                ValueError,
                "the results of map_parallel() exceed the limit of {CHILD_DOCUMENTS_BYTES_MAX} bytes in total; \
                 the children have run, so let them return less and store the rest in records"
            )),
        }
    }

    /// `error` is that of a child. The traceback continues in it.
    fn build_exhaustion(&mut self, module: &Module, status: Status, mut error: ProgramError) -> Outcome {
        if status == Status::GasExhausted && self.lineage.child.is_none() {
            error.message +=
                "; each child gets an equal share of its parent's remaining gas, so raise the job's budget";
        }
        let outcome = self.fail(module, Fault::GasExhausted);
        error.traceback.splice(..0, outcome.error.into_iter().flat_map(|own_error| own_error.traceback));
        Outcome { status, error: Some(error), ..outcome }
    }

    fn decode_child_result(&mut self, index: usize, result: &ChildResult) -> Result<Value> {
        self.heap.charge(RESULT_GAS)?;
        match result {
            ChildResult::Value(document) => {
                let span = self.heap.new_span(document)?;
                self.heap.decode_document(span)
            }
            ChildResult::Error { type_name, message } => {
                let arguments = [Value::from_usize(index), self.heap.new_str(type_name)?, self.heap.new_str(message)?];
                self.heap.new_exception(ExceptionClass::ChildError.to_value(), &arguments)
            }
        }
    }
}
