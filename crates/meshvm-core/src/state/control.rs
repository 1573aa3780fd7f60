//! Raft entries that change the membership or the incarnation instead of carrying commands.

use std::collections::BTreeSet;

use bytes::Bytes;
use meshvm_protocol::{Configuration, Incarnation, RecoveryStep, ShardId};
use serde::{Deserialize, Serialize};

use crate::codec::{decode, encode};
use crate::error::Result;

/// An entry with commands starts with its epoch, which is never 0.
const MARKER: u8 = 0;

#[derive(Serialize, Deserialize)]
pub(crate) enum ControlEntry {
    Configuration(Configuration),
    /// Only in the metadata shard.
    Map(EncodedMap),
    Recovery(Incarnation, RecoveryStep),
    /// See `audit`.
    Regression,
    /// Replaces the keys of `Ledger::deferred_comparisons`. Only leaders of cluster version 4 log a set that is not empty.
    DeferComparisons(BTreeSet<ShardId>),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct EncodedMap {
    pub version: u64,
    pub data: Bytes,
}

impl ControlEntry {
    pub(crate) fn encode(&self) -> Vec<u8> {
        encode(&(MARKER, self))
    }

    pub(crate) fn is_control_entry(data: &[u8]) -> bool {
        data.first() == Some(&MARKER)
    }

    /// Returns `None` for any other entry.
    pub(super) fn decode(data: &[u8]) -> Option<Result<Self>> {
        Self::is_control_entry(data).then(|| decode(&data[1..]))
    }

    /// A malformed entry is reported when it is applied.
    pub(crate) fn read_configuration(data: &[u8]) -> Option<Configuration> {
        match Self::decode(data)? {
            Ok(Self::Configuration(configuration)) => Some(configuration),
            _ => None,
        }
    }
}
