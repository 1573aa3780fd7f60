//! Exports, backups and restores. `tail` keeps the before-images that they read.

mod cut_requests;
mod job_pages;
mod restore;

pub(crate) use self::cut_requests::CutRequests;
pub(crate) use self::restore::{handle_restore_request, refuse_during_restore};
