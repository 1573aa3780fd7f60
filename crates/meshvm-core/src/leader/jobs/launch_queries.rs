//! Tells a client what a home shard has of a job, so that it can compare a run with earlier ones.

use std::ops::ControlFlow;

use meshvm_protocol::{JobNumber, JobResponse, LAUNCH_PAGE_LENGTH, LaunchSelection, NAME_BYTES_MAX, Response};

use crate::codec::decode;
use crate::leader::failure::{Failure, check_length, create_invalid_failure};
use crate::store::{TableReader, keys};

pub(crate) fn read_definition(job: JobNumber, reader: &TableReader<'_>) -> Result<Response, Failure> {
    Ok(Response::Jobs(JobResponse::JobDefinition(
        reader.get_inline(&keys::encode_job_definition(job))?.map(decode).transpose()?,
    )))
}

/// Returns pairs of a program id and the hash of its input.
pub(crate) fn read_launches(
    job: JobNumber,
    selection: LaunchSelection,
    reader: &TableReader<'_>,
) -> Result<Vec<(String, [u8; 16])>, Failure> {
    let encode_key = |program_id: &str| {
        check_length("a program id", program_id.len(), NAME_BYTES_MAX)
            .map(|()| keys::encode_input_hash(job, program_id))
    };
    let mut launches = Vec::new();
    match selection {
        LaunchSelection::Ids(ids) if ids.len() > LAUNCH_PAGE_LENGTH => {
            let message = format!("{} program ids are selected, but the limit is {LAUNCH_PAGE_LENGTH}", ids.len());
            return Err(create_invalid_failure(message));
        }
        LaunchSelection::Ids(ids) => {
            for id in ids {
                if let Some(input_hash) = reader.get_inline(&encode_key(&id)?)? {
                    launches.push((id, decode(input_hash)?));
                }
            }
        }
        LaunchSelection::Page { start_after } => {
            let prefix = encode_key("")?;
            let first_key = start_after.as_deref().map(encode_key).transpose()?.map(|key| keys::get_successor(&key));
            reader.scan(&prefix, &first_key.unwrap_or_default(), |key, input_hash| {
                let id = String::from_utf8_lossy(&key[prefix.len()..]).into_owned();
                launches.push((id, decode(input_hash.expect_inline())?));
                Ok(if launches.len() < LAUNCH_PAGE_LENGTH { ControlFlow::Continue(()) } else { ControlFlow::Break(()) })
            })?;
        }
    }
    Ok(launches)
}
