//! Exports, backups and restores. `tail` keeps the before-images that they read.

mod job_pages;
mod restore;

pub(crate) use self::job_pages::read_job_page;
pub(crate) use self::restore::refuse_during_restore;
