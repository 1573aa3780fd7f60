//! A model of one stop that writes nothing, and runs on its node's cache of another shard's partition.
//!
//! The partition has two leaders in turn, of which the first goes on as a zombie, and one atomic program. The node asks for
//! other stops too, and may restart. Every message that was sent can arrive at any time, repeatedly or never. Custody is
//! that of any transfer, and the contents of deltas are left to [`crate::delegates`].

use std::collections::BTreeSet;

use stateright::{Model, Property};

pub const READ_IS_FRESH: &str = "the stop sees every write that was committed before its hop arrived";
pub const READ_IS_COMMITTED: &str = "the stop sees only committed writes";
pub const CUTS_ARE_CONSISTENT: &str = "no cut has a stop without the stops and writes that precede it";
const STOP_RUNS: &str = "the stop runs on the cache";

/// The bounds of the search, and the rule to leave out.
#[derive(Clone, Copy, Debug)]
pub struct ReadCacheModel {
    pub write_count: usize,
    pub request_count: usize,
    /// The total number of elections and restarts, each of which happens at most once.
    pub fault_count_max: usize,
    pub defect: Option<ReadCacheDefect>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ReadCacheDefect {
    /// The response to a request from before the hop suffices.
    EarlierRequestCounts,
    /// The response to a request from between the hop and its arrival suffices.
    RequestBeforeArrivalCounts,
    EarlierProcessCounts,
    /// A late response replaces a later version.
    CacheRegresses,
    /// The leader answers at once, with its tail.
    ResponseBeforeCommit,
    /// The leader answers at once, with the entries that it knows to be committed.
    NoQuorum,
    LocksIgnored,
    RequestLacksClock,
    ResponseLacksClock,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Write {
    epoch: usize,
    clock: u8,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Request {
    has_restarted: bool,
    sequence: u8,
    clock: u8,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Contents {
    epoch: usize,
    writes: Vec<Write>,
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Response {
    request: Request,
    contents: Contents,
    clock: u8,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Leader {
    writes: Vec<Write>,
    committed_count: usize,
    clock: u8,
    committed_clock: u8,
    uncommitted_responses: BTreeSet<Response>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Node {
    has_restarted: bool,
    last_sequence: u8,
    cache: Contents,
    cache_clock: u8,
    refreshed_sequence: u8,
    /// The stop needs the response to a request with a higher sequence.
    hop_sequence: Option<u8>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Hop {
    clock: u8,
    /// The committed writes at the first arrival.
    committed_count: Option<usize>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct ReadCacheCluster {
    /// By epoch.
    leaders: [Leader; 2],
    epoch: usize,
    /// An atomic program that its home has committed still has its lock, and its write is not in the log yet.
    has_lock: bool,
    node: Node,
    hop: Option<Hop>,
    /// What the stop has read, and its cut clock.
    stop: Option<(Vec<Write>, u8)>,
    requests: BTreeSet<Request>,
    responses: BTreeSet<Response>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum ReadCacheAction {
    /// The previous stop enters its leader's tail, and will be committed.
    Hop {
        clock: u8,
    },
    Arrive,
    SendRequest,
    ReceiveRequest {
        request: Request,
        epoch: usize,
    },
    ReceiveResponse(Response),
    RunStop,
    RestartNode,
    Write,
    CommitAtomicProgram,
    ReleaseLock,
    StartCut,
    CommitTail,
    /// The new leader commits the first `kept_count` writes.
    ElectLeader {
        kept_count: usize,
    },
}

impl ReadCacheModel {
    fn has_defect(&self, defect: ReadCacheDefect) -> bool {
        self.defect == Some(defect)
    }
}

impl Model for ReadCacheModel {
    type State = ReadCacheCluster;
    type Action = ReadCacheAction;

    fn init_states(&self) -> Vec<ReadCacheCluster> {
        vec![ReadCacheCluster::default()]
    }

    fn actions(&self, cluster: &ReadCacheCluster, actions: &mut Vec<ReadCacheAction>) {
        use ReadCacheAction::*;
        let (leader, node) = (&cluster.leaders[cluster.epoch], &cluster.node);
        let sequence_min =
            if self.has_defect(ReadCacheDefect::EarlierRequestCounts) { Some(0) } else { node.hop_sequence };
        let is_refreshed = sequence_min.is_some_and(|sequence| node.refreshed_sequence > sequence);
        let may_write = leader.writes.len() < self.write_count && !cluster.has_lock;
        let may_fail = cluster.epoch + usize::from(node.has_restarted) < self.fault_count_max;
        let mut add_if = |is_enabled: bool, action| actions.extend(is_enabled.then_some(action));
        add_if(may_write, Write);
        add_if(may_write && leader.committed_count == leader.writes.len(), CommitAtomicProgram);
        add_if(cluster.has_lock, ReleaseLock);
        add_if(true, CommitTail);
        for kept_count in leader.committed_count..=leader.writes.len() {
            add_if(may_fail && cluster.epoch == 0, ElectLeader { kept_count });
        }
        if cluster.stop.is_some() {
            return;
        }
        (0..2).for_each(|clock| add_if(cluster.hop.is_none(), Hop { clock }));
        add_if(leader.clock == 0, StartCut);
        add_if(cluster.requests.len() < self.request_count, SendRequest);
        add_if(cluster.hop.is_some_and(|hop| hop.committed_count.is_none()), Arrive);
        add_if(cluster.hop.is_some_and(|hop| hop.committed_count.is_some()) && is_refreshed, RunStop);
        add_if(may_fail && !node.has_restarted, RestartNode);
        for &request in &cluster.requests {
            (0..=cluster.epoch).for_each(|epoch| add_if(true, ReceiveRequest { request, epoch }));
        }
        cluster.responses.iter().for_each(|response| add_if(true, ReceiveResponse(response.clone())));
    }

    fn next_state(&self, cluster: &ReadCacheCluster, action: ReadCacheAction) -> Option<ReadCacheCluster> {
        use ReadCacheAction::*;
        use ReadCacheDefect::*;
        let mut next = cluster.clone();
        let (leader, node) = (&mut next.leaders[cluster.epoch], &mut next.node);
        match action {
            Hop { clock } => {
                next.hop = Some(self::Hop { clock, committed_count: None });
                node.hop_sequence = Some(node.last_sequence);
            }
            Arrive => {
                next.hop.as_mut()?.committed_count = Some(leader.committed_count + usize::from(cluster.has_lock));
                if !self.has_defect(RequestBeforeArrivalCounts) {
                    node.hop_sequence = Some(node.last_sequence);
                }
            }
            SendRequest => {
                node.last_sequence += 1;
                let clock = cluster.hop.filter(|_| !self.has_defect(RequestLacksClock)).map_or(0, |hop| hop.clock);
                next.requests.insert(Request {
                    has_restarted: node.has_restarted,
                    sequence: node.last_sequence,
                    clock,
                });
            }
            ReceiveRequest { .. } if cluster.has_lock && !self.has_defect(LocksIgnored) => return None,
            ReceiveRequest { request, epoch } => {
                let leader = &mut next.leaders[epoch];
                leader.clock = leader.clock.max(request.clock);
                let count = if self.has_defect(NoQuorum) { leader.committed_count } else { leader.writes.len() };
                let contents = Contents { epoch, writes: leader.writes[..count].to_vec() };
                let response = Response { request, contents, clock: leader.clock };
                if self.has_defect(NoQuorum) || self.has_defect(ResponseBeforeCommit) {
                    next.responses.insert(response);
                } else if epoch == cluster.epoch {
                    leader.uncommitted_responses.insert(response);
                }
            }
            ReceiveResponse(Response { request, .. })
                if request.has_restarted != node.has_restarted && !self.has_defect(EarlierProcessCounts) =>
            {
                return None;
            }
            ReceiveResponse(Response { request, contents, clock }) => {
                node.refreshed_sequence = node.refreshed_sequence.max(request.sequence);
                node.cache_clock = node.cache_clock.max(clock);
                node.cache = if self.has_defect(CacheRegresses) { contents } else { contents.max(node.cache.clone()) };
            }
            RunStop => {
                let cache_clock = if self.has_defect(ResponseLacksClock) { 0 } else { node.cache_clock };
                let stop = Some((node.cache.writes.clone(), cluster.hop?.clock.max(cache_clock)));
                // The node and the messages no longer matter.
                next = ReadCacheCluster {
                    stop,
                    node: Node::default(),
                    requests: BTreeSet::new(),
                    responses: BTreeSet::new(),
                    ..next
                };
            }
            // The hop is in the replicated outbox, and arrives again.
            RestartNode => {
                *node = Node { has_restarted: true, hop_sequence: cluster.hop.map(|_| 0), ..Node::default() }
            }
            Write => leader.writes.push(self::Write { epoch: cluster.epoch, clock: leader.clock }),
            CommitAtomicProgram => next.has_lock = true,
            ReleaseLock => {
                leader.writes.push(self::Write { epoch: cluster.epoch, clock: leader.clock });
                (leader.committed_count, next.has_lock) = (leader.writes.len(), false);
            }
            StartCut => leader.clock = 1,
            CommitTail => {
                (leader.committed_count, leader.committed_clock) = (leader.writes.len(), leader.clock);
                next.responses.append(&mut leader.uncommitted_responses);
            }
            ElectLeader { kept_count } => {
                let writes = leader.writes[..kept_count].to_vec();
                let clock = writes.iter().map(|write| write.clock).fold(leader.committed_clock, u8::max);
                leader.uncommitted_responses.clear();
                next.leaders[1] =
                    Leader { writes, committed_count: kept_count, clock, committed_clock: clock, ..Leader::default() };
                next.epoch = 1;
            }
        }
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        fn check_stop(cluster: &ReadCacheCluster, is_valid: fn(Hop, &[Write], u8, &[Write]) -> bool) -> bool {
            let leader = &cluster.leaders[cluster.epoch];
            let stop = cluster.hop.zip(cluster.stop.as_ref());
            stop.is_none_or(|(hop, (read, clock))| {
                is_valid(hop, read, *clock, &leader.writes[..leader.committed_count])
            })
        }
        vec![
            Property::always(READ_IS_FRESH, |_, cluster| {
                check_stop(cluster, |hop, read, _, _| Some(read.len()) >= hop.committed_count)
            }),
            Property::always(READ_IS_COMMITTED, |_, cluster| {
                check_stop(cluster, |_, read, _, committed| committed.starts_with(read))
            }),
            Property::always(CUTS_ARE_CONSISTENT, |_, cluster| {
                check_stop(cluster, |hop, read, clock, committed| {
                    read.iter().all(|write| write.clock <= clock)
                        && committed.iter().skip(read.len()).all(|write| write.clock >= hop.clock)
                })
            }),
            Property::sometimes(STOP_RUNS, |_, cluster: &ReadCacheCluster| cluster.stop.is_some()),
        ]
    }
}
