#!/usr/bin/env bash
# Checks and tests the alert rules. Without a promtool, it unpacks Debian's, which starts no service.
set -euo pipefail
cd "$(dirname "$0")/.."

tool_directory=$PWD/target/promtool
PATH=$PATH:$tool_directory/usr/bin
if ! command -v promtool >/dev/null; then
    mkdir -p "$tool_directory"
    (
        cd "$tool_directory"
        if ((EUID == 0)) && ! apt-cache show prometheus &>/dev/null; then apt-get update --quiet=2; fi
        # Up to Debian 12, promtool is a part of the package prometheus.
        apt-get download --quiet=2 promtool 2>/dev/null || apt-get download --quiet=2 prometheus
        dpkg-deb --extract ./*.deb .
    )
fi
promtool check rules --lint-fatal deploy/prometheus/alerts.yml
promtool test rules deploy/prometheus/alerts.test.yml
promtool check config --syntax-only deploy/prometheus/prometheus.yml
