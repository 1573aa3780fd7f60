//! Exports, backups and restores. `tail` keeps the before-images that they read.

mod catalog_fence;
mod catalog_loads;
mod cut_requests;
mod cut_transfers;
mod image_pages;
mod job_pages;
mod restore;

pub(crate) use self::catalog_fence::{check_catalog_fence, get_or_create_catalog_id};
pub(crate) use self::cut_requests::CutRequests;
pub(crate) use self::cut_transfers::TransferRequests;
pub(crate) use self::image_pages::read_image_page;
pub(crate) use self::restore::{admit_installation, handle_restore_request};
