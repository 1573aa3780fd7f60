//! Three real nodes in one process, with their own sockets and data directories.

use std::fs;
use std::path::PathBuf;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::{Duration, Instant};

use axum::Router;
use axum::routing::any;
use meshvm_admin::find_private_addresses;
use meshvm_node::{NodeError, NodeHandle, NodeOptions};
use meshvm_protocol::{
    ClusterId, ClusterMap, ClusterResponse, FoundingId, JobDefinition, JobNumber, JobRequest, Launch, Member, NodeId,
    NodeStatus, Record, RecordQuery, RecordRequest, RecordResponse, ReplicaRole, Request, RequestError, Response,
    ShardId, ShardRequest,
};
use meshvm_transport::{
    Accepted, CallId, Connection, Credentials, PeerHello, Role, ServerIdentity, accept, connect, create_credentials,
};
use rand::distr::{Alphanumeric, SampleString};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use tempfile::TempDir;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::time::{sleep, timeout};

const SHARD: ShardId = ShardId(1);
const NODES: [NodeId; 3] = [NodeId(1), NodeId(2), NodeId(3)];

/// Repeats `attempt` until it succeeds, and panics with its last error after a minute.
async fn retry<T>(mut attempt: impl AsyncFnMut() -> Result<T, String>) -> T {
    let deadline = Instant::now() + Duration::from_secs(60);
    loop {
        match timeout(Duration::from_secs(5), attempt()).await.unwrap_or(Err("no response".into())) {
            Ok(value) => return value,
            Err(error) => assert!(Instant::now() < deadline, "timed out: {error}"),
        }
        sleep(Duration::from_millis(20)).await;
    }
}

struct Cluster {
    nodes: [Option<NodeHandle>; 3],
    directory: TempDir,
    map: ClusterMap,
    credentials: Option<Credentials>,
    records: Vec<Record>,
}

impl Cluster {
    async fn start(is_secured: bool) -> Self {
        let directory = TempDir::new().unwrap();
        let addresses = find_private_addresses(NODES.len()).unwrap().into_iter();
        let members = addresses.map(|address| Member { failure_domain: address.clone(), address });
        let map = ClusterMap::new(ClusterId(rand::random()), members.collect(), Some(1)).unwrap();
        let credentials = is_secured.then(|| {
            create_credentials(directory.path(), &[]).unwrap();
            Credentials::load_for_node(directory.path()).unwrap()
        });
        let mut cluster = Self { nodes: Default::default(), directory, map, credentials, records: Vec::new() };
        NODES.into_iter().for_each(|node| cluster.start_node(node));
        for node in NODES {
            let response = retry(async || cluster.call_node(node, Request::GetInitialization).await).await;
            let Response::Cluster(ClusterResponse::Initialization(state)) = response else { panic!("{response:?}") };
            cluster
                .call_node(node, Request::Initialize { boot_id: state.boot_id, founding: FoundingId(1) })
                .await
                .unwrap();
        }
        cluster
    }

    fn build_path(&self, node: NodeId, name: &str) -> PathBuf {
        self.directory.path().join(node.to_string()).join(name)
    }

    fn build_options(&self, node: NodeId) -> NodeOptions {
        let mut options = NodeOptions::new(self.build_path(node, ""), node, self.map.clone());
        options.credentials = self.credentials.clone();
        options.http_router = Some(Router::new().route("/", any(async || "served")));
        options.blocked_peers_file = Some(self.build_path(node, "blocked"));
        options.config.checkpoint_log_bytes = 1 << 20;
        options.config.retained_log_bytes = 0;
        options
    }

    fn start_node(&mut self, node: NodeId) {
        self.nodes[node.0 as usize - 1] = Some(NodeHandle::start(self.build_options(node)));
    }

    fn stop_node(&mut self, node: NodeId) {
        self.nodes[node.0 as usize - 1].take().unwrap().stop().unwrap();
    }

    fn get_address(&self, node: NodeId) -> &str {
        &self.map.members[&node].address
    }

    async fn call_node(&self, node: NodeId, request: Request) -> Result<Response, String> {
        let call =
            async { Connection::connect(self.get_address(node), self.credentials.as_ref()).await?.call(request).await };
        call.await.map_err(|error| format!("node {node}: {error}"))
    }

    async fn call_leader(&self, request: ShardRequest) -> (NodeId, Response) {
        let mut candidates = NODES.into_iter().cycle();
        retry(async || {
            let node = candidates.next().unwrap();
            match self.call_node(node, Request::Shard(SHARD, request.clone())).await? {
                Response::Error(error) => Err(error.to_string()),
                response => Ok((node, response)),
            }
        })
        .await
    }

    async fn wait_for_status(&self, node: NodeId, predicate: impl Fn(&NodeStatus) -> bool) -> NodeStatus {
        retry(async || match self.call_node(node, Request::GetNodeStatus).await? {
            Response::Cluster(ClusterResponse::NodeStatus(status)) if predicate(&status) => Ok(status),
            response => Err(format!("{response:?}")),
        })
        .await
    }

    async fn wait_until_caught_up(&self) {
        for node in NODES {
            let is_ready = |role| matches!(role, ReplicaRole::Leader | ReplicaRole::Follower);
            self.wait_for_status(node, |status| status.replicas.iter().all(|replica| is_ready(replica.role))).await;
        }
    }

    /// Imports one record, a random string of 300 KB, and returns the leader.
    async fn import_record(&mut self) -> NodeId {
        let index = self.records.len();
        let mut value = Vec::new();
        let text = Alphanumeric.sample_string(&mut StdRng::seed_from_u64(index as u64), 300_000);
        meshvm_document::write_str(&text, &mut value);
        let record = Record { partition: "manifest".into(), key: format!("{index:03}"), value: value.into() };
        self.records.push(record.clone());
        let (_, response) = self.call_leader(ShardRequest::Records(RecordRequest::OpenImport { nonce: 0 })).await;
        let Response::Records(RecordResponse::ImportOpened { import_id }) = response else { panic!("{response:?}") };
        self.call_leader(ShardRequest::Records(RecordRequest::Import {
            import_id,
            batch_index: 0,
            known_index: 0,
            records: vec![record],
        }))
        .await
        .0
    }

    async fn assert_records_are_stored(&self) {
        for expected in &self.records {
            let (partition, key_prefix) = (Some(expected.partition.clone()), expected.key.clone());
            let query = RecordQuery { partition, key_prefix, ..RecordQuery::default() };
            let (_, response) = self.call_leader(ShardRequest::Records(RecordRequest::ReadRecords(query))).await;
            assert!(
                matches!(response, Response::Records(RecordResponse::Records { records, .. }) if records == [expected.clone()]),
                "{}",
                expected.key
            );
        }
    }
}

#[tokio::test]
async fn records_survive_failover_and_a_full_restart_over_tls() {
    let mut cluster = Cluster::start(true).await;
    cluster.wait_until_caught_up().await;
    let leader = cluster.import_record().await;
    let status = cluster.wait_for_status(leader, |_| true).await;
    assert!(status.counters["network_bytes_sent"] > 0 && status.counters["cpu_microseconds"] > 0, "{status:?}");

    cluster.stop_node(leader);
    for _ in 0..10 {
        cluster.import_record().await;
    }
    NODES.into_iter().filter(|node| *node != leader).for_each(|node| cluster.stop_node(node));
    NODES.into_iter().for_each(|node| cluster.start_node(node));
    cluster.assert_records_are_stored().await;
}

#[tokio::test]
async fn checkpoints_free_the_log_if_their_interval_is_less_than_the_default_segment() {
    let mut cluster = Cluster::start(false).await;
    cluster.wait_until_caught_up().await;
    // 12 MB, which is 11 times `checkpoint_log_bytes`.
    for _ in 0..40 {
        cluster.import_record().await;
    }
    for node in NODES {
        let path = cluster.build_path(node, &format!("wal/{:020}.v4.log", 0));
        retry(async || if path.exists() { Err(format!("{} still exists", path.display())) } else { Ok(()) }).await;
    }
    cluster.assert_records_are_stored().await;
}

#[tokio::test]
async fn a_node_with_a_damaged_store_keeps_the_files_and_rebuilds() {
    let mut cluster = Cluster::start(false).await;
    for _ in 0..10 {
        cluster.import_record().await;
    }
    for node in NODES {
        cluster.wait_for_status(node, |status| status.counters["checkpoint_bytes_written"] > 0).await;
    }
    // In the end, no original copy of the records is left.
    for node in NODES {
        cluster.stop_node(node);
        let mut content = fs::read(cluster.build_path(node, "store/data.mdb")).unwrap();
        // Only keys: a damaged page header can crash the process, which all these nodes share.
        for offset in 0..content.len() {
            content[offset] ^= u8::from(content[offset..].starts_with(b"manifest"));
        }
        fs::write(cluster.build_path(node, "store/data.mdb"), &content).unwrap();
        cluster.start_node(node);
        cluster.wait_until_caught_up().await;
        assert!(fs::read(cluster.build_path(node, "damaged-1/store/data.mdb")).unwrap().starts_with(&content));
    }
    cluster.assert_records_are_stored().await;
}

#[tokio::test]
async fn a_leader_that_is_cut_off_is_replaced() {
    let mut cluster = Cluster::start(false).await;
    cluster.wait_until_caught_up().await;
    let leader = cluster.import_record().await;
    // Messages to peers that did not listen yet are dropped too.
    let old_drop_count = cluster.wait_for_status(leader, |_| true).await.counters["messages_dropped"];
    fs::write(cluster.build_path(leader, "blocked"), "1 2 3").unwrap();
    cluster.wait_for_status(leader, |status| status.counters["messages_dropped"] > old_drop_count + 10).await;
    assert_ne!(cluster.import_record().await, leader);
    fs::remove_file(cluster.build_path(leader, "blocked")).unwrap();
    cluster.wait_until_caught_up().await;
    cluster.assert_records_are_stored().await;
}

#[tokio::test]
async fn gateways_reach_a_peer_that_accepts_no_connection() {
    let mut cluster = Cluster::start(true).await;
    cluster.wait_until_caught_up().await;
    // This node leads no shard, so it has no transfer message of its own to send.
    let is_preferred =
        |node| [ShardId::METADATA, SHARD].iter().any(|&shard| cluster.map.get_replicas(shard)[0] == node);
    let peer = NODES.into_iter().find(|&node| !is_preferred(node)).unwrap();
    cluster.stop_node(peer);
    let options =
        NodeOptions { listen_address: find_private_addresses(1).unwrap().pop(), ..cluster.build_options(peer) };
    cluster.nodes[peer.0 as usize - 1] = Some(NodeHandle::start(options));
    for gateway in NODES.into_iter().filter(|&node| node != peer) {
        let request =
            Request::Forward(peer, SHARD, ShardRequest::Jobs(JobRequest::GetJobProgress { job: JobNumber(1) }));
        retry(async || match cluster.call_node(gateway, request.clone()).await? {
            Response::Error(error @ RequestError::Unreachable(_)) => Err(error.to_string()),
            _ => Ok(()),
        })
        .await;
    }
}

#[tokio::test]
async fn a_leader_whose_thread_is_blocked_stays_leader() {
    static BLOCK_COUNT: AtomicUsize = AtomicUsize::new(0);
    let mut cluster = Cluster::start(false).await;
    cluster.wait_until_caught_up().await;
    let leader = cluster.map.get_replicas(SHARD)[0];
    let mut options = cluster.build_options(leader);
    // The core's thread of an idle node calls this.
    options.release_free_memory = Some(|| {
        std::thread::sleep(Duration::from_millis(800));
        BLOCK_COUNT.fetch_add(1, Relaxed);
    });
    cluster.stop_node(leader);
    cluster.nodes[leader.0 as usize - 1] = Some(NodeHandle::start(options));
    let get_replica = |status: &NodeStatus| status.replicas.iter().find(|replica| replica.shard == SHARD).cloned();
    let is_leader =
        |status: &NodeStatus| get_replica(status).is_some_and(|replica| replica.role == ReplicaRole::Leader);
    let epoch = get_replica(&cluster.wait_for_status(leader, is_leader).await).unwrap().epoch;
    let final_count = BLOCK_COUNT.load(Relaxed) + 3;
    while BLOCK_COUNT.load(Relaxed) < final_count {
        sleep(Duration::from_millis(100)).await;
    }
    assert_eq!(get_replica(&cluster.wait_for_status(leader, is_leader).await).unwrap().epoch, epoch);
}

#[tokio::test]
async fn malformed_input_closes_only_its_connection() {
    let mut cluster = Cluster::start(false).await;
    cluster.wait_until_caught_up().await;
    let mut random = StdRng::seed_from_u64(1);
    let peer = PeerHello { cluster_id: cluster.map.cluster_id, source: NodeId(2), destination: NodeId(1), lane: 0 };
    for role in [Role::Client, Role::Peer(peer), Role::Peer(PeerHello { lane: 9, ..peer })] {
        let (mut reader, mut writer) = connect(cluster.get_address(NodeId(1)), role, None).await.unwrap();
        let _ = writer.send(&[u64::MAX; 4]).await;
        assert!(reader.read::<()>().await.is_err_and(|error| !error.is_protocol_violation()));
    }
    for _ in 0..100 {
        let mut socket = TcpStream::connect(cluster.get_address(NodeId(1))).await.unwrap();
        socket.write_all(&random.random::<[u8; 32]>()).await.unwrap();
    }
    cluster.import_record().await;
    cluster.stop_node(NodeId(1));
}

#[tokio::test]
async fn a_client_that_does_not_read_gets_busy_and_delays_no_other() {
    const CALL_COUNT: CallId = 1000;
    let mut cluster = Cluster::start(false).await;
    cluster.wait_until_caught_up().await;
    let leader = cluster.import_record().await;
    let (mut reader, mut writer) = connect(cluster.get_address(leader), Role::Client, None).await.unwrap();
    for id in 0..CALL_COUNT {
        writer
            .push(&(
                id,
                Request::Shard(SHARD, ShardRequest::Records(RecordRequest::ReadRecords(RecordQuery::default()))),
            ))
            .unwrap();
    }
    writer.flush().await.unwrap();
    cluster.assert_records_are_stored().await;
    let mut page_count = 0;
    for _ in 0..CALL_COUNT {
        let (_, response): (CallId, _) = reader.read().await.unwrap();
        page_count += u64::from(matches!(response, Response::Records(RecordResponse::Records { .. })));
    }
    assert!(page_count < CALL_COUNT, "the node queued {page_count} pages of 300 KB");
}

#[tokio::test]
async fn clients_that_fill_the_response_quota_block_no_page_of_another() {
    let mut cluster = Cluster::start(false).await;
    cluster.wait_until_caught_up().await;
    let leader = cluster.import_record().await;
    let request = Request::Shard(SHARD, ShardRequest::Records(RecordRequest::ReadRecords(RecordQuery::default())));
    let mut stalled_connections = Vec::new();
    for _ in 0..4 {
        let (reader, mut writer) = connect(cluster.get_address(leader), Role::Client, None).await.unwrap();
        for id in 0..200 as CallId {
            writer.push(&(id, &request)).unwrap();
        }
        writer.flush().await.unwrap();
        stalled_connections.push((reader, writer));
        for _ in 0..10 {
            // Other errors, such as those of an election, are independent of the quota.
            if let Response::Error(error) = cluster.call_node(leader, request.clone()).await.unwrap() {
                assert!(!error.to_string().contains("unread responses"), "{error}");
            }
        }
    }
    cluster.assert_records_are_stored().await;
}

#[tokio::test]
async fn a_batch_of_launches_whose_log_entry_might_exceed_a_frame_is_refused() {
    let cluster = Cluster::start(false).await;
    let definition = JobDefinition {
        module: Default::default(),
        budget: Default::default(),
        placement: Default::default(),
        max_attempts: None,
        combiner: None,
    };
    let launches = vec![Launch::new("a".into(), &[]); 600_000];
    let request = Request::Shard(
        SHARD,
        ShardRequest::Jobs(JobRequest::Launch {
            job: JobNumber(1),
            definition: Some(definition),
            launches,
            run_id: None,
            planned_count: 0,
            confirmed_continuity_id: None,
        }),
    );
    let message = retry(async || {
        let (leader, _) =
            cluster.call_leader(ShardRequest::Jobs(JobRequest::GetJobProgress { job: JobNumber(1) })).await;
        match cluster.call_node(leader, request.clone()).await? {
            Response::Error(RequestError::Invalid(message)) => Ok(message),
            response => Err(format!("{response:?}")),
        }
    });
    assert!(message.await.starts_with("the launch batch has"));
}

async fn assert_http_is_served(mut stream: impl AsyncRead + AsyncWrite + Unpin) {
    stream.write_all(b"GET / HTTP/1.1\r\nHost: localhost\r\nConnection: close\r\n\r\n").await.unwrap();
    let mut response = String::new();
    stream.read_to_string(&mut response).await.unwrap();
    assert!(response.starts_with("HTTP/1.1 200") && response.ends_with("served"), "{response}");
}

#[tokio::test]
async fn the_port_serves_http() {
    let cluster = Cluster::start(false).await;
    cluster.wait_for_status(NodeId(1), |_| true).await;
    assert_http_is_served(TcpStream::connect(cluster.get_address(NodeId(1))).await.unwrap()).await;
}

#[tokio::test]
async fn a_secured_port_serves_https() {
    use tokio_rustls::rustls::pki_types::{CertificateDer, pem::PemObject};
    use tokio_rustls::rustls::{ClientConfig, RootCertStore};

    let cluster = Cluster::start(true).await;
    cluster.wait_for_status(NodeId(1), |_| true).await;
    let mut roots = RootCertStore::empty();
    roots.add(CertificateDer::from_pem_file(cluster.directory.path().join("ca.pem")).unwrap()).unwrap();
    #[allow(deprecated, reason = "the only provider that is built is ring")]
    let config = ClientConfig::builder().with_root_certificates(roots).with_no_client_auth();
    let connector = tokio_rustls::TlsConnector::from(std::sync::Arc::new(config));
    let socket = TcpStream::connect(cluster.get_address(NodeId(1))).await.unwrap();
    assert_http_is_served(connector.connect("localhost".try_into().unwrap(), socket).await.unwrap()).await;
}

#[tokio::test]
async fn unsafe_or_conflicting_starts_are_refused() {
    let cluster = Cluster::start(false).await;
    cluster.wait_for_status(NodeId(1), |_| true).await;
    let options = cluster.build_options(NodeId(1));
    let start = |options| NodeHandle::start(options).stop().unwrap_err();
    assert!(matches!(start(options.clone()), NodeError::DataDirectory(_)));
    let public = NodeOptions { listen_address: Some("0.0.0.0:0".into()), ..options.clone() };
    assert!(matches!(start(public), NodeError::CredentialsRequired(_)));
    let same_port = NodeOptions { data_directory: cluster.directory.path().join("other"), ..options };
    assert!(matches!(start(same_port), NodeError::Listen { .. }));
}

/// The other members only accept connections.
#[tokio::test]
async fn idle_node_connects_to_its_neighbours_on_other_hosts() {
    const TRANSFER_LANE: u8 = 1;
    let addresses = find_private_addresses(16).unwrap().into_iter();
    let members = addresses.map(|address| Member { failure_domain: String::new(), address });
    let map = ClusterMap::new(ClusterId(1), members.collect(), Some(1)).unwrap();
    let (hello_sender, mut hellos) = tokio::sync::mpsc::unbounded_channel();
    let last_node = NodeId(16);
    for (&node, member) in map.members.range(..last_node) {
        let (listener, hello_sender) = (TcpListener::bind(&member.address).await.unwrap(), hello_sender.clone());
        let identity = ServerIdentity { cluster_id: map.cluster_id, node, credentials: None };
        tokio::spawn(async move {
            while let Ok((socket, _)) = listener.accept().await {
                _ = hello_sender.send(accept(socket, &identity).await);
            }
        });
    }
    let directory = TempDir::new().unwrap();
    let mut options = NodeOptions::new(directory.path().into(), last_node, map);
    options.config.spans_hosts = true;
    let _node = NodeHandle::start(options);
    let (mut missing_nodes, mut connections) = (Vec::from([4, 8, 12, 13, 14, 15].map(NodeId)), Vec::new());
    while !missing_nodes.is_empty() {
        let accepted = timeout(Duration::from_secs(60), hellos.recv()).await;
        let accepted = accepted.unwrap_or_else(|_| panic!("no connection to the nodes {missing_nodes:?}")).unwrap();
        if let Ok(Accepted::Frames(Role::Peer(PeerHello { destination, lane: TRANSFER_LANE, .. }), ..)) = accepted {
            missing_nodes.retain(|&node| node != destination);
        }
        connections.push(accepted);
    }
}
