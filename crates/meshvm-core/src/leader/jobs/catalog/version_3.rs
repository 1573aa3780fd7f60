//! The jobs of format version 3.

use meshvm_protocol::format::decode_as_version;
use meshvm_protocol::{JobPhase, JobRecord};

use crate::codec::decode;
use crate::error::Result;

/// Ignores the last field of that version, a count of submissions.
pub(super) fn decode_job(value: &[u8]) -> Result<JobRecord> {
    decode_unversioned_job(3, value)
}

/// Decodes a record that `stored_version` has written without `created_format_version`, and derives the later fields.
pub(super) fn decode_unversioned_job(stored_version: u32, value: &[u8]) -> Result<JobRecord> {
    let job: JobRecord = decode_as_version(stored_version, || decode(value))?;
    let created_format_version = match &job.program {
        None => 1,
        Some(program) if program.hash_version == 0 => 2,
        Some(_) => 3,
    };
    // The history may be purged already.
    let had_writes = (job.phase >= JobPhase::Deleting).then_some(true);
    Ok(JobRecord { created_format_version, had_writes, ..job })
}

/// Encodes the fields that format version 2 had, with `program` in the encoding of the tested version.
#[cfg(test)]
pub(super) fn encode_version_2_fields(job: &JobRecord, program: impl serde::Serialize) -> Vec<u8> {
    crate::codec::encode(&(
        (&job.name, job.number, job.phase, job.definition_hash, program, job.created_at_ms, job.program_count),
        (job.submission_count, job.open_submission_count, job.single_input_hash, job.run_phase, job.heartbeat_count),
        (job.owner, &job.submitter, &job.retries, &job.retried_job, &job.separate_retry, job.accepts_calls),
        (&job.cached_counts, job.history),
    ))
}

#[test]
fn record_keeps_the_version_that_created_it() {
    use super::{RECORD_MARKER, encode_job};

    for (hash_version, expected_version) in [(None, 1), (Some(0_u8), 2), (Some(1), 3)] {
        let job = JobRecord { name: "a".to_owned(), ..Default::default() };
        let program = hash_version.map(|hash_version| (Some("a.py"), 5_u128, hash_version));
        let version_3_fields = vec![0, 0, 0, 0, 0, 5, 9];
        let value = [vec![RECORD_MARKER; 2], encode_version_2_fields(&job, program), version_3_fields].concat();
        let job = super::decode_job(&value).unwrap();
        assert_eq!((job.created_format_version, job.cancellation_count), (expected_version, 5));
        assert_eq!(super::decode_job(&encode_job(&job)).unwrap(), job);
    }
}
