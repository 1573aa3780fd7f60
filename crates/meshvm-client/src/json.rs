//! Appends JSON text to a buffer.

pub(crate) use meshvm_formats::write_member;

use crate::{ClientError, Result};

/// Appends a document that came from the cluster as JSON.
pub(crate) fn write_document(document: &[u8], output: &mut Vec<u8>) -> Result<()> {
    meshvm_document::write_json(document, output).map_err(|error| ClientError::InvalidResponse(error.to_string()))
}
