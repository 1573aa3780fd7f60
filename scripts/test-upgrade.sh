#!/usr/bin/env bash
# Rolls a cluster to the executable of build_next_release.py, back and forward again under `meshvm chaos`, and activates
# its version. Further arguments go to that command.
set -euo pipefail
cd "$(dirname "$0")/.."

unset MESHVM_ADDRESS MESHVM_CREDENTIALS
directory=${CARGO_TARGET_DIR:-target}/debug
cargo build --workspace --all-targets --locked
scripts/build_next_release.py
"$directory/meshvm" chaos --upgrade-to "$directory/meshvm-next" --programs 1000 --nodes 4 "$@"

echo "== a new cluster has the newest version of its release"
cluster=$(mktemp --directory)
trap '"$directory/meshvm-next" cluster down --data-dir "$cluster"; rm -rf "$cluster"' EXIT
"$directory/meshvm-next" cluster up --data-dir "$cluster" --nodes 3 --json | python3 -c '
import json, sys
status = json.load(sys.stdin)
assert {node["installed_version"] for node in status["nodes"]} == {status["cluster_version"]}, status["cluster_version"]'
