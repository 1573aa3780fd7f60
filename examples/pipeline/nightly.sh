#!/usr/bin/env bash
# Bills the parcels of one day: ./nightly.sh 2027-01-08
# A scheduler may repeat this after any failure or interruption. The job ids name the day, so no program runs twice.
set -euo pipefail
cd "$(dirname "$0")"
day=$1

# Usage: run_job NAME OPTIONS... Exit status 1 means that some programs have failed, tonight or in an earlier run.
run_job() {
    local name=$1 status=0
    shift
    meshvm run "$name.py" --job-id "$name-$day" --allow-empty "$@" >/dev/null || status=$?
    if ((status == 1)); then
        meshvm job retry "$name-$day" >/dev/null
    else
        return "$status"
    fi
}

run_job weigh --partitions manifest/ --parameters "{\"day\": \"$day\"}"
run_job price --inputs-from "weigh-$day"
run_job bill --inputs-from "price-$day"
