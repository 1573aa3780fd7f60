//! Leader discovery, retries and timeouts.

use std::time::Duration;

use meshvm_client::{Client, ClientError, ClientOptions, FileOptions, ImportProgress, Source};
use meshvm_protocol::{ClusterId, JobNumber, Launch, NodeId, RecordResponse, Response};

use crate::mock_cluster::MockCluster;
use crate::runs::create_definition;

async fn launch_program(client: &Client, program_id: &str) -> meshvm_client::Result<u64> {
    let shard = client.map().locate_program(JobNumber(1), program_id);
    let launches = vec![Launch::new(program_id.to_owned(), meshvm_document::NIL)];
    client.launch_batch(shard, JobNumber(1), create_definition(), launches, None).await
}

async fn connect_with_timeout(cluster: &MockCluster, request_timeout: Duration) -> Client {
    Client::connect(&cluster.get_addresses(), ClientOptions { request_timeout, ..Default::default() }).await.unwrap()
}

#[tokio::test]
async fn request_follows_redirects_and_waits_out_busy() {
    let cluster = MockCluster::start().await;
    let client = cluster.connect().await;
    for leader in 1..=3 {
        cluster.lock_state().leader = Some(NodeId(leader));
        cluster.lock_state().busy_count = 5;
        assert_eq!(launch_program(&client, &leader.to_string()).await.unwrap(), 1);
        assert_eq!(cluster.lock_state().busy_count, 0);
    }
}

#[tokio::test]
async fn only_progress_restarts_the_timeout_of_a_busy_request() {
    fn create_error(reason: u32, progress: Option<u32>) -> meshvm_protocol::RequestError {
        let (reason, progress) = (format!("reason {reason}"), progress.map(u64::from));
        meshvm_protocol::RequestError::Busy { reason, retry_after_ms: 200, progress }
    }
    let cluster = MockCluster::start().await;
    let client = connect_with_timeout(&cluster, Duration::from_secs(2)).await;
    launch_program(&client, "a").await.unwrap();
    let stalled: fn(_) -> _ = |count| create_error(count, (count % 2 == 0).then_some(7));
    for (create_busy_error, is_success) in [(stalled, false), (|count| create_error(0, Some(count)), true)] {
        // These responses take 3 s.
        cluster.lock_state().busy_count = 15;
        cluster.lock_state().create_busy_error = Some(create_busy_error);
        assert_eq!(launch_program(&client, "a").await.is_ok(), is_success);
    }
}

#[tokio::test]
async fn paused_leader_is_abandoned_before_the_attempt_times_out() {
    let cluster = MockCluster::start().await;
    // Shorter than the attempt timeout, so only a probe can find the new leader.
    let client = connect_with_timeout(&cluster, Duration::from_secs(9)).await;
    launch_program(&client, "a").await.unwrap();
    {
        let mut state = cluster.lock_state();
        (state.paused_node, state.leader, state.epoch) = (Some(NodeId(1)), Some(NodeId(3)), 2);
        state.received_launch_count = 0;
    }
    assert_eq!(launch_program(&client, "a").await.unwrap(), 0);
    assert_eq!(cluster.lock_state().received_launch_count, 2);
}

#[tokio::test]
async fn leader_that_is_cut_off_from_the_client_is_reached_through_a_follower() {
    let cluster = MockCluster::start().await;
    let client = cluster.connect().await;
    launch_program(&client, "a").await.unwrap();
    cluster.lock_state().node_cut_off_from_client = Some(NodeId(1));
    for program_id in ["b", "c"] {
        assert_eq!(launch_program(&client, program_id).await.unwrap(), 1);
    }
    assert_eq!(cluster.lock_state().forwarded_request_count, 2);
}

#[tokio::test]
async fn request_that_has_lost_a_connection_still_seeks_a_detour() {
    let cluster = MockCluster::start().await;
    // Shorter than the attempt timeout.
    let client = connect_with_timeout(&cluster, Duration::from_secs(9)).await;
    launch_program(&client, "a").await.unwrap();
    {
        let mut state = cluster.lock_state();
        (state.node_cut_off_from_client, state.closing_launch_count) = (Some(NodeId(1)), 1);
    }
    assert_eq!(launch_program(&client, "a").await.unwrap(), 0);
    assert_eq!(cluster.lock_state().forwarded_request_count, 1);
}

#[tokio::test]
async fn request_on_a_silent_connection_follows_the_detour_of_another_request() {
    let cluster = MockCluster::start().await;
    // Shorter than the attempt timeout.
    let client = connect_with_timeout(&cluster, Duration::from_secs(9)).await;
    launch_program(&client, "a").await.unwrap();
    {
        // The first launch has lost a connection, so without probes only the second one can begin a detour.
        let mut state = cluster.lock_state();
        (state.node_cut_off_from_client, state.closing_launch_count) = (Some(NodeId(1)), 1);
        (state.drops_probes, state.pauses_handshakes) = (true, true);
    }
    let second_launch = async {
        tokio::time::sleep(Duration::from_millis(500)).await;
        launch_program(&client, "a").await
    };
    tokio::try_join!(launch_program(&client, "a"), second_launch).unwrap();
    assert_eq!(cluster.lock_state().forwarded_request_count, 2);
}

#[tokio::test]
async fn failure_of_a_direct_attempt_keeps_the_detour_of_another_request() {
    let cluster = MockCluster::start().await;
    let client = cluster.connect().await;
    launch_program(&client, "a").await.unwrap();
    cluster.lock_state().node_cut_off_from_client = Some(NodeId(1));
    let later_launch = async {
        tokio::time::sleep(Duration::from_millis(2500)).await;
        launch_program(&client, "a").await
    };
    tokio::try_join!(launch_program(&client, "a"), later_launch).unwrap();
    let direct_attempt_count = cluster.lock_state().dropped_launch_count;
    assert!(direct_attempt_count <= 2, "{direct_attempt_count} direct attempts");
}

#[tokio::test]
async fn detour_ends_when_its_node_accepts_connections_but_answers_no_request() {
    let cluster = MockCluster::start().await;
    // Shorter than the duration of a detour, so its expiry cannot complete the launch.
    let client = connect_with_timeout(&cluster, Duration::from_secs(30)).await;
    launch_program(&client, "a").await.unwrap();
    cluster.lock_state().node_cut_off_from_client = Some(NodeId(1));
    cluster.lock_state().commit_delay = Duration::MAX;
    let replicas = cluster.map.get_replicas(cluster.map.locate_program(JobNumber(1), "a"));
    let detour_node = replicas.iter().cycle().skip_while(|node| node.0 != 1).nth(1).copied();
    let pause_detour_node = async {
        while cluster.lock_state().forwarded_request_count == 0 {
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
        let mut state = cluster.lock_state();
        (state.paused_node, state.node_cut_off_from_client, state.commit_delay) = (detour_node, None, Duration::ZERO);
    };
    let (new_count, ()) = tokio::join!(launch_program(&client, "a"), pause_detour_node);
    assert_eq!((new_count.unwrap(), cluster.lock_state().forwarded_request_count), (0, 1));
}

#[tokio::test]
async fn detour_through_a_paused_replica_ends_before_the_attempt_times_out() {
    let cluster = MockCluster::start().await;
    // The direct attempt takes 3 s, and the attempt timeout would add 10 s.
    let client = connect_with_timeout(&cluster, Duration::from_secs(12)).await;
    launch_program(&client, "a").await.unwrap();
    {
        // Without probes, the detour begins only after the leader has counted as disconnected.
        let mut state = cluster.lock_state();
        (state.node_cut_off_from_client, state.drops_probes) = (Some(NodeId(1)), true);
        (state.commit_delay, state.pauses_handshakes) = (Duration::MAX, true);
    }
    let pause_forwarding_node = async {
        while cluster.lock_state().forwarding_node.is_none() {
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
        let state = &mut *cluster.lock_state();
        (state.paused_node, state.node_cut_off_from_client) = (state.forwarding_node, None);
        state.commit_delay = Duration::ZERO;
    };
    let (new_count, ()) = tokio::join!(launch_program(&client, "a"), pause_forwarding_node);
    assert_eq!(new_count.unwrap(), 0);
}

#[tokio::test]
async fn silent_data_connection_is_replaced_while_the_control_connection_answers() {
    let cluster = MockCluster::start().await;
    // Shorter than the attempt timeout.
    let client = connect_with_timeout(&cluster, Duration::from_secs(9)).await;
    launch_program(&client, "a").await.unwrap();
    cluster.lock_state().silenced_launch_count = 1;
    assert_eq!(launch_program(&client, "a").await.unwrap(), 0);
    assert_eq!(cluster.lock_state().dropped_launch_count, 1);
}

#[tokio::test]
async fn small_request_on_a_slow_link_is_repeated_at_most_once() {
    let cluster = MockCluster::start().await;
    let client = connect_with_timeout(&cluster, Duration::from_secs(20)).await;
    launch_program(&client, "a").await.unwrap();
    // A probe behind the launch times out after 3 s.
    cluster.lock_state().launch_transfer_time = Duration::from_secs(4);
    cluster.lock_state().received_launch_count = 0;
    launch_program(&client, "a").await.unwrap();
    assert!(cluster.lock_state().received_launch_count <= 2);
}

#[tokio::test]
async fn slow_leader_gets_the_launch_once() {
    let cluster = MockCluster::start().await;
    let client = cluster.connect().await;
    launch_program(&client, "a").await.unwrap();
    cluster.lock_state().commit_delay = Duration::from_millis(1200);
    cluster.lock_state().received_launch_count = 0;
    launch_program(&client, "a").await.unwrap();
    assert_eq!(cluster.lock_state().received_launch_count, 1);
}

#[tokio::test]
async fn stale_leader_does_not_keep_interrupting_a_slow_request() {
    let cluster = MockCluster::start().await;
    let client = connect_with_timeout(&cluster, Duration::from_secs(9)).await;
    cluster.lock_state().stale_leader = Some(NodeId(2));
    cluster.lock_state().commit_delay = Duration::from_millis(600);
    launch_program(&client, "a").await.unwrap();
    assert!(cluster.lock_state().received_launch_count <= 4);
}

#[tokio::test]
async fn shard_without_a_leader_fails_with_its_nodes() {
    let cluster = MockCluster::start().await;
    let client = connect_with_timeout(&cluster, Duration::from_secs(1)).await;
    // The first request reads the id of the catalog.
    while launch_program(&client, "a").await.is_err() {}
    cluster.lock_state().leader = None;
    let message = launch_program(&client, "a").await.unwrap_err().to_string();
    assert!(message.starts_with(&format!("shard {} ", cluster.map.locate_program(JobNumber(1), "a"))), "{message}");
    assert!(cluster.get_addresses().iter().all(|address| message.contains(address)), "{message}");
}

#[tokio::test]
async fn connect_needs_only_one_address_that_answers() {
    let cluster = MockCluster::start().await;
    cluster.lock_state().paused_node = Some(NodeId(1));
    assert_eq!(cluster.connect().await.map(), &cluster.map);

    let options = ClientOptions { request_timeout: Duration::from_millis(100), ..Default::default() };
    let addresses = &cluster.get_addresses()[..1];
    let outcome = Client::connect(addresses, options).await;
    assert!(matches!(outcome, Err(ClientError::Unreachable { causes }) if causes.contains(&addresses[0])));
}

#[tokio::test]
async fn addresses_of_different_clusters_are_refused() {
    let (cluster, other_cluster) = (MockCluster::start().await, MockCluster::start().await);
    let (own, other) = (cluster.get_addresses(), other_cluster.get_addresses());
    let options = ClientOptions { connect_timeout: Duration::from_secs(2), ..Default::default() };
    let connect = async |addresses: &[&String]| {
        let addresses: Vec<_> = addresses.iter().copied().cloned().collect();
        Client::connect(&addresses, options.clone()).await.map(drop).map_err(|error| error.to_string())
    };
    assert!(connect(&[&other[0], &own[0]]).await.unwrap_err().contains("different clusters"));

    // A silent address is tolerated unless such addresses are the majority.
    cluster.lock_state().paused_node = Some(NodeId(1));
    let (minority, majority) = ([&other[0], &own[0]], [&other[0], &own[0], &own[0]]);
    let (minority, majority) = tokio::join!(connect(&minority), connect(&majority));
    assert_eq!(minority, Ok(()));
    assert!(majority.unwrap_err().contains("different clusters"));
}

#[tokio::test]
async fn cluster_that_takes_over_the_addresses_gets_no_launch() {
    let cluster = MockCluster::start().await;
    let client = connect_with_timeout(&cluster, Duration::from_secs(1)).await;
    cluster.lock_state().replacement_cluster_id = Some(ClusterId(0));
    assert!(matches!(launch_program(&client, "a").await, Err(ClientError::ShardUnavailable { .. })));
    assert_eq!(cluster.lock_state().received_launch_count, 0);
}

/// Nothing distinguishes this from a cluster that has replaced the intended one, as for a restore.
#[tokio::test]
async fn new_client_with_one_address_and_no_credentials_uses_the_cluster_that_listens_there() {
    let cluster = MockCluster::start().await;
    let addresses = &cluster.get_addresses()[..1];
    let mut other_map = Client::connect(addresses, Default::default()).await.unwrap().map().clone();
    other_map.cluster_id = ClusterId(0);
    cluster.lock_state().replacement_cluster_id = Some(other_map.cluster_id);
    cluster.lock_state().later_map = Some(other_map);
    let client = Client::connect(addresses, Default::default()).await.unwrap();
    assert_eq!(client.map().cluster_id, ClusterId(0));
}

#[tokio::test]
async fn connect_retries_its_only_address_until_the_request_timeout() {
    let cluster = MockCluster::start().await;
    cluster.lock_state().paused_node = Some(NodeId(1));
    let options = ClientOptions { connect_timeout: Duration::from_millis(200), ..Default::default() };
    let resume_node = async {
        tokio::time::sleep(Duration::from_millis(700)).await;
        cluster.lock_state().paused_node = None;
    };
    let addresses = cluster.get_addresses();
    let (client, ()) = tokio::join!(Client::connect(&addresses[..1], options), resume_node);
    assert_eq!(client.unwrap().map(), &cluster.map);
}

#[tokio::test]
async fn host_names_of_different_clusters_are_refused() {
    let (cluster, other_cluster) = (MockCluster::start().await, MockCluster::start().await);
    let list_names = |cluster: &MockCluster| {
        Vec::from_iter(
            cluster.get_addresses().iter().map(|address| format!("localhost:{}", address.rsplit_once(':').unwrap().1)),
        )
    };
    let mut addresses = list_names(&cluster);
    assert_eq!(Client::connect(&addresses, Default::default()).await.unwrap().map().cluster_id, cluster.map.cluster_id);
    for foreign_address in [&list_names(&other_cluster)[0], &other_cluster.get_addresses()[0]] {
        addresses[0] = foreign_address.clone();
        let error = Client::connect(&addresses, Default::default()).await.map(drop).unwrap_err();
        assert!(error.to_string().contains("different clusters"), "{error}");
    }
}

#[tokio::test]
async fn cut_off_leader_is_reached_through_the_third_replica_while_the_second_is_down() {
    let cluster = MockCluster::start().await;
    let client = connect_with_timeout(&cluster, Duration::from_secs(40)).await;
    launch_program(&client, "a").await.unwrap();
    cluster.lock_state().node_cut_off_from_client = Some(NodeId(1));
    let replicas = cluster.map.get_replicas(cluster.map.locate_program(JobNumber(1), "a"));
    cluster.lock_state().paused_node = replicas.iter().cycle().skip_while(|node| node.0 != 1).nth(1).copied();
    assert_eq!(launch_program(&client, "a").await.unwrap(), 0);
}

#[tokio::test]
async fn connection_that_a_partition_has_silenced_is_replaced() {
    let cluster = MockCluster::start().await;
    let client = cluster.connect().await;
    for leader in [2, 3, 1] {
        cluster.lock_state().leader = Some(NodeId(leader));
        launch_program(&client, "a").await.unwrap();
    }
    cluster.lock_state().is_partitioned = true;
    let heal_partition = async {
        while cluster.lock_state().dropped_launch_count < 3 {
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
        cluster.lock_state().is_partitioned = false;
    };
    let (new_count, ()) = tokio::join!(launch_program(&client, "b"), heal_partition);
    assert_eq!((new_count.unwrap(), cluster.lock_state().dropped_launch_count), (1, 4));
}

#[tokio::test]
async fn client_whose_members_are_all_replaced_asks_its_addresses() {
    let (old, new) = (MockCluster::start().await, MockCluster::start().await);
    new.lock_state().replacement_cluster_id = Some(old.map.cluster_id);
    new.lock_state().later_map = Some(old.map.clone());
    let addresses = [old.get_addresses().remove(0), new.get_addresses().remove(0)];
    let options = ClientOptions { request_timeout: Duration::from_secs(30), ..Default::default() };
    let client = Client::connect(&addresses, options).await.unwrap();
    let mut map = new.map.clone();
    (map.cluster_id, map.version, map.members) =
        (old.map.cluster_id, 1, [(NodeId(4), new.map.members[&NodeId(1)].clone())].into());
    map.members.extend(old.map.members.clone());
    new.map.all_shards().for_each(|shard| map.get_replica_set_mut(shard).configuration.voters[0] = NodeId(4));
    (old.lock_state().leader, new.lock_state().later_map) = (None, Some(map));
    assert_eq!(launch_program(&client, "a").await.unwrap(), 1);
}

#[tokio::test]
async fn congested_connection_is_kept_while_no_new_one_can_be_opened() {
    let cluster = MockCluster::start().await;
    let client = connect_with_timeout(&cluster, Duration::from_secs(45)).await;
    launch_program(&client, "a").await.unwrap();
    cluster.lock_state().congestion_delay = Duration::from_secs(4);
    assert_eq!(launch_program(&client, "a").await.unwrap(), 0);
}

#[tokio::test]
async fn slow_literal_address_of_another_cluster_is_refused() {
    let (cluster, other_cluster) = (MockCluster::start().await, MockCluster::start().await);
    let addresses = [&cluster.get_addresses()[..2], &other_cluster.get_addresses()[..1]].concat();
    other_cluster.lock_state().is_partitioned = true;
    let heal_partition = async {
        tokio::time::sleep(Duration::from_millis(500)).await;
        other_cluster.lock_state().is_partitioned = false;
    };
    let (outcome, ()) = tokio::join!(Client::connect(&addresses, Default::default()), heal_partition);
    assert!(outcome.map(drop).unwrap_err().to_string().contains("different clusters"));
}

/// Imports two batches, and returns the `batch_requests`.
async fn import_with_responses(first_batch_responses: Vec<Response>) -> Vec<(u64, u64, bool)> {
    let cluster = MockCluster::start().await;
    cluster.lock_state().first_batch_responses = first_batch_responses.into();
    cluster.lock_state().commit_delay = Duration::from_millis(100);
    let rows =
        String::from_iter((0..1025).map(|key| format!("{{\"partition\":\"p\",\"key\":\"{key:04}\",\"value\":1}}\n")));
    let source = Source::from_reader("rows", std::io::Cursor::new(rows.clone()));
    cluster.connect().await.import_records(source, &FileOptions::default(), &ImportProgress::default()).await.unwrap();
    let state = cluster.lock_state();
    assert!(state.format_records() == rows);
    state.batch_requests.clone()
}

#[tokio::test]
async fn outdated_batch_is_confirmed_and_then_sent_again_if_it_is_missing() {
    let responses = vec![
        Response::Records(RecordResponse::BatchOutdated { applied_index: 7 }),
        Response::Records(RecordResponse::BatchMissing),
    ];
    let mut requests = import_with_responses(responses).await;
    requests.retain(|&(batch_index, ..)| batch_index == 0);
    assert_eq!(requests, [(0, 0, true), (0, 7, false), (0, 7, true)]);
}

#[tokio::test]
async fn successor_of_an_outdated_batch_is_not_repeated_until_that_is_imported() {
    let refusals = (1..=10).map(|applied_index| Response::Records(RecordResponse::BatchOutdated { applied_index }));
    let requests =
        import_with_responses(refusals.chain([Response::Records(RecordResponse::BatchMissing)]).collect()).await;
    // A repeat may be in transit during the first confirmation.
    let later_requests = requests.iter().skip_while(|&&request| request != (0, 3, false));
    let batch_indexes = Vec::from_iter(later_requests.map(|(batch_index, ..)| *batch_index));
    assert_eq!(batch_indexes, [0, 0, 0, 0, 0, 0, 0, 0, 0, 1]);
}

#[tokio::test]
async fn batch_that_stays_outdated_times_out() {
    let cluster = MockCluster::start().await;
    cluster.lock_state().first_batch_responses =
        vec![Response::Records(RecordResponse::BatchOutdated { applied_index: 1 }); 100].into();
    cluster.lock_state().commit_delay = Duration::from_millis(100);
    let client = connect_with_timeout(&cluster, Duration::from_secs(3)).await;
    let source = Source::from_reader("rows", &br#"{"partition":"p","key":"k","value":1}"#[..]);
    let error = client.import_records(source, &FileOptions::default(), &ImportProgress::default()).await.unwrap_err();
    assert!(error.to_string().contains("others have written its keys"), "{error}");
}

#[tokio::test]
async fn response_that_keeps_arriving_does_not_time_out() {
    let cluster = MockCluster::start().await;
    cluster.lock_state().response_transfer_time = Some(Duration::ZERO);
    let client = connect_with_timeout(&cluster, Duration::from_secs(3)).await;
    launch_program(&client, "a").await.unwrap();
    cluster.lock_state().response_transfer_time = Some(Duration::from_secs(5));
    assert_eq!(launch_program(&client, "a").await.unwrap(), 0);
}

/// Returns a cluster that supports `response_transfer_time` and answers no probe, and a client that has launched "a".
async fn connect_without_probes(request_timeout: Duration) -> (MockCluster, Client) {
    let cluster = MockCluster::start().await;
    cluster.lock_state().response_transfer_time = Some(Duration::ZERO);
    let client = connect_with_timeout(&cluster, request_timeout).await;
    launch_program(&client, "a").await.unwrap();
    cluster.lock_state().drops_probes = true;
    cluster.lock_state().received_launch_count = 0;
    (cluster, client)
}

#[tokio::test]
async fn response_keeps_arriving_after_another_request_has_expired_on_its_connection() {
    let (cluster, client) = connect_without_probes(Duration::from_millis(2800)).await;
    cluster.lock_state().commit_delay = Duration::from_secs(100);
    let later_launch = async {
        tokio::time::sleep(Duration::from_secs(2)).await;
        cluster.lock_state().commit_delay = Duration::from_secs(1);
        cluster.lock_state().response_transfer_time = Some(Duration::from_secs(3));
        launch_program(&client, "a").await
    };
    let (_, new_count) = tokio::join!(launch_program(&client, "a"), later_launch);
    assert_eq!(new_count.unwrap(), 0);
}

#[tokio::test]
async fn unanswered_probes_do_not_repeat_a_request_whose_response_keeps_arriving() {
    let (cluster, client) = connect_without_probes(Duration::from_secs(30)).await;
    cluster.lock_state().response_transfer_time = Some(Duration::from_secs(5));
    launch_program(&client, "a").await.unwrap();
    assert_eq!(cluster.lock_state().received_launch_count, 1);
}

#[tokio::test]
async fn waiting_request_fetches_no_node_status() {
    let cluster = MockCluster::start().await;
    cluster.lock_state().commit_delay = Duration::from_millis(1200);
    launch_program(&cluster.connect().await, "a").await.unwrap();
    assert_eq!(cluster.lock_state().node_status_request_count, 0);
}
