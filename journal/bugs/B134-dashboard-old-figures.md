# B134: old figures of the dashboard look current

**Found by** the independent test of the dashboard.

**Symptom.** The job list went 20 s into a stall unmarked, a deleted job kept its results, hot partitions lasted 40 s, and a
dead serving node gave no time.

**Cause.** A slow response extended the next deadline by up to 40 s. An error only added a note, which had no time. The
counts of partitions were halved every 5 s, and never expired.

**Fix.** The deadline is at most 5.4 s after the last update. A deletion clears the job's panels, and errors name the last
update. Partition counts cover the last 7 to 14 s.

**Test.** `test_slow_job_list_does_not_hide_a_later_stall`, `test_dead_serving_node_gives_the_time_of_the_last_update` and
`test_trace_and_tracebacks_follow_a_retry_and_a_deletion` in `python/tests/test_dashboard.py`.
`burst_of_15_s_ago_has_no_rate_and_no_share` in `partition_counts.rs`.

**Cost.** A panel whose responses take over 2.7 s says "Not updated" between them.
