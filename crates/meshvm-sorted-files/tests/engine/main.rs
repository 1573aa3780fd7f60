//! Tests of the public API against an in-memory model.

mod crashes;
mod damage;
mod edits;
mod format;
mod installations;
mod model;
mod reads;
mod shapes;
mod shard;
