//! Keeps the prunes of all clusters from deleting a restore point that a restore reads.
//!
//! A restore writes its pin and then looks for the manifest. A prune deletes the manifest and then looks for pins. So the
//! restore fails before it has written anything, or the prune keeps the files.

use meshvm_protocol::ErrorKind;

use super::point::{Manifest, POINT_DIRECTORY, PointId};
use crate::coordinator::Coordinator;
use crate::error::{Error, Result};
use crate::store::Store;

const PIN_SUFFIX: &str = ".pin";
/// Its output is the part of a pin's name that identifies the cluster.
const OWNER_STEP: &str = "pin owner";

async fn identify_cluster(coordinator: &Coordinator) -> Result<String> {
    let map = coordinator.client.fetch_map().await?;
    Ok(format!(".{:016x}-", map.founding.map_or(map.cluster_id.0, |founding| founding.0)))
}

fn get_pin_name(coordinator: &Coordinator, point: PointId, owner: &str) -> String {
    format!("{POINT_DIRECTORY}/{point}{owner}{:016x}{PIN_SUFFIX}", coordinator.operation.nonce)
}

/// Returns the restore point and the name of each pin.
pub(super) async fn list_pins(store: &Store) -> Result<Vec<(PointId, String)>> {
    let parse_name = |name: &str| {
        let stem = name.strip_prefix(POINT_DIRECTORY)?.strip_prefix('/')?.strip_suffix(PIN_SUFFIX)?;
        PointId::parse(stem.split_once('.')?.0)
    };
    let objects = store.list(POINT_DIRECTORY).await?.into_iter();
    Ok(objects.filter_map(|object| Some((parse_name(&object.name)?, object.name))).collect())
}

/// A restore must also work from storage that is read-only or full.
fn ignore_storage_error(coordinator: &Coordinator, outcome: Result<()>) -> Result<()> {
    match outcome {
        Err(error) if error.get_kind() != ErrorKind::Unavailable => {
            tracing::warn!(operation = coordinator.operation.id, "cannot change the pin of a restore point: {error}");
            Ok(())
        }
        outcome => outcome,
    }
}

/// Returns the manifest of `point`, whose files stay until `unpin_point` or `unpin_all_points`.
pub(super) async fn pin_point(coordinator: &Coordinator, point: PointId) -> Result<Manifest> {
    let (store, manifest_name) = (coordinator.get_store()?, point.get_manifest_name());
    let owner: String = coordinator.run_step(OWNER_STEP, identify_cluster(coordinator)).await?;
    let pin_name = get_pin_name(coordinator, point, &owner);
    let create_prune_error =
        || Error::permanent(format!("{} has been deleted meanwhile", store.describe_object(&manifest_name)));
    let write_pin = async {
        let content = store.read(&manifest_name).await?;
        ignore_storage_error(coordinator, store.write(&pin_name, content).await)?;
        store.find(&manifest_name).await?.map(drop).ok_or_else(create_prune_error)
    };
    coordinator.run_step("pin", write_pin).await?;
    match Manifest::read_if_present(&manifest_name, store).await? {
        Some(manifest) => Ok(manifest),
        None => Manifest::read_if_present(&pin_name, store).await?.ok_or_else(create_prune_error),
    }
}

pub(super) async fn unpin_point(coordinator: &Coordinator, point: PointId) -> Result<()> {
    let Some(owner) = coordinator.read_step::<String>(OWNER_STEP).await? else { return Ok(()) };
    let outcome = coordinator.get_store()?.delete(&[get_pin_name(coordinator, point, &owner)]).await;
    ignore_storage_error(coordinator, outcome)
}

/// Also deletes the pins that the cluster's failed restores have kept for their repeat.
pub(super) async fn unpin_all_points(coordinator: &Coordinator) -> Result<()> {
    let Some(owner) = coordinator.read_step::<String>(OWNER_STEP).await? else { return Ok(()) };
    let store = coordinator.get_store()?;
    let delete_pins = async {
        let names = list_pins(store).await?.into_iter().map(|(_, name)| name).filter(|name| name.contains(&owner));
        store.delete(&Vec::from_iter(names)).await
    };
    ignore_storage_error(coordinator, delete_pins.await)
}
