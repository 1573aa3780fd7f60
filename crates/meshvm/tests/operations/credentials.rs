//! Roles, revocation, the rotation of credentials, SIGHUP and the probes.

use std::fs;
use std::path::Path;

use meshvm_admin::{ClusterOptions, LocalCluster, wait_until};
use meshvm_protocol::{ClusterResponse, NodeId, RecordRequest, Request, RequestError, Response, ShardId, ShardRequest};
use meshvm_transport::{Connection, Credentials, create_credentials};
use rustix::process::{Pid, Signal, kill_process};
use serde_json::json;

use crate::support::{
    Finished, Sandbox, TIMEOUT, TestCluster, build_command, get_executable, send_request, wait_for_exit,
};

const PROGRAM: &str = "from meshvm import add, hop\ndef main(request):\n    hop('p')\n    add('k', 'count', 1)\n";

fn start_secured_cluster(node_count: usize, credentials: &Path) -> TestCluster {
    create_credentials(credentials, &[]).unwrap();
    let test = TestCluster::start(ClusterOptions {
        credentials: Some(credentials.to_owned()),
        ..ClusterOptions::new(node_count)
    });
    test.sandbox.write_file("program.py", PROGRAM);
    test.sandbox.write_file("records.jsonl", r#"{"partition": "p", "key": "k", "value": {"count": 0}}"#);
    let inputs = (0..100).map(|index| format!("{}\n", json!({"id": index.to_string(), "input": index})));
    test.sandbox.write_file("inputs.jsonl", String::from_iter(inputs));
    test
}

/// An empty `token` selects the cluster's.
fn run_with_token(test: &TestCluster, token: &str, arguments: &str) -> Finished {
    let mut command = test.cluster.build_client_command();
    wait_for_exit(test.sandbox.spawn_command(command.args(arguments.split_whitespace()).env("MESHVM_TOKEN", token)))
}

fn create_token(test: &TestCluster, name: &str, role: &str) -> String {
    run_with_token(test, "", &format!("token create {name} --role {role}")).assert_success().stdout.trim().to_owned()
}

#[test]
fn each_command_needs_its_role() {
    let directory = tempfile::tempdir().unwrap();
    let test = start_secured_cluster(3, directory.path());
    let tokens = [("viewer", "reader"), ("nightly", "writer"), ("root", "admin")]
        .map(|(name, role)| create_token(&test, name, role));
    let (reader, writer, admin) = (0_usize, 1, 2);
    for (role_index, arguments) in [
        (writer, "import records.jsonl"),
        (reader, "run program.py --inputs inputs.jsonl --dry-run"),
        (writer, "run program.py --inputs inputs.jsonl --job-id first --gateways 1"),
        (writer, "call calls program.py --id a --input 1"),
        (reader, "export"),
        (reader, "backup backup"),
        (reader, "cluster status"),
        (reader, "job list"),
        (reader, "job status first"),
        (reader, "job results first"),
        (reader, "job source first"),
        (reader, "job profile first"),
        (reader, "program trace first 7"),
        (reader, "job changes first"),
        (reader, "job undo first --dry-run"),
        (writer, "job undo first --yes"),
        (writer, "job cancel calls"),
        (admin, "job delete calls"),
        (admin, "job retention 30d"),
        (admin, "node resume 1"),
        (admin, "token create other --role admin"),
        (admin, "token list"),
        (admin, "token revoke root"),
    ] {
        if let Some(lower_index) = role_index.checked_sub(1) {
            run_with_token(&test, &tokens[lower_index], arguments).assert_error("needs the role");
        }
        run_with_token(&test, &tokens[role_index], arguments).assert_success();
    }
    assert_eq!(run_with_token(&test, &tokens[reader], "get p k").parse_json(), json!({"count": 1}));
    assert_eq!(run_with_token(&test, "", "job list --json").parse_json()["jobs"][0]["submitter"], "nightly");
    run_with_token(&test, &tokens[admin], "get p k").assert_error("revoked");
    run_with_token(&test, "", "token create viewer --role admin").assert_error("already exists");
    run_with_token(&test, "", "token revoke missing").assert_error("there is no token");

    test.cluster.stop().unwrap();
    for entry in walkdir::WalkDir::new(test.cluster.directory()) {
        let content = fs::read(entry.unwrap().path()).unwrap_or_default();
        assert!(!String::from_utf8_lossy(&content).contains(&tokens[writer]));
    }
}

#[test]
fn revocation_reaches_open_connections_gateways_and_restarted_nodes() {
    let directory = tempfile::tempdir().unwrap();
    let test = start_secured_cluster(7, directory.path());
    let [reader, writer] = ["reader", "writer"].map(|role| create_token(&test, role, role));
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let open_connection = |node, token: &str| {
        let credentials = Credentials::load_with_token(directory.path(), Some(token)).unwrap();
        runtime.block_on(Connection::connect(&test.cluster.get_node(NodeId(node)).address, Some(&credentials)))
    };
    let is_write_forbidden = |connection: &Connection| {
        let request =
            Request::Forward(NodeId(2), ShardId(1), ShardRequest::Records(RecordRequest::OpenImport { nonce: 1 }));
        matches!(runtime.block_on(connection.call(request)).unwrap(), Response::Error(RequestError::Forbidden(_)))
    };
    let reader_connection = open_connection(5, &reader).unwrap();
    assert!(is_write_forbidden(&reader_connection));
    let map = runtime.block_on(reader_connection.call(Request::GetClusterMap)).unwrap();
    // One map has activated the cluster version, and one has added each token.
    assert!(
        matches!(map, Response::Cluster(ClusterResponse::ClusterMap(map)) if map.tokens.valid.is_empty() && map.version == 3)
    );
    let connections = Vec::from_iter((1..=6).map(|node| open_connection(node, &writer).unwrap()));
    assert!(!connections.iter().any(is_write_forbidden));

    test.cluster.get_node(NodeId(7)).kill().unwrap();
    run_with_token(&test, "", "token revoke writer").assert_error("the nodes [7] may still accept it");
    assert!(connections.iter().all(is_write_forbidden));
    test.cluster.start(TIMEOUT).unwrap();
    assert_eq!(run_with_token(&test, "", "token revoke writer --json").parse_json()["pending_nodes"], json!([]));
    assert!(open_connection(7, &writer).is_err());

    // A node needs neither the metadata shard nor any peer to check a token.
    test.cluster.kill().unwrap();
    test.cluster.start_node(NodeId(5)).unwrap();
    wait_until("node 5 accepts the reader", TIMEOUT, || Ok(open_connection(5, &reader).is_ok())).unwrap();
    assert!(open_connection(5, &writer).is_err_and(|error| error.to_string().contains("revoked")));
}

#[test]
fn recovery_does_not_make_a_revoked_token_valid() {
    let directory = tempfile::tempdir().unwrap();
    let test = start_secured_cluster(3, directory.path());
    let token = create_token(&test, "former", "admin");
    test.cluster.get_node(NodeId(3)).stop().unwrap();
    run_with_token(&test, "", "token revoke former").assert_error("the nodes [3] may still accept it");
    run_with_token(&test, &token, "token list").assert_error("revoked");
    test.cluster.kill().unwrap();
    test.cluster.nodes()[..2].iter().for_each(|node| fs::remove_dir_all(&node.data_directory).unwrap());
    (1..=3).for_each(|id| _ = test.cluster.start_node(NodeId(id)).unwrap());
    let is_listening =
        || Ok(test.cluster.nodes().iter().all(|node| std::net::TcpStream::connect(&node.address).is_ok()));
    wait_until("the nodes listen", TIMEOUT, is_listening).unwrap();
    let recovery = run_with_token(&test, "", "cluster recover --accept-data-loss --forget-jobs").assert_success();
    assert_eq!(run_with_token(&test, "", "token list --json").parse_json()["tokens"], json!([]));
    assert!(recovery.stdout.contains("named token"), "{recovery:?}");
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let open_connection = |address: &str, token| {
        let credentials = Credentials::load_with_token(directory.path(), token).unwrap();
        runtime.block_on(Connection::connect(address, Some(&credentials))).map(drop)
    };
    for node in test.cluster.nodes() {
        let error = open_connection(&node.address, Some(&*token)).unwrap_err();
        assert!(error.to_string().contains("token"), "{error}");
        open_connection(&node.address, None).unwrap();
    }
}

#[test]
#[should_panic(expected = "node 4 accepts the revoked token")]
fn node_that_has_missed_its_removal_refuses_a_revoked_token() {
    let directory = tempfile::tempdir().unwrap();
    let test = start_secured_cluster(4, directory.path());
    let (token, node) = (create_token(&test, "former", "writer"), test.cluster.get_node(NodeId(4)));
    node.stop().unwrap();
    run_with_token(&test, "", "node remove 4").assert_success();
    run_with_token(&test, "", "token revoke former").assert_success();
    // This extends the time until the node's first contact with a peer.
    test.cluster.kill().unwrap();
    test.cluster.start_node(node.id).unwrap();
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let is_accepted = |token| {
        let credentials = Credentials::load_with_token(directory.path(), token).unwrap();
        runtime.block_on(Connection::connect(&node.address, Some(&credentials))).is_ok()
    };
    wait_until("node 4 listens", TIMEOUT, || Ok(is_accepted(None))).unwrap();
    assert!(!is_accepted(Some(&*token)), "node 4 accepts the revoked token");
}

#[test]
fn credentials_rotate_one_node_at_a_time() {
    let [live, old, new] = [(); 3].map(|()| tempfile::tempdir().unwrap());
    let [live, old, new] = [live.path(), old.path(), new.path()];
    let test = start_secured_cluster(3, live);
    create_credentials(new, &[]).unwrap();
    let concatenate_files = |destination: &Path, names: &[&str], sources: &[&Path]| {
        for name in names {
            let contents = sources.iter().map(|source| fs::read_to_string(source.join(name)).unwrap());
            fs::write(destination.join(name), String::from_iter(contents)).unwrap();
        }
    };
    concatenate_files(old, &["ca.pem", "token"], &[live]);
    let reload_node = |id, expected_message: &str| {
        let node = test.cluster.get_node(NodeId(id));
        let count_messages = || fs::read_to_string(&node.log_path).unwrap().matches(expected_message).count();
        let previous_count = count_messages();
        node.send_signal(Signal::HUP).unwrap();
        wait_until(expected_message, TIMEOUT, || Ok(count_messages() > previous_count)).unwrap();
    };
    let writer = create_token(&test, "nightly", "writer");
    run_with_token(&test, &writer, "import records.jsonl").assert_success();
    let run_job = || run_with_token(&test, &writer, "run program.py --inputs inputs.jsonl").assert_success();
    let update_nodes = || {
        reload_node(1, "reloaded");
        // The restart opens new connections to a node with the new files, and to one with the previous files.
        test.cluster.get_node(NodeId(2)).stop().unwrap();
        test.cluster.start_node(NodeId(2)).unwrap();
        run_with_token(&test, "", "cluster wait").assert_success();
        run_job();
        reload_node(3, "reloaded");
    };

    concatenate_files(old, &["node.pem", "node.key"], &[live]);
    concatenate_files(live, &["node.pem", "node.key"], &[new]);
    reload_node(1, "node.pem is not valid under ca.pem");
    concatenate_files(live, &["node.pem", "node.key"], &[old]);
    run_job();

    let open_clients = [None, Some(&*writer)].map(|token| Credentials::load_with_token(live, token).unwrap());
    concatenate_files(live, &["ca.pem", "token"], &[old, new]);
    update_nodes();
    concatenate_files(live, &["node.pem", "node.key"], &[new]);
    concatenate_files(live, &["token"], &[new, old]);
    update_nodes();
    concatenate_files(live, &["ca.pem", "token"], &[new]);
    update_nodes();
    assert_eq!(run_with_token(&test, "", "get p k").parse_json(), json!({"count": 400}));
    for credentials in open_clients {
        let connection = Connection::connect(&test.cluster.nodes()[0].address, Some(&credentials));
        tokio::runtime::Runtime::new().unwrap().block_on(connection).map(drop).unwrap();
    }
    run_with_token(&test, &fs::read_to_string(old.join("token")).unwrap(), "get p k").assert_error("token");
    run_with_token(&test, &writer, &format!("get p k --credentials {}", old.display())).assert_error("TLS failed");
}

#[test]
fn nodes_of_a_host_reload_at_sighup_without_a_log() {
    let sandbox = Sandbox::new();
    // Only to find free ports.
    let ports = LocalCluster::create(get_executable(), &sandbox.get_path("ports"), ClusterOptions::new(3)).unwrap();
    let peers = ports.format_address_option();
    sandbox.run_meshvm("credentials create secrets").assert_success();
    let arguments = format!("node start --data-dir host --host 127.0.0.1 --peers {peers} --credentials secrets");
    let mut host = sandbox.spawn_command(&mut build_command(arguments.split_whitespace()));
    drop(host.stderr.take());
    let run_client =
        |command| sandbox.run_meshvm(&format!("cluster {command} --address {peers} --credentials secrets"));
    run_client("init").assert_success();
    sandbox.write_file("secrets/token", meshvm_transport::generate_token());
    kill_process(Pid::from_child(&host), Signal::HUP).unwrap();
    wait_until("all nodes accept the new token", TIMEOUT, || Ok(run_client("wait").code == Some(0))).unwrap();
    host.kill().unwrap();
    host.wait().unwrap();
}

#[test]
fn node_without_a_quorum_is_alive_but_not_ready() {
    let test = TestCluster::start(ClusterOptions::new(3));
    let wait_for_readiness = |expected| {
        wait_until("/readyz has changed", TIMEOUT, || Ok(send_request(&test, 0, "GET /readyz", "").0 == expected))
            .unwrap();
        assert_eq!(send_request(&test, 0, "GET /healthz", ""), (200, "ok\n".to_owned()));
    };
    wait_for_readiness(200);
    test.cluster.nodes()[1..].iter().for_each(|node| node.pause().unwrap());
    wait_for_readiness(503);
    test.cluster.nodes()[1..].iter().for_each(|node| node.resume().unwrap());
    wait_for_readiness(200);
}
