#!/usr/bin/env bash
# Overloads one allocation of a new local cluster with independent Go clients, lowers the load, and then pauses four nodes for 3 s.
# Prints each window of 3 s: its phase, the successes per second, the p99 of opens and saves in ms, and the errors.
#
# usage: bench-busy-allocation.sh
# The nodes share NODE_CORES, the gateways GATEWAY_CORES, and the clients CLIENT_CORES. Needs jq and taskset.
# All clients are in one process, which needs 16 descriptors for each.
set -euo pipefail
: "${OSTRAKA:=ostraka}" "${PORT_BASE:=19000}" "${CLIENT_COUNT:=1000}" "${RATE:=1500}" "${OVERLOAD_RATE:=12000}"
: "${NODE_CORES:=0-3}" "${GATEWAY_CORES:=4-7}" "${CLIENT_CORES:=8-$(($(nproc) - 1))}"

(($(ulimit -Hn) >= 16 * CLIENT_COUNT)) || { echo "the descriptor limit $(ulimit -Hn) is too low for CLIENT_COUNT=$CLIENT_COUNT" >&2 && exit 1; }
directory=$(mktemp -d)
trap '"$OSTRAKA" dev down --dir "$directory" >/dev/null 2>&1; rm -rf "$directory"' EXIT
"$OSTRAKA" dev up --detach --dir "$directory" --gateways 2 --port-base "$PORT_BASE" >/dev/null

list_processes() { jq --raw-output ".processes[] | select(.role == \"$1\") | .pid" "$directory/cluster.json"; }
list_processes node | xargs -n 1 taskset -apc "$NODE_CORES" >/dev/null
list_processes gateway | xargs -n 1 taskset -apc "$GATEWAY_CORES" >/dev/null

run_clients() { # FLAG...
  taskset -c "$CLIENT_CORES" "$OSTRAKA" bench --json --config "$directory/credentials/client.toml" --clients "$CLIENT_COUNT" \
    --allocations 1 --keys-file "$directory/keys" "$@"
}

run_clients --rate "$RATE" --set-up-only >/dev/null
run_clients --start-time "$(date --utc --date '+2 seconds' +%FT%T.%NZ)" --start-up-time 3s --preload-time 3s --window 3s --timeout 10s \
  --phases "normal:3s:$RATE,overload:6s:$OVERLOAD_RATE,recovery:9s:$RATE,pause:9s:$RATE" >"$directory/report.json" &
sleep 26
list_processes node | sed -n 1,4p | xargs kill -STOP
sleep 3
list_processes node | sed -n 1,4p | xargs kill -CONT
wait $!
jq --raw-output '.phases[2:][] | .name as $name | .windows[].operations |
  "\($name) op/s=\(.all.operations_per_second | round) get=\(.get.latency.p99_ms | round) put=\(.put.latency.p99_ms | round)" +
  " errors=\(.all.error_count) retries=\(.all.retry_count)"' "$directory/report.json"
