//! Work that must not block the core's thread, and the limits and failures of long stops.

use meshvm_protocol::{RecordQuery, Status};

use super::programs::DATA_SHARD;
use super::requests::build_record;
use super::*;

#[test]
fn stop_that_exceeds_the_slice_timeout_has_the_same_outcome_on_a_worker() {
    let [inline, moved] = [None, Some(Duration::ZERO)].map(|slice_timeout| {
        let mut cluster = Cluster::initialize(2, Config { slice_timeout, ..Config::default() });
        cluster.launch_job(1, 1, "", "hop(data)\nreturn sum(len(str(index)) for index in range(3000))");
        cluster.finish_programs(1);
        (cluster.sum_counter("tasks_started"), cluster.read_outcome(1))
    });
    assert_eq!((inline.0, moved.0, inline.1.status), (0, 1, Status::Completed));
    assert_eq!(inline.1, moved.1);
}

#[test]
fn many_writes_wait_for_their_old_values_without_blocking() {
    for (header, result_count) in [("", 0), ("@atomic", 1)] {
        let mut cluster = Cluster::initialize(2, Config::default());
        cluster.launch_job(1, 1, header, "hop(data)\nfor index in range(20_000): put(str(index), 1)");
        cluster.run_until(|cluster| cluster.sum_counter("tasks_started") == 1, |_, _, _| true);
        let leader = cluster.find_leader(DATA_SHARD).unwrap();
        let disk = cluster.get_member(leader).disk.clone();
        disk.0.borrow_mut().page_cache = Some(Default::default());
        cluster.run_tasks();
        cluster.run_for(Duration::from_millis(200), |_, _, _| true);
        assert_eq!(["disk_waits", "results_committed"].map(|name| cluster.sum_counter(name)), [1, result_count]);

        disk.0.borrow_mut().page_cache = None;
        let last_load = disk.0.borrow().last_load;
        cluster.pass_input(leader, Input::PagesLoaded(last_load));
        cluster.run_until_result_count(1);
        assert_first_record(&mut cluster, "0");
    }
}

fn assert_first_record(cluster: &mut Cluster, key: &str) {
    let partition = cluster.find_partition(DATA_SHARD);
    let query = RecordQuery::for_partition(&partition, "", None, Some(1));
    let response = cluster.call_shard(DATA_SHARD, ShardRequest::ReadRecords(query));
    let Response::Records { records, .. } = response else { panic!("ReadRecords returned {response:?}") };
    assert_eq!(records, [build_record(&partition, key, 1)]);
}

#[test]
fn long_partition_name_limits_the_number_of_writes() {
    let mut cluster = Cluster::initialize(2, Config::default());
    cluster.launch_job(1, 1, "@atomic", "hop('p' * 512)\nfor _ in range(70_000): delete('key')");
    cluster.finish_programs(1);
    let outcome = cluster.read_outcome(1);
    assert_eq!((outcome.usage.write_count, &outcome.error.unwrap().type_name[..]), (65_536, "ValueError"));
}

#[test]
fn stops_wait_while_their_module_does_not_fit_and_then_run_without_a_worker() {
    let mut cluster = Cluster::initialize(2, Config { memory_budget_bytes: 32 << 20, ..Config::default() });
    let body = "hop(data)\nwhile get('key') is None: hop(data)\nreturn TEXT[0]";
    (1..=2).for_each(|job| cluster.launch_job_at(programs::HOME, job, 1, &format!("TEXT = '{job}' * 8_400_000"), body));
    cluster.run_until(|cluster| cluster.sum_gauge("suspended_stop_bytes") > 0, |_, _, _| true);
    cluster.import_record(&cluster.find_partition(programs::DATA_SHARD), "key", 1);
    cluster.run_until_result_count(2);
    assert_eq!(cluster.sum_counter("tasks_started"), 0);
}
