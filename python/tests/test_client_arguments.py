"""Arguments and settings that must not silently select something else."""

from enum import Enum

import pytest
from conftest import StartCluster

from meshvm import Client


class Service(str, Enum):  # noqa: UP042 (unlike `StrEnum`, it is not formatted as its value)
    EXPRESS = "express"


class Depot(int, Enum):
    HAMBURG = 5


def test_int_enum_member_names_the_record_that_it_has_imported(client: Client) -> None:
    client.import_records([{"partition": "depots", "key": Depot.HAMBURG, "value": 1}])
    assert client.get("depots", Depot.HAMBURG) == 1


def test_enum_members_and_ints_name_the_records_that_they_have_imported(client: Client) -> None:
    name = Service.EXPRESS
    client.import_records([{"partition": name, "key": key, "value": 1} for key in (name, 17)])
    assert client.get(name, name) == client.get(name, 17) == 1
    assert list(client.scan(name, name)) == [("express", 1)]
    assert len(list(client.export_records(partitions=name))) == 2


def test_empty_filter_is_refused(client: Client) -> None:
    with pytest.raises(ValueError, match="outcome is empty"):
        client.delete_jobs(older_than="0s", outcome=[])
    with pytest.raises(ValueError, match="status is empty"):
        client.get_job("a").stream_results(status=())
    for name in ("prefix", "program", "submitter", "newer_than"):
        with pytest.raises(ValueError, match=f"{name} is empty"):
            client.delete_jobs(older_than="30d", **{name: []})  # type: ignore[arg-type]


def test_client_stays_with_its_cluster_if_the_environment_changes(
    address: str, start_cluster: StartCluster, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.delenv("MESHVM_ADDRESS", raising=False)
    early_client = Client()
    monkeypatch.setenv("MESHVM_ADDRESS", address)
    client = Client()
    early_client.import_records([{"partition": "cluster", "key": "name", "value": "first"}])
    monkeypatch.setenv("MESHVM_ADDRESS", start_cluster()[0]["address"])
    assert [each.get("cluster", "name") for each in (early_client, client, Client())] == ["first", "first", None]
