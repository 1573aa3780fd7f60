# shellcheck shell=bash disable=SC2034
# Starts and stops the servers of a peer, for run.sh and transfers.sh.

readonly MIN_POSTGRES_MAJOR_VERSION=18 MIN_VALKEY_MAJOR_VERSION=9
readonly POSTGRES_FIRST_PORT=5601 VALKEY_FIRST_PORT=6601
readonly STARTUP_TIMEOUT_SECONDS=60
source_directory=$(dirname "$(realpath "$0")")
cache_directory=/tmp/meshvm-peers-$EUID
core_count=$(nproc)

exit_with_error() {
    echo "${0##*/}: $1" >&2
    exit 1
}

# Prints the version number of the server executable $1.
get_version() {
    "$1" --version | grep -Eo '[0-9]+(\.[0-9]+)+' | sed -n 1p
}

# Sets bin_directory and server_version for the executable $1. Installs the conda-forge package $2
# unless PATH has that executable with a major version of at least $3.
locate_server() {
    local executable=$1 package=$2 min_major_version=$3 path
    if path=$(command -v "$executable") && (($(get_version "$path" | cut -d. -f1) >= min_major_version)); then
        bin_directory=$(dirname "$(realpath "$path")")
    else
        bin_directory=$cache_directory/$package/bin
        [[ -x $bin_directory/$executable ]] ||
            micromamba create -y -q -p "$cache_directory/$package" -c conda-forge "$package>=$min_major_version" >&2
    fi
    server_version=$(get_version "$bin_directory/$executable")
}

# Waits until the log of the server named $1 matches the pattern $2.
wait_for_log() {
    local log_file=$run_directory/$1.log deadline=$((SECONDS + STARTUP_TIMEOUT_SECONDS))
    until grep -qs "$2" "$log_file"; do
        if ! kill -0 "${server_pids[-1]}" 2>/dev/null || ((SECONDS > deadline)); then
            exit_with_error "server $1 did not start: $(tail -n 5 "$log_file")"
        fi
        sleep 0.02
    done
}

# Starts the command $3... as the server named $1 and waits until its log matches the pattern $2.
# Reading the log, not probing the port, ensures that the port belongs to this process.
start_server() {
    "${@:3}" >"$run_directory/$1.log" 2>&1 &
    server_pids+=($!)
    wait_for_log "$1" "$2"
}

stop_servers() {
    if ((${#server_pids[@]})); then
        kill -s "$stop_signal" "${server_pids[@]}" 2>/dev/null || true
        wait "${server_pids[@]}" 2>/dev/null || true
    fi
    server_pids=()
    rm -rf "$run_directory"
}

start_postgres() {
    locate_server postgres postgresql "$MIN_POSTGRES_MAJOR_VERSION"
    stop_signal=QUIT
    local as_owner=() index
    if ((EUID == 0)); then # PostgreSQL refuses to run as root.
        as_owner=(setpriv --reuid nobody --regid "$(id -g nobody)" --clear-groups)
        chown nobody "$run_directory"
    fi
    "${as_owner[@]}" "$bin_directory/initdb" -D primary -U postgres -A trust --locale C -E SQL_ASCII \
        --wal-segsize 64 --no-data-checksums --no-sync >/dev/null
    cat "$source_directory/postgresql.conf" >>primary/postgresql.conf
    for index in 1 2; do
        cp -a primary "standby$index"
        "${as_owner[@]}" touch "standby$index/standby.signal"
    done
    start_server primary "ready to accept connections" \
        "${as_owner[@]}" "$bin_directory/postgres" -D primary -p "$POSTGRES_FIRST_PORT"
    for index in 1 2; do
        start_server "standby$index" "started streaming WAL" \
            "${as_owner[@]}" "$bin_directory/postgres" -D "standby$index" -p $((POSTGRES_FIRST_PORT + index)) \
            -c "primary_conninfo=host=127.0.0.1 port=$POSTGRES_FIRST_PORT user=postgres application_name=standby$index"
    done
    "$bin_directory/psql" -qX -v ON_ERROR_STOP=1 -h 127.0.0.1 -p "$POSTGRES_FIRST_PORT" -U postgres \
        <"$source_directory/schema.sql"
    primary_ports=("$POSTGRES_FIRST_PORT")
    : "${LAUNCH_CONNECTIONS:=3}" "${STOP_CONNECTIONS:=$core_count}"
}

start_valkey() {
    locate_server valkey-server valkey-server "$MIN_VALKEY_MAJOR_VERSION"
    stop_signal=KILL
    local shard_index primary_port port
    local server=("$bin_directory/valkey-server" "$source_directory/valkey.conf")
    for ((shard_index = 0; shard_index < ${SHARD_COUNT:-(core_count + 1) / 2}; shard_index++)); do
        primary_port=$((VALKEY_FIRST_PORT + 3 * shard_index))
        mkdir "$primary_port" $((primary_port + 1)) $((primary_port + 2))
        start_server "$primary_port" "Ready to accept connections" \
            "${server[@]}" --port "$primary_port" --dir "$primary_port"
        for port in $((primary_port + 1)) $((primary_port + 2)); do
            start_server "$port" "Ready to accept connections" \
                "${server[@]}" --port "$port" --dir "$port" --replicaof 127.0.0.1 "$primary_port"
        done
        primary_ports+=("$primary_port")
    done
    for primary_port in "${primary_ports[@]}"; do
        wait_for_log $((primary_port + 1)) "sync: Finished with success"
        wait_for_log $((primary_port + 2)) "sync: Finished with success"
    done
    : "${LAUNCH_CONNECTIONS:=1}" "${STOP_CONNECTIONS:=2}"
}

# Starts the servers of the peer $1 in a temporary directory. They stop when the script exits.
start_peer() {
    server_pids=()
    primary_ports=()
    run_directory=$(mktemp -d /tmp/meshvm-peers-run.XXXXXX)
    trap stop_servers EXIT
    trap 'trap "" INT TERM; exit 1' INT TERM
    cd "$run_directory"
    "start_$1"
}
