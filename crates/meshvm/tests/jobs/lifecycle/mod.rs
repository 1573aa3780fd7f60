//! How a job is recognized, shared and expired.

mod code_identity;
mod expiry;
mod interrupted_runs;
mod late_claims;
mod shared_jobs;

use meshvm_client::Client;
use tokio::runtime::Runtime;

use crate::support::TestCluster;

pub(crate) fn connect_client(cluster: &TestCluster) -> (Runtime, Client) {
    let (runtime, addresses) = (Runtime::new().unwrap(), [cluster.cluster.nodes()[0].address.clone()]);
    let client = runtime.block_on(Client::connect(&addresses, Default::default())).unwrap();
    (runtime, client)
}
