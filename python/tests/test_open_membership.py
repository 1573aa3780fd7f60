"""Open bugs of changes of the membership. Each test asserts the correct behavior, and is expected to fail."""

import json
import subprocess

from conftest import find_executable, mark_open_bug, wait_until


@mark_open_bug("timed out", subprocess.TimeoutExpired)
def test_removal_ends_although_its_address_is_cut_off(start_cluster, tmp_path):
    blocked_peers_path = tmp_path / "blocked-peers"
    nodes = start_cluster(node_count=4, node_settings=[f"--blocked-peers-file={blocked_peers_path}"])
    addresses = [node["address"] for node in nodes]

    def list_nodes():
        command = [find_executable(), f"--address={addresses[1]}", "cluster", "status", "--json"]
        return json.loads(subprocess.run(command, stdout=subprocess.PIPE).stdout)["nodes"]

    blocked_peers_path.write_text("1")
    wait_until(lambda: list_nodes()[0]["leader_count"] == 0)
    command = [find_executable(), f"--address={addresses[0]}", "node", "remove", "1"]
    with subprocess.Popen(command) as process:
        try:
            wait_until(lambda: process.poll() is not None or all(node["id"] != 1 for node in list_nodes()))
            assert process.wait(timeout=2) == 0
        finally:
            process.kill()
