//! A node that has more clients than it may open files.
#![cfg(target_os = "linux")]

mod support;

use std::process::Command;

use meshvm_harness::{Monitor, find_private_addresses, wait_until};
use meshvm_protocol::{Request, Response};
use meshvm_transport::Connection;

use self::support::{Sandbox, TIMEOUT, get_executable};

const DESCRIPTOR_LIMIT: usize = 100;

#[test]
fn connections_leave_descriptors_for_files() {
    let (sandbox, addresses) = (Sandbox::new(), find_private_addresses(3).unwrap());
    let script = format!("ulimit -n {DESCRIPTOR_LIMIT} && exec \"$0\" \"$@\"");
    let mut command = Command::new("sh");
    command.args(["-c", &script]).arg(get_executable()).env_remove("MESHVM_CREDENTIALS");
    command.args(["--log=error", "node", "start", "--data-dir=node", "--node-id=1", "--peers", &addresses.join(",")]);
    let mut node = sandbox.spawn_command(&mut command);
    let monitor = Monitor::new(addresses.clone(), None).unwrap();
    wait_until("the node serves", TIMEOUT, || Ok(monitor.get_node_status(&addresses[0], TIMEOUT).is_ok())).unwrap();

    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let mut connections = Vec::new();
        while let Ok(connection) = Connection::connect(&addresses[0], None).await {
            connections.push(connection);
        }
        assert!((1..=DESCRIPTOR_LIMIT * 3 / 4).contains(&connections.len()), "{} connections", connections.len());
        // The node opens a file to measure its memory.
        let response = connections[0].call(Request::GetNodeStatus).await.unwrap();
        assert!(matches!(response, Response::NodeStatus(status) if status.gauges.contains_key("rss_bytes")));
    });
    node.kill().unwrap();
    node.wait().unwrap();
}
