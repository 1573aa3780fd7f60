//! Lists a shard's partitions by prefix, with one seek for each match and two for each length of name.

use std::ops::ControlFlow;

use bytes::Bytes;
use meshvm_protocol::{PARTITION_BYTES_MAX, Record};

use crate::error::Result;
use crate::store::{TableReader, keys};

const PAGE_LENGTH_MAX: u64 = 1000;

/// Returns a page of partitions, each as an empty record, and whether more may follow. Shorter names come first.
pub(crate) fn list_partitions(
    reader: &TableReader<'_>,
    prefix: &str,
    start_after: Option<&str>,
    limit: Option<u64>,
) -> Result<(Vec<Record>, bool)> {
    // UTF-8 has no byte 0xff, so this follows every key of the partition.
    let skip_partition = |partition: &str| keys::extend(&keys::encode_record(partition, ""), &[0xff]);
    let mut first_key = start_after.map_or_else(keys::get_record_prefix, skip_partition);
    let page_length = limit.unwrap_or(u64::MAX).clamp(1, PAGE_LENGTH_MAX) as usize;
    let mut records = Vec::new();
    while records.len() < page_length && prefix.len() <= PARTITION_BYTES_MAX {
        let mut next_partition = None;
        reader.scan(&keys::get_record_prefix(), &first_key, |key, _| {
            let names = keys::decode_record(key)?;
            next_partition = Some(names.0.to_owned());
            Ok(ControlFlow::Break(()))
        })?;
        let Some(partition) = next_partition else { break };
        if partition.starts_with(prefix) {
            first_key = skip_partition(&partition);
            records.push(Record { partition, key: String::new(), value: Bytes::new() });
        } else {
            let length = partition.len() + usize::from(*partition > *prefix);
            first_key = keys::encode_partition_name_prefix(length.max(prefix.len()), prefix);
        }
    }
    let has_more = records.len() == page_length;
    Ok((records, has_more))
}
