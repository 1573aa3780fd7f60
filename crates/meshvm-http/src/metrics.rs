//! `/metrics`: this node's status in the Prometheus text format.

use std::fmt::{self, Write};

use axum::extract::State;
use axum::http::header::CONTENT_TYPE;
use axum::response::{IntoResponse, Response};
use meshvm_protocol::{NodeStatus, ReplicaRole, ReplicaStatus};

use crate::ApiState;
use crate::error::ApiError;

/// A metric's name, its type, and its value for one replica.
type ReplicaMetric = (&'static str, &'static str, fn(&ReplicaStatus) -> u64);

const REPLICA_METRICS: [ReplicaMetric; 7] = [
    ("is_leader", "gauge", |replica| (replica.role == ReplicaRole::Leader).into()),
    ("has_leader", "gauge", |replica| replica.leader.is_some().into()),
    ("has_problem", "gauge", |replica| replica.problem.is_some().into()),
    ("epoch", "gauge", |replica| replica.epoch.0),
    ("applied_index", "gauge", |replica| replica.applied_index),
    ("outbox_length", "gauge", |replica| replica.outbox_length),
    ("stops_total", "counter", |replica| replica.stop_count),
];

pub(crate) async fn get_metrics(State(api): ApiState) -> Result<Response, ApiError> {
    let mut text = String::new();
    write_metrics(&api.get_node_status().await?, &mut text).map_err(ApiError::internal)?;
    Ok(([(CONTENT_TYPE, "text/plain; version=0.0.4; charset=utf-8")], text).into_response())
}

fn write_metrics(status: &NodeStatus, text: &mut String) -> fmt::Result {
    writeln!(text, "# TYPE meshvm_node_info gauge\nmeshvm_node_info{{node=\"{}\"}} 1", status.node)?;
    for (values, metric_type, suffix) in [(&status.counters, "counter", "_total"), (&status.gauges, "gauge", "")] {
        for (name, value) in values {
            let name = name.replace(|character: char| !character.is_ascii_alphanumeric(), "_");
            writeln!(text, "# TYPE meshvm_{name}{suffix} {metric_type}\nmeshvm_{name}{suffix} {value}")?;
        }
    }
    for (name, metric_type, get_value) in REPLICA_METRICS {
        writeln!(text, "# TYPE meshvm_replica_{name} {metric_type}")?;
        for replica in &status.replicas {
            writeln!(text, "meshvm_replica_{name}{{shard=\"{}\"}} {}", replica.shard, get_value(replica))?;
        }
    }
    Ok(())
}
