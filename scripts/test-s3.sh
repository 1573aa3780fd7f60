#!/usr/bin/env bash
# Installs SeaweedFS from conda-forge with micromamba, and runs the tests that need an S3-compatible server. They start
# it on loopback. Further arguments go to pytest.
set -euo pipefail
cd "$(dirname "$0")/.."

source scripts/python-environment.sh
prefix=$(realpath --canonicalize-missing "${CARGO_TARGET_DIR:-target}/seaweedfs")
export MESHVM_WEED_EXECUTABLE=${MESHVM_WEED_EXECUTABLE:-$prefix/bin/weed}
if [[ ! -x $MESHVM_WEED_EXECUTABLE ]]; then
    micromamba create --yes --quiet --prefix "$prefix" --channel conda-forge seaweedfs=4.18
fi
cargo build --workspace --all-targets --locked
pytest --quiet python/tests/test_s3.py "$@"
