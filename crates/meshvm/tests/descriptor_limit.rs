//! Nodes on hosts with few file descriptors, or with Debian's `/etc/hosts` and a slow name server.
#![cfg(target_os = "linux")]

mod support;

use std::io::{Read, Write};
use std::net::TcpStream;
use std::process::{Child, Command};

use meshvm_admin::{Monitor, find_private_addresses, wait_until};
use meshvm_protocol::{ClusterResponse, Request, Response};
use meshvm_transport::Connection;

use self::support::{Sandbox, TIMEOUT, build_command, get_executable, wait_for_exit};

const DESCRIPTOR_LIMIT: usize = 100;
const CLIENT_COUNT: usize = 130;
const SHARD_COUNT: usize = 12;

/// Kills its node when it is dropped.
struct NodeProcess(Child);

impl Drop for NodeProcess {
    fn drop(&mut self) {
        let _ = self.0.kill().and_then(|()| self.0.wait());
    }
}

fn start_node(sandbox: &Sandbox, addresses: &[String], id: usize, shard_count: usize) -> NodeProcess {
    let script = format!("ulimit -n {DESCRIPTOR_LIMIT} && exec \"$0\" \"$@\"");
    let mut command = Command::new("sh");
    command.args(["-c", &script]).arg(get_executable()).env_remove("MESHVM_CREDENTIALS");
    let arguments = format!(
        "--log=error node start --data-dir=node-{id} --node-id={id} --shards={shard_count} --peers={}",
        addresses.join(",")
    );
    let node = NodeProcess(sandbox.spawn_command(command.args(arguments.split(' '))));
    let monitor = Monitor::new(addresses.to_vec(), None).unwrap();
    wait_until("the node serves", TIMEOUT, || Ok(monitor.get_node_status(&addresses[id - 1], TIMEOUT).is_ok()))
        .unwrap();
    node
}

fn start_cluster(shard_count: usize) -> (Sandbox, Vec<String>, Vec<NodeProcess>) {
    let (sandbox, addresses) = (Sandbox::new(), find_private_addresses(3).unwrap());
    let nodes = (1..=3).map(|id| start_node(&sandbox, &addresses, id, shard_count)).collect();
    sandbox.run_meshvm(&format!("cluster init --address={}", addresses[0])).assert_success();
    (sandbox, addresses, nodes)
}

#[test]
fn node_with_more_record_files_than_descriptors_serves_and_restarts() {
    const RECORD_COUNT: usize = 2000;
    let (sandbox, addresses, nodes) = start_cluster(DESCRIPTOR_LIMIT + 20);
    let run_client = |command| sandbox.run_meshvm(&format!("{command} --address={}", addresses[0])).assert_success();
    let lines = (0..RECORD_COUNT).map(|index| format!(r#"{{"partition": "{index}", "key": "k", "value": {index}}}"#));
    sandbox.write_file("records.jsonl", Vec::from_iter(lines).join("\n"));
    run_client("import records.jsonl");
    run_client("cluster compact");
    assert!(sandbox.get_path("node-1/store/records").read_dir().unwrap().count() > DESCRIPTOR_LIMIT);
    drop(nodes);
    let _nodes = Vec::from_iter((1..=3).map(|id| start_node(&sandbox, &addresses, id, DESCRIPTOR_LIMIT + 20)));
    let records = run_client("export").parse_json_lines();
    let mut values = Vec::from_iter(records.iter().map(|record| record["value"].as_u64().unwrap() as usize));
    values.sort_unstable();
    assert_eq!(values, Vec::from_iter(0..RECORD_COUNT));
}

#[test]
fn idle_connections_leave_descriptors_for_files_and_peers() {
    let (sandbox, addresses, mut nodes) = start_cluster(SHARD_COUNT);
    nodes.pop();
    let (runtime, mut connections, mut http_sockets) =
        (tokio::runtime::Runtime::new().unwrap(), Vec::new(), Vec::new());
    for _ in 0..CLIENT_COUNT {
        connections.push(runtime.block_on(Connection::connect(&addresses[0], None)).unwrap());
        let mut socket = TcpStream::connect(&addresses[0]).unwrap();
        socket.write_all(b"GET /v1/missing HTTP/1.1\r\nhost: localhost\r\n\r\n").unwrap();
        socket.read_exact(&mut [0; 12]).unwrap();
        http_sockets.push(socket);
    }
    let open_count = std::fs::read_dir(format!("/proc/{}/fd", nodes[0].0.id())).unwrap().count();
    assert!(open_count <= DESCRIPTOR_LIMIT * 3 / 4, "{open_count} descriptors");
    // The node opens a file to measure its memory.
    let response = runtime.block_on(connections[CLIENT_COUNT - 1].call(Request::GetNodeStatus)).unwrap();
    assert!(
        matches!(response, Response::Cluster(ClusterResponse::NodeStatus(status)) if status.gauges.contains_key("rss_bytes"))
    );
    nodes.push(start_node(&sandbox, &addresses, 3, SHARD_COUNT));
    sandbox.run_meshvm(&format!("cluster wait --timeout=180 --address={}", addresses[0])).assert_success();
}

#[test]
fn more_runs_than_descriptors_all_finish() {
    let (sandbox, addresses, _nodes) = start_cluster(SHARD_COUNT);
    sandbox
        .write_file("count.py", "from meshvm import add, hop\ndef main(_):\n    hop('p')\n    add('k', 'count', 1)\n");
    sandbox.write_file(
        "inputs.jsonl",
        String::from_iter((0..20).map(|id| format!("{{\"id\": \"{id}\", \"input\": 0}}\n"))),
    );
    let runs = Vec::from_iter((0..CLIENT_COUNT).map(|index| {
        let arguments =
            format!("run count.py --inputs=inputs.jsonl --rate=20 --job-id={index} --address={}", addresses[index % 3]);
        sandbox.spawn_command(&mut build_command(arguments.split(' ')))
    }));
    for run in runs {
        assert_eq!(wait_for_exit(run).assert_success().parse_json_lines().len(), 20);
    }
    let record = sandbox.run_meshvm(&format!("get p k --address={}", addresses[0])).assert_success().parse_json();
    assert_eq!(record["count"], 20 * CLIENT_COUNT);
}

/// `OWN_NAME` is 127.0.1.1. The other names in `.test` take 4 s, and have another address of this machine.
const RESOLVER_SOURCE: &str = r#"
#define _GNU_SOURCE
#include <dlfcn.h>
#include <netdb.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

int getaddrinfo(const char *name, const char *service, const struct addrinfo *hints, struct addrinfo **result) {
    if (strcmp(name, getenv("OWN_NAME")) == 0) {
        name = "127.0.1.1";
    } else if (strstr(name, ".test")) {
        sleep(4);
        name = "127.0.0.1";
    }
    return ((__typeof__(&getaddrinfo))dlsym(RTLD_NEXT, "getaddrinfo"))(name, service, hints, result);
}
"#;

#[test]
fn documented_setup_works_with_a_loopback_host_name_and_slow_lookups() {
    let sandbox = Sandbox::new();
    sandbox.compile_library("resolver", RESOLVER_SOURCE);
    sandbox.run_meshvm("credentials create credentials --hosts=a.test,b.test,c.test").assert_success();
    let hosts = ["a.test", "b.test", "c.test"];
    let probes = hosts.map(|host| (host, std::net::TcpListener::bind("0.0.0.0:0").unwrap()));
    let addresses = probes.map(|(host, probe)| format!("{host}:{}", probe.local_addr().unwrap().port()));
    let spawn_on_host = |host: &str, arguments: String| {
        let mut command = build_command(arguments.split(' ').chain(["--credentials=credentials", "--log=error"]));
        sandbox.spawn_command(command.env("LD_PRELOAD", sandbox.get_path("resolver.so")).env("OWN_NAME", host))
    };
    let peers = addresses.join(",");
    let _nodes = Vec::from_iter(hosts.iter().zip(&addresses).map(|(host, address)| {
        NodeProcess(spawn_on_host(host, format!("node start --data-dir={host} --peers={peers} --advertise={address}")))
    }));
    wait_for_exit(spawn_on_host("client", format!("cluster init --address={peers}"))).assert_success();
    sandbox.write_file("records.jsonl", r#"{"partition": "p", "key": "k", "value": 1}"#);
    let import = wait_for_exit(spawn_on_host("client", format!("import records.jsonl --json --address={peers}")));
    assert_eq!(import.assert_success().parse_json()["record_count"], 1);
}
