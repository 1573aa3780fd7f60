//! The metrics of real nodes.

use std::collections::BTreeSet;

use meshvm_admin::{ClusterOptions, wait_until};
use serde_json::{Value, json};

use crate::support::{TIMEOUT, TestCluster, send_request};

const ALERT_RULES: &str = include_str!("../../../../deploy/prometheus/alerts.yml");

/// Sums the samples of `series` over the first `node_count` nodes.
fn sum_samples(cluster: &TestCluster, node_count: usize, series: &str) -> f64 {
    let text: String = (0..node_count).map(|index| send_request(cluster, index, "GET /metrics", "").1).collect();
    text.lines().filter_map(|line| line.strip_prefix(series)?.strip_prefix(' ')?.parse::<f64>().ok()).sum()
}

#[test]
fn metrics_show_outcomes_hot_partitions_and_dead_nodes() {
    let cluster = TestCluster::start(ClusterOptions::new(3));
    let hot_partition = "hot \"a\\b\"\n";
    for (job_id, decorator) in [("plain", ""), ("atomic", "@atomic\n")] {
        let source = format!(
            "from meshvm import atomic, hop\n{decorator}def main(index):\n    hop({hot_partition:?})\n    \
             hop(f'cold/{{index}}')\n    return 1 // (index % 10)"
        );
        let inputs = Vec::from_iter((0..200).map(|index| json!({"id": index.to_string(), "input": index})));
        let launch = json!({"job_id": job_id, "source": source, "inputs": inputs});
        assert_eq!(send_request(&cluster, 0, "POST /v1/jobs", &launch.to_string()).0, 200);
        assert_eq!(send_request(&cluster, 0, &format!("GET /v1/jobs/{job_id}/results"), "").1.lines().count(), 200);
    }
    let nodes: Value = serde_json::from_str(&send_request(&cluster, 0, "GET /v1/nodes", "").1).unwrap();
    let [hottest] = &nodes["hot_partitions"].as_array().unwrap()[..] else { panic!("{}", nodes["hot_partitions"]) };
    assert_eq!(hottest["partition"], hot_partition);
    // The exact share is 0.5, but the nodes halve their counts at different times.
    assert!((0.3..0.7).contains(&hottest["share"].as_f64().unwrap()), "{hottest}");

    let text: String = (0..3).map(|index| send_request(&cluster, index, "GET /metrics", "").1).collect();
    assert!(text.contains(r#"meshvm_hot_partition_share{partition="hot \"a\\b\"\n",shard=""#), "{text}");
    let described_names =
        BTreeSet::from_iter(text.lines().filter_map(|line| line.strip_prefix("# HELP ")?.split(' ').next()));
    let words =
        [&text, ALERT_RULES].map(|text| text.split(|character: char| character != '_' && !character.is_alphanumeric()));
    for name in words.into_iter().flatten().filter(|word| word.starts_with("meshvm_")) {
        let mut families = ["", "_bucket", "_sum", "_count"].into_iter().filter_map(|suffix| name.strip_suffix(suffix));
        assert!(families.any(|family| described_names.contains(family)), "{name} has no help text");
    }
    for (series, expected) in [
        ("meshvm_programs_completed_total", 360.0),
        ("meshvm_programs_failed_total", 40.0),
        ("meshvm_program_duration_seconds_bucket{le=\"1048.576\"}", 400.0),
    ] {
        assert_eq!(sum_samples(&cluster, 3, series), expected, "{series}");
    }
    for name in [
        "commit_duration_seconds_sum",
        "log_sync_duration_seconds_sum",
        "request_duration_seconds_sum",
        "data_directory_bytes",
        "disk_available_bytes",
    ] {
        assert!(sum_samples(&cluster, 3, &format!("meshvm_{name}")) > 0.0, "{name}");
    }

    let wait_for_sum = |node_count, series, expected| {
        wait_until(series, TIMEOUT, || Ok(sum_samples(&cluster, node_count, series) == expected)).unwrap()
    };
    for series in ["meshvm_unreachable_peers", "meshvm_under_replicated_shards", "meshvm_leaderless_shards"] {
        wait_for_sum(3, series, 0.0);
    }
    cluster.cluster.nodes()[2].kill().unwrap();
    wait_for_sum(2, "meshvm_peer_is_unreachable{peer=\"3\"}", 2.0);
    wait_for_sum(2, "meshvm_under_replicated_shards", 13.0);
    cluster.cluster.nodes()[1].kill().unwrap();
    wait_for_sum(1, "meshvm_leaderless_shards", 13.0);
    wait_for_sum(1, "meshvm_led_shards", 0.0);
}
