//! The cluster version: one number for the messages, the disk formats and the behavior of the VM.
//!
//! A node decodes every version that its release supports, and produces only the one that is active in its cluster
//! (docs/architecture/formats.md).

use meshvm_vm::{OLDEST_VM_VERSION, VM_VERSION};

/// The upgrade from an earlier version converts the data directories of a stopped cluster.
pub const FIRST_CLUSTER_VERSION: u32 = 4;
/// The first version whose nodes know the requests, commands and stored values that follow those of version 4.
pub const CLUSTER_VERSION_5: u32 = 5;
/// The consecutive cluster versions that this release supports, each with its VM version.
pub const SUPPORTED_VERSIONS: &[(u32, u32)] = &[(4, 1), (5, 2)];
pub const OLDEST_CLUSTER_VERSION: u32 = SUPPORTED_VERSIONS[0].0;
/// What `meshvm cluster upgrade` activates once all nodes have this release.
pub const INSTALLED_CLUSTER_VERSION: u32 = SUPPORTED_VERSIONS[SUPPORTED_VERSIONS.len() - 1].0;

const _: () =
    assert!(SUPPORTED_VERSIONS[SUPPORTED_VERSIONS.len() - 1].1 == VM_VERSION, "a VM version needs a cluster version");
const _: () = assert!(SUPPORTED_VERSIONS[0].1 >= OLDEST_VM_VERSION, "the VM must run each supported cluster version");

/// The VM version of the programs that start while `cluster_version` is active.
pub fn get_vm_version(cluster_version: u32) -> u32 {
    let versions = SUPPORTED_VERSIONS.iter().rfind(|(version, _)| *version <= cluster_version);
    versions.unwrap_or(&SUPPORTED_VERSIONS[0]).1
}

/// A node's release cannot run in its cluster.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum VersionError {
    #[error(
        "`meshvm cluster upgrade` has raised the cluster version to {required}, but this release supports versions up \
         to {installed}; install the release of the other nodes"
    )]
    OutdatedRelease { required: u32, installed: u32 },
    #[error(
        "the data directory has cluster version {stored}, but this release supports only versions from {oldest} on; \
         install each release in turn, and run `meshvm cluster upgrade` after each"
    )]
    SkippedRelease { stored: u32, oldest: u32 },
}

/// Fails unless a release whose newest version is `installed` may run where `required` is active or prepared.
pub fn check_installed_version(required: u32, installed: u32) -> Result<(), VersionError> {
    if required > installed { Err(VersionError::OutdatedRelease { required, installed }) } else { Ok(()) }
}

/// Returns the format version with which a release of the versions `supported` opens a data directory. A start does not
/// raise a supported one, so that the previous release can still open the directory.
pub fn choose_format_version(
    stored: Option<u32>,
    supported: std::ops::RangeInclusive<u32>,
) -> Result<u32, VersionError> {
    let (oldest, installed) = supported.into_inner();
    match stored {
        Some(stored) if (FIRST_CLUSTER_VERSION..oldest).contains(&stored) => {
            Err(VersionError::SkippedRelease { stored, oldest })
        }
        Some(stored) => check_installed_version(stored, installed).map(|()| stored.max(oldest)),
        None => Ok(oldest),
    }
}

#[test]
fn start_keeps_a_supported_format_version_and_refuses_later_and_skipped_ones() {
    let versions = [None, Some(1), Some(3), Some(4), Some(5)].map(|stored| choose_format_version(stored, 4..=5));
    assert_eq!(versions, [4, 4, 4, 4, 5].map(Ok));
    assert_eq!(choose_format_version(Some(6), 4..=5), Err(VersionError::OutdatedRelease { required: 6, installed: 5 }));
    assert_eq!(choose_format_version(Some(4), 5..=6), Err(VersionError::SkippedRelease { stored: 4, oldest: 5 }));
}
