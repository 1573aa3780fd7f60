//! Identifiers.

use serde::{Deserialize, Serialize};

macro_rules! define_id {
    ($(#[$documentation:meta])* $name:ident($integer:ty)) => {
        $(#[$documentation])*
        #[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
        pub struct $name(pub $integer);

        impl std::fmt::Display for $name {
            fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
                self.0.fmt(formatter)
            }
        }
    };
}

define_id!(
    /// Distinguishes clusters, so that a node refuses foreign peers and data directories.
    ClusterId(u64)
);
define_id!(
    /// A node, numbered from 1.
    NodeId(u32)
);
define_id!(
    /// A Raft group. Data shards are numbered from 1.
    ShardId(u32)
);
define_id!(
    /// A shard's Raft term.
    Epoch(u64)
);
define_id!(
    /// The number that the metadata shard assigns to a job. It is never reused: a shard that may have lost entries skips a
    /// random count of numbers.
    JobNumber(u64)
);

impl JobNumber {
    /// Earlier format versions assigned no number in the upper half of an incarnation.
    const UPPER_HALF_BIT: u64 = 1 << 43;
    const COLOCATED_STRIDE: u64 = 1 << 16;

    /// Whether the home of each program is the shard of the partition that has the program's id as its name. The number
    /// carries this, so that a home stays a function of the number and the id.
    pub fn is_colocated(self) -> bool {
        self.0 & (Self::UPPER_HALF_BIT | (Self::COLOCATED_STRIDE - 1)) == Self::UPPER_HALF_BIT
    }

    /// Returns the least number from this one on that `is_colocated`.
    pub fn find_colocated(self) -> Self {
        Self(self.0.next_multiple_of(Self::COLOCATED_STRIDE)).advance_to_upper_half()
    }

    /// Returns the least number from this one on that is in the half of its incarnation that has the colocated numbers.
    pub fn advance_to_upper_half(self) -> Self {
        Self(self.0.max(self.0 & !(Self::UPPER_HALF_BIT - 1) | Self::UPPER_HALF_BIT))
    }
}

impl ShardId {
    /// The shard that holds the job catalog and no records.
    pub const METADATA: Self = Self(0);
}
