//! Custody transfer.

mod collector;
mod finished_programs;
mod inbox;
mod outbox;
mod rebuild;
mod stop_record;

pub(crate) use self::collector::Sweep;
pub(crate) use self::finished_programs::FinishedPrograms;
pub(crate) use self::inbox::{Arrival, Inbox, Origin};
pub(crate) use self::outbox::{Outbox, OutboxKey};
pub(crate) use self::rebuild::Rebuilder;
