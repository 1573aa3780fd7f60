"""Adds the executable and the extension module to the wheel. One Cargo build makes both, so they share dependencies."""

import json
import os
import subprocess
import sysconfig
from pathlib import Path
from typing import Any

from hatchling.builders.hooks.plugin.interface import BuildHookInterface

CARGO_COMMAND = "cargo build --release --locked -p meshvm -p meshvm-python --message-format=json-render-diagnostics"
EXTENSION_PATH = "meshvm/_native.abi3.so"


class CargoBuildHook(BuildHookInterface):  # type: ignore[type-arg]
    def initialize(self, version: str, build_data: dict[str, Any]) -> None:
        environment = {"CARGO_PROFILE_RELEASE_STRIP": "true", **os.environ}
        output = subprocess.check_output(CARGO_COMMAND.split(), cwd=self.root, env=environment)
        messages = map(json.loads, output.splitlines())
        paths = {message["target"]["name"]: message["filenames"][0] for message in messages if "filenames" in message}
        build_data["shared_scripts"][paths["meshvm"]] = "meshvm"
        if version == "editable":
            link = Path(self.root, "src", EXTENSION_PATH)
            link.unlink(missing_ok=True)
            link.symlink_to(paths["meshvm_python"])
        else:
            build_data["force_include"][paths["meshvm_python"]] = EXTENSION_PATH
        build_data["pure_python"] = False
        build_data["tag"] = f"cp311-abi3-{sysconfig.get_platform().replace('-', '_')}"
