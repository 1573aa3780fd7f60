//! Getting the cluster map from the addresses that the user gave.

use std::collections::BTreeMap;
use std::io::ErrorKind::{BrokenPipe, ConnectionReset, HostUnreachable, NetworkDown, NetworkUnreachable, TimedOut};
use std::net::SocketAddr;
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::future::try_join;
use futures_util::stream::FuturesUnordered;
use meshvm_protocol::{ClusterMap, ClusterResponse, NodeId, Request, Response, ShardId};
use meshvm_transport::TransportError;
use tokio::time::sleep;

use super::ClientOptions;
use super::channel::Channel;
use super::stopwatch::Stopwatch;
use crate::{ClientError, Result};

/// The delay between the first requests to consecutive addresses.
const SEED_STAGGER: Duration = Duration::from_millis(50);
/// The minimum time between two requests to one address.
const ROUND_DURATION_MIN: Duration = Duration::from_millis(250);
/// How long the other addresses may take to answer once most are known to belong to one cluster.
const MINORITY_TIMEOUT: Duration = Duration::from_millis(250);
const WARNING_SECONDS: u64 = 5;

/// What one node knows about its cluster.
pub(super) struct Discovery {
    pub map: ClusterMap,
    /// The shards that are not led by their first replica. With them, a client waits for no node that has failed earlier.
    pub leaders: BTreeMap<ShardId, NodeId>,
}

/// Returns the answer of whichever address answers first, unless the addresses belong to different clusters, as they do
/// when another cluster has taken the port of a stopped node. Addresses that are cut off are retried until
/// `options.request_timeout`.
pub(super) async fn discover_cluster(addresses: &[String], options: &ClientOptions) -> Result<Discovery> {
    let addresses: Vec<_> = addresses.iter().map(|address| address.trim()).collect();
    if addresses.is_empty() {
        return Err(ClientError::InvalidArgument("no cluster address was given".to_owned()));
    }
    let mut stopwatch = Stopwatch::start();
    let mut is_cut_off = false;
    let (seed, discovery) = 'discovery: loop {
        let round_start = stopwatch.read_elapsed();
        let timeout = options.connect_timeout.min(options.request_timeout.saturating_sub(round_start));
        let mut queries: FuturesUnordered<_> =
            addresses.iter().zip(0..).map(|(&address, index)| query_map(address, index, timeout, options)).collect();
        let mut causes = Vec::new();
        while let Some((address, answer)) = stopwatch.run_with_timeout(Duration::MAX, queries.next()).await.flatten() {
            match answer {
                Ok(discovery) => break 'discovery (address, discovery),
                Err(failure) => {
                    is_cut_off |= failure.is_cut_off;
                    causes.push(format!("{address}: {}", failure.cause));
                }
            }
        }
        // If every host has refused the connection from the start, the addresses are wrong or the cluster is stopped.
        let (causes, elapsed) = (causes.join("; "), stopwatch.read_elapsed());
        let next_round_start = elapsed.max(round_start + ROUND_DURATION_MIN);
        if !is_cut_off || next_round_start >= options.request_timeout {
            return Err(ClientError::Unreachable { causes });
        }
        if next_round_start.as_secs() / WARNING_SECONDS > round_start.as_secs() / WARNING_SECONDS {
            tracing::warn!("waiting for the cluster: {causes}");
        }
        stopwatch.sleep(next_round_start - elapsed).await;
    };

    check_addresses(&addresses, seed, &discovery.map, options).await?;
    Ok(discovery)
}

/// Fails if some of `addresses` do not belong to the cluster of `map`, which `seed` has sent.
async fn check_addresses(addresses: &[&str], seed: &str, map: &ClusterMap, options: &ClientOptions) -> Result<()> {
    let is_member = |address: &str| map.members.values().any(|member| member.address == address);
    let is_foreign = |address: &&str| is_member(seed) && address.parse::<SocketAddr>().is_ok();
    let refuse = |foreign_addresses: &[&str]| {
        Err(ClientError::InvalidArgument(format!(
            "the addresses belong to different clusters: the cluster at {seed} has no node at {}",
            foreign_addresses.join(" or ")
        )))
    };
    // Any of these may be another name for a member.
    let mut unconfirmed_addresses = addresses.to_vec();
    unconfirmed_addresses.retain(|&address| address != seed && !is_member(address));
    let mut queries: FuturesUnordered<_> =
        unconfirmed_addresses.iter().map(|&address| query_map(address, 0, options.connect_timeout, options)).collect();
    loop {
        let has_majority = 2 * unconfirmed_addresses.len() < addresses.len();
        let timeout = if has_majority && !unconfirmed_addresses.iter().any(is_foreign) {
            MINORITY_TIMEOUT
        } else {
            Duration::MAX
        };
        match Stopwatch::start().run_with_timeout(timeout, queries.next()).await.flatten() {
            Some((address, Ok(other))) if other.map.cluster_id != map.cluster_id => return refuse(&[address]),
            Some((address, Ok(_))) => unconfirmed_addresses.retain(|&other| other != address),
            Some((_, Err(_))) => {}
            None => break,
        }
    }
    // An address that does not answer may be a member's host name or proxy, or after a removal a former member.
    unconfirmed_addresses.retain(is_foreign);
    let has_removed_nodes = map.last_node.0 as usize > map.members.len();
    if !has_removed_nodes && 2 * unconfirmed_addresses.len() > addresses.len() {
        return refuse(&unconfirmed_addresses);
    }
    Ok(())
}

struct QueryFailure {
    cause: String,
    /// Whether the address did not answer at all.
    is_cut_off: bool,
}

async fn query_map<'a>(
    address: &'a str,
    index: u32,
    timeout: Duration,
    options: &ClientOptions,
) -> (&'a str, Result<Discovery, QueryFailure>) {
    if index > 0 {
        sleep(SEED_STAGGER * index.min(10)).await;
    }
    let channel = Channel::new(address, None, &options.credentials);
    let calls = try_join(channel.call(&Request::GetClusterMap), channel.call(&Request::GetLeaders));
    let (cause, is_cut_off) = match Stopwatch::start().run_with_timeout(timeout, calls).await {
        Some(Ok((
            Response::Cluster(ClusterResponse::ClusterMap(map)),
            Response::Cluster(ClusterResponse::Leaders(mut leaders)),
        ))) => {
            leaders.retain(|(shard, leader)| map.get_replicas(*shard).contains(leader));
            return (address, Ok(Discovery { map, leaders: leaders.into_iter().collect() }));
        }
        Some(Ok((Response::Error(error), _) | (_, Response::Error(error)))) => (error.to_string(), false),
        Some(Ok(_)) => ("the response is not a cluster map".to_owned(), false),
        Some(Err(TransportError::Io(error))) => (
            error.to_string(),
            matches!(
                error.kind(),
                TimedOut | HostUnreachable | NetworkUnreachable | NetworkDown | ConnectionReset | BrokenPipe
            ),
        ),
        // A node that lacks file descriptors closes connections.
        Some(Err(error @ TransportError::Closed)) => (error.to_string(), true),
        Some(Err(error)) => (error.to_string(), false),
        None => (format!("no response within {timeout:.1?}"), true),
    };
    (address, Err(QueryFailure { cause, is_cut_off }))
}
