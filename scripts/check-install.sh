#!/usr/bin/env bash
# Installs meshvm from the committed HEAD by its git URL, from packaged crates and from a wheel. Each installation then
# runs and verifies a small reconciliation job outside the checkout.
set -euo pipefail
cd "$(dirname "$0")/.."

repository=$PWD
CARGO_TARGET_DIR=$(realpath --canonicalize-missing "${CARGO_TARGET_DIR:-target}/check-install")
# The three builds share their dependencies. The check concerns packaging, so they are optimized only lightly. The
# wheel is stripped, and a profile that differs in that would build every dependency again.
export CARGO_TARGET_DIR CARGO_PROFILE_RELEASE_{DEBUG=false,LTO=off,OPT_LEVEL=1,STRIP=true}
unset MESHVM_ADDRESS MESHVM_CREDENTIALS MESHVM_EXECUTABLE PYTHONPATH
work=$(mktemp --directory)
clean_up() {
    if [[ -d $work/cluster ]]; then "$work/wheel/bin/meshvm" cluster down --data-dir "$work/cluster" || true; fi
    rm -rf "$work"
}
trap clean_up EXIT
cd "$work"
git -c advice.detachedHead=false clone --quiet "$repository" source
cp --recursive source/workload workload

echo "== cargo install --git"
cargo install --quiet --locked --git "file://$work/source" --root git meshvm

echo "== cargo install from packaged crates"
rm -f "$CARGO_TARGET_DIR"/package/*.crate
(cd source && cargo package --quiet --locked --no-verify --workspace)
mkdir --parents crates/.cargo
echo "[patch.crates-io]" > crates/.cargo/config.toml
# The crates are not published, so the unpacked archives stand in for the registry.
for archive in "$CARGO_TARGET_DIR"/package/*.crate; do
    # The archives have fixed times, with which Cargo would take changed files for unchanged.
    tar --extract --touch --file "$archive" --directory crates
    name=$(basename "$archive" .crate)
    echo "${name%-*} = { path = \"$work/crates/$name\" }" >> crates/.cargo/config.toml
done
(cd crates/meshvm-[0-9]* && cargo update --quiet --workspace && cargo install --quiet --locked --path . --root "$work/packaged")

echo "== pip install of a wheel"
python3 -m venv wheel
wheel/bin/pip wheel --quiet --disable-pip-version-check --wheel-dir wheels ./source/python
wheel/bin/pip install --quiet --disable-pip-version-check --no-index wheels/meshvm-*.whl

rm -rf source crates
for installation in git packaged wheel; do
    echo "== the main job with the $installation installation"
    "$installation/bin/meshvm" demo --programs 500 --nodes 3 --work-directory "$work"
done

echo "== the main job through the wheel's Python client"
python3 workload/generate.py --programs 200 --output-directory data
eval "$(wheel/bin/meshvm cluster up --data-dir cluster --nodes 3 | tail -n 1)"
wheel/bin/python - <<'PYTHON'
import dataclasses, json, meshvm

client = meshvm.Client()
client.import_records("data/records.jsonl")
with open("results.jsonl", "w") as results:
    for result in client.run("workload/reconcile.py", "data/inputs.jsonl"):
        print(json.dumps(dataclasses.asdict(result)), file=results)
PYTHON
wheel/bin/meshvm export --output export.jsonl
python3 workload/check_run.py --records data/records.jsonl --inputs data/inputs.jsonl --results results.jsonl \
    --program workload/reconcile.py --final-records export.jsonl
