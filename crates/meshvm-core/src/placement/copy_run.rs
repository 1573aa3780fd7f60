//! Runs one stop on a copy of its partition. The run has no effect until the caller has it proposed.

use meshvm_vm::{InputPart, MissingInput, State};

use super::record_cache::{Coverage, RecordCache, UnconfirmedWrites};
use crate::context::Context;
use crate::error::Result;
use crate::state::strip_trace;
use crate::stop::{Ending, LoadedJob, RunningStop, Runtime};
use crate::store::{KeyRange, Memtable};
use crate::token::Transfer;

const KEPT_PART_BYTES_MAX: usize = 1 << 10;

#[expect(clippy::large_enum_variant, reason = "the large variant is the common one, and is never stored")]
pub(crate) enum RunOutcome {
    Finished {
        ending: Ending,
        writes: Memtable,
        /// All that the stop has read is from the latest version of the copy.
        is_current: bool,
    },
    MissingRecords,
    MissingInput(MissingInput),
    /// The stop is too long, or this node cannot start it.
    Unsuitable,
}

pub(crate) struct CopyRun {
    pub outcome: RunOutcome,
    pub gas: u64,
    /// Empty on a whole copy.
    pub reads: Vec<KeyRange>,
    /// The short parts that the stop has read from a shared input. With them, another run needs no system call.
    pub shared_parts: Vec<InputPart>,
}

/// `state` is that of the plain hop `transfer`, with its trace.
pub(super) fn run_on_copy(
    job: &LoadedJob,
    (state, transfer): (&State, &Transfer),
    cache: &RecordCache,
    earlier_writes: Option<&UnconfirmedWrites>,
    runtime: &mut Runtime,
    context: &Context,
) -> Result<CopyRun> {
    let state = State { image: strip_trace(&state.image), ..state.clone() };
    let Ok(mut stop) = RunningStop::resume(job, &state, runtime) else {
        return Ok(CopyRun { outcome: RunOutcome::Unsuitable, gas: 0, reads: Vec::new(), shared_parts: Vec::new() });
    };
    stop.open_shared_input(transfer.program, transfer.get_input(), context);
    stop.reads = cache.is_partial().then(Vec::new);
    let ending = stop.run_slice(cache.read_records(earlier_writes), None, context)?;
    let (missing_input, gas) = (stop.get_missing_input(), stop.slice_gas_used);
    let reads = stop.reads.take().unwrap_or_default();
    let shared_parts = stop.take_shared_parts().filter(|part| part.bytes.len() <= KEPT_PART_BYTES_MAX).collect();
    let writes = stop.into_writes(runtime);
    let outcome = match (cache.get_coverage(&reads), missing_input, ending) {
        (Coverage::Missing, ..) => RunOutcome::MissingRecords,
        (_, Some(missing), _) => RunOutcome::MissingInput(missing),
        (coverage, None, Some(ending)) => {
            RunOutcome::Finished { ending, writes, is_current: coverage == Coverage::Current }
        }
        (_, None, None) => RunOutcome::Unsuitable,
    };
    Ok(CopyRun { outcome, gas, reads, shared_parts })
}
