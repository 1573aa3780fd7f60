//! The external sort of imported rows, in the client and on the nodes.

pub(crate) mod entries;
pub(crate) mod sorter;
