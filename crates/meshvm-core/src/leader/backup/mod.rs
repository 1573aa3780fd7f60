//! The jobs in a backup: `images` keeps them as of a cut, `pages` reads them, and `restore` loads them.

mod images;
mod pages;
mod restore;

pub(super) use self::pages::read_job_page;
pub(super) use self::restore::refuse_during_restore;

/// A key of job data has some numbers and at most one name.
const JOB_KEY_BYTES_MAX: usize = 2 * meshvm_protocol::NAME_BYTES_MAX;
