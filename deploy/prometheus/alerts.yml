# Alert rules for Prometheus. They expect one scrape job per cluster, with a name that starts with "meshvm".
groups:
  - name: meshvm
    rules:
      - alert: MeshvmNodeDown
        expr: up{job=~"meshvm.*"} == 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} does not answer scrapes."
      - alert: MeshvmClusterDown
        expr: max by (job) (up{job=~"meshvm.*"}) == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "No node answers scrapes."
      - alert: MeshvmPeerUnreachable
        expr: count by (job, peer) (meshvm_peer_is_unreachable) > 0
        for: 30s
        labels: {severity: warning}
        annotations:
          summary: "Node {{ $labels.peer }} is silent to its peers."
      - alert: MeshvmNodeDead
        expr: max by (job) (meshvm_cluster_dead_nodes) > 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "A node is marked dead. Start it, or run `meshvm node remove`."
      - alert: MeshvmShardWithoutLeader
        expr: max by (job) (meshvm_cluster_shards) - sum by (job) (meshvm_led_shards) > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} shards have no leader. See `meshvm cluster status`."
      - alert: MeshvmShardUnderReplicated
        expr: sum by (job) (meshvm_under_replicated_shards) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} shards lack a replica, so another failure would stall them."
      - alert: MeshvmReplicaProblem
        expr: sum by (job, instance) (meshvm_replica_has_problem) > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "Replicas on {{ $labels.instance }} do not take part in their shards. See `meshvm cluster status`."
      - alert: MeshvmDiskSpaceLow
        expr: meshvm_disk_available_bytes / meshvm_disk_size_bytes < 0.15
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has less than 15% of its disk left."
      - alert: MeshvmDiskAlmostFull
        expr: meshvm_disk_available_bytes < 4 * 2^30
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} has less than 4 GiB of disk left."
      - alert: MeshvmDiskFull
        expr: meshvm_is_disk_full == 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} is below its disk reserve, so its shards refuse imports and launches."
      - alert: MeshvmNoSpaceForReplica
        expr: max by (job) (meshvm_shards_without_space) > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} shards cannot replace a replica of a dead or draining node, because no node has the disk space."
      - alert: MeshvmMemoryOverBudget
        expr: meshvm_anonymous_bytes > meshvm_memory_budget_bytes
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} uses more memory than its --memory-budget."
      - alert: MeshvmSlowNode
        expr: meshvm_is_slow == 1
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is several times slower than its peers. See `meshvm cluster status`."
      - alert: MeshvmSlowDisk
        expr: histogram_quantile(0.99, rate(meshvm_log_sync_duration_seconds_bucket[5m])) > 0.512
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "More than 1% of the log syncs on {{ $labels.instance }} take over 0.5 s."
      - alert: MeshvmSlowCommits
        expr: histogram_quantile(0.99, rate(meshvm_commit_duration_seconds_bucket[5m])) > 0.512
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "More than 1% of the commits on {{ $labels.instance }} take over 0.5 s."
      - alert: MeshvmProgramsUnsuccessful
        expr: >-
          sum by (job) (rate(meshvm_programs_completed_total[10m]))
          < 0.95 * sum by (job) (rate(meshvm_results_committed_total[10m]) - rate(meshvm_programs_cancelled_total[10m]))
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "More than 5% of the programs do not complete. See `meshvm job list`."
      - alert: MeshvmUpgradeUnfinished
        expr: count by (job) (meshvm_installed_version > meshvm_cluster_version)
        for: 7d
        labels: {severity: info}
        annotations:
          summary: "{{ $value }} nodes have a version installed that `meshvm cluster upgrade` has not activated."
      - alert: MeshvmHotPartition
        expr: meshvm_hot_partition_share > 0.5 and meshvm_hot_partition_stops_per_second > 1000
        for: 10m
        labels: {severity: info}
        annotations:
          summary: "Partition {{ $labels.partition }} has most of the stops of {{ $labels.instance }}."
      - alert: MeshvmFeedLag
        expr: max by (job, feed) (meshvm_feed_lag_seconds / meshvm_feed_retention_seconds) > 0.5
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Feed {{ $labels.feed }} has unread changes that are past half their retention. Check its consumers."
      - alert: MeshvmFeedSize
        expr: |
          3 * sum by (job, feed) (meshvm_feed_retained_bytes)
          > on (job) group_left 0.25 * sum by (job) (meshvm_disk_size_bytes)
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "Feed {{ $labels.feed }} takes more than a quarter of the disks. See `meshvm feed list`."
      - alert: MeshvmLostWrites
        expr: increase(meshvm_regressions_detected_total[1h]) > 0
        labels: {severity: critical}
        annotations:
          summary: "A shard on {{ $labels.instance }} has lost committed writes. See `meshvm cluster status`."
      - alert: MeshvmInternalError
        expr: increase(meshvm_vm_panics_total[1h]) > 0
        labels: {severity: warning}
        annotations:
          summary: "A program has ended with InternalError on {{ $labels.instance }}. Report the bug."
