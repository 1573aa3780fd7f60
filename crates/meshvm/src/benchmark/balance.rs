//! Compares the busiest node of a run with the median one.

use serde_json::{Value, json};

use super::meter::{CPU_COUNTER, NodeUsage, STOP_COUNTER, get_metric};

const COUNTERS: &[&str] =
    &[STOP_COUNTER, CPU_COUNTER, "host_cpu_microseconds", "host_tcp_segments", "network_bytes_sent", "log_syncs"];

pub(super) fn describe_balance(usage: &NodeUsage) -> Value {
    let totals = usage.sum_counters();
    let compare_nodes = |name: &String| {
        let mut values: Vec<_> = usage.nodes.iter().map(|(id, node)| (get_metric(&node.counters, name), id)).collect();
        values.sort_unstable();
        let (maximum, node) = values.last().filter(|(maximum, _)| *maximum > 0)?;
        Some(json!({"counter": name, "median": values[values.len() / 2].0, "maximum": maximum, "busiest_node": node}))
    };
    let names = totals.keys().filter(|name| COUNTERS.contains(&name.as_str()) || name.ends_with("messages_sent"));
    json!({
        "election_count": get_metric(&totals, "elections_started"),
        "balance": names.filter_map(compare_nodes).collect::<Vec<_>>(),
    })
}
