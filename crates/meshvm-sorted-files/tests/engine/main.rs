//! Tests of the public API against an in-memory model.

mod model;
mod shard;
