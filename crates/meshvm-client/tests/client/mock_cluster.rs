//! Three loopback servers over one in-memory state. A program's result is its input.

use std::collections::{BTreeMap, HashMap, VecDeque};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use meshvm_client::{Client, ClientOptions, FileOptions, ImportProgress, Source, write_record_line};
use meshvm_protocol::{
    CatalogRequest, CatalogResponse, ClusterId, ClusterMap, ClusterResponse, Epoch, INPUT_BYTES_MAX, JobNumber,
    JobProgress, JobRecord, JobRequest, JobResponse, Member, NodeId, NodeStatus, Outcome, ProgramResult, Record,
    RecordRequest, RecordResponse, ReplicaRole, ReplicaStatus, Request, RequestError, Response, ShardId, ShardRequest,
    Status, Submission, SubmissionKey, SubmissionRequest, unpack,
};
use meshvm_transport::{Accepted, CallId, ServerIdentity, TransportError, accept};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::mpsc;

#[derive(Default)]
pub(crate) struct State {
    /// The leader of every shard.
    pub(crate) leader: Option<NodeId>,
    pub(crate) epoch: u64,
    /// This node reads requests and answers none.
    pub(crate) paused_node: Option<NodeId>,
    /// New connections to `paused_node` and `node_cut_off_from_client` get no handshake, as after SIGSTOP.
    pub(crate) pauses_handshakes: bool,
    /// The same, but it answers the requests that other nodes forward.
    pub(crate) node_cut_off_from_client: Option<NodeId>,
    /// No node answers. A connection that has lost a request stays silent afterwards, as in TCP's retransmission backoff.
    pub(crate) is_partitioned: bool,
    /// The connections of this many further launches stay silent from then on.
    pub(crate) silenced_launch_count: usize,
    /// This many further launches close their connection.
    pub(crate) closing_launch_count: usize,
    /// The node that has last forwarded a request.
    pub(crate) forwarding_node: Option<NodeId>,
    /// Delays every response. New connections then time out.
    pub(crate) congestion_delay: Duration,
    /// Connections that begin while it is set send the bytes of the next response one by one, over this time.
    pub(crate) response_transfer_time: Option<Duration>,
    /// Each launch occupies its connection for this time, as on a slow link.
    pub(crate) launch_transfer_time: Duration,
    /// No node answers `GetReplicaStatuses`.
    pub(crate) drops_probes: bool,
    pub(crate) node_status_request_count: usize,
    pub(crate) dropped_launch_count: usize,
    /// The nodes answer with this map.
    pub(crate) later_map: Option<ClusterMap>,
    pub(crate) forwarded_request_count: usize,
    /// This node claims to lead in epoch 0.
    pub(crate) stale_leader: Option<NodeId>,
    /// New connections reach the nodes of this cluster, as if it had taken the addresses.
    pub(crate) replacement_cluster_id: Option<ClusterId>,
    /// Delays the responses to launches and imports.
    pub(crate) commit_delay: Duration,
    /// This many further shard requests get `Busy`.
    pub(crate) busy_count: u32,
    /// Replaces that response. Its argument is `busy_count`.
    pub(crate) create_busy_error: Option<fn(u32) -> RequestError>,
    /// The launches that arrived at any node, with repeats.
    pub(crate) received_launch_count: usize,
    pub(crate) received_definition_count: usize,
    /// Once this is set, a home answers its first read with an empty page of a marked shard, and then purges the job.
    pub(crate) purged_shards: Option<Vec<ShardId>>,
    /// The responses to the next requests for the first batch of an import.
    pub(crate) first_batch_responses: VecDeque<Response>,
    /// The `batch_index` and `known_index` of each request for a batch, and whether it had records.
    pub(crate) batch_requests: Vec<(u64, u64, bool)>,
    pub(crate) jobs: Vec<JobRecord>,
    records: BTreeMap<(String, String), Record>,
    next_batch_indexes: HashMap<(u128, ShardId), u64>,
    submissions: HashMap<(JobNumber, SubmissionKey), Submission>,
    new_counts: HashMap<(u64, ShardId), u64>,
    input_hashes: HashMap<(JobNumber, String), [u8; 16]>,
    results: HashMap<(JobNumber, ShardId), Vec<ProgramResult>>,
}

#[derive(Clone)]
pub(crate) struct MockCluster {
    pub(crate) map: ClusterMap,
    state: Arc<Mutex<State>>,
}

impl MockCluster {
    pub(crate) async fn start() -> Self {
        let mut listeners = Vec::new();
        for _ in 0..3 {
            listeners.push(TcpListener::bind("127.0.0.1:0").await.unwrap());
        }
        let cluster_id = ClusterId(listeners[0].local_addr().unwrap().port().into());
        let addresses = listeners.iter().map(|listener| listener.local_addr().unwrap().to_string());
        let members = addresses.map(|address| Member { address, failure_domain: String::new() }).collect();
        let state = Arc::new(Mutex::new(State { leader: Some(NodeId(1)), epoch: 1, ..State::default() }));
        let cluster = Self { map: ClusterMap::new(cluster_id, members, Some(5)).unwrap(), state };
        for (listener, node) in listeners.into_iter().zip((1..).map(NodeId)) {
            let cluster = cluster.clone();
            tokio::spawn(async move {
                while let Ok((socket, _)) = listener.accept().await {
                    tokio::spawn(cluster.clone().serve_connection(socket, node));
                }
            });
        }
        cluster
    }

    pub(crate) fn lock_state(&self) -> MutexGuard<'_, State> {
        self.state.lock().unwrap()
    }

    pub(crate) fn get_addresses(&self) -> Vec<String> {
        self.map.members.values().map(|member| member.address.clone()).collect()
    }

    pub(crate) async fn connect(&self) -> Client {
        Client::connect(&self.get_addresses(), ClientOptions::default()).await.unwrap()
    }

    /// Returns a socket whose bytes pass to and from `socket`. See `response_transfer_time`.
    async fn insert_relay(self, socket: TcpStream) -> std::io::Result<TcpStream> {
        let listener = TcpListener::bind("127.0.0.1:0").await?;
        let (mut responses, mut node_writer) = TcpStream::connect(listener.local_addr()?).await?.into_split();
        let (mut requests, mut client_writer) = socket.into_split();
        tokio::spawn(async move { tokio::io::copy(&mut requests, &mut node_writer).await });
        tokio::spawn(async move {
            let mut bytes = Vec::new();
            while responses.read_buf(&mut bytes).await? > 0 {
                let transfer_time = self.lock_state().response_transfer_time.replace(Duration::ZERO);
                let delay = transfer_time.unwrap_or_default() / bytes.len() as u32;
                for part in std::mem::take(&mut bytes).chunks(if delay.is_zero() { usize::MAX } else { 1 }) {
                    tokio::time::sleep(delay).await;
                    client_writer.write_all(part).await?;
                }
            }
            std::io::Result::Ok(())
        });
        Ok(listener.accept().await?.0)
    }

    async fn serve_connection(self, mut socket: TcpStream, node: NodeId) -> Result<(), TransportError> {
        if self.lock_state().response_transfer_time.is_some() {
            socket = self.clone().insert_relay(socket).await?;
        }
        let is_blocked = |state: &State| {
            state.is_partitioned
                || !state.congestion_delay.is_zero()
                || (state.pauses_handshakes
                    && [state.paused_node, state.node_cut_off_from_client].contains(&Some(node)))
        };
        while is_blocked(&self.lock_state()) {
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
        let cluster_id = self.lock_state().replacement_cluster_id.unwrap_or(self.map.cluster_id);
        let identity = ServerIdentity { cluster_id, node, credentials: None };
        let Accepted::Frames(_, mut reader, mut writer, _) = accept(socket, &identity).await? else { return Ok(()) };
        let (sender, mut responses) = mpsc::unbounded_channel();
        let mut is_silent = false;
        loop {
            let (id, request) = tokio::select! {
                Some(response) = responses.recv() => {
                    writer.send::<(CallId, Response)>(&response).await?;
                    continue;
                }
                call = reader.read::<(CallId, Request)>() => call?,
            };
            let is_launch = matches!(&request, Request::Shard(_, request) if matches!(request.strip_fence(), ShardRequest::Jobs(JobRequest::Launch { .. })));
            let transfer_time = self.lock_state().launch_transfer_time;
            if is_launch && !transfer_time.is_zero() {
                tokio::time::sleep(transfer_time).await;
            }
            let mut state = self.lock_state();
            if is_launch && state.closing_launch_count > 0 {
                state.closing_launch_count -= 1;
                return Ok(());
            }
            let is_silenced = is_launch && state.silenced_launch_count > 0;
            state.silenced_launch_count -= usize::from(is_silenced);
            is_silent |= state.is_partitioned || is_silenced;
            if is_silent || state.node_cut_off_from_client == Some(node) {
                state.dropped_launch_count += usize::from(is_launch);
            } else if let Some((delay, response)) = state.answer_request(&self.map, node, request) {
                let (sender, delay) = (sender.clone(), delay + state.congestion_delay);
                tokio::spawn(async move {
                    tokio::time::sleep(delay).await;
                    sender.send((id, response)).ok();
                });
            }
        }
    }
}

impl State {
    fn answer_request(&mut self, map: &ClusterMap, node: NodeId, request: Request) -> Option<(Duration, Response)> {
        if let Request::Shard(shard, ShardRequest::Fenced(fenced)) = request {
            return self.answer_request(map, node, Request::Shard(shard, fenced.request));
        }
        if let Request::Shard(shard, ShardRequest::InFounding(_, request)) = request {
            return self.answer_request(map, node, Request::Shard(shard, *request));
        }
        let mut delay = Duration::ZERO;
        if let Request::Shard(_, ShardRequest::Jobs(JobRequest::Launch { launches, definition, .. })) = &request {
            self.received_definition_count += usize::from(definition.is_some() && self.leader == Some(node));
            self.received_launch_count += launches.len();
        }
        let response = match request {
            _ if self.paused_node == Some(node) => return None,
            Request::GetClusterMap => {
                Response::Cluster(ClusterResponse::ClusterMap(self.later_map.as_ref().unwrap_or(map).clone()))
            }
            Request::GetLeaders => Response::Cluster(ClusterResponse::Leaders(Vec::new())),
            Request::Checkpoint | Request::CompactStore | Request::Ping => Response::Done,
            Request::Forward(destination, shard, request) => {
                self.forwarded_request_count += 1;
                self.forwarding_node = Some(node);
                let failure = (Duration::from_millis(100), Response::Error(RequestError::Unreachable(destination)));
                return self.answer_request(map, destination, Request::Shard(shard, request)).or(Some(failure));
            }
            Request::GetInitialization
            | Request::Initialize { .. }
            | Request::GetRecoveryState
            | Request::OverrideShard(_)
            | Request::Task(_)
            | Request::PrepareVersion(_)
            | Request::AcceptDisks(_) => unreachable!("the client sent {request:?}"),
            Request::GetNodeStatus => {
                self.node_status_request_count += 1;
                Response::Cluster(ClusterResponse::NodeStatus(self.get_status(map, node)))
            }
            Request::GetReplicaStatuses if self.drops_probes => return None,
            Request::GetReplicaStatuses => {
                Response::Cluster(ClusterResponse::ReplicaStatuses(self.get_status(map, node).replicas))
            }
            Request::Shard(shard, _) if self.leader != Some(node) => {
                Response::Error(RequestError::NotLeader { shard, leader: self.leader })
            }
            Request::Shard(..) if self.busy_count > 0 => {
                self.busy_count -= 1;
                self.create_busy_error
                    .map_or_else(create_busy_response, |create| Response::Error(create(self.busy_count)))
            }
            Request::Shard(shard, request) => {
                if matches!(
                    request,
                    ShardRequest::Jobs(JobRequest::Launch { .. })
                        | ShardRequest::Records(RecordRequest::Import { .. })
                        | ShardRequest::Records(RecordRequest::ConfirmBatch { .. })
                ) {
                    delay = self.commit_delay;
                }
                self.apply_request(map, shard, request)
            }
        };
        Some((delay, response))
    }

    fn get_status(&self, map: &ClusterMap, node: NodeId) -> NodeStatus {
        let is_stale = self.stale_leader == Some(node);
        let describe_replica = |shard| ReplicaStatus {
            shard,
            is_unconfirmed: false,
            role: if is_stale || self.leader == Some(node) { ReplicaRole::Leader } else { ReplicaRole::Follower },
            epoch: Epoch(if is_stale { 0 } else { self.epoch }),
            leader: self.leader,
            applied_index: 0,
            stop_count: 0,
            outbox_length: 0,
            incarnation: Default::default(),
            problem: None,
        };
        let replicas = map.all_shards().map(describe_replica).collect();
        NodeStatus { node, replicas, ..Default::default() }
    }

    fn apply_request(&mut self, map: &ClusterMap, shard: ShardId, request: ShardRequest) -> Response {
        if let ShardRequest::Records(RecordRequest::Import { batch_index, known_index, .. })
        | ShardRequest::Records(RecordRequest::ConfirmBatch { batch_index, known_index, .. }) = request
        {
            self.batch_requests.push((
                batch_index,
                known_index,
                matches!(request, ShardRequest::Records(RecordRequest::Import { .. })),
            ));
            if batch_index == 0
                && let Some(response) = self.first_batch_responses.pop_front()
            {
                return response;
            }
        }
        match request {
            ShardRequest::Catalog(CatalogRequest::Submission { job_name, request }) => {
                self.apply_submission_request(job_name, request)
            }
            ShardRequest::GetFoundingId => Response::FoundingId(meshvm_protocol::FoundingId(1)),
            ShardRequest::GetCatalogId => Response::CatalogId(meshvm_protocol::CatalogId(1)),
            ShardRequest::Catalog(CatalogRequest::GetJob { name }) => {
                match self.jobs.iter().find(|job| job.name == name) {
                    Some(job) => Response::Catalog(CatalogResponse::Job(job.clone().into())),
                    None => Response::Error(RequestError::JobNotFound(name)),
                }
            }
            ShardRequest::Catalog(CatalogRequest::UpdateJob { name, event }) => {
                let job = self.jobs.iter_mut().find(|job| job.name == name).unwrap();
                job.apply_event(event);
                Response::Catalog(CatalogResponse::Job(job.clone().into()))
            }
            ShardRequest::Jobs(JobRequest::GetJobDefinition { .. }) => {
                Response::Jobs(JobResponse::JobDefinition(Some(crate::runs::create_definition())))
            }
            // As if all launches came from concurrent runs, so that only `Launch` finds a conflict.
            ShardRequest::Jobs(JobRequest::ReadLaunches { .. }) => Response::Jobs(JobResponse::Launches(Vec::new())),
            ShardRequest::Jobs(JobRequest::Launch { job, launches, run_id, .. }) => {
                let mut new_count = run_id.and_then(|id| self.new_counts.get(&(id, shard)).copied()).unwrap_or(0);
                for launch in launches {
                    assert_eq!(map.locate_program(job, &launch.program_id), shard);
                    let key = (job, launch.program_id.clone());
                    match self.input_hashes.get(&key) {
                        Some(&hash) if hash == launch.input_hash => continue,
                        Some(_) => return Response::Error(RequestError::LaunchConflict(launch.program_id)),
                        None => self.input_hashes.insert(key, launch.input_hash),
                    };
                    new_count += 1;
                    let value = Some(unpack(&launch.packed_input, INPUT_BYTES_MAX).unwrap());
                    let (usage, output) = Default::default();
                    let outcome = Outcome {
                        status: Status::Completed,
                        value,
                        error: None,
                        usage,
                        output,
                        attempts: None,
                        reads: Default::default(),
                    };
                    let packed_outcome = ProgramResult::pack_outcome(&outcome);
                    let result = ProgramResult { program_id: launch.program_id, packed_outcome };
                    self.results.entry((job, shard)).or_default().push(result);
                }
                self.new_counts.extend(run_id.map(|id| ((id, shard), new_count)));
                Response::Jobs(JobResponse::Launched {
                    new_count,
                    sync_time: Duration::ZERO,
                    receipt: Default::default(),
                })
            }
            ShardRequest::Jobs(JobRequest::GetJobProgress { job }) => {
                let launched_count = self.results.get(&(job, shard)).map_or(0, Vec::len) as u64;
                Response::Jobs(JobResponse::JobProgress(JobProgress { launched_count, ..Default::default() }))
            }
            ShardRequest::Jobs(JobRequest::FindResultEnd { job, .. }) => Response::Jobs(JobResponse::ResultEnd {
                end_index: self.results[&(job, shard)].len() as u64,
                pending_serials: 0..0,
            }),
            ShardRequest::Jobs(JobRequest::ReadResults { job, .. })
                if let Some(purged_shards) = &mut self.purged_shards =>
            {
                if purged_shards.contains(&shard) {
                    return Response::Error(RequestError::JobDeleted);
                }
                purged_shards.extend(self.results.remove(&(job, shard)).map(|_| shard));
                Response::Jobs(JobResponse::Results(
                    Vec::new(),
                    Some(meshvm_protocol::PageOrigin { history: Some(1), ..Default::default() }),
                ))
            }
            ShardRequest::Jobs(JobRequest::ReadResults { job, first_index }) => {
                let results = self.results.entry((job, shard)).or_default();
                Response::Jobs(JobResponse::Results(
                    results.iter().skip(first_index as usize).take(50).cloned().collect(),
                    None,
                ))
            }
            ShardRequest::Records(RecordRequest::OpenImport { nonce }) => {
                self.next_batch_indexes.entry((nonce.into(), shard)).or_default();
                Response::Records(RecordResponse::ImportOpened { import_id: nonce.into() })
            }
            ShardRequest::Records(RecordRequest::CloseImport { import_id }) => {
                self.next_batch_indexes.remove(&(import_id, shard));
                Response::Done
            }
            ShardRequest::Records(RecordRequest::Import { import_id, batch_index, records, .. }) => {
                let Some(next_index) = self.next_batch_indexes.get_mut(&(import_id, shard)) else {
                    return Response::Error(RequestError::ImportClosed(shard));
                };
                if batch_index > *next_index {
                    return create_busy_response();
                }
                if batch_index == *next_index {
                    *next_index += 1;
                    for record in records {
                        assert_eq!(map.locate_partition(&record.partition), shard);
                        self.records.insert((record.partition.clone(), record.key.clone()), record);
                    }
                }
                Response::Records(RecordResponse::BatchImported { applied_index: 0, receipt: Default::default() })
            }
            request => Response::Error(RequestError::Invalid(format!("the mock does not serve {request:?}"))),
        }
    }

    /// Compares no run with other jobs. The tests of repeated runs use a real cluster.
    fn apply_submission_request(&mut self, name: String, request: SubmissionRequest) -> Response {
        let index = self.jobs.iter().position(|job| job.name == name).unwrap_or(self.jobs.len());
        if index == self.jobs.len() {
            self.jobs.push(JobRecord { name, number: JobNumber(index as u64), ..Default::default() });
        }
        let job = &mut self.jobs[index];
        let submission = match request {
            SubmissionRequest::Open(opening) => {
                let entry = self.submissions.entry((job.number, opening.key));
                let submission = entry.or_insert_with(|| job.add_submission(&opening));
                submission.ids = opening.first_upload.map(|upload| upload.list);
                (job.program, job.owner) = (Some(opening.program), opening.claim.map(|claim| claim.owner));
                submission
            }
            SubmissionRequest::Close { key, launched_count } => {
                let submission = self.submissions.get_mut(&(job.number, key)).unwrap();
                job.close_submission(submission, launched_count);
                submission
            }
            request => unreachable!("the client sent {request:?}"),
        };
        Response::Catalog(CatalogResponse::Submission(Box::new((job.clone(), submission.clone()))))
    }

    /// Returns the records as JSON lines, ordered by partition and key.
    pub(crate) fn format_records(&self) -> String {
        let mut lines = Vec::new();
        self.records.values().for_each(|record| write_record_line(record, &mut lines).unwrap());
        String::from_utf8(lines).unwrap()
    }
}

fn create_busy_response() -> Response {
    Response::Error(RequestError::Busy { reason: "the backlog is full".to_owned(), retry_after_ms: 1, progress: None })
}

/// Imports `content` as a file and as a stream, which must agree, and returns the stored records and the error.
pub(crate) async fn import_bytes(content: &[u8], options: &FileOptions) -> (String, Option<String>) {
    let file = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&file, content).unwrap();
    let name = file.path().display().to_string();
    let stream = Source::from_reader(&name, std::io::Cursor::new(content.to_vec()));
    let mut outcomes = Vec::new();
    for source in [Source::open(file.path()).unwrap(), stream] {
        let cluster = MockCluster::start().await;
        let outcome = cluster.connect().await.import_records(source, options, &ImportProgress::default()).await;
        assert!(cluster.lock_state().next_batch_indexes.is_empty(), "an import is still open");
        outcomes.push((cluster.lock_state().format_records(), outcome.err().map(|error| error.to_string())));
    }
    assert!(outcomes[0] == outcomes[1], "the file and the stream differ: {:?}, {:?}", outcomes[0].1, outcomes[1].1);
    outcomes.remove(0)
}
