//! Change feeds (see `docs/architecture/feeds.md`). `tail::feeds` has their stored state.

mod blocks;
mod maintenance;
mod membership;
mod pages;
mod table;
mod waiters;

pub(crate) use self::maintenance::FeedMaintenance;
pub(crate) use self::membership::{install_table, replace_outdated_feeds};
pub(crate) use self::pages::{open_feed, read_feed_page};
pub(crate) use self::table::{decide_table_request, read_job_ids};
pub(crate) use self::waiters::FeedWaiters;
