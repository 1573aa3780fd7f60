#!/usr/bin/env bash
# Runs the Rust tests, then the Python package's tests against the same build.
set -euo pipefail
cd "$(dirname "$0")/.."

source scripts/python-environment.sh

cargo build --workspace --all-targets --locked
if command -v cargo-nextest >/dev/null; then
    # Unlike `cargo test`, it overlaps the test binaries. Most tests start several nodes, so more at once gain little.
    cargo nextest run --workspace --locked --no-fail-fast --test-threads "$(($(nproc) < 16 ? $(nproc) : 16))"
    cargo test --workspace --locked --doc
else
    cargo test --workspace --locked --no-fail-fast
fi
pytest --quiet python
