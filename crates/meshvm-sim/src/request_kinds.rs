//! The kinds of requests that a run has covered.

use std::collections::BTreeSet;

use meshvm_protocol::Request;
use serde_reflection::{ContainerFormat, Samples, Tracer, TracerConfig};

use crate::Report;

impl Report {
    /// Returns the variants of all enums in the requests of the production client, such as `JobRequest::Launch`.
    pub fn list_request_kinds(&self) -> BTreeSet<String> {
        let (mut tracer, mut kinds) = (Tracer::new(TracerConfig::default()), BTreeSet::new());
        for encoded in BTreeSet::from_iter(&self.client_requests) {
            let request: Request = postcard::from_bytes(encoded).expect("a request survives its encoding");
            tracer.trace_value(&mut Samples::new(), &request).expect("a request is serializable");
        }
        for (name, format) in tracer.registry_unchecked() {
            if let ContainerFormat::Enum(variants) = format {
                kinds.extend(variants.values().map(|variant| format!("{name}::{}", variant.name)));
            }
        }
        kinds
    }
}
