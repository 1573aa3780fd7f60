//! Change feeds with delayed decisions, late requests and disks that go back in time.

use meshvm_protocol::{
    CUT_START_TIMEOUT_MAX, CUT_TIMEOUT_MAX, ChangeSource, CutId, CutRequest, CutScope, CutSettings, Feed, FeedChange,
    FeedDefinition, FeedId, FeedOpening, FeedPart, FeedPosition, FeedRequest, FeedResponse, FeedTable, JobNumber,
    OperationRequest, Record, RequestError,
};
use serde_json::{Value, json};

use super::programs::{DATA_SHARD, HOME};
use super::*;
use crate::workload::{decode_document, encode_document};

const FEED: FeedId = FeedId(7);
const CUT: CutId = CutId(1);

pub(super) fn build_installation(version: u64, has_snapshot: bool, cut: Option<CutId>) -> FeedRequest {
    let definition = FeedDefinition {
        name: "feed".into(),
        partition_prefix: String::new(),
        retention: Duration::from_secs(600),
        has_snapshot,
    };
    let feeds = vec![Feed { id: FEED, definition, cut, is_ready: false }];
    FeedRequest::InstallTable(FeedTable { version, feeds, ..FeedTable::default() })
}

fn is_not_first_decision(_: NodeId, _: NodeId, message: &PeerMessage) -> bool {
    let text = format!("{message:?}");
    !(text.contains("kind: Decision") && text.contains("JobNumber(1)"))
}

impl Cluster {
    pub(super) fn call_feed(&mut self, request: FeedRequest) -> Response {
        self.call_shard(DATA_SHARD, ShardRequest::Feeds(request))
    }

    fn open_feed(&mut self, is_delivered: impl Fn(NodeId, NodeId, &PeerMessage) -> bool) -> FeedOpening {
        let request = ShardRequest::Feeds(FeedRequest::Open { feed: FEED, position: None });
        match self.call_shard_with_filter(DATA_SHARD, request, is_delivered) {
            Response::Feeds(FeedResponse::Opened(opening)) => opening,
            response => panic!("Open returned {response:?}"),
        }
    }

    /// Returns all changes, and the position after them.
    fn read_feed(&mut self) -> (Vec<(ChangeSource, Value)>, FeedPosition) {
        let (mut position, mut changes) = (self.open_feed(|_, _, _| true).position, Vec::new());
        loop {
            let response = self.call_feed(FeedRequest::Read { feed: FEED, part: FeedPart::WHOLE, position });
            let Response::Feeds(FeedResponse::Page(page)) = response else { panic!("Read returned {response:?}") };
            let mut encoded = &page.changes[..];
            while let Ok((FeedChange::<&[u8]> { source, document, .. }, rest)) = postcard::take_from_bytes(encoded) {
                changes.push((source, decode_document(document.unwrap())));
                encoded = rest;
            }
            position = page.next_position;
            if !page.has_more {
                return (changes, position);
            }
        }
    }

    fn restart_all_nodes(&mut self, images: &[DiskImage; 3]) {
        [FIRST_LEADER, CANDIDATE, VOTER].into_iter().for_each(|node| self.restart_from_copy(node, images));
        self.run_for(Duration::from_secs(5), |_, _, _| true);
    }
}

#[test]
fn read_waits_for_the_decision_of_a_finished_program() {
    const WAIT: RequestId = RequestId(2);
    let mut cluster = Cluster::initialize(2, Config::default());
    cluster.call_feed(build_installation(1, false, None));
    cluster.launch_job(1, 1, "@atomic", "hop(data)\nput('key', 1)");
    cluster.run_until(|cluster| cluster.sum_counter("results_committed") == 1, is_not_first_decision);
    let opening = cluster.open_feed(is_not_first_decision);
    assert!(opening.has_locks && !opening.has_more, "{opening:?}");

    let request = Request::Shard(HOME, ShardRequest::Feeds(FeedRequest::AwaitDecisions));
    cluster.pass_input(cluster.find_leader(HOME).unwrap(), Input::Request { id: WAIT, request });
    cluster.run_for(Duration::from_millis(500), is_not_first_decision);
    assert_eq!(cluster.responses.get(&WAIT), None);
    cluster.run_until(|cluster| cluster.responses.contains_key(&WAIT), |_, _, _| true);
    assert_eq!(cluster.responses[&WAIT], Response::Done);
    assert_eq!(cluster.read_feed().0, [(ChangeSource::Job(JobNumber(1)), json!(1))]);
}

/// Job 1 is in the cut and job 2 is not, but the shard applies job 2 first.
#[test]
fn sum_after_the_snapshot_includes_a_delayed_add_of_the_snapshot() {
    let mut cluster = Cluster::initialize(2, Config::default());
    let (partition, value) = (cluster.find_partition(DATA_SHARD), encode_document(&json!({"count": 0})));
    cluster.import_batch(DATA_SHARD, vec![Record { partition, key: "key".into(), value }]);
    cluster.call_feed(build_installation(1, true, None));
    cluster.launch_job(
        2,
        1,
        "@atomic",
        "hop(data)\nadd('key', 'count', 10)\nhop(home)\nfor _ in range(2_000_000): pass",
    );
    cluster.run_until(|cluster| cluster.sum_counter("tasks_started") > 0, |_, _, _| true);
    cluster.launch_job(1, 1, "@atomic", "hop(data)\nadd('key', 'count', 1)");
    cluster.run_until(|cluster| cluster.sum_counter("results_committed") == 1, is_not_first_decision);

    let settings = CutSettings { clock: 1, start_timeout: CUT_START_TIMEOUT_MAX, timeout: CUT_TIMEOUT_MAX };
    for request in [CutRequest::Open(settings, CutScope::Records, Default::default()), CutRequest::Start] {
        for shard in [DATA_SHARD, HOME] {
            let request = ShardRequest::Operations(OperationRequest::Cut(CUT, request.clone()));
            cluster.call_shard_with_filter(shard, request, is_not_first_decision);
        }
    }
    cluster.run_tasks();
    cluster.run_until(|cluster| cluster.sum_counter("before_images_logged") > 0, is_not_first_decision);
    cluster.run_until(|cluster| cluster.sum_counter("before_images_patched") > 0, |_, _, _| true);
    cluster.call_feed(build_installation(2, true, Some(CUT)));
    cluster.run_for(Duration::from_millis(300), |_, _, _| true);
    let expected =
        [(ChangeSource::Snapshot, json!({"count": 1})), (ChangeSource::Job(JobNumber(2)), json!({"count": 11}))];
    assert_eq!(cluster.read_feed().0, expected);
}

#[test]
fn late_table_does_not_restore_a_deleted_feed() {
    let mut cluster = Cluster::elect_first_leader();
    cluster.call_feed(build_installation(1, false, None));
    cluster.import_record("partition", "key", 1);
    assert!(!cluster.list_temporary_keys().is_empty());
    cluster.call_feed(FeedRequest::InstallTable(FeedTable { version: 2, ..FeedTable::default() }));
    assert_eq!(
        cluster.call_feed(build_installation(1, false, None)),
        Response::Feeds(FeedResponse::Progress(Vec::new()))
    );
    cluster.import_record("partition", "key", 2);
    cluster.run_until(|cluster| cluster.list_temporary_keys().is_empty(), |_, _, _| true);
}

/// Both histories have a block at the cursor's position.
#[test]
fn cursor_is_refused_after_all_disks_went_back_in_time() {
    let mut cluster = Cluster::elect_first_leader();
    cluster.call_feed(build_installation(1, false, None));
    let images = cluster.copy_disks();
    let positions = [1, 2].map(|value| {
        cluster.restart_all_nodes(&images);
        cluster.import_record("partition", "key", value);
        cluster.read_feed().1
    });
    let [FeedPosition::History(lost), FeedPosition::History(current)] = positions else { panic!("{positions:?}") };
    assert_eq!(lost.position, current.position);
    let response = cluster.call_feed(FeedRequest::Open { feed: FEED, position: Some(positions[0]) });
    assert!(matches!(response, Response::Error(RequestError::FeedCursorExpired(_))), "{response:?}");
}

#[test]
fn retention_ignores_a_jump_of_the_clock_and_then_refuses_the_snapshot_and_the_history() {
    let mut cluster = Cluster::elect_first_leader();
    let install = |cluster: &mut Cluster, version, cut| {
        let mut request = build_installation(version, true, cut);
        if let FeedRequest::InstallTable(table) = &mut request {
            table.feeds[0].definition.retention = Duration::from_secs(8);
        }
        cluster.call_feed(request);
    };
    install(&mut cluster, 1, None);
    let settings = CutSettings { clock: 1, start_timeout: CUT_START_TIMEOUT_MAX, timeout: CUT_TIMEOUT_MAX };
    for request in [CutRequest::Open(settings, CutScope::Records, Default::default()), CutRequest::Start] {
        cluster.call_shard(DATA_SHARD, ShardRequest::Operations(OperationRequest::Cut(CUT, request)));
    }
    install(&mut cluster, 2, Some(CUT));
    cluster.run_for(Duration::from_millis(300), |_, _, _| true);
    let start = cluster.read_feed().1;
    cluster.import_record("partition", "key", 1);

    cluster.now += Duration::from_secs(3600);
    cluster.run_for(Duration::from_secs(3), |_, _, _| true);
    let (changes, end) = cluster.read_feed();
    assert_eq!(changes, [(ChangeSource::Import, json!(1))]);

    (0..4).for_each(|_| cluster.run_for(Duration::from_secs(3), |_, _, _| true));
    for (position, is_expired) in [(None, true), (Some(start), true), (Some(end), false)] {
        let response = cluster.call_feed(FeedRequest::Open { feed: FEED, position });
        assert_eq!(matches!(response, Response::Error(RequestError::FeedCursorExpired(_))), is_expired, "{response:?}");
    }
}

/// The shard restarts empty, so it does not know that the cluster has a feed.
#[test]
fn feed_has_the_writes_between_a_recovery_and_the_installation_of_its_table() {
    let mut cluster = Cluster::initialize(2, Config::default());
    super::lost_disks::recover_cluster(&mut cluster, &Default::default());
    cluster.import_record(&cluster.find_partition(DATA_SHARD), "key", 1);
    let response = cluster.call_shard(ShardId::METADATA, ShardRequest::Feeds(FeedRequest::GetTable));
    let Response::Feeds(FeedResponse::Table(empty_table)) = response else { panic!("GetTable returned {response:?}") };
    assert!(empty_table.installed_version < empty_table.version, "nothing would install {empty_table:?}");
    let FeedRequest::InstallTable(FeedTable { feeds, .. }) = build_installation(1, false, None) else { unreachable!() };
    cluster.call_feed(FeedRequest::InstallTable(FeedTable { feeds, ..empty_table }));
    assert_eq!(cluster.read_feed().0, [(ChangeSource::Import, json!(1))]);
}
