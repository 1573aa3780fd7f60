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

impl ShardId {
    /// The shard that holds the job catalog and no records.
    pub const METADATA: Self = Self(0);
}
