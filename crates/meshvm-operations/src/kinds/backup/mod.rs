//! Backups at a URL: `point` has their format, and each other module one operation on them.
//!
//! | Name | Content |
//! |---|---|
//! | `points/ID.json` | The manifest of a restore point. It is written last. |
//! | `files/ID/HASH.records`, `files/ID/HASH.jobs` | The files that the restore point `ID` was the first to have |
//!
//! A backup shares files only with the latest restore point, which every prune keeps, and puts new ones under its own id. So
//! a name that a prune has found unused is never used again, however late its deletion arrives.

pub(super) mod create;
mod point;
pub(super) mod prune;
mod record_merge;
pub(super) mod restore;
pub(super) mod uploads;
