#!/usr/bin/env bash
# Rewrites the files in golden/ from the source: `encodings`, `vm` or by default both. With `release`, it also declares
# them released, after which a test refuses changes without a new version.
set -euo pipefail
cd "$(dirname "$0")/.."

export UPDATE_EXPECT=1
if [[ ${1:-} != vm ]]; then cargo test --quiet --package meshvm-layering --test golden encodings_match; fi
if [[ ${1:-} != encodings ]]; then cargo test --quiet --package meshvm-compiler --test differential golden; fi
cargo test --quiet --package meshvm-layering --test golden released_versions
if [[ ${1:-} == release ]]; then cp golden/*.txt golden/released/; fi
