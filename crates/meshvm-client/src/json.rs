//! Appends JSON text to a buffer.

use serde::Serialize;

use crate::{ClientError, Result};

/// Appends the JSON text `prefix`, then `value` as JSON.
pub(crate) fn write_member(prefix: &[u8], value: &(impl Serialize + ?Sized), output: &mut Vec<u8>) {
    output.extend_from_slice(prefix);
    serde_json::to_writer(output, value).expect("the value has only string keys");
}

/// Appends a document that came from the cluster as JSON.
pub(crate) fn write_document(document: &[u8], output: &mut Vec<u8>) -> Result<()> {
    meshvm_document::write_json(document, output).map_err(|error| ClientError::InvalidResponse(error.to_string()))
}
