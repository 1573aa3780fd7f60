//! Decides whether two releases can work together, and in which wire version.

use meshvm_protocol::{EXECUTION_FINGERPRINT, WIRE_VERSION};
use serde::{Deserialize, Serialize};

/// The number of wire versions before `WIRE_VERSION` that this release also reads and writes.
const EARLIER_WIRE_VERSION_COUNT: u16 = 0;
/// The execution fingerprints of earlier releases whose results, gas and states are the same as those of this one.
const EQUIVALENT_FINGERPRINTS: &[u64] = &[];

#[derive(Clone, Copy)]
pub(crate) struct WireVersions {
    pub newest: u16,
    pub earlier_count: u16,
}

impl WireVersions {
    pub(crate) const OWN: Self = Self { newest: WIRE_VERSION, earlier_count: EARLIER_WIRE_VERSION_COUNT };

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

/// A node runs one VM, so there is nothing to choose: the later release must declare the earlier one equivalent.
#[derive(Serialize, Deserialize)]
pub(crate) struct ExecutionVersion {
    pub fingerprint: u64,
    pub equivalent_fingerprints: Vec<u64>,
}

impl ExecutionVersion {
    pub(crate) fn get_own() -> Self {
        Self { fingerprint: EXECUTION_FINGERPRINT, equivalent_fingerprints: EQUIVALENT_FINGERPRINTS.to_vec() }
    }

    pub(crate) fn is_equivalent(&self, other: &Self) -> bool {
        self.fingerprint == other.fingerprint
            || self.equivalent_fingerprints.contains(&other.fingerprint)
            || other.equivalent_fingerprints.contains(&self.fingerprint)
    }
}
