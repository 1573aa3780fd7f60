# For `promtool test rules`. Each series is healthy for 20 minutes, and then shows the problem.
rule_files: [alerts.yml]
tests:
  - interval: 1m
    input_series:
      - series: 'up{job="meshvm", instance="a"}'
        values: 1x20 0x30
    alert_rule_test:
      - {eval_time: 20m, alertname: MeshvmNodeDown}
      - eval_time: 45m
        alertname: MeshvmNodeDown
        exp_alerts:
          - exp_labels: {severity: warning, job: meshvm, instance: a}
            exp_annotations: {summary: "a does not answer scrapes."}
  - interval: 1m
    input_series:
      - series: 'up{job="meshvm", instance="a"}'
        values: 1x20 0x30
    alert_rule_test:
      - {eval_time: 20m, alertname: MeshvmClusterDown}
      - eval_time: 45m
        alertname: MeshvmClusterDown
        exp_alerts:
          - exp_labels: {severity: critical, job: meshvm}
            exp_annotations: {summary: "No node answers scrapes."}
  - interval: 1m
    input_series:
      - series: 'meshvm_peer_is_unreachable{job="meshvm", instance="a", peer="3"}'
        values: _x21 1x30
    alert_rule_test:
      - {eval_time: 20m, alertname: MeshvmPeerUnreachable}
      - eval_time: 45m
        alertname: MeshvmPeerUnreachable
        exp_alerts:
          - exp_labels: {severity: warning, job: meshvm, peer: "3"}
            exp_annotations: {summary: "Node 3 is silent to its peers."}
  - interval: 1m
    input_series:
      - series: 'meshvm_cluster_dead_nodes{job="meshvm", instance="a"}'
        values: 0x20 1x30
    alert_rule_test:
      - {eval_time: 20m, alertname: MeshvmNodeDead}
      - eval_time: 45m
        alertname: MeshvmNodeDead
        exp_alerts:
          - exp_labels: {severity: warning, job: meshvm}
            exp_annotations: {summary: "A node is marked dead. Start it, or run `meshvm node remove`."}
  - interval: 1m
    input_series:
      - series: 'meshvm_cluster_shards{job="meshvm", instance="a"}'
        values: 13x51
      - series: 'meshvm_led_shards{job="meshvm", instance="a"}'
        values: 13x20 11x30
    alert_rule_test:
      - {eval_time: 20m, alertname: MeshvmShardWithoutLeader}
      - eval_time: 45m
        alertname: MeshvmShardWithoutLeader
        exp_alerts:
          - exp_labels: {severity: critical, job: meshvm}
            exp_annotations: {summary: "2 shards have no leader. See `meshvm cluster status`."}
  - interval: 1m
    input_series:
      - series: 'meshvm_under_replicated_shards{job="meshvm", instance="a"}'
        values: 0x20 4x30
    alert_rule_test:
      - {eval_time: 20m, alertname: MeshvmShardUnderReplicated}
      - eval_time: 45m
        alertname: MeshvmShardUnderReplicated
        exp_alerts:
          - exp_labels: {severity: warning, job: meshvm}
            exp_annotations: {summary: "4 shards lack a replica, so another failure would stall them."}
  - interval: 1m
    input_series:
      - series: 'meshvm_replica_has_problem{job="meshvm", instance="a", shard="1"}'
        values: 0x20 1x30
    alert_rule_test:
      - {eval_time: 20m, alertname: MeshvmReplicaProblem}
      - eval_time: 45m
        alertname: MeshvmReplicaProblem
        exp_alerts:
          - exp_labels: {severity: warning, job: meshvm, instance: a}
            exp_annotations: {summary: "Replicas on a do not take part in their shards. See `meshvm cluster status`."}
  - interval: 1m
    input_series:
      - series: 'meshvm_disk_available_bytes{job="meshvm", instance="a"}'
        values: 50x20 10x30
      - series: 'meshvm_disk_size_bytes{job="meshvm", instance="a"}'
        values: 100x51
    alert_rule_test:
      - {eval_time: 20m, alertname: MeshvmDiskSpaceLow}
      - eval_time: 45m
        alertname: MeshvmDiskSpaceLow
        exp_alerts:
          - exp_labels: {severity: warning, job: meshvm, instance: a}
            exp_annotations: {summary: "a has less than 15% of its disk left."}
  - interval: 1m
    input_series:
      - series: 'meshvm_disk_available_bytes{job="meshvm", instance="a"}'
        values: 9000000000x20 4000000000x30
    alert_rule_test:
      - {eval_time: 20m, alertname: MeshvmDiskAlmostFull}
      - eval_time: 45m
        alertname: MeshvmDiskAlmostFull
        exp_alerts:
          - exp_labels: {severity: critical, job: meshvm, instance: a}
            exp_annotations: {summary: "a has less than 4 GiB of disk left."}
  - interval: 1m
    input_series:
      - series: 'meshvm_is_disk_full{job="meshvm", instance="a"}'
        values: 0x20 1x30
      - series: 'meshvm_shards_without_space{job="meshvm", instance="a"}'
        values: 0x20 3x30
    alert_rule_test:
      - {eval_time: 20m, alertname: MeshvmDiskFull}
      - {eval_time: 20m, alertname: MeshvmNoSpaceForReplica}
      - eval_time: 45m
        alertname: MeshvmDiskFull
        exp_alerts:
          - exp_labels: {severity: critical, job: meshvm, instance: a}
            exp_annotations: {summary: "a is below its disk reserve, so its shards refuse imports and launches."}
      - eval_time: 45m
        alertname: MeshvmNoSpaceForReplica
        exp_alerts:
          - exp_labels: {severity: critical, job: meshvm}
            exp_annotations:
              summary: "3 shards cannot replace a replica of a dead or draining node, because no node has the disk space."
  - interval: 1m
    input_series:
      - series: 'meshvm_anonymous_bytes{job="meshvm", instance="a"}'
        values: 50x20 110x30
      - series: 'meshvm_memory_budget_bytes{job="meshvm", instance="a"}'
        values: 100x51
    alert_rule_test:
      - {eval_time: 20m, alertname: MeshvmMemoryOverBudget}
      - eval_time: 45m
        alertname: MeshvmMemoryOverBudget
        exp_alerts:
          - exp_labels: {severity: warning, job: meshvm, instance: a}
            exp_annotations: {summary: "a uses more memory than its --memory-budget."}
  - interval: 1m
    input_series:
      - series: 'meshvm_log_sync_duration_seconds_bucket{job="meshvm", instance="a", le="0.512"}'
        values: 0+100x20 2095+95x30
      - series: 'meshvm_log_sync_duration_seconds_bucket{job="meshvm", instance="a", le="1.024"}'
        values: 0+100x51
      - series: 'meshvm_log_sync_duration_seconds_bucket{job="meshvm", instance="a", le="+Inf"}'
        values: 0+100x51
    alert_rule_test:
      - {eval_time: 20m, alertname: MeshvmSlowDisk}
      - eval_time: 45m
        alertname: MeshvmSlowDisk
        exp_alerts:
          - exp_labels: {severity: warning, job: meshvm, instance: a}
            exp_annotations: {summary: "More than 1% of the log syncs on a take over 0.5 s."}
  - interval: 1m
    input_series:
      - series: 'meshvm_commit_duration_seconds_bucket{job="meshvm", instance="a", le="0.512"}'
        values: 0+100x20 2095+95x30
      - series: 'meshvm_commit_duration_seconds_bucket{job="meshvm", instance="a", le="1.024"}'
        values: 0+100x51
      - series: 'meshvm_commit_duration_seconds_bucket{job="meshvm", instance="a", le="+Inf"}'
        values: 0+100x51
    alert_rule_test:
      - {eval_time: 20m, alertname: MeshvmSlowCommits}
      - eval_time: 45m
        alertname: MeshvmSlowCommits
        exp_alerts:
          - exp_labels: {severity: warning, job: meshvm, instance: a}
            exp_annotations: {summary: "More than 1% of the commits on a take over 0.5 s."}
  - interval: 1m
    input_series:
      - series: 'meshvm_programs_completed_total{job="meshvm", instance="a"}'
        values: 0+90x20 1880+80x30
      - series: 'meshvm_results_committed_total{job="meshvm", instance="a"}'
        values: 0+100x51
      - series: 'meshvm_programs_cancelled_total{job="meshvm", instance="a"}'
        values: 0+10x51
    alert_rule_test:
      - {eval_time: 20m, alertname: MeshvmProgramsUnsuccessful}
      - eval_time: 45m
        alertname: MeshvmProgramsUnsuccessful
        exp_alerts:
          - exp_labels: {severity: warning, job: meshvm}
            exp_annotations: {summary: "More than 5% of the programs do not complete. See `meshvm job list`."}
  - interval: 1m
    input_series:
      - series: 'meshvm_hot_partition_share{job="meshvm", instance="a", partition="p"}'
        values: 0.6x51
      - series: 'meshvm_hot_partition_stops_per_second{job="meshvm", instance="a", partition="p"}'
        values: 9x20 2000x30
    alert_rule_test:
      - {eval_time: 20m, alertname: MeshvmHotPartition}
      - eval_time: 45m
        alertname: MeshvmHotPartition
        exp_alerts:
          - exp_labels: {severity: info, job: meshvm, instance: a, partition: p}
            exp_annotations: {summary: "Partition p has most of the stops of a."}
  - interval: 1m
    input_series:
      - series: 'meshvm_regressions_detected_total{job="meshvm", instance="a"}'
        values: 0x20 1x30
    alert_rule_test:
      - {eval_time: 20m, alertname: MeshvmLostWrites}
      - eval_time: 45m
        alertname: MeshvmLostWrites
        exp_alerts:
          - exp_labels: {severity: critical, job: meshvm, instance: a}
            exp_annotations: {summary: "A shard on a has lost committed writes. See `meshvm cluster status`."}
  - interval: 1m
    input_series:
      - series: 'meshvm_vm_panics_total{job="meshvm", instance="a"}'
        values: 0x20 1x30
    alert_rule_test:
      - {eval_time: 20m, alertname: MeshvmInternalError}
      - eval_time: 45m
        alertname: MeshvmInternalError
        exp_alerts:
          - exp_labels: {severity: warning, job: meshvm, instance: a}
            exp_annotations: {summary: "A program has ended with InternalError on a. Report the bug."}
  - interval: 1m
    input_series:
      - series: 'meshvm_is_slow{job="meshvm", instance="a"}'
        values: 0x20 1x30
    alert_rule_test:
      - {eval_time: 20m, alertname: MeshvmSlowNode}
      - eval_time: 45m
        alertname: MeshvmSlowNode
        exp_alerts:
          - exp_labels: {severity: warning, job: meshvm, instance: a}
            exp_annotations: {summary: "a is several times slower than its peers. See `meshvm cluster status`."}
  - interval: 1m
    input_series:
      - series: 'meshvm_cluster_version{job="meshvm", instance="a"}'
        values: 4x10200
      - series: 'meshvm_installed_version{job="meshvm", instance="a"}'
        values: 4x20 5x10180
    alert_rule_test:
      - {eval_time: 7d, alertname: MeshvmUpgradeUnfinished}
      - eval_time: 7d1h
        alertname: MeshvmUpgradeUnfinished
        exp_alerts:
          - exp_labels: {severity: info, job: meshvm}
            exp_annotations: {summary: "1 nodes have a version installed that `meshvm cluster upgrade` has not activated."}
  - interval: 1m
    input_series:
      - series: 'meshvm_feed_lag_seconds{job="meshvm", instance="a", feed="billing"}'
        values: 0+60x50
      - series: 'meshvm_feed_retention_seconds{job="meshvm", instance="a", feed="billing"}'
        values: 3600x50
      - series: 'meshvm_feed_retained_bytes{job="meshvm", instance="a", feed="billing"}'
        values: 50x20 100x30
      - series: 'meshvm_disk_size_bytes{job="meshvm", instance="a"}'
        values: 1000x50
    alert_rule_test:
      - {eval_time: 20m, alertname: MeshvmFeedLag}
      - {eval_time: 20m, alertname: MeshvmFeedSize}
      - eval_time: 45m
        alertname: MeshvmFeedLag
        exp_alerts:
          - exp_labels: {severity: warning, job: meshvm, feed: billing}
            exp_annotations:
              summary: "Feed billing has unread changes that are past half their retention. Check its consumers."
      - eval_time: 45m
        alertname: MeshvmFeedSize
        exp_alerts:
          - exp_labels: {severity: warning, job: meshvm, feed: billing}
            exp_annotations: {summary: "Feed billing takes more than a quarter of the disks. See `meshvm feed list`."}
