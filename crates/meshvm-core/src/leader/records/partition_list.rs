//! Lists a shard's partitions by prefix, with one seek for each large match and two for each length of name.

use std::ops::ControlFlow;

use bytes::Bytes;
use meshvm_protocol::{PARTITION_BYTES_MAX, Record};

use crate::error::Result;
use crate::store::{TableReader, keys};

const PAGE_LENGTH_MAX: u64 = 1000;
/// A scan passes this much of a partition before it seeks the next one. A seek reads and decodes about as much.
const PASSED_BYTES_MAX: usize = 8 << 10;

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
    let mut is_at_end = prefix.len() > PARTITION_BYTES_MAX;
    while records.len() < page_length && !is_at_end {
        let (mut next_key, mut passed_bytes) = (None, 0);
        reader.scan(&keys::get_record_prefix(), &first_key, |key, value| {
            let is_listed = records
                .last()
                .is_some_and(|last: &Record| keys::get_partition_name(key) == Some(last.partition.as_bytes()));
            if !is_listed {
                let (partition, _) = keys::decode_record(key)?;
                if !partition.starts_with(prefix) {
                    let length = partition.len() + usize::from(*partition > *prefix);
                    next_key = Some(keys::encode_partition_name_prefix(length.max(prefix.len()), prefix));
                    return Ok(ControlFlow::Break(()));
                }
                passed_bytes = 0;
                records.push(Record { partition: partition.to_owned(), key: String::new(), value: Bytes::new() });
            }
            passed_bytes += key.len() + value.expect_inline().len();
            if passed_bytes <= PASSED_BYTES_MAX && records.len() < page_length {
                return Ok(ControlFlow::Continue(()));
            }
            next_key = records.last().map(|last| skip_partition(&last.partition));
            Ok(ControlFlow::Break(()))
        })?;
        is_at_end = next_key.is_none();
        first_key = next_key.unwrap_or_default();
    }
    let has_more = records.len() == page_length;
    Ok((records, has_more))
}
