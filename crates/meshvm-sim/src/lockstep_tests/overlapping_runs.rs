//! Long stops that run beside an endless one of their job.

use super::programs::DATA_SHARD;
use super::*;

impl Cluster {
    fn run_until_task_count(&mut self, task_count: u64) {
        self.run_until(|cluster| cluster.sum_counter("tasks_started") >= task_count, |_, _, _| true);
    }
}

#[test]
fn overlapping_run_yields_its_worker_to_a_stop_on_another_partition() {
    let mut cluster = Cluster::initialize(2, Config::default());
    let map = cluster.build_map();
    let other = (0..).map(|index| format!("other/{index}")).find(|name| map.locate_partition(name) == DATA_SHARD);
    let body = format!(
        "hop(home)\nadd('key', 'count', 1)\nis_last = get('key')['count'] == 40\n\
         for _ in range(50 * is_last): hop(home)\n\
         hop('{}' if is_last else data)\nfor _ in range(2_000_000): pass\nassert is_last",
        other.unwrap()
    );
    cluster.launch_job(1, 40, "", &body);
    cluster.run_until_task_count(2);
    let leader = cluster.find_leader(DATA_SHARD).unwrap();
    let _endless_task = cluster.get_member(leader).tasks.remove(0);
    cluster.run_for(Duration::from_secs(1), |_, _, _| true);
    cluster.finish_programs(1);
    assert_eq!((cluster.sum_counter("tasks_preempted"), cluster.read_outcome(1).error), (1, None));
}

#[test]
fn outdated_overlapping_run_is_repeated_before_further_stops_start() {
    let mut cluster = Cluster::initialize(2, Config::default());
    cluster.launch_job(
        1,
        3,
        "",
        "hop(data)\ncount = get('key') or 0\nfor _ in range(2_000_000): pass\nput('key', count + 1)",
    );
    cluster.run_until_task_count(2);
    let leader = cluster.find_leader(DATA_SHARD).unwrap();
    let overlapping_task = cluster.get_member(leader).tasks.pop();
    cluster.run_for(Duration::from_secs(3), |_, _, _| true);
    cluster.finish_programs(1);
    assert_eq!(cluster.sum_counter("tasks_started"), 2);
    cluster.get_member(leader).tasks.extend(overlapping_task);
    cluster.finish_programs(3);
    assert_eq!(cluster.sum_counter("tasks_started"), 4);
}

#[test]
fn overlapping_run_ends_beside_a_stream_of_stops_on_another_partition() {
    let mut cluster = Cluster::initialize(2, Config::default());
    let map = cluster.build_map();
    let other = (0..).map(|index| format!("other/{index}")).find(|name| map.locate_partition(name) == DATA_SHARD);
    let body = format!(
        "hop(home)\nadd('key', 'count', 1)\nis_last = get('key')['count'] == 3\n\
         while is_last: [hop(home) for _ in range(30)]; hop('{}'); sum(0 for _ in range(500_000))\n\
         hop(data)\nfor _ in range(2_000_000): pass",
        other.unwrap()
    );
    cluster.launch_job(1, 3, "", &body);
    cluster.run_until_task_count(1);
    let leader = cluster.find_leader(DATA_SHARD).unwrap();
    let _endless_task = cluster.get_member(leader).tasks.remove(0);
    // The overlapping run needs 3 s, and the runs on the other partition end at once.
    for _ in 0..20 {
        cluster.run_for(Duration::from_secs(3), |_, _, _| true);
        cluster.run_tasks();
    }
    let (result_count, interruption_count) =
        (cluster.sum_counter("results_committed"), cluster.sum_counter("tasks_preempted"));
    assert!(result_count > 0 || interruption_count < 5, "every overlapping run was interrupted");
    assert_eq!(result_count, 1);
}

#[test]
fn stops_of_a_job_take_turns_while_its_runs_on_other_partitions_hold_all_workers() {
    let mut cluster = Cluster::initialize(2, Config::default());
    let map = cluster.build_map();
    let names = (0..).map(|index| format!("other/{index}")).filter(|name| map.locate_partition(name) == DATA_SHARD);
    let body = format!(
        "hop(home)\nadd('key', 'count', 1)\nindex = get('key')['count'] - 1\nfor _ in range(10 * index): hop(home)\n\
         hop({:?}[index])\nfor _ in range(2_000_000): pass\nprint(index)",
        Vec::from_iter(names.take(4))
    );
    cluster.launch_job(1, 4, "", &body);
    cluster.run_until_task_count(2);
    let leader = cluster.find_leader(DATA_SHARD).unwrap();
    let _endless_task = cluster.get_member(leader).tasks.remove(0);
    for task_count in [3, 4] {
        cluster.run_for(Duration::from_millis(1500), |_, _, _| true);
        cluster.run_tasks();
        cluster.run_until_task_count(task_count);
    }
    cluster.finish_programs(1);
    assert_eq!((cluster.sum_counter("tasks_preempted"), &cluster.read_outcome(1).output[..]), (2, "3\n"));
}
