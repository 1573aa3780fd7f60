# Sourced from the repository root: creates and activates a virtual environment with the tests' Python tools.
# shellcheck shell=bash
if ! cmp --silent scripts/requirements.txt .venv/requirements.txt; then
    python3 -m venv .venv
    .venv/bin/pip install --quiet --disable-pip-version-check --requirement scripts/requirements.txt
    cp scripts/requirements.txt .venv/requirements.txt
fi
source .venv/bin/activate
# With these, `pytest python` uses what `cargo build --workspace --all-targets` has built.
build_directory=$(realpath --canonicalize-missing "${CARGO_TARGET_DIR:-target}/debug")
ln --symbolic --force "$build_directory/libmeshvm_python.so" python/src/meshvm/_native.abi3.so
export MESHVM_EXECUTABLE=$build_directory/meshvm
