#!/usr/bin/env bash
# Runs the Rust tests, then the Python package's tests against the executable that they built.
set -euo pipefail
cd "$(dirname "$0")/.."

source scripts/python-environment.sh

cargo test --workspace --locked --no-fail-fast
MESHVM_EXECUTABLE=$(realpath "${CARGO_TARGET_DIR:-target}/debug/meshvm") pytest --quiet python
