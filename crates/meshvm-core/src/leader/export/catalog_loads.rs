//! What a restore does with the catalog of a backup, by the policy of each key space.

use std::ops::ControlFlow;

use meshvm_protocol::{CatalogEntry, FeedDefinition};

use super::job_pages::JOB_KEY_BYTES_MAX;
use crate::codec::decode;
use crate::error::Result;
use crate::leader::failure::{Failure, check_length, create_invalid_failure};
use crate::leader::jobs::check_job_value;
use crate::leader::operations::merge_operation;
use crate::leader::records::merge_writer;
use crate::store::keys::Space;
use crate::store::policy::{Backup, Restore, iter_prefixes};
use crate::store::{Key, Memtable, TableReader};

fn get_catalog_space(key: &[u8]) -> Result<Space, Failure> {
    check_length("a catalog key", key.len(), JOB_KEY_BYTES_MAX)?;
    let space = Space::from_key(key).filter(|space| space.get_policy().backup == Backup::Catalog);
    space.ok_or_else(|| create_invalid_failure(format!("{key:?} is not a catalog key")))
}

fn create_value_failure(key: &[u8]) -> Failure {
    create_invalid_failure(format!("the value of the catalog key {key:?} is malformed"))
}

/// See `RestoreRequest::LoadCatalog`.
pub(super) fn load_catalog(entries: Vec<CatalogEntry>, reader: &TableReader<'_>) -> Result<Memtable, Failure> {
    let mut writes = Memtable::default();
    for CatalogEntry { key, value } in entries {
        let space = get_catalog_space(&key)?;
        // A stored value that does not decode would end each leader that reads it.
        let check = match space {
            // Only `merge_catalog` stores these, after the records.
            Space::Operation => continue,
            Space::Writer => {
                merge_writer(&key, &value, &mut writes, reader)?;
                continue;
            }
            Space::FeedDefinition => decode::<FeedDefinition>(&value).map(drop),
            _ => check_job_value(space, &value),
        };
        check.map_err(|_| create_value_failure(&key))?;
        if space.get_policy().restore != Restore::Setting || reader.get(&key)?.is_none() {
            writes.put(key[..].into(), value[..].into());
        }
    }
    Ok(writes)
}

/// See `RestoreRequest::MergeCatalog`.
pub(super) fn merge_catalog(entries: Vec<CatalogEntry>, reader: &TableReader<'_>) -> Result<Memtable, Failure> {
    let mut writes = Memtable::default();
    for CatalogEntry { key, value } in entries {
        match get_catalog_space(&key)? {
            Space::Operation => {
                merge_operation(decode(&value).map_err(|_| create_value_failure(&key))?, &mut writes, reader)?
            }
            Space::Writer => merge_writer(&key, &value, &mut writes, reader)?,
            space => debug_assert_ne!(space.get_policy().restore, Restore::Merged, "nothing merges {space:?}"),
        }
    }
    Ok(writes)
}

/// Deletes keys of a partial catalog. Returns the last one, or `None` if none is left.
pub(super) fn delete_catalog_page(writes: &mut Memtable, reader: &TableReader<'_>) -> Result<Option<Key>> {
    const PAGE_LENGTH: usize = 1000;
    let mut last_key = None;
    for prefix in iter_prefixes(|policy| (policy.backup, policy.restore) == (Backup::Catalog, Restore::WithJobs)) {
        reader.scan(&prefix, &[], |key, _| {
            if writes.len() >= PAGE_LENGTH {
                return Ok(ControlFlow::Break(()));
            }
            writes.delete(last_key.insert(Key::from_slice(key)).clone());
            Ok(ControlFlow::Continue(()))
        })?;
    }
    Ok(last_key)
}
