"""A connection to a node's HTTP API."""

import http.client
import json
import ssl
from pathlib import Path
from typing import Any


class NodeApi:
    def __init__(self, address: str, credentials: Path | None) -> None:
        self.connection = http.client.HTTPConnection(address)
        self.headers: dict[str, str] = {}
        if credentials:
            context = ssl.create_default_context(cafile=credentials / "ca.pem")
            # The cluster's own authority identifies its nodes, whichever hosts their certificate lists.
            context.check_hostname = False
            self.connection = http.client.HTTPSConnection(address, context=context)
            self.headers = {"Authorization": f"Bearer {(credentials / 'token').read_text().strip()}"}

    def get_json(self, path: str) -> Any:
        self.connection.request("GET", path, headers=self.headers)
        response = self.connection.getresponse()
        if response.status != http.HTTPStatus.OK:
            raise OSError(f"GET {path} returned {response.status}: {response.read()!r}")
        return json.load(response)
