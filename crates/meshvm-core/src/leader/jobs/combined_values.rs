//! Serves what a client needs of a job with a combiner: the home's values, and the results that they do not cover.

use std::ops::{ControlFlow, Range};

use meshvm_protocol::{
    CombinedValue, FORWARDED_PAGE_BYTES, JobNumber, JobResponse, NAME_BYTES_MAX, RequestError, Response, is_folded,
};

use super::results::scan_results;
use crate::codec::decode;
use crate::context::Context;
use crate::leader::failure::{Failure, check_length};
use crate::state::Shard;
use crate::store::keys;

/// The results that one request examines.
const SCANNED_COUNT_MAX: u64 = 2000;

/// Reads the applied state, in which a value and the results that it covers change together.
pub(crate) fn read_combined_values(
    job: JobNumber,
    start_after: Option<String>,
    shard: &Shard,
) -> Result<Response, Failure> {
    check_length("a program id", start_after.as_ref().map_or(0, String::len), NAME_BYTES_MAX)?;
    if shard.is_purged(job)? {
        return Err(Failure::Confirmed(RequestError::JobDeleted));
    }
    let (progress, prefix) = (shard.read_progress(job)?, keys::encode_combined_value(job));
    let (mut values, mut byte_count, mut next_page) = (Vec::<CombinedValue>::new(), 0, None);
    if start_after.is_some() || progress.finished_count() == progress.get_final_result_count() {
        let first_key = start_after.map(|id| keys::get_successor(&keys::encode_restored_combined_value(job, &id)));
        shard.table.read().scan(&prefix, &first_key.unwrap_or_default(), |key, stored| {
            let value: CombinedValue = decode(stored.expect_inline())?;
            byte_count += value.estimate_bytes();
            next_page =
                (byte_count >= FORWARDED_PAGE_BYTES && key != &prefix[..]).then(|| value.first_program_id.clone());
            values.push(value);
            Ok(if next_page.is_some() { ControlFlow::Break(()) } else { ControlFlow::Continue(()) })
        })?;
    }
    Ok(Response::Jobs(JobResponse::CombinedValues { progress, values, next_page }))
}

pub(crate) fn read_unfolded_results(
    job: JobNumber,
    indexes: Range<u64>,
    shard: &Shard,
    context: &Context,
) -> Result<Response, Failure> {
    if shard.is_purged(job)? {
        return Err(Failure::Confirmed(RequestError::JobDeleted));
    }
    let end_index = indexes.end.min(indexes.start.saturating_add(SCANNED_COUNT_MAX));
    let (mut results, mut byte_count, mut next_index) = (Vec::new(), 0, indexes.start);
    scan_results(job, indexes.start, shard, context, |result| {
        if next_index >= end_index || byte_count >= FORWARDED_PAGE_BYTES {
            return ControlFlow::Break(());
        }
        next_index += 1;
        if !result.unpack_outcome().is_ok_and(|outcome| is_folded(&outcome)) {
            byte_count += result.estimate_bytes();
            results.push(result);
        }
        ControlFlow::Continue(())
    })?;
    Ok(Response::Jobs(JobResponse::UnfoldedResults { results, next_index }))
}
