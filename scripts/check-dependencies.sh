#!/usr/bin/env bash
# Audits the dependencies against deny.toml. Without a cargo-deny, it installs conda-forge's or builds one.
set -euo pipefail
cd "$(dirname "$0")/.."

version=0.19.0
tool_directory=$PWD/target/cargo-deny
PATH=$PATH:$tool_directory/bin
if ! command -v cargo-deny >/dev/null && command -v micromamba >/dev/null; then
    micromamba create --quiet --yes --prefix "$tool_directory" --channel conda-forge "cargo-deny=$version" || true
fi
if ! command -v cargo-deny >/dev/null; then
    cargo install --quiet --locked --debug --root "$tool_directory" "cargo-deny@$version"
fi
cargo deny --locked check bans licenses sources

# The advisory database is on GitHub, which a CI without internet access cannot reach.
if compgen -G "${CARGO_HOME:-$HOME/.cargo}/advisory-dbs/*/" >/dev/null; then
    cargo deny --locked check --disable-fetch advisories
else
    echo "advisories not checked: there is no local database; \`cargo deny fetch db\` downloads it"
fi
