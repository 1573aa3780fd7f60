//! The messages of `placement::RunAhead`. None is repeated or acknowledged.

use bytes::Bytes;
use meshvm_protocol::ShardId;
use meshvm_vm::InputPart;
use serde::{Deserialize, Serialize};

use crate::token::{InputHash, ProgramKey};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum RunAheadMessage {
    /// To the leader of `shard`. The stop that follows is expected to scan `scanned_bytes`.
    RecordsRequest { shard: ShardId, partition_prefix: Bytes, scanned_bytes: usize },
    /// Packed writes whose keys lack the prefix, or `None` if the partition is too large.
    Records { partition_prefix: Bytes, records: Option<Bytes> },
    /// To the node that will probably run the stop.
    InputParts(PredictedStop, Vec<InputPart>),
    /// From a slow home to the neighbour that continues the run.
    Run { next_stop: PredictedStop, image: Bytes, input: Bytes },
}

/// A part is valid for any stop whose token names `input_hash`. The other fields only say where it is useful.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct PredictedStop {
    pub program: ProgramKey,
    pub input_hash: InputHash,
    pub stop_index: u32,
}

impl RunAheadMessage {
    pub(crate) fn estimate_bytes(&self) -> usize {
        match self {
            Self::RecordsRequest { partition_prefix, .. } => partition_prefix.len(),
            Self::Records { partition_prefix, records } => {
                partition_prefix.len() + records.as_ref().map_or(0, Bytes::len)
            }
            Self::InputParts(_, parts) => parts.iter().map(|part| part.bytes.len()).sum(),
            Self::Run { image, input, .. } => image.len() + input.len(),
        }
    }

    pub(crate) fn get_kind(&self) -> &'static str {
        match self {
            Self::RecordsRequest { .. } => "records_request",
            Self::Records { .. } => "records",
            Self::InputParts(..) => "input_parts",
            Self::Run { .. } => "run",
        }
    }
}
