#!/usr/bin/env bash
# Runs the transfers of `meshvm bench atomic*` as serializable transactions on replicated PostgreSQL, and prints one
# JSON line for each case and number of connections.
set -euo pipefail
# shellcheck source=servers.sh
source "$(dirname "$(realpath "$0")")/servers.sh"

export PGDATABASE=postgres
readonly ACCOUNT_COUNT=400000 CONFLICT_ACCOUNT_COUNT=16
: "${DURATION_SECONDS:=3}" "${CONNECTION_COUNTS:=4 16 64 256}"

run_sql() {
    "$bin_directory/psql" -qXAt -v ON_ERROR_STOP=1 -v account_count="$ACCOUNT_COUNT" "${connection[@]}" "$@"
}

# Prints the figures of the case $1: transfers among $2 accounts, which are counted if $3 is 1, on $4 connections.
measure_case() {
    local report
    report=$("$bin_directory/pgbench" "${connection[@]}" --no-vacuum --protocol=prepared --max-tries=0 \
        --time="$DURATION_SECONDS" --client="$4" --jobs=$(($4 < 8 ? $4 : 8)) -D account_count="$2" -D is_counted="$3" \
        --file=transfer.pgbench 2>&1) || exit_with_error "pgbench failed: $report"
    printf '{"case": "%s", "server_version": "%s", "connection_count": %d, "per_second": %d, "retry_count": %d}\n' \
        "$1" "$server_version" "$4" "$(sed -En 's/^tps = ([0-9]+).*/\1/p' <<<"$report")" \
        "$(sed -En 's/^total number of retries: ([0-9]+).*/\1/p' <<<"$report")"
}

start_peer postgres
connection=(-h 127.0.0.1 -p "$POSTGRES_FIRST_PORT" -U postgres)
run_sql <"$source_directory/transfers.sql"
cat >transfer.pgbench <<'END'
\set source random(0, :account_count - 1)
\set destination (:source + random(1, :account_count - 1)) % :account_count
\set cents random(1, 9999)
SELECT transfer(:source, :destination, :cents, :is_counted);
END
for connection_count in $CONNECTION_COUNTS; do
    measure_case atomic "$ACCOUNT_COUNT" 0 "$connection_count"
    measure_case atomic-counter "$ACCOUNT_COUNT" 1 "$connection_count"
    measure_case atomic-conflict "$CONFLICT_ACCOUNT_COUNT" 0 "$connection_count"
done
[[ $(run_sql -c 'SELECT is_consistent FROM verdict') == t ]] || exit_with_error "the accounts disagree with the results"
