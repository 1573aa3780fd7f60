//! The table of the locations that nodes may use.

use meshvm_protocol::{LocationTable, OperationState, RequestError, StorageUrl};

use super::records::{create_conflict_failure, list_active_operations};
use crate::codec::{decode, encode};
use crate::leader::failure::{Failure, check_name};
use crate::store::{Memtable, TableReader, keys};

const LOCATION_COUNT_MAX: usize = 256;

pub(super) fn read_locations(reader: &TableReader<'_>) -> Result<LocationTable, Failure> {
    Ok(reader.get_inline(&keys::encode_locations())?.map(decode).transpose()?.unwrap_or_default())
}

/// Returns the narrowest location that contains `url`.
pub(super) fn find_location(table: &LocationTable, url: &StorageUrl) -> Option<StorageUrl> {
    table.urls.values().filter(|location| location.contains(url)).max_by_key(|url| url.get_path().len()).cloned()
}

pub(super) fn require_location(reader: &TableReader<'_>, url: &StorageUrl) -> Result<StorageUrl, Failure> {
    let location = find_location(&read_locations(reader)?, url);
    location.ok_or_else(|| Failure::Confirmed(RequestError::OutsideLocations(url.to_string())))
}

/// See `ControlRequest::ChangeLocation`.
pub(super) fn change_location(
    version: u64,
    name: String,
    url: Option<StorageUrl>,
    reader: &TableReader<'_>,
    writes: &mut Memtable,
) -> Result<LocationTable, Failure> {
    check_name("a location", &name)?;
    let mut table = read_locations(reader)?;
    if table.version != version || table.urls.get(&name) == url.as_ref() {
        return Ok(table);
    }
    match (table.urls.remove(&name), url) {
        (Some(old_url), Some(_)) => {
            return Err(create_conflict_failure(format!("location {name:?} exists with the URL {old_url}")));
        }
        (None, Some(_)) if table.urls.len() == LOCATION_COUNT_MAX => {
            return Err(create_conflict_failure(format!("the cluster has {LOCATION_COUNT_MAX} locations, the limit")));
        }
        (_, Some(url)) => drop(table.urls.insert(name, url)),
        (_, None) => {
            let user = list_active_operations(reader)?.into_iter().find(|operation| {
                !matches!(operation.state, OperationState::Ended(_))
                    && operation.definition.url.as_ref().is_some_and(|url| find_location(&table, url).is_none())
            });
            if let Some(operation) = user {
                return Err(create_conflict_failure(format!(
                    "operation {:?} uses location {name:?}; wait for it, or cancel it",
                    operation.id
                )));
            }
        }
    }
    table.version += 1;
    writes.put(keys::encode_locations(), encode(&table)[..].into());
    Ok(table)
}
