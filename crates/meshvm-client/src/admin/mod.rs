//! Operating a cluster.

pub(crate) mod backup;
pub(crate) mod membership;
pub(crate) mod recovery;
mod reshard;
pub(crate) mod restore;
pub(crate) mod tokens;
pub(crate) mod upgrade;
pub(crate) mod url_backups;
