"""Backups at a `file://` URL, through Python. The Rust tests cover the command line and faults."""

import pytest

from meshvm import Client, MeshvmError


def test_backup_list_prune_and_restore(client, start_cluster, tmp_path):
    url, target = f"{tmp_path.as_uri()}/backups", Client(start_cluster()[0]["address"])
    for cluster in (client, target):
        cluster.add_location("shared", tmp_path.as_uri())
    points = []
    for version in range(3):
        client.import_records([{"partition": "p", "key": "k", "value": version}])
        points.append(client.create_backup(url, operation_id=f"backup-{version}")["restore_point"])
    assert client.create_backup(url, operation_id="backup-0")["restore_point"] == points[0]
    assert client.prune_backups(url, keep=2)["deleted_restore_points"] == points[:1]
    assert [point["restore_point"] for point in target.list_backups(url)] == points[1:]

    started = target.restore_backup(url, at=points[1], detach=True)
    assert target.wait_for_operation(started["operation_id"])["record_count"] == 1
    assert target.get("p", "k") == 1
    with pytest.raises(MeshvmError, match="overwrite"):
        target.restore_backup(url)
    target.restore_backup(url, overwrite=True)
    assert target.get("p", "k") == 2
