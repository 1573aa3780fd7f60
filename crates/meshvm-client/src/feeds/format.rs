//! The lines of a feed.

use std::collections::BTreeMap;
use std::io::Write;
use std::sync::Arc;

use meshvm_document::write_json_string;
use meshvm_protocol::{BlockPosition, ChangeSource, FeedChange, FeedId, JobNumber, ShardId};

use crate::json::write_document;
use crate::{ClientError, Result};

/// The ids of jobs as JSON.
pub(super) type JobIds = BTreeMap<JobNumber, Arc<str>>;

/// Converts the `changes` of a `FeedPage` of `shard` to JSON lines.
pub(super) fn format_changes(mut changes: &[u8], feed: FeedId, shard: ShardId, job_ids: &JobIds) -> Result<Vec<u8>> {
    let (mut output, mut id_prefix, mut last_command) = (Vec::with_capacity(3 * changes.len()), String::new(), None);
    while !changes.is_empty() {
        let (FeedChange::<&[u8]> { position, source, partition, key, document }, rest) =
            postcard::take_from_bytes(changes)
                .map_err(|_| ClientError::unexpected_response("the changes of a feed"))?;
        changes = rest;
        output.extend_from_slice(br#"{"partition":"#);
        write_json_string(partition, &mut output);
        output.extend_from_slice(br#","key":"#);
        write_json_string(key, &mut output);
        match document {
            Some(document) => {
                output.extend_from_slice(br#","value":"#);
                write_document(document, &mut output)?;
            }
            None => output.extend_from_slice(br#","deleted":true"#),
        }
        // A leader begins after the first entry of its epoch, so only the blocks of a snapshot have `leader_index` 0.
        let BlockPosition { leader_index, command_index, write_index } = position;
        if last_command.replace((leader_index, command_index)) != Some((leader_index, command_index)) {
            id_prefix = format!(r#","change_id":"{:08x}-{shard}-{leader_index}-{command_index}-"#, feed.0 as u32);
        }
        let (kind, job) = match source {
            ChangeSource::Snapshot => ("snapshot", None),
            ChangeSource::Import => ("import", None),
            ChangeSource::Job(job) => ("job", Some(job)),
            ChangeSource::Undo(job) => ("undo", Some(job)),
        };
        write!(output, r#"{id_prefix}{write_index}","source":{{"kind":"{kind}""#).expect("a vector takes any bytes");
        if let Some(job_id) = job.and_then(|job| job_ids.get(&job)) {
            output.extend_from_slice(br#","job_id":"#);
            output.extend_from_slice(job_id.as_bytes());
        }
        output.extend_from_slice(b"}}\n");
    }
    Ok(output)
}
