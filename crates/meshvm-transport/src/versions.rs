//! Decides whether two releases can work together, and in which cluster version.

use meshvm_protocol::{INSTALLED_CLUSTER_VERSION, SUPPORTED_VERSIONS};
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy)]
pub(crate) struct WireVersions {
    pub newest: u16,
    pub earlier_count: u16,
}

impl WireVersions {
    pub(crate) const OWN: Self =
        Self { newest: INSTALLED_CLUSTER_VERSION as u16, earlier_count: SUPPORTED_VERSIONS.len() as u16 - 1 };

    /// A single version has the encoding of wire version 1, which could not negotiate.
    pub(crate) fn to_bytes(self) -> [u8; 4] {
        (u32::from(self.earlier_count) << 16 | u32::from(self.newest)).to_le_bytes()
    }

    pub(crate) fn from_bytes(bytes: [u8; 4]) -> Self {
        let encoded = u32::from_le_bytes(bytes);
        Self { newest: encoded as u16, earlier_count: (encoded >> 16) as u16 }
    }

    fn get_oldest(self) -> u16 {
        self.newest.saturating_sub(self.earlier_count)
    }

    /// Returns the newest version that both sides have.
    pub(crate) fn negotiate_version(self, other: Self) -> Option<u16> {
        Some(self.newest.min(other.newest)).filter(|&version| version >= self.get_oldest().max(other.get_oldest()))
    }
}

impl std::fmt::Display for WireVersions {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        match self.earlier_count {
            0 => write!(formatter, "{}", self.newest),
            _ => write!(formatter, "{} to {}", self.get_oldest(), self.newest),
        }
    }
}

/// What decides the results and the gas of a program.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct ExecutionVersion {
    /// Cluster versions, each with its VM version.
    pub vm_versions: Vec<(u32, u32)>,
    /// The tables are those of the Rust toolchain, so two builds of one release can differ.
    pub unicode_version: (u8, u8, u8),
}

impl ExecutionVersion {
    pub(crate) fn get_own() -> Self {
        Self { vm_versions: SUPPORTED_VERSIONS.to_vec(), unicode_version: char::UNICODE_VERSION }
    }

    /// Describes why `other` could compute other results in a cluster version that both support.
    pub(crate) fn find_difference(&self, other: &Self) -> Option<String> {
        let (own_unicode, other_unicode) = (self.unicode_version, other.unicode_version);
        if own_unicode != other_unicode {
            return Some(format!("were built with the Unicode versions {own_unicode:?} and {other_unicode:?}"));
        }
        self.vm_versions.iter().find_map(|&(cluster, own_vm)| {
            let (_, other_vm) = other.vm_versions.iter().find(|&&(version, vm)| version == cluster && vm != own_vm)?;
            Some(format!("have the VM versions {own_vm} and {other_vm} in cluster version {cluster}"))
        })
    }
}
