//! Backups at a URL: `point` has their format, and each other module one operation on them.
//!
//! | Name | Content |
//! |---|---|
//! | `points/ID.json` | The manifest of a restore point. It is written last. |
//! | `points/ID.NONCE.pin` | A copy of that manifest, while a restore of any cluster reads the restore point |
//! | `files/ID/HASH.records`, `files/ID/HASH.jobs` | The files that the restore point `ID` was the first to have |
//!
//! A backup shares files only with the latest restore point, which every prune keeps, and puts new ones under its own id. So
//! a name that a prune has found unused is never used again, however late its deletion arrives.
//!
//! Only the URL shows the operations of other clusters. A prune selects no file of a restore point while that alone has the
//! highest number, and keeps or deletes those of one number together. So a backup shares files only with such a restore point,
//! and succeeds only if its own is one after its manifest is written.

pub(super) mod create;
mod pins;
mod point;
pub(super) mod prune;
mod record_merge;
pub(super) mod restore;
pub(super) mod uploads;
