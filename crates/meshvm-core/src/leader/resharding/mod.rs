//! A data shard's part in a reshard (docs/architecture/resharding.md). All of it follows from the node's map.
//!
//! `source` reports the shard's readiness and sends the `pages` of its copy, `target` applies them, and `cleanup` removes what
//! the switch has made obsolete.

mod cleanup;
mod pages;
mod source;
mod target;

pub(crate) use self::cleanup::Cleanup;
pub(crate) use self::source::Source;
pub(crate) use self::target::apply_part;
