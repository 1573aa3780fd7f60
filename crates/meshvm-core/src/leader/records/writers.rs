//! The fencing tokens of imports. A shard keeps the highest epoch of each writer, and that epoch's open imports.
//!
//! A higher epoch closes those imports in the entry that stores it. Every batch is checked against its import's key when it
//! is proposed, so this also ends the batches that are in transit, retained, or waiting for a lock.
//!
//! The metadata shard stores the epochs too, and so backups have them, whatever the number of shards.

use std::ops::ControlFlow;

use meshvm_protocol::{RequestError, WRITER_COUNT_MAX, WRITER_NAME_BYTES_MAX, WriterEpoch};
use serde::{Deserialize, Serialize};

use crate::codec::{decode, encode};
use crate::error::Result;
use crate::leader::failure::{Failure, check_length, create_invalid_failure};
use crate::store::{Memtable, TableReader, keys};

#[derive(Default, Serialize, Deserialize)]
struct StoredWriter {
    epoch: u64,
    /// The imports of `epoch`. Some may be closed.
    import_ids: Vec<u128>,
}

fn count_writers(reader: &TableReader<'_>) -> Result<usize> {
    let mut writer_count = 0;
    reader.scan(&keys::encode_writer(""), &[], |_, _| {
        writer_count += 1;
        Ok(ControlFlow::Continue(()))
    })?;
    Ok(writer_count)
}

/// Adds to `writes` what makes `token` the current epoch of its writer, and `opened_id` an import of that epoch. Returns the
/// imports that this closes.
pub(super) fn admit_writer(
    token: &WriterEpoch,
    opened_id: Option<u128>,
    writes: &mut Memtable,
    reader: &TableReader<'_>,
) -> Result<Vec<u128>, Failure> {
    let &WriterEpoch { ref writer, epoch } = token;
    check_length("the name of a writer", writer.len(), WRITER_NAME_BYTES_MAX)?;
    let key = keys::encode_writer(writer);
    let stored: StoredWriter = match reader.get_inline(&key)? {
        Some(value) => decode(value)?,
        None if count_writers(reader)? < WRITER_COUNT_MAX => StoredWriter::default(),
        None => {
            return Err(Failure::Confirmed(RequestError::Invalid(format!(
                "the cluster has the epochs of {WRITER_COUNT_MAX} writers, which is the limit; use an earlier name \
                 with a higher epoch instead of the new writer {writer:?}"
            ))));
        }
    };
    if epoch < stored.epoch {
        let error = RequestError::WriterSuperseded { writer: writer.clone(), epoch, highest_epoch: stored.epoch };
        return Err(Failure::Confirmed(error));
    }
    let mut import_ids = Vec::new();
    for import_id in stored.import_ids {
        import_ids.extend(reader.get(&keys::encode_import(import_id))?.map(|_| import_id));
    }
    let closed_ids = if epoch > stored.epoch { std::mem::take(&mut import_ids) } else { Vec::new() };
    closed_ids.iter().for_each(|import_id| writes.delete(keys::encode_import(*import_id)));
    import_ids.extend(opened_id);
    writes.put(key, encode(&StoredWriter { epoch, import_ids })[..].into());
    Ok(closed_ids)
}

/// Adds the write that raises the writer with `key` to the epoch of `saved`, its value in a backup.
pub(crate) fn merge_writer(
    key: &[u8],
    saved: &[u8],
    writes: &mut Memtable,
    reader: &TableReader<'_>,
) -> Result<(), Failure> {
    let StoredWriter { epoch, .. } =
        decode(saved).map_err(|_| create_invalid_failure(format!("{key:?} has no epoch of a writer")))?;
    if reader.get_inline(key)?.map(decode::<StoredWriter>).transpose()?.is_none_or(|stored| stored.epoch < epoch) {
        writes.put(key.into(), encode(&StoredWriter { epoch, import_ids: Vec::new() })[..].into());
    }
    Ok(())
}

#[test]
fn new_writer_is_refused_at_the_limit_and_a_known_one_is_not() {
    let (mut stored, copy) = (Memtable::default(), crate::store::PartitionCopy::default());
    let admit_token = |writer: &str, stored: &Memtable| {
        let (token, reader) = (WriterEpoch { writer: writer.to_owned(), epoch: 1 }, TableReader::from_copy(&copy));
        admit_writer(&token, None, &mut Memtable::default(), &reader.overlay([stored])).is_ok()
    };
    for index in 0..WRITER_COUNT_MAX {
        assert!(index + 1 < WRITER_COUNT_MAX || admit_token("new", &stored));
        stored.put(keys::encode_writer(&index.to_string()), encode(&StoredWriter::default())[..].into());
    }
    assert_eq!((admit_token("new", &stored), admit_token("0", &stored)), (false, true));
}
