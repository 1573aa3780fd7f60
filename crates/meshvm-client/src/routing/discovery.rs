//! Getting the cluster map from the addresses that the user gave.

use std::net::SocketAddr;
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use meshvm_protocol::{ClusterMap, Request, Response};
use tokio::time::sleep;

use super::ClientOptions;
use super::link::Link;
use crate::{ClientError, Result};

/// The delay between the first requests to consecutive addresses.
const SEED_STAGGER: Duration = Duration::from_millis(50);

/// Returns the map of whichever address answers first, unless the addresses belong to different clusters, as they do
/// when another cluster has taken the port of a stopped node.
pub(super) async fn discover_cluster(addresses: &[String], options: &ClientOptions) -> Result<ClusterMap> {
    let addresses: Vec<_> = addresses.iter().map(|address| address.trim()).collect();
    if addresses.is_empty() {
        return Err(ClientError::InvalidArgument("no cluster address was given".to_owned()));
    }
    let mut queries: FuturesUnordered<_> =
        addresses.iter().zip(0..).map(|(&address, index)| query_map(address, index, options)).collect();
    let mut causes = Vec::new();
    let (seed, map) = loop {
        match queries.next().await {
            Some((address, Ok(map))) => break (address, map),
            Some((address, Err(cause))) => causes.push(format!("{address}: {cause}")),
            None => return Err(ClientError::Unreachable { causes: causes.join("; ") }),
        }
    };

    // A host name, or any address if the seed itself is not listed, may be another name for a member.
    let is_member = |address: &str| map.members.values().any(|member| member.address == address);
    let is_foreign = |address: &&str| address.parse::<SocketAddr>().is_ok() && !is_member(address);
    let foreign_addresses: Vec<_> = addresses.iter().copied().filter(is_foreign).collect();
    if foreign_addresses.is_empty() || !is_member(seed) {
        return Ok(map);
    }
    let mut is_other_cluster = false;
    let mut alias_count = 0;
    while let Some((address, answer)) = queries.next().await {
        let is_same_cluster = answer.map(|other| other.cluster_id == map.cluster_id);
        is_other_cluster |= is_same_cluster == Ok(false);
        alias_count += usize::from(is_same_cluster == Ok(true) && is_foreign(&address));
    }
    // After a removal, an address that does not answer may be that of a former member.
    let has_removed_nodes = map.last_node.0 as usize > map.members.len();
    if is_other_cluster || (!has_removed_nodes && 2 * (foreign_addresses.len() - alias_count) > addresses.len()) {
        return Err(ClientError::InvalidArgument(format!(
            "the addresses belong to different clusters: the cluster at {seed} has no node at {}",
            foreign_addresses.join(" or ")
        )));
    }
    Ok(map)
}

async fn query_map<'a>(address: &'a str, index: u32, options: &ClientOptions) -> (&'a str, Result<ClusterMap, String>) {
    if index > 0 {
        sleep(SEED_STAGGER * index.min(10)).await;
    }
    let link = Link::new(address, None, &options.credentials);
    let map = match link.send_within(&Request::GetClusterMap, options.connect_timeout).await {
        Ok(Response::ClusterMap(map)) => Ok(map),
        Ok(Response::Error(error)) => Err(error.to_string()),
        Ok(_) => Err("the response is not a cluster map".to_owned()),
        Err(cause) => Err(cause),
    };
    (address, map)
}
