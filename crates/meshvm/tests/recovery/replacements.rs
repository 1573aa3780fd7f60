//! A replaced machine returns.

use rustix::process::{Pid, Signal, kill_process};

use super::*;
use crate::support::build_command;

/// The unit must list the status, or systemd would restart the node for ever.
#[track_caller]
fn assert_superseded(finished: Finished) {
    assert!(finished.code == Some(3) && finished.stderr.contains("it is superseded"), "{finished:?}");
    let unit = include_str!("../../../../deploy/systemd/meshvm.service");
    assert!(unit.lines().any(|line| line == "RestartPreventExitStatus=3"));
}

/// The lower of two nodes opens the connection that both prefer, so both ends of the range of ids are covered.
#[test]
fn replaced_process_that_returns_stops_and_says_why() {
    let test = &start_cluster(3);
    test.sandbox.compile_library("synced_entry", include_str!("../support/synced_entry.c"));
    for id in [NodeId(1), NodeId(3)] {
        let (node, peer) = (test.cluster.get_node(id), test.cluster.get_node(NodeId(2)));
        let wait_for_reachability = |expected: bool| {
            wait_until("node 2 has noticed the change", TIMEOUT, || {
                let status = test.cluster.monitor().get_node_status(&peer.address, TIMEOUT)?;
                Ok(status.unreachable_peers.contains(&id) != expected)
            })
            .unwrap()
        };
        node.kill().unwrap();
        wait_for_reachability(false);
        // Like an old machine, this process is not at the node's address.
        let directory = format!("old-{id}");
        std::fs::rename(&node.data_directory, test.sandbox.get_path(&directory)).unwrap();
        let sync_marker = test.sandbox.get_path(&format!("synced-{id}"));
        let mut command = build_command(["--log=error", "node", "start", "--listen=127.0.0.1:0", "--data-dir"]);
        command.arg(&directory).env("LD_PRELOAD", test.sandbox.get_path("synced_entry.so"));
        let mut old_process =
            test.sandbox.spawn_command(command.env("SYNCED_ENTRY", "superseded").env("SYNC_MARKER", &sync_marker));
        wait_for_reachability(true);
        kill_process(Pid::from_child(&old_process), Signal::STOP).unwrap();
        test.cluster.start(TIMEOUT).unwrap();

        kill_process(Pid::from_child(&old_process), Signal::CONT).unwrap();
        wait_until("the old process has exited", TIMEOUT, || Ok(old_process.try_wait()?.is_some())).unwrap();
        assert_superseded(wait_for_exit(old_process));
        assert!(sync_marker.exists(), "a power cut could drop the file `superseded` of node {id}");
        node.kill().unwrap();
        let mut old_process = test.spawn_client(&["--log=error", "node", "start", "--data-dir", &directory]);
        wait_until("the restarted old process has exited", TIMEOUT, || Ok(old_process.try_wait()?.is_some())).unwrap();
        assert_superseded(wait_for_exit(old_process));
        test.cluster.start(TIMEOUT).unwrap();
        run_job(test, &directory).assert_success();
        test.cluster.wait_until_healthy(TIMEOUT).unwrap();
        assert_eq!(count_records(test)[&directory], WRITE_COUNT);
    }
}

#[test]
fn status_does_not_take_another_node_for_the_member_at_its_address() {
    let (test, other_test) = (&start_cluster(3), &start_cluster(3));
    for node in [other_test.cluster.get_node(NodeId(3)), test.cluster.get_node(NodeId(2))] {
        let mut map = test.cluster.monitor().get_cluster_map().unwrap();
        map.members.get_mut(&NodeId(3)).unwrap().address = node.address.clone();
        let statuses = test.cluster.monitor().get_node_statuses(&map, TIMEOUT);
        assert_eq!(Vec::from_iter(statuses.values().map(Result::is_ok)), [true, true, false]);
    }
}

/// Status 0 shows that a handler ran. PID 1 receives no signal that lacks one.
#[test]
fn node_handles_a_stop_signal_while_it_waits_for_its_seeds() {
    let test = &start_cluster(3);
    for signal in [Signal::TERM, Signal::INT] {
        let seed = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        let seed_address = seed.local_addr().unwrap().to_string();
        let process =
            test.spawn_client(&["node", "start", "--data-dir=new", "--advertise=127.0.0.1:1", "--join", &seed_address]);
        let _connection = seed.accept().unwrap();
        kill_process(Pid::from_child(&process), signal).unwrap();
        wait_for_exit(process).assert_success();
    }
}
