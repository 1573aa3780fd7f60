#!/usr/bin/env bash
# Runs this machine's servers for `compare.py --hosts`, until it is interrupted.
set -euo pipefail

if (($# != 4)) || ! line_number=$(grep . "$1" | grep -nxF -- "$2"); then
    echo "usage: serve.sh HOSTS_FILE OWN_HOST CREDENTIALS_DIRECTORY DATA_DIRECTORY; HOSTS_FILE must list OWN_HOST" >&2
    exit 2
fi
mapfile -t hosts < <(grep . "$1")
own_host=$2 credentials=$3 data_directory=$4
index=$((${line_number%%:*} - 1))
trap 'kill $(jobs -p) 2>/dev/null' EXIT

if ((index < 3 * ${SHARD_COUNT:-48})); then
    mkdir -p "$data_directory/valkey"
    {
        echo "requirepass $(<"$credentials/token")"
        echo "primaryauth $(<"$credentials/token")"
        ((index % 3 == 0)) || echo "replicaof ${hosts[index - index % 3]} 6601"
    } | valkey-server "$(dirname "$0")/valkey.conf" --bind 0.0.0.0 --port 6601 --dir "$data_directory/valkey" - &
fi
meshvm node start --data-dir "$data_directory/meshvm" --peers "$(IFS=,; echo "${hosts[*]/%/:7400}")" \
    --advertise "$own_host:7400" --listen 0.0.0.0:7400 --credentials "$credentials" &
wait -n
