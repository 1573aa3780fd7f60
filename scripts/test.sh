#!/usr/bin/env bash
# Runs the Rust tests, then the Python package's tests against the same build.
set -euo pipefail
cd "$(dirname "$0")/.."

source scripts/python-environment.sh

cargo build --workspace --all-targets --locked
cargo test --workspace --locked --no-fail-fast
pytest --quiet python
