//! Where a message goes: `routes` names the leader of a shard, and `router` the next node on the way there.
//! `gateway` sends clients' requests the same way.

mod assignments;
mod gateway;
mod grid;
mod load;
mod relays;
mod router;
mod routes;
mod schedule;

pub(crate) use self::gateway::Gateway;
pub(crate) use self::router::Router;
pub(crate) use self::routes::Routes;
pub(crate) use assignments::{ASSIGNMENT_INTERVAL, Assignments};
