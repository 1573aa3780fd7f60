//! A node's part in a rolling upgrade (docs/architecture/formats.md).
//!
//! The map publishes an activation, and so does every message of a node that knows of it. Whatever depends on the
//! activation therefore reaches only nodes that have learned of it first, even if they have lost their disks.

use meshvm_protocol::{RequestError, Response, check_installed_version};

use crate::context::Context;
use crate::error::Result;
use crate::raft::LogRecord;

/// The first phase of `cluster upgrade`.
pub(crate) fn prepare_version(version: u32, context: &Context) -> Result<Response> {
    if let Err(error) = check_support(version, context) {
        return Ok(Response::Error(error));
    }
    context.disk.log.0.borrow_mut().raise_format_version(version)?;
    Ok(Response::Done)
}

pub(super) fn check_support(version: u32, context: &Context) -> Result<(), RequestError> {
    let (node, installed) = (context.node, context.config.installed_version);
    let describe = |_| format!("node {node} supports cluster versions up to {installed}, but not {version}");
    check_installed_version(version, installed).map_err(describe).map_err(RequestError::Invalid)
}

/// Call with evidence that `version` is active, before the node uses anything that came with the evidence.
pub(crate) fn adopt_version(version: u32, context: &mut Context) -> Result<()> {
    if version > context.cluster_version {
        check_installed_version(version, context.config.installed_version)?;
        // An empty or old disk has missed the first phase.
        context.disk.log.0.borrow_mut().raise_format_version(version)?;
        LogRecord::ClusterVersion(version).append_to(&context.disk.log, Default::default());
        context.cluster_version = version;
        tracing::info!("cluster version {version} is active");
    }
    Ok(())
}
