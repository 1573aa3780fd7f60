//! The children of `map_parallel` at their home (docs/architecture/children.md). `forks` parks a parent and stores the
//! results of its children, which the launcher starts like other programs. `joins` then hands the parent on.

mod backups;
mod forks;
mod joins;
mod stored;
mod trace_requests;

pub(crate) use self::backups::{UnfinishedChild, add_parked_transfers, describe_child_result, load_child};
pub(crate) use self::forks::{propose_child_result, propose_fork};
pub(crate) use self::joins::Joins;
pub(crate) use self::stored::{find_restored_state, read_child_start};
pub(crate) use self::trace_requests::answer_tree_request;
