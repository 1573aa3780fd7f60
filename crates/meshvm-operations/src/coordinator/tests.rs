//! A real coordinator and client with a mock of a large cluster, in virtual time.

use std::collections::BTreeMap;
use std::sync::Arc;

use meshvm_client::{ClientOptions, Environment, run_in_environment};
use meshvm_protocol::{
    ClusterId, ClusterMap, ClusterResponse, CutId, CutRequest, CutScope, CutStatus, Epoch, ImagePage, Member,
    OperationDefinition, OperationKind,
};
use meshvm_transport::{Connection, InMemoryServer, TransportError};
use serde::Deserialize;

use super::*;
use crate::context::{WorkerContext, WorkerOptions};
use crate::lease::Lease;
use crate::local_node::LocalNode;
use crate::store::EnvironmentStores;
use crate::task::{Task, TaskContext};

const NODE_COUNT: u32 = 400;
const SHARD_COUNT: u32 = 1600;
const TASK_COUNT: u32 = 100_000;
/// The mock answers all requests at this interval.
const ROUND_DURATION: Duration = Duration::from_millis(50);
/// One refuses connections, and one answers nothing.
const DEAD_NODE: NodeId = NodeId(100);
const SILENT_NODE: NodeId = NodeId(200);

#[derive(Serialize, Deserialize)]
struct Echo(u32);

impl Task for Echo {
    const NAME: &str = "echo";
    const MEMORY_BYTES: usize = 0;
    type Output = u32;

    fn get_shard(&self) -> Option<ShardId> {
        (1..=SHARD_COUNT).contains(&self.0).then_some(ShardId(self.0))
    }

    async fn run(self, _: &TaskContext) -> Result<u32> {
        Ok(self.0)
    }
}

struct MockCluster {
    map: ClusterMap,
    operation: Operation,
    connections: RefCell<Vec<(NodeId, InMemoryServer)>>,
    /// By step and index.
    outputs: RefCell<BTreeMap<String, BTreeMap<u32, TaskOutput>>>,
    open_cuts: RefCell<Vec<(ShardId, CutId)>>,
    /// No cut becomes readable while this is set.
    has_undelivered_decisions: Cell<bool>,
    draw_count: Cell<u64>,
    metadata_request_count: Cell<u32>,
    /// The node and the number of each task that has run.
    runs: RefCell<Vec<(NodeId, u32)>>,
}

impl Environment for MockCluster {
    fn connect(&self, address: &str) -> Result<Connection, TransportError> {
        let node = self.map.find_node(address).filter(|&node| node != DEAD_NODE).ok_or(TransportError::Closed)?;
        let (connection, server) = Connection::open_in_memory();
        self.connections.borrow_mut().push((node, server));
        Ok(connection)
    }

    fn draw_random(&self) -> u64 {
        self.draw_count.update(|count| count + 1);
        u64::MAX / 3 + self.draw_count.get()
    }

    fn get_unix_time(&self) -> Duration {
        Duration::ZERO
    }
}

impl MockCluster {
    fn new() -> Self {
        let members =
            (1..=NODE_COUNT).map(|id| Member { address: format!("127.0.0.1:{id}"), failure_domain: String::new() });
        let operation = Operation {
            id: "a".to_owned(),
            number: 1,
            nonce: 1,
            definition: OperationDefinition { kind: OperationKind::Export, url: None, plan: String::new() },
            location: None,
            state: OperationState::Running,
            is_committed: false,
            start_epoch: Epoch(1),
            task_generation: 0,
            first_kept_generation: 0,
            refusal: None,
            progress: Default::default(),
            started_at_ms: 0,
            ended_at_ms: None,
        };
        let mut map = ClusterMap::new(ClusterId(1), members.collect(), Some(SHARD_COUNT)).unwrap();
        map.activated_version = meshvm_protocol::INSTALLED_CLUSTER_VERSION;
        let (connections, outputs, open_cuts, has_undelivered_decisions, draw_count, metadata_request_count, runs) =
            Default::default();
        Self {
            map,
            operation,
            connections,
            outputs,
            open_cuts,
            has_undelivered_decisions,
            draw_count,
            metadata_request_count,
            runs,
        }
    }

    fn get_leader(&self, shard: ShardId) -> NodeId {
        *self.map.get_replicas(shard).iter().find(|node| ![DEAD_NODE, SILENT_NODE].contains(node)).unwrap()
    }

    fn answer_cut_request(&self, shard: ShardId, id: CutId, request: CutRequest) -> CutStatus {
        let cuts = &mut *self.open_cuts.borrow_mut();
        match request {
            CutRequest::Open(..) if !cuts.contains(&(shard, id)) => cuts.push((shard, id)),
            CutRequest::Close => cuts.retain(|&cut| cut != (shard, id)),
            CutRequest::CloseSeries => cuts.retain(|cut| (cut.0, cut.1.get_series()) != (shard, id.get_series())),
            _ => {}
        }
        let has_delivered_decisions = !self.has_undelivered_decisions.get();
        CutStatus { is_open: cuts.contains(&(shard, id)), has_delivered_decisions, ..CutStatus::default() }
    }

    fn answer_request(&self, node: NodeId, request: Request) -> Response {
        Response::Operations(match request {
            Request::GetClusterMap => return Response::Cluster(ClusterResponse::ClusterMap(self.map.clone())),
            Request::GetLeaders => return Response::Cluster(ClusterResponse::Leaders(Vec::new())),
            Request::Task(TaskRequest::Start { id, input, .. }) => {
                self.runs.borrow_mut().push((node, id.index));
                OperationResponse::TaskStatus(TaskStatus::Ended(Ok(TaskOutput {
                    counts: Default::default(),
                    value: input,
                })))
            }
            Request::Shard(shard, ShardRequest::Operations(OperationRequest::LocateLeader)) => {
                OperationResponse::Leader(self.get_leader(shard))
            }
            Request::Shard(shard, ShardRequest::Operations(OperationRequest::Cut(id, request))) => {
                OperationResponse::CutStatus(self.answer_cut_request(shard, id, request))
            }
            Request::Shard(_, ShardRequest::Operations(OperationRequest::ReadImages(..))) => {
                OperationResponse::ImagePage(ImagePage { applied_index: 1, images: Vec::new(), has_more: false })
            }
            Request::Shard(_, ShardRequest::Operations(OperationRequest::Coordinate(_, request))) => {
                self.metadata_request_count.update(|count| count + 1);
                let outputs = &mut *self.outputs.borrow_mut();
                match request {
                    CoordinatorRequest::ReadOutputs { step, first_index } => OperationResponse::StepOutputs(
                        outputs
                            .entry(step)
                            .or_default()
                            .range(first_index..)
                            .take(4096)
                            .map(|(index, output)| (*index, output.clone()))
                            .collect(),
                    ),
                    CoordinatorRequest::RecordOutputs { step, outputs: batch, .. } => {
                        outputs.entry(step).or_default().extend(batch);
                        self.operation.clone().into()
                    }
                    request => panic!("{request:?}"),
                }
            }
            _ => return Response::Done,
        })
    }

    async fn serve_requests(&self) {
        loop {
            sleep(ROUND_DURATION).await;
            for (node, server) in self.connections.borrow_mut().iter_mut().filter(|(node, _)| *node != SILENT_NODE) {
                while let Some((id, request)) = server.take_request() {
                    server.send_response(id, self.answer_request(*node, request));
                }
            }
        }
    }

    async fn create_coordinator(&self) -> Coordinator {
        let (node, stores) = (NodeId(1), Arc::new(EnvironmentStores::read()));
        let options = WorkerOptions::new(
            node,
            self.map.members[&node].address.clone(),
            ClientOptions::default(),
            0,
            stores,
            crate::ScratchDirectory::create_unlimited(),
        );
        let worker = WorkerContext::new(options, LocalNode { id: node, send_call: Rc::new(drop) });
        let (client, id) =
            (worker.get_client().await.unwrap(), CoordinatorId { operation_id: "a".to_owned(), epoch: Epoch(1) });
        let context = worker.open_operation(self.operation.clone(), client.clone(), Lease::new(Default::default()));
        Coordinator::new(context, Rc::new(CoordinatorSession::new(id, client)))
    }

    async fn run_coordinator(&self) -> Vec<u32> {
        self.create_coordinator().await.run_tasks("step", (0..TASK_COUNT).map(Echo).collect()).await.unwrap()
    }

    fn serve_during<T>(self: &Rc<Self>, coordinators: impl Future<Output = T>) -> T {
        let main = async {
            tokio::select! {
                biased;
                output = coordinators => output,
                () = self.serve_requests() => unreachable!("the mock does not stop"),
            }
        };
        let runtime = tokio::runtime::Builder::new_current_thread().enable_time().start_paused(true).build().unwrap();
        run_in_environment(self.clone(), || runtime.block_on(main))
    }
}

#[test]
fn failed_nodes_get_no_task_and_delay_no_step_by_a_request_timeout() {
    let cluster = Rc::new(MockCluster::new());
    cluster.serve_during(async {
        let (coordinator, start_time) = (cluster.create_coordinator().await, Instant::now());
        for name in ["first", "second", "third"] {
            coordinator.run_tasks(name, (0..2 * NODE_COUNT).map(|_| Echo(0)).collect()).await.unwrap();
        }
        assert!(start_time.elapsed() < TASK_REQUEST_TIMEOUT, "{:?} of virtual time", start_time.elapsed());
        assert_eq!(*coordinator.session.unsettled_nodes.borrow(), []);
    });
}

#[test]
fn large_step_survives_failed_nodes_and_its_coordinator_with_few_metadata_requests() {
    let cluster = Rc::new(MockCluster::new());
    let coordinators = async {
        // The first one fails when about half of the tasks have run.
        tokio::time::timeout(ROUND_DURATION * TASK_COUNT / NODE_COUNT / 4, cluster.run_coordinator())
            .await
            .unwrap_err();
        assert!(cluster.outputs.borrow()["step"].len() > TASK_COUNT as usize / 4);
        cluster.run_coordinator().await
    };
    assert!(cluster.serve_during(coordinators).into_iter().eq(0..TASK_COUNT));
    assert_eq!(cluster.outputs.borrow()["step"].len(), TASK_COUNT as usize);

    let (runs, request_count) = (cluster.runs.borrow(), cluster.metadata_request_count.get());
    println!("{} runs, {request_count} requests to the metadata shard", runs.len());
    assert!(request_count < 100 && runs.len() < TASK_COUNT as usize * 11 / 10);
    assert!(
        runs.iter().all(|&(node, index)| Echo(index).get_shard().is_none_or(|shard| cluster.get_leader(shard) == node))
    );
    assert_eq!(BTreeSet::from_iter(runs.iter().map(|run| run.0)).len(), NODE_COUNT as usize - 2);
}

#[test]
fn successor_closes_the_cuts_of_coordinators_that_failed_while_opening_them() {
    for is_cancelled in [false, true] {
        let cluster = Rc::new(MockCluster::new());
        let read_cut = async || {
            let count_open_cuts = async |_: &Coordinator, _: &StoredCut| Ok(cluster.open_cuts.borrow().len());
            cluster.create_coordinator().await.run_with_cut(CutScope::Records, count_open_cuts).await.unwrap()
        };
        cluster.serve_during(async {
            cluster.has_undelivered_decisions.set(true);
            for _ in 0..2 {
                // A killed process runs no destructor, which would close the cut.
                let mut opening = std::mem::ManuallyDrop::new(Box::pin(read_cut()));
                tokio::time::timeout(Duration::from_secs(20), opening.as_mut()).await.unwrap_err();
                assert_eq!(cluster.open_cuts.borrow().len(), SHARD_COUNT as usize);
            }
            cluster.has_undelivered_decisions.set(false);
            if is_cancelled {
                cluster.create_coordinator().await.close_stored_cut().await.unwrap();
            } else {
                assert_eq!(read_cut().await, SHARD_COUNT as usize);
            }
            assert_eq!(*cluster.open_cuts.borrow(), [], "is_cancelled is {is_cancelled}");
        });
    }
}
