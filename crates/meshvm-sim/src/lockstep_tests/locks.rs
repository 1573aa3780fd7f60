//! Stops and reads that wait for the locks of atomic programs.

use meshvm_protocol::RecordQuery;

use super::programs::DATA_SHARD;
use super::requests::build_record;
use super::*;

const READ: RequestId = RequestId(2);
/// A long stop, which lasts until the test calls `run_tasks`.
const LONG_STOP: &str = "hop(home)\nfor _ in range(2_000_000): pass";

impl Cluster {
    /// Launches an atomic program that runs `before` on the data partition, makes a long stop, and runs `after`.
    fn launch_holder(&mut self, job: u64, before: &str, after: &str) {
        let task_count = self.sum_counter("tasks_started");
        self.launch_job(job, 1, "@atomic", &format!("hop(data)\n{before}\n{LONG_STOP}\n{after}"));
        self.run_until(|cluster| cluster.sum_counter("tasks_started") > task_count, |_, _, _| true);
    }

    fn begin_scan(&mut self) {
        let query = RecordQuery::for_partition(&self.find_partition(DATA_SHARD), "", None, None);
        let request = Request::Shard(DATA_SHARD, ShardRequest::ReadRecords(query));
        self.pass_input(self.find_leader(DATA_SHARD).unwrap(), Input::Request { id: READ, request });
    }
}

#[test]
fn deferred_read_has_each_commit_on_which_its_records_depend() {
    let mut cluster = Cluster::initialize(2, Config::default());
    let [data, home] = [ShardId(1), ShardId(2)].map(|shard| cluster.find_partition(shard));
    for (partition, key) in [(&data, "copy"), (&data, "count"), (&home, "count")] {
        cluster.import_record(partition, key, 0);
    }
    cluster.launch_holder(1, "put('other', 1)", "");
    let copy = "hop(home)\nwhile get('count') == 0: hop(home)\nhop(data)\nput('copy', 1)";
    cluster.launch_job(2, 1, "", copy);
    let increment = "for _ in range(3): hop(home)\nput('count', 1)\nhop(data)\nput('count', 1)";
    cluster.launch_job(3, 1, "@atomic", increment);
    cluster.begin_scan();

    let lacks = |message: &PeerMessage, text| !format!("{message:?}").contains(text);
    cluster.run_until(
        |cluster| cluster.sum_counter("results_committed") == 2,
        |_, _, message| lacks(message, "kind: Decision") && lacks(message, "CommitQuery"),
    );
    cluster.run_for(Duration::from_millis(300), |_, _, message| lacks(message, "kind: Decision"));
    cluster.run_until(|cluster| cluster.responses.contains_key(&READ), |_, _, _| true);
    let Response::Records { records, .. } = &cluster.responses[&READ] else { panic!("the read has failed") };
    let states = [0, 1].map(|value| Vec::from(["copy", "count"].map(|key| build_record(&data, key, value))));
    assert!(states.contains(records), "{records:?}");
}

#[test]
fn read_ends_while_the_locks_of_writers_overlap_without_a_break() {
    let mut cluster = Cluster::initialize(2, Config::default());
    for job in 1..=60 {
        cluster.launch_job(job, 1, "@atomic", &format!("hop(data)\nput('{job}', 1)\nfor _ in range(5): hop(home)"));
        if job == 20 {
            cluster.begin_scan();
        }
    }
    assert!(matches!(cluster.responses.get(&READ), Some(Response::Records { .. })));
    cluster.run_until_result_count(60);
}

#[test]
fn bounds_of_scans_count_toward_the_size_of_a_transaction() {
    let mut cluster = Cluster::initialize(2, Config::default());
    let body = "hop(data)\nfor index in range(20_000): scan('', start_after='k' * 1000 + str(index))";
    cluster.launch_job(1, 1, "@atomic", body);
    cluster.finish_programs(1);
    assert_eq!(cluster.read_outcome(1).error.map(|error| error.type_name).as_deref(), Some("TransactionTooLarge"));
}
