//! A client's proof that a shard has committed a log entry.

use serde::{Deserialize, Serialize};

use crate::Epoch;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Receipt {
    pub epoch: Epoch,
    pub index: u64,
    /// A message authentication code, which only the holders of the cluster's token can compute.
    pub code: [u8; 16],
}
